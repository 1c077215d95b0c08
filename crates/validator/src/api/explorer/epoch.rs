//! One epoch's payouts, and one relay's part in it.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::response::Response;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Epoch, Measurement, Payout, ProbeStatus, ProberId, Rate, RelayId};
use tollgate_web::chart::{Series, chart};
use tollgate_web::page::{self, Markup, Tone, exact, html, section, table, text, tiles};

use super::{bad_address, bytes, frame_or_excuse, money, score, speed};
use crate::api::history::Totals;
use crate::api::state::ApiState;
use crate::api::tables::Selection;
use crate::storage::epoch::Settled;

const PAGE_ROWS: usize = 50;

pub async fn payouts(
    api: State<ApiState>,
    epoch: Result<Path<Epoch>, PathRejection>,
    selection: Result<Query<Selection>, QueryRejection>,
) -> Response {
    let validator = &api.validator;
    let (Ok(Path(epoch)), Ok(Query(selection))) = (epoch, selection) else {
        return bad_address(validator);
    };
    let settled = validator.if_settled(epoch, validator.archive.get(epoch)).await;
    let is_newest = validator.archive.newest() == Some(epoch);
    let body =
        |settled: &Settled| html! { (heading(settled, is_newest)) (rows(settled, &selection)) };
    frame_or_excuse(validator, settled.map(|settled| body(&settled)))
}

pub async fn relay(
    api: State<ApiState>,
    path: Result<Path<(Epoch, RelayId)>, PathRejection>,
) -> Response {
    let validator = &api.validator;
    let Ok(Path((epoch, relay))) = path else { return bad_address(validator) };
    let settled = validator.if_settled(epoch, validator.archive.get(epoch)).await;
    let is_newest = validator.archive.newest() == Some(epoch);
    // The last census stays in the rows until it expires, though nobody is dealt by it.
    let is_census_off = is_newest
        && validator.read_ledger(|ledger| ledger.governance().in_force().policy.census).await
            == Ok(false);
    let body = settled.and_then(|settled| {
        let id = relay.to_string();
        let paid = settled.payouts.search(&id).first();
        let probed = settled.probes.search(&id).first();
        if paid.is_none() && probed.is_none() {
            return Err(RpcError::NotFound);
        }
        Ok(html! {
            section {
                h2 { "Relay " (page::id(relay)) " in " a href=(format!("/epochs/{epoch}")) { "epoch " (epoch) } }
                p.hint { "It ended on " (page::time(settled.summary.unverified().end_ms)) "." br; code { (relay) } }
                (neighbours(epoch, is_newest, &format!("/relays/{relay}")))
            }
            @if let Some(payout) = paid { (statement(payout)) }
            @if let Some(measurement) = probed { (committee(measurement, paid.and_then(|payout| payout.dealt_bps), is_census_off)) }
        })
    });
    frame_or_excuse(validator, body)
}

fn heading(settled: &Settled, is_newest: bool) -> Markup {
    let summary = settled.summary.unverified();
    let totals = Totals::of(settled);
    html! {
        section {
            h2 { "Epoch " (summary.epoch) }
            p.hint {
                "It ended on " (page::time(summary.end_ms)) " after " (summary.end_ms.ms_since(summary.start_ms) / 1000) " s, and is final. "
                code { "tollgate verify" } " checks its root, " (page::id(summary.root()))
                ", without trusting this page."
            }
            (neighbours(summary.epoch, is_newest, ""))
        }
        @if let Some(void) = settled.probes.rows().first().and_then(|row| row.census.status.void) {
            (page::notice(Tone::Warning, format_args!("The census of epoch {} was void.", void.epoch), format_args!("It cut nobody, since {}.", void.cause)))
        }
        (tiles([
            ("Signed", bytes("total_signed_bytes", totals.signed), html! { (totals.probes) " of it probes" }),
            ("Paid", bytes("total_paid_bytes", totals.paid), html! { (totals.fees) " in fees" }),
            ("Held", bytes("total_held_bytes", totals.held), text("waiting for cap")),
            ("Scored", exact("scored", totals.scored as u64), html! { "of " (totals.relays) " relays" }),
        ]))
    }
}

fn neighbours(epoch: Epoch, is_newest: bool, rest: &str) -> Markup {
    html! {
        nav {
            @if let Some(earlier) = epoch.previous() {
                a href=(format!("/epochs/{earlier}{rest}")) { "← Epoch " (earlier) }
            }
            @if !is_newest {
                a href=(format!("/epochs/{}{rest}", epoch.next())) { "Epoch " (epoch.next()) " →" }
            }
        }
    }
}

