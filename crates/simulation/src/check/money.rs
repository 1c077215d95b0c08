//! Promises 1 and 2, conservation, and whether relays get what users signed.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_client::Hops;
use tollgate_ledger::{Executed, Ledger, Settlement};
use tollgate_protocol::{ByteCount, ChannelTerms, Epoch, Receipt, Transaction, TxResult};
use tollgate_testkit::libc_overrides::now;
use tollgate_wallet::ChannelRecord;

use super::service::{PREPAID_EXIT_WAIT, Transfer};
use super::{Property, Record};

/// A relay that is killed may lose the receipts of its last moments, which were not yet on disk.
const DISK_LAG: Duration = Duration::from_secs(5);
/// The most that a client pays an exit for a download that it has hung up on.
const PAID_OF_A_CANCELLED: u64 = 128 << 10;

/// The most that may be paid for what these transfers' applications hung up on.
fn paid_unread<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> u64 {
    let dropped = Vec::from_iter(transfers.filter(|transfer| transfer.was_dropped()));
    let unread: u64 = dropped.iter().map(|transfer| transfer.written.1 - transfer.read()).sum();
    unread.min(dropped.len() as u64 * PAID_OF_A_CANCELLED)
}

pub struct Channel {
    pub relay: usize,
    /// `None` for a prober's, and until its owner has been seen with it.
    pub user: Option<usize>,
    terms: ChannelTerms,
    pub signed: u64,
    /// When its relay last took a receipt. A client also signs while its relay is out of reach.
    pub paid_at: Option<Duration>,
    /// It was last paid on before its user had dialled its relay.
    was_hidden: Option<bool>,
    /// Its wallet has it open. A wallet that merely forgets it does not clear this.
    is_held: bool,
    is_closed: bool,
    /// The highest total that its relay is answerable for, and those that it accepted since.
    accepted: u64,
    accepted_lately: VecDeque<(Duration, u64)>,
    acknowledged: u64,
    saved: u64,
}

/// Sums of a relay's payout rows.
#[derive(Default)]
pub struct Earnings {
    counted: u64,
    paid: u64,
    pub score_bps: Option<u64>,
}

impl Channel {
    /// What its owner can still spend from it.
    pub fn remaining(&self, epoch: Epoch) -> u64 {
        let is_usable = self.is_held && !self.is_closed && epoch < self.terms.expires;
        if is_usable { self.terms.deposit.0.saturating_sub(self.signed) } else { 0 }
    }

    fn highest_accepted(&self) -> u64 {
        self.accepted_lately.iter().map(|(_, total)| *total).fold(self.accepted, u64::max)
    }

    fn age_receipts(&mut self) {
        while let Some((_, total)) =
            self.accepted_lately.pop_front_if(|(at, _)| *at + DISK_LAG < now())
        {
            self.accepted = self.accepted.max(total);
        }
    }
}

impl Record {
    pub fn handle_signed(&mut self, user: Option<usize>, terms: &ChannelTerms, total: ByteCount) {
        let Some(channel) = self.channels.get_mut(&terms.id) else {
            return self
                .violate(Property::Overpayment, format!("{:.8} was never opened", terms.id));
        };
        channel.user = user;
        channel.signed = channel.signed.max(total.0);
        let Some(place) = user.filter(|place| self.users[*place].hops == Hops::Two) else { return };
        let is_hidden = !self.users[place].dialled.contains(&channel.relay);
        if channel.was_hidden.replace(is_hidden) == Some(true) && !is_hidden {
            let detail = format!("User({place}) paid on {:.8} in both roles", terms.id);
            self.violate(Property::Exposure, detail);
        }
    }

    /// With two hops, the first dial to an exit makes it useless as one, and its channels with it. The user
    /// is then owed no path that ends there, so the dial itself is judged.
    pub fn handle_dial(&mut self, place: usize, relay: usize) {
        if !self.users[place].dialled.insert(relay) || self.users[place].hops != Hops::Two {
            return;
        }
        let user = &self.users[place];
        let is_prepaid = |exit: usize| {
            self.channels.values().any(|channel| {
                (channel.relay, channel.user) == (exit, Some(place))
                    && channel.was_hidden.unwrap_or(channel.is_held)
                    && !channel.is_closed
                    && self.epoch < channel.terms.expires
                    && channel.signed < channel.terms.deposit.0
            })
        };
        let is_left = |exit: &usize| self.relays[*exit].is_exit && !user.dialled.contains(exit);
        let left: Vec<_> = (0..self.relays.len()).filter(is_left).collect();
        let is_last_resort = now() >= user.last_served + PREPAID_EXIT_WAIT
            && left.iter().any(|exit| is_prepaid(*exit));
        let loss = if self.relays[relay].is_exit && left.is_empty() {
            "its last exit"
        } else if is_prepaid(relay) && !is_last_resort {
            "a prepaid exit"
        } else {
            return;
        };
        self.violate(Property::Exposure, format!("User({place}) dialled Relay({relay}), {loss}"));
    }

