//! Version 4's rule, which is so far the same as version 3's.
//!
//! To change a part, define it here in place of its `use`, and leave `v3` alone.
//!
//! - **The formula** is `History::settle`, the roster is `History::plan`, and dealing weights are `census`.
//! - **The history** can be any type. Snapshots store it behind its version, and [`upgrade`] converts the last one.
//!   Rows publish only its [`ScoreHistory`](tollgate_protocol::ScoreHistory), whose encoding is fixed. An auditor
//!   rebuilds the rest by running `settle`, but after pruned epochs has only what `History::shown_by` reads from rows.
//! - **The evidence** can gain fields in [`Evidence`](crate::Evidence). Only what rows publish can be audited.
//!
//! `journal/scoring-crate.md` has the reasons.

use crate::v3;
pub(crate) use crate::v3::{History, census};

/// The history at the switch from version 3.
pub(crate) fn upgrade(old: &v3::History) -> History {
    old.clone()
}
