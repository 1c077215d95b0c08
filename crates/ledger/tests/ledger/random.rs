//! Random operations, hostile ones among them, with the promises checked after each.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::sample::Index;
use tollgate_ledger::Ledger;
use tollgate_protocol::*;

use crate::model::Model;
use crate::world::*;

#[derive(Clone, Debug)]
enum Step {
    Open {
        relay: u32,
        power: usize,
    },
    /// Spends a note again, or a new one, on a pass, or reclaims it.
    Spend {
        old: Option<Index>,
        pass: bool,
    },
    Renew {
        purse: u32,
        channel: Index,
    },
    BeginEra,
    Claim {
        by: u32,
        receipts: Vec<(Index, Total, bool)>,
        close: Option<Index>,
    },
    /// The first so many probers report, and the first of them names a channel.
    Measure {
        relay: u32,
        mbps: Vec<u64>,
        probe: (Index, Total),
    },
    Transfer {
        from: u32,
        to: u32,
        amount: u64,
    },
    Leave(u32),
    Return(u32),
    Replay(Index),
    /// One block so much later: an outage, if it is long.
    Jump {
        ms: u64,
        drained: bool,
    },
    Settle,
    /// From here on a ledger restored from a snapshot runs alongside.
    Restore,
}

#[derive(Clone, Copy, Debug)]
enum Total {
    Thousandths(u64),
    Overflowing,
}

fn step() -> impl Strategy<Value = Step> {
    let total = || {
        let shares = prop_oneof![8 => 0..1100u64, 1 => Just(1000)];
        prop_oneof![12 => shares.prop_map(Total::Thousandths), 1 => Just(Total::Overflowing)]
    };
    let index = any::<Index>;
    let relay = || 0..RELAYS;
    let receipts = prop::collection::vec((index(), total(), prop::bool::weighted(0.1)), 0..5);
    let amount = prop_oneof![0..100_000u64, any::<u64>(), Just(RICH.0)];
    let ms = prop_oneof![4 => 0..3_000u64, 1 => 0..4 * EPOCH_MS];
    prop_oneof![
        4 => (relay(), 1..7usize).prop_map(|(relay, power)| Step::Open { relay, power }),
        2 => any::<(Option<Index>, bool)>().prop_map(|(old, pass)| Step::Spend { old, pass }),
        2 => (relay(), index()).prop_map(|(purse, channel)| Step::Renew { purse, channel }),
        1 => Just(Step::BeginEra),
        8 => (relay(), receipts, prop::option::weighted(0.2, index()))
            .prop_map(|(by, receipts, close)| Step::Claim { by, receipts, close }),
        5 => (relay(), prop::collection::vec(1..30u64, 3..=9), (index(), total()))
            .prop_map(|(relay, mbps, probe)| Step::Measure { relay, mbps, probe }),
        1 => (1..5u32, 1..5u32, amount)
            .prop_map(|(from, to, amount)| Step::Transfer { from, to, amount }),
        1 => relay().prop_map(Step::Leave),
        2 => relay().prop_map(Step::Return),
        4 => index().prop_map(Step::Replay),
        4 => (ms, any::<bool>())
            .prop_map(|(ms, drained)| Step::Jump { ms, drained }),
        4 => Just(Step::Settle),
        1 => Just(Step::Restore),
    ]
}

struct Trial {
    version: Version,
    world: World,
    model: Model,
    channels: Vec<(SecretKey, ByteCount)>,
    notes: Vec<(Note, SecretKey)>,
    sent: Vec<Transaction>,
    /// Transactions that have taken effect, and so must never again.
    done: BTreeSet<Digest>,
    spent: BTreeSet<PublicKey>,
    /// Each purse, and a note that it has taken.
    taken: BTreeSet<(PublicKey, PublicKey)>,
}

impl Trial {
    fn new(version: Version) -> Self {
        let params = Params { channel_epochs: 3, hold_epochs: 2, ..params() };

        let mut trial = Self {
            version,
            world: World::founded_at(version, params),
            model: Default::default(),
            channels: Default::default(),
            notes: Default::default(),
            sent: Default::default(),
            done: Default::default(),
            spent: Default::default(),
            taken: Default::default(),
        };
        trial.take(Step::Open { relay: 0, power: 5 });
        trial
    }

