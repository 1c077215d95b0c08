//! The page on which a relay's owner acts: she invites her family, and sets her limits.
//!
//! As with a client's, its address and its key are new at each start. It has a thread of its own, so it outlives a
//! restart of the relay.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::rejection::JsonRejection;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Form, Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;
use tokio::sync::{Mutex, Notify};
use tollgate_app::site::{self, Failure};
use tollgate_platform::files;
use tollgate_protocol::Amount;
use tollgate_relay::Config;
use tollgate_wallet::{Invitation, Origin, RequestId};
use tollgate_web::page::{self, Frame, Markup, Tone, html, section};

use super::limits::{BadSetting, Limits};
use super::{earnings, invite};

/// In the data folder. It has the page's address, with its key.
pub const LINK: &str = "page.link";

struct Site {
    config: PathBuf,
    network: String,
    /// `key=…`
    query: String,
    saved: Arc<Notify>,
    /// One invitation at a time. It has the request whose gift each form was given, for when that is reloaded.
    turn: Mutex<BTreeMap<RequestId, RequestId>>,
    /// Those that the relay runs with.
    limits: Mutex<Limits>,
}

type Shared = State<Arc<Site>>;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Fields {
    amount: String,
    /// New each time that the form is shown, so that a reload gives the same gift.
    id: String,
    mbps: String,
    quota: String,
    hours: String,
    paused: bool,
}

impl From<Limits> for Fields {
    fn from(limits: Limits) -> Self {
        Self {
            mbps: limits.claim_mbps.to_string(),
            quota: limits.monthly_quota_gb.map(|quota| quota.to_string()).unwrap_or_default(),
            hours: limits.hours.map(|hours| hours.to_string()).unwrap_or_default(),
            paused: limits.paused,
            ..Self::default()
        }
    }
}

/// Serves the page until the process ends, and returns its link. It tells `saved` when the limits have changed.
pub fn start(
    path: PathBuf,
    config: &Config,
    network: String,
    saved: Arc<Notify>,
    customer: earnings::Current,
) -> anyhow::Result<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    let _entered = handle.enter();
    let listener = site::listen_at_new_origin()?;
    let query = format!("key={:032x}", u128::from_le_bytes(tollgate_runtime::random()));
    let link = format!("http://{}/?{query}", listener.local_addr()?);
    files::write(&config.data.join(LINK), format!("{link}\n").as_bytes())?;
    let site = Arc::new(Site {
        config: path,
        network,
        query,
        saved,
        turn: Mutex::default(),
        limits: Mutex::new(Limits::of(config)),
    });
    let routes = Router::new()
        .route("/", get(async |site: Shared| site.render(Ok(html! {}), None)))
        .route("/invite", post(invite_by_form))
        .route("/limits", post(limit_by_form))
        .route("/v1/invite", post(invite_by_json))
        .route("/v1/limits", get(limits_as_json).post(limit_by_json))
        .with_state(site.clone())
        .merge(earnings::routes(customer, site.network.clone()))
        .route_layer(from_fn_with_state(site, require_key))
        .merge(tollgate_web::assets());
    tokio::spawn(tollgate_web::serve(listener, routes, Default::default()));
    Ok(link)
}

async fn require_key(site: Shared, request: Request, next: Next) -> Response {
    let query = request.uri().query().unwrap_or_default();
    if query.as_bytes().ct_eq(site.query.as_bytes()).into() {
        return next.run(request).await;
    }
    Failure::no_key("use the link that `tollgate relay status` prints, which is new at each start")
        .into_response()
}

async fn invite_by_form(site: Shared, Form(Fields { amount, id, .. }): Form<Fields>) -> Response {
    let made = async {
        let amount = (!amount.trim().is_empty()).then(|| site::gigabytes(&amount)).transpose()?;
        let gift = amount.map(|amount| (RequestId::named(&id), amount));
        let link = site.invite_once_per_form(gift).await?.to_string();
        let body = html! {
            (site::qr_code(&link, "The invitation as a QR code"))
            div.copyable {
                code #invitation { (link) }
                button type="button" data-copy="invitation" data-done="Copied" { "Copy" }
            }
        };
        let hint = "Whoever uses it first gets its credit. Whoever sees it can block your relay.";
        Ok(section("Your invitation", hint, body))
    };
    site.render(made.await, None)
}

async fn invite_by_json(
    site: Shared,
    body: Result<Json<site::Invite>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    Ok(Json(json!({ "link": site.invite(body?.0.gift()).await? })))
}

async fn limit_by_form(site: Shared, Form(fields): Form<Fields>) -> Response {
    fn read<T: std::str::FromStr>(
        typed: &str,
        rule: impl ToString,
    ) -> Result<Option<T>, BadSetting> {
        let typed = Some(typed.trim()).filter(|typed| !typed.is_empty());
        typed.map(str::parse).transpose().map_err(|_| BadSetting(rule.to_string()))
    }
    let saved = async {
        site.limit(Limits {
            claim_mbps: read(&fields.mbps, "the speed is a number, such as 50 or 7.5")?
                .unwrap_or(0.0),
            monthly_quota_gb: read(&fields.quota, "the quota is a whole number of gigabytes")?,
            hours: read(&fields.hours, tollgate_relay::BadHours)?,
            paused: fields.paused,
        })
        .await?;
        Ok(page::notice(
            Tone::Good,
            "Saved.",
            "If the relay must now rest, open connections get a few seconds to finish.",
        ))
    };
    let saved = saved.await;
    let refused = saved.is_err().then_some(fields);
    site.render(saved, refused)
}

