//! Eras form one chain, each with keys of its own, and no key is used beyond its era.

use std::collections::BTreeMap;

use tollgate_protocol::{Boundary, Epoch, Era, EraNumber, Network};

use super::Violations;
use crate::Breach;
use crate::history::History;

pub(super) fn check(history: &History, network: &Network, violations: &mut Violations) {
    let genesis = network.era_at(EraNumber::GENESIS).expect("every network has one");
    let mut eras = BTreeMap::from([(genesis.number, &*genesis)]);
    for (&number, all) in &history.eras {
        if all.len() > 1 {
            violations
                .add(Breach::ForkedEra, format_args!("two eras are proven as number {number}"));
        }
        for era in all {
            if let Some(earlier) = eras.values().find(|earlier| share_a_key(earlier, era)) {
                let detail = format_args!("era {number} has a key of era {}", earlier.number);
                violations.add(Breach::StaleKey, detail);
            }
            // The epochs of an earlier log may have been lost, and settled again.
            if number >= network.origin().number && misstates_epochs(history, &era.start) {
                let detail =
                    format_args!("era {number} took over other epochs than were certified");
                violations.add(Breach::ForkedEra, detail);
            }
        }
        eras.insert(number, &all[0]);
    }
    for (&number, &(height, epoch)) in &history.sealed {
        if eras.get(&number.next()).is_some_and(|next| height > next.start.height) {
            let detail = format_args!("era {number}'s key certified block {height}, after its end");
            violations.add(Breach::StaleKey, detail);
        }
        // A handover takes a few terms. A genesis with a snapshot does not say in which epoch it began.
        let is_dated = number != EraNumber::GENESIS || network.genesis().snapshot.is_none();
        let overdue = |era: &&Era| era.start.epoch.plus(2 * network.params().era_epochs());
        if is_dated && eras.get(&number).is_some_and(|era| epoch > overdue(era)) {
            violations
                .add(Breach::StaleKey, format_args!("era {number} still ran in epoch {epoch}"));
        }
    }
}

fn share_a_key(one: &Era, other: &Era) -> bool {
    let keys = |era: &Era| [&[era.key], &era.mint[..]].concat();
    keys(one).iter().any(|key| keys(other).contains(key))
}

fn misstates_epochs(history: &History, start: &Boundary) -> bool {
    let root = |epoch| Some(history.epochs.get(&Epoch(epoch))?.summaries.first()?.root());
    let roots: Option<Vec<_>> = (0..start.unsettled.0).map(root).collect();
    roots.is_some_and(|roots| Boundary::epochs_tree(&roots).root() != start.epochs_root)
}
