//! The attackers, one file each.
//!
//! An attacker is a real node, made from the libraries' public parts, that misbehaves at their
//! seams. There are four sorts of seam:
//!
//! - a relay's [`Operator`] sets its claim, and slows or spoils streams at its exit;
//! - a prober's [`conduct`] tips off its friends and bends its reports;
//! - an [`Attacker`], who may be anyone, speaks to relays and validators by hand;
//! - a [`Liar`] rewrites what a validator says.
//!
//! What a relay or a prober decides is kept apart from how it acts, so that the full form's link model
//! meets the same [`Strategy`] and [`Bias`] as real links do. Attackers tell the lab their [`AttackEvent`]s.
//!
//! `docs/threat-model.md` has each attack's defence and its measured gain.

mod bait_and_switch;
mod biased_reports;

mod censor;
mod double_spend;
mod drop_and_pad;
mod dust_channels;
mod early_refund;
mod favor_probes;
mod hoard;
mod hold_back;
mod identity_cycling;
mod idle_prober;
mod inflate_claim;
mod link_on_call;
mod lying_settlement_node;
mod odd_receipts;
mod poison_submissions;
mod replay;
mod self_deal;
mod shared_link;
mod steer_draw;
mod take_and_run;
mod wait_for_committee;

mod attack_event;
mod attack_target;
mod attacker;
mod census;
mod classifier;
mod draws;
mod exit;
mod held;
mod prober;
mod raw_session;
mod recruit;
mod relay;
mod ring;
mod scheme;
mod strategy;
mod turns;
mod withheld;

use tollgate_protocol::Rate;

pub use self::attack_event::{AttackEvent, apply_offers, judge, mark_ignored};
pub use self::attack_target::AttackTarget;
pub use self::attacker::{Attacker, Victim};
pub use self::biased_reports::Bias;
pub use self::censor::Censor;
pub use self::classifier::FlowSample;
pub use self::hold_back::forward;
pub use self::identity_cycling::life;
pub use self::lying_settlement_node::Liar;
pub use self::prober::conduct;
pub use self::relay::Operator;
use self::ring::Ring;
pub use self::steer_draw::declared_link;
pub use self::strategy::{PeerKind, RelayView, Strategy};
pub use self::withheld::WithheldReceipts;

/// What an attacker takes a relay's link to be when it has no score.
const MODEST_RATE: Rate = Rate::mbps(20);
