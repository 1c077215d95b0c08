//! The side that gives credit for tokens. It risks nothing until it reveals the preimage.

use tollgate_protocol::{Epoch, LockStatus, SecretKey};

use super::{Action, ChainView, LedgerView, Stage, Step};
use crate::chain::{Call, ChainSignature};
use crate::{Message, Order};

record! {
    #[derive(Copy, Default)]
    pub struct Seller {
        /// Chosen once. The ledger takes no lock after that epoch, so none can turn up that nobody watches.
        expires: Option<Epoch>,
        consent: Option<ChainSignature>,
        /// From then on the claim is sent until the deadline, whatever else happens.
        has_revealed: bool,
    }
}

impl Seller {
    pub fn handle_consent(&mut self, order: &Order, key: &SecretKey, consent: ChainSignature) {
        if self.consent.is_none() && order.terms().is_consent(order.preimage(key).hash(), consent) {
            self.consent = Some(consent);
        }
    }

    /// Returns whether the swap is over.
    pub(super) fn step(&mut self, step: &mut Step) -> bool {
        if let Some(chain) = step.view.chain {
            self.claim(step, chain);
        }
        if let Some(ledger) = step.view.ledger {
            self.lock(step, ledger);
        }
        step.unlock_if_claimed();
        if !step.is_customer() {
            step.refund_if_due();
        }
        self.conclude(step)
    }

    /// Once it has begun it does not wait for the ledger, since the chain's deadline runs through a halt.
    fn claim(&mut self, step: &mut Step, chain: ChainView) {
        let Step { order, view, .. } = *step;
        if !chain.latest.is_claimable(order) || !(step.is_customer() || self.consent.is_some()) {
            return;
        }
        let is_safe = chain.finalized.is_claimable(order)
            && chain.has_gas
            && view.now.max(chain.latest.time) <= order.reveal_by()
            && view.now.ms_since(chain.latest.time) <= Order::MAX_BLOCK_AGE_MS
            && view.locked().is_some();
        // The second case is that of an old disk.
        self.has_revealed |= is_safe || matches!(view.status(), Some(LockStatus::Unlocked(_)));
        if self.has_revealed {
            let claim = Call::Claim(order.terms(), order.preimage(step.key), self.consent);
            step.actions.push(Action::Call(claim));
        }
    }

    fn lock(&mut self, step: &mut Step, LedgerView { block, lock, .. }: LedgerView) {
        let Step { order, view, .. } = *step;
        let is_funded = view.chain.is_some_and(|chain| chain.latest.is_claimable(order));
        if let Some(lock) = lock {
            self.expires = Some(lock.terms.expires);
            if lock.status != LockStatus::Locked {
                return;
            }
            if lock.terms.has_expired(&block) && view.has_lapsed(order) {
                step.actions.push(Action::TakeBack);
            } else if step.is_customer()
                && view.now <= order.pay_by()
                && !is_funded
                && !self.has_revealed
            {
                step.actions.push(Action::Post(Message::Order(*order)));
            }
            return;
        }
        // The customer goes first, so that nobody can tie up an exchange's money for nothing.
        let is_wanted = match step.is_customer() {
            true => view.now <= order.pay_by(),
            false => view.now <= order.reveal_by() && is_funded,
        };
        if is_wanted {
            self.expires.get_or_insert(order.least_expiry(&block, step.params));
        }
        // A restart of the ledger may have lost a lock that has been paid for.
        if (is_wanted || view.claim(order).is_some())
            && let Some(expires) = self.expires.filter(|expires| *expires >= block.epoch)
        {
            step.actions.push(Action::Lock(order.lock(order.preimage(step.key).hash(), expires)));
        }
    }

    fn conclude(&self, step: &mut Step) -> bool {
        let Step { order, view, .. } = *step;
        let is_paid = view.claim(order).is_some();
        if is_paid {
            step.stage = Stage::Done;
        }
        let (Some(ledger), Some(chain)) = (view.ledger, view.chain) else { return false };
        let is_under_way = chain.latest.is_claimable(order) || chain.latest.preimage.is_some();
        let is_off = view.has_lapsed(order) || view.now > order.reveal_by() && !self.has_revealed;
        step.stage = match view.status() {
            _ if is_paid => Stage::Done,
            None if is_off => Stage::Cancelled,
            None => Stage::AwaitingLock,
            Some(LockStatus::Refunded) => Stage::Cancelled,
            Some(LockStatus::Unlocked(_)) if view.has_lapsed(order) => Stage::Forfeited,
            Some(LockStatus::Locked) if is_off => Stage::Returning,
            Some(LockStatus::Locked) if !is_under_way => Stage::AwaitingPayment,
            Some(_) => Stage::Settling,
        };
        let may_hold_credit = match view.status() {
            None => self.expires >= Some(ledger.block.epoch),
            Some(status) => status == LockStatus::Locked,
        };
        let is_chain_done = match step.is_customer() {
            true => chain.finalized.is_closed(order),
            false => view.is_vault_emptied(order),
        };
        is_chain_done && !may_hold_credit
    }
}
