//! What the lab sees during a live run. Observations mean the same in any order, so hosts merge them by
//! putting them together. The checker keeps a record of its own, of signatures and answers.

use serde::{Deserialize, Serialize};
use tollgate_protocol::{Epoch, Timestamp};

use super::Timetable;
use crate::attack::AttackEvent;
use crate::population::Member;
use crate::reading::Settled;

/// The outcome of a transfer that went well.
pub const DONE: &str = "done";

/// All that a run's hosts saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observations {
    /// The scenario's clock.
    pub timetable: Timetable,
    /// The ledger's epochs.
    pub settled: Vec<Settled>,
    /// Everything else.
    #[serde(rename = "notes")]
    pub observations: Vec<Observation>,
}

/// One observation. Relays and users go by their places in the population, and `epoch: usize` by
/// the scenario's timetable, which an outage does not stretch as it does the ledger's [`Epoch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Observation {
    /// A relay can be reached by this encoded `Contact`.
    Listening { relay: usize, contact: Vec<u8> },
    /// A node that was started has begun to answer.
    Answering { member: Member, at: Timestamp },
    /// A node was started again, after something had been done to it.
    Restarted { member: Member, at: Timestamp },
    /// A node's process ended, though the lab had not ended it.
    Died {
        member: Member,
        at: Timestamp,
        expected: bool,
        #[serde(rename = "last_words")]
        last_log_line: String,
    },
    /// A receipt that a relay was `given` at that time was saved to count in this epoch, or as far
    /// as the relay knows, never. Only the earliest for each epoch is worth noting.
    Claimed { relay: usize, epoch: Option<Epoch>, given: Timestamp },
    /// A relay has got its verified payout.
    Paid { relay: usize, epoch: Epoch, at: Timestamp },
    /// Probes and audits took so much from a relay, as seen `on_wire` or else as signed for.
    Probed { relay: usize, epoch: usize, bytes: u64, on_wire: bool },
    /// What a relay's link sent in one epoch, in the order of `LinkUse::KINDS`.
    Sent { link: usize, epoch: usize, bytes: Vec<u64> },
    /// Bytes that honest users and the origins checked, those of them for which the relay was the
    /// first hop, and what the ledger saved on those users' channels.
    Carried { relay: usize, delivered: u64, direct: u64, saved: u64 },
    /// The first two of those, as one host counted them in one epoch.
    Delivered { relay: usize, epoch: usize, delivered: u64, direct: u64 },
    /// Honest users on one host asked for so much in one second of the run, and got so much.
    Second { second: usize, asked: u64, moved: u64 },
    /// What a user moved during the scenario's partitions, and whether it used up a deposit.
    Partitioned { user: usize, bytes: u64, ran_dry: bool },
    /// A newcomer's wait for its first byte.
    FirstByte { wait_s: f64 },
    /// A user's wait for a byte, after its relay was blocked.
    Recovered { wait_s: f64 },
    /// A user's wait for a byte while online, after it was restarted on an old or damaged disk.
    Restored { wait_s: f64 },
    /// For each long transfer of the judged epochs: how many seconds it ran, and whether it finished.
    TransferTimes(Vec<(f32, bool)>),
    /// So many of honest users' transfers ended in one way.
    Transfers { outcome: String, count: u64 },
    /// So many times, honest users' clients left a relay for one reason.
    Departures { why: String, count: u64 },
    /// A sample of the longest silences within transfers.
    Stalls { seconds: Vec<f32> },
    /// An honest user was given bytes that the origin did not send.
    WrongBytes { user: usize, relays: Vec<usize> },
    /// A process's memory at an epoch's end, the most that it had, and its processor time so far.
    Footprint { member: Member, epoch: usize, bytes: u64, peak_bytes: u64, cpu_s: f64 },
    /// The shares of one epoch for which a host's internet was behind, its ordinary threads were kept
    /// waiting, and its processors were busy.
    Strain { host: usize, epoch: usize, lagging: f64, starved: f64, busy: f64 },
    /// These relays' host was lost, and with it what they claimed and when they were paid.
    Lost { relays: Vec<usize> },
    /// An attacker did or saw something.
    #[serde(rename = "Deed")]
    AttackEvent(AttackEvent),
    /// Something could not be acted out.
    NotRun(String),
    /// A promise was broken.
    Violation(String),
}
