//! The side that gives tokens for credit. It risks nothing until it has seen a sound lock, certified.

use tollgate_protocol::{LockHash, LockStatus, LockTerms, Timestamp};

use super::{Action, Stage, Step};
use crate::chain::{Call, Condition};
use crate::{Message, Order};

/// A customer with no view of the chain cannot see her refund, so she asks for it this often.
const APPEALS: u8 = 6;
const APPEAL_PAUSE_MS: u64 = Order::FINALITY_MS / APPEALS as u64;

record! {
    #[derive(Copy, Default)]
    pub struct Buyer {
        /// The one hash to which she ever consents.
        pub(super) consented: Option<LockHash>,
        /// Only those that reached an exchange count.
        appeals: u8,
        last_appeal: Timestamp,
    }
}

impl Buyer {
    pub fn handle_appeal_posted(&mut self) {
        self.appeals = APPEALS.min(self.appeals + 1);
    }

    /// Returns whether the swap is over.
    pub(super) fn step(&mut self, step: &mut Step) -> bool {
        let lock = step.view.locked().filter(|lock| is_sound(step, lock));
        if step.is_customer() {
            self.write(step, lock);
        } else if lock.is_some() {
            pay(step);
        }
        step.unlock_if_claimed();
        step.give_back_if_lapsed();
        step.refund_if_due();
        self.conclude(step, lock.is_some())
    }

    fn write(&mut self, step: &mut Step, lock: Option<LockTerms>) {
        let Step { order, view, .. } = *step;
        if view.ledger.is_none() || matches!(status(step), Some(LockStatus::Unlocked(_))) {
            return;
        }
        if view.now < order.deadline() {
            // The exchange may have lost its disk, so this goes with the consent too.
            step.actions.push(Action::Post(Message::Order(*order)));
        } else if self.appeals < APPEALS && view.now.ms_since(self.last_appeal) >= APPEAL_PAUSE_MS {
            self.last_appeal = view.now;
            step.actions.push(Action::Appeal);
        }
        // Without her consent by then, she has been told that the purchase is off.
        let may_consent = self.consented.is_some() || view.now <= order.reveal_by();
        if let Some(lock) = lock.filter(|_| may_consent && view.now < order.deadline())
            && *self.consented.get_or_insert(lock.hash) == lock.hash
        {
            let consent = order.terms().consent(&order.consent_key(step.key), lock.hash);
            step.actions.push(Action::Post(Message::Consent(order.id(), consent)));
        }
    }

    fn conclude(&self, step: &mut Step, has_lock: bool) -> bool {
        let Step { order, view, .. } = *step;
        if view.ledger.is_none() {
            return false;
        }
        let is_claimed = view.claim(order).is_some();
        let is_chain_done = match view.chain {
            None => self.appeals == APPEALS,
            Some(_) => step.is_vault_settled(),
        };
        let is_unpaid = view.chain.is_some_and(|chain| {
            !chain.latest.is_claimable(order) && chain.latest.preimage.is_none()
        });
        let is_late = view.now >= order.deadline();
        let has_consented = self.consented.is_some();
        let was_off = matches!(step.stage, Stage::Returning | Stage::Cancelled);
        let may_be_claimed = match view.chain {
            Some(chain) => chain.latest.preimage.is_some(),
            None => has_consented && !was_off && status(step) != Some(LockStatus::Refunded),
        };
        step.stage = match status(step) {
            Some(LockStatus::Unlocked(_)) => Stage::Done,
            // The ledger has forgotten it since.
            None if is_late && matches!(step.stage, Stage::Done | Stage::Forfeited) => step.stage,
            Some(LockStatus::Refunded) if is_claimed => Stage::Forfeited,
            None if is_late && may_be_claimed => Stage::Unknown,
            _ if is_late && may_be_claimed && view.chain.is_none() => Stage::Unknown,
            _ if is_claimed || may_be_claimed => Stage::Settling,
            _ if is_chain_done => Stage::Cancelled,
            _ if is_late => Stage::Returning,
            _ if has_lock && !is_unpaid && (has_consented || !step.is_customer()) => {
                Stage::Settling
            }
            _ if view.now > order.reveal_by() => Stage::Returning,
            _ if should_pay(step) => Stage::AwaitingPayment,
            _ => Stage::AwaitingLock,
        };
        let is_served = step.is_customer() && step.stage == Stage::Done;
        // While a lock to which she has consented lasts, its preimage may be on a chain that she cannot see.
        let may_open = has_lock && view.chain.is_none() && self.consented.is_some();
        is_served || is_chain_done && !may_open
    }
}

/// That of the order's lock. One that pays anyone else, or another amount, is not hers.
fn status(step: &Step) -> Option<LockStatus> {
    let lock = step.view.ledger?.lock?;
    (lock.terms == step.order.lock(lock.terms.hash, lock.terms.expires)).then_some(lock.status)
}

/// Whether a payment is still wanted, and would be honoured as far as she can tell.
fn should_pay(step: &Step) -> bool {
    let Step { order, view, .. } = *step;
    view.now <= order.pay_by()
        && view.chain.is_none_or(|chain| !chain.latest.is_claimable(order))
        && view.is_offered.unwrap_or(step.stage != Stage::AwaitingLock)
}

/// Whether the preimage that claims the vault would open this lock, for long enough, and pay what was ordered.
fn is_sound(step: &Step, lock: &LockTerms) -> bool {
    let hash = match step.order.condition {
        Condition::Hash(hash) => hash,
        Condition::Signer(_) => lock.hash,
    };
    let least = step.view.ledger.map(|ledger| step.order.least_expiry(&ledger.block, step.params));
    *lock == step.order.lock(hash, lock.expires) && least.is_some_and(|least| lock.expires >= least)
}

fn pay(step: &mut Step) {
    let Step { order, view, .. } = *step;
    let Some(chain) = view.chain else { return };
    let is_empty = !chain.latest.is_closed(order) && !chain.latest.is_claimable(order);
    if is_empty && chain.has_gas && view.now <= order.pay_by() {
        step.actions.push(Action::Call(Call::Fund(order.terms())));
    }
}