    pub fn handle_wallet(&mut self, user: usize, channels: &[ChannelRecord]) {
        for held in channels {
            let Some(channel) = self.channels.get_mut(&held.id) else { continue };
            channel.user = Some(user);
            if std::mem::replace(&mut channel.is_held, held.open) != held.open {
                let verb = if held.open { "holds" } else { "lets go of" };
                let relay = channel.relay;
                let left = held.deposit_bytes.saturating_sub(held.signed_bytes).0;
                self.trace(format_args!(
                    "{verb} {:.8} at Relay({relay}), {left} bytes left",
                    held.id
                ));
            }
        }
    }

    pub fn handle_receipt(&mut self, relay: usize, receipt: &Receipt) {
        match self.channels.get_mut(&receipt.channel).filter(|channel| channel.relay == relay) {
            Some(channel) => {
                channel.accepted_lately.push_back((now(), receipt.total.0));
                channel.age_receipts();
                channel.paid_at = Some(now());
            }
            None => {
                self.violate(Property::Overpayment, format!("{:.8} is not its", receipt.channel))
            }
        }
    }

    pub fn handle_relay_killed(&mut self, relay: usize) {
        for channel in self.channels.values_mut().filter(|channel| channel.relay == relay) {
            channel.age_receipts();
            channel.accepted_lately.clear();
        }
    }

    pub fn handle_block(&mut self, ledger: &Ledger, sent: &[Transaction], executed: &Executed) {
        self.epoch = executed.checkpoint.epoch;
        for (transaction, outcome) in sent.iter().zip(&executed.outcomes) {
            match (transaction, &outcome.result) {
                (Transaction::Pay(_), TxResult::Channels(opened)) => {
                    opened.iter().flatten().for_each(|state| self.handle_opened(state.terms));
                }
                (Transaction::Claims(claims), TxResult::Saved { refused, .. }) => {
                    for (place, receipt) in (0..).zip(&claims.unverified().receipts) {
                        if refused.iter().all(|(at, _)| *at != place)
                            && let Some(channel) = self.channels.get_mut(&receipt.channel)
                        {
                            channel.acknowledged = channel.acknowledged.max(receipt.total.0);
                        }
                    }
                }
                _ => {}
            }
        }
        let mut violations = Vec::new();
        for (id, channel) in &mut self.channels {
            let saved = match ledger.channel(*id) {
                Some(state) => {
                    channel.is_closed = state.closed;
                    state.saved.0
                }
                None if channel.is_closed => continue,
                None => 0,
            };
            let floor = channel.saved.max(channel.acknowledged);
            let ceiling = channel.signed.min(channel.terms.deposit.0);
            if saved < floor {
                violations
                    .push((Property::Receipts, format!("{id:.8} fell from {floor} to {saved}")));
            } else if saved > ceiling {
                let detail = format!("{id:.8} has {saved} saved, of {ceiling} signed or deposited");
                violations.push((Property::Overpayment, detail));
            }
            channel.saved = saved;
        }
        let supply = ledger.supply();
        if supply.total() != ledger.issued() {
            violations.push((Property::Conservation, format!("{supply:?} is not what was issued")));
        }
        for (property, detail) in violations {
            self.violate(property, detail);
        }
    }

    fn handle_opened(&mut self, terms: ChannelTerms) {
        let relay = self.place_of(terms.relay);
        // A renewal raises the deposit.
        self.channels.entry(terms.id).and_modify(|channel| channel.terms = terms).or_insert(
            Channel {
                relay,
                user: None,
                terms,
                signed: 0,
                paid_at: None,
                was_hidden: None,
                is_held: false,
                is_closed: false,
                accepted: 0,
                accepted_lately: VecDeque::new(),
                acknowledged: 0,
                saved: 0,
            },
        );
    }

    pub fn handle_settlement(&mut self, settlement: &Settlement) {
        let summary = &settlement.summary;
        self.settled = Some(summary.epoch);
        self.trace(format_args!("settles epoch {}: {:.8}", summary.epoch, summary.root()));
        for row in &settlement.payouts {
            let relay = self.place_of(row.relay);
            let earnings = &mut self.relays[relay].earnings;
            earnings.counted += row.signed_bytes.0;
            earnings.paid += row.paid_bytes.0;
            earnings.score_bps = row.capacity_bps.map(|score| score.0).or(earnings.score_bps);
            let Earnings { counted, paid, .. } = *earnings;
            let saved = self.sum_at(relay, |channel| channel.saved);
            let signed = self.sum_at(relay, |channel| channel.signed);
            if counted > saved {
                let detail = format!("Relay({relay})'s payouts count {counted} of {saved} saved");
                self.violate(Property::Receipts, detail);
            }
            if paid > signed {
                let detail = format!("Relay({relay}) was paid for {paid} of {signed} signed");
                self.violate(Property::Overpayment, detail);
            }
        }
    }

