//! A wallet's purchases and sales, and what becomes of a relay's earnings.
//!
//! All of it is in one folder. A command, a client and a relay may each see it through, a round at a time under the
//! folder's lock, so a swap that one began goes on in whichever is running.

mod orders;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_platform::files::{FileError, Problem};
use tollgate_protocol::{
    AccountId, Action, Amount, ChainAddress, LockId, LockStatus, NetworkId, Preimage, Role,
    SecretKey,
};
use tollgate_uplink::Uplink;

use crate::chain::{ChainKey, Node};
use crate::driver::Driver;
use crate::machine::LedgerView;
use crate::store::{Loaded, Store};
use crate::{Decimal, Quote, Report, Side, Swap, SwapError, ledger};

const SETTINGS: &str = "settings";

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

    /// What a running relay does with its earnings.
    #[derive(Copy, Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    pub struct StandingOrder {
        /// It acts whenever the account has this much, and a fee.
        pub every: Amount,
        /// Where all of the balance then goes.
        pub to: Destination,
    }

    /// See [`StandingOrder`].
    #[derive(Copy, Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum Destination {
        /// To another account.
        Account(AccountId),
        /// To an exchange.
        Sale(Sale),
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
    round: Mutex<(Driver, BTreeMap<String, Node>)>,
    trouble: parking_lot::Mutex<Option<String>>,
}

impl Customer {
    /// The pause between two rounds.
    pub const POLL: Duration = Duration::from_secs(2);

    /// The extension of the folder, which is beside the wallet's key since the terms of a swap cannot be rebuilt.
    pub const FOLDER: &str = "swaps";

    /// An id that no swap has.
    pub fn new_id() -> String {
        hex::encode(tollgate_runtime::random::<[u8; 16]>())
    }

    /// It touches nothing until it is asked to.
    pub fn new(key: SecretKey, uplink: Uplink, folder: PathBuf) -> Self {
        let store = Store(folder);
        let round =
            Mutex::new((Driver::new(key.clone(), uplink.clone(), store.clone()), BTreeMap::new()));
        Self { key, uplink, store, round, trouble: Default::default() }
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
        self.trouble.lock().clone()
    }

