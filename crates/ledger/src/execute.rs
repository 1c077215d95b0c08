//! Running a block.
//!
//! The clock moves first, then the transactions run in order, and then an epoch may settle; so the
//! claims of the block that settles an epoch still count in it. A transaction is checked in full
//! before it changes anything. One that has run before changes nothing, and is answered as it was.

use std::borrow::Borrow;

use tollgate_protocol::census::CensusReport;
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{
    Amount, Beacon, Body, ByteCount, Certified, ChannelId, Checked, Checkpoint, Outcome, Params,
    ProberId, PublicKey, Query, Receipt, Refusal, RelayId, Reports, Timestamp, Transaction,
    TxResult, Verified, parallel,
};

use crate::accounts::Now;
use crate::ahead::Ahead;
use crate::ledger::State;
use crate::table::{AT_ONCE, Position};
use crate::{Block, Event, Executed, Hints, Ledger, Lookup, LookupResults};

/// Most probes' channels are closed by then, and the settling block is spared looking them up.
const TIDY_BEFORE_END_MS: u64 = 2_000;
/// A transaction names up to twice as many records as a receipt does.
const PREFETCHED_AT_ONCE: usize = AT_ONCE / 2;

impl Ledger {
    /// Runs the next block of the log, for a ledger that has flushed no nullifiers.
    pub fn execute(&mut self, block: &Block) -> Executed {
        self.execute_with(block, LookupResults::new())
    }

    /// Runs the next block of the log, given the answers to its [`Lookup::all`].
    /// Those to its [`Self::idle_lookups`] must have been [provided](Self::provide).
    ///
    /// # Panics
    ///
    /// If its height is not above the last, an answer is missing, or money has appeared or vanished.
    pub fn execute_with(
        &mut self,
        block: &Block<impl Borrow<Verified<Checked>>>,
        results: LookupResults,
    ) -> Executed {
        let Block { height, time, drained, transactions } = *block;
        let transactions = &Vec::from_iter(transactions.iter().map(Borrow::borrow));
        self.run(&Block { height, time, drained, transactions }, results)
    }

    fn run(&mut self, block: &Block<&Verified<Checked>>, results: LookupResults) -> Executed {
        let hints = self.ahead.hints.take();
        let hints = hints.unwrap_or_else(|| self.locate(block.transactions.iter().copied()).0);
        let params = self.network.params();
        let state = &mut self.state;
        let last = state.checkpoint;
        assert!(last.is_none_or(|last| block.height > last.height), "a block came twice");
        let may_settle = block.drained && state.clock.closing(params).is_some();
        let claiming = state.clock.claiming();
        let time = state.clock.advance(params, block.time);
        let now = Now { params, epoch: state.clock.running().epoch };
        let found = state.notes.nullifiers.found(&state.notes.keysets, &results);
        state.notes.nullifiers.set_results(results);
        state.channels.recall(claiming, now.epoch);
        state.sweep_to_archive(now, claiming);

        let mut run = BlockRun {
            params,
            now,
            time,
            hints,
            state,
            ahead: &mut self.ahead,
            events: Vec::new(),
            paid: Amount::ZERO,
        };
        run.recount_votes();
        let mut outcomes = Vec::with_capacity(block.transactions.len());
        let mut paid = Vec::with_capacity(block.transactions.len());
        let mut new_claims = Vec::with_capacity(block.transactions.len());
        for (place, transaction) in block.transactions.iter().enumerate() {
            if place.is_multiple_of(PREFETCHED_AT_ONCE) {
                let coming = &block.transactions[place..];
                run.state.prefetch(&coming[..coming.len().min(PREFETCHED_AT_ONCE)]);
            }
            let escrow = run.state.channels.escrow();
            outcomes.push(run.transaction(transaction));
            // Each rise and each close takes something out of escrow.
            let is_claims = matches!(transaction.body, Ok(Body::Claims { .. }));
            new_claims.push(is_claims && run.state.channels.escrow() < escrow);
            paid.push(std::mem::take(&mut run.paid));
        }
        if may_settle && let Some(span) = run.state.clock.conclude(params) {
            let relays = run.state.scorer.committees().map_or(0, |draw| draw.roster().relays.len());
            parallel::with_threads(relays, || run.settle(span));
            // This comes last, so that a program which knows only the old rules can run all of the block.
            run.state.upgrades.count(params, span.epoch, &run.state.validators);
        } else if last.is_none() {
            run.freeze(run.state.stakes.roster(now.epoch));
        } else if let Some(settled) = run.state.clock.claiming().previous() {
            run.forget(settled);
        }
        let tidied = Timestamp(run.state.clock.running().end.0.saturating_sub(TIDY_BEFORE_END_MS));
        if last.is_some_and(|last| last.time < tidied) && tidied <= time {
            run.drop_closed_probe_channels();
        }

        let BlockRun { state, events, .. } = run;
        state.notes.nullifiers.set_results(LookupResults::new());
        state.accounts.archive.set_answers(Default::default());
        let woken = state.channels.idle_mut().end_block();
        // Payouts wait for the blocks of a grace, and for the one that ends it.
        if claiming == now.epoch {
            state.channels.sweep(state.upgrades.version(), claiming, now.epoch);
        }
        assert_eq!(state.supply().total(), state.issued, "money is not conserved");
        let tree = Tree::new_parallel(&outcomes);
        let checkpoint = *state.checkpoint.insert(Checkpoint {
            height: block.height,
            time,
            epoch: now.epoch,
            epoch_ends: state.clock.running().end,
            settled: state.clock.claiming().previous(),
            outcomes: tree.root(),
            version: state.upgrades.version(),
            upgrade_at: state.upgrades.upgrade_at(),
        });
        let bonds = state.stakes.take_changes();
        Executed { outcomes, paid, new_claims, tree, checkpoint, events, found, woken, bonds }
    }
}

