//! The relay's page.

use std::sync::Weak;

use axum::response::Html;
use tollgate_protocol::{Amount, ByteCount, Measurement, Payout, ProbeStatus, Rate, Timestamp};
use tollgate_web::chart::{Series, chart, time_chart};
use tollgate_web::page::{self, Markup, Tone, html};

use crate::overview::Sources;
use crate::{EpochRecord, Overview, Statement};

const CHARTED_EPOCHS: usize = 48;
const LISTED_EPOCHS: usize = 12;

/// Draws a relay's state and earnings into its owner's page. It does not keep the relay alive.
#[derive(Clone, Default)]
pub struct Dashboard(pub(crate) Weak<Sources>);

impl Dashboard {
    /// The state and main figures, then `controls`, then the charts and tables.
    pub fn around(&self, controls: Markup) -> Markup {
        let Some(relay) = self.0.upgrade() else {
            return html! { p.empty { "The relay is restarting." } (controls) };
        };
        let (status, body) = status_and_body(&relay, controls);
        html! { p { (status) } (body) }
    }
}

pub(super) fn render(relay: &Sources) -> Html<String> {
    let hint = html! {
        p.hint { "For this page with its controls, open the link that " code { "tollgate relay status" } " prints." }
    };
    let (status, body) = status_and_body(relay, hint);
    page::page("relay", relay.uplink.network(), status, body)
}

fn status_and_body(relay: &Sources, controls: Markup) -> (Markup, Markup) {
    let overview = Overview::of(relay);
    let epochs: Vec<_> = {
        let accounts = relay.earnings.accounts.lock();
        let older = accounts.epochs().len().saturating_sub(CHARTED_EPOCHS);
        accounts.epochs().iter().skip(older).cloned().collect()
    };
    let status = match (overview.notices.first(), overview.listed) {
        (Some(notice), _) if notice.is_fault => page::badge(Tone::Bad, "needs attention"),
        (_, false) => page::badge(Tone::Warning, "joining"),
        _ if relay.status.borrow().drain_reason.is_some() => page::badge(Tone::Warning, "resting"),
        _ => {
            page::badge(Tone::Good, if overview.exit { "relaying, as an exit" } else { "relaying" })
        }
    };
    let mut newest_first = overview.latest.iter().chain(epochs.iter().rev());
    let measured = newest_first.find_map(|record| Some((record, record.measurement.as_ref()?)));
    let body = html! {
        div {
            @for notice in &overview.notices {
                @let tone = if notice.is_fault { Tone::Bad } else { Tone::Warning };
                (page::notice(tone, &notice.what, &notice.advice))
            }
        }
        (tiles(&overview))
        (controls)
        (page::section("Traffic", "Payload in both directions over the last two minutes, with probes, which earn nothing.", traffic(&overview)))
        (page::section("Earnings", "What was paid in each epoch, before the network's fee. Probes earn nothing.", earnings(&epochs)))
        (page::section("Claim and score", "The score caps the pay. It is what a committee of probers measured, and never more than the claim.", scores(&epochs)))
        @if let Some((record, measurement)) = measured {
            @let explanation = format!("{} {} {} {}", measurement.explanation(), measurement.remedy(), measurement.pull_summary(), measurement.census.explanation(measurement.capacity_bps, record.payout.and_then(|row| row.dealt_bps)));
            (page::section("The last measurement", &explanation, html! {
                p.hint { "Epoch " (record.epoch) ", which ended on " (page::time(record.end_ms)) "." }
                (reports(measurement))
            }))
        }
        (page::section("Statement", "Where every byte has got to. One unit of money buys one byte.", match knows_pay(&overview) {
            true => statement(&overview.statement),
            false => html! { p.empty { "It is not known until the ledger has answered." } },
        }))
        (page::section("Recent epochs", "Each row was checked against the network's certificate.", recent(&epochs)))
        p.hint { "This relay's id is " (page::id(overview.id)) ", and its account is " (page::account(overview.id.account())) "." @if let Some(reachability) = overview.reachability { " Users reach it " (reachability) "." } }
    };
    (status, body)
}

/// A relay with no record may be new, or may have lost its disk. Only the ledger can tell.
fn knows_pay(overview: &Overview) -> bool {
    overview.latest.is_some() || !overview.stake_unknown
}