async fn limits_as_json(site: Shared) -> Result<Json<Limits>, Failure> {
    Ok(Json(Limits::of(&site.load()?)))
}

async fn limit_by_json(
    site: Shared,
    body: Result<Json<Limits>, JsonRejection>,
) -> Result<Json<Limits>, Failure> {
    match site.limit(body?.0).await {
        Err(error) if error.is::<BadSetting>() => Err(Failure::bad_input(error)),
        Err(error) => Err(error.into()),
        Ok(()) => limits_as_json(site).await,
    }
}

impl Site {
    fn load(&self) -> anyhow::Result<Config> {
        Ok(Config::load(&self.config)?)
    }

    async fn invite(&self, gift: Option<(RequestId, Amount)>) -> anyhow::Result<Invitation> {
        let _turn = self.turn.lock().await;
        invite::make(&self.load()?, gift, Origin::KeepsId, drop).await
    }

    /// A gift is a form's own only once it is paid for. Until then, any equal form or command may take it over.
    async fn invite_once_per_form(
        &self,
        gift: Option<(RequestId, Amount)>,
    ) -> anyhow::Result<Invitation> {
        let Some((form, amount)) = gift else { return self.invite(None).await };
        let mut given = self.turn.lock().await;
        let request = given.get(&form).copied().unwrap_or_else(RequestId::random);
        let on_paid = |request| _ = given.insert(form, request);
        invite::make(&self.load()?, Some((request, amount)), Origin::Command, on_paid).await
    }

    async fn limit(&self, limits: Limits) -> anyhow::Result<()> {
        let mut running = self.limits.lock().await;
        let is_unsaved = limits != Limits::of(&self.load()?);
        if is_unsaved {
            limits.save(&self.config)?;
        }
        if is_unsaved || limits != *running {
            *running = limits;
            self.saved.notify_one();
        }
        Ok(())
    }

    fn render(&self, outcome: anyhow::Result<Markup>, refused: Option<Fields>) -> Response {
        let shown = |part: anyhow::Result<Markup>| {
            let failed =
                |error| page::notice(Tone::Bad, "That did not work:", format!("{error:#}"));
            part.unwrap_or_else(failed)
        };
        let frame = Frame {
            role: "relay",
            network: &self.network,
            language: "en",
            is_right_to_left: false,
            home: &format!("/?{}", self.query),
            status: None,
            offline: "",
            menu: html! {},
        };
        let forms = self.load().map(|config| self.forms(&config, refused));
        Html::into_response(frame.around(html! { (shown(outcome)) (shown(forms)) }))
    }

    fn forms(&self, config: &Config, refused: Option<Fields>) -> Markup {
        let Fields { mbps, quota, hours, paused, .. } =
            refused.unwrap_or_else(|| Limits::of(config).into());
        let invite = html! {
            form method="post" action={ "/invite?" (self.query) } {
                label { "Credit to include, in GB" input name="amount" inputmode="decimal" autocomplete="off"; }
                input type="hidden" name="id" value=(tollgate_runtime::random::<u64>());
                button.main { "Make an invitation" }
            }
        };
        let limits = html! {
            form method="post" action={ "/limits?" (self.query) } {
                label { "Upload speed, in Mbps" input name="mbps" value=(mbps) required; }
                label { "Monthly quota, in GB" input name="quota" value=(quota); }
                label { "Hours" input name="hours" value=(hours) placeholder="Mon-Fri 22:00-07:00, Sat-Sun"; }
                label {
                    "State"
                    select name="paused" {
                        option value="false" { "Relaying" }
                        option value="true" selected[paused] { "Paused" }
                    }
                }
                button.main { "Save" }
            }
        };
        html! {
            (section("Invite your family", "The link leads to this relay. A newcomer needs credit, which comes from your earnings.", invite))
            (section("Limits", "Leave the quota or the hours empty for no limit.", limits))
            nav {
                a.button href={ "/earnings?" (self.query) } { "Sell or pass on earnings" }
                @if let Some(api) = config.api { a.button href={ "http://" (api) } { "Traffic and earnings" } }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_change_of_limits_is_passed_to_the_relay_and_it_waits_for_no_invitation() {
        let folder = tempfile::tempdir().unwrap();
        let config = folder.path().join("relay.toml");
        std::fs::write(&config, "claim_mbps = 5").unwrap();
        let limits =
            |paused| Limits { claim_mbps: 5.0, monthly_quota_gb: None, hours: None, paused };
        let site = Site {
            config,
            network: String::new(),
            query: String::new(),
            saved: Arc::default(),
            turn: Mutex::default(),
            limits: Mutex::new(limits(false)),
        };
        let _inviting = site.turn.try_lock().unwrap();
        for paused in [false, true] {
            site.limit(limits(paused)).now_or_never().unwrap().unwrap();
            assert_eq!(site.saved.notified().now_or_never().is_some(), paused);
        }
    }
}
