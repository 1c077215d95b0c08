//! A wallet's purchases and sales, and what becomes of a relay's earnings.
//!
//! All of it is in one folder. A command, a client and a relay may each see it through, a round at a time under the
//! folder's lock, so a swap that one began goes on in whichever is running.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_protocol::{
    AccountId, Action, Amount, ChainAddress, Denomination, Digest, ListedOffer, LockId, NetworkId,
    Preimage, Role, SecretKey,
};
use tollgate_uplink::Uplink;

use crate::chain::{CONTRACT, ChainKey, Node};
use crate::driver::Driver;
use crate::report::Label;
use crate::store::{Store, Writer};
use crate::{Decimal, Message, Order, Quote, Report, Side, Stage, Swap, SwapError, ledger, price};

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
        let round = Mutex::new((Driver::new(key.clone(), uplink.clone()), BTreeMap::new()));
        Self { key, uplink, store: Store(folder), round, trouble: Default::default() }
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
        self.own_swaps()?.iter().map(|swap| self.report(swap)).collect()
    }

    /// One of them.
    pub fn swap(&self, id: LockId) -> Result<Option<Report>, SwapError> {
        self.own_swaps()?
            .iter()
            .find(|swap| swap.order.id() == id)
            .map(|swap| self.report(swap))
            .transpose()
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

    /// Begins a purchase. Its report says what to pay, and where. The same `id` gives the same swap.
    pub async fn buy(
        &self,
        id: &str,
        credit: Amount,
        refund_to: ChainAddress,
        choice: Choice,
    ) -> Result<Report, SwapError> {
        let swap = self.begin(id, (Side::Buy, credit), refund_to, choice, |_| true).await?;
        if swap.stage == Stage::AwaitingPayment {
            // She may pay and go. The exchange then knows of the vault, and refunds it.
            ledger::post(&self.uplink, swap.order.exchange, Message::Order(swap.order)).await?;
        }
        self.report(&swap)
    }

    /// Begins a sale, on the chain of the [node](Self::use_node) that was given last. The same `id` gives the same swap.
    pub async fn sell(&self, id: &str, credit: Amount, sale: Sale) -> Result<Report, SwapError> {
        self.sell_on(self.settings()?.chain, id, credit, sale).await
    }

    /// Opens a purchase's lock with a preimage that was read from the chain by other means.
    pub async fn unlock(&self, preimage: Preimage) -> Result<(), SwapError> {
        let purchases = self.own_swaps()?.into_iter().filter(|swap| swap.order.side() == Side::Buy);
        let ids = Vec::from_iter(purchases.map(|swap| swap.order.id()));
        let locks = ledger::locks(&self.uplink, &ids).await?;
        let place = locks
            .iter()
            .position(|(lock, _)| lock.is_some_and(|lock| lock.terms.hash == preimage.hash()));
        Ok(ledger::unlock(&self.uplink, ids[place.ok_or(SwapError::WrongPreimage)?], preimage)
            .await?)
    }

    /// What becomes of the earnings.
    pub fn standing_order(&self) -> Result<Option<StandingOrder>, SwapError> {
        Ok(self.settings()?.standing_order.map(|(order, _)| order))
    }

    /// Replaces that.
    pub async fn set_standing_order(&self, order: Option<StandingOrder>) -> Result<(), SwapError> {
        /// So that fees take at most a hundredth.
        const LEAST_FEES: u64 = 100;
        let chain = self.settings()?.chain;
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

    /// Takes every unfinished swap one step on, unless another process is doing so.
    pub async fn advance(&self) -> Result<(), SwapError> {
        let (driver, nodes) = &mut *self.round.lock().await;
        if self.unfinished()?.is_empty() {
            return Ok(());
        }
        let disk = match self.store.take() {
            Err(error) if error.is_in_use() => return Ok(()),
            disk => disk?,
        };
        let urls = driver.note(self.settings()).unwrap_or_default().nodes;
        let mut swaps = self.unfinished()?;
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
            driver.advance(&disk, node, swaps).await;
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
        let account = ledger::in_time(self.uplink.account(self.key.id())).await?;
        let amount = account.balance.saturating_sub(self.uplink.network().params().transfer_fee());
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
                if self.unfinished()?.iter().any(|swap| !swap.stage.is_decided()) => {}
            Destination::Sale(sale) => {
                let id = Self::new_id();
                let report = match self.sell_on(chain, &id, amount, sale).await {
                    Err(SwapError::NoOffer(_)) => {
                        self.sell_on(chain, &id, order.every, sale).await?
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

    async fn sell_on(
        &self,
        chain: u64,
        id: &str,
        credit: Amount,
        sale: Sale,
    ) -> Result<Report, SwapError> {
        let trade = (Side::Sell, credit);
        if let Some(swap) = self.earlier(id, trade, sale.to)? {
            return self.report(&swap);
        }
        let decimals = self.check_sale(chain, sale).await?;
        let needed = credit.saturating_add(self.uplink.network().params().transfer_fee());
        let available = ledger::in_time(self.uplink.account(self.key.id())).await?.balance;
        if needed > available {
            return Err(SwapError::TooLittleCredit { needed, available });
        }
        let choice = Choice {
            exchange: sale.exchange,
            token: Some(sale.token),
            limit: Some(sale.min_price),
        };
        let is_true =
            |listed: &ListedOffer| (listed.offer.chain, listed.offer.decimals) == (chain, decimals);
        self.report(&self.begin(id, trade, sale.to, choice, is_true).await?)
    }

    /// Returns the token's decimal places, on which an exchange is not believed.
    async fn check_sale(&self, chain: u64, sale: Sale) -> Result<u8, SwapError> {
        check_address(sale.to, sale.token)?;
        let url = self.settings()?.nodes.remove(&chain).ok_or(SwapError::NoNode)?;
        let node = Node::connect(&url, ChainKey::of(&self.key)).await?;
        let decimals = node.decimals(sale.token).await?;
        node.ensure_current(ledger::in_time(self.uplink.tip()).await?.time).await?;
        node.ensure_gas().await?;
        Ok(decimals)
    }

    async fn begin(
        &self,
        id: &str,
        trade: (Side, Amount),
        address: ChainAddress,
        choice: Choice,
        is_true: impl Fn(&ListedOffer) -> bool,
    ) -> Result<Swap, SwapError> {
        let disk = self.take_turn().await?;
        if let Some(swap) = self.earlier(id, trade, address)? {
            return Ok(swap);
        }
        let (mut offers, now) = ledger::offers(&self.uplink).await?;
        offers.retain(|listed| is_true(listed) && self.suits(listed, trade, choice));
        let market =
            |listed: &ListedOffer| (listed.offer.chain, listed.offer.token, listed.offer.decimals);
        if offers.iter().any(|listed| market(listed) != market(&offers[0])) {
            return Err(SwapError::SeveralTokens);
        }
        let swaps = self.own_swaps()?;
        let rank = |listed: &ListedOffer| {
            let last = swaps.iter().rfind(|swap| swap.order.exchange == listed.account);
            let has_failed =
                last.is_some_and(|swap| swap.stage.is_decided() && swap.stage != Stage::Done);
            let rate = price::rate(&listed.offer, trade.0).unwrap_or_default();
            (has_failed, if trade.0 == Side::Buy { rate } else { u128::MAX - rate })
        };
        let listed = offers.into_iter().min_by_key(rank).ok_or(SwapError::NoOffer(trade.1))?;
        check_address(address, listed.offer.token)?;
        let name = (self.uplink.network().id(), self.nonce(id));
        let order = Order::new(&self.key, name, &listed, trade, address, now)
            .ok_or(SwapError::NoOffer(trade.1))?;
        let swap = Swap::new(order, order.customer);
        let label = Label { symbol: listed.offer.symbol, decimals: listed.offer.decimals };
        disk.save(&label_name(&swap), label).await?;
        disk.save_swap(swap).await?;
        Ok(swap)
    }

    fn suits(&self, listed: &ListedOffer, (side, credit): (Side, Amount), choice: Choice) -> bool {
        let offer = &listed.offer;
        let Some(tokens) = price::tokens_for(offer, side, credit) else { return false };
        let rate = price::rate(offer, side).unwrap_or_default();
        let Ok(limit) = choice.limit.map(|limit| limit.to_units(offer.decimals)).transpose() else {
            return false;
        };
        let fee = self.uplink.network().params().transfer_fee();
        let is_good = match side {
            Side::Buy => {
                credit.saturating_add(fee) <= listed.balance
                    && limit.is_none_or(|limit| rate <= limit)
            }
            Side::Sell => tokens <= offer.budget && limit.is_none_or(|limit| rate >= limit),
        };
        is_good
            && credit >= Denomination::SMALLEST.value()
            && listed.account != self.key.id()
            && choice.exchange.is_none_or(|exchange| exchange == listed.account)
            && choice.token.is_none_or(|token| token == offer.token)
    }

    fn earlier(
        &self,
        id: &str,
        trade: (Side, Amount),
        address: ChainAddress,
    ) -> Result<Option<Swap>, SwapError> {
        let nonce = self.nonce(id);
        match self.own_swaps()?.into_iter().find(|swap| swap.order.nonce == nonce) {
            Some(Swap { order, .. })
                if ((order.side(), order.credit), order.customers_address) != (trade, address) =>
            {
                Err(SwapError::ReusedId)
            }
            swap => Ok(swap),
        }
    }

    fn nonce(&self, id: &str) -> [u8; 16] {
        Digest(self.key.derive("tollgate/swap/nonce/1", id)).prefix()
    }

    fn own_swaps(&self) -> Result<Vec<Swap>, SwapError> {
        self.read_swaps(None)
    }

    fn read_swaps(&self, unless_ended_in: Option<NetworkId>) -> Result<Vec<Swap>, SwapError> {
        let mut swaps = self.store.swaps(unless_ended_in)?;
        let own = (self.uplink.network().id(), self.key.id());
        swaps.retain(|swap| (swap.order.network, swap.order.customer) == own);
        Ok(swaps)
    }

    fn unfinished(&self) -> Result<Vec<Swap>, SwapError> {
        self.read_swaps(Some(self.uplink.network().log()))
    }

    fn report(&self, swap: &Swap) -> Result<Report, SwapError> {
        Ok(Report::new(swap, self.store.load(&label_name(swap))?))
    }

    fn settings(&self) -> Result<Settings, SwapError> {
        Ok(self.store.load(SETTINGS)?)
    }

    async fn change_settings(&self, change: impl FnOnce(&mut Settings)) -> Result<(), SwapError> {
        let disk = self.take_turn().await?;
        let mut settings = self.settings()?;
        change(&mut settings);
        Ok(disk.save(SETTINGS, settings).await?)
    }

    /// Waits for a round that is under way.
    async fn take_turn(&self) -> Result<Writer, SwapError> {
        const TIMEOUT: Duration = Duration::from_secs(90);
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.store.take() {
                Err(error) if error.is_in_use() && Instant::now() < deadline => {
                    sleep(Self::POLL / 40).await
                }
                disk => return Ok(disk?),
            }
        }
    }
}

fn label_name(swap: &Swap) -> String {
    format!("{}.label", swap.order.id())
}

/// People paste the token's address where their own belongs, and tokens that are sent there are gone.
fn check_address(address: ChainAddress, token: ChainAddress) -> Result<(), SwapError> {
    let is_own = address != token && address != *CONTRACT;
    is_own.then_some(()).ok_or(SwapError::NotYourAddress(address))
}
