//! The page on which a relay's owner sees her earnings, invites her family, and sets her limits and exit rules.
//!
//! As with a client's, its address and its key are new at each start. It has a thread of its own, so it outlives a
//! restart of the relay.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::rejection::JsonRejection;
use axum::extract::{Query, Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;
use tokio::sync::{Mutex, Notify, watch};
use tollgate_app::site::{self, Failure};
use tollgate_platform::files;
use tollgate_protocol::Amount;
use tollgate_relay::{Config, Dashboard};
use tollgate_swap::Customer;
use tollgate_wallet::{Invitation, Origin, RequestId};
use tollgate_web::form::{self, Form, Forms, Outcome, Shown};
use tollgate_web::page::{self, Frame, Markup, Tone, html, section};

use super::exit_rules::{self, ExitForm, ExitRules};
use super::limits::{BadSetting, Limits};
use super::{earnings, invite};

/// In the data folder. It has the page's address, with its key.
pub const LINK: &str = "page.link";

pub struct Site {
    config: PathBuf,
    network: String,
    /// What a visitor must know.
    key: String,
    customer: earnings::Current,
    dashboard: watch::Receiver<Dashboard>,
    forms: Forms,
    /// One invitation at a time.
    inviting: Mutex<()>,
    limits: RunningLimits,
}

/// The limits that the relay runs with, and the way to change them.
struct RunningLimits {
    running: Mutex<Limits>,
    saved: Arc<Notify>,
}

type Shared = State<Arc<Site>>;

#[derive(Default, Deserialize)]
#[serde(default)]
struct InviteForm {
    amount: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LimitsForm {
    mbps: String,
    quota: String,
    hours: String,
    paused: bool,
}

impl From<Limits> for LimitsForm {
    fn from(limits: Limits) -> Self {
        Self {
            mbps: limits.claim_mbps.to_string(),
            quota: limits.monthly_quota_gb.map(|quota| quota.to_string()).unwrap_or_default(),
            hours: limits.hours.map(|hours| hours.to_string()).unwrap_or_default(),
            paused: limits.paused,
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
    dashboard: watch::Receiver<Dashboard>,
) -> anyhow::Result<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    let _entered = handle.enter();
    let listener = site::listen_at_new_origin()?;
    let key = format!("{:032x}", u128::from_le_bytes(tollgate_runtime::random()));
    let link = format!("http://{}/?key={key}", listener.local_addr()?);
    files::write(&config.data.join(LINK), format!("{link}\n").as_bytes())?;
    let site = Arc::new(Site {
        config: path,
        network,
        key,
        customer,
        dashboard,
        forms: Forms::open(&config.data),
        inviting: Mutex::default(),
        limits: RunningLimits { running: Mutex::new(Limits::of(config)), saved },
    });
    let routes = Router::new()
        .route("/", get(home))
        .merge(form::route::<InviteForm>())
        .merge(form::route::<LimitsForm>())
        .route("/v1/invite", post(invite_by_json))
        .route("/v1/limits", get(limits_as_json).post(limit_by_json))
        .merge(exit_rules::routes())
        .merge(earnings::routes())
        .with_state(site.clone())
        .route_layer(from_fn_with_state(site, require_key))
        .merge(tollgate_web::assets());
    tokio::spawn(tollgate_web::serve(listener, routes, Default::default()));
    Ok(link)
}

/// What there is to say of a form, unless it has simply succeeded.
pub fn outcome<F: Form>(form: &Shown<F>) -> Markup {
    match &form.outcome {
        Some(Outcome::Failed(error)) => failure(error),
        Some(Outcome::Repeated(_)) => page::notice(
            Tone::Warning,
            "This form had already been sent.",
            "Nothing was done twice. To do it again, fill in a new form.",
        ),
        Some(Outcome::Outdated) => page::notice(
            Tone::Warning,
            "The settings have changed since that form was loaded.",
            "It has not undone that change. Check the settings, and send the form again if you still want to.",
        ),
        Some(Outcome::Done(_)) | None => html! {},
    }
}

fn failure(error: &anyhow::Error) -> Markup {
    page::notice(Tone::Bad, "That did not work:", format!("{error:#}"))
}

async fn require_key(site: Shared, request: Request, next: Next) -> Response {
    #[derive(Default, Deserialize)]
    struct Parameters {
        key: String,
    }
    let Query(Parameters { key }) = Query::try_from_uri(request.uri()).unwrap_or_default();
    if key.as_bytes().ct_eq(site.key.as_bytes()).into() {
        return next.run(request).await;
    }
    Failure::no_key("use the link that `tollgate relay status` prints, which is new at each start")
        .into_response()
}

impl Form for InviteForm {
    type Site = Site;
    type Done = Invitation;
    const ACTION: &str = "/invite";
    const PAGE: &str = "/";
    /// A gift whose link nobody waits for is not acknowledged, so it answers the next equal form.
    const OUTLIVES_BROWSER: bool = false;

    fn settings(_: &Site) -> Option<String> {
        None
    }

    async fn carry_out(self, site: Arc<Site>, name: String) -> anyhow::Result<Invitation> {
        let made = || site.forms.results::<Self>();
        site::invite_by_form(&name, &self.amount, made, |gift| site.invite(gift, Origin::Command))
            .await
    }
}

impl Form for LimitsForm {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/limits";
    const PAGE: &str = "/";

    /// A new speed may remove `limit_mbps`.
    fn settings(site: &Site) -> Option<String> {
        let limits = site.load().ok().map(|config| (Limits::of(&config), config.limit_mbps));
        Some(json!(limits).to_string())
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        fn read<T: std::str::FromStr>(
            typed: &str,
            rule: impl ToString,
        ) -> Result<Option<T>, BadSetting> {
            let typed = Some(typed.trim()).filter(|typed| !typed.is_empty());
            typed.map(str::parse).transpose().map_err(|_| BadSetting(rule.to_string()))
        }
        let limits = Limits {
            claim_mbps: read(&self.mbps, "the speed is a number, such as 50 or 7.5")?
                .unwrap_or(0.0),
            monthly_quota_gb: read(&self.quota, "the quota is a whole number of gigabytes")?,
            hours: read(&self.hours, tollgate_relay::BadHours)?,
            paused: self.paused,
        };
        site.limits.set(limits, &site.config).await
    }
}

async fn invite_by_json(
    site: Shared,
    body: Result<Json<site::Invite>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    Ok(Json(json!({ "link": site.invite(body?.0.gift(), Origin::KeepsId).await? })))
}

async fn limits_as_json(site: Shared) -> Result<Json<Limits>, Failure> {
    Ok(Json(Limits::of(&site.load()?)))
}

async fn limit_by_json(
    site: Shared,
    body: Result<Json<Limits>, JsonRejection>,
) -> Result<Json<Limits>, Failure> {
    match site.limits.set(body?.0, &site.config).await {
        Err(error) if error.is::<BadSetting>() => Err(Failure::bad_input(error)),
        Err(error) => Err(error.into()),
        Ok(()) => limits_as_json(site).await,
    }
}

impl AsRef<Forms> for Site {
    fn as_ref(&self) -> &Forms {
        &self.forms
    }
}

impl Site {
    pub fn customer(&self) -> Arc<Customer> {
        self.customer.borrow().clone()
    }

    pub fn link(&self, path: &str) -> String {
        format!("{path}?key={}", self.key)
    }

    pub fn page(&self, body: Markup) -> Html<String> {
        let frame = Frame {
            role: "relay",
            network: &self.network,
            language: "en",
            is_right_to_left: false,
            home: &self.link("/"),
            status: None,
            offline: tollgate_web::page::OFFLINE,
            replaced: tollgate_web::page::REPLACED,
            menu: html! {},
        };
        frame.around(body)
    }

    /// It shares the limits' turn, since both rewrite one file.
    pub async fn set_exit_rules(&self, rules: &ExitRules) -> anyhow::Result<()> {
        let _turn = self.limits.running.lock().await;
        rules.save(&self.config)?;
        self.limits.saved.notify_one();
        Ok(())
    }

    pub fn load(&self) -> anyhow::Result<Config> {
        Ok(Config::load(&self.config)?)
    }

    async fn invite(
        &self,
        gift: Option<(RequestId, Amount)>,
        origin: Origin,
    ) -> anyhow::Result<Invitation> {
        let _turn = self.inviting.lock().await;
        invite::make(&self.load()?, gift, origin).await
    }
}

impl RunningLimits {
    async fn set(&self, limits: Limits, file: &Path) -> anyhow::Result<()> {
        let mut running = self.running.lock().await;
        let is_unsaved = limits != Limits::of(&Config::load(file)?);
        if is_unsaved {
            limits.save(file)?;
        }
        if is_unsaved || limits != *running {
            *running = limits;
            self.saved.notify_one();
        }
        Ok(())
    }
}

async fn home(
    site: Shared,
    invite: Shown<InviteForm>,
    mut limits: Shown<LimitsForm>,
    mut exit: Shown<ExitForm>,
) -> Html<String> {
    let config = match site.load() {
        Ok(config) => config,
        Err(error) => return site.page(failure(&error)),
    };
    let LimitsForm { mbps, quota, hours, paused } =
        limits.typed.take().unwrap_or_else(|| Limits::of(&config).into());
    let amount = invite.typed.as_ref().map(|typed| &typed.amount);
    let invite_fields = html! {
        label { "Credit to include, in GB" input name="amount" value=[amount] inputmode="decimal"; }
        button.main { "Make an invitation" }
    };
    let limits_fields = html! {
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
    };
    let controls = html! {
        (section("Invite your family", "The link leads to this relay. A newcomer needs credit, which comes from your earnings.", html! {
            (invite.around(invite_fields))
            @if let (None, Some(last)) = (invite.done(), site.forms.results::<InviteForm>().first()) {
                details { summary { "Your last invitation, which may have been used" } (show(last)) }
            }
        }))
        (section("Limits", "Leave the quota or the hours empty for no limit.", limits.around(limits_fields)))
        (exit_rules::controls(&mut exit, &config))
        nav {
            a.button href=(site.link("/earnings")) { "Sell or pass on earnings" }
        }
    };
    let dashboard = site.dashboard.borrow().clone();
    site.page(html! {
        @if limits.done().is_some() {
            (page::notice(Tone::Good, "Saved.", "If the relay must now rest, open connections get a few seconds to finish."))
        }
        @if exit.done().is_some() {
            (page::notice(Tone::Good, "Saved.", "The rules hold at once, also for open connections."))
        }
        (outcome(&exit))
        (outcome(&limits))
        (outcome(&invite))
        @if let Some(made) = invite.done() {
            (section("Your invitation", "Whoever uses it first gets its credit. Whoever sees it can block your relay.", show(made)))
        }
        (dashboard.around(controls))
    })
}

fn show(invitation: &Invitation) -> Markup {
    let link = invitation.to_string();
    html! {
        (site::qr_code(&link, "The invitation as a QR code"))
        div.copyable {
            code #invitation { (link) }
            button type="button" data-copy="invitation" data-done="Copied" { "Copy" }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_change_of_limits_is_passed_to_the_relay() {
        let folder = tempfile::tempdir().unwrap();
        let config = folder.path().join("relay.toml");
        std::fs::write(&config, "claim_mbps = 5").unwrap();
        let limits =
            |paused| Limits { claim_mbps: 5.0, monthly_quota_gb: None, hours: None, paused };
        let running = RunningLimits { running: Mutex::new(limits(false)), saved: Arc::default() };
        for paused in [false, true] {
            running.set(limits(paused), &config).now_or_never().unwrap().unwrap();
            assert_eq!(running.saved.notified().now_or_never().is_some(), paused);
        }
    }
}
