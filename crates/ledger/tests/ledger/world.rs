//! A ledger with a few relays and probers, on a clock that the test turns.

use std::collections::BTreeMap;

use tollgate_ledger::{
    Block, Event, Executed, Fingerprint, IdleRecord, Ledger, Lookup, Settlement, Slot,
};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

pub const EPOCH_MS: u64 = 12_000;
pub const RICH: Amount = Amount(10_000_000_000_000);
pub const SPEED: Rate = Rate::mbps(8);
/// What one epoch at [`SPEED`] allows.
pub const CAP: u64 = 12_000_000;
pub const PROBERS: u32 = 9;
pub const RELAYS: u32 = 3;

pub fn key(kind: &str, index: u32) -> SecretKey {
    SecretKey::from_seed(Digest::of(kind, &index).0)
}

pub fn relay(index: u32) -> SecretKey {
    key("relay", index)
}

pub fn prober(index: u32) -> SecretKey {
    key("seat", index)
}

pub fn user(index: u32) -> SecretKey {
    key("user", index)
}

pub fn purse(index: u32) -> SecretKey {
    key("purse", index)
}

/// The denominations are 64 KiB times four to this power.
pub fn size(power: usize) -> Denomination {
    Denomination::all().nth(power).unwrap()
}

/// The usual rules, with deadlines that a test can wait for.
pub fn params() -> Params {
    Params {
        channel_epochs: 20,
        claim_epochs: 2,
        closed_epochs: 2,
        cap_epochs: 2,
        hold_epochs: 4,
        unbond_epochs: 2,
        ..Params::for_epoch_ms(EPOCH_MS)
    }
}

pub struct World {
    pub authority: Authority,
    pub ledger: Ledger,
    pub time: Timestamp,
    pub settled: Vec<Settlement>,
    pub events: Vec<Event>,
    /// Runs every block too, once a test has set it, and must agree on each.
    pub twin: Option<Ledger>,
    /// Runs every block with no nullifiers or idle channels in memory but those of the present epoch, and must agree too.
    flusher: Ledger,
    flushed: BTreeMap<(Fingerprint, Epoch), Denomination>,
    idle: Vec<(Slot, IdleRecord)>,
    height: u64,
    keys_made: u32,
}

impl World {
    pub fn new() -> Self {
        Self::with(params())
    }

    pub fn with(params: Params) -> Self {
        Self::founded_at(Version::NEWEST, params)
    }

    /// The relays and probers bond in the first block, so they are on the roster of epoch 0.
    pub fn founded_at(version: Version, params: Params) -> Self {
        let owners = (0..RELAYS).map(relay).chain((0..PROBERS).map(prober)).chain((0..3).map(user));
        let accounts = owners.map(|key| Allocation { account: key.id(), amount: RICH }).collect();
        let authority = Authority::new(params.clone(), accounts).founded_at(version);
        let mut world = Self {
            ledger: Ledger::new(authority.network()),
            flusher: Ledger::new(authority.network()),
            flushed: BTreeMap::new(),
            idle: Vec::new(),
            authority,
            time: Timestamp(1_000_000),
            settled: Vec::new(),
            events: Vec::new(),
            twin: None,
            height: 0,
            keys_made: 0,
        };
        let relays = (0..RELAYS).map(|index| world.order(&relay(index), world.relay_entry(index)));
        let entry = Action::Prober { stake: params.prober_stake, link: Rate::mbps(1000) };
        let probers = (0..PROBERS).map(|index| world.order(&prober(index), entry.clone()));
        let bonds = relays.chain(probers).collect();
        world.block(bonds);
        world
    }

    /// Every validator asks for this version, until the epoch settles.
    #[allow(dead_code, reason = "the audit's tests use it")]
    pub fn signal(&mut self, version: Version) {
        let members = self.authority.network().genesis().validators.clone();
        for ledger in [&mut self.ledger, &mut self.flusher] {
            ledger.follow_committee(&members, &[]);
            for member in &members {
                ledger.signal(*member, version);
            }
        }
    }

