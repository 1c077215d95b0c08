//! Users' channels, from their opening until they are closed or abandoned, and the payments for them.

use std::collections::VecDeque;

use rand::RngExt;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;
use tollgate_ledger::Preload;
use tollgate_protocol::{
    AccountId, AccountState, AccountTx, Action, BlindedMessage, ByteCount, ChannelId, ChannelTerms,
    Claims, Denomination, Digest, Epoch, EraNumber, Network, Note, NoteRequest, Params, Pay,
    PublicKey, Purchase, Query, Receipt, ThresholdSignature, Transaction, Withdrawal,
};

use super::members::{ChannelKey, Members, NO_SIGNATURE, Role, USERS_TO_A_RELAY, unsigned};
use super::probes::{PROBE_BYTES, Probes};
use super::purses::Purses;
use super::{Books, Counts, Draft, FIRST_EPOCH, Work, share};
use crate::rng_seed::{Prng, RngSeed};
use crate::scenario::lognormal;

const CHANNELS_TO_A_USER: f64 = 1.4;
const DEPOSIT: ByteCount = ByteCount(64 << 20);
/// The most that a receipt adds.
const MAX_STEP: u32 = 256 << 10;
/// One claims transaction in so many has a receipt for a channel that is on disk.
const CLAIMS_TO_AN_IDLE_RECEIPT: u32 = 100;
/// Of the genesis's idle channels, one in so many may be claimed. That lasts for 6 hours.
const IDLE_TO_A_CLAIMED: u32 = 16;

#[derive(Clone)]
pub struct Users {
    pub prng: Prng,
    /// Picks a relay, in proportion to its share of the users.
    pull: WeightedIndex<f64>,
    relays: Vec<InUse>,
    /// The genesis's idle channels, one for each user, have the first numbers.
    idle: u32,
    idle_claimed: u32,
    /// They have no secret keys, so where transactions may be signed the buyers pay instead.
    purses: Option<Purses>,
    /// Each buyer's next nonce for a withdrawal.
    nonces: Vec<u32>,
    /// While signing, buyers withdraw in turn, so that no withdrawal waits for another's nonce.
    last_withdrawer: usize,
    /// Makes each payment, note and read unlike any other.
    serial: u64,
    /// Probes' channels are among a trace's closes, and here they close by themselves.
    spared_closes: usize,
    is_signing: bool,
}

/// The channels that one relay is serving.
#[derive(Clone)]
struct InUse {
    /// Oldest first. When it is full, a new one makes the oldest be abandoned.
    channels: VecDeque<Channel>,
    room: usize,
    /// While signing, only so many of the oldest may be closed, and they get no receipt but their last.
    set_aside: usize,
}

#[derive(Clone, Copy)]
struct Channel {
    id: ChannelId,
    key: ChannelKey,
    total: u32,
}

/// Whose channel a payment opens.
pub enum Opening {
    User { relay: usize, key: ChannelKey },
    Probe(usize),
}

impl Users {
    pub fn new(members: &Members) -> Self {
        let mut prng = RngSeed(0).prng("traffic", 0);
        let users = members.relays.len() * USERS_TO_A_RELAY;
        let pulls = Vec::from_iter(members.relays.iter().map(|_| lognormal(1.0, &mut prng)));
        let channels_per_pull = users as f64 * CHANNELS_TO_A_USER / pulls.iter().sum::<f64>();
        let mut next = users as u32;
        let numbers = Vec::from_iter(pulls.iter().map(|pull| {
            let first = next;
            next += ((pull * channels_per_pull) as u32).max(4);
            first..next
        }));
        let channel = |number| Channel {
            id: members.channel(number, true),
            key: ChannelKey::Preloaded(number),
            total: 0,
        };
        let in_use = |numbers: std::ops::Range<u32>| InUse {
            room: numbers.len(),
            channels: numbers.map(channel).collect(),
            set_aside: 0,
        };
        Self {
            prng,
            pull: WeightedIndex::new(pulls).expect("there are relays, and each has some pull"),
            relays: numbers.into_par_iter().map(in_use).collect(),
            idle: users as u32,
            idle_claimed: 0,
            purses: (!members.can_sign).then(|| Purses::new(members.buyers.len())),
            nonces: vec![0; members.buyers.len()],
            last_withdrawer: 0,
            serial: 0,
            spared_closes: 0,
            is_signing: false,
        }
    }

