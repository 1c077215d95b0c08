//! The main page: whether the client works and what to do if not, its credit, and its relays.

use std::sync::atomic::Ordering::Relaxed;

use axum::response::Html;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use tollgate_client::{Client, Health, Hops, Locked, PathStatus, Status};
use tollgate_protocol::{Amount, ByteCount, Epoch, UpgradeNotice, Urgency};
use tollgate_wallet::{AllowanceState, Balance, HeldAllowance, Wallet};
use tollgate_web::chart::{Series, chart};
use tollgate_web::page::{self, Markup, Tone, badge, figure, html, id, section, table, text};

use super::language::Language;
use super::state::Site;
use super::visitor::Visitor;

const EPOCHS_SHOWN: u64 = 24;
const CHANNELS_SHOWN: usize = 20;
const GIGABYTE: u64 = 1_000_000_000;

pub fn render(visitor: &Visitor, client: &Client, site: &Site) -> Html<String> {
    let has_tun = site.tun.setting().enabled;
    let wallet = client.wallet();
    wallet.refresh_later();
    let status = client.status();
    let params = wallet.network().params();
    // Like the balance, it may be out of date until the ledger has borne the record out.
    let spending = status.balance.and(status.epoch).map(|newest| Spending::until(newest, wallet));
    let streams: usize = status.paths.iter().map(|path| path.streams).sum();
    let titled = |title, hint, body| section(&visitor.text(title), &visitor.text(hint), body);
    let prices = [("open", &params.open_fee as _), ("pass", &params.pass_fee as _)];
    let failures = [("failed", &status.failed_connections as _), ("all", &status.connections as _)];
    let coverage = html! { p #tun { strong { (super::tun::describe(visitor, has_tun)) } } };
    let tiles = [
        match status.balance.map(|balance| balance.total()) {
            Some(credit) => (
                "credit-left",
                figure("credit", rounded_down(credit), credit.0),
                if status.is_out_of_credit && !status.ready && status.locked.is_none() {
                    visitor.text("credit-too-little")
                } else {
                    carries(visitor.language, credit, status.locked, client.hops())
                },
            ),
            None => ("credit-left", text("…"), visitor.text("credit-unknown")),
        },
        match &spending {
            Some(Spending { total, fees, .. }) => {
                let fees = visitor.format("spent-fees", &[("fees", fees)]);
                ("spent", figure("spent", total, total.0), fees)
            }
            None => ("spent", text("…"), visitor.text("credit-unknown")),
        },
        ("connections", text(streams), visitor.format("connections-failed", &failures)),
        (
            "relays-known",
            text(status.known_relays),
            visitor.format("relays-avoided", &[("count", &status.avoided.len())]),
        ),
    ];
    let body = html! {
        @if let Some(notice) = status.upgrade { (upgrade(visitor, notice)) }
        @if status.went_back.is_some() {
            (page::notice(Tone::Bad, visitor.text("went-back"), visitor.text("went-back-advice")))
        }
        @if let Some(latest) = status.last_cut_ms {
            @let cuts = visitor.format("cut-uploads", &[("count", &status.cut_uploads), ("time", &latest.utc())]);
            (page::notice(Tone::Bad, cuts, visitor.text("cut-uploads-advice")))
        }
        @if status.rivals.is_some() {
            (page::notice(Tone::Bad, visitor.text("rivals"), visitor.text("rivals-advice")))
        }
        (warning(visitor, client, &status))
        @if site.is_pac_used.load(Relaxed) {
            (page::notice(Tone::Warning, visitor.text("pac-used"), visitor.text("pac-used-advice")))
        }
        @for held in &status.allowances { (allowance(visitor, held)) }
        (two_hops(visitor, client, &status))
        (page::tiles(tiles.map(|(label, value, remark)| (visitor.text(label), value, text(remark)))))
        (actions(visitor))
        @if !visitor.is_in_app {
            (titled("use-title", "use-hint", html! { (proxies(visitor, client)) (coverage) }))
        } @else if has_tun {
            (coverage)
        }
        (section(&visitor.text("spending-title"), &visitor.format("spending-hint", &prices), match spending {
            Some(Spending { labels, bytes, .. }) => {
                chart(&labels, &[Series::bars(&visitor.text("spending-series"), bytes)], |bytes| ByteCount(bytes).to_string())
            }
            None => html! { p.empty { (visitor.text("credit-unknown")) } },
        }))
        (titled("paths-title", "paths-hint", paths(visitor, &status.paths)))
        (titled("where-title", "where-hint", html! {
            @if let Some(balance) = &status.balance { (whereabouts(visitor, balance)) }
            (visitor.copyable("account", "account", status.account.to_bech32m()))
        }))
        (titled("channels-title", "channels-hint", channels(visitor, wallet)))
    };
    let state = if status.ready {
        badge(Tone::Good, visitor.text("connected"))
    } else {
        badge(Tone::Bad, visitor.text("not-connected"))
    };
    visitor.page(&wallet.network().genesis().name, Some(state), body)
}

/// What was spent in the latest epochs.
struct Spending {
    /// When each began.
    labels: Vec<String>,
    bytes: Vec<u64>,
    total: ByteCount,
    /// For the channels that were opened in them.
    fees: Amount,
}

impl Spending {
    fn until(newest: Epoch, wallet: &Wallet) -> Self {
        let params = wallet.network().params();
        let epochs = newest.0.saturating_sub(EPOCHS_SHOWN - 1)..=newest.0;
        let mut fees = Amount::ZERO;
        // After a kill or a restore, a channel may have bytes whose epoch was not recorded.
        let mut in_new_channels = ByteCount::ZERO;
        for channel in wallet.channels() {
            if epochs.contains(&params.opening(channel.expires).0) {
                fees = fees.saturating_add(params.open_fee);
                in_new_channels += channel.signed_bytes;
            }
        }
        let clock = |epoch| {
            start_of(wallet, Epoch(epoch))
                .map_or("…".into(), |start| start.strftime("%H:%M").to_string())
        };
        let signed = wallet.spending();
        let bytes = |epoch| signed.get(&Epoch(epoch)).map_or(0, |bytes| bytes.0);
        let bytes = Vec::from_iter(epochs.clone().map(bytes));
        let total = ByteCount(bytes.iter().sum()).max(in_new_channels);
        Self { labels: epochs.map(clock).collect(), bytes, total, fees }
    }
}

/// How much traffic the credit that can be used pays for. Each relay of a path is paid.
fn carries(language: &Language, credit: Amount, locked: Option<Locked>, hops: Hops) -> String {
    let usable = credit.saturating_sub(locked.map_or(Amount::ZERO, |locked| locked.amount));
    let [most, least] = [1, 2].map(|relays| rounded_down(Amount(usable.0 / relays)));
    match (locked, hops) {
        (Some(_), _) => language.format("credit-free", &[("amount", &most)]),
        (None, Hops::One) => language.format("credit-carries", &[("bytes", &most)]),
        (None, Hops::Two) => language.format("credit-carries", &[("bytes", &least)]),
        (None, Hops::Auto) => {
            language.format("credit-carries-range", &[("most", &most), ("least", &least)])
        }
    }
}

fn local(time: tollgate_protocol::Timestamp) -> jiff::Zoned {
    Timestamp::from_millisecond(time.0 as i64).unwrap_or_default().to_zoned(TimeZone::system())
}

fn upgrade(visitor: &Visitor, notice: UpgradeNotice) -> Markup {
    let (tone, what) = match notice.urgency {
        Urgency::Advised => (Tone::Warning, "upgrade-advised"),
        Urgency::Due => (Tone::Bad, "upgrade-due"),
        Urgency::Overdue => (Tone::Bad, "upgrade-overdue"),
    };
    let date = local(notice.from_ms.unwrap_or_default()).strftime("%Y-%m-%d");
    page::notice(tone, visitor.format(what, &[("date", &date)]), visitor.text("upgrade-advice"))
}

fn warning(visitor: &Visitor, client: &Client, status: &Status) -> Markup {
    let has_allowance = client.wallet().next_allowance().is_some();
    let credit_advice = if has_allowance { "allowance-advice" } else { "credit-advice" };
    let (tone, what, advice) = if status.is_restarted {
        (Tone::Bad, "restarted", "restarted-advice")
    } else if let Some(Locked { amount, until_ms }) = status.locked {
        let date = local(until_ms).strftime("%Y-%m-%d %H:%M");
        let values = [("amount", &rounded_down(amount) as _), ("date", &date as _)];
        let what = visitor.format("credit-locked", &values);
        return page::notice(Tone::Bad, what, visitor.text(credit_advice));
    } else if !status.ready && status.is_out_of_credit {
        (Tone::Bad, "no-credit", credit_advice)
    } else if !status.ready && status.have_relays_failed {
        (Tone::Bad, "no-relay", "no-relay-advice")
    } else if let Some(trouble) = status.trouble.as_ref().filter(|_| !status.ready) {
        if status.may_have_halted {
            let advice = format!("{} ({trouble})", visitor.text("halted-advice"));
            return page::notice(Tone::Bad, visitor.text("halted"), advice);
        }
        return page::notice(Tone::Bad, visitor.text("not-connected"), format_args!("({trouble})"));
    } else if client.wallet().is_running_low() {
        (Tone::Warning, "low-credit", credit_advice)
    } else {
        return html! {};
    };
    page::notice(tone, visitor.text(what), visitor.text(advice))
}

/// Says when the next credit comes, or why none will.
fn allowance(visitor: &Visitor, held: &HeldAllowance) -> Markup {
    const HOUR_MS: u64 = 3_600_000;
    let message = match held.state {
        AllowanceState::Running if held.next_ms <= Some(tollgate_platform::clock::now()) => {
            "allowance-due"
        }
        AllowanceState::Running => "allowance-next",
        AllowanceState::Unfunded => "allowance-unfunded",
        AllowanceState::Capped => "allowance-capped",
        AllowanceState::Revoked => "allowance-revoked",
    };
    let form = if held.every_ms < HOUR_MS { "%Y-%m-%d %H:%M:%S" } else { "%Y-%m-%d %H:%M" };
    let date = local(held.next_ms.unwrap_or_default()).strftime(form);
    let values = [("amount", &held.amount as _), ("date", &date as _)];
    html! { p.allowance { strong { (visitor.format(message, &values)) } } }
}

/// Says that the user pays twice, and why, unless that is her own choice.
fn two_hops(visitor: &Visitor, client: &Client, status: &Status) -> Markup {
    let why = if status.enters_by_volunteers { "two-hops-network" } else { "two-hops-blocked" };
    html! {
        @if client.hops() == Hops::Auto && status.paths.iter().any(|path| path.hops.len() > 1) {
            p #two-hops { strong { (visitor.text("two-hops")) } " " (visitor.text(why)) }
        }
    }
}

fn actions(visitor: &Visitor) -> Markup {
    if !visitor.is_owner() {
        return page::notice(Tone::Warning, visitor.text("locked"), visitor.text("locked-advice"));
    }
    let actions = [
        ("/redeem", "redeem-title"),
        ("/buy", "buy-title"),
        ("/invite", "invite-title"),
        ("/gifts", "gifts-title"),
        ("/backup", "backup-title"),
        ("/tun", "tun-title"),
        ("/detour", "detour-title"),
    ];
    html! {
        nav {
            @for (path, title) in actions {
                @if !(visitor.is_in_app && path == "/tun") {
                    a.button.main href=(visitor.link(path)) { (visitor.text(title)) }
                }
            }
        }
    }
}

fn proxies(visitor: &Visitor, client: &Client) -> Markup {
    let addresses = client.addresses();
    html! {
        @if let Some(socks) = addresses.socks { (visitor.copyable("socks", "use-socks", visitor.address_of(socks))) }
        @if let Some(http) = addresses.http { (visitor.copyable("web-proxy", "use-http", visitor.address_of(http))) }
    }
}

fn paths(visitor: &Visitor, paths: &[PathStatus]) -> Markup {
    let or_dash = |value: Option<String>| html! { bdi { (value.as_deref().unwrap_or("–")) } };
    let rows = paths.iter().map(|path| {
        let prepaid: ByteCount = path.hops.iter().map(|hop| hop.prepaid_bytes).sum();
        let price = ByteCount(GIGABYTE * path.hops.len() as u64).price();
        [
            html! { @for hop in &path.hops { (id(hop.relay)) " " } },
            health(visitor, path.health),
            figure("price", price, price.0),
            or_dash(path.speed_bps.map(|rate| rate.to_string())),
            or_dash(path.round_trip_ms.map(|ms| format!("{ms} ms"))),
            figure("prepaid", prepaid, prepaid.0),
        ]
    });
    let headings =
        ["path-relays", "path-health", "path-price", "path-speed", "path-delay", "path-prepaid"];
    table(headings.map(|id| visitor.text(id)), rows, &visitor.text("none-yet"))
}

fn health(visitor: &Visitor, health: Health) -> Markup {
    let (tone, word) = match health {
        Health::Good => (Tone::Good, "health-good"),
        Health::Poor => (Tone::Warning, "health-poor"),
        Health::Unfunded => (Tone::Warning, "health-unfunded"),
        Health::Silent => (Tone::Bad, "health-silent"),
    };
    badge(tone, visitor.text(word))
}

fn whereabouts(visitor: &Visitor, balance: &Balance) -> Markup {
    let rows = [
        ("account", "where-account", balance.account),
        ("notes", "where-notes", balance.notes),
        ("channels", "where-channels", balance.channels),
        ("returning", "where-returning", balance.returning),
    ];
    let rows = rows
        .map(|(name, place, amount)| [text(visitor.text(place)), figure(name, amount, amount.0)]);
    table(["where-place", "where-amount"].map(|id| visitor.text(id)), rows, "")
}

fn channels(visitor: &Visitor, wallet: &Wallet) -> Markup {
    let channels = wallet.channels();
    let rows = channels.iter().rev().take(CHANNELS_SHOWN).map(|channel| {
        let bytes =
            |name, count: ByteCount| figure(&format!("{name}-{}", channel.id), count, count.0);
        let until = match start_of(wallet, channel.expires) {
            _ if !channel.open => text(visitor.text("channel-closed")),
            Some(end) => {
                html! { time datetime=(end.timestamp()) { (end.strftime("%Y-%m-%d %H:%M")) } }
            }
            None => text("…"),
        };
        [
            id(channel.relay),
            bytes("signed", channel.signed_bytes),
            bytes("deposit", channel.deposit_bytes),
            until,
        ]
    });
    let headings = ["channel-relay", "channel-used", "channel-deposit", "channel-until"];
    table(headings.map(|id| visitor.text(id)), rows, &visitor.text("none-yet"))
}

/// When an epoch starts, in local time, if no outage stretches the epochs between then and now. It is not known
/// until the ledger has said what epoch it is.
fn start_of(wallet: &Wallet, epoch: Epoch) -> Option<jiff::Zoned> {
    let epoch_ms = wallet.network().params().epoch_ms as i64;
    let (next, starts_ms) = match wallet.uplink().latest() {
        Some(checkpoint) => (checkpoint.epoch.next(), checkpoint.epoch_ends.0 as i64),
        None => (wallet.epoch()?, Timestamp::now().as_millisecond()),
    };
    let time_ms = starts_ms + (epoch.0 as i64 - next.0 as i64) * epoch_ms;
    Some(Timestamp::from_millisecond(time_ms).ok()?.to_zoned(TimeZone::system()))
}

/// Nobody is shown more than they have.
fn rounded_down(amount: Amount) -> String {
    if amount.0 < GIGABYTE {
        return format!("{}.{} MB", amount.0 / 1_000_000, amount.0 / 100_000 % 10);
    }
    format!("{}.{:02} GB", amount.0 / GIGABYTE, amount.0 / 10_000_000 % 100)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_credit_carries_counts_every_relay_that_a_path_may_have_and_nothing_that_is_locked() {
        let said = |locked, hops| {
            let text = carries(Language::choose("en"), Amount(2 * GIGABYTE), locked, hops);
            text.replace(['\u{2068}', '\u{2069}'], "").replace('\u{a0}', " ")
        };
        assert_eq!(said(None, Hops::One), "at most; it carries about 2.00 GB");
        assert_eq!(said(None, Hops::Two), "at most; it carries about 1.00 GB");
        assert_eq!(
            said(None, Hops::Auto),
            "at most; it carries about 2.00 GB through one relay, or 1.00 GB through two"
        );
        let locked =
            Locked { amount: Amount(2 * GIGABYTE - 3_000_000), until_ms: Default::default() };
        assert_eq!(said(Some(locked), Hops::Auto), "at most; only 3.0 MB of it is free now");
    }
}
