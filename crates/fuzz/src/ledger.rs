//! The ledger, under transactions that are properly signed and otherwise absurd. One panic here would
//! stop every validator at the same block, and again after every restart.

use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use tollgate_ledger::{Block, Event, Ledger, Settlement};
use tollgate_protocol::*;

use crate::world::*;

/// The keys from [`KEYS`] on are notes'.
const NOTES: u8 = 12;

/// A ledger, and what has passed through it.
#[derive(Clone)]
pub struct Run {
    pub sent: Vec<Transaction>,
    pub settled: Option<Settlement>,
    /// The draw of the epoch that `settled` is of.
    pub draw: Option<DrawProof>,
    snapshot: Vec<u8>,
}

struct Driver {
    ledger: Ledger,
    run: Run,
    awaited: Option<Beacon>,
    drawn: Option<DrawProof>,
}

pub fn transactions(bytes: &[u8]) {
    let mut driver = Driver::resume(sample());
    let mut input = Unstructured::new(bytes);
    for _ in 0..64 {
        if input.is_empty() || driver.step(&mut input).is_err() {
            break;
        }
    }
    let restored = Driver::resume(driver.finish());
    assert_eq!(restored.ledger.supply().total(), restored.ledger.issued());
}

/// A peer's snapshot is read before its digest can be compared with the certified one.
pub fn snapshot(mut bytes: &[u8]) {
    drop(Ledger::restore(network(), &mut bytes));
}

pub fn snapshots() -> Vec<Vec<u8>> {
    vec![sample().snapshot]
}

/// Three relays, nine probers, a channel with a receipt, and two settled epochs.
pub fn sample() -> Run {
    static SAMPLE: LazyLock<Run> = LazyLock::new(|| {
        let run = Run { sent: Vec::new(), settled: None, draw: None, snapshot: Vec::new() };
        let mut driver = Driver { ledger: Ledger::new(network()), run, awaited: None, drawn: None };
        let params = network().params();
        let claim = Rate::mbps(50);
        let bond = |index: u8| match index {
            0..3 => {
                Action::Relay { stake: params.relay_stake, claim, tag: AddressTag([index / 2; 16]) }
            }
            _ => Action::Prober { stake: params.prober_stake, link: claim },
        };
        let bonds = (0..KEYS).map(|index| driver.account_tx(index, bond(index))).collect();
        driver.block(0, bonds);
        let withdraw = driver.withdrawal(0, &Vec::from_iter(0..NOTES), None);
        let claims = Claims { receipts: vec![channel_receipt(KEYS, 5_000)], close: Vec::new() };
        let deposit = ByteCount(255 << 20);
        let open = pay(KEYS, &[0], Purchase::Channel { relay: key(0).id(), deposit });
        driver.block(1, vec![withdraw, open, Transaction::Claims(signed(0, claims))]);
        for _ in 0..2 {
            let reports =
                (3..KEYS).map(|prober| driver.reports(prober, [claim; 3], Vec::new())).collect();
            driver.block(1, reports);
            driver.end_epoch();
        }
        driver.finish()
    });
    SAMPLE.clone()
}

impl Driver {
    fn resume(run: Run) -> Self {
        let (ledger, _) =
            Ledger::restore(network(), &run.snapshot[..]).expect("index wrote this itself");
        Self { awaited: ledger.awaited_beacon(), drawn: None, ledger, run }
    }

    fn finish(mut self) -> Run {
        self.run.snapshot.clear();
        self.ledger.snapshot().write(&mut self.run.snapshot).expect("memory takes any write");
        self.run
    }

