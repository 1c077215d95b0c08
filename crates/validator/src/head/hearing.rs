//! What a validator has learnt since its start of how far the log had come.

use std::collections::BTreeSet;

use tollgate_ledger::Ledger;
use tollgate_protocol::{Amount, Boundary, Network, PublicKey, Remembered, Role, Witnesses, codec};

use crate::storage::disk::Disk;

/// The furthest certificates that it has been shown and has not reached. Whoever showed them may be away next time.
pub const REMEMBERED_FILE: &str = "committee/remembered";

/// What a validator knows of the log from outside its data folder.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prior {
    /// Whether relays and probers may have been served before. Only at a founding have they not.
    pub awaits_bonded: bool,
    /// A height that the log has reached.
    pub listed: u64,
    /// Whether the record of that height is damaged.
    pub is_list_damaged: bool,
}

pub struct Hearing {
    /// As in [`Prior`], and raised by each certified snapshot that a peer offers.
    pub listed: u64,
    pub is_list_damaged: bool,
    /// The height of the newest certified list of validators that anyone has shown it.
    pub shown: u64,
    awaits_bonded: bool,
    pub lacks_bonded: bool,
    /// Genuine, and the furthest that anyone has testified to.
    pub remembered: Remembered,
    /// The witnesses and bonded nodes that have testified.
    pub heard: BTreeSet<PublicKey>,
}

/// The end of the last era, if that was on the present log. The log has come so far.
pub fn era_start(network: &Network) -> Option<Boundary> {
    let era = network.newest_era();
    (era.number > network.origin().number).then_some(era.start)
}

impl Hearing {
    /// It blocks.
    pub fn open(prior: Prior, network: &Network, disk: &dyn Disk) -> Self {
        let bytes = disk.read(REMEMBERED_FILE, 0, usize::MAX).unwrap_or_default();
        let saved = codec::decode::<Remembered>(&bytes, bytes.len()).ok();
        Self {
            listed: prior.listed,
            is_list_damaged: prior.is_list_damaged,
            shown: 0,
            awaits_bonded: prior.awaits_bonded,
            lacks_bonded: prior.awaits_bonded,
            remembered: saved.and_then(|saved| saved.verify(network).ok()).unwrap_or_default(),
            heard: BTreeSet::new(),
        }
    }

    pub fn see_height(&mut self, certified: u64) {
        self.listed = self.listed.max(certified);
    }

    pub fn lacks_quorum_of(&self, witnesses: &Witnesses) -> bool {
        let heard = witnesses.iter().filter(|witness| self.heard.contains(&witness.key()));
        heard.count() < witnesses.quorum()
    }

    /// Works out whether most relays have testified, or most of the probers' stake, or nobody is bonded.
    pub fn weigh(&mut self, ledger: &Ledger) {
        let weigh = |role, weight: fn(Amount) -> u64| {
            let mut heard = 0;
            let mut all = 0;
            for (key, stake) in ledger.bonded(role) {
                all += weight(stake);
                if self.heard.contains(&key) {
                    heard += weight(stake);
                }
            }
            (heard, all)
        };
        let shares = [weigh(Role::Relay, |_| 1), weigh(Role::Prober, |stake| stake.0)];
        let has_most = shares.iter().any(|&(heard, all)| heard > all / 2);
        self.lacks_bonded = self.awaits_bonded && !has_most && shares != [(0, 0); 2];
    }
}