/// One block while it runs.
pub(crate) struct BlockRun<'a> {
    pub params: &'a Params,
    pub now: Now<'a>,
    pub time: Timestamp,
    pub state: &'a mut State,
    pub ahead: &'a mut Ahead,
    pub events: Vec<Event>,
    hints: Hints,
    /// What the running transaction has [paid](Executed::paid).
    pub paid: Amount,
}

impl BlockRun<'_> {
    fn transaction(&mut self, Checked { digest, body, .. }: &Checked) -> Outcome {
        let result = match body {
            Err(refusal) => Err(*refusal),
            Ok(Body::Claims { sender, receipts, close }) => {
                Ok(self.claims(*sender, receipts, close))
            }
            Ok(Body::Pay { purse, pay, key }) => self.pay(*purse, pay, *key),
            Ok(Body::Reclaim(reclaim)) => self.reclaim(reclaim),
            Ok(Body::Account { account, tx }) => self.account_tx(*digest, *account, tx),
            Ok(Body::Gifts { giver, tx }) => self.gift_tx(*giver, tx),
            Ok(Body::Reports { prober, reports }) => self.reports(*prober, reports),
            Ok(Body::Census { signer, report }) => self.census_report(*signer, report),
            Ok(Body::Beacon(beacon)) => self.draw(beacon),
            Ok(Body::Query(query)) => Ok(self.query(query)),
            Ok(Body::Swap(tx)) => self.swap_tx(tx),
        };
        Outcome { transaction: *digest, result: result.unwrap_or_else(TxResult::Refused) }
    }

    fn claims(
        &mut self,
        sender: RelayId,
        receipts: &[Option<Verified<Receipt>>],
        close: &[ChannelId],
    ) -> TxResult {
        let epoch = self.state.clock.claiming();
        let escrow = self.state.channels.escrow();
        let mut relay = None;
        let refused = refusals(receipts, |receipt| match receipt {
            Some(receipt) => {
                let hint = self.hints.next(self.state);
                relay = relay.or(hint.map(|hint| hint.relay));
                self.save(receipt, hint.map(|hint| hint.position))
            }
            None => Err(Refusal::BadSignature),
        });
        // The fee is taken when the epoch settles. What is over the relay's cap may be burned whole.
        let rise = u128::from((escrow - self.state.channels.escrow()).0);
        self.paid += Amount((rise * u128::from(self.params.fee_ppm) / 1_000_000) as u64);
        for &id in close {
            let State { channels, earnings, .. } = self.state;
            if let Some(change) = channels.close(self.params, earnings, epoch, sender, id) {
                self.refund(change);
            }
        }
        TxResult::Saved { epoch, refused, total: self.state.earnings.signed_from(relay, sender) }
    }

    pub fn save(&mut self, receipt: &Receipt, guess: Option<Position>) -> Result<(), Refusal> {
        let State { channels, earnings, clock, .. } = self.state;
        let claimed = channels.claim(self.params, earnings, clock.claiming(), receipt, guess);
        // Its relay served on the proof of a higher deposit, and has kept no lower receipt. It gets what there is.
        if let Err(Refusal::OverDeposit { deposit }) = claimed
            && channels.may_have_lost_renewal(self.params, receipt.channel)
        {
            self.save(&Receipt { total: deposit, ..*receipt }, guess)?;
        }
        if let Some(rise) = claimed? {
            self.charge(receipt.channel, rise);
        }
        Ok(())
    }

    /// Takes a fee that the running transaction pays.
    pub fn collect(&mut self, fee: Amount) {
        self.state.fees += fee;
        self.paid += fee;
    }

    fn draw(&mut self, beacon: &Certified<Beacon>) -> Result<TxResult, Refusal> {
        let era = self.state.notes.keysets.era();
        let State { scorer, probes, census, clock, awaited, governance, .. } = self.state;
        if beacon.era() != era {
            return Err(Refusal::BadSignature);
        }
        if let Some(proof) = scorer.draw(self.params, beacon)? {
            let draw = scorer.committees().expect("the committees have just been drawn");
            probes.begin_epoch(self.params, draw.clone());
            awaited.begin_epoch(draw);
            if governance.in_force().policy.census {
                census.begin_epoch(self.params, draw, clock.running().end);
            }
            self.events.push(Event::Drawn(proof));
            self.ahead.discard(self.time);
        }
        Ok(TxResult::Drawn(beacon.unverified().epoch))
    }

    /// Once their epoch's reports have closed, they are refused and the channels are still disclosed.
    fn reports(&mut self, prober: ProberId, said: &Reports) -> Result<TxResult, Refusal> {
        let Reports { epoch, ticket, ref reports, ref channels } = *said;
        let claiming = self.state.clock.claiming();
        let is_open = !self.state.are_reports_closed(self.params);
        if epoch == claiming && is_open {
            self.state.scorer.admit(prober, epoch, ticket)?;
        } else if channels.is_empty() {
            return Err(Refusal::WrongEpoch);
        }
        self.state.probes.admit(prober, epoch, ticket)?;
        self.hear_prober(prober);
        let scorer = &mut self.state.scorer;
        let refused = if is_open {
            self.ahead.discard(self.time);
            refusals(reports, |report| scorer.report(self.params, prober, epoch, report))
        } else {
            refusals(reports, |_| Err(Refusal::WrongEpoch))
        };
        for channel in channels {
            self.disclose(prober, channel);
        }
        Ok(TxResult::Saved { epoch: claiming, refused, total: ByteCount::ZERO })
    }

    fn census_report(
        &mut self,
        signer: PublicKey,
        report: &CensusReport,
    ) -> Result<TxResult, Refusal> {
        if self.state.are_reports_closed(self.params) {
            return Err(Refusal::WrongEpoch);
        }
        let count = self.state.census.running_mut().ok_or(Refusal::WrongEpoch)?;
        count.report(signer, report, self.time)?;
        self.ahead.discard(self.time);
        Ok(TxResult::Saved { epoch: report.epoch, refused: Vec::new(), total: ByteCount::ZERO })
    }

    fn query(&self, query: &Query) -> TxResult {
        let state = &*self.state;
        match query {
            Query::Accounts(ids) => {
                TxResult::Accounts(ids.iter().map(|&id| state.account(id)).collect())
            }
            Query::Channels(ids) => {
                TxResult::Channels(ids.iter().map(|&id| state.channel(id)).collect())
            }
            Query::Committee(epoch, relay) => match state.scorer.committee(*epoch, *relay) {
                Ok(committee) => TxResult::Committee(committee),
                Err(refusal) => TxResult::Refused(refusal),
            },
            Query::Swap(query) => state.swap_query(query),
            Query::Relay(id) => TxResult::Relay(Box::new(state.relay(*id))),
            Query::Roots(first) => {
                let roots = state.roots.iter().skip(usize::try_from(first.0).unwrap_or(usize::MAX));
                TxResult::Roots(roots.take(Transaction::MAX_ITEMS).copied().collect())
            }
            &Query::Sink(epoch, prober) => {
                TxResult::Sink(state.census.running().and_then(|count| count.ticket(epoch, prober)))
            }
            &Query::Counted(epoch, relay) => TxResult::Counted(
                state.census.running().and_then(|count| count.counted(epoch, relay)),
            ),
            Query::Issued(notes) => {
                let size =
                    |(keyset, note): &(_, _)| state.notes.find(&Lookup::issued(*keyset, note));
                TxResult::Issued(notes.iter().map(size).collect())
            }
            Query::Notes(serials) => {
                let is_spent = |&(keyset, key): &(_, _)| {
                    state.notes.find(&Lookup::spent(keyset, key)).is_some()
                };
                TxResult::Notes(serials.iter().map(is_spent).collect())
            }
            Query::Gifts(ids) => {
                TxResult::Gifts(ids.iter().map(|&id| state.gift_batch(id)).collect())
            }
            Query::Purses(ids) => TxResult::Purses(ids.iter().map(|&id| state.purse(id)).collect()),
            Query::Executed(ids) => {
                TxResult::Executed(ids.iter().map(|&id| state.accounts.has_name(id)).collect())
            }
            Query::Sponsored(ids) => {
                TxResult::Sponsored(ids.iter().map(|&id| state.stakes.borrower(id)).collect())
            }
            Query::Generations => TxResult::Generations(state.notes.keysets.generations()),
            Query::Entry => TxResult::Entry(state.governance.in_force().policy.entry),
            Query::Allowances(query) => state.gifts.allowances.answer(query),
        }
    }
}

/// Tries each item, and lists the places of those that were refused.
fn refusals<T>(items: &[T], mut run: impl FnMut(&T) -> Result<(), Refusal>) -> Vec<(u16, Refusal)> {
    items.iter().zip(0..).filter_map(|(item, place)| Some((place, run(item).err()?))).collect()
}