fn rows(settled: &Settled, Selection { relay, offset, .. }: &Selection) -> Markup {
    let epoch = settled.epoch();
    let found = settled.payouts.search(relay);
    let start = found.len().min(*offset);
    let end = found.len().min(start + PAGE_ROWS);
    let row = |row: &Payout| {
        [
            html! { a href=(format!("/epochs/{epoch}/relays/{}", row.relay)) { (page::id(row.relay)) } },
            score(row.capacity_bps),
            html! { @if let Some(dealt) = row.dealt_bps { (speed("dealt_bps", dealt)) } },
            bytes("signed_bytes", row.signed_bytes),
            bytes("probe_bytes", row.probe_bytes),
            bytes("paid_bytes", row.paid_bytes),
            bytes("held_bytes", row.held_bytes),
            money("amount", row.amount),
        ]
    };
    let headings = ["Relay", "Score", "Dealt by", "Signed", "Probes", "Paid", "Held", "Earned"];
    let from = |offset| format!("?relay={}&offset={offset}", relay.trim());
    let body = html! {
        form {
            input name="relay" value=(relay) placeholder="The start of a relay's id" aria-label="Relay";
            button { "Find" }
        }
        (table(headings, found[start..end].iter().map(row), "No relay matches."))
        @if found.len() > PAGE_ROWS {
            nav {
                @if start > 0 { a href=(from(start.saturating_sub(PAGE_ROWS))) { "← Previous" } }
                span { (start + 1) " to " (end) " of " (found.len()) }
                @if end < found.len() { a href=(from(end)) { "Next →" } }
            }
        }
    };
    section("Payouts", "Open a relay to see its statement and its committee's reports.", body)
}

fn statement(row: &Payout) -> Markup {
    let accounted = row.probe_bytes + row.paid_bytes + row.burned_bytes + row.held_bytes;
    let lines = [
        (
            "held_before_bytes",
            "Held from earlier epochs",
            accounted.saturating_sub(row.signed_bytes).0,
        ),
        ("signed_bytes", "+ Newly signed", row.signed_bytes.0),
        ("probe_bytes", "− Probes", row.probe_bytes.0),
        ("burned_bytes", "− Held too long", row.burned_bytes.0),
        ("held_bytes", "− Still held", row.held_bytes.0),
        ("paid_bytes", "= Paid", row.paid_bytes.0),
        ("fee", "− The network's fee", row.fee.0),
        ("amount", "= Earned", row.amount.0),
        ("returned_bytes", "Earlier bytes taken back as probes", row.returned_bytes.0),
    ];
    let lines = lines.map(|(name, label, value)| [text(label), exact(name, value)]);
    let hint = format!("One byte earns one unit. {} of cap is left over.", row.spare_cap_bytes);
    section("Statement", &hint, table(["", "Bytes"], lines, ""))
}

fn committee(row: &Measurement, dealt_bps: Option<Rate>, is_census_off: bool) -> Markup {
    let mut census = row.census.clone();
    census.status.in_force.take_if(|_| is_census_off);
    let report = |prober: &ProberId| row.reports.iter().find(|report| report.prober == *prober);
    let labels: Vec<_> = row.committee.iter().map(|prober| format!("prober {prober:.8}")).collect();
    let series = [
        Series::bars(
            "report",
            row.committee.iter().map(|prober| report(prober).map_or(0, |report| report.bps.0)),
        ),
        Series::line("score", row.committee.iter().map(|_| row.capacity_bps.map(|score| score.0))),
    ];
    let prober_row = |prober: &ProberId| match report(prober) {
        None => [page::id(prober), text(""), text(""), text("no report")],
        Some(report) => [
            page::id(prober),
            speed("bps", report.bps),
            html! { @if let Some(pull) = report.pull_bps { (speed("pull_bps", pull)) } },
            text(if report.status == ProbeStatus::Measured {
                ""
            } else {
                report.status.explanation()
            }),
        ],
    };
    let tone = if row.capacity_bps.is_some() { Tone::Good } else { Tone::Warning };
    let body = html! {
        p { "Score " (score(row.capacity_bps)) ", of a claim of " (speed("claim_bps", row.claim_bps)) "." }
        p { "Its last long pulls sustained " (speed("sustained_bps", row.sustained_bps)) "." }
        (page::notice(tone, row.explanation(), row.remedy()))
        p { (census.explanation(row.capacity_bps, dealt_bps)) }
        (chart(&labels, &series, |rate| Rate(rate).to_string()))
        (table(["Prober", "Short probe", "Long pull", "Remark"], row.committee.iter().map(prober_row), "No prober was drawn."))
    };
    section("Committee", "Each prober measured the whole link, at a time that only it knew.", body)
}