    pub fn fill(&self, params: &Params, members: &Members, preload: &mut Preload) {
        let mut prng = RngSeed(0).prng("purses", 0);
        // A channel from each relay in turn, so that a relay's are not neighbours in memory.
        let mut relays = Vec::from_iter(self.relays.iter().zip(&members.relays));
        for place in 0.. {
            relays.retain(|(in_use, _)| place < in_use.channels.len());
            if relays.is_empty() {
                break;
            }
            for &(in_use, &relay) in &relays {
                // The ledger takes it to have been opened when the traffic begins, and so does not find it idle.
                let expires = params.expiry(FIRST_EPOCH);
                let terms = ChannelTerms {
                    id: in_use.channels[place].id,
                    relay,
                    deposit: DEPOSIT,
                    expires,
                };
                preload.purse_channel(purse(prng.random_range(0..self.idle)), terms);
            }
        }
        let idle: Vec<_> = (0..self.idle)
            .into_par_iter()
            .map(|number| self.idle_channel(members, number))
            .collect();
        for ((id, relay), age) in idle.into_iter().zip(0..) {
            let expires = Epoch(1 + age % params.channel_epochs);
            preload.channel(ChannelTerms {
                id,
                relay: members.relays[relay],
                deposit: DEPOSIT,
                expires,
            });
        }
    }

    pub fn bytes(&self) -> u64 {
        let channels: usize = self.relays.iter().map(|in_use| in_use.channels.capacity()).sum();
        (channels * size_of::<Channel>() + size_of_val(&*self.relays) + size_of_val(&*self.nonces))
            as u64
            + self.purses.as_ref().map_or(0, Purses::bytes)
    }

    /// The log has been restarted. From now on no receipt can be overtaken by its channel's close, and no payment has a note.
    pub fn begin_signing(&mut self) {
        if !std::mem::replace(&mut self.is_signing, true) {
            self.nonces.fill(0);
            for in_use in &mut self.relays {
                in_use.set_aside = in_use.channels.len() / 4;
            }
        }
    }

    /// Begins to use a channel.
    pub fn opened(&mut self, relay: usize, id: ChannelId, key: ChannelKey) {
        let InUse { channels, room, .. } = &mut self.relays[relay];
        if channels.len() == *room {
            channels.pop_front();
        }
        channels.push_back(Channel { id, key, total: 0 });
    }

    pub(super) fn claims(
        &mut self,
        due: &mut Counts,
        members: &Members,
        books: &mut Books,
    ) -> Vec<Draft> {
        let spared = self.spared_closes.min(share(due, Work::Closes, 2));
        self.spared_closes -= spared;
        due[Work::Closes] -= spared as f64;
        let mut drafts = Vec::new();
        for left in (1..=due.take(Work::Claims)).rev() {
            let mut idle = self.next_idle_claim(members);
            let relay = idle.map_or_else(|| self.pull.sample(&mut self.prng), |(_, relay)| relay);
            let InUse { channels, room, set_aside } = &mut self.relays[relay];
            let wanted = share(due, Work::Receipts, left).clamp(1, Transaction::MAX_ITEMS / 2);
            let closable = if self.is_signing { *set_aside } else { channels.len() - *room / 2 };
            let closes = share(due, Work::Closes, left).min(closable).min(wanted);
            let mut closed = Vec::from_iter(channels.drain(..closes));
            *set_aside = set_aside.saturating_sub(closes);

            let mut claims = Claims {
                receipts: Vec::new(),
                close: closed.iter().map(|channel| channel.id).collect(),
            };
            let mut payers = Vec::new();
            let open = channels.len() - *set_aside;
            let first = self.prng.random_range(0..open);
            let mut claim = |channel: &mut Channel| {
                let step =
                    self.prng.random_range(1..=MAX_STEP).min(DEPOSIT.0 as u32 - 1 - channel.total);
                channel.total += step;
                books.sign(relay, step.into());
                let total = ByteCount(channel.total.into());
                claims.receipts.push(Receipt {
                    channel: channel.id,
                    total,
                    signature: NO_SIGNATURE,
                });
                payers.push(channel.key);
            };
            closed.iter_mut().chain(idle.as_mut().map(|(channel, _)| channel)).for_each(&mut claim);
            for nth in 0..(wanted - closes).min(open) {
                claim(&mut channels[*set_aside + (first + nth) % open]);
            }
            due[Work::Receipts] -= claims.receipts.len() as f64;
            due[Work::Closes] -= closes as f64;
            let claims = Transaction::Claims(unsigned(members.relays[relay].key(), claims));
            drafts.push(Draft { payers, ..Draft::new(claims, (Role::Relay, relay)) });
        }
        drafts
    }