    fn step(&mut self, input: &mut Unstructured) -> Result<()> {
        let who = input.int_in_range(0..=KEYS - 1)?;
        let other = input.int_in_range(0..=KEYS + NOTES - 1)?;
        let amount = Amount(number(input)?);
        let rate = Rate(number(input)?);
        let transaction = match input.int_in_range(0..=15)? {
            0 if rate.0 % 2 == 1 => {
                let last_epoch = input.arbitrary::<Option<u8>>()?.map(|last| Epoch(last.into()));
                let terms = GiftTerms { amount, last_epoch, is_stake: input.arbitrary()? };
                let consent = key(other).sign(network().id(), &Consent { to: key(who).id() });
                let keys = vec![(key(other).public(), consent); input.int_in_range(0..=2)?];
                let batch = input.arbitrary::<bool>()?.then_some(GiftBatch { terms, keys });
                let tx =
                    GiftTx { valid_through: self.epoch(), serial: Digest([other % 3; 32]), batch };
                Transaction::Gifts(Signed::new(network().id(), key(who), tx))
            }
            1 if amount.0 % 2 == 1 => {
                let sponsor = key(input.int_in_range(0..=KEYS - 1)?).id();
                let voucher = Voucher::new(network().id(), sponsor, key(other), key(who).id());
                let tag = AddressTag([other % 3; 16]);
                self.account_tx(who, Action::SponsoredRelay { voucher, claim: rate, tag })
            }
            0 => self.account_tx(who, Action::Transfer { to: key(other).id(), amount }),
            1 => {
                let tag = AddressTag([other % 3; 16]);
                self.account_tx(who, Action::Relay { stake: amount, claim: rate, tag })
            }
            2 => self.account_tx(who, Action::Prober { stake: amount, link: rate }),
            3 => {
                let endpoint =
                    Endpoint { id: key(who).id(), peers: input.arbitrary()?, api: String::new() };
                self.account_tx(who, Action::Validator { stake: amount, endpoint })
            }
            4 if other % 3 == 1 => self.account_tx(who, Action::Approve(key(other / 3).id())),
            4 if other % 3 == 2 => self.account_tx(who, Action::Evict(key(other / 3).id())),
            4 if amount.0 % 2 == 1 => self.account_tx(who, Action::Collect),
            4 => self.account_tx(
                who,
                Action::Unbond(*input.choose(&[Role::Relay, Role::Prober, Role::Validator])?),
            ),
            5 => {
                let bytes = ByteCount(amount.0);
                let purchases = [
                    Purchase::Channel { relay: key(who % 3).id(), deposit: bytes },
                    Purchase::Pass,
                    Purchase::DatedPass,
                    Purchase::Renewal { channel: channel_key(other).id(), amount: bytes },
                ];
                let notes = &[other, who][..input.int_in_range(0..=2)?];
                let purchase = *input.choose(&purchases)?;
                if input.arbitrary()? {
                    pay(other, notes, purchase)
                } else {
                    let payer = key(input.int_in_range(0..=KEYS + NOTES - 1)?);
                    let pay = Pay::new(
                        network().id(),
                        payer.id(),
                        self.epoch(),
                        rate.0,
                        &minted(notes),
                        purchase,
                    );
                    pay.sign(network().id(), payer).0
                }
            }
            14 => {
                let keysets = [
                    Keyset::Era(EraNumber(amount.0 % 2)),
                    Keyset::Era(EraNumber(rate.0)),
                    Keyset::Generation(rate.0),
                ];
                let keyset = *input.choose(&keysets)?;
                let notes = [other, who].map(|index| (keyset, key(KEYS + index % NOTES).clone()));
                Transaction::Reclaim(Reclaim::new(network().id(), key(other).id(), &notes))
            }
            15 => self.withdrawal(
                other,
                &[who][..input.int_in_range(0..=1)?],
                input.arbitrary::<bool>()?.then_some(who),
            ),
            6 | 7 => {
                let close = input
                    .arbitrary::<bool>()?
                    .then(|| channel_key(other).id())
                    .into_iter()
                    .collect();
                Transaction::Claims(signed(
                    who % 3,
                    Claims { receipts: vec![channel_receipt(other, amount.0)], close },
                ))
            }
            8 => self.reports(who, [rate; 3], vec![channel_receipt(other, amount.0)]),
            9 => {
                let rates = [rate, Rate(amount.0), Rate(number(input)?)];
                let reports =
                    (who..KEYS).map(|prober| self.reports(prober, rates, Vec::new())).collect();
                self.block(1, reports);
                return Ok(());
            }
            10 => input.choose(&self.run.sent)?.clone(),
            11 => {
                self.block(amount.0 % 100_000, Vec::new());
                return Ok(());
            }
            _ => {
                self.end_epoch();
                return Ok(());
            }
        };
        self.block(1, vec![transaction]);
        Ok(())
    }

    fn epoch(&self) -> Epoch {
        self.ledger.checkpoint().map_or(Epoch(0), |block| block.epoch)
    }

    fn account_tx(&self, who: u8, action: Action) -> Transaction {
        let nonce = self.ledger.account(key(who).id()).next_nonce;
        Transaction::Account(signed(
            who,
            AccountTx { nonce, valid_through: self.epoch().next(), action },
        ))
    }

