//! Beginning a swap: which offer to take, and whether a request is one that was made before.

use tollgate_protocol::{AccountId, Amount, ChainAddress, Denomination, Digest, ListedOffer};

use super::{Choice, Customer, Sale, label_name};
use crate::chain::{CONTRACT, ChainError, ChainKey, Node};
use crate::machine::Source;
use crate::report::Label;
use crate::store::Loaded;
use crate::{Message, Order, Report, Side, Stage, Swap, SwapError, ledger, price};

/// How long any other exchange is preferred to one that has failed a swap.
const AVOID_MS: u64 = 7 * Order::UNLOCK_MS;
/// How long after its order a sale is not made again without an id.
const REPEAT_MS: u64 = Order::UNLOCK_MS;

#[derive(Clone, Copy)]
struct Request<'a> {
    id: Option<&'a str>,
    source: Source,
    trade: (Side, Amount),
    address: ChainAddress,
    choice: Choice,
}

impl Customer {
    /// Begins a purchase. Its report says what to pay, and where. The same `id` gives the same swap.
    pub async fn buy(
        &self,
        id: &str,
        credit: Amount,
        refund_to: ChainAddress,
        choice: Choice,
    ) -> Result<Report, SwapError> {
        let request = Request {
            id: Some(id),
            source: Source::Named,
            trade: (Side::Buy, credit),
            address: refund_to,
            choice,
        };
        let swap = match self.earlier(request)? {
            Some(swap) => swap,
            None => self.begin(request, |_| true).await?,
        };
        if swap.stage == Stage::AwaitingPayment {
            // She may pay and go. The exchange then knows of the vault, and refunds it.
            ledger::post(&self.uplink, swap.order.exchange, Message::Order(swap.order)).await?;
        }
        Ok(self.report(&swap))
    }

    /// Begins a sale, on the chain of the [node](Self::use_node) that was given last. The same `id` gives the same swap.
    pub async fn sell(&self, id: &str, credit: Amount, sale: Sale) -> Result<Report, SwapError> {
        self.sell_on(self.settings()?.chain, (Some(id), Source::Named), credit, sale).await
    }

    /// The same for a form, whose id its user has not chosen. Its address can be [corrected](Self::correct_address).
    pub async fn sell_by_form(
        &self,
        id: &str,
        credit: Amount,
        sale: Sale,
    ) -> Result<Report, SwapError> {
        self.sell_on(self.settings()?.chain, (Some(id), Source::Unnamed), credit, sale).await
    }

    /// Whether a swap in this folder has the id.
    pub fn has_begun(&self, id: &str) -> Result<bool, SwapError> {
        let nonce = self.nonce(id);
        Ok(self.own_swaps()?.iter().any(|swap| swap.order.nonce == nonce))
    }

    /// The same for a command with no id, which may be one that was cut short. It goes on with an equal sale that is
    /// under way, and refuses to sell an amount twice in a day.
    pub async fn sell_once(&self, credit: Amount, sale: Sale) -> Result<Report, SwapError> {
        // A deadline is in the ledger's time, which this brings up to date.
        ledger::in_time(self.uplink.tip()).await.ok();
        self.sell_on(self.settings()?.chain, (None, Source::Unnamed), credit, sale).await
    }

    /// Returns the sales that were under way to other addresses. Those of this amount that [`Self::sell_once`] or a form
    /// began are now called off, unless it was too late.
    pub async fn correct_address(
        &self,
        credit: Amount,
        sale: Sale,
    ) -> Result<Vec<Report>, SwapError> {
        check_address(sale.to, sale.token)?;
        let is_meant =
            |swap: &Swap| swap.notes.source == Source::Unnamed && swap.order.credit == credit;
        self.correct(self.unfinished()?.swaps, is_meant, sale.to).await
    }

    /// Returns those of these swaps that were selling to another address, after calling off all that it can of those meant.
    pub(super) async fn correct(
        &self,
        mut swaps: Vec<Swap>,
        is_meant: impl Fn(&Swap) -> bool,
        to: ChainAddress,
    ) -> Result<Vec<Report>, SwapError> {
        swaps.retain(|swap| {
            swap.order.side() == Side::Sell
                && !swap.stage.is_decided()
                && swap.order.customers_address != to
        });
        for swap in &mut swaps {
            while is_meant(swap)
                && !swap.stage.is_decided()
                && let Some(next) = swap.called_off()
            {
                self.store.replace_swap(swap, next).await?;
            }
        }
        Ok(swaps.iter().map(|swap| self.report(swap)).collect())
    }