    pub(super) fn payments(
        &mut self,
        due: &mut Counts,
        members: &Members,
        probes: &mut Probes,
        network: &Network,
        epoch: Epoch,
    ) -> Vec<Draft> {
        let kinds = [Work::Openings, Work::Renewals, Work::Passes];
        let kinds = Vec::from_iter(
            kinds.into_iter().flat_map(|work| std::iter::repeat_n(work, due.take(work))),
        );
        let valid_through = epoch.plus(3);
        let mut drafts = Vec::new();
        for (left, work) in (1..=kinds.len()).rev().zip(kinds) {
            let mut buyer = self.prng.random_range(0..members.buyers.len()) as u32;
            let relay = self.pull.sample(&mut self.prng);
            let nonce = self.next_serial() as u32;
            let mut opening = None;
            let newest =
                self.relays[relay].channels.back().expect("a relay keeps half its channels");
            let purchase = match (work, newest.key) {
                (Work::Openings, _) => {
                    let probe =
                        self.prng.random_ratio(1, 2).then(|| probes.next_to_open()).flatten();
                    if let Some((duty, relay)) = probe {
                        self.spared_closes += 1;
                        opening = Some(Opening::Probe(duty));
                        Purchase::Channel { relay, deposit: PROBE_BYTES }
                    } else {
                        let key = ChannelKey::Bought {
                            buyer,
                            nonce,
                            valid_through: valid_through.0 as u16,
                        };
                        opening = Some(Opening::User { relay, key });
                        Purchase::Channel { relay: members.relays[relay], deposit: DEPOSIT }
                    }
                }
                (
                    Work::Renewals,
                    ChannelKey::Bought { buyer: owner, valid_through: bought, nonce: opened },
                ) if u64::from(bought) > epoch.0
                    && self.purses.as_ref().is_none_or(|purses| purses.has_paid(owner, opened)) =>
                {
                    buyer = owner;
                    Purchase::Renewal { channel: newest.id, amount: DEPOSIT }
                }
                _ => Purchase::Pass,
            };
            let mut payer = members.buyers[buyer as usize];
            let mut filling = None;
            let is_probe = matches!(opening, Some(Opening::Probe(_)));
            if let Some(purses) = self.purses.as_mut().filter(|_| !is_probe) {
                if matches!(purchase, Purchase::Channel { .. }) {
                    purses.wear(buyer);
                }
                let needs_note;
                (payer, needs_note) = purses.pay(buyer, nonce, purchase.price(network.params()));
                filling = needs_note.then(|| Digest::of("filling", &nonce).0);
                due[Work::NotesSpent] -= f64::from(needs_note);
            }
            let note = |key, denomination| {
                let signature = ThresholdSignature([0; 48]);
                (
                    Note { key: PublicKey(key), era: network.era(), denomination, signature },
                    NO_SIGNATURE,
                )
            };
            let small = self
                .notes(due, Work::NotesSpent, left)
                .map(|key| note(key, Denomination::SMALLEST));
            let notes = small.chain(filling.map(|key| note(key, Denomination::LARGEST))).collect();
            let pay = Pay { valid_through, nonce: nonce.into(), notes, purchase };
            let pay = Transaction::Pay(unsigned(payer, pay));
            drafts.push(Draft { opening, ..Draft::new(pay, (Role::Buyer, buyer as usize)) });
        }
        drafts
    }

