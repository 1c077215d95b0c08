//! The prober's page, metrics and JSON.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Html;
use axum::routing::get;
use axum::{Json, Router};
use tollgate_protocol::census::SinkState;
use tollgate_protocol::{Amount, Bond, Epoch, ProbeStatus, Rivals, Role, Urgency};
use tollgate_uplink::WentBack;
use tollgate_web::chart::{Series, chart};
use tollgate_web::page::{self, Markup, Tone, badge, figure, html, section, table, text, tiles};

use crate::state::ProberState;
use crate::status::{EpochView, View};

pub fn routes(prober: Arc<ProberState>) -> Router {
    let watched = prober.clone();
    let health = move || match view(&watched) {
        View { upgrade: Some(notice), .. } if notice.urgency == Urgency::Overdue => {
            Err(notice.to_string())
        }
        View { went_back: Some(loss), .. } => Err(loss.to_string()),
        View { rivals: Some(rivals), .. } => Err(rivals.to_string()),
        view => view.problem.map_or(Ok(()), Err),
    };
    let common = tollgate_web::common_routes(prober.status.metrics(), health);
    let status = async |State(prober): State<Arc<ProberState>>| Json(view(&prober));
    Router::new()
        .route("/", get(home))
        .route("/v1/status", get(status))
        .with_state(prober)
        .merge(common)
}

async fn home(State(prober): State<Arc<ProberState>>) -> Html<String> {
    let view = view(&prober);
    let status = match (&view.problem, bond(&view)) {
        (Some(_), _) => badge(Tone::Bad, "not measuring"),
        (None, None) => badge(Tone::Warning, "bonding"),
        (None, Some(Bond { returns: Some(_), .. })) => badge(Tone::Warning, "leaving"),
        (None, Some(_)) => badge(Tone::Good, "measuring"),
    };
    let body = html! {
        (notices(&prober, &view))
        (summary(&prober, &view))
        (schedule(&prober, &view))
        (measurers(&prober))
        (reports(&prober, &view))
        (epochs(&prober, &view))
    };
    page::page("prober", prober.uplink.network(), status, body)
}

fn view(prober: &ProberState) -> View {
    View {
        id: Some(prober.id),
        upgrade: prober.uplink.upgrade_notice(),
        went_back: prober.uplink.went_back(),
        era: prober.uplink.network().era(),
        rivals: prober.uplink.network().rivals(),
        ..prober.status.view()
    }
}

fn bond(view: &View) -> Option<Bond> {
    view.account.as_ref()?.bonds.iter().find(|bond| bond.role == Role::Prober).copied()
}

fn notices(prober: &ProberState, view: &View) -> Markup {
    let now = view.epochs.back().cloned().unwrap_or_default();
    html! {
        @if let Some(notice) = view.upgrade { (page::upgrade_notice(notice)) }
        @if let Some(loss) = view.went_back { (page::notice(Tone::Bad, loss, WentBack::ADVICE)) }
        @if let Some(rivals) = view.rivals { (page::notice(Tone::Bad, rivals, Rivals::ADVICE)) }
        @if let Some(problem) = &view.problem {
            (page::notice(Tone::Bad, problem, format_args!("This prober's account is {}.", prober.id.account().to_bech32m())))
        }
        @if view.epochs.iter().rev().find_map(|counts| counts.census) == Some(SinkState::Full) {
            (page::notice(
                Tone::Warning,
                "The prober's link was full in the last census.",
                "A census is void unless 3/4 of the stake has room. Add a measurer, or bond less.",
            ))
        }
        @if now.left_out > 0 {
            (page::notice(
                Tone::Warning,
                format_args!("There is no room for {} relays in this epoch.", now.left_out),
                "Each is a report that is not paid. Add a measurer, or bond less.",
            ))
        }
        @if now.failed > now.measured.max(3) {
            (page::notice(
                Tone::Bad,
                "Most probes fail, so the failures are not being reported.",
                "Check that relays can reach this prober's origins.",
            ))
        }
    }
}

