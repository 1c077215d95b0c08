//! A wallet's purchases and sales, and what becomes of a relay's earnings.
//!
//! All of it is in one folder. A command, a client and a relay may each see it through, a round at a time under the
//! folder's lock, so a swap that one began goes on in whichever is running.

mod earnings;
mod folder;
mod orders;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::sleep;
use tollgate_platform::clock;
use tollgate_platform::files::{FileError, Problem};
use tollgate_platform::home::Home;
use tollgate_protocol::{
    AccountId, Amount, ChainAddress, LockId, LockStatus, NetworkId, Preimage, SecretKey, Timestamp,
};
use tollgate_uplink::Uplink;

pub use self::earnings::{Destination, StandingOrder, Transfer, TransferError};
use crate::chain::{ChainKey, Node};
use crate::driver::Driver;
use crate::ledger::Release;
use crate::machine::LedgerView;
use crate::store::{Loaded, Store};
use crate::{Decimal, Quote, Report, Side, Stage, Swap, SwapError, ledger};

const SETTINGS: &str = "settings";
/// The file that says when the standing order was last set or stopped.
const ORDERED_AT: &str = "ordered-at";

record! {
    /// Which offers will do. The best of them is taken.
    #[derive(Copy, Default, Serialize, Deserialize)]
    pub struct Choice {
        /// Only this exchange's.
        pub exchange: Option<AccountId>,
        /// Only for this token.
        pub token: Option<ChainAddress>,
        /// The worst price of 1 GB to accept.
        pub limit: Option<Decimal>,
    }

    /// How credit is sold. Anyone can list a worthless token or price, so the seller names both.
    #[derive(Copy, Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    pub struct Sale {
        /// What it is sold for.
        pub token: ChainAddress,
        /// The least to take for 1 GB.
        pub min_price: Decimal,
        /// Where the tokens go.
        pub to: ChainAddress,
        /// Only to this exchange.
        pub exchange: Option<AccountId>,
    }

    #[derive(Default)]
    struct Settings {
        /// The address of a trusted node of each chain.
        nodes: BTreeMap<u64, String>,
        /// The chain of the node that was given last.
        chain: u64,
        /// With the chain that it sells on.
        standing_order: Option<(StandingOrder, u64)>,
    }
}

/// See the module.
pub struct Customer {
    key: SecretKey,
    uplink: Uplink,
    store: Store,
    /// Where the key may have other folders, which it [adopts](Self::adopt).
    home: Option<Home>,
    release: Option<Release>,
    check_history: Option<CheckHistory>,
    round: Mutex<(Driver, BTreeMap<String, Node>)>,
    /// The time of the newest block that it has seen, and this machine's when it first did.
    last_block: parking_lot::Mutex<Option<(Timestamp, Timestamp)>>,
    swaps_trouble: Trouble,
    earnings_trouble: Trouble,
}

type CheckHistory = Box<dyn Fn() -> BoxFuture<'static, Result<(), SwapError>> + Send + Sync>;

/// What went wrong in a loop's last round.
#[derive(Default)]
struct Trouble(parking_lot::Mutex<Option<String>>);

impl Customer {
    /// The pause between two rounds.
    pub const POLL: Duration = Duration::from_secs(2);

    /// An id that no swap has.
    pub fn new_id() -> String {
        hex::encode(tollgate_runtime::random::<[u8; 16]>())
    }

    /// It touches nothing until it is asked to.
    pub fn new(key: SecretKey, uplink: Uplink, folder: PathBuf) -> Self {
        let store = Store(folder);
        let round =
            Mutex::new((Driver::new(key.clone(), uplink.clone(), store.clone()), BTreeMap::new()));
        Self {
            key,
            uplink,
            store,
            home: None,
            release: None,
            check_history: None,
            round,
            last_block: Default::default(),
            swaps_trouble: Trouble::default(),
            earnings_trouble: Trouble::default(),
        }
    }

    /// Lets sales use credit that is in notes. `release` has the wallet put back enough of them to send an amount.
    pub fn with_notes<F>(mut self, release: impl Fn(Amount) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.release = Some(Arc::new(move |amount| Box::pin(release(amount))));
        self.round.get_mut().0.release.clone_from(&self.release);
        self
    }

