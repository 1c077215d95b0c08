//! What each relay is owed, and how much of it its caps let it have.
//!
//! Each scored epoch gives a relay a cap of its score times the epoch's length. Pay is the lesser of
//! what it is owed and the cap that it has; the rest of either waits. Spare cap expires, oldest first,
//! after `cap_epochs` scored epochs, so a committee's silence costs a relay nothing.
//!
//! Held pay never expires. That of a relay with no stake waits, with no row, until the relay bonds again.
//!
//! Version 3 burns held pay after `hold_epochs`, and also counts the epochs in which a relay has no stake.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tollgate_protocol::{
    Amount, ByteCount, Epoch, Params, Payout, Rate, RelayId, Version, parallel,
};

state! {
    /// An entry for each relay that has stake, a channel, or pay waiting.
    #[derive(Default)]
    pub struct Earnings {
        indexes: BTreeMap<RelayId, RelayIndex>,
        relays: Vec<RelayEarnings>,
        vacant: BTreeSet<RelayIndex>,
        /// Signed, and not yet paid, burned or returned to a prober.
        owed: Amount,
    }

    /// A relay's position in `relays`, which a channel stores in place of its 32-byte id.
    #[derive(Copy, PartialEq, Eq, PartialOrd, Ord)]
    pub struct RelayIndex(u32);

    struct RelayEarnings {
        relay: RelayId,
        channels: u64,
        /// Saved in the epoch that is taking claims.
        signed: ByteCount,
        /// The part of `signed` that has gone back to probers.
        probe: ByteCount,
        /// How many epochs have settled in which it had a score.
        age: u64,
        held: Buckets,
        spare_cap: Buckets,
    }

    /// A FIFO of buckets of bytes, each with the last [age](RelayEarnings::age) at which it can be used.
    #[derive(Default)]
    struct Buckets(VecDeque<(u64, ByteCount)>);
}

/// A score that stands.
#[derive(Clone, Copy, Debug)]
pub struct Score {
    pub relay: RelayId,
    pub bps: Rate,
    /// The epoch that measured it.
    pub measured: Epoch,
    pub dealt_bps: Option<Rate>,
}

impl Earnings {
    /// All that relays are owed.
    pub fn owed(&self) -> Amount {
        self.owed
    }

    /// The same, counted afresh.
    pub fn recount(&self) -> u128 {
        let buckets = self.relays.iter().flat_map(|entry| &entry.held.0).map(|&(_, bytes)| bytes);
        let fresh = self.relays.iter().map(|entry| entry.signed.saturating_sub(entry.probe));
        buckets.chain(fresh).map(|bytes| u128::from(bytes.price().0)).sum()
    }

    /// What has been saved for a relay in the epoch that is taking claims.
    pub fn signed(&self, relay: RelayId) -> ByteCount {
        self.indexes
            .get(&relay)
            .map_or(ByteCount::ZERO, |index| self.relays[index.0 as usize].signed)
    }

    /// The same, and sooner if the guess is that relay's index.
    pub fn signed_from(&self, guess: Option<RelayIndex>, relay: RelayId) -> ByteCount {
        // A vacant entry still names its last relay, but has no channels.
        let guessed = guess.and_then(|index| self.relays.get(index.0 as usize));
        let entry = guessed.filter(|entry| entry.relay == relay && entry.channels > 0);
        entry.map_or_else(|| self.signed(relay), |entry| entry.signed)
    }

    /// A relay's pay that settled epochs have held.
    pub fn held(&self, relay: RelayId) -> ByteCount {
        self.indexes
            .get(&relay)
            .map_or(ByteCount::ZERO, |index| self.relays[index.0 as usize].held.total())
    }

    /// Whether a relay has an entry.
    pub fn has(&self, relay: RelayId) -> bool {
        self.indexes.contains_key(&relay)
    }