fn tiles(overview: &Overview) -> Markup {
    let Statement { kept: earned, held_bytes, .. } = overview.statement;
    let speed = overview.traffic_bps.last().copied().unwrap_or_default();
    // Until an epoch settles nobody knows which of its bytes were probes, so none is shown as pay.
    let score = match overview.score_bps {
        Some(score) => page::figure("score_bps", score, score.0),
        None => page::text("none"),
    };
    let earned = page::figure("earned", earned, earned.0);
    let earned = ("Earned", earned, html! { "and " (held_bytes) " held for later" });
    let score = ("Score", score, html! { "of " (overview.claim_bps) " claimed" });
    let [earned, score] = [earned, score]
        .map(|tile| if knows_pay(overview) { tile } else { page::unknown_tile(tile.0) });
    page::tiles([
        earned,
        (
            "Carrying",
            page::text(speed),
            html! { "users: " (overview.clients) ", streams: " (overview.streams) },
        ),
        score,
        (
            "This month, with overhead",
            page::text(overview.month_bytes),
            html! { (overview.stake_in_words()) " at stake" },
        ),
    ])
}

fn traffic(overview: &Overview) -> Markup {
    let ago = |seconds| if seconds == 0 { "now".into() } else { format!("{seconds} s ago") };
    let labels: Vec<_> = (0..overview.traffic_bps.len()).rev().map(ago).collect();
    let speeds = Series::bars("carried", overview.traffic_bps.iter().map(|speed| speed.0));
    chart(&labels, &[speeds], |value| Rate(value).to_string())
}

fn earnings(epochs: &[EpochRecord]) -> Markup {
    let bytes = |part: fn(Payout) -> ByteCount| {
        epochs.iter().map(move |record| record.payout.map_or(0, |row| part(row).0))
    };
    let held = Series::line("held", bytes(|row| row.held_bytes).map(Some));
    let series = [Series::bars("paid", bytes(|row| row.paid_bytes)), held];
    time_chart(&ends(epochs), &series, |value| Amount(value).to_string())
}

fn scores(epochs: &[EpochRecord]) -> Markup {
    let scores = epochs
        .iter()
        .map(|record| record.payout.and_then(|row| row.capacity_bps).unwrap_or_default().0);
    let claims = epochs.iter().map(|record| Some(record.measurement.as_ref()?.claim_bps.0));
    let series = [Series::bars("score", scores), Series::line("claim", claims)];
    time_chart(&ends(epochs), &series, |value| Rate(value).to_string())
}

fn ends(epochs: &[EpochRecord]) -> Vec<Timestamp> {
    epochs.iter().map(|record| record.end_ms).collect()
}

fn reports(measurement: &Measurement) -> Markup {
    let rows = measurement.committee.iter().map(|prober| {
        let Some(report) = measurement.reports.iter().find(|report| report.prober == *prober)
        else {
            return [page::id(prober), html! {}, html! {}, page::text("no report")];
        };
        let status = match report.status {
            ProbeStatus::Measured | ProbeStatus::ProberLimited => {
                page::text(report.status.explanation())
            }
            failure => page::badge(Tone::Bad, failure.explanation()),
        };
        let pull = html! { @if let Some(pull) = report.pull_bps { (pull) } };
        [page::id(prober), page::figure("vote_bps", report.bps, report.bps.0), pull, status]
    });
    page::table(["Prober", "Short probe", "Long pull", "Status"], rows, "No committee was drawn.")
}

fn statement(statement: &Statement) -> Markup {
    let rows = statement.lines().into_iter().map(|line| {
        let label = format!("{} {}", line.sign, line.label);
        let label = html! { @if line.is_total() { strong { (label) } } @else { (label) } };
        [label, page::exact(line.name, line.value)]
    });
    page::table(["", "Bytes"], rows, "")
}

fn recent(epochs: &[EpochRecord]) -> Markup {
    let rows = epochs
        .iter()
        .rev()
        .filter_map(|record| Some((record.epoch, record.end_ms, record.payout?)))
        .take(LISTED_EPOCHS);
    let rows = rows.map(|(epoch, end, row)| {
        let bytes =
            |name, bytes: ByteCount| page::figure(&format!("{name}:{epoch}"), bytes, bytes.0);
        [
            page::time(end),
            page::text(epoch),
            row.capacity_bps.map_or(page::text("withheld"), page::text),
            bytes("signed_bytes", row.signed_bytes),
            bytes("probe_bytes", row.probe_bytes),
            bytes("paid_bytes", row.paid_bytes),
            bytes("held_bytes", row.held_bytes),
            bytes("amount", row.amount.buys()),
        ]
    });
    let headings = ["Ended", "Epoch", "Score", "Signed", "Probes", "Paid", "Held", "Earned"];
    page::table(headings, rows, "No epoch has settled with this relay in it yet.")
}
