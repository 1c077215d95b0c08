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
        let config = Config {
            data: self.folder.path().join(name),
            rpc: self.evm.url(),
            token: Some(self.evm.token),
            sells_at: (name == "exchange").then(|| "0.03".parse().unwrap()),
            buys_at: (name == "exchange").then(|| "0.02".parse().unwrap()),
            ..Config::default()
        };
        let prices = config.sells_at;
        let mut exchange = Exchange::open(config, key(name), self.ledger.uplink()).unwrap();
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
        self.customer("user")
            .buy("first", Amount(5 * GB), Evm::WALLET, Choice::default())
            .await
            .unwrap()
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