    /// Whether its last swap with this exchange came to nothing. With no node, it cannot tell whether she paid.
    pub fn was_last_swap_off(&self, exchange: AccountId) -> Result<bool, SwapError> {
        Ok(last_with(&self.own_swaps()?, exchange).is_some_and(|swap| swap.stage != Stage::Done))
    }

    pub(super) async fn sell_on(
        &self,
        chain: u64,
        (id, source): (Option<&str>, Source),
        credit: Amount,
        sale: Sale,
    ) -> Result<Report, SwapError> {
        let choice = Choice {
            exchange: sale.exchange,
            token: Some(sale.token),
            limit: Some(sale.min_price),
        };
        let request = Request { id, source, trade: (Side::Sell, credit), address: sale.to, choice };
        if let Some(swap) = self.earlier(request)? {
            return Ok(self.report(&swap));
        }
        if let Some(check) = self.check_history.as_ref().filter(|_| source == Source::Named) {
            check().await?;
        }
        let decimals = self.check_sale(chain, sale).await?;
        if let Some(name) = id.map(|id| ledger::name_of_sale(self.nonce(id)))
            && ledger::has_used(&self.uplink, self.key.id(), name).await?
            && self.earlier(request)?.is_none()
        {
            return Err(SwapError::ReusedId);
        }
        let needed = credit.saturating_add(self.uplink.network().params().transfer_fee());
        let owed = self.credit_owed().await?;
        let wanted = needed.saturating_add(owed);
        let balance =
            ledger::top_up(&self.uplink, self.key.id(), wanted, self.release.as_ref()).await?;
        let available = balance.saturating_sub(owed);
        // Another process may have begun this very sale meanwhile.
        if needed > available && self.earlier(request)?.is_none() {
            return Err(SwapError::TooLittleCredit { needed, available });
        }
        let is_true =
            |listed: &ListedOffer| (listed.offer.chain, listed.offer.decimals) == (chain, decimals);
        Ok(self.report(&self.begin(request, is_true).await?))
    }

    /// Returns the token's decimal places, on which an exchange is not believed.
    pub(super) async fn check_sale(&self, chain: u64, sale: Sale) -> Result<u8, SwapError> {
        check_address(sale.to, sale.token)?;
        let url = self.settings()?.nodes.remove(&chain).ok_or(SwapError::NoNode)?;
        let node = Node::connect(&url, ChainKey::of(&self.key)).await?;
        let decimals = node.decimals(sale.token).await?;
        node.ensure_current(ledger::in_time(self.uplink.tip()).await?.time).await?;
        if !node.has_contract("latest").await? {
            return Err(ChainError::NoContract(*CONTRACT).into());
        }
        node.ensure_gas().await?;
        Ok(decimals)
    }