    fn take(&mut self, step: Step) {
        let world = &mut self.world;
        match step {
            Step::Open { relay: to, power } => {
                let note = self.note(power);
                // The smallest is less than the fee, so it takes the purse's change too.
                let deposit =
                    size(power).value().saturating_sub(params().open_fee).buys().max(ByteCount(1));
                self.pay(to, &[note], Purchase::Channel { relay: relay(to).id(), deposit });
            }
            Step::Spend { old, pass } => {
                let note =
                    old.map(|old| old.get(&self.notes).clone()).unwrap_or_else(|| self.note(2));
                if pass {
                    self.pay(0, &[note], Purchase::Pass);
                } else {
                    self.reclaim(note);
                }
            }
            Step::Renew { purse, channel } => {
                let note = self.note(1);
                let channel = channel.get(&self.channels).0.id();
                self.pay(purse, &[note], Purchase::Renewal { channel, amount: ByteCount(100_000) });
            }
            Step::BeginEra => world.begin_era(),
            Step::Claim { by, receipts, close } => {
                let receipt = |(channel, total, forged)| {
                    let (key, total) = self.total(channel, total);
                    let receipt = self.world.receipt(key, total);
                    Receipt { total: ByteCount(total ^ u64::from(forged)), ..receipt }
                };
                let receipts = receipts.into_iter().map(receipt).collect();
                let close: Vec<_> =
                    close.iter().map(|pick| pick.get(&self.channels).0.id()).collect();
                self.send(self.world.claims(&relay(by), receipts, &close));
            }
            Step::Measure { relay, mbps, probe } => {
                world.draw();
                for (prober, mbps) in (0..).zip(mbps) {
                    self.catch_up();
                    let named = [self.total(probe.0, probe.1)];
                    let named = &named[..usize::from(prober == 0)];
                    self.send(self.world.report(prober, relay, Rate::mbps(mbps), named));
                }
            }
            Step::Transfer { from, to, amount } => {
                let action = Action::Transfer { to: user(to).id(), amount: Amount(amount) };
                self.send(self.world.order(&user(from), action));
            }
            Step::Leave(who) => {
                self.send(self.world.order(&relay(who), Action::Unbond(Role::Relay)))
            }
            Step::Return(who) => {
                self.send(self.world.order(&relay(who), self.world.relay_entry(who)))
            }
            Step::Replay(which) => self.send(which.get(&self.sent).clone()),
            Step::Jump { ms, drained } => {
                world.time = world.time.plus_ms(ms);
                world.block_saying(drained, Vec::new());
            }
            Step::Settle => drop(world.settle()),
            Step::Restore => world.twin = Some(self::restored(world)),
        }
        self.catch_up();
        self.model.check(&self.world.ledger);
        // Restoring counts every record afresh, and holds the sums against the running totals.
        restored(&self.world);
    }

    fn note(&mut self, power: usize) -> (Note, SecretKey) {
        let note = self.world.note(size(power));
        self.catch_up();
        self.notes.push(note.clone());
        note
    }

    fn pay(&mut self, from: u32, notes: &[(Note, SecretKey)], purchase: Purchase) {
        let (payment, _) = self.world.pay(&purse(from), notes, purchase);
        self.send(payment);
    }

    fn reclaim(&mut self, note: (Note, SecretKey)) {
        let before = self.world.balance(&user(0));
        let is_unspent = self.spent.insert(note.0.key);
        let worth = if is_unspent { note.0.denomination.value() } else { Amount::ZERO };
        let reclaim = self.world.reclaim(&user(0), &[note]);
        self.send(reclaim);
        assert_eq!(self.world.balance(&user(0)), before + worth);
    }

    fn total(&self, channel: Index, total: Total) -> (&SecretKey, u64) {
        let (key, deposit) = channel.get(&self.channels);
        match total {
            Total::Thousandths(share) => (key, deposit.0 * share / 1000),
            Total::Overflowing => (key, u64::MAX),
        }
    }