    /// How many channels lead to a relay.
    pub fn channel_count(&self, relay: RelayId) -> usize {
        self.indexes.get(&relay).map_or(0, |index| self.relays[index.0 as usize].channels as usize)
    }

    /// The relay at this index.
    pub fn relay(&self, index: RelayIndex) -> RelayId {
        self.relays[index.0 as usize].relay
    }

    /// Brings what a claim changes of a relay's entry into the cache.
    pub fn prefetch(&self, index: RelayIndex) {
        std::hint::black_box(self.relays.get(index.0 as usize).map(|entry| entry.signed));
    }

    /// Keeps a relay's entry, at the index returned, until [`Self::remove_channel`].
    pub fn add_channel(&mut self, relay: RelayId) -> RelayIndex {
        let index = self.index_of(relay);
        self.relays[index.0 as usize].channels += 1;
        index
    }

    /// Sets how many channels lead to each relay.
    pub fn recount_channels(&mut self, counts: &BTreeMap<RelayIndex, u64>) {
        for (index, entry) in (0..).map(RelayIndex).zip(&mut self.relays) {
            entry.channels = counts.get(&index).copied().unwrap_or(0);
        }
    }

    /// Notes that a channel is forgotten.
    pub fn remove_channel(&mut self, index: RelayIndex) {
        self.relays[index.0 as usize].channels -= 1;
    }

    /// Enters newly saved bytes.
    pub fn add_signed(&mut self, index: RelayIndex, bytes: ByteCount) {
        self.relays[index.0 as usize].signed += bytes;
        self.owed += bytes.price();
    }

    /// Takes out bytes that were entered in this epoch, and turn out to be a probe's.
    pub fn add_probe(&mut self, index: RelayIndex, bytes: ByteCount) {
        self.relays[index.0 as usize].probe += bytes;
        self.owed -= bytes.price();
    }

    /// Closes an epoch of `length_ms` for every relay. Returns its rows, and the relays that it has let go of.
    /// Those and the `scores` are in order of relay.
    pub fn settle(
        &mut self,
        params: &Params,
        version: Version,
        length_ms: u64,
        scores: &[Score],
        debtors: &BTreeSet<RelayId>,
        has_stake: impl Fn(RelayId) -> bool,
    ) -> (Vec<Payout>, Vec<RelayId>) {
        // Every payout waits for this. So the sorted lists are merged, and the entries settled on several threads.
        let mut known = self.indexes.keys().peekable();
        let is_new = |relay: &RelayId| {
            while known.next_if(|known| *known < relay).is_some() {}
            known.peek() != Some(&relay)
        };
        let newcomers = Vec::from_iter(scores.iter().map(|score| score.relay).filter(is_new));
        for &relay in newcomers.iter().chain(debtors) {
            self.index_of(relay);
        }
        let mut scores = scores.iter().peekable();
        let mut entries = Vec::from_iter(self.relays.iter_mut().map(Some));
        let mut due = Vec::with_capacity(self.indexes.len());
        let mut finished = Vec::new();
        let burns = version < Version::FOURTH;
        for (&relay, index) in &self.indexes {
            let entry = entries[index.0 as usize].take().expect("no two relays share an index");
            let score = scores.next_if(|score| score.relay == relay);
            // What is taken from a debtor's account must show in a row.
            let is_active =
                score.is_some() || entry.signed > ByteCount::ZERO || debtors.contains(&relay);
            let is_owed = !entry.held.0.is_empty();
            if is_active || is_owed && (burns || has_stake(relay)) {
                due.push((entry, score, score.is_some() || burns && !has_stake(relay)));
            } else if !is_owed && entry.channels == 0 && !has_stake(relay) {
                finished.push(relay);
            }
        }
        let rows = parallel::map_mut(&mut due, |(entry, score, ages)| {
            entry.settle(params, length_ms, *score, *ages, burns)
        });
        self.owed -= rows.iter().map(|row| (row.paid_bytes + row.burned_bytes).price()).sum();
        self.vacant.extend(finished.iter().filter_map(|relay| self.indexes.remove(relay)));
        (rows, finished)
    }

