//! The part of a relay's owner's page on which she sells her earnings, or has them passed on.

use std::sync::Arc;

use anyhow::Context;
use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::response::Html;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tollgate_app::site::{Failure, gigabytes};
use tollgate_app::wallet::{describe_other_sale, describe_stage, describe_standing_order};
use tollgate_protocol::{AccountId, Amount};
use tollgate_swap::{Customer, Destination, Quote, Report, Sale, Stage, StandingOrder};
use tollgate_web::form::{self, Form, Shown};
use tollgate_web::page::{self, Markup, Tone, html, section, table, text};

use super::site::{Site, outcome};

/// The running relay's, which is new after each restart.
pub type Current = watch::Receiver<Arc<Customer>>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Fields {
    /// Which button was pressed.
    action: String,
    amount: String,
    account: String,
    /// It may have a key, and is needed only once.
    #[serde(skip_serializing)]
    rpc: String,
    token: String,
    min_price: String,
    to: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Sell {
    id: String,
    amount: Amount,
    sale: Sale,
    rpc: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PassOn {
    standing_order: Option<StandingOrder>,
    #[serde(skip_serializing)]
    rpc: Option<String>,
}

type Shared = State<Arc<Site>>;
type Body<T> = Result<Json<T>, JsonRejection>;
type Answer<T> = Result<Json<T>, Failure>;

/// The caller must put them behind the page's key.
pub fn routes() -> Router<Arc<Site>> {
    form::route::<Fields>()
        .route("/earnings", get(show))
        .route("/v1/offers", get(offers))
        .route("/v1/swaps", get(swaps))
        .route("/v1/sell", post(sell))
        .route("/v1/pass-on", get(standing_order).post(pass_on))
}

async fn offers(site: Shared) -> Answer<Vec<Quote>> {
    Ok(Json(site.customer().offers().await?))
}

async fn swaps(site: Shared) -> Answer<Vec<Report>> {
    Ok(Json(site.customer().swaps()?))
}

async fn sell(site: Shared, body: Body<Sell>) -> Answer<Report> {
    let Json(Sell { id, amount, sale, rpc }) = body?;
    Ok(Json(with_node(&site, rpc.as_deref()).await?.sell(&id, amount, sale).await?))
}

async fn standing_order(site: Shared) -> Answer<PassOn> {
    Ok(Json(PassOn { standing_order: site.customer().standing_order()?, rpc: None }))
}

async fn pass_on(site: Shared, body: Body<PassOn>) -> Answer<PassOn> {
    let Json(asked) = body?;
    with_node(&site, asked.rpc.as_deref()).await?.set_standing_order(asked.standing_order).await?;
    standing_order(site).await
}

impl Form for Fields {
    type Site = Site;
    /// What to tell the owner, and what she typed, which she may want for another sale.
    type Done = (String, Self);
    const ACTION: &str = "/earnings";

    fn settings(site: &Site) -> Option<String> {
        Some(site.customer().revision().to_string())
    }

    async fn carry_out(self, site: Arc<Site>, name: String) -> anyhow::Result<Self::Done> {
        Ok((self.act(&site, &name).await?, self))
    }
}

impl Fields {
    async fn act(&self, site: &Site, name: &str) -> anyhow::Result<String> {
        let customer = with_node(site, Some(self.rpc.trim())).await?;
        let amount = gigabytes(&self.amount);
        let order = match self.action.as_str() {
            "sell" => return sell_now(&customer, name, amount?, self.sale()?).await,
            "sell-always" => {
                Some(StandingOrder { every: amount?, to: Destination::Sale(self.sale()?) })
            }
            "send-always" => {
                let account = self.account.trim();
                anyhow::ensure!(
                    account.parse::<AccountId>().is_err(),
                    "give the `tollgate1…` form, which has a checksum"
                );
                Some(StandingOrder {
                    every: amount?,
                    to: Destination::Account(AccountId::parse(account)?),
                })
            }
            "keep" => None,
            _ => anyhow::bail!("no button was pressed"),
        };
        let others = customer.set_standing_order(order).await?;
        let told = others.iter().map(describe_other_sale);
        Ok(told.fold("Saved.".into(), |text, sale| text + " " + &sale))
    }

    /// The forms, as this order would fill them: the one for selling, and the one for passing on.
    fn of(order: Option<&StandingOrder>) -> (Self, Self) {
        let mut sale = Self::default();
        let mut pass_on = Self { amount: "1".into(), ..Self::default() };
        let Some(StandingOrder { every, to }) = order else { return (sale, pass_on) };
        let amount = (every.0 as f64 / 1e9).to_string();
        match to {
            Destination::Account(account) => {
                pass_on = Self { amount, account: account.to_bech32m(), ..pass_on };
            }
            Destination::Sale(Sale { token, min_price, to, .. }) => {
                let [token, min_price, to] =
                    [token.to_string(), min_price.to_string(), to.to_string()];
                sale = Self { amount, token, min_price, to, ..sale };
            }
        }
        (sale, pass_on)
    }

    fn sale(&self) -> anyhow::Result<Sale> {
        Ok(Sale {
            token: self.token.trim().parse().context("the token")?,
            min_price: self.min_price.trim().parse()?,
            to: self.to.trim().parse().context("your address")?,
            exchange: None,
        })
    }
}

async fn with_node(site: &Site, rpc: Option<&str>) -> anyhow::Result<Arc<Customer>> {
    let customer = site.customer();
    if let Some(url) = rpc.filter(|url| !url.is_empty()) {
        customer.use_node(url).await?;
    }
    Ok(customer)
}

async fn show(site: Shared, mut form: Shown<Fields>) -> Html<String> {
    let customer = site.customer();
    let offers = customer.offers().await;
    let order = customer.standing_order();
    let (mut sale, mut pass_on) = Fields::of(order.as_ref().ok().and_then(Option::as_ref));
    match form.typed.take().or(form.done().map(|(_, typed)| typed.clone())) {
        Some(typed) if typed.action.starts_with("sell") => sale = typed,
        Some(typed) => pass_on = typed,
        None => {}
    }
    let order = order.map_or_else(|error| error.to_string(), describe_standing_order);
    let gas = format!(
        "Each sale takes a little of the chain's coin, for gas, from {}.",
        customer.gas_address()
    );
    site.page(html! {
        @if let Some((told, _)) = form.done() { (page::notice(Tone::Good, told, "")) }
        (outcome(&form))
        @if let Some(trouble) = customer.trouble() { (page::notice(Tone::Warning, "Just now,", trouble)) }
        (section("Buyers", "Anyone can list an offer, and copy a token's symbol.", offers.map_or_else(text, buyers)))
        (section("Sell", &gas, html! { div #sell { (form.around(sale_fields(&sale))) } }))
        (section("Pass on", &order, html! { div #pass-on { (form.around(pass_on_fields(&pass_on))) } }))
        (section("Your sales", "The newest are first.", customer.swaps().map_or_else(text, sales)))
        nav { a.button href=(site.link("/")) { "Back" } a.button #refresh href=(site.link("/earnings")) { "Refresh" } }
    })
}

/// The same amount with another address is a correction.
async fn sell_now(
    customer: &Customer,
    id: &str,
    amount: Amount,
    sale: Sale,
) -> anyhow::Result<String> {
    let mut others = Vec::new();
    if !customer.has_begun(id)? {
        others = customer.correct_address(amount, sale).await?;
    }
    let told = Vec::from_iter(others.iter().map(describe_other_sale)).join(" ");
    let equal = Vec::from_iter(others.iter().filter(|other| other.credit == amount));
    if !equal.is_empty() && equal.iter().all(|other| other.stage != Stage::Returning) {
        anyhow::bail!(
            "No new sale has begun. {told} To sell as much again, wait until it has ended."
        );
    }
    let begun = customer.sell_by_form(id, amount, sale).await.map(|report| {
        match report.stage.is_decided() {
            true => describe_stage(&report),
            false => "The sale has begun. Keep the relay running.".into(),
        }
    });
    if others.is_empty() {
        return Ok(begun?);
    }
    let begun = begun.with_context(|| format!("{told} No new one has begun"))?;
    Ok(format!("{begun} {told}"))
}

fn buyers(offers: Vec<Quote>) -> Markup {
    let row = |quote: &Quote| {
        Some([
            html! { (quote.name) " " (page::id(quote.exchange)) },
            text(format_args!("{} {}", quote.buys_at?, quote.symbol)),
            html! { (page::id(quote.token)) " on chain " (quote.chain) },
            text(format_args!("{} to {}", quote.least, quote.most)),
        ])
    };
    table(
        ["Exchange", "Pays for 1 GB", "Token", "Takes"],
        offers.iter().filter_map(row),
        "Nobody is buying just now.",
    )
}

fn sales(swaps: Vec<Report>) -> Markup {
    const SHOWN: usize = 20;
    let row = |swap: &Report| {
        let tokens = text(format_args!("{} {}", swap.tokens, swap.symbol));
        [
            text(swap.credit),
            tokens,
            html! { span.stage { (describe_stage(swap)) } },
            page::id(swap.id),
        ]
    };
    table(
        ["Credit", "Tokens", "State", "Swap"],
        swaps.iter().rev().take(SHOWN).map(row),
        "None yet.",
    )
}

fn sale_fields(fields: &Fields) -> Markup {
    html! {
        label { "Credit, in GB" input name="amount" value=(fields.amount) inputmode="decimal" required; }
        label { "The least to take for 1 GB" input name="min_price" value=(fields.min_price) required; }
        label { "The token's address, from its issuer" input name="token" value=(fields.token) required; }
        label { "Your own address, where the tokens go" input name="to" value=(fields.to) required; }
        label { "A node of that chain that you trust, if it is new" input name="rpc" value=(fields.rpc) placeholder="https://"; }
        button.main name="action" value="sell" { "Sell now" }
        button name="action" value="sell-always" { "Sell whenever there is this much" }
    }
}

fn pass_on_fields(fields: &Fields) -> Markup {
    html! {
        label { "An account to send them to" input name="account" value=(fields.account) placeholder="tollgate1…"; }
        label { "Whenever they reach, in GB" input name="amount" value=(fields.amount) inputmode="decimal"; }
        button.main name="action" value="send-always" { "Send them on" }
        button name="action" value="keep" { "Keep them" }
    }
}
