//! Both parties' machines between the real ledger and a model of the chain, in steps of 10 minutes.

use tollgate_ledger::{Block, Ledger};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Action as AccountAction, *};
use tollgate_swap::chain::{Call, Condition};
use tollgate_swap::exchange::Inbox;
use tollgate_swap::machine::{Action, ChainView, LedgerView, Vault, View};
use tollgate_swap::{Message, Order, Side, Swap};

pub const HOUR: u64 = 6;
pub const DAY: u64 = 24 * HOUR;
pub const CREDIT: Amount = Amount(5_000_000_000);
const TICK_MS: u64 = 600_000;
const FUNDS: Amount = Amount(1_000_000_000_000);
/// A block is final once this many have followed it.
const FINALITY: usize = 2;

pub const CUSTOMER: usize = 0;
pub const EXCHANGE: usize = 1;
/// Another exchange, which has no part in the swap.
pub const BYSTANDER: usize = 2;

pub struct Party {
    pub key: SecretKey,
    pub disk: Option<Swap>,
    pub inbox: Inbox,
    pub mail: Vec<Message>,
    pub away_until: u64,
}

pub struct World {
    pub order: Order,
    pub parties: [Party; 3],
    pub tick: u64,
    pub halted_until: u64,
    pub chain_halted_until: u64,
    pub mempool: Vec<Call>,
    /// Whether the customer's own wallet has a payment to the vault that is not in the chain.
    pub is_paying: bool,
    /// Every preimage that has left the seller's machine.
    pub revealed: Option<Preimage>,
    pub network: Network,
    pub ledger: Ledger,
    pub log: NetworkId,
    pub offer: Offer,
    /// The vault in each block, and whether that block has the customer's own payment.
    blocks: Vec<(Vault, bool)>,
    finalized: usize,
}

/// Where the two halves are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Traded,
    Undone,
    /// One is still locked, or one party has both.
    Other,
}

/// Decides whether an action is sent, and may do anything to the world first.
pub type Fault<'a> = &'a mut dyn FnMut(&mut World, usize, Action) -> bool;

impl World {
    pub fn new(side: Side) -> Self {
        static NETWORK: std::sync::LazyLock<Network> =
            std::sync::LazyLock::new(|| network(36 * TICK_MS));
        Self::on(NETWORK.clone(), side)
    }

    pub fn on(network: Network, side: Side) -> Self {
        let parties = [CUSTOMER, EXCHANGE, BYSTANDER].map(|who| Party {
            key: key(who),
            disk: None,
            inbox: Inbox::default(),
            mail: Vec::new(),
            away_until: if who == BYSTANDER { u64::MAX } else { 0 },
        });
        let offer = Offer {
            name: "Harbour".into(),
            chain: 1,
            token: ChainAddress([1; 20]),
            symbol: "USD".into(),
            decimals: 6,
            address: ChainAddress([2; 20]),
            sells_at: Some(30_000),
            buys_at: Some(20_000),
            budget: u128::MAX,
            least: CREDIT,
            most: CREDIT,
        };
        let listed = ListedOffer {
            account: key(EXCHANGE).id(),
            balance: FUNDS,
            renewed: Timestamp(0),
            offer: offer.clone(),
        };
        let name = (network.id(), [0; 16]);
        let order = Order::new(
            &key(CUSTOMER),
            name,
            &listed,
            (side, CREDIT),
            ChainAddress([3; 20]),
            Timestamp(0),
        )
        .unwrap();
        let mut world = Self {
            order,
            parties,
            tick: 0,
            halted_until: 0,
            chain_halted_until: 0,
            mempool: Vec::new(),
            is_paying: side == Side::Buy,
            revealed: None,
            ledger: Ledger::new(&network),
            log: network.log(),
            network,
            offer,
            blocks: vec![Default::default()],
            finalized: 0,
        };
        world.parties[CUSTOMER].disk = Some(Swap::new(order, order.customer));
        world.execute(Timestamp(0), Vec::new());
        world
    }

    pub fn seller(&self) -> usize {
        if self.order.side() == Side::Sell { CUSTOMER } else { EXCHANGE }
    }

    pub fn buyer(&self) -> usize {
        1 - self.seller()
    }