    fn index_of(&mut self, relay: RelayId) -> RelayIndex {
        *self.indexes.entry(relay).or_insert_with(|| {
            let entry = RelayEarnings {
                relay,
                channels: 0,
                signed: ByteCount::ZERO,
                probe: ByteCount::ZERO,
                age: 0,
                held: Buckets::default(),
                spare_cap: Buckets::default(),
            };
            if let Some(index) = self.vacant.pop_first() {
                self.relays[index.0 as usize] = entry;
                return index;
            }
            self.relays.push(entry);
            RelayIndex(
                u32::try_from(self.relays.len() - 1).expect("memory runs out before 2^32 relays"),
            )
        })
    }
}

impl RelayEarnings {
    /// Version 3 groups held pay so that a relay has about this many buckets, however long the horizon.
    const HELD_BUCKETS: u64 = 8;

    fn settle(
        &mut self,
        params: &Params,
        length_ms: u64,
        score: Option<&Score>,
        ages: bool,
        burns: bool,
    ) -> Payout {
        self.age += u64::from(ages);
        if let Some(score) = score {
            let lasts = self.age.saturating_add(params.cap_epochs);
            self.spare_cap.add(lasts, score.bps.over_ms(length_ms));
        }
        let signed_bytes = std::mem::take(&mut self.signed);
        let probe_bytes = std::mem::take(&mut self.probe);
        let grouped = self.age.next_multiple_of(params.hold_epochs.div_ceil(Self::HELD_BUCKETS));
        let lasts = if burns { grouped.saturating_add(params.hold_epochs) } else { u64::MAX };
        self.held.add(lasts, signed_bytes - probe_bytes);

        let paid_bytes = self.held.total().min(self.spare_cap.total());
        self.held.take(paid_bytes);
        self.spare_cap.take(paid_bytes);
        self.spare_cap.expire(self.age);
        let burned_bytes = if burns { self.held.expire(self.age) } else { ByteCount::ZERO };
        let fee = u128::from(paid_bytes.price().0) * u128::from(params.fee_ppm) / 1_000_000;
        let fee = Amount(u64::try_from(fee).expect("the fee is at most the whole"));
        Payout {
            relay: self.relay,
            signed_bytes,
            probe_bytes,
            returned_bytes: ByteCount::ZERO,
            paid_bytes,
            burned_bytes,
            held_bytes: self.held.total(),
            spare_cap_bytes: self.spare_cap.total(),
            amount: paid_bytes.price() - fee,
            fee,
            capacity_bps: score.map(|score| score.bps),
            measured_epoch: score.map(|score| score.measured),
            dealt_bps: score.and_then(|score| score.dealt_bps),
        }
    }
}

impl Buckets {
    fn total(&self) -> ByteCount {
        self.0.iter().fold(ByteCount::ZERO, |sum, &(_, bytes)| sum.saturating_add(bytes))
    }

    fn add(&mut self, lasts: u64, bytes: ByteCount) {
        match self.0.back_mut() {
            Some((last, bucket)) if *last == lasts => *bucket = bucket.saturating_add(bytes),
            _ if bytes == ByteCount::ZERO => {}
            _ => self.0.push_back((lasts, bytes)),
        }
    }

    fn take(&mut self, mut wanted: ByteCount) {
        while let Some((_, bucket)) = self.0.front_mut() {
            if *bucket > wanted {
                *bucket -= wanted;
                return;
            }
            wanted -= *bucket;
            self.0.pop_front();
        }
    }

    /// Drops and returns what cannot be used after this age.
    fn expire(&mut self, age: u64) -> ByteCount {
        let due = self.0.partition_point(|&(lasts, _)| lasts <= age);
        self.0.drain(..due).fold(ByteCount::ZERO, |sum, (_, bytes)| sum.saturating_add(bytes))
    }
}
