//! The attackers, one file each.
//!
//! An attacker is a real node, made from the libraries' public parts, that misbehaves at their
//! seams. What it decides is kept apart from how it acts, so that the full form's link model meets
//! the same decisions as real links do: a relay's are its [`Posture`], and a seat's its [`Bias`].
//!
//! `docs/threat-model.md` has each attack's defence and its measured gain.

mod bait_and_switch;
mod biased_reports;
mod drop_and_pad;
mod favor_probes;
mod identity_cycling;
mod inflate_claim;
mod posture;
mod self_deal;
mod steer_draw;
mod wait_for_committee;

pub use self::biased_reports::Bias;
pub use self::identity_cycling::life;
pub use self::posture::{Posture, Sight, Visitor};
pub use self::self_deal::fake_bytes;
pub use self::steer_draw::{declared_link, grind};
