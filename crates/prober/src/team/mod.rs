//! Probers that measure together, so that a relay can score more than any one of them can take in.
//!
//! A prober that is too slow for a prefix *leads* a team. It invites [drawn](tollgate_protocol::Draw::partners)
//! *partners*, who fetch their shares at its moment, and it makes the one report.
//!
//! The lead opens every channel and keeps the keys. It signs a partner's receipts as that partner counts bytes. So a
//! partner handles no money, and cannot take more than a credit window of the relay's link without admitting it.
//! To the relay and the ledger, a team is one prober with several machines.
//!
//! `journal/probing-in-teams.md` has the reasons.

mod lead;
mod partner;
mod patience;
mod quota;
mod recruit;
mod takeover;
mod tally;
mod wire;

use tollgate_protocol::{Rate, RosterRelay};

pub(crate) use self::lead::Account;
pub(crate) use self::partner::{Partnering, announce, serve};
pub(crate) use self::recruit::{Contacts, Partner, Team};
pub(crate) use self::takeover::Takeover;
pub use self::tally::{Reading, Tally};

/// The links that a team should have together, to measure these relays.
///
/// A reading must be 5/4 of the last to show a rise, and headers take 1/20. Nothing over the claim counts.
pub fn team_link<'a>(relays: impl IntoIterator<Item = &'a RosterRelay>) -> Rate {
    let wanted = |relay: &RosterRelay| Rate(relay.expected.0 / 5 * 7).min(relay.claim);
    relays.into_iter().map(wanted).fold(Rate::ZERO, Rate::saturating_add)
}
