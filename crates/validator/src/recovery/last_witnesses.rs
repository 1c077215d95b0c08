//! The witnesses of the log that a restart has ended, if it declares no loss. The plan may name others.
//!
//! They are heard before the new log's first block, since they refuse to run on a restart that undoes what they have
//! cosigned. Then they are given one head of the new log, before its own witnesses are appointed and so before anything
//! is confirmed. If the founders' disks ever go back to the ceremony, that head shows that the log has run.

use std::collections::BTreeSet;

use tollgate_protocol::{Ancestry, Network, WitnessId, Witnesses};

use crate::head::chain::Chain;
use crate::recovery::hearing::{Heard, Hearing};

pub struct LastWitnesses {
    /// More than one if a log between two restarts never had a block.
    lists: Vec<Witnesses>,
    /// Those that have shown a head of the new log.
    holders: BTreeSet<WitnessId>,
}

/// The `appointed` witnesses, if they lack a quorum of those that the last era names. An appointment ends its era, but
/// the log may halt before the next begins, and those that were replaced may be gone for good.
pub fn successors(network: &Network, appointed: Option<Witnesses>) -> Option<Witnesses> {
    let named = &network.newest_era().witnesses;
    let have_left = |appointed: &Witnesses| {
        named.iter().filter(|&witness| appointed.contains(witness)).count() < named.quorum()
    };
    appointed.filter(|appointed| !named.is_empty() && have_left(appointed))
}

impl LastWitnesses {
    pub fn of(network: &Network) -> Self {
        let ended = network.lossless_restarts().filter_map(|it| it.before_restart());
        let lists = ended.map(|it| it.newest_era().witnesses.clone()).collect();
        Self { lists, holders: BTreeSet::new() }
    }

    /// Awaits the [`successors`] that the handover names, in the place of the witnesses that they had replaced.
    pub fn replace(&mut self, network: &Network, successors: Option<Witnesses>) {
        let had_blocks = network.lossless_restarts().position(|it| it.origin().start.height > 0);
        if let Some((place, successors)) = had_blocks.zip(successors) {
            self.lists[place] = successors;
        }
    }

    pub fn contains(&self, witness: WitnessId) -> bool {
        self.lists.iter().any(|list| list.contains(witness))
    }

    /// Whether enough of them have testified for the first block.
    pub fn are_heard(&self, hearing: &Hearing) -> bool {
        self.lists.iter().all(|list| hearing.of_witnesses(list, 0) != Heard::TooFew)
    }

    /// Takes what a witness says that it has cosigned, and returns whether it is still owed a head.
    pub fn is_owed_head(
        &mut self,
        witness: WitnessId,
        own: Option<Ancestry>,
        chain: &Chain,
    ) -> bool {
        if !self.contains(witness) {
            return false;
        }
        if own.is_some_and(|own| chain.head(own.height).is_some_and(|head| head.ancestry == own)) {
            self.holders.insert(witness);
        }
        !self.holders.contains(&witness)
    }

    /// Whether the appointment of the plan's witnesses must wait for more of these to have a head.
    pub fn hold_up_appointment(&self, chain: &Chain) -> bool {
        let has_quorum = |list: &Witnesses| {
            list.iter().filter(|witness| self.holders.contains(witness)).count() >= list.quorum()
        };
        chain.awaits_appointment() && !self.lists.iter().all(has_quorum)
    }
}