    /// Makes these the committee.
    #[allow(dead_code, reason = "the audit's tests do not use it")]
    pub fn seat(&mut self, members: &[SecretKey]) {
        let members = Vec::from_iter(members.iter().map(SecretKey::id));
        for ledger in [&mut self.ledger, &mut self.flusher].into_iter().chain(&mut self.twin) {
            ledger.follow_committee(&members, &[]);
        }
    }

    pub fn id(&self) -> NetworkId {
        self.authority.network().id()
    }

    pub fn params(&self) -> &Params {
        self.authority.network().params()
    }

    pub fn epoch(&self) -> Epoch {
        self.ledger.checkpoint().map_or(Epoch(0), |checkpoint| checkpoint.epoch)
    }

    pub fn balance(&self, owner: &SecretKey) -> Amount {
        self.ledger.account(owner.id()).balance
    }

    pub fn relay_entry(&self, index: u32) -> Action {
        let tag = AddressTag([index as u8; 16]);
        Action::Relay { stake: self.params().relay_stake, claim: Rate::mbps(100), tag }
    }

    /// A block at the present time, with or without a quorum's word that the grace may end.
    pub fn block_saying(&mut self, drained: bool, txs: Vec<Transaction>) -> Executed {
        self.height += 1;
        let block = Block {
            height: self.height,
            time: self.time,
            drained,
            transactions: &Transaction::check_all(self.authority.network(), txs),
        };
        let filer_came_to = self.execute_filed(&block);
        let executed = self.ledger.execute(&block);
        // The other ledgers do nothing ahead, and must agree all the same.
        if let Some(chore) = self.ledger.next_chore().filter(|_| !self.height.is_multiple_of(3)) {
            chore.run();
        }
        assert_eq!(filer_came_to, executed.checkpoint);
        assert_eq!(self.flusher.roots(), self.ledger.roots());
        if let Some(twin) = &mut self.twin {
            assert_eq!(twin.execute(&block).checkpoint, executed.checkpoint);
            assert_eq!(twin.supply(), self.ledger.supply());
        }
        for event in &executed.events {
            match event {
                Event::Settled(settlement) => self.settled.push((**settlement).clone()),
                other => self.events.push(other.clone()),
            }
        }
        executed
    }

    fn execute_filed(&mut self, block: &Block) -> Checkpoint {
        let epoch = self.epoch();
        let answer = |lookup: Lookup| {
            let found = self.flusher.keysets().made_in(&lookup).and_then(|made_in| {
                let [first, last] =
                    [made_in.start(), made_in.end()].map(|at| (lookup.fingerprint, *at));
                self.flushed.range(first..=last).next_back()
            });
            (lookup, found.map(|(_, size)| *size))
        };
        let results =
            Lookup::all(self.flusher.era(), block.transactions).into_iter().map(answer).collect();
        let answers = self.flusher.idle_lookups(block.transactions).answer(self.idle.clone());
        self.flusher.provide(answers);
        let checkpoint = self.flusher.execute_with(block, results).checkpoint;
        if checkpoint.epoch != epoch {
            let batch = self.flusher.snapshot().flush_nullifiers();
            for (made, nullifiers) in batch.nullifiers {
                self.flushed.extend(
                    nullifiers
                        .iter()
                        .map(|nullifier| ((nullifier.fingerprint, made), nullifier.denomination)),
                );
            }
            for run in &batch.runs {
                let records = run.records().into_iter().flat_map(|(_, records)| records);
                self.idle.extend((0..).map(|place| Slot { run: run.name, place }).zip(records));
            }
            self.flusher.drop_nullifiers(batch.before);
            self.flusher.drop_idle_channels(batch.before);
        }
        checkpoint
    }

    /// Whether a ledger that flushes has this channel on disk alone.
    pub fn is_on_disk(&self, id: ChannelId) -> bool {
        self.ledger.channel(id).is_some() && self.flusher.channel(id).is_none()
    }

    /// Whether a ledger that flushes would read the disk for this transaction.
    pub fn would_read(&self, transaction: &Transaction) -> bool {
        !self.flusher.lookups_for(transaction).is_empty()
    }

    /// The digests of the snapshots of a ledger that flushes, and of one that never has.
    pub fn snapshot_digests(&self) -> [Digest; 2] {
        [&self.flusher, &self.ledger].map(|ledger| {
            let mut snapshot = ledger.snapshot();
            snapshot.flush_nullifiers();
            snapshot.write(std::io::sink()).unwrap()
        })
    }