    /// Whether every accepted receipt is saved, and counted in a payout.
    pub fn is_settled(&self) -> bool {
        self.unsettled().is_none()
    }

    /// To be called once users have left, and the ledger has had time to settle. `exchanged` gives the
    /// bytes that a user's sockets have read from a relay, or written to it.
    pub fn check_final_accounts(&mut self, exchanged: impl Fn(usize, usize) -> u64) {
        if let Some((property, detail)) = self.unsettled() {
            self.violate(property, detail);
        }
        for place in 0..self.users.len() {
            if let Some(detail) = self.mismetering(place, |relay| exchanged(place, relay)) {
                self.violate(Property::Metering, format!("User({place}) {detail}"));
            }
        }
    }

    fn mismetering(&self, place: usize, exchanged: impl Fn(usize) -> u64) -> Option<String> {
        let transfers = || self.transfers.iter().filter(|transfer| transfer.user == place);
        let moved = |transfer: &Transfer| transfer.written.0 + transfer.read();
        let hops = if self.users[place].hops == Hops::One { 1 } else { 2 };
        // A proxy sends an application's first bytes before any exit has answered, and none may.
        let unanswered = || transfers().filter(|transfer| transfer.exit().is_none());
        let early: u64 = unanswered().map(|transfer| transfer.written.0.min(32 << 10)).sum();
        // One exit carried each download that was dropped before its answer, but the record cannot say which.
        let mut unplaced = paid_unread(unanswered().filter(|transfer| transfer.written.1 > 0));
        let mut signed_in_all = 0;
        for relay in 0..self.relays.len() {
            // An exit is paid for what applications moved, and for a part of what they hung up on.
            let exited = || transfers().filter(|transfer| transfer.exit() == Some(relay));
            let as_exit = exited().map(moved).sum::<u64>() + paid_unread(exited());
            let as_first_hop = (hops - 1) * exchanged(relay);
            let most = as_exit + early + as_first_hop;
            let signed = self
                .sum_at(relay, |channel| channel.signed * u64::from(channel.user == Some(place)));
            if signed > most + unplaced {
                return Some(format!("signed {signed} to Relay({relay}), and not at most {most}"));
            }
            unplaced -= signed.saturating_sub(most);
            signed_in_all += signed;
        }
        // A first hop also carries the second's TLS, HTTP/2 and receipts. A connection that
        // breaks leaves its last bytes unpaid, or paid to a first hop and never read.
        let slack = 1 << 20;
        let most = hops * transfers().map(moved).sum::<u64>() * 11 / 10 + slack;
        // A first hop may be paid for a window of a cancelled download. But nobody is for what never came.
        let cancelled = transfers().filter(|transfer| transfer.was_cancelled()).count() as u64;
        let most = most + cancelled * (PAID_OF_A_CANCELLED + (hops - 1) * (1 << 20));
        let most = most.min(hops * (0..self.relays.len()).map(exchanged).sum::<u64>());
        let least = (transfers().map(Transfer::read).sum::<u64>() * 9 / 10).saturating_sub(slack);
        (!(least..=most).contains(&signed_in_all))
            .then(|| format!("signed {signed_in_all}, not {least} to {most}"))
    }

    fn unsettled(&self) -> Option<(Property, String)> {
        for (id, channel) in &self.channels {
            let accepted = channel.highest_accepted();
            let saved = channel.saved;
            if saved < accepted {
                let relay = channel.relay;
                let detail =
                    format!("Relay({relay}) accepted {accepted} on {id:.8}; {saved} is saved");
                return Some((Property::Claims, detail));
            }
        }
        self.relays.iter().enumerate().find_map(|(relay, state)| {
            let counted = state.earnings.counted;
            let saved = self.sum_at(relay, |channel| channel.saved);
            let detail = || format!("Relay({relay})'s payouts count {counted} of {saved} saved");
            (counted != saved).then(|| (Property::Receipts, detail()))
        })
    }

    fn sum_at(&self, relay: usize, figure: impl Fn(&Channel) -> u64) -> u64 {
        self.channels.values().filter(|channel| channel.relay == relay).map(figure).sum()
    }
}
