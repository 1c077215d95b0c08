//! How much the network is used, and from where.

use tollgate_web::page::{Markup, exact, html, section, table, text, tiles};

use super::{bytes, money, speed};
use crate::api::history::Totals;
use crate::usage::UsageTotals;

const COUNTRIES_SHOWN: usize = 50;

pub fn show(now: Option<&UsageTotals>, last: Option<&Totals>, blocked: usize) -> Markup {
    let mut figures = vec![match now {
        Some(now) => (
            "Traffic now",
            speed("user_traffic_bps", now.traffic_bps),
            html! { "on " (exact("relays_with_users", now.relays_with_users)) " relays" },
        ),
        None => ("Traffic now", text("Unknown"), text("until every relay has had time to report")),
    }];
    if let Some(last) = last {
        figures.push((
            "Carried",
            bytes("last_carried_bytes", last.carried),
            html! { "in the last epoch, which paid " (money("last_pay", last.pay)) },
        ));
        figures.push((
            "Idle relays",
            exact("idle_relays", last.idle as u64),
            html! { "of " (exact("scored_relays", last.scored as u64)) " with a score" },
        ));
    }
    figures.push((
        "Blocked relays",
        exact("blocked_relays", blocked as u64),
        text("by their own word"),
    ));
    let mut countries = Vec::from_iter(now.iter().flat_map(|now| &now.users));
    countries.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
    let rows = countries.into_iter().take(COUNTRIES_SHOWN);
    let rows = rows.map(|(country, count)| [text(country), exact("users", *count)]);
    let body = html! {
        (tiles(figures))
        @if now.is_some() {
            (table(["Country", "Users in the last epoch"], rows, "No relay with a GeoIP file has had users."))
        }
    };
    let hint = "Relays report their traffic and their users, and nothing checks that. Each rounds its users up to a \
                multiple of 8, and a user counts at each relay that she dials. /v1/usage has every country.";
    section("Users", hint, body)
}
