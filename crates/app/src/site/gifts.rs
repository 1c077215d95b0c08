//! Links in numbers, from the page and as JSON: making them, seeing which were taken, and taking back the rest.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::json;
use tollgate_client::Client;
use tollgate_protocol::Amount;
use tollgate_wallet::{CampaignError, Gifts, Kind, Order, Row, Summary};
use tollgate_web::form::{self, Form, Shown};
use tollgate_web::page::{self, Markup, html, section};

use super::actions::{finish, gigabytes, inner_page, latin_digits};
use super::failure;
use super::json_actions::{Body, Failure, Outcome, running};
use super::state::{Running, Site};
use super::visitor::{Owner, Visitor};
use crate::owner::{GiftsAction, Reply, Request};
use crate::wallet::allowances;
use crate::{actions, sheet};

const DAY_MS: u64 = 24 * 3_600_000;
/// Room for a million e-mail addresses.
const BODY_LIMIT: usize = 64 << 20;

type Shared = State<Arc<Site>>;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Fields {
    name: String,
    kind: Option<Kind>,
    amount: String,
    count: String,
    labels: String,
    days: String,
    every: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    name: String,
    kind: Kind,
    amount: Option<u64>,
    count: Option<u32>,
    #[serde(default)]
    labels: Vec<String>,
    life_ms: Option<u64>,
    every_ms: Option<u64>,
    cap: Option<u64>,
}

/// It must be given, and `null` lifts it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewCap {
    #[serde(deserialize_with = "Option::deserialize")]
    cap: Option<u64>,
}

/// Exactly one must be given.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Revocation {
    numbers: Option<Vec<u32>>,
    #[serde(default)]
    all: bool,
}

/// A button beside a campaign.
#[derive(Default, Deserialize)]
struct Change {
    campaign: String,
    /// If it does neither, its invitations get new relays.
    reclaim: bool,
    #[serde(default)]
    revoke: bool,
}

impl Form for Fields {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/gifts";

    fn settings(_: &Site) -> Option<String> {
        None
    }

    /// The campaign's name is its id.
    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        make(site.clone(), site.running()?.clone(), self.read()?).await.map(drop)
    }
}

impl Form for Change {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/change-gifts";
    const PAGE: &str = "/gifts";

    fn settings(_: &Site) -> Option<String> {
        None
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        let action = match self {
            Self { revoke: true, .. } => GiftsAction::Revoke(None),
            Self { reclaim: true, .. } => GiftsAction::Reclaim,
            _ => GiftsAction::Refresh,
        };
        act(site, self.campaign, action).await.map(drop)
    }
}

pub fn pages() -> Router<Arc<Site>> {
    Router::new().route("/gifts", get(show)).route("/gifts/{name}", get(download))
}

/// The caller must ask for the page's key.
pub fn forms() -> Router<Arc<Site>> {
    form::route::<Fields>().layer(DefaultBodyLimit::max(BODY_LIMIT)).merge(form::route::<Change>())
}

/// The caller must ask for the page's key.
pub fn json_routes() -> Router<Arc<Site>> {
    let list = async |State(site): Shared| {
        running(&site)?;
        Outcome::Ok(Json(json!(summaries(&site).await?)))
    };
    let make = async |State(site): Shared, body: Body<Asked>| {
        let Json(asked) = body?;
        let client = running(&site)?;
        Outcome::Ok(Json(json!(finish(make(site, client, asked)).await?.summary())))
    };
    let rows = async |State(site): Shared, Path(name)| {
        running(&site)?;
        let rows = lines(site, name, |row| json!(row).to_string()).await?.1.join(",");
        Ok::<_, Failure>(([(CONTENT_TYPE, "application/json")], format!("[{rows}]")))
    };
    let cap = async |State(site): Shared, Path(name), body: Body<NewCap>| {
        change(site, name, GiftsAction::Cap(body?.cap.map(Amount))).await
    };
    let revoke = async |State(site): Shared, Path(name), body: Body<Revocation>| {
        let Json(Revocation { numbers, all }) = body?;
        if numbers.is_some() == all {
            return Err(Failure::bad_input("give either `numbers` or `all`"));
        }
        change(site, name, GiftsAction::Revoke(numbers)).await
    };
    let act = |action| post(move |State(site): Shared, Path(name)| change(site, name, action));
    Router::new()
        .route("/v1/gifts", get(list).post(make))
        .route("/v1/gifts/{name}", get(rows))
        .route("/v1/gifts/{name}/reclaim", act(GiftsAction::Reclaim))
        .route("/v1/gifts/{name}/refresh", act(GiftsAction::Refresh))
        .route("/v1/gifts/{name}/cap", post(cap))
        .route("/v1/gifts/{name}/revoke", post(revoke))
        .layer(DefaultBodyLimit::max(BODY_LIMIT))
}

