//! The side that gives credit for tokens. It risks nothing until it reveals the preimage.

use tollgate_protocol::{Epoch, LockStatus, Params, SecretKey};

use super::{Action, LedgerView, Stage, Step};
use crate::chain::{Call, ChainSignature};
use crate::{Message, Order};

record! {
    #[derive(Copy, Default)]
    pub struct Seller {
        /// Chosen once. The ledger takes no lock after that epoch, so none can turn up that nobody watches.
        pub(super) expires: Option<Epoch>,
        consent: Option<ChainSignature>,
        /// From then on the claim is sent until the deadline, whatever else happens.
        pub(super) has_revealed: bool,
    }
}

impl Seller {
    pub fn handle_consent(&mut self, order: &Order, key: &SecretKey, consent: ChainSignature) {
        if self.consent.is_none() && order.terms().is_consent(order.preimage(key).hash(), consent) {
            self.consent = Some(consent);
        }
    }

    /// The expiry with which to make a lock again that has been paid for, and that a restart of the ledger has lost.
    /// The ledger forgets an opened lock `hold_epochs` after its expiry, so from then on none is missed.
    pub(super) fn paid_expiry(&self, now: Epoch, params: &Params) -> Option<Epoch> {
        let first = self.expires?;
        [first, first.plus(params.hold_epochs)].into_iter().find(|expires| *expires >= now)
    }

    /// Returns whether the swap is over.
    pub(super) fn step(&mut self, step: &mut Step) -> bool {
        self.claim(step);
        if let Some(ledger) = step.view.ledger {
            self.lock(step, ledger);
        }
        step.unlock_if_claimed();
        if !step.is_customer() {
            step.refund_if_due();
        }
        self.conclude(step)
    }

    /// Once it has begun it waits for no read of either side, since the chain's deadline runs on.
    fn claim(&mut self, step: &mut Step) {
        let Step { order, view, .. } = *step;
        let may_be_claimable = match view.chain {
            Some(chain) => chain.latest.is_claimable(order),
            None => self.has_revealed && step.stage != Stage::Done && view.now < order.deadline(),
        };
        if !may_be_claimable || !(step.is_customer() || self.consent.is_some()) {
            return;
        }
        let is_safe = view.chain.is_some_and(|chain| {
            view.is_funded(order)
                && !step.notes.is_called_off
                && chain.has_gas
                && view.now.max(chain.latest.time) <= order.reveal_by()
                && view.now.ms_since(chain.latest.time) <= Order::MAX_BLOCK_AGE_MS
                && view.locked().is_some()
        });
        // The second case is that of an old disk.
        self.has_revealed |= is_safe || matches!(view.status(), Some(LockStatus::Unlocked(_)));
        if self.has_revealed {
            let claim = Call::Claim(order.terms(), order.preimage(step.key), self.consent);
            step.actions.push(Action::Call(claim));
        }
    }

    fn lock(&mut self, step: &mut Step, LedgerView { block, lock, .. }: LedgerView) {
        let Step { order, view, .. } = *step;
        if let Some(lock) = lock {
            self.expires = Some(lock.terms.expires);
            if lock.status != LockStatus::Locked {
                return;
            }
            if lock.terms.has_expired(&block) && view.has_lapsed(order) {
                step.actions.push(Action::TakeBack);
            } else if step.is_customer() && needs_exchange(step) {
                step.actions.push(Action::Post(Message::Order(*order)));
            }
            return;
        }
        // The customer goes first, so that nobody can tie up an exchange's money for nothing.
        let is_wanted = match step.is_customer() {
            true => view.now <= order.pay_by() && !step.notes.is_called_off,
            false => view.now <= order.reveal_by() && view.is_funded(order),
        };
        let mut expires = None;
        if view.claim(order).is_some() {
            expires = self.paid_expiry(block.epoch, step.params);
        } else if is_wanted {
            expires = Some(*self.expires.get_or_insert(order.least_expiry(&block, step.params)));
        }
        if let Some(expires) = expires.filter(|expires| *expires >= block.epoch) {
            step.actions.push(Action::Lock(order.lock(order.preimage(step.key).hash(), expires)));
        }
    }

    fn conclude(&self, step: &mut Step) -> bool {
        let Step { order, view, .. } = *step;
        let is_paid =
            view.claim(order).is_some() || step.stage == Stage::Done && !view.has_lapsed(order);
        if is_paid {
            step.stage = Stage::Done;
        }
        let (Some(ledger), Some(chain)) = (view.ledger, view.chain) else { return false };
        let is_under_way = chain.latest.is_claimable(order) || chain.latest.preimage.is_some();
        let will_not_reveal = view.now > order.reveal_by() || step.notes.is_called_off;
        let is_off = view.has_lapsed(order) || will_not_reveal && !self.has_revealed;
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
            None if is_paid => self.paid_expiry(ledger.block.epoch, step.params).is_some(),
            None => self.expires >= Some(ledger.block.epoch),
            Some(status) => status == LockStatus::Locked,
        };
        let is_chain_done = match step.is_customer() {
            true => view.finalized().is_some_and(|vault| vault.is_closed(order)),
            false => step.is_vault_settled(),
        };
        is_chain_done && !may_hold_credit
    }
}

/// Whether the exchange has yet to pay or to give the lock back, or has tokens in the vault that it forgets if it loses
/// its disk.
fn needs_exchange(step: &Step) -> bool {
    let Step { order, view, .. } = *step;
    let is_asked_to_pay = view.now <= order.pay_by() && !step.notes.is_called_off;
    is_asked_to_pay
        || view.has_lapsed(order) && view.can_give_back(order.exchange)
        || view.chain.is_some_and(|chain| chain.latest.balance >= order.tokens)
}