    pub fn now(&self) -> Timestamp {
        Timestamp(self.tick * TICK_MS)
    }

    pub fn vault(&self) -> Vault {
        self.blocks.last().unwrap().0
    }

    /// Drops every block that is not final, and every transaction that is waiting. Only the customer's own wallet
    /// sends its payment again unasked.
    pub fn reorganise(&mut self) {
        self.is_paying |=
            self.blocks.drain(self.finalized + 1..).any(|(_, has_payment)| has_payment);
        self.mempool.clear();
    }

    /// A party stops, and loses all that is not on its disk.
    pub fn crash(&mut self, who: usize, ticks: u64) {
        self.parties[who].inbox = Inbox::default();
        self.parties[who].mail.clear();
        self.parties[who].away_until = self.tick.saturating_add(ticks);
    }

    /// Runs until both parties that are coming back have nothing left to do.
    pub fn run(&mut self, fault: Fault) -> Ending {
        let is_busy = |world: &Self, party: &Party| {
            party.away_until != u64::MAX
                && party.disk.is_some_and(|swap| !swap.has_ended(world.log))
        };
        while self.parties.iter().any(|party| is_busy(self, party)) {
            assert!(
                self.tick < 14 * DAY,
                "it never ends: {:?}",
                self.parties.each_ref().map(|party| party.disk)
            );
            self.step(fault);
        }
        self.ending()
    }

    pub fn ending(&self) -> Ending {
        let (seller, buyer) = self.order.seller_and_buyer();
        let fee = self.network.params().transfer_fee();
        let [seller, buyer] = [seller, buyer].map(|id| self.ledger.account(id).balance);
        match (self.vault().preimage, self.vault().balance) {
            (Some(_), 0) if (seller, buyer) == (FUNDS - CREDIT - fee, FUNDS + CREDIT) => {
                Ending::Traded
            }
            (None, 0) if seller >= FUNDS - fee && buyer == FUNDS => Ending::Undone,
            _ => Ending::Other,
        }
    }

    pub fn step(&mut self, fault: Fault) {
        self.tick += 1;
        if self.tick >= self.chain_halted_until {
            self.mine();
        }
        self.read_lock();
        for who in [CUSTOMER, EXCHANGE, BYSTANDER] {
            if self.tick < self.parties[who].away_until {
                continue;
            }
            for action in self.decide(who) {
                if fault(self, who, action) && self.tick >= self.parties[who].away_until {
                    self.send(who, action);
                }
            }
        }
    }

    pub fn send(&mut self, who: usize, action: Action) {
        let id = self.order.id();
        match action {
            Action::Call(call) => {
                if let Call::Claim(_, preimage, _) = call {
                    self.revealed = Some(preimage);
                }
                self.mempool.push(call);
            }
            _ if self.tick < self.halted_until => {}
            Action::Lock(terms) => self.act(who, SwapAction::Lock(terms)),
            Action::TakeBack => self.act(who, SwapAction::Refund(id)),
            Action::Unlock(preimage) => drop(
                self.execute(self.now(), vec![Transaction::Swap(SwapTx::Unlock(id, preimage))]),
            ),
            Action::Post(message) => {
                assert!(codec::encode(&message).len() <= Letter::MAX_BYTES);
                self.post(EXCHANGE, message);
            }
            Action::Appeal => {
                let posted =
                    [EXCHANGE, BYSTANDER].map(|to| self.post(to, Message::Order(self.order)));
                if posted.contains(&true) {
                    self.parties[who].disk.as_mut().unwrap().handle_appeal_posted();
                }
            }
        }
    }

    pub fn read_lock(&mut self) -> Option<LedgerView> {
        if self.tick < self.halted_until {
            return None;
        }
        let query = Query::Swap(SwapQuery::Locks(vec![self.order.id()]));
        let mut results = self.execute(self.now(), vec![Transaction::Query { nonce: 0, query }]);
        let TxResult::Locks(locks) = results.remove(0) else { panic!() };
        Some(LedgerView { log: self.log, block: self.ledger.checkpoint()?, lock: locks[0] })
    }