fn summary(prober: &ProberState, view: &View) -> Markup {
    let now = view.epochs.back().cloned().unwrap_or_default();
    let stake = bond(view).map_or(Amount::ZERO, |bond| bond.stake);
    let wallet = prober.wallet.known_balance();
    let earned = bond(view).map_or(Amount::ZERO, |bond| bond.earned);
    let stake_remark = match bond(view).and_then(|bond| bond.returns) {
        Some(epoch) => html! { "returns on " (start(prober, epoch)) },
        None => html! { "prober " (page::id(prober.id)) },
    };
    let probed = now.measured + now.failed;
    let if_known = |is_known: bool, tile: (&'static str, Markup, Markup)| {
        if is_known { tile } else { page::unknown_tile(tile.0) }
    };
    let has_account = view.account.is_some();
    tiles([
        if_known(
            !view.epochs.is_empty(),
            (
                "Probed",
                html! { (count("probed", probed)) " of " (count("planned", now.planned)) },
                text("relays in this epoch"),
            ),
        ),
        (
            "Link",
            figure("link", prober.pool.link(), prober.pool.link().0),
            html! { (now.fetched_bytes) " fetched in this epoch" },
        ),
        if_known(has_account, ("Stake", figure("stake", stake, stake.0), stake_remark)),
        if_known(
            has_account,
            ("Earned", figure("earned", earned, earned.0), text("counts as stake until collected")),
        ),
        match wallet {
            Some(wallet) => (
                "Credit",
                figure("credit", wallet.free(), wallet.free().0),
                html! { "and " (wallet.channels.saturating_add(wallet.returning)) " in channels" },
            ),
            None => page::unknown_tile("Credit"),
        },
    ])
}

fn schedule(prober: &ProberState, view: &View) -> Markup {
    let epoch_ms = prober.uplink.network().params().epoch_ms;
    let labels: Vec<_> = (0..12).map(|part| format!("{} s", part * epoch_ms / 12_000)).collect();
    let probes =
        chart(&labels, &[Series::bars("Probes", view.schedule)], |count| count.to_string());
    section("Schedule", "When this epoch's probes fall. Whom each is for stays secret.", probes)
}

fn measurers(prober: &ProberState) -> Markup {
    let rows = prober.pool.machines().iter().map(|machine| {
        let state =
            if machine.is_up() { badge(Tone::Good, "ready") } else { badge(Tone::Bad, "lost") };
        [text(&machine.name), text(machine.link), text(machine.busy()), state]
    });
    section(
        "Measurers",
        "A fetch waits until its measurers have room for it.",
        table(["Host", "Link", "In use", "State"], rows, "There are none."),
    )
}

fn reports(prober: &ProberState, view: &View) -> Markup {
    let rows = view.reports.iter().map(|report| {
        let status = match report.status {
            ProbeStatus::Measured => badge(Tone::Good, "measured"),
            ProbeStatus::ProberLimited => badge(Tone::Warning, "our link was full"),
            ProbeStatus::NotListed => badge(Tone::Bad, "not listed"),
            ProbeStatus::WrongAddress => badge(Tone::Bad, "wrong address"),
            ProbeStatus::Unreachable => badge(Tone::Bad, "unreachable"),
            ProbeStatus::Refused => badge(Tone::Bad, "refused"),
            ProbeStatus::Stalled => badge(Tone::Bad, "stalled"),
            ProbeStatus::Corrupt => badge(Tone::Bad, "corrupt"),
        };
        let pull = report.pull_bps.map(text).unwrap_or_default();
        let expected = text(report.expected_bps);
        let found = text(report.bps);
        [start(prober, report.epoch), page::id(report.relay), expected, found, pull, status]
    });
    section(
        "Reports",
        "The newest first. A prober is paid the same whatever it reports.",
        table(
            ["Epoch began", "Relay", "Expected", "Short probe", "Long pull", "Status"],
            rows,
            "No probe has ended yet.",
        ),
    )
}

fn epochs(prober: &ProberState, view: &View) -> Markup {
    let row = |counts: &EpochView| {
        let accepted = count(&format!("accepted-{}", counts.epoch), counts.acknowledged);
        let [planned, pulls, left_out, failed] =
            [counts.planned, counts.pulls, counts.left_out, counts.failed].map(text);
        [
            start(prober, counts.epoch),
            text(counts.epoch),
            planned,
            pulls,
            left_out,
            failed,
            accepted,
            text(counts.fetched_bytes),
        ]
    };
    section(
        "Epochs",
        "Reports go to the ledger in the last fifth of their epoch, and each one accepted is paid.",
        table(
            ["Began", "Epoch", "Planned", "Long pulls", "No room", "Failed", "Accepted", "Fetched"],
            view.epochs.iter().rev().map(row),
            "This prober has not been in a draw yet.",
        ),
    )
}

fn start(prober: &ProberState, epoch: Epoch) -> Markup {
    prober.uplink.start_of(epoch).map(page::time).unwrap_or_default()
}

fn count(name: &str, count: usize) -> Markup {
    page::exact(name, count as u64)
}
