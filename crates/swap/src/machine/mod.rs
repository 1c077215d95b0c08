//! One party's side of one swap.
//!
//! It remembers only its own promises. All else is read afresh from the ledger and the chain at each step, so a
//! crash, a lost answer and a reorganisation need no rules of their own.

mod buyer;
mod seller;
mod view;

use serde::Serialize;
use tollgate_protocol::{AccountId, Amount, LockTerms, NetworkId, Params, Preimage, SecretKey};

use self::buyer::Buyer;
use self::seller::Seller;
pub use self::view::{ChainView, LedgerView, Vault, View};
use crate::chain::{Call, ChainSignature};
use crate::{Message, Order, Side};

record! {
    /// All that a party saves about a swap.
    #[derive(Copy)]
    pub struct Swap {
        /// Its terms.
        pub order: Order,
        /// How far it has come.
        pub stage: Stage,
        role: Role,
        /// The log in which nothing was left to do. A restart begins another, and may have undone something.
        pub(crate) ended_in: Option<NetworkId>,
        pub(crate) notes: Notes,
    }

    /// A [`Swap`] in a file of format 1.
    pub(crate) struct FirstFormat(Order, Stage, Role, Option<NetworkId>);

    #[derive(Copy, Default)]
    pub(crate) struct Notes {
        pub source: Source,
        /// Its seller has withdrawn, and never reveals the preimage.
        pub is_called_off: bool,
        payment: Payment,
        pub refund: RefundRule,
    }

    /// What began a swap, and so what can correct its address.
    #[derive(Copy, Default)]
    pub(crate) enum Source {
        /// Nothing can.
        #[default]
        Named,
        /// A form, or a command with no id. Another for the same amount can.
        Unnamed,
        /// The standing order. A change of it can.
        Standing,
    }

    /// What has been seen of the buyer's payment.
    #[derive(Copy, Default)]
    enum Payment {
        #[default]
        Unseen,
        /// The vault had all of it.
        Made,
        /// It had been asked for, and the vault was open but unpaid after the last moment to pay.
        Missed,
        /// The seller has locked her credit, and posted her order.
        Asked,
    }

    #[derive(Copy, Default)]
    pub(crate) enum RefundRule {
        #[default]
        UnlessDust,
        /// Until the vault is next seen empty.
        EvenDust,
        /// The token does not let the buyer have it. The exchange's inbox tries again later.
        Refused,
    }

    #[derive(Copy)]
    enum Role {
        Seller(Seller),
        Buyer(Buyer),
        /// An exchange that is no party to it, or has declined it. It only sends what anyone may.
        Bystander,
    }

    /// How far a swap has come, for people.
    #[derive(Copy, Serialize)]
    #[serde(rename_all = "snake_case")]
    pub enum Stage {
        /// The buyer's tokens are not known to be in the vault.
        AwaitingPayment,
        /// The seller's credit is not locked. A buyer who has not paid should not pay now.
        AwaitingLock,
        /// Both are, and the chain has yet to make the payment and the claim final.
        Settling,
        /// This party has what it asked for.
        Done,
        /// It is off, and what this party put in is on its way back.
        Returning,
        /// It is off.
        Cancelled,
        /// The other party has both halves, since nobody acted for this one in time.
        Forfeited,
        /// The buyer cannot tell how it ended: she has no node of the chain, or the ledger has forgotten the lock.
        Unknown,
    }
}

/// Something to send, once the swap is saved. Each is safe to repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Locks this party's credit.
    Lock(LockTerms),
    /// Gives the locked credit to the buyer.
    Unlock(Preimage),
    /// Returns it to the seller.
    TakeBack,
    /// Writes to the order's exchange.
    Post(Message),
    /// Sends the order to every exchange that trades its token, any of which can refund the vault.
    Appeal,
    /// Calls the contract.
    Call(Call),
}

/// What a role decides by, and where it puts what it wants sent.
struct Step<'a> {
    order: &'a Order,
    key: &'a SecretKey,
    params: &'a Params,
    view: &'a View,
    stage: Stage,
    notes: &'a mut Notes,
    actions: Vec<Action>,
}