    pub(super) fn withdrawals(
        &mut self,
        due: &mut Counts,
        members: &Members,
        era: EraNumber,
        epoch: Epoch,
    ) -> Vec<Draft> {
        let mut drafts = Vec::new();
        for left in (1..=due.take(Work::Withdrawals)).rev() {
            let request = |name: [u8; 32]| {
                let mut blinded = BlindedMessage([0; 48]);
                blinded.0[..32].copy_from_slice(&name);
                NoteRequest { denomination: Denomination::SMALLEST, blinded }
            };
            let notes = Vec::from_iter(self.notes(due, Work::NotesIssued, left).map(request));
            if notes.is_empty() {
                continue;
            }
            let buyer = if self.is_signing {
                self.last_withdrawer = (self.last_withdrawer + 1) % members.buyers.len();
                self.last_withdrawer
            } else {
                self.prng.random_range(0..members.buyers.len())
            };
            let action = Action::Withdraw(Withdrawal::new(era, notes));
            let order = AccountTx {
                nonce: self.next_nonce(buyer, era),
                valid_through: epoch.plus(3),
                action,
            };
            let order = Transaction::Account(unsigned(members.buyers[buyer], order));
            drafts.push(Draft::new(order, (Role::Buyer, buyer)));
        }
        drafts
    }

    pub(super) fn reads(&mut self, due: &mut Counts) -> Vec<Draft> {
        let read = |_| {
            let user = self.prng.random_range(0..self.idle);
            let query = if self.prng.random() {
                let channels = &self.relays[self.pull.sample(&mut self.prng)].channels;
                Query::Channels(vec![channels[user as usize % channels.len()].id])
            } else {
                Query::Purses(vec![purse(user)])
            };
            let read = Transaction::Query { nonce: self.next_serial().into(), query };
            Draft::new(read, (Role::Buyer, user as usize))
        };
        (0..due.take(Work::Reads)).map(read).collect()
    }

    /// The names of one transaction's share of the notes that are due.
    fn notes(
        &mut self,
        due: &mut Counts,
        work: Work,
        left: usize,
    ) -> impl Iterator<Item = [u8; 32]> {
        const MAX_NOTES: usize = 8;
        let is_left_out = self.is_signing && matches!(work, Work::NotesSpent);
        let count = if is_left_out { 0 } else { share(due, work, left).min(MAX_NOTES) };
        due[work] -= count as f64;
        (0..count).map(|_| Digest::of("note", &self.next_serial()).0)
    }

    /// Now and then, an idle channel that has not been claimed yet, and its relay.
    fn next_idle_claim(&mut self, members: &Members) -> Option<(Channel, usize)> {
        let number = self.idle_claimed;
        if number >= self.idle / IDLE_TO_A_CLAIMED
            || !self.prng.random_ratio(1, CLAIMS_TO_AN_IDLE_RECEIPT)
        {
            return None;
        }
        self.idle_claimed += 1;
        let (id, relay) = self.idle_channel(members, number);
        Some((Channel { id, key: ChannelKey::Preloaded(number), total: 0 }, relay))
    }

    fn idle_channel(&self, members: &Members, number: u32) -> (ChannelId, usize) {
        let id = members.channel(number, number < self.idle / IDLE_TO_A_CLAIMED);
        (id, number as usize % self.relays.len())
    }

    /// A later era is that of a restart, whose log has nonces of its own.
    fn next_nonce(&mut self, buyer: usize, era: EraNumber) -> u64 {
        self.nonces[buyer] += 1;
        era.0 * AccountState::NONCES_PER_LOG + u64::from(self.nonces[buyer] - 1)
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

fn purse(user: u32) -> AccountId {
    AccountId(Digest::of("purse", &user).0)
}
