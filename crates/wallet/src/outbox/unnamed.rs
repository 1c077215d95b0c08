//! Under version 2 the ledger remembers no payment. The only sign that a history has missed one is then a nonce of the
//! account's which it cannot explain.

use std::collections::BTreeSet;

use tollgate_protocol::{AccountId, AccountState, EraNumber, Network, Timestamp};

use super::{DAY_MS, Entry, Event, Outbox, Outcome, RequestId, is_remembered};

/// For how long repeats of payments with no names are expected, once no more of them can be made.
const REPEATS_MS: u64 = 7 * DAY_MS;

/// Why a history may lack a payment that had no name.
pub(crate) enum Gap {
    /// The account has used a nonce that the history does not have.
    Unexplained,
    /// A restart has raised the account's nonce, so the ledger no longer shows how far it had come.
    Restart,
}

impl Outbox {
    /// Why this request may have been paid with no name, by a transaction that is not among these. Payments have names
    /// from the first of these that has one.
    pub fn unnamed_gap(
        &self,
        request: RequestId,
        (signer, next_nonce): (AccountId, u64),
        network: &Network,
        now: Timestamp,
    ) -> Option<Gap> {
        let mut end = next_nonce;
        let mut known = BTreeSet::new();
        for entry in self.entries().filter(|entry| entry.outcome != Outcome::NotDone) {
            let Some(order) = entry.order.as_ref().filter(|it| signer == it.signer()) else {
                continue;
            };
            known.insert(order.unverified().nonce);
            if is_remembered(order) {
                if now.ms_since(entry.time) > REPEATS_MS {
                    return None;
                }
                end = end.min(order.unverified().nonce);
            }
        }
        let log = end / AccountState::NONCES_PER_LOG;
        let first = log * AccountState::NONCES_PER_LOG;
        let is_noted = |request| self.get(request).is_some_and(|it| it.outcome != Outcome::NotDone);
        let is_running = next_nonce - first < AccountState::NONCES_PER_LOG;
        let last = if is_running { next_nonce } else { end };
        let inherited = (first..=last).chain([u64::MAX]).rfind(|end| is_noted(inheritance(*end)));
        if (inherited.unwrap_or(first)..end)
            .any(|nonce| !known.contains(&nonce) && !is_noted(withdrawal(nonce)))
        {
            return Some(Gap::Unexplained);
        }
        let restart = network.era_at(EraNumber(log)).filter(|era| era.restart.is_some())?;
        let was_undone = self.get(request).is_some_and(|entry| entry.is_lost);
        (now.ms_since(restart.start.time) <= REPEATS_MS && !was_undone).then_some(Gap::Restart)
    }

    /// Notes that the user is being asked about a request that has no transaction. It says `false` if she just was.
    pub fn ask_once(&mut self, request: RequestId, now: Timestamp) -> bool {
        let question = RequestId::of("question", &request.0);
        if self.get(question).is_some_and(|entry| entry.was_just_asked_about(now)) {
            return false;
        }
        let entry = Entry::new(question.0, question, now, Event::Other);
        self.put(Entry { outcome: Outcome::NotDone, asked: Some(now), ..entry });
        true
    }

    /// Notes a nonce that moves notes, and says whether that is news. None is needed once payments have names.
    pub fn handle_withdrawal(&mut self, nonce: u64) -> bool {
        let is_new = self.get(withdrawal(nonce)).is_none_or(|it| it.outcome == Outcome::NotDone)
            && !self
                .entries()
                .any(|entry| entry.outcome == Outcome::Done && entry.serial.is_some());
        if is_new {
            self.note(withdrawal(nonce), Outcome::Done);
        }
        is_new
    }

    /// A payment may have taken that nonce.
    pub fn handle_refused_withdrawal(&mut self, nonce: u64) {
        self.note(withdrawal(nonce), Outcome::NotDone);
    }

    /// Takes the nonces before `end` as explained, for an earlier release that noted no withdrawals.
    pub fn inherit_nonces(&mut self, end: u64) {
        if self.get(inheritance(end)).is_none() {
            self.note(inheritance(end), Outcome::Done);
        }
    }

    fn note(&mut self, request: RequestId, outcome: Outcome) {
        self.put(Entry {
            outcome,
            ..Entry::new(request.0, request, Timestamp::default(), Event::Other)
        });
    }
}

fn withdrawal(nonce: u64) -> RequestId {
    RequestId::of("withdrawal", &nonce)
}

fn inheritance(end: u64) -> RequestId {
    RequestId::of("inherited nonces", &end)
}