async fn change(site: Arc<Site>, name: String, action: GiftsAction) -> Outcome {
    running(&site)?;
    Ok(Json(json!(finish(act(site, name, action)).await?.summary())))
}

async fn show(
    State(site): Shared,
    Owner(visitor): Owner,
    Running(client): Running,
    order: Shown<Fields>,
    change: Shown<Change>,
) -> Html<String> {
    let made = match summaries(&site).await {
        Ok(all) => table(&visitor, &all, &change),
        Err(_) if order.typed.is_some() || change.typed.is_some() => html! {},
        Err(error) => failure::notice(&visitor, &error),
    };
    let fee = client.wallet().network().params().transfer_fee();
    let hint = visitor.format("gifts-hint", &[("fee", &fee)]);
    let fields = fields(&visitor, order.typed.as_ref().unwrap_or(&Fields::default()));
    let body = html! {
        (failure::outcome(&visitor, &order))
        (failure::outcome(&visitor, &change))
        (section(&visitor.text("gifts-made"), &visitor.text("gifts-made-hint"), made))
        (section(&visitor.text("gifts-title"), &hint, order.around(fields)))
    };
    inner_page(&visitor, &client, body)
}

async fn download(
    State(site): Shared,
    Owner(visitor): Owner,
    Running(client): Running,
    Path(name): Path<String>,
) -> Response {
    const HEADERS: [(axum::http::HeaderName, &str); 2] = [
        (CONTENT_TYPE, "text/csv; charset=utf-8"),
        (CONTENT_DISPOSITION, "attachment; filename=links.csv"),
    ];
    match lines(site, name, sheet::line).await {
        // Without a byte order mark, Excel takes it for a legacy code page.
        Ok((heading, lines)) => {
            (HEADERS, format!("\u{feff}{heading}\n{}\n", lines.join("\n"))).into_response()
        }
        Err(error) => {
            inner_page(&visitor, &client, failure::notice(&visitor, &error)).into_response()
        }
    }
}

async fn make(site: Arc<Site>, client: Arc<Client>, asked: Asked) -> anyhow::Result<Gifts> {
    let Asked { name, kind, amount, count, labels, life_ms, every_ms, cap } = asked;
    actions::entrance(kind, site.network_file.as_deref())?;
    let amount = match kind {
        Kind::Volunteer => client.wallet().network().params().relay_stake,
        _ => Amount(amount.unwrap_or_default()),
    };
    let count = count.unwrap_or(labels.len().try_into().unwrap_or(u32::MAX));
    let allowance =
        allowances::terms(amount, every_ms.map(Duration::from_millis), cap.map(Amount))?;
    let order = Order {
        name: name.clone(),
        is_named: true,
        kind,
        amount,
        count,
        labels,
        life_ms,
        allowance,
    };
    site.service.handle(Request::GiveMany(order)).await?;
    act(site, name, GiftsAction::Read).await
}

async fn act(site: Arc<Site>, name: String, action: GiftsAction) -> anyhow::Result<Gifts> {
    match site.service.handle(Request::Gifts { name, action }).await? {
        Reply::Gifts(gifts) => Ok(gifts),
        _ => bail!(Reply::WRONG),
    }
}

async fn summaries(site: &Site) -> anyhow::Result<Vec<Summary>> {
    match site.service.handle(Request::GiftSummaries).await? {
        Reply::Summaries(all) => Ok(all),
        _ => bail!(Reply::WRONG),
    }
}

/// A table's heading and its lines. That takes seconds for a large campaign, and the client's own thread carries traffic.
async fn lines(
    site: Arc<Site>,
    name: String,
    line: fn(&Row) -> String,
) -> anyhow::Result<(&'static str, Vec<String>)> {
    let gifts = act(site.clone(), name, GiftsAction::Read).await?;
    let entrance = actions::entrance(gifts.summary().kind, site.network_file.as_deref());
    let entrance = entrance.unwrap_or_default();
    let heading = sheet::heading(&gifts);
    let write = move || gifts.rows(entrance.as_ref()).map(|row| line(&row)).collect();
    Ok((heading, tokio::task::spawn_blocking(write).await?))
}

