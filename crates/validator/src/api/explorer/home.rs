//! The front page.

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Html;
use tollgate_ledger::{Ledger, Membership};
use tollgate_protocol::{Amount, ByteCount, Epoch, Rate, Supply, ValidatorId};
use tollgate_web::chart::{Series, time_chart};
use tollgate_web::page::{self, Markup, Tone, badge, exact, html, section, table, text, tiles};

use super::{bytes, frame, money, speed};
use crate::api::history::Totals;
use crate::api::state::ApiState;
use crate::validator::{Status, WitnessStatus};

pub async fn show(api: State<ApiState>) -> (StatusCode, Html<String>) {
    let validator = &api.validator;
    let status = validator.status();
    if !status.caught_up {
        let advice = format!("It has reached block {}, and shows nothing yet.", status.height);
        let notice = page::notice(Tone::Warning, "This validator is catching up.", advice);
        return (
            StatusCode::OK,
            frame(validator, html! { (notice) (validators(&status, None)) (witnesses(&status)) }),
        );
    }
    let blocked = validator.blocking.table();
    let usage = super::usage::show(
        validator.usage.totals().as_ref(),
        api.history.newest().as_ref(),
        blocked.len(),
    );
    let figures = |ledger: &Ledger| {
        let status = validator.status();
        let epochs = api.history.epochs();
        html! {
            @if let Some(notice) = status.upgrade { (page::upgrade_notice(notice)) }
            (summary(&status, ledger.record_counts().channels, epochs.last()))
            (usage)
            (charts(&epochs))
            (recent(&epochs))
            (supply(ledger.issued(), ledger.supply()))
            (validators(&status, Some(ledger)))
            (witnesses(&status))
        }
    };
    if let Ok(body) = validator.read_ledger(figures).await {
        let blocked = super::blocked::show(&blocked);
        return (StatusCode::OK, frame(validator, html! { (body) (blocked) }));
    }
    let status = validator.status();
    let notice = page::notice(
        Tone::Bad,
        "This validator cannot reach a quorum, so it shows no figures.",
        "Relays go on carrying traffic, and are paid for it once a quorum is back.",
    );
    let body = html! { (notice) (validators(&status, None)) (witnesses(&status)) };
    (StatusCode::SERVICE_UNAVAILABLE, frame(validator, body))
}

fn witnesses(status: &Status) -> Markup {
    let row = |witness: &WitnessStatus| [page::id(witness.id), text(witness.height)];
    section(
        "Witnesses",
        "Nothing is certified until more than two thirds of them have cosigned its block.",
        table(["Witness", "Last block"], status.witnesses.iter().map(row), "None is appointed."),
    )
}

fn summary(status: &Status, channels: usize, last: Option<&(Epoch, Totals)>) -> Markup {
    let (paid, capacity) = match last {
        Some((_, totals)) => (
            (
                "Paid",
                bytes("last_paid_bytes", totals.paid),
                html! { "in the epoch to " (page::time(totals.end)) },
            ),
            (
                "Capacity",
                speed("last_capacity_bps", totals.capacity),
                html! { (totals.scored) " of " (totals.relays) " relays scored" },
            ),
        ),
        None => ["Paid", "Capacity"]
            .map(|label| (label, text("…"), text("nothing has settled yet")))
            .into(),
    };
    let left_s = status.epoch_ends_ms.ms_since(status.time_ms) / 1000;
    tiles([
        ("Epoch", exact("epoch", status.epoch.0), html! { "ends in " (left_s) " s" }),
        paid,
        capacity,
        ("Channels", exact("channels", channels as u64), text("open or lately closed")),
    ])
}