    pub fn block(&mut self, transactions: Vec<Transaction>) -> Executed {
        self.block_saying(true, transactions)
    }

    pub fn submit(&mut self, transaction: Transaction) -> TxResult {
        self.block(vec![transaction]).outcomes.remove(0).result
    }

    /// An empty block every half second, for so long.
    pub fn idle(&mut self, ms: u64) {
        for _ in 0..ms / 500 {
            self.time = self.time.plus_ms(500);
            self.block(Vec::new());
        }
    }

    /// Idles until the next epoch settles.
    pub fn settle(&mut self) -> Settlement {
        let before = self.settled.len();
        while self.settled.len() == before {
            self.idle(500);
        }
        self.settled[before].clone()
    }

    pub fn skip(&mut self, epochs: u64) {
        (0..epochs).for_each(|_| drop(self.settle()));
    }

    /// Settles an epoch, scored at [`SPEED`] or withheld, and returns the first relay's row.
    pub fn row(&mut self, scored: bool) -> Option<Payout> {
        if scored {
            self.measure();
        }
        self.settle().payouts.into_iter().find(|row| row.relay == relay(0).id())
    }

    pub fn draw(&mut self) {
        if let Some(beacon) = self.ledger.awaited_beacon() {
            let drawn = self.submit(Transaction::Beacon(self.authority.certify(beacon)));
            assert_eq!(drawn, TxResult::Drawn(beacon.epoch));
        }
    }

    pub fn measure(&mut self) {
        self.measure_at(SPEED);
    }

    /// Every prober finds this speed at the first relay, and nothing at the others.
    pub fn measure_at(&mut self, speed: Rate) {
        self.draw();
        let found = |on| if on == 0 { speed } else { Rate::ZERO };
        let probes = (0..PROBERS).flat_map(|by| (0..RELAYS).map(move |on| (by, on)));
        self.block(probes.map(|(by, on)| self.report(by, on, found(on), &[])).collect());
    }

    /// A prober's report on a relay, naming these channels and their totals as its probes. The relay has
    /// stated that it sent as much.
    pub fn report(&self, by: u32, on: u32, bps: Rate, paid: &[(&SecretKey, u64)]) -> Transaction {
        let name = |&(key, total): &(&SecretKey, u64)| self.name(by, key, total, on);
        self.report_naming(by, on, bps, paid.iter().map(name).collect())
    }

    /// A prober's claim that a channel was its probe, with the relay `witness`'s statement of delivery.
    pub fn name(&self, by: u32, channel: &SecretKey, total: u64, witness: u32) -> ProbeChannel {
        let probe =
            ProbeDisclosure { prober: prober(by).id(), epoch: Epoch(self.settled.len() as u64) };
        let delivery = Delivery { channel: channel.id(), bytes: ByteCount(total) };
        ProbeChannel {
            receipt: self.receipt(channel, total),
            signature: channel.sign(self.id(), &probe),
            delivery: Some(Signed::new(self.id(), &relay(witness), delivery)),
        }
    }

    pub fn report_naming(
        &self,
        by: u32,
        on: u32,
        bps: Rate,
        channels: Vec<ProbeChannel>,
    ) -> Transaction {
        let epoch = Epoch(self.settled.len() as u64);
        let relay = relay(on).id();
        let status = ProbeStatus::Measured;
        let report = Report { relay, bps, status, pull_bps: Some(bps) };
        let reports = Reports { epoch, ticket: None, reports: vec![report], channels };
        Transaction::Reports(Signed::new(self.id(), &prober(by), reports))
    }

    pub fn order(&self, by: &SecretKey, action: Action) -> Transaction {
        let nonce = self.ledger.account(by.id()).next_nonce;
        let order =
            AccountTx { nonce, valid_through: self.epoch().plus(AccountTx::LIFE_EPOCHS), action };
        Transaction::Account(Signed::new(self.id(), by, order))
    }

    pub fn act(&mut self, by: &SecretKey, action: Action) -> TxResult {
        self.submit(self.order(by, action))
    }