impl Fields {
    fn read(&self) -> anyhow::Result<Asked> {
        let given = |text: &str| !text.trim().is_empty();
        let number = |typed: &str| {
            let bad = |_| CampaignError::BadOrder(format!("`{typed}` is not a whole number"));
            given(typed).then(|| latin_digits(typed).parse::<u32>().map_err(bad)).transpose()
        };
        Ok(Asked {
            name: self.name.trim().into(),
            kind: self.kind.unwrap_or(Kind::Invitation),
            amount: given(&self.amount)
                .then(|| gigabytes(&self.amount))
                .transpose()?
                .map(|it| it.0),
            count: number(&self.count)?,
            labels: if given(&self.labels) { sheet::labels(&self.labels)? } else { Vec::new() },
            life_ms: number(&self.days)?.map(|days| u64::from(days) * DAY_MS),
            every_ms: number(&self.every)?.map(|days| u64::from(days) * DAY_MS),
            cap: None,
        })
    }
}

fn table(visitor: &Visitor, all: &[Summary], change: &Shown<Change>) -> Markup {
    let rows = all.iter().rev().map(|summary| {
        let path = format!("/gifts/{}", summary.name.replace(' ', "%20"));
        let button = |reclaim: bool, revoke: bool, label| {
            change.around(html! {
                input type="hidden" name="campaign" value=(summary.name);
                input type="hidden" name="reclaim" value=(reclaim);
                @if revoke { input type="hidden" name="revoke" value="true"; }
                button { (visitor.text(label)) }
            })
        };
        let count = |name, count: u32| page::exact(&format!("{name}:{}", summary.name), count.into());
        [
            html! { a href=(visitor.link(&path)) { bdi { (summary.name) } } },
            count("count", summary.count),
            count("taken", summary.taken),
            count("waiting", summary.waiting),
            count("returned", summary.returned),
            summary.expires_ms.map_or(page::text("–"), page::time),
            html! {
                @if summary.waiting > 0 {
                    @if summary.kind == Kind::Invitation { (button(false, false, "gifts-refresh")) }
                    // It cannot be undone, so it takes two clicks.
                    details { summary { (visitor.text("gifts-reclaim")) } (button(true, false, "gifts-confirm")) }
                }
                @if let Some(allowance) = summary.allowance {
                    (visitor.format("gifts-renewing", &[("count", &allowance.running), ("paid", &allowance.paid)]))
                    @if let Some(lacking) = allowance.shortfall {
                        " " strong { (visitor.format("gifts-short", &[("amount", &lacking)])) }
                    }
                    @if allowance.running > 0 {
                        details { summary { (visitor.text("gifts-revoke")) } (button(true, true, "gifts-confirm")) }
                    }
                }
            },
        ]
    });
    let headings = [
        "gifts-name",
        "gifts-count",
        "gifts-taken",
        "gifts-waiting",
        "gifts-returned",
        "gifts-expires",
        "gifts-actions",
    ];
    let headings = headings.map(|id| visitor.text(id));
    page::table(headings, rows, &visitor.text("none-yet"))
}

fn fields(
    visitor: &Visitor,
    Fields { name, kind, amount, count, labels, days, every }: &Fields,
) -> Markup {
    let input = |label, name, value| {
        html! { label { (visitor.text(label)) input name=(name) value=(value) dir="auto"; } }
    };
    let kinds = [
        (Kind::Invitation, "invitation", "gifts-invitations"),
        (Kind::Gift, "gift", "gifts-gifts"),
        (Kind::Volunteer, "volunteer", "gifts-volunteers"),
    ];
    html! {
        (input("gifts-name", "name", name))
        label {
            (visitor.text("gifts-kind"))
            select name="kind" {
                @for (option, value, label) in kinds {
                    option value=(value) selected[*kind == Some(option)] {
                        (visitor.text(label))
                    }
                }
            }
        }
        (input("gifts-amount", "amount", amount))
        (input("gifts-count", "count", count))
        label { (visitor.text("gifts-labels")) textarea name="labels" rows="4" dir="auto" { (labels) } }
        (input("gifts-days", "days", days))
        (input("gifts-every", "every", every))
        button.main { (visitor.text("gifts-button")) }
    }
}