fn charts(epochs: &[(Epoch, Totals)]) -> Markup {
    let ends: Vec<_> = epochs.iter().map(|(_, totals)| totals.end).collect();
    let each = |part: fn(&Totals) -> u64| epochs.iter().map(move |(_, totals)| part(totals));
    let traffic = [
        Series::bars("paid", each(|totals| totals.paid.0)),
        Series::bars("probes", each(|totals| totals.probes.0)),
        Series::line("held", each(|totals| totals.held.0).map(Some)),
    ];
    let capacity = [Series::line("sum of scores", each(|totals| totals.capacity.0).map(Some))];
    let body = html! {
        (time_chart(&ends, &traffic, |count| ByteCount(count).to_string()))
        (time_chart(&ends, &capacity, |rate| Rate(rate).to_string()))
    };
    let hint = "Relays are paid for what users signed, up to their measured capacity. The rest is \
                held for later epochs. Probes earn nothing.";
    section("Traffic and capacity", hint, body)
}

fn recent(epochs: &[(Epoch, Totals)]) -> Markup {
    let row = |(epoch, totals): &(Epoch, Totals)| {
        [
            html! { a href=(format!("/epochs/{epoch}")) { "Epoch " (epoch) } },
            page::time(totals.end),
            exact("relays", totals.relays as u64),
            bytes("signed_bytes", totals.signed),
            bytes("probe_bytes", totals.probes),
            bytes("paid_bytes", totals.paid),
            bytes("held_bytes", totals.held),
            money("fee", totals.fees),
        ]
    };
    let headings = ["Settled", "Ended", "Relays", "Signed", "Probes", "Paid", "Held", "Fees"];
    let rows = table(headings, epochs.iter().rev().take(10).map(row), "None has settled yet.");
    section("Epochs", "Open one to find a relay, or to go further back.", rows)
}

fn supply(issued: Amount, supply: Supply) -> Markup {
    let Supply { accounts, notes, escrow, held, staked, fees, burned } = supply;
    let parts = [
        ("accounts", "In accounts", accounts),
        ("notes", "In notes", notes),
        ("escrow", "In channels", escrow),
        ("held", "Owed to relays", held),
        ("staked", "At stake", staked),
        ("fees", "Fees, for probers", fees),
        ("burned", "Burned", burned),
        ("issued", "Issued", issued),
    ];
    let rows = parts.map(|(name, label, amount)| {
        [text(label), html! { data value=(amount.0) { (amount) } }, exact(name, amount.0)]
    });
    let hint = "One unit buys one byte. The parts add up to what was issued, after every block.";
    section("Supply", hint, table(["Where", "Credit", "Units"], rows, ""))
}

fn validators(status: &Status, ledger: Option<&Ledger>) -> Markup {
    let candidates = ledger.map(Ledger::validators).unwrap_or_default();
    let others =
        candidates.iter().map(|candidate| candidate.id).filter(|id| !status.committee.contains(id));
    let row = |id: ValidatorId| {
        let candidate = candidates.iter().find(|candidate| candidate.id == id);
        let membership = candidate.map_or(Membership::Member, |candidate| candidate.membership);
        let votes = match candidate.map_or(0, |candidate| candidate.votes.len()) {
            0 => String::new(),
            count if membership == Membership::Applicant => format!("{count} to approve"),
            count => format!("{count} to evict"),
        };
        let health = match status.reachable.contains(&id) {
            _ if id == status.id => badge(Tone::Good, "this one"),
            true => badge(Tone::Good, "in touch"),
            false => badge(Tone::Bad, "silent"),
        };
        let stake = html! { @if let Some(totals) = candidate { (money("stake", totals.stake)) } };
        let signal = html! { @if let Some(ledger) = ledger { "version " (ledger.signal_of(id)) } };
        [page::id(id), text(membership.name()), text(votes), stake, signal, health]
    };
    let rows = status.committee.iter().copied().chain(others).map(row);
    let Status { height, version, .. } = status;
    let mut hint = format!(
        "More than two thirds must be in touch. This is block {height}, under protocol version {version}."
    );
    if let Some(epoch) = status.upgrade_at {
        hint += &format!(" Version {} is announced for epoch {epoch}.", version.next());
    }
    section(
        "Validators",
        &hint,
        table(["Validator", "Role", "Votes", "Stake", "Ready for", "Health"], rows, ""),
    )
}
