//! What a customer asks of an exchange. The lock's id and the vault's address both follow from it, so whoever
//! pays into either has agreed to all of it, and it needs no signature.

use serde::Serialize;
use tollgate_protocol::{
    AccountId, Amount, ChainAddress, Checkpoint, Digest, Epoch, ListedOffer, LockHash, LockId,
    LockTerms, NetworkId, Params, Preimage, SecretKey, Timestamp,
};

use crate::chain::{ChainKey, ChainSignature, Condition, Terms};
use crate::price;

const HOUR_MS: u64 = 3_600_000;

record! {
    /// What the customer does with credit.
    #[derive(Copy, Serialize)]
    #[serde(rename_all = "snake_case")]
    #[allow(missing_docs, reason = "the names say it all")]
    pub enum Side {
        Buy,
        Sell,
    }

    /// All the terms of one swap.
    #[derive(Copy)]
    pub struct Order {
        /// Whose credit it is.
        pub network: NetworkId,
        /// Tells it from the customer's other orders.
        pub nonce: [u8; 16],
        /// Who asks, and pays first.
        pub customer: AccountId,
        /// Who is asked.
        pub exchange: AccountId,
        /// How much credit changes hands.
        pub credit: Amount,
        /// The chain's EIP-155 id.
        pub chain: u64,
        /// What pays for it.
        pub token: ChainAddress,
        /// How many of that token's smallest units.
        pub tokens: u128,
        /// Where the customer's tokens go, whether paid or refunded.
        pub customers_address: ChainAddress,
        /// Where the exchange's do.
        pub exchanges_address: ChainAddress,
        /// When the vault can no longer be claimed, in seconds since 1970.
        pub deadline_s: u64,
        /// A customer who sells gives her hash. One who buys gives her key, and so waits for no answer before she pays.
        pub condition: Condition,
    }

    /// The body of a letter to an exchange.
    #[derive(Copy)]
    pub enum Message {
        /// Asks for a swap, or for help with another exchange's.
        Order(Order),
        /// A buyer has seen this lock, and lets the vault be claimed with its preimage.
        Consent(LockId, ChainSignature),
    }
}

impl Order {
    /// From an order until its deadline.
    pub const LIFE_MS: u64 = 6 * HOUR_MS;
    /// The preimage is revealed at least this long before the deadline. That is the time to outlast a reorganisation,
    /// a rise in the price of gas, or a halt of the chain.
    pub const CLAIM_MS: u64 = 3 * HOUR_MS;
    /// The time allowed for a payment to become final. Ethereum takes 13 minutes.
    pub const FINALITY_MS: u64 = HOUR_MS;
    /// A chain whose newest block is older than this may have halted, and then no claim would get in.
    pub const MAX_BLOCK_AGE_MS: u64 = HOUR_MS / 6;
    /// The lock outlasts the deadline by this much, in which anyone can take the preimage to the ledger.
    pub const UNLOCK_MS: u64 = 24 * HOUR_MS;

    /// The order of the customer who has this key, if the offer covers it.
    pub fn new(
        key: &SecretKey,
        (network, nonce): (NetworkId, [u8; 16]),
        listed: &ListedOffer,
        (side, credit): (Side, Amount),
        address: ChainAddress,
        now: Timestamp,
    ) -> Option<Self> {
        let mut order = Self {
            network,
            nonce,
            customer: key.id(),
            exchange: listed.account,
            credit,
            chain: listed.offer.chain,
            token: listed.offer.token,
            tokens: price::tokens_for(&listed.offer, side, credit)?,
            customers_address: address,
            exchanges_address: listed.offer.address,
            deadline_s: now.plus_ms(Self::LIFE_MS).0 / 1000,
            condition: Condition::Hash(LockHash([0; 32])),
        };
        order.condition = match side {
            Side::Buy => Condition::Signer(order.consent_key(key).address()),
            Side::Sell => Condition::Hash(order.preimage(key).hash()),
        };
        Some(order)
    }

    /// What the customer does.
    pub fn side(&self) -> Side {
        match self.condition {
            Condition::Signer(_) => Side::Buy,
            Condition::Hash(_) => Side::Sell,
        }
    }

    /// Who gives credit, and who gets it.
    pub fn seller_and_buyer(&self) -> (AccountId, AccountId) {
        self.sellers_first(self.customer, self.exchange)
    }

    /// The id of its lock, which names the swap.
    pub fn id(&self) -> LockId {
        LockId::of(self.seller_and_buyer().0, self.tag())
    }

    /// What the contract knows of it.
    pub fn terms(&self) -> Terms {
        let Self { chain, token, tokens, deadline_s, condition, .. } = *self;
        let (seller, buyer) = self.sellers_first(self.customers_address, self.exchanges_address);
        Terms { lock: self.id(), chain, token, tokens, seller, buyer, deadline_s, condition }
    }

    /// What the ledger knows of it.
    pub fn lock(&self, hash: LockHash, expires: Epoch) -> LockTerms {
        let to = self.seller_and_buyer().1;
        LockTerms { tag: self.tag(), to, amount: self.credit, hash, expires }
    }

    /// When the vault can no longer be claimed.
    pub fn deadline(&self) -> Timestamp {
        Timestamp(self.deadline_s.saturating_mul(1000))
    }

    /// The last moment at which the seller first reveals the preimage.
    pub fn reveal_by(&self) -> Timestamp {
        Timestamp(self.deadline().0.saturating_sub(Self::CLAIM_MS))
    }

    /// The last moment at which the buyer should pay.
    pub fn pay_by(&self) -> Timestamp {
        Timestamp(self.reveal_by().0.saturating_sub(Self::FINALITY_MS))
    }

    /// The earliest expiry that is safe for the buyer. No epoch is shorter than `epoch_ms`, so it stays safe, and a
    /// later block never gives a later one.
    pub fn least_expiry(&self, block: &Checkpoint, params: &Params) -> Epoch {
        let needed_ms = self.deadline().plus_ms(Self::UNLOCK_MS).ms_since(block.epoch_ends);
        block.epoch.plus(needed_ms.div_ceil(params.epoch_ms))
    }

    /// The preimage, for the seller who has this key. No disk is needed to find it again.
    pub fn preimage(&self, key: &SecretKey) -> Preimage {
        Preimage(match self.side() {
            Side::Buy => key.derive("tollgate/swap/exchange/1", self),
            Side::Sell => self.customers_secret("tollgate/swap/preimage/1", key),
        })
    }

    /// The key with which a customer who buys gives her consent.
    pub fn consent_key(&self, key: &SecretKey) -> ChainKey {
        ChainKey::from_seed(self.customers_secret("tollgate/swap/consent/1", key))
    }

    /// It leaves out the condition, which follows from it.
    fn customers_secret(&self, domain: &str, key: &SecretKey) -> [u8; 32] {
        key.derive(domain, &Self { condition: Condition::Hash(LockHash([0; 32])), ..*self })
    }

    fn tag(&self) -> Digest {
        Digest::of("tollgate/swap/order/1", self)
    }

    fn sellers_first<T>(&self, customers: T, exchanges: T) -> (T, T) {
        match self.side() {
            Side::Buy => (exchanges, customers),
            Side::Sell => (customers, exchanges),
        }
    }
}
