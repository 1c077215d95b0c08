//! Runs an ended log's blocks through a ledger, with no peers, and as far as it can without files that are lost.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_engine::Replay;
use tollgate_ledger::{Event, Ledger, Lookup, LookupResults, Settlement};
use tollgate_protocol::{
    Body, Checked, Denomination, Digest, Epoch, EraNumber, Network, Transaction, Verified, Version,
};

use crate::execution::executor;
use crate::execution::restart::Carried;
use crate::execution::uncertified::Uncertified;
use crate::execution::write_off::{self, Pledges};
use crate::head::appointment::HeadState;
use crate::storage::catalogue::Catalogue;
use crate::storage::disk::Disk;
use crate::storage::idle::{self, IdleFiles};
use crate::storage::reads::BlockReads;
use crate::storage::segment::{Damaged, Segment};
use crate::wire::batch::{Batch, Payload};

/// Every method blocks.
pub struct Replayer {
    pub ledger: Ledger,
    /// Each epoch that settles is added to it.
    pub carried: Carried,
    pub log: Replay,
    pub head_state: HeadState,
    pub pledges: Pledges,
    /// The first block that may have run otherwise than it did, and the file that it lacked.
    pub first_guess: Option<(u64, Segment)>,
    network: Network,
    disk: Arc<dyn Disk>,
    idle: IdleFiles,
    /// Until their channels are closed.
    lost_runs: Vec<Segment>,
}

/// What came of the next block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Executed,
    LacksBatch,
    /// There is none, or it is of a version whose rules this release lacks.
    Ended,
}

impl Replayer {
    pub fn new(
        network: &Network,
        disk: Arc<dyn Disk>,
        ledger: Ledger,
        carried: Carried,
        (log, head_state): (Replay, HeadState),
    ) -> Self {
        Self {
            ledger,
            carried,
            log,
            pledges: Pledges::load(network, &*disk),
            first_guess: None,
            network: network.clone(),
            disk,
            head_state,
            idle: IdleFiles::default(),
            lost_runs: Vec::new(),
        }
    }

    /// Goes on without a file of idle channels. One of the archive is as needed as the snapshot.
    pub fn lose_run(&mut self, run: Segment) -> Result<(), Damaged> {
        if run.span.is_archive() {
            return Err(Damaged(run));
        }
        self.carried.catalogue.segments.retain(|segment| *segment != run);
        self.lost_runs.push(run);
        Ok(())
    }

    /// Closes and refunds the channels that are still in lost files.
    pub fn close_lost_runs(&mut self) {
        let lost = Vec::from_iter(self.lost_runs.drain(..).map(|run| run.span.start));
        if !lost.is_empty() {
            let kept =
                self.carried.catalogue.runs().flat_map(|run| idle::records(&*self.disk, *run));
            self.ledger.close_lost_runs(&lost, kept);
        }
    }

    pub fn step(&mut self, batch: impl Fn(Digest) -> Option<Batch>) -> Result<Step, Damaged> {
        let Self {
            ledger,
            carried,
            log,
            pledges,
            first_guess,
            network,
            disk,
            head_state,
            idle,
            lost_runs,
        } = self;
        let has_rules = (Version::OLDEST..=Version::NEWEST).contains(&ledger.version());
        let next = log.peek().zip(log.digest()).filter(|_| has_rules);
        let Some((block, digest)) = next else { return Ok(Step::Ended) };
        let mut payload = Payload::decode(&block.payload).expect("an honest voter passed it");
        let mut link = digest;
        if pledges.write_off(network, block, log.engine_state().committee()) {
            link = write_off::in_chain(digest);
            payload.batches.clear();
        }
        let batches = payload.batches.iter().map(|entry| batch(entry.digest));
        let Some(batches) = batches.collect::<Option<Vec<_>>>() else {
            return Ok(Step::LacksBatch);
        };
        let transactions = batches.iter().flat_map(|batch| batch.transactions()).collect();
        let transactions = Transaction::check_prevalidated(network, transactions);
        let saved = BlockReads::load(&**disk, block.height, digest);
        let (recalled, guessed) = find_nullifiers(
            &carried.catalogue,
            &**disk,
            ledger.era(),
            &transactions,
            saved.as_ref(),
        );
        *first_guess = first_guess.or(guessed.map(|segment| (block.height, segment)));
        let lookups = ledger.idle_lookups(&transactions);
        let is_lost = |name: &Epoch| lost_runs.iter().any(|run| run.span.start == *name);
        let mut kept = lookups.clone();
        kept.runs.retain(|name| !is_lost(name));
        let mut records = idle.find(&carried.catalogue, &**disk, &kept)?;
        records.extend(
            saved.unwrap_or_default().channels.into_iter().filter(|(slot, _)| is_lost(&slot.run)),
        );
        let answers = lookups.answer(records);
        if !lost_runs.is_empty() && !ledger.has_due_channels(&answers) {
            self.close_lost_runs();
            return self.step(batch);
        }
        ledger.provide(answers);
        let executed =
            executor::apply(ledger, log.engine_state(), block, &payload, &transactions, recalled);
        for event in executed.events {
            match event {
                Event::Frozen(_) => carried.draw = None,
                Event::Drawn(proof) => carried.draw = Some(Arc::new(proof)),
                Event::Settled(settlement) => {
                    let Settlement { summary, payouts, measurements, .. } = *settlement;
                    let draw = carried.draw.clone();
                    carried.uncertified.push(Uncertified { summary, payouts, measurements, draw });
                }
            }
        }
        let before = log.engine_state();
        let named = payload.witnesses.map(|named| (block.proposer, named));
        head_state.advance(link, named, before.committee());
        let wants_new_keys =
            executor::wants_new_keys(network.genesis(), ledger, before, head_state);
        log.acknowledge(&ledger.nominees(wants_new_keys), wants_new_keys);
        Ok(Step::Executed)
    }
}

