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

use super::members::{Members, NO_SIGNATURE, USERS_TO_A_RELAY, preloaded_channel, unsigned};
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

pub struct Users {
    pub prng: Prng,
    /// Picks a relay, in proportion to its share of the users.
    pull: WeightedIndex<f64>,
    relays: Vec<InUse>,
    /// The genesis's idle channels, one for each user, have the first numbers.
    idle: u32,
    idle_claimed: u32,
    purses: Purses,
    /// Each buyer's next nonce for a withdrawal.
    nonces: Vec<u32>,
    /// Makes each payment, note and read unlike any other.
    serial: u64,
    /// Probes' channels are among a trace's closes, and here they close by themselves.
    spared_closes: usize,
}

/// The channels that one relay is serving.
#[derive(Clone)]
struct InUse {
    /// Oldest first. When it is full, a new one makes the oldest be abandoned.
    channels: VecDeque<Channel>,
    room: usize,
}

#[derive(Clone, Copy)]
struct Channel {
    id: ChannelId,
    /// Unless it is in the genesis.
    bought: Option<Bought>,
    total: u32,
}

/// The payment that opened a channel.
#[derive(Clone, Copy)]
pub struct Bought {
    buyer: u32,
    nonce: u32,
    valid_through: u16,
}

/// Whose channel a payment opens.
pub enum Opening {
    User { relay: usize, bought: Bought },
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
        let channel = |number| Channel { id: preloaded_channel(number), bought: None, total: 0 };
        let in_use = |numbers: std::ops::Range<u32>| InUse {
            room: numbers.len(),
            channels: numbers.map(channel).collect(),
        };
        Self {
            prng,
            pull: WeightedIndex::new(pulls).expect("there are relays, and each has some pull"),
            relays: numbers.into_par_iter().map(in_use).collect(),
            idle: users as u32,
            idle_claimed: 0,
            purses: Purses::new(members.buyers.len()),
            nonces: vec![0; members.buyers.len()],
            serial: 0,
            spared_closes: 0,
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
        let idle: Vec<_> =
            (0..self.idle).into_par_iter().map(|number| self.idle_channel(number)).collect();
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
            + self.purses.bytes()
    }

    /// Begins to use a channel.
    pub fn opened(&mut self, relay: usize, id: ChannelId, bought: Bought) {
        let InUse { channels, room } = &mut self.relays[relay];
        if channels.len() == *room {
            channels.pop_front();
        }
        channels.push_back(Channel { id, bought: Some(bought), total: 0 });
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
            let mut idle = self.next_idle_claim();
            let relay = idle.map_or_else(|| self.pull.sample(&mut self.prng), |(_, relay)| relay);
            let InUse { channels, room } = &mut self.relays[relay];
            let wanted = share(due, Work::Receipts, left).clamp(1, Transaction::MAX_ITEMS / 2);
            let closable = channels.len() - *room / 2;
            let closes = share(due, Work::Closes, left).min(closable).min(wanted);
            let mut closed = Vec::from_iter(channels.drain(..closes));

            let mut claims = Claims {
                receipts: Vec::new(),
                close: closed.iter().map(|channel| channel.id).collect(),
            };
            let open = channels.len();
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
            };
            closed.iter_mut().chain(idle.as_mut().map(|(channel, _)| channel)).for_each(&mut claim);
            for nth in 0..(wanted - closes).min(open) {
                claim(&mut channels[(first + nth) % open]);
            }
            due[Work::Receipts] -= claims.receipts.len() as f64;
            due[Work::Closes] -= closes as f64;
            let claims = Transaction::Claims(unsigned(members.relays[relay].key(), claims));
            drafts.push(Draft::new(claims));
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
            let purchase = match (work, newest.bought) {
                (Work::Openings, _) => {
                    let probe =
                        self.prng.random_ratio(1, 2).then(|| probes.next_to_open()).flatten();
                    if let Some((duty, relay)) = probe {
                        self.spared_closes += 1;
                        opening = Some(Opening::Probe(duty));
                        Purchase::Channel { relay, deposit: PROBE_BYTES }
                    } else {
                        let bought = Bought { buyer, nonce, valid_through: valid_through.0 as u16 };
                        opening = Some(Opening::User { relay, bought });
                        Purchase::Channel { relay: members.relays[relay], deposit: DEPOSIT }
                    }
                }
                (
                    Work::Renewals,
                    Some(Bought { buyer: owner, valid_through: bought, nonce: opened }),
                ) if u64::from(bought) > epoch.0 && self.purses.has_paid(owner, opened) => {
                    buyer = owner;
                    Purchase::Renewal { channel: newest.id, amount: DEPOSIT }
                }
                _ => Purchase::Pass,
            };
            let mut payer = members.buyers[buyer as usize];
            let mut filling = None;
            let is_probe = matches!(opening, Some(Opening::Probe(_)));
            if !is_probe {
                if matches!(purchase, Purchase::Channel { .. }) {
                    self.purses.wear(buyer);
                }
                let needs_note;
                (payer, needs_note) =
                    self.purses.pay(buyer, nonce, purchase.price(network.params()));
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
            drafts.push(Draft { opening, ..Draft::new(pay) });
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
            let buyer = self.prng.random_range(0..members.buyers.len());
            let action = Action::Withdraw(Withdrawal::new(era, notes));
            let order = AccountTx {
                nonce: self.next_nonce(buyer, era),
                valid_through: epoch.plus(3),
                action,
            };
            let order = Transaction::Account(unsigned(members.buyers[buyer], order));
            drafts.push(Draft::new(order));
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
            Draft::new(read)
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
        let count = share(due, work, left).min(MAX_NOTES);
        due[work] -= count as f64;
        (0..count).map(|_| Digest::of("note", &self.next_serial()).0)
    }

    /// Now and then, an idle channel that has not been claimed yet, and its relay.
    fn next_idle_claim(&mut self) -> Option<(Channel, usize)> {
        let number = self.idle_claimed;
        if number >= self.idle / IDLE_TO_A_CLAIMED
            || !self.prng.random_ratio(1, CLAIMS_TO_AN_IDLE_RECEIPT)
        {
            return None;
        }
        self.idle_claimed += 1;
        let (id, relay) = self.idle_channel(number);
        Some((Channel { id, bought: None, total: 0 }, relay))
    }

    fn idle_channel(&self, number: u32) -> (ChannelId, usize) {
        (preloaded_channel(number), number as usize % self.relays.len())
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