    fn send(&mut self, transaction: Transaction) {
        let supply = self.world.ledger.supply();
        let settled = self.world.settled.len();
        let result = self.world.submit(transaction.clone());
        let refused = matches!(result, TxResult::Refused(_));
        let batch = matches!(result, TxResult::Saved { .. });
        let repeat = !refused && !batch && !self.done.insert(transaction.digest());
        if (refused || repeat) && self.world.settled.len() == settled {
            assert_eq!(self.world.ledger.supply(), supply, "money moved for {result:?}");
        }
        if !refused && !repeat {
            self.follow(&transaction, &result, supply.notes);
        }
        self.sent.push(transaction);
    }

    /// Does in the model what the transaction should have done.
    fn follow(&mut self, transaction: &Transaction, result: &TxResult, mut in_notes: Amount) {
        let params = self.world.params();
        let model = &mut self.model;
        match transaction {
            Transaction::Pay(signed) => {
                let pay = signed.unverified();
                for (note, _) in &pay.notes {
                    if self.taken.insert((signed.signer(), note.key)) {
                        assert!(self.spent.insert(note.key), "a note was spent twice");
                        assert_eq!(note.era, self.world.ledger.era());
                        in_notes -= note.denomination.value();
                    }
                }
                assert_eq!(self.world.ledger.supply().notes, in_notes, "a note counted twice");
                let purse =
                    (0..RELAYS).map(purse).find(|key| key.public() == signed.signer()).unwrap();
                let key = pay.secret_key(&purse);
                match pay.purchase {
                    Purchase::Channel { deposit, .. } => {
                        let terms = result.channel(key.id()).unwrap().terms;
                        assert_eq!(terms.deposit, deposit);
                        model.open(params, terms);
                        self.channels.push((key, deposit));
                    }
                    Purchase::Renewal { channel, amount } => {
                        model.renew(channel, amount);
                        self.channels.iter_mut().find(|(key, _)| channel == key.id()).unwrap().1 +=
                            amount;
                    }
                    Purchase::Pass | Purchase::DatedPass => {}
                }
            }
            Transaction::Claims(claims) => {
                let Claims { receipts, close } = claims.unverified();
                let refusal = |(place, receipt): (u16, &Receipt)| {
                    let genuine = receipt.verify(self.world.id()).or(Err(Refusal::BadSignature));
                    Some((place, genuine.and_then(|receipt| model.claim(params, &receipt)).err()?))
                };
                let expected: Vec<_> = (0..).zip(receipts).filter_map(refusal).collect();
                let TxResult::Saved { epoch, refused, .. } = result else { panic!("{result:?}") };
                assert_eq!((*epoch, refused), (model.epoch(), &expected));
                close.iter().for_each(|&id| model.close(params, claims.signer(), id));
            }
            Transaction::Reports(reports) => {
                let Report { relay, bps, .. } = reports.unverified().reports[0];
                let TxResult::Saved { refused, .. } = result else { return };
                if refused.is_empty() {
                    model.vote(relay, reports.signer(), bps);
                }
                for ProbeChannel { receipt, .. } in &reports.unverified().channels {
                    model.claim(params, receipt).ok();
                    let answers = Default::default();
                    if !self.world.ledger.view(&answers).is_undisclosed(receipt.channel) {
                        model.disclose(receipt.channel);
                    }
                }
            }
            _ => {}
        }
    }

    fn catch_up(&mut self) {
        for settlement in &self.world.settled[self.model.epoch().0 as usize..] {
            self.model.settle(self.version, self.world.params(), settlement);
        }
    }
}

fn restored(world: &World) -> Ledger {
    Ledger::restore(world.authority.network(), &bytes_of(&world.ledger)[..]).unwrap().0
}

fn history() -> impl Strategy<Value = Vec<Step>> {
    prop::collection::vec(step(), 1..200)
}

fn assert_the_promises_hold(version: Version, steps: Vec<Step>) {
    let mut trial = Trial::new(version);
    trial.take(Step::Restore);
    steps.into_iter().for_each(|step| trial.take(step));
    // Promise 3: the same log gives the same state, wherever a validator took it up.
    let World { ledger, twin, .. } = trial.world;
    assert!(bytes_of(&ledger) == bytes_of(&twin.unwrap()));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn the_promises_hold_after_every_step(steps in history()) {
        assert_the_promises_hold(Version::NEWEST, steps);
    }

    #[test]
    fn the_promises_hold_after_every_step_at_version_3(steps in history()) {
        assert_the_promises_hold(Version::THIRD, steps);
    }
}