/// Answers a block's lookups. Where that takes a lost file, the answer is what was `saved` as the block ran.
///
/// With nothing saved, a note that is spent counts as fresh, as an honest wallet's is. One that is reclaimed counts as
/// spent: a restored wallet offers spent ones too. It also returns a file that it had to guess about.
fn find_nullifiers(
    catalogue: &Catalogue,
    disk: &dyn Disk,
    era: EraNumber,
    transactions: &[Verified<Checked>],
    saved: Option<&BlockReads>,
) -> (LookupResults, Option<Segment>) {
    let mut reclaimed = BTreeSet::new();
    let mut decisive = BTreeSet::new();
    for checked in transactions {
        // A question's answer changes nothing in the ledger.
        if !matches!(checked.body, Ok(Body::Query(_))) {
            decisive.extend(Lookup::all(era, std::slice::from_ref(checked)));
        }
        if let Ok(Body::Reclaim(reclaim)) = &checked.body {
            reclaimed.extend(reclaim.notes.iter().map(|note| Lookup::spent(note.keyset, note.key)));
        }
    }
    let mut guessed = None;
    let answer = |lookup| {
        let found = catalogue.find(disk, &lookup).unwrap_or_else(|Damaged(segment)| match saved {
            Some(saved) => saved.find(&lookup),
            None => {
                guessed = guessed.or(decisive.contains(&lookup).then_some(segment));
                reclaimed.contains(&lookup).then_some(Denomination::SMALLEST)
            }
        });
        (lookup, found)
    };
    let results = Lookup::all(era, transactions).into_iter().map(answer).collect();
    (results, guessed)
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{FlushedNullifiers, Keysets, Nullifier};
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Reclaim, SecretKey};

    use super::*;
    use crate::storage::disk::MemoryDisk;

    #[test]
    fn a_reclaim_finds_a_note_unspent_in_a_lost_file_only_if_it_did_as_its_block_ran() {
        let network = Authority::default().network().clone();
        let era = EraNumber::GENESIS;
        let key = SecretKey::from_seed([1; 32]);
        let spent = Lookup::spent(era.into(), key.public());
        let nullifier =
            Nullifier { fingerprint: spent.fingerprint, denomination: Denomination::LARGEST };
        let flushed = FlushedNullifiers {
            before: Epoch(1),
            nullifiers: [(Epoch(0), vec![nullifier])].into(),
            keysets: Keysets::default(),
            runs: Vec::new(),
        };
        let catalogue = Catalogue::default().extend(&MemoryDisk::default(), flushed).unwrap();
        let reclaim = Reclaim::new(network.id(), key.id(), &[(era.into(), key.clone())]);
        let block = Transaction::check_prevalidated(&network, vec![Transaction::Reclaim(reclaim)]);
        let is_spent = |saved: Option<&BlockReads>| {
            find_nullifiers(&catalogue, &MemoryDisk::default(), era, &block, saved).0[&spent]
                .is_some()
        };
        assert!(is_spent(None));
        assert!(is_spent(Some(&BlockReads { nullifiers: vec![nullifier], channels: Vec::new() })));
        assert!(!is_spent(Some(&BlockReads::default())));
    }
}
