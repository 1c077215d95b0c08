//! The client's page: credit, spending, and the relays in use.

use axum::response::Html;
use tollgate_protocol::{Amount, ByteCount, Epoch};
use tollgate_session::paths::Health;
use tollgate_wallet::{Balance, ChannelRecord, Wallet};
use tollgate_web::chart::{Series, chart};
use tollgate_web::page::{self, Markup, Tone, badge, figure, html, id, section, table, text};

use crate::status::{PathStatus, Status};

const EPOCHS_SHOWN: u64 = 24;
const CHANNELS_SHOWN: usize = 20;
const LOW_CREDIT: Amount = Amount(100_000_000);

pub(super) fn render(status: &Status, wallet: &Wallet) -> Html<String> {
    let spending = wallet.spending();
    let newest = status.epoch.unwrap_or_default().0;
    let epochs = newest.saturating_sub(EPOCHS_SHOWN - 1)..=newest;
    let labels: Vec<_> = epochs.clone().map(|epoch| epoch.to_string()).collect();
    let spent: Vec<_> =
        epochs.map(|epoch| spending.get(&Epoch(epoch)).map_or(0, |bytes| bytes.0)).collect();
    let credit = status.balance.total();
    let lately = ByteCount(spent.iter().sum());
    let streams: usize = status.paths.iter().map(|path| path.streams).sum();
    let body = html! {
        (warning(status))
        (page::tiles([
            ("Credit left", figure("credit", gigabytes(credit), credit.0), text("one byte of credit carries one byte")),
            ("Spent lately", figure("spent", lately, lately.0), text(format!("in the last {} epochs", labels.len()))),
            ("Connections", text(streams), text(format!("{} since starting", status.connections))),
            ("Relays known", text(status.known_relays), text(format!("{} avoided for now", status.avoided.len()))),
        ]))
        (section("Spending", "What you signed for in each epoch. A path of two hops pays both.",
            chart(&labels, &[Series::bars("Signed", spent)], |bytes| ByteCount(bytes).to_string())))
        (section("Relays in use", "Each site stays on one path. New sites go to whichever delivers best.", paths(&status.paths)))
        @if !status.avoided.is_empty() {
            (section("Relays avoided", "Each is tried again after a while.",
                table(["Relay", "Why"], status.avoided.iter().map(|(relay, why)| [id(relay), text(why)]), "")))
        }
        (section("Where your credit is", "It moves between these by itself.", html! {
            (balance_table(&status.balance))
            p.hint { "To be sent credit, give the sender this account: " (tollgate_web::page::account(status.account)) }
        }))
        (section("Channels", "Each prepays one relay. What it does not use comes back.", channels(&wallet.channels())))
    };
    let state = if status.ready {
        badge(Tone::Good, "Connected")
    } else {
        badge(Tone::Bad, "Not connected")
    };
    page::page("client", wallet.network(), state, body)
}

fn warning(status: &Status) -> Markup {
    if !status.ready {
        let why = status.trouble.as_deref().unwrap_or("A relay is being looked for.");
        page::notice(Tone::Bad, "Nothing can be carried right now.", why)
    } else if status.balance.total() < LOW_CREDIT {
        page::notice(
            Tone::Warning,
            "Credit is low.",
            "Redeem a gift with `tollgate wallet redeem`.",
        )
    } else {
        html! {}
    }
}

fn paths(paths: &[PathStatus]) -> Markup {
    let or_dash = |value: Option<String>| text(value.unwrap_or_else(|| "–".into()));
    let rows = paths.iter().flat_map(|path| {
        path.hops.iter().enumerate().map(move |(place, hop)| {
            let role = match (place, path.hops.len()) {
                (0, 1) => "exit",
                (0, _) => "first hop",
                _ => "↳ exit",
            };
            [
                id(hop.relay),
                text(role),
                health(path.health),
                text(hop.score_bps.map_or("unscored".into(), |score| score.to_string())),
                or_dash(path.speed_bps.map(|rate| rate.to_string())),
                or_dash(path.round_trip_ms.map(|ms| format!("{ms} ms"))),
                figure("prepaid", hop.prepaid_bytes, hop.prepaid_bytes.0),
            ]
        })
    });
    table(["Relay", "Role", "Health", "Score", "Speed", "Round trip", "Prepaid"], rows, "None yet.")
}

fn health(health: Health) -> Markup {
    match health {
        Health::Good => badge(Tone::Good, "good"),
        Health::Poor => badge(Tone::Warning, "poor"),
        Health::Unfunded => badge(Tone::Warning, "topping up"),
        Health::Silent => badge(Tone::Bad, "not answering"),
    }
}

fn balance_table(balance: &Balance) -> Markup {
    let rows = [
        ("account", "In your account", balance.account),
        ("notes", "In anonymous notes", balance.notes),
        ("channels", "Prepaid at relays", balance.channels),
        ("returning", "Coming back from relays", balance.returning),
    ];
    table(
        ["Where", "Credit"],
        rows.map(|(name, place, amount)| [text(place), figure(name, amount, amount.0)]),
        "",
    )
}

fn channels(channels: &[ChannelRecord]) -> Markup {
    let rows = channels.iter().rev().take(CHANNELS_SHOWN).map(|channel| {
        [
            id(channel.id),
            id(channel.relay),
            figure(&format!("signed-{}", channel.id), channel.signed_bytes, channel.signed_bytes.0),
            figure(
                &format!("deposit-{}", channel.id),
                channel.deposit_bytes,
                channel.deposit_bytes.0,
            ),
            text(if channel.open {
                format!("until epoch {}", channel.expires)
            } else {
                "finished".into()
            }),
        ]
    });
    table(["Channel", "Relay", "Signed", "Deposit", "Open"], rows, "None yet.")
}

/// Rounded down, so that nobody is shown more than they have.
fn gigabytes(amount: Amount) -> String {
    format!("{}.{:02} GB", amount.0 / 1_000_000_000, amount.0 / 10_000_000 % 100)
}