impl Swap {
    /// The swap of one of the order's two parties.
    pub fn new(order: Order, party: AccountId) -> Self {
        let (role, stage) = if party == order.seller_and_buyer().0 {
            (Role::Seller(Seller::default()), Stage::AwaitingLock)
        } else {
            (Role::Buyer(Buyer::default()), Stage::AwaitingPayment)
        };
        Self { order, stage, role, ended_in: None, notes: Notes::default() }
    }

    /// The swap of an exchange that only sees the tokens back to the buyer, or the credit on to her.
    pub fn bystander(order: Order) -> Self {
        Self {
            order,
            stage: Stage::Returning,
            role: Role::Bystander,
            ended_in: None,
            notes: Notes::default(),
        }
    }

    /// Whether nothing is left to do while this log runs.
    pub fn has_ended(&self, log: NetworkId) -> bool {
        self.ended_in == Some(log)
    }

    /// The same swap, to be looked at again.
    pub fn reopened(self) -> Self {
        Self { ended_in: None, ..self }
    }

    /// Takes note of a buyer's consent, if it is genuine.
    pub fn handle_consent(&mut self, key: &SecretKey, consent: ChainSignature) {
        if let Role::Seller(seller) = &mut self.role {
            seller.handle_consent(&self.order, key, consent);
        }
    }

    /// An [appeal](Action::Appeal) is in the mailbox of an exchange that is running.
    pub fn handle_appeal_posted(&mut self) {
        if let Role::Buyer(buyer) = &mut self.role {
            buyer.handle_appeal_posted();
        }
    }

    /// The order is in its exchange's mailbox.
    pub(crate) fn handle_order_posted(&mut self) {
        if self.order.side() == Side::Sell && self.notes.payment == Payment::Unseen {
            self.notes.payment = Payment::Asked;
        }
    }

    /// Decides what to send. If this changes the swap, save it first.
    #[must_use]
    pub fn step(&mut self, key: &SecretKey, params: &Params, view: &View) -> Vec<Action> {
        let mut step = Step {
            order: &self.order,
            key,
            params,
            view,
            stage: self.stage,
            notes: &mut self.notes,
            actions: Vec::new(),
        };
        step.take_notes();
        let is_over = match &mut self.role {
            Role::Seller(seller) => seller.step(&mut step),
            Role::Buyer(buyer) => buyer.step(&mut step),
            Role::Bystander => step.stand_by(),
        };
        self.stage = step.stage;
        self.ended_in =
            view.ledger.filter(|_| is_over && step.actions.is_empty()).map(|ledger| ledger.log);
        step.actions
    }

    /// Whether the preimage may have left this party.
    pub(crate) fn has_revealed(&self) -> bool {
        matches!(self.role, Role::Seller(seller) if seller.has_revealed)
    }

    /// Whether gas must be kept for its claim.
    pub(crate) fn is_claiming(&self, view: &View) -> bool {
        self.has_revealed()
            && self.stage != Stage::Done
            && view.finalized().is_none_or(|vault| !vault.is_closed(&self.order))
    }

    /// The credit that its seller must keep in her account, to lock it.
    pub(crate) fn credit_owed(&self, ledger: LedgerView, params: &Params) -> Amount {
        let Role::Seller(seller) = self.role else { return Amount::ZERO };
        let is_owed = match self.stage {
            Stage::Done => seller.paid_expiry(ledger.block.epoch, params).is_some(),
            stage => !stage.is_decided(),
        };
        match ledger.lock {
            None if is_owed => self.order.credit.saturating_add(params.transfer_fee()),
            _ => Amount::ZERO,
        }
    }

    /// The same sale, withdrawn. That is too late once the preimage may have left.
    pub(crate) fn called_off(self) -> Option<Self> {
        let notes = Notes { is_called_off: true, ..self.notes };
        (!self.has_revealed()).then_some(Self { stage: Stage::Returning, notes, ..self })
    }

