//! One party's side of one swap.
//!
//! It remembers only its own promises. All else is read afresh from the ledger and the chain at each step, so a
//! crash, a lost answer and a reorganisation need no rules of their own.

mod buyer;
mod seller;
mod view;

use serde::Serialize;
use tollgate_protocol::{AccountId, LockTerms, NetworkId, Params, Preimage, SecretKey};

use self::buyer::Buyer;
use self::seller::Seller;
pub use self::view::{ChainView, LedgerView, Vault, View};
use crate::chain::{Call, ChainSignature};
use crate::{Message, Order};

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
        /// The seller's credit is not locked.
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
    }
}

/// Something to send, once the swap is saved. Each is safe to repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Locks this party's credit.
    Lock(LockTerms),
    /// Gives the locked credit to the buyer.
    Unlock(Preimage),
    /// Takes it back.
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
        Self { order, stage, role, ended_in: None }
    }

    /// The swap of an exchange that only sees the tokens back to the buyer, or the credit on to her.
    pub fn bystander(order: Order) -> Self {
        Self { order, stage: Stage::Returning, role: Role::Bystander, ended_in: None }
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

    /// Decides what to send. If this changes the swap, save it first.
    #[must_use]
    pub fn step(&mut self, key: &SecretKey, params: &Params, view: &View) -> Vec<Action> {
        let mut step =
            Step { order: &self.order, key, params, view, stage: self.stage, actions: Vec::new() };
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

    /// Takes a preimage that has paid the seller to the ledger.
    fn unlock_if_claimed(&mut self) {
        if let (Some(lock), Some(preimage)) = (self.view.locked(), self.view.claim(self.order))
            && preimage.hash() == lock.hash
        {
            self.actions.push(Action::Unlock(preimage));
        }
    }

    /// Sends the buyer whatever can no longer go to the seller.
    fn refund_if_due(&mut self) {
        let Some(ChainView { latest, has_gas: true, .. }) = self.view.chain else { return };
        if latest.is_closed(self.order) && latest.is_worth_refunding(self.order) {
            self.actions.push(Action::Call(Call::Refund(self.order.terms())));
        }
    }

    fn stand_by(&mut self) -> bool {
        self.unlock_if_claimed();
        self.refund_if_due();
        let is_over = self.view.is_vault_emptied(self.order);
        if is_over {
            self.stage = Stage::Cancelled;
        }
        is_over
    }
}
