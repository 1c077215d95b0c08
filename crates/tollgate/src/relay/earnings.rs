//! The part of a relay's owner's page on which she sells her earnings, or has them passed on.

use std::sync::Arc;

use anyhow::Context;
use axum::extract::rejection::JsonRejection;
use axum::extract::{RawQuery, State};
use axum::response::Html;
use axum::routing::{get, post};
use axum::{Form, Json, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tollgate_app::site::{Failure, gigabytes};
use tollgate_app::wallet::{describe_other_sale, describe_stage, describe_standing_order};
use tollgate_protocol::{AccountId, Amount};
use tollgate_swap::{Customer, Destination, Quote, Report, Sale, Stage, StandingOrder};
use tollgate_web::page::{self, Frame, Markup, Tone, html, section, table, text};

/// The running relay's, which is new after each restart.
pub type Current = watch::Receiver<Arc<Customer>>;

const OUTDATED: &str = "this form was sent before your last change, which stays. To use it all the same, press its button again.";

#[derive(Clone)]
struct Earnings {
    customer: Current,
    network: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Fields {
    /// Which button was pressed.
    action: String,
    /// New each time that the form is shown, so that a reload sells nothing more, and undoes nothing later.
    id: String,
    amount: String,
    account: String,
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

type Body<T> = Result<Json<T>, JsonRejection>;
type Answer<T> = Result<Json<T>, Failure>;

/// The caller must put them behind the page's key.
pub fn routes(customer: Current, network: String) -> Router {
    Router::new()
        .route("/earnings", get(show).post(act))
        .route("/v1/offers", get(offers))
        .route("/v1/swaps", get(swaps))
        .route("/v1/sell", post(sell))
        .route("/v1/pass-on", get(standing_order).post(pass_on))
        .with_state(Earnings { customer, network })
}

async fn offers(earnings: State<Earnings>) -> Answer<Vec<Quote>> {
    Ok(Json(earnings.customer().offers().await?))
}

async fn swaps(earnings: State<Earnings>) -> Answer<Vec<Report>> {
    Ok(Json(earnings.customer().swaps()?))
}

async fn sell(earnings: State<Earnings>, body: Body<Sell>) -> Answer<Report> {
    let Json(Sell { id, amount, sale, rpc }) = body?;
    Ok(Json(earnings.with_node(rpc.as_deref()).await?.sell(&id, amount, sale).await?))
}

async fn standing_order(earnings: State<Earnings>) -> Answer<PassOn> {
    Ok(Json(PassOn { standing_order: earnings.customer().standing_order()?, rpc: None }))
}

async fn pass_on(earnings: State<Earnings>, body: Body<PassOn>) -> Answer<PassOn> {
    let Json(asked) = body?;
    earnings
        .with_node(asked.rpc.as_deref())
        .await?
        .set_standing_order(asked.standing_order)
        .await?;
    standing_order(earnings).await
}

async fn show(earnings: State<Earnings>, RawQuery(query): RawQuery) -> Html<String> {
    earnings.render(query, &Fields::default(), html! {}).await
}

async fn act(
    earnings: State<Earnings>,
    RawQuery(query): RawQuery,
    Form(fields): Form<Fields>,
) -> Html<String> {
    let notice = match earnings.carry_out(&fields).await {
        Ok(done) => page::notice(Tone::Good, done, ""),
        Err(error) => page::notice(Tone::Bad, "That did not work:", format!("{error:#}")),
    };
    earnings.render(query, &fields, notice).await
}

impl Fields {
    /// The form for passing on, as this order would fill it.
    fn of(order: Option<&StandingOrder>) -> Self {
        match order {
            Some(StandingOrder { every, to: Destination::Account(account) }) => Self {
                amount: (every.0 as f64 / 1e9).to_string(),
                account: account.to_bech32m(),
                ..Self::default()
            },
            _ => Self { amount: "1".into(), ..Self::default() },
        }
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

impl Earnings {
    fn customer(&self) -> Arc<Customer> {
        self.customer.borrow().clone()
    }

    async fn with_node(&self, rpc: Option<&str>) -> anyhow::Result<Arc<Customer>> {
        let customer = self.customer();
        if let Some(url) = rpc.filter(|url| !url.is_empty()) {
            customer.use_node(url).await?;
        }
        Ok(customer)
    }

    async fn carry_out(&self, fields: &Fields) -> anyhow::Result<String> {
        let Fields { action, id, amount, account, rpc, token, min_price, to } = fields;
        let all = [action, id, amount, account, rpc, token, min_price, to].map(String::as_str);
        let is_outdated = !id.is_empty() && self.customer().is_outdated_form(&all).await?;
        let customer = self.with_node(Some(rpc.trim()).filter(|_| !is_outdated)).await?;
        let amount = gigabytes(&fields.amount);
        let order = match fields.action.as_str() {
            "sell" => return sell_now(&customer, id, is_outdated, amount?, fields.sale()?).await,
            "sell-always" => {
                Some(StandingOrder { every: amount?, to: Destination::Sale(fields.sale()?) })
            }
            "send-always" => {
                let account = fields.account.trim();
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
        let (saved, others) = if is_outdated {
            let has_node = rpc.trim().is_empty() || customer.uses_node(rpc.trim())?;
            anyhow::ensure!(has_node && customer.standing_order()? == order, OUTDATED);
            let saved = "Saved. This form was sent before, so nothing has changed.";
            (saved, customer.correct_standing_sales().await?)
        } else {
            ("Saved.", customer.set_standing_order(order).await?)
        };
        Ok(others.iter().fold(saved.into(), |text, sale| text + " " + &describe_other_sale(sale)))
    }

    async fn render(&self, query: Option<String>, fields: &Fields, notice: Markup) -> Html<String> {
        let customer = self.customer();
        let query = query.unwrap_or_default();
        let offers = customer.offers().await;
        let order = customer.standing_order();
        let saved = Fields::of(order.as_ref().ok().and_then(Option::as_ref));
        let (sale, pass_on) = match fields.action.as_str() {
            "send-always" | "keep" => (&Fields::default(), fields),
            _ => (fields, &saved),
        };
        let order = order.map_or_else(|error| error.to_string(), describe_standing_order);
        let gas = format!(
            "Each sale takes a little of the chain's coin, for gas, from {}.",
            customer.gas_address()
        );
        let body = html! {
            (notice)
            @if let Some(trouble) = customer.trouble() { (page::notice(Tone::Warning, "Just now,", trouble)) }
            (section("Buyers", "Anyone can list an offer, and copy a token's symbol.", offers.map_or_else(text, buyers)))
            (section("Sell", &gas, sale_form(sale)))
            (section("Pass on", &order, pass_on_form(pass_on)))
            (section("Your sales", "The newest are first.", customer.swaps().map_or_else(text, sales)))
            nav { a.button href={ "/?" (query) } { "Back" } a.button #refresh href={ "/earnings?" (query) } { "Refresh" } }
        };
        let frame = Frame {
            role: "relay",
            network: &self.network,
            language: "en",
            is_right_to_left: false,
            home: &format!("/?{query}"),
            status: None,
            offline: "",
            menu: html! {},
        };
        frame.around(body)
    }
}

/// The same amount with another address is a correction, unless the browser has only sent an old form again.
async fn sell_now(
    customer: &Customer,
    form: &str,
    is_outdated: bool,
    amount: Amount,
    sale: Sale,
) -> anyhow::Result<String> {
    // The Back button brings the same form, in which she may mend the address.
    let id = format!("{form} {}", sale.to);
    let mut others = Vec::new();
    if !customer.has_begun(&id)? {
        anyhow::ensure!(!is_outdated, OUTDATED);
        others = customer.correct_address(amount, sale).await?;
    }
    let told = Vec::from_iter(others.iter().map(describe_other_sale)).join(" ");
    if !others.is_empty() && others.iter().all(|other| other.stage != Stage::Returning) {
        anyhow::bail!("{told} To sell as much again, wait until it is done.");
    }
    let begun = customer.sell_by_form(&id, amount, sale).await.map(|report| {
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

fn sale_form(fields: &Fields) -> Markup {
    html! {
        form #sell method="post" {
            label { "Credit, in GB" input name="amount" value=(fields.amount) inputmode="decimal" required; }
            label { "The least to take for 1 GB" input name="min_price" value=(fields.min_price) required; }
            label { "The token's address, from its issuer" input name="token" value=(fields.token) required; }
            label { "Your own address, where the tokens go" input name="to" value=(fields.to) required; }
            label { "A node of that chain that you trust, if it is new" input name="rpc" value=(fields.rpc) placeholder="https://"; }
            input type="hidden" name="id" value=(Customer::new_id());
            button.main name="action" value="sell" { "Sell now" }
            button name="action" value="sell-always" { "Sell whenever there is this much" }
        }
    }
}

fn pass_on_form(fields: &Fields) -> Markup {
    html! {
        form #pass-on method="post" {
            label { "An account to send them to" input name="account" value=(fields.account) placeholder="tollgate1…"; }
            label { "Whenever they reach, in GB" input name="amount" value=(fields.amount) inputmode="decimal"; }
            input type="hidden" name="id" value=(Customer::new_id());
            button.main name="action" value="send-always" { "Send them on" }
            button name="action" value="keep" { "Keep them" }
        }
    }
}
