//! An exchange's page, metrics and JSON.

use axum::response::Html;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tollgate_protocol::Network;
use tollgate_swap::exchange::Status;
use tollgate_swap::{Decimal, Side, Stage};
use tollgate_web::page::{self, Tone, badge, exact, figure, html, section, table, text, tiles};

#[derive(Debug)]
struct Metrics(watch::Receiver<Status>);

pub fn routes(network: Network, status: watch::Receiver<Status>) -> Router {
    let mut metrics = Registry::with_prefix("tollgate_exchange");
    metrics.register_collector(Box::new(Metrics(status.clone())));
    let [for_page, for_json] = [status.clone(), status.clone()];
    let health = move || status.borrow().problem.clone().map_or(Ok(()), Err);
    Router::new()
        .route("/", get(async move || home(&network, &for_page.borrow())))
        .route("/v1/status", get(async move || Json(for_json.borrow().clone())))
        .merge(tollgate_web::common_routes(metrics, health))
}

fn home(network: &Network, status: &Status) -> Html<String> {
    let rows = status.swaps.iter().map(|swap| {
        let (tone, stage) = match swap.stage {
            Stage::AwaitingPayment | Stage::AwaitingLock => (Tone::Warning, "paying in"),
            Stage::Settling => (Tone::Warning, "settling"),
            Stage::Done => (Tone::Good, "done"),
            Stage::Returning => (Tone::Warning, "being undone"),
            Stage::Cancelled => (Tone::Warning, "called off"),
            Stage::Unknown => (Tone::Warning, "unknown"),
            Stage::Forfeited => (Tone::Bad, "forfeited"),
        };
        let verb = if swap.side == Side::Buy { "Sale of" } else { "Purchase of" };
        let verb = if swap.exchange == status.account { verb } else { "Another exchange's" };
        [
            page::id(swap.id),
            text(format_args!("{verb} {}", swap.credit)),
            text(format_args!("{} {}", swap.tokens, swap.symbol)),
            badge(tone, stage),
        ]
    });
    let price = |verb, price: Option<Decimal>| match price {
        Some(price) => text(format_args!("{verb} at {price} a GB")),
        None => text(format_args!("not {verb}")),
    };
    let body = html! {
        @if let Some(problem) = &status.problem { (page::notice(Tone::Bad, "Held up:", problem)) }
        @if let Some(offer) = &status.offer {
            (tiles([
                ("Credit", figure("credit", offer.credit, offer.credit.0), price("selling", offer.sells_at)),
                ("Budget", text(format_args!("{} {}", offer.budget, offer.symbol)), price("buying", offer.buys_at)),
                ("Swaps under way", exact("open_swaps", status.open_swaps as u64), text(format_args!("unpaid orders: {}", status.unpaid_orders))),
            ]))
        }
        (section("Funding", "Send credit to the account, and tokens and gas to the address.", html! {
            p { (page::account(status.account)) }
            p { code { (status.address) } }
        }))
        (section("Swaps", "The newest are first.", table(["Swap", "Credit", "Tokens", "State"], rows, "None yet.")))
    };
    let state = if status.problem.is_some() {
        badge(Tone::Bad, "held up")
    } else {
        badge(Tone::Good, "open")
    };
    page::page("exchange", network, state, body)
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let status = self.0.borrow();
        let offer = status.offer.iter();
        let credit = offer.map(|offer| ("credit", "The credit in its account", offer.credit.0));
        for (name, help, value) in credit.chain([
            ("healthy", "1 if its last round had no problem", status.problem.is_none().into()),
            ("open_swaps", "Swaps under way", status.open_swaps as u64),
            ("unpaid_orders", "Orders that nobody has paid for", status.unpaid_orders as u64),
        ]) {
            encoder
                .encode_descriptor(name, help, None, MetricType::Gauge)?
                .encode_gauge(&(value as f64))?;
        }
        Ok(())
    }
}