    /// Whether the customer knows that she did her part, and that the exchange did not do its own.
    pub(crate) fn was_failed_by_exchange(&self) -> bool {
        let Notes { payment, is_called_off, .. } = self.notes;
        let has_paid_in_alone = match self.role {
            Role::Seller(_) => payment == Payment::Missed && !is_called_off,
            Role::Buyer(buyer) => buyer.consented.is_some() || payment == Payment::Made,
            Role::Bystander => false,
        };
        has_paid_in_alone && self.stage.is_decided() && self.stage != Stage::Done
    }
}

impl FirstFormat {
    /// What earlier releases wrote beside this copy. They wrote a sale that was called off in format 2.
    fn of(Swap { order, stage, role, ended_in, notes }: Swap) -> Option<Self> {
        let stage = if stage == Stage::Unknown { Stage::Settling } else { stage };
        (!notes.is_called_off).then_some(Self(order, stage, role, ended_in))
    }

    /// Where the two differ, the copy gives only the notes. A call-off that did not reach this file was not made.
    pub(crate) fn completed_by(self, copy: Option<Swap>) -> Swap {
        let Self(order, stage, role, ended_in) = self;
        let notes =
            copy.map(|copy| Notes { is_called_off: false, ..copy.notes }).unwrap_or_default();
        let same = copy.filter(|copy| Self::of(*copy).as_ref() == Some(&self));
        same.unwrap_or(Swap { order, stage, role, ended_in, notes })
    }
}

impl Stage {
    /// Whether the trade has been made or called off.
    pub fn is_decided(self) -> bool {
        !matches!(self, Self::AwaitingPayment | Self::AwaitingLock | Self::Settling)
    }
}

impl Step<'_> {
    fn is_customer(&self) -> bool {
        self.key.id::<AccountId>() == self.order.customer
    }

    fn take_notes(&mut self) {
        let Some(ChainView { latest, .. }) = self.view.chain else { return };
        let is_late = self.order.side() == Side::Buy && latest.time > self.order.reveal_by();
        if latest.balance >= self.order.tokens && !is_late {
            self.notes.payment = Payment::Made;
        } else if self.notes.payment == Payment::Asked
            && latest.time > self.order.pay_by()
            && !latest.is_closed(self.order)
            && self.view.locked().is_some()
        {
            self.notes.payment = Payment::Missed;
        }
        if latest.balance == 0 {
            self.notes.refund = RefundRule::UnlessDust;
        }
    }

    /// Takes a preimage that has paid the seller to the ledger.
    fn unlock_if_claimed(&mut self) {
        if let (Some(lock), Some(preimage)) = (self.view.locked(), self.view.claim(self.order))
            && preimage.hash() == lock.hash
        {
            self.actions.push(Action::Unlock(preimage));
        }
    }

    /// Spares the seller the wait for her lock's expiry, once it is final that this exchange has paid her nothing.
    fn give_back_if_lapsed(&mut self) {
        if self.view.can_give_back(self.key.id())
            && self.view.has_lapsed(self.order)
            && !self.is_customer()
        {
            self.actions.push(Action::TakeBack);
        }
    }

    /// Sends the buyer whatever can no longer go to the seller.
    fn refund_if_due(&mut self) {
        let Some(ChainView { latest, has_gas: true, .. }) = self.view.chain else { return };
        let is_due = match self.notes.refund {
            RefundRule::UnlessDust => latest.is_worth_refunding(self.order),
            RefundRule::EvenDust => true,
            RefundRule::Refused => false,
        };
        if latest.is_closed(self.order) && is_due {
            self.actions.push(Action::Call(Call::Refund(self.order.terms())));
        }
    }

    /// Whether this swap has nothing more to do with the vault.
    fn is_vault_settled(&self) -> bool {
        match self.notes.refund {
            RefundRule::UnlessDust => self.view.is_vault_emptied(self.order),
            RefundRule::EvenDust => false,
            RefundRule::Refused => {
                self.view.finalized().is_some_and(|vault| vault.is_closed(self.order))
            }
        }
    }

    fn stand_by(&mut self) -> bool {
        self.unlock_if_claimed();
        self.give_back_if_lapsed();
        self.refund_if_due();
        let is_over = self.is_vault_settled();
        if is_over {
            self.stage = Stage::Cancelled;
        }
        is_over
    }
}