    /// Has a sale under a new id begin only if `check` passes. It is to fail while the key may have sold under ids that
    /// neither the ledger nor this machine remembers.
    pub fn with_history<F>(mut self, check: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<(), SwapError>> + Send + 'static,
    {
        self.check_history = Some(Box::new(move || Box::pin(check())));
        self
    }

    /// The address that pays for this wallet's gas.
    pub fn gas_address(&self) -> ChainAddress {
        ChainKey::of(&self.key).address()
    }

    /// The offers of the exchanges that are running.
    pub async fn offers(&self) -> Result<Vec<Quote>, SwapError> {
        let (mut offers, _) = ledger::offers(&self.uplink).await?;
        offers.retain(|listed| listed.offer.sells_at.or(listed.offer.buys_at).is_some());
        offers.sort_by_key(|listed| std::cmp::Reverse(listed.balance));
        Ok(offers.into_iter().map(Quote::from).collect())
    }

    /// Its swaps as they were last saved, oldest first.
    pub fn swaps(&self) -> Result<Vec<Report>, SwapError> {
        Ok(self.own_swaps()?.iter().map(|swap| self.report(swap)).collect())
    }

    /// One of them.
    pub fn swap(&self, id: LockId) -> Result<Option<Report>, SwapError> {
        Ok(self
            .own_swaps()?
            .iter()
            .find(|swap| swap.order.id() == id)
            .map(|swap| self.report(swap)))
    }

    /// What is holding up the swaps or the standing order, while this [runs](Self::run).
    pub fn trouble(&self) -> Option<String> {
        self.swaps_trouble.get().or_else(|| self.earnings_trouble.get())
    }

    /// Trusts the node at this address from now on, for its chain, and sells on that chain.
    pub async fn use_node(&self, url: &str) -> Result<(), SwapError> {
        let chain = Node::connect(url, ChainKey::of(&self.key)).await?.chain();
        self.change_settings(|settings| {
            settings.nodes.insert(chain, url.into());
            settings.chain = chain;
        })
        .await
        .map(drop)
    }

    /// Opens purchases' locks with a preimage that was read from the chain by other means. A seller may have used its
    /// hash for several.
    pub async fn unlock(&self, preimage: Preimage) -> Result<(), SwapError> {
        let mut purchases = self.own_swaps()?;
        purchases.retain(|swap| swap.order.side() == Side::Buy);
        let ids = Vec::from_iter(purchases.iter().map(|swap| swap.order.id()));
        let locks = ledger::locks(&self.uplink, &ids).await?;
        let mut newest = Err(SwapError::WrongPreimage);
        for (mut swap, (lock, _)) in purchases.into_iter().zip(locks) {
            let Some(lock) = lock.filter(|lock| lock.terms.hash == preimage.hash()) else {
                continue;
            };
            newest =
                (lock.status != LockStatus::Refunded).then_some(()).ok_or(SwapError::TakenBack);
            if lock.status == LockStatus::Locked {
                ledger::unlock(&self.uplink, swap.order.id(), preimage).await?;
                let reopened = swap.reopened();
                self.store.replace_swap(&mut swap, reopened).await?;
            }
        }
        newest
    }

    /// Takes every unfinished swap one step on.
    pub async fn advance(&self) -> Result<(), SwapError> {
        let (driver, nodes) = &mut *self.round.lock().await;
        // A process that keeps its turn may be suspended, and a full disk gives none. Neither stops a deadline.
        let _turn = match self.unfinished()?.swaps.is_empty() {
            true => None,
            false => self.store.take_turn().await.ok(),
        };
        // The order may have changed in another folder, or as a sale began.
        let corrected = self.correct_standing_sales().await;
        let Loaded { mut swaps, unreadable } = self.unfinished()?;
        if swaps.is_empty() {
            return SwapError::if_any_is(&unreadable);
        }
        driver.note(SwapError::if_any_is(&unreadable));
        driver.note(corrected);
        let urls = driver.note(self.settings()).unwrap_or_default().nodes;
        swaps.retain(|swap| driver.is_due(swap));
        swaps.sort_by_key(|swap| swap.order.chain);
        for swaps in swaps.chunk_by_mut(|one, other| one.order.chain == other.order.chain) {
            let chain = swaps[0].order.chain;
            if let Some(url) = urls.get(&chain)
                && let Entry::Vacant(entry) = nodes.entry(url.clone())
                && let Some(node) = driver.note(Node::connect(url, ChainKey::of(&self.key)).await)
            {
                entry.insert(node);
            }
            let node = urls.get(&chain).and_then(|url| nodes.get(url));
            let node = node.filter(|node| node.chain() == chain);
            driver.advance(node, swaps).await;
            let needs_gas =
                |swap: &Swap| swap.order.side() == Side::Sell && !swap.stage.is_decided();
            if let Some(node) = node.filter(|_| swaps.iter().any(needs_gas)) {
                driver.note(node.ensure_gas().await);
            }
        }
        // This dates the newest block, in case the ledger is not heard from again.
        self.ledger_time();
        driver.end_round()
    }

    /// Sees swaps through, for ever. With none, it sends nothing.
    pub async fn run(&self) -> Infallible {
        self.run_when(|| std::future::ready(())).await
    }

    /// The same, but with no swap under way it looks for one only once a minute, or when `is_awake` resolves.
    pub async fn run_when<F: Future>(&self, is_awake: impl Fn() -> F) -> Infallible {
        const IDLE_POLL: Duration = Duration::from_secs(60);
        if let Err(error) = self.adopt().await {
            tracing::warn!("swaps in this key's other folder are not seen through: {error}");
        }
        loop {
            let advanced = self.advance().await;
            self.swaps_trouble
                .set(advanced.err().map(|error| format!("a swap is held up: {error}")));
            if self.unfinished().is_ok_and(|unfinished| unfinished.swaps.is_empty()) {
                tokio::time::timeout(IDLE_POLL, async { drop(is_awake().await) }).await.ok();
            }
            sleep(Self::POLL).await;
        }
    }

    fn own_swaps(&self) -> Result<Vec<Swap>, SwapError> {
        Ok(self.read_swaps(None)?.swaps)
    }

    fn read_swaps(&self, unless_ended_in: Option<NetworkId>) -> Result<Loaded, SwapError> {
        let mut loaded = self.store.swaps(unless_ended_in)?;
        let own = (self.uplink.network().id(), self.key.id());
        loaded.swaps.retain(|swap| (swap.order.network, swap.order.customer) == own);
        Ok(loaded)
    }

    fn unfinished(&self) -> Result<Loaded, SwapError> {
        self.read_swaps(Some(self.uplink.network().log()))
    }

    /// The part of the balance that has been sold, and is still to be locked.
    async fn credit_owed(&self) -> Result<Amount, SwapError> {
        let network = self.uplink.network();
        let swaps = self.unfinished()?.swaps;
        let ids = Vec::from_iter(swaps.iter().map(|swap| swap.order.id()));
        let mut owed = Amount::ZERO;
        for (swap, (lock, block)) in swaps.iter().zip(ledger::locks(&self.uplink, &ids).await?) {
            let view = LedgerView { log: network.log(), block, lock };
            owed = owed.saturating_add(swap.credit_owed(view, network.params()));
        }
        Ok(owed)
    }

    fn report(&self, swap: &Swap) -> Report {
        let mut report = Report::new(swap, self.store.load(&label_name(swap)).unwrap_or_default());
        // The saved stage moves only in a round that reaches the ledger, and the time to pay runs out without one.
        let is_late = self.ledger_time() > report.pay_by_ms;
        if is_late && (report.side, report.stage) == (Side::Buy, Stage::AwaitingPayment) {
            report.stage = Stage::AwaitingLock;
        }
        report
    }

    /// The ledger's time, counted on from its newest block. Unlike the uplink's, it goes on while the machine sleeps.
    fn ledger_time(&self) -> Timestamp {
        let now = clock::now();
        let Some(block) = self.uplink.latest() else { return now };
        let mut last = self.last_block.lock();
        last.take_if(|(time, _)| *time != block.time);
        let (time, seen) = *last.get_or_insert((block.time, now));
        time.plus_ms(now.ms_since(seen)).max(self.uplink.now().unwrap_or_default())
    }

    fn settings(&self) -> Result<Settings, SwapError> {
        Ok(self.store.load(SETTINGS)?)
    }

    /// Returns the folder's lock.
    async fn change_settings(
        &self,
        change: impl FnOnce(&mut Settings),
    ) -> Result<crate::store::Writer, SwapError> {
        let disk = self.store.writer().await?;
        let mut settings = match self.store.load(SETTINGS) {
            Err(FileError { problem: Problem::Damaged, .. }) => Settings::default(),
            loaded => loaded?,
        };
        change(&mut settings);
        disk.save(SETTINGS, settings).await?;
        Ok(disk)
    }
}

impl Trouble {
    fn get(&self) -> Option<String> {
        self.0.lock().clone()
    }

    /// Logs it if it is new.
    fn set(&self, trouble: Option<String>) {
        let earlier = std::mem::replace(&mut *self.0.lock(), trouble.clone());
        if let Some(trouble) = trouble.filter(|trouble| Some(trouble) != earlier.as_ref()) {
            tracing::warn!("{trouble}");
        }
    }
}

fn label_name(swap: &Swap) -> String {
    format!("{}.label", swap.order.id())
}