    async fn begin(
        &self,
        request: Request<'_>,
        is_true: impl Fn(&ListedOffer) -> bool,
    ) -> Result<Swap, SwapError> {
        let Request { id, source, trade, address, choice } = request;
        let (mut offers, now) = ledger::offers(&self.uplink).await?;
        let disk = self.store.writer().await?;
        if let Some(swap) = self.earlier(request)? {
            return Ok(swap);
        }
        offers.retain(|listed| is_true(listed) && self.suits(listed, trade, choice));
        let market =
            |listed: &ListedOffer| (listed.offer.chain, listed.offer.token, listed.offer.decimals);
        if offers.iter().any(|listed| market(listed) != market(&offers[0])) {
            return Err(SwapError::SeveralTokens);
        }
        let swaps = self.own_swaps()?;
        // So that an exchange which never pays ties up only one lot of a standing order.
        let holds_lot =
            |swap: &&Swap| swap.stage == Stage::Returning && swap.was_failed_by_exchange();
        for swap in swaps.iter().filter(holds_lot).filter(|_| source == Source::Standing) {
            offers.retain(|listed| listed.account != swap.order.exchange);
        }
        let rank = |listed: &ListedOffer| {
            let off = last_with(&swaps, listed.account).filter(|swap| {
                swap.stage != Stage::Done && now.ms_since(swap.order.deadline()) < AVOID_MS
            });
            let rate = price::rate(&listed.offer, trade.0).unwrap_or_default();
            let cost = if trade.0 == Side::Buy { rate } else { u128::MAX - rate };
            (off.is_some_and(Swap::was_failed_by_exchange), cost, off.is_some())
        };
        let listed = offers.into_iter().min_by_key(rank).ok_or(SwapError::NoOffer(trade.1))?;
        check_address(address, listed.offer.token)?;
        let nonce = id.map_or_else(tollgate_runtime::random, |id| self.nonce(id));
        let name = (self.uplink.network().id(), nonce);
        let order = Order::new(&self.key, name, &listed, trade, address, now)
            .ok_or(SwapError::NoOffer(trade.1))?;
        let mut swap = Swap::new(order, order.customer);
        swap.notes.source = source;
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

    /// The swap that this request has begun already, if any.
    fn earlier(&self, request: Request) -> Result<Option<Swap>, SwapError> {
        let Request { id, trade, address, choice, .. } = request;
        let Loaded { mut swaps, unreadable } = self.read_swaps(None)?;
        let is_equal = |swap: &Swap| (swap.order.side(), swap.order.credit) == trade;
        let is_same = |swap: &Swap| {
            is_equal(swap)
                && swap.order.customers_address == address
                && self.is_within(swap, choice)
        };
        let found = if let Some(nonce) = id.map(|id| self.nonce(id)) {
            let named = swaps.into_iter().find(|swap| swap.order.nonce == nonce);
            named.is_none_or(|swap| is_same(&swap)).then_some(named).ok_or(SwapError::ReusedId)?
        } else {
            swaps.retain(is_equal);
            let now = self.uplink.latest().map(|block| block.time).unwrap_or_default();
            let is_just_made = |swap: &Swap| {
                swap.stage == Stage::Done
                    && now < swap.order.deadline().plus_ms(REPEAT_MS - Order::LIFE_MS)
            };
            let under_way = swaps.iter().filter(|swap| !swap.stage.is_decided());
            match under_way.max_by_key(|swap| is_same(swap)) {
                Some(swap) if !is_same(swap) => {
                    return Err(SwapError::OtherSale(trade.1, swap.order.customers_address));
                }
                None if swaps.iter().any(is_just_made) => return Err(SwapError::JustSold(trade.1)),
                swap => swap.copied(),
            }
        };
        // It may be the one that cannot be read.
        if found.is_none() && trade.0 == Side::Sell {
            SwapError::if_any_is(&unreadable)?;
        }
        Ok(found)
    }

    fn is_within(&self, swap: &Swap, choice: Choice) -> bool {
        let order = swap.order;
        let Label { decimals, .. } = self.store.load(&label_name(swap)).unwrap_or_default();
        let limit = choice.limit.and_then(|limit| limit.to_units(decimals).ok());
        let limit = limit.and_then(|rate| price::tokens_at(rate, order.side(), order.credit));
        choice.exchange.is_none_or(|exchange| exchange == order.exchange)
            && choice.token.is_none_or(|token| token == order.token)
            && limit.is_none_or(|limit| match order.side() {
                Side::Buy => order.tokens <= limit,
                Side::Sell => order.tokens >= limit,
            })
    }

    fn nonce(&self, id: &str) -> [u8; 16] {
        Digest(self.key.derive("tollgate/swap/nonce/1", id)).prefix()
    }
}

fn last_with(swaps: &[Swap], exchange: AccountId) -> Option<&Swap> {
    swaps.iter().rfind(|swap| swap.order.exchange == exchange && swap.stage.is_decided())
}

/// People paste the token's address where their own belongs, and tokens that are sent there are gone.
fn check_address(address: ChainAddress, token: ChainAddress) -> Result<(), SwapError> {
    let is_own = address != token && address != *CONTRACT;
    is_own.then_some(()).ok_or(SwapError::NotYourAddress(address))
}