    /// Trusts the node at this address from now on, for its chain, and sells on that chain.
    pub async fn use_node(&self, url: &str) -> Result<(), SwapError> {
        let chain = Node::connect(url, ChainKey::of(&self.key)).await?.chain();
        self.change_settings(|settings| {
            settings.nodes.insert(chain, url.into());
            settings.chain = chain;
        })
        .await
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

    /// What becomes of the earnings.
    pub fn standing_order(&self) -> Result<Option<StandingOrder>, SwapError> {
        Ok(self.settings()?.standing_order.map(|(order, _)| order))
    }

    /// Replaces that.
    pub async fn set_standing_order(&self, order: Option<StandingOrder>) -> Result<(), SwapError> {
        /// So that fees take at most a hundredth.
        const LEAST_FEES: u64 = 100;
        let chain = self.settings().unwrap_or_default().chain;
        let fee = self.uplink.network().params().transfer_fee();
        match order {
            Some(order) if order.every.0 / LEAST_FEES < fee.0 => {
                return Err(SwapError::TooOften(Amount(fee.0 * LEAST_FEES)));
            }
            Some(StandingOrder { to: Destination::Account(to), .. }) if to == self.key.id() => {
                return Err(SwapError::Invalid("that account is the relay's own"));
            }
            Some(StandingOrder { to: Destination::Sale(sale), .. }) => {
                self.check_sale(chain, sale).await?;
            }
            _ => {}
        }
        self.change_settings(|settings| settings.standing_order = order.zip(Some(chain))).await
    }

    /// Takes every unfinished swap one step on.
    pub async fn advance(&self) -> Result<(), SwapError> {
        let (driver, nodes) = &mut *self.round.lock().await;
        // A process that keeps its turn may be suspended, and a full disk gives none. Neither stops a deadline.
        let _turn = match self.unfinished()?.swaps.is_empty() {
            true => None,
            false => self.store.take_turn().await.ok(),
        };
        let Loaded { mut swaps, unreadable } = self.unfinished()?;
        if swaps.is_empty() {
            return SwapError::if_any_is(&unreadable);
        }
        driver.note(SwapError::if_any_is(&unreadable));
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
        driver.end_round()
    }

    /// Carries out the standing order, if it is due.
    pub async fn pass_on(&self) -> Result<(), SwapError> {
        let Some((order, chain)) = self.settings()?.standing_order else { return Ok(()) };
        // This comes first, since a lock that is made between the two reads then counts twice, and not never.
        let owed = self.credit_owed().await?;
        let account = ledger::in_time(self.uplink.account(self.key.id())).await?;
        let fee = self.uplink.network().params().transfer_fee();
        let amount = account.balance.saturating_sub(owed).saturating_sub(fee);
        // Until the relay has bonded its stake, the balance is not earnings.
        let is_bonded =
            account.bonds.iter().any(|bond| bond.role == Role::Relay && bond.returns.is_none());
        if !is_bonded || amount < order.every {
            return Ok(());
        }
        match order.to {
            Destination::Account(to) => {
                ledger::act(&self.uplink, &self.key, Action::Transfer { to, amount }).await?;
                tracing::info!("passed {amount} of earnings on to {}", to.to_bech32m());
            }
            // One at a time, so that an exchange which never pays ties up only one lot.
            Destination::Sale(_)
                if self.unfinished()?.swaps.iter().any(|swap| !swap.stage.is_decided()) => {}
            Destination::Sale(sale) => {
                let id = Self::new_id();
                let report = match self.sell_on(chain, Some(&id), amount, sale).await {
                    Err(SwapError::NoOffer(_)) => {
                        self.sell_on(chain, Some(&id), order.every, sale).await?
                    }
                    report => report?,
                };
                tracing::info!(
                    "selling {} of earnings for {} {}",
                    report.credit,
                    report.tokens,
                    report.symbol
                );
            }
        }
        Ok(())
    }

    /// Sees swaps through and carries out the standing order, for ever. With neither, it sends nothing.
    pub async fn run(&self) -> std::convert::Infallible {
        // Earnings arrive once an epoch.
        let pause = Duration::from_millis(self.uplink.network().params().epoch_ms / 2);
        let mut due = Instant::now();
        let mut passed_on = None;
        loop {
            if Instant::now() >= due {
                passed_on = self
                    .pass_on()
                    .await
                    .err()
                    .map(|error| format!("earnings are not passed on: {error}"));
                due = Instant::now() + pause;
            }
            let advanced =
                self.advance().await.err().map(|error| format!("a swap is held up: {error}"));
            let trouble = advanced.or(passed_on.clone());
            let earlier = std::mem::replace(&mut *self.trouble.lock(), trouble.clone());
            if let Some(trouble) = trouble.filter(|trouble| Some(trouble) != earlier.as_ref()) {
                tracing::warn!("{trouble}");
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
        Report::new(swap, self.store.load(&label_name(swap)).unwrap_or_default())
    }

    fn settings(&self) -> Result<Settings, SwapError> {
        Ok(self.store.load(SETTINGS)?)
    }

    async fn change_settings(&self, change: impl FnOnce(&mut Settings)) -> Result<(), SwapError> {
        let disk = self.store.writer().await?;
        let mut settings = match self.store.load(SETTINGS) {
            Err(FileError { problem: Problem::Damaged, .. }) => Settings::default(),
            loaded => loaded?,
        };
        change(&mut settings);
        Ok(disk.save(SETTINGS, settings).await?)
    }
}

fn label_name(swap: &Swap) -> String {
    format!("{}.label", swap.order.id())
}
