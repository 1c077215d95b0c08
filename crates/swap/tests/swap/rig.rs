//! A real chain, the real ledger, and whole exchanges and customers, which go a round on only when a test says.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tollgate_platform::clock;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;
use tollgate_swap::chain::ChainKey;
use tollgate_swap::exchange::Config;
use tollgate_swap::{Choice, Customer, Exchange, Report, Sale, Stage};
use tollgate_testkit::evm::Evm;
use tollgate_testkit::{Chain, Pace};

pub const GB: u64 = 1_000_000_000;
pub const STOCK: Amount = Amount(100 * GB);
pub const HOUR_MS: u64 = 3_600_000;
/// A volunteer's own address on the chain.
pub const SAVINGS: ChainAddress = ChainAddress([0x22; 20]);

pub struct Rig {
    pub evm: Evm,
    pub ledger: Arc<Chain>,
    pub folder: TempDir,
}

pub fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(Digest::of("test", name).0)
}

pub fn address(name: &str) -> ChainAddress {
    ChainKey::of(&key(name)).address()
}

impl Rig {
    /// The "exchange", its "rival" and the "volunteer" have credit and gas. Anyone else has nothing.
    pub fn start() -> Self {
        let evm = Evm::start();
        let names = ["exchange", "rival", "volunteer"];
        names.iter().for_each(|name| evm.give_gas(address(name)));
        evm.mint(address("exchange"), Evm::FUNDS);
        let funds = names.map(|name| Allocation { account: key(name).id(), amount: STOCK });
        let ledger = Chain::new(
            Authority::new(Params::for_epoch_ms(6 * HOUR_MS), funds.into()),
            Pace::Manual,
        );
        *ledger.start.lock() = clock::now();
        let rig = Self { evm, ledger, folder: tempfile::tempdir().unwrap() };
        rig.skip(0);
        rig
    }

    /// Starts an exchange, or starts it again, and waits for its offer.
    pub async fn exchange(&self, name: &str) -> Exchange {
        self.exchange_with(name, |_| {}).await
    }

    /// One that has yet to take its first round.
    pub fn open_exchange(&self, name: &str, change: impl FnOnce(&mut Config)) -> Exchange {
        let mut config = Config {
            data: self.folder.path().join(name),
            rpc: self.evm.url(),
            token: Some(self.evm.token),
            sells_at: (name == "exchange").then(|| "0.03".parse().unwrap()),
            buys_at: (name == "exchange").then(|| "0.02".parse().unwrap()),
            ..Config::default()
        };
        change(&mut config);
        Exchange::open(config, key(name), self.ledger.uplink()).unwrap()
    }

    pub async fn exchange_with(&self, name: &str, change: impl FnOnce(&mut Config)) -> Exchange {
        let mut prices = None;
        let mut exchange = self.open_exchange(name, |config| {
            change(config);
            prices = config.sells_at;
        });
        self.until("the offer", async || {
            let advanced =
                exchange.advance().await.inspect_err(|error| eprintln!("{name}: {error}"));
            advanced.is_ok()
                && exchange.status().offer.is_some_and(|offer| offer.sells_at == prices)
        })
        .await;
        exchange
    }

    pub fn customer(&self, name: &str) -> Customer {
        Customer::new(key(name), self.ledger.uplink(), self.folder.path().join(name))
    }

    /// The "user" orders 5 GB, which cost 150,000 units.
    pub async fn order(&self) -> Report {
        self.buy("first", 5).await
    }

    pub async fn buy(&self, id: &str, gigabytes: u64) -> Report {
        let user = self.customer("user");
        user.buy(id, Amount(gigabytes * GB), Evm::WALLET, Choice::default()).await.unwrap()
    }

    /// The "volunteer" trusts the node at this address, and begins a sale of 10 GB.
    pub async fn sell_through(&self, url: &str) -> Report {
        let volunteer = self.customer("volunteer");
        volunteer.use_node(url).await.unwrap();
        volunteer.sell("first", Amount(10 * GB), self.sale()).await.unwrap()
    }

    /// She locks, and the exchange pays. She has not seen that.
    pub async fn fill(&self, exchange: &mut Exchange, vault: ChainAddress) {
        self.advance("volunteer").await;
        self.advance("volunteer").await;
        let is_paid = async || exchange.advance().await.is_ok() && self.evm.tokens(vault) > 0;
        self.until("the payment", is_paid).await;
    }

    /// Runs this exchange alone until the "user" has her 5 GB.
    pub async fn await_credit(&self, exchange: &mut Exchange) {
        self.until("the credit", async || {
            exchange.advance().await.ok();
            self.credit("user") == Amount(5 * GB)
        })
        .await;
    }

    pub async fn act(&self, name: &str, action: Action) {
        let uplink = self.ledger.uplink();
        uplink.submit(uplink.sign_order(&key(name), action).await.unwrap()).await.unwrap();
    }

    /// A round of the "volunteer"'s standing order.
    pub async fn pass_on(&self) {
        if let Some(due) = self.customer("volunteer").pass_on().await.unwrap() {
            self.act("volunteer", Action::Transfer { to: due.to, amount: due.amount }).await;
        }
    }

    pub fn pass_epochs(&self, count: u64) {
        let epoch = || self.ledger.ledger(|ledger| ledger.checkpoint().map(|block| block.epoch));
        self.skip(0);
        let last = epoch().map(|epoch| epoch.plus(count));
        let mut passed_ms = 0;
        while epoch() < last {
            self.ledger.block(HOUR_MS, Transaction::query(Query::Accounts(Vec::new())));
            passed_ms += HOUR_MS;
        }
        self.evm.skip(passed_ms);
    }

    /// Time passes until the board is empty. No lock expires.
    pub fn drop_mailboxes(&self) {
        self.pass_epochs(2);
    }

    pub fn sale(&self) -> Sale {
        Sale {
            token: self.evm.token,
            min_price: "0.02".parse().unwrap(),
            to: SAVINGS,
            exchange: None,
        }
    }

    /// A round of a customer who has just started, so that only her disk carries her swap on. Returns its stage.
    pub async fn advance(&self, name: &str) -> Stage {
        let customer = self.customer(name);
        customer.advance().await.inspect_err(|error| eprintln!("{name}: {error}")).ok();
        customer.swaps().unwrap().pop().unwrap().stage
    }

    pub fn credit(&self, name: &str) -> Amount {
        self.ledger.ledger(|ledger| ledger.account(key(name).id()).balance)
    }

    pub fn locked(&self) -> Amount {
        self.ledger.ledger(|ledger| ledger.supply().escrow)
    }

    /// Puts both clocks forward.
    pub fn skip(&self, ms: u64) {
        self.ledger.block(ms, Transaction::query(Query::Accounts(Vec::new())));
        self.evm.skip(ms);
    }

    /// Repeats a round until it says so, and makes the chain final in between. The limit only tells a hang.
    pub async fn until(&self, what: &str, mut round: impl AsyncFnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(170);
        while !round().await {
            assert!(Instant::now() < deadline, "gave up waiting for {what}");
            self.evm.finalize();
        }
    }
}
