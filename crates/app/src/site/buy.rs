//! The page on which the owner buys credit.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Html;
use serde::Deserialize;
use tollgate_protocol::AccountId;
use tollgate_swap::{Choice, Quote, Report, Side, Stage};
use tollgate_web::form::{Form, Shown};
use tollgate_web::page::{self, Markup, Tone, badge, html, section};

use super::actions::gigabytes;
use super::failure;
use super::state::{Running, Site};
use super::visitor::{Owner, Visitor};

const PURCHASES_SHOWN: usize = 10;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Fields {
    exchange: Option<AccountId>,
    amount: String,
    refund_to: String,
}

impl Form for Fields {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/buy";
    const NEXT: Option<&str> = Some("/purchases");

    fn settings(_: &Site) -> Option<String> {
        None
    }

    async fn carry_out(self, site: Arc<Site>, name: String) -> anyhow::Result<()> {
        let amount = gigabytes(&self.amount)?;
        let refund_to = self.refund_to.trim().parse()?;
        let choice = Choice { exchange: self.exchange, ..Choice::default() };
        site.service.customer()?.buy(&name, amount, refund_to, choice).await?;
        Ok(())
    }
}

/// It keeps itself current.
pub async fn purchases(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
) -> Html<String> {
    let swaps = site.service.customer().and_then(|customer| Ok(customer.swaps()?));
    let purchases = swaps.iter().flatten().rev().filter(|swap| swap.side == Side::Buy);
    let trouble = site.service.customer().ok().and_then(|customer| customer.trouble());
    let body = html! {
        @if let Err(error) = &swaps { (failure::notice(&visitor, error)) }
        @if let Some(trouble) = trouble { p.hint #trouble dir="ltr" lang="en" { (trouble) } }
        @for report in purchases.clone().take(PURCHASES_SHOWN) { (purchase(&visitor, report)) }
        (links(&visitor, "/buy", "buy-title"))
    };
    let status = purchases.map(|report| stage(&visitor, report.stage)).next().unwrap_or_default();
    visitor.page(&client.wallet().network().genesis().name, Some(status), body)
}

pub async fn page(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
    mut form: Shown<Fields>,
) -> Html<String> {
    let visitor = &visitor;
    let fields = form.typed.take().unwrap_or_default();
    let offers = async { anyhow::Ok(site.service.customer()?.offers().await?) }.await;
    let sellers = Vec::from_iter(offers.iter().flatten().filter(|quote| quote.sells_at.is_some()));
    let chosen = fields.exchange.or(sellers.first().map(|quote| quote.exchange));
    let order = form.around(html! {
        @for quote in &sellers { (choice(visitor, quote, chosen == Some(quote.exchange))) }
        label {
            (visitor.text("buy-amount"))
            input name="amount" value=(fields.amount) inputmode="decimal" dir="ltr" required;
        }
        label {
            (visitor.text("buy-refund-to"))
            input name="refund_to" value=(fields.refund_to) placeholder="0x…" dir="ltr" spellcheck="false" required;
        }
        button.main { (visitor.text("buy-button")) }
    });
    let body = html! {
        (failure::outcome(visitor, &form))
        @if let (Err(error), None) = (&offers, &form.outcome) { (failure::notice(visitor, error)) }
        (section(&visitor.text("buy-title"), &visitor.text("buy-hint"), html! {
            @if !sellers.is_empty() { (order) } @else if offers.is_ok() { p.empty { (visitor.text("buy-no-sellers")) } }
        }))
        (links(visitor, "/purchases", "purchases-title"))
    };
    visitor.page(&client.wallet().network().genesis().name, None, body)
}

fn choice(visitor: &Visitor, quote: &Quote, is_chosen: bool) -> Markup {
    let price = quote.sells_at.map(|price| format!("{price} {}", quote.symbol)).unwrap_or_default();
    let most = quote.most.min(quote.credit);
    let values = [
        ("price", &price as _),
        ("chain", &quote.chain as _),
        ("least", &quote.least as _),
        ("most", &most as _),
    ];
    html! {
        label.choice {
            input type="radio" name="exchange" value=(quote.exchange) checked[is_chosen];
            span {
                strong { bdi { (quote.name) } } " " (page::id(quote.exchange)) br;
                (visitor.format("buy-offer", &values))
            }
        }
    }
}

fn purchase(visitor: &Visitor, report: &Report) -> Markup {
    let price = format!("{} {}", report.tokens, report.symbol);
    let title = visitor.format("purchase-title", &[("credit", &report.credit), ("price", &price)]);
    html! {
        section {
            h2 { (title) " " (stage(visitor, report.stage)) }
            @if report.stage == Stage::AwaitingPayment {
                p { (visitor.format("purchase-pay", &[("price", &price), ("chain", &report.chain)])) " " (page::time(report.pay_by_ms)) }
                (visitor.copyable(&format!("vault-{:.8}", report.id), "purchase-vault", report.vault))
                p.hint { (visitor.text("purchase-token")) " " code dir="ltr" { (report.token) } }
            }
            @if report.stage == Stage::AwaitingLock {
                p { (visitor.text("purchase-do-not-pay")) " " (page::time(report.deadline_ms)) }
            }
            @if let Some(refund) = &report.refund {
                @match report.stage {
                    Stage::Done => p.hint { (visitor.text("purchase-extra")) },
                    Stage::Unknown => p { (visitor.text("purchase-look")) " " code dir="ltr" { (report.vault) } },
                    _ => p { (visitor.text("purchase-refund")) " " (page::time(report.deadline_ms)) },
                }
                details id=(format!("refund-{:.8}", report.id)) {
                    summary { (visitor.text("purchase-by-hand")) }
                    (visitor.copyable(&format!("to-{:.8}", report.id), "purchase-contract", refund.to))
                    (visitor.copyable(&format!("data-{:.8}", report.id), "purchase-data", &refund.data))
                }
            }
        }
    }
}

fn stage(visitor: &Visitor, stage: Stage) -> Markup {
    let (tone, word) = match stage {
        Stage::AwaitingPayment => (Tone::Warning, "purchase-unpaid"),
        Stage::AwaitingLock => (Tone::Warning, "purchase-waiting"),
        Stage::Unknown => (Tone::Warning, "purchase-unknown"),
        Stage::Settling => (Tone::Warning, "purchase-settling"),
        Stage::Done => (Tone::Good, "purchase-done"),
        Stage::Returning | Stage::Cancelled => (Tone::Bad, "purchase-off"),
        Stage::Forfeited => (Tone::Bad, "failed"),
    };
    badge(tone, visitor.text(word))
}

fn links(visitor: &Visitor, path: &str, title: &str) -> Markup {
    html! {
        nav {
            a.button href=(visitor.link("/")) { (visitor.text("back")) }
            a.button href=(visitor.link(path)) { (visitor.text(title)) }
        }
    }
}