    /// Retires the mint's keys.
    pub fn begin_era(&mut self) {
        self.authority.begin_era(self.ledger.boundary());
        let era = self.authority.network().era();
        for ledger in [&mut self.ledger, &mut self.flusher].into_iter().chain(&mut self.twin) {
            ledger.begin_era(era);
        }
    }

    /// Goes on as a new log.
    pub fn restart(&mut self) {
        for ledger in [&mut self.ledger, &mut self.flusher].into_iter().chain(&mut self.twin) {
            let empty = Ledger::new(self.authority.network());
            *ledger = std::mem::replace(ledger, empty).into_new_log();
        }
    }

    pub fn withdrawal(&self, notes: Vec<NoteRequest>) -> Action {
        Action::Withdraw(Withdrawal::new(self.ledger.era(), notes))
    }

    /// The first user pays for a note.
    pub fn note(&mut self, denomination: Denomination) -> (Note, SecretKey) {
        self.keys_made += 1;
        let key = key("note", self.keys_made);
        let blinded_note = BlindedNote::new(&key, self.ledger.era());
        let request = NoteRequest { denomination, blinded: blinded_note.blind(self.id()) };
        self.act(&user(0), self.withdrawal(vec![request]));
        assert_eq!(
            self.ledger.issued_note(self.ledger.era(), &request.blinded),
            Some(denomination)
        );
        (blinded_note.unblind(&self.authority.mint(request)).unwrap(), key)
    }

    /// A new payment, and the key of what it buys.
    pub fn pay(
        &mut self,
        purse: &SecretKey,
        notes: &[(Note, SecretKey)],
        purchase: Purchase,
    ) -> (Transaction, SecretKey) {
        self.keys_made += 1;
        let valid_through = self.epoch().plus(AccountTx::LIFE_EPOCHS);
        let pay =
            Pay::new(self.id(), purse.id(), valid_through, self.keys_made.into(), notes, purchase);
        pay.sign(self.id(), purse)
    }

    pub fn buy(
        &mut self,
        purse: &SecretKey,
        notes: &[(Note, SecretKey)],
        purchase: Purchase,
    ) -> TxResult {
        let (payment, _) = self.pay(purse, notes, purchase);
        self.submit(payment)
    }

    pub fn reclaim(&self, to: &SecretKey, notes: &[(Note, SecretKey)]) -> Transaction {
        let notes = Vec::from_iter(notes.iter().map(|(note, key)| (note.era.into(), key.clone())));
        Transaction::Reclaim(Reclaim::new(self.id(), to.id(), &notes))
    }

    /// A channel of 256 MiB, less the fee, from the first purse to the first relay.
    pub fn open(&mut self) -> (SecretKey, ChannelTerms) {
        self.open_to(0)
    }

    pub fn open_to(&mut self, index: u32) -> (SecretKey, ChannelTerms) {
        let note = [self.note(size(6))];
        let deposit = (size(6).value() - self.params().open_fee).buys();
        let (payment, key) =
            self.pay(&purse(0), &note, Purchase::Channel { relay: relay(index).id(), deposit });
        let terms = self.submit(payment).channel(key.id()).unwrap().terms;
        (key, terms)
    }

    pub fn receipt(&self, channel: &SecretKey, total: u64) -> Receipt {
        *Receipt::sign(self.id(), channel, ByteCount(total))
    }

    pub fn claims(
        &self,
        by: &SecretKey,
        receipts: Vec<Receipt>,
        close: &[ChannelId],
    ) -> Transaction {
        Transaction::Claims(Signed::new(self.id(), by, Claims { receipts, close: close.into() }))
    }

    /// The first relay submits one receipt, and learns the epoch in which it counts.
    pub fn claim(&mut self, channel: &SecretKey, total: u64) -> Result<Epoch, Refusal> {
        match self.submit(self.claims(&relay(0), vec![self.receipt(channel, total)], &[])) {
            TxResult::Saved { epoch, refused, .. } => {
                refused.first().map_or(Ok(epoch), |&(_, refusal)| Err(refusal))
            }
            other => panic!("{other:?}"),
        }
    }
}

pub fn bytes_of(ledger: &Ledger) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.snapshot().write(&mut bytes).unwrap();
    bytes
}
