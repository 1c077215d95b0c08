//! One epoch's payouts, and one relay's part in it.

use axum::extract::{Path, Query, State};
use axum::response::Response;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Epoch, Measurement, Payout, ProbeStatus, ProberId, Rate, RelayId};
use tollgate_web::chart::{Series, chart};
use tollgate_web::page::{self, Markup, Tone, exact, html, section, table, text, tiles};

use super::{bytes, frame_or_excuse, money, score, speed};
use crate::api::history::Totals;
use crate::api::json::Selection;
use crate::api::state::ApiState;
use crate::storage::epoch::Settled;

const PAGE_ROWS: usize = 50;

pub async fn payouts(
    api: State<ApiState>,
    Path(epoch): Path<Epoch>,
    Query(selection): Query<Selection>,
) -> Response {
    let validator = &api.validator;
    let settled = validator.if_settled(epoch, validator.archive.get(epoch)).await;
    let is_newest = validator.archive.newest() == Some(epoch);
    let body = |it: &Settled| html! { (heading(it, is_newest)) (rows(it, &selection)) };
    frame_or_excuse(validator, settled.map(|settled| body(&settled)))
}

pub async fn relay(api: State<ApiState>, Path((epoch, relay)): Path<(Epoch, RelayId)>) -> Response {
    let validator = &api.validator;
    let settled = validator.if_settled(epoch, validator.archive.get(epoch)).await;
    let is_newest = validator.archive.newest() == Some(epoch);
    let body = settled.and_then(|settled| {
        let id = relay.to_string();
let paid = settled.payouts.search(&id).first();
let probed = settled.probes.search(&id).first();
        (paid.is_some() || probed.is_some()).then_some(()).ok_or(RpcError::NotFound)?;
        Ok(html! {
            section {
                h2 { "Relay " (page::id(relay)) " in " a href=(format!("/epochs/{epoch}")) { "epoch " (epoch) } }
                p.hint { code { (relay) } }
                (neighbours(epoch, is_newest, &format!("/relays/{relay}")))
            }
            @if let Some(payout) = paid { (statement(payout)) }
            @if let Some(measurement) = probed { (committee(measurement)) }
        })
    });
    frame_or_excuse(validator, body)
}

fn heading(settled: &Settled, is_newest: bool) -> Markup {
    let summary = settled.summary.unverified();
    let totals = Totals::of(settled.payouts.rows());
    html! {
        section {
            h2 { "Epoch " (summary.epoch) }
            p.hint {
                "It lasted " (summary.end_ms.ms_since(summary.start_ms) / 1000) " s, and is final. "
                code { "tollgate verify" } " checks its root, " (page::id(summary.root()))
                ", without trusting this page."
            }
            (neighbours(summary.epoch, is_newest, ""))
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
    let row = |it: &Payout| {
        [
            html! { a href=(format!("/epochs/{epoch}/relays/{}", it.relay)) { (page::id(it.relay)) } },
            score(it.capacity_bps),
            bytes("signed_bytes", it.signed_bytes),
            bytes("probe_bytes", it.probe_bytes),
            bytes("paid_bytes", it.paid_bytes),
            bytes("held_bytes", it.held_bytes),
            money("amount", it.amount),
        ]
    };
    let headings = ["Relay", "Score", "Signed", "Probes", "Paid", "Held", "Earned"];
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

fn statement(it: &Payout) -> Markup {
    let accounted = it.probe_bytes + it.paid_bytes + it.burned_bytes + it.held_bytes;
    let lines = [
        (
            "held_before_bytes",
            "Held from earlier epochs",
            accounted.saturating_sub(it.signed_bytes).0,
        ),
        ("signed_bytes", "+ Newly signed", it.signed_bytes.0),
        ("probe_bytes", "− Probes", it.probe_bytes.0),
        ("burned_bytes", "− Held too long", it.burned_bytes.0),
        ("held_bytes", "− Still held", it.held_bytes.0),
        ("paid_bytes", "= Paid", it.paid_bytes.0),
        ("fee", "− The network's fee", it.fee.0),
        ("amount", "= Earned", it.amount.0),
        ("returned_bytes", "Earlier bytes taken back as probes", it.returned_bytes.0),
    ];
    let lines = lines.map(|(name, label, value)| [text(label), exact(name, value)]);
    let hint = format!("One byte earns one unit. {} of cap is left over.", it.spare_cap_bytes);
    section("Statement", &hint, table(["", "Bytes"], lines, ""))
}

fn committee(it: &Measurement) -> Markup {
    let report = |prober: &ProberId| it.reports.iter().find(|report| report.prober == *prober);
    let labels: Vec<_> = it.committee.iter().map(|prober| format!("prober {prober:.8}")).collect();
    let series = [
        Series::bars(
            "report",
            it.committee.iter().map(|prober| report(prober).map_or(0, |it| it.bps.0)),
        ),
        Series::line("score", it.committee.iter().map(|_| it.capacity_bps.map(|it| it.0))),
    ];
    let row = |prober: &ProberId| match report(prober) {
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
    let tone = if it.capacity_bps.is_some() { Tone::Good } else { Tone::Warning };
    let body = html! {
        p { "Score " (score(it.capacity_bps)) ", of a claim of " (speed("claim_bps", it.claim_bps)) "." }
        p { "Its last long pulls sustained " (speed("sustained_bps", it.sustained_bps)) "." }
        (page::notice(tone, it.explanation(), it.remedy()))
        (chart(&labels, &series, |rate| Rate(rate).to_string()))
        (table(["Prober", "Short probe", "Long pull", "Remark"], it.committee.iter().map(row), "No prober was drawn."))
    };
    section("Committee", "Each prober measured the whole link, at a time that only it knew.", body)
}
