//! The parts that every node's page is built from.
//!
//! Pages are rendered by the node, so they show the same figures as its API by construction, and
//! work without scripts. The one script keeps a page current, stops it when its node has gone, and works its copy buttons.

use std::fmt::Display;

use axum::response::Html;
use maud::DOCTYPE;
pub use maud::{Markup, html};
use tollgate_protocol::{Network, Timestamp, UpgradeNotice, Urgency};

/// [`Frame::offline`] in English.
pub const OFFLINE: &str = "not answering";
/// [`Frame::replaced`] in English.
pub const REPLACED: &str = "out of date: a new start, or another program, has this address";

/// How something is going.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Tone {
    Good,
    Warning,
    Bad,
}

impl Tone {
    fn class(self) -> &'static str {
        match self {
            Self::Good => "good",
            Self::Warning => "warning",
            Self::Bad => "bad",
        }
    }
}

/// What surrounds a page's content.
pub struct Frame<'a> {
    /// The kind of node.
    pub role: &'a str,
    /// The network's name.
    pub network: &'a str,
    /// A BCP 47 tag.
    pub language: &'a str,
    /// Whether that language is written from right to left.
    pub is_right_to_left: bool,
    /// Where the title leads.
    pub home: &'a str,
    /// A [`badge`] for the header. A page that has one is fetched again every few seconds.
    pub status: Option<Markup>,
    /// Replaces the status while the node does not answer.
    pub offline: &'a str,
    /// Replaces it while something else answers at the node's address, be it only the node's next start.
    pub replaced: &'a str,
    /// Comes between the header and the content.
    pub menu: Markup,
}

impl Frame<'_> {
    /// The whole page.
    pub fn around(self, body: Markup) -> Html<String> {
        let page = html! {
            (DOCTYPE)
            html lang=(self.language) dir=[self.is_right_to_left.then_some("rtl")] {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { "Tollgate " (self.role) }
                    link rel="icon" href="data:,";
                    link rel="stylesheet" href="/page.css";
                    script defer src="/page.js" {}
                }
                body {
                    header {
                        h1 { a href=(self.home) { "Tollgate " span { (self.role) } } }
                        span.network { (self.network) }
                        span #status data-live[self.status.is_some()] data-offline=(self.offline)
                            data-replaced=(self.replaced) { (self.status.unwrap_or_default()) }
                    }
                    (self.menu)
                    main { (body) }
                }
            }
        };
        Html(page.into_string())
    }
}

/// A whole page in English. `status` is a [`badge`] for the header.
pub fn page(role: &str, network: &Network, status: Markup, body: Markup) -> Html<String> {
    let frame = Frame {
        role,
        network: &network.genesis().name,
        language: "en",
        is_right_to_left: false,
        home: "/",
        status: Some(status),
        offline: OFFLINE,
        replaced: REPLACED,
        menu: html! {},
    };
    frame.around(body)
}

/// The few figures that matter most: a label, the figure, and a remark under it.
pub fn tiles(tiles: impl IntoIterator<Item = (impl Display, Markup, Markup)>) -> Markup {
    html! {
        div.tiles {
            @for (label, figure, remark) in tiles {
                div.tile { span { (label) } strong { (figure) } small { (remark) } }
            }
        }
    }
}

/// One of those, for a figure that the node cannot know yet. It must not be shown as zero.
pub fn unknown_tile(label: &str) -> (&str, Markup, Markup) {
    (label, text("…"), text("not known until the ledger has answered"))
}

/// A titled part of the page, with a sentence on how to read it.
pub fn section(title: &str, explanation: &str, body: Markup) -> Markup {
    html! { section { h2 { (title) } p.hint { (explanation) } (body) } }
}

/// A table. On a narrow screen, each row of a wide one becomes a block of labelled cells. `empty`
/// is shown when there are no rows.
pub fn table<const N: usize>(
    headings: [impl Display; N],
    rows: impl IntoIterator<Item = [Markup; N]>,
    empty: &str,
) -> Markup {
    let mut rows = rows.into_iter().peekable();
    html! {
        @if rows.peek().is_none() {
            p.empty { (empty) }
        } @else {
            div.scroll { table.wide[N > 3] {
                thead { tr { @for heading in &headings { th { (heading) } } } }
                tbody {
                    @for row in rows {
                        tr {
                            @for (heading, cell) in headings.iter().zip(row) {
                                td data-label=(heading) { (cell) }
                            }
                        }
                    }
                }
            } }
        }
    }
}

/// A figure in round units. The exact one shows on hover, and `name` lets a test find it.
pub fn figure(name: &str, shown: impl Display, exact: u64) -> Markup {
    html! { data data-name=(name) value=(exact) title=(grouped(exact)) { (shown) } }
}

/// A figure to the last unit, for statements that must add up.
pub fn exact(name: &str, value: u64) -> Markup {
    figure(name, grouped(value), value)
}

/// The start of a key or digest. The rest shows on hover.
pub fn id(id: impl Display) -> Markup {
    html! { code title=(id) { (format!("{id:.8}")) } }
}

/// An account, whole and with its checksum, to be copied.
pub fn account(account: tollgate_protocol::AccountId) -> Markup {
    html! { code { (account.to_bech32m()) } }
}

/// A moment, which the page's script puts in the reader's time zone.
pub fn time(time: Timestamp) -> Markup {
    html! { time datetime=(time.rfc3339()) { (time.utc()) } }
}

/// Plain text.
pub fn text(text: impl Display) -> Markup {
    html! { (text) }
}

/// A word or two in colour.
pub fn badge(tone: Tone, text: impl Display) -> Markup {
    html! { span.badge.(tone.class()) { (text) } }
}

/// What is wrong, and what to do about it.
pub fn notice(tone: Tone, what: impl Display, advice: impl Display) -> Markup {
    html! { p.notice.(tone.class()) role="status" { strong { (what) } " " (advice) } }
}

/// Says that this program is out of date.
pub fn upgrade_notice(upgrade: UpgradeNotice) -> Markup {
    let tone = if upgrade.urgency == Urgency::Advised { Tone::Warning } else { Tone::Bad };
    notice(tone, upgrade.what(), upgrade.advice())
}

fn grouped(value: u64) -> String {
    match value {
        0..1000 => value.to_string(),
        _ => format!("{},{:03}", grouped(value / 1000), value % 1000),
    }
}