    pub fn execute(&mut self, time: Timestamp, transactions: Vec<Transaction>) -> Vec<TxResult> {
        let executed = self.ledger.execute(&Block {
            height: self.ledger.checkpoint().map_or(1, |last| last.height + 1),
            time,
            drained: true,
            transactions: &Transaction::check_vouched(&self.network, transactions),
        });
        executed.outcomes.into_iter().map(|outcome| outcome.result).collect()
    }

    /// An exchange that is away has no mailbox.
    fn post(&mut self, to: usize, message: Message) -> bool {
        let is_there = self.tick >= self.parties[to].away_until;
        self.parties[to].mail.extend(is_there.then_some(message));
        is_there
    }

    fn decide(&mut self, who: usize) -> Vec<Action> {
        let chain = ChainView {
            latest: self.vault(),
            finalized: Some(self.blocks[self.finalized].0),
            has_gas: true,
        };
        let is_blind = who == CUSTOMER && self.order.side() == Side::Buy;
        let view = View {
            now: self.now(),
            ledger: self.read_lock(),
            chain: (!is_blind).then_some(chain),
            is_offered: None,
        };
        let Party { key, disk, inbox, mail, .. } = &mut self.parties[who];
        if view.ledger.is_some() {
            for message in mail.drain(..) {
                match (message, &mut *disk) {
                    (Message::Order(order), None) => {
                        inbox.handle_order(order, key.id(), &self.offer, view.now)
                    }
                    (Message::Consent(_, consent), Some(swap)) => swap.handle_consent(key, consent),
                    _ => {}
                }
            }
        }
        for order in inbox.next_batch(view.now) {
            *disk = inbox.handle_view(order, &view, *disk).or(*disk);
        }
        let mut actions = disk
            .as_mut()
            .map(|swap| swap.step(key, self.network.params(), &view))
            .unwrap_or_default();
        // Every exchange carries every final claim to the ledger.
        let is_locked = view
            .ledger
            .and_then(|ledger| ledger.lock)
            .is_some_and(|lock| lock.status == LockStatus::Locked);
        if who != CUSTOMER && disk.is_none() && is_locked {
            actions.extend(chain.finalized.unwrap().preimage.map(Action::Unlock));
        }
        actions
    }

    fn act(&mut self, who: usize, action: SwapAction) {
        let nonce = self.ledger.account(key(who).id()).next_nonce;
        let valid_through = self.ledger.checkpoint().unwrap().epoch.next();
        let tx = AccountTx { nonce, valid_through, action: AccountAction::Swap(action) };
        self.execute(
            self.now(),
            vec![Transaction::Account(Signed::new(self.network.id(), &key(who), tx))],
        );
    }

    /// The contract's rules. `contract.rs` checks the real one against the same.
    fn mine(&mut self) {
        let order = self.order;
        let mut vault = Vault { time: self.now(), ..self.vault() };
        let has_payment = std::mem::take(&mut self.is_paying);
        vault.balance += u128::from(has_payment) * order.tokens;
        for call in self.mempool.drain(..) {
            match call {
                Call::Fund(_) if !vault.is_closed(&order) => {
                    vault.balance = vault.balance.max(order.tokens)
                }
                Call::Claim(terms, preimage, consent) if vault.is_claimable(&order) => {
                    let has_consent =
                        consent.is_some_and(|consent| terms.is_consent(preimage.hash(), consent));
                    if has_consent || terms.condition == Condition::Hash(preimage.hash()) {
                        vault.balance -= order.tokens;
                        vault.preimage = Some(preimage);
                    }
                }
                Call::Refund(_) if vault.is_closed(&order) => vault.balance = 0,
                _ => {}
            }
        }
        self.blocks.push((vault, has_payment));
        self.finalized = self.finalized.max(self.blocks.len().saturating_sub(1 + FINALITY));
    }
}

pub fn network(epoch_ms: u64) -> Network {
    let funds =
        [CUSTOMER, EXCHANGE].map(|who| Allocation { account: key(who).id(), amount: FUNDS });
    Authority::new(Params::for_epoch_ms(epoch_ms), funds.into()).network().clone()
}

fn key(who: usize) -> SecretKey {
    SecretKey::from_seed([who as u8 + 1; 32])
}