    /// Buys notes of the largest size, perhaps with a gift.
    fn withdrawal(&self, who: u8, notes: &[u8], gift: Option<u8>) -> Transaction {
        let id = network().id();
        let era = EraNumber::GENESIS;
        let request = |index: &u8| NoteRequest {
            denomination: Denomination::LARGEST,
            blinded: BlindedNote::new(key(KEYS + index % NOTES), era).blind(id),
        };
        let consent = Consent { to: key(who).id() };
        let gift = gift.map(|giver| (key(giver).id(), key(giver).sign(id, &consent)));
        let notes = notes.iter().map(request).collect();
        self.account_tx(
            who,
            Action::Withdraw(Withdrawal { era, notes, memo: Some(Memo([who; 64])), gift }),
        )
    }

    fn reports(&self, prober: u8, rates: [Rate; 3], receipts: Vec<Receipt>) -> Transaction {
        let id = network().id();
        let epoch = self.epoch();
        let probe = ProbeDisclosure { prober: key(prober).id(), epoch };
        let own = |&receipt: &Receipt| {
            let owner = (0..KEYS + NOTES)
                .find(|&index| channel_key(index).id::<ChannelId>() == receipt.channel)?;
            let signature = channel_key(owner).sign(id, &probe);
            let sent = Delivery { channel: receipt.channel, bytes: receipt.total };
            Some(ProbeChannel { receipt, signature, delivery: Some(signed(prober % 3, sent)) })
        };
        let report = |(relay, bps): (u8, Rate)| {
            let status = if bps.0 % 4 == 1 { ProbeStatus::Corrupt } else { ProbeStatus::Measured };
            Report { relay: key(relay).id(), bps, status, pull_bps: Some(rates[2]) }
        };
        let ticket =
            self.ledger.draw().map(|draw| Lottery::enter(key(prober), draw.randomness()).ticket());
        let reports = (0..).zip(rates).map(report).collect();
        let channels = receipts.iter().filter_map(own).collect();
        Transaction::Reports(signed(prober, Reports { epoch, ticket, reports, channels }))
    }

    fn end_epoch(&mut self) {
        let settled = self.ledger.checkpoint().and_then(|block| block.settled);
        while self.ledger.checkpoint().and_then(|block| block.settled) == settled {
            self.block(1_000, Vec::new());
        }
        self.block(1, Vec::new());
    }

    fn block(&mut self, after_ms: u64, mut transactions: Vec<Transaction>) {
        transactions.extend(
            self.awaited.take().map(|beacon| Transaction::Beacon(AUTHORITY.certify(beacon))),
        );
        self.run.sent.extend(transactions.iter().cloned());
        let last = self.ledger.checkpoint();
        let height = last.map_or(1, |block| block.height + 1);
        // The founders have no keys, so three accounts join the committee to vote.
        let voters = (0..3).map(|number| key(number).id());
        let committee: Vec<_> =
            network().genesis().validators[..1].iter().copied().chain(voters).collect();
        self.ledger.follow_committee(&committee, &[]);
        self.ledger.nominees(false);
        let executed = self.ledger.execute(&Block {
            height,
            time: last.map_or(Timestamp(0), |block| block.time).plus_ms(after_ms),
            drained: true,
            transactions: &Transaction::check_all(network(), transactions),
        });
        for event in executed.events {
            match event {
                Event::Frozen(roster) => self.awaited = Some(roster.beacon()),
                Event::Drawn(draw) => self.drawn = Some(draw),
                Event::Settled(settled) => {
                    (self.run.settled, self.run.draw) = (Some(*settled), self.drawn.take())
                }
            }
        }
    }
}

/// Payments with known keys run through this epoch, which is several after the sample's last.
const VALID_THROUGH: Epoch = Epoch(AccountTx::LIFE_EPOCHS);

/// The key of the channel that [`pay`] opens from a purse.
fn channel_key(purse: u8) -> SecretKey {
    Pay::key_for(key(purse), VALID_THROUGH, 0)
}

fn channel_receipt(purse: u8, total: u64) -> Receipt {
    *Receipt::sign(network().id(), &channel_key(purse), ByteCount(total))
}

fn pay(purse: u8, notes: &[u8], purchase: Purchase) -> Transaction {
    let id = network().id();
    Pay::new(id, key(purse).id(), VALID_THROUGH, 0, &minted(notes), purchase).sign(id, key(purse)).0
}

/// Notes of the largest size, which the sample has paid for.
fn minted(notes: &[u8]) -> Vec<(Note, SecretKey)> {
    static MINTED: LazyLock<Vec<Note>> = LazyLock::new(|| {
        (0..NOTES).map(|index| AUTHORITY.note(key(KEYS + index), Denomination::LARGEST)).collect()
    });
    let note = |index: &u8| (MINTED[usize::from(index % NOTES)], key(KEYS + index % NOTES).clone());
    notes.iter().map(note).collect()
}
