//! The switch that sends the whole device through the client, as a form and as JSON.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Html;
use serde::Deserialize;
use serde_json::json;
use tollgate_protocol::HostRule;
use tollgate_web::form::{Form, Shown};
use tollgate_web::page::{html, section};

use super::failure;
use super::json_actions::{Body, Outcome, running};
use super::state::{Running, Site};
use super::visitor::{Owner, Visitor};
use crate::device::{BypassList, Setting};

#[derive(Default, Deserialize)]
pub struct Fields {
    enabled: bool,
    bypass: String,
}

/// The body of `POST /v1/tun`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    enabled: bool,
    /// Without it, the list stays as it is.
    bypass: Option<Vec<HostRule>>,
}

impl Form for Fields {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/tun";
    const NEXT: Option<&str> = Some("/");

    fn settings(site: &Site) -> Option<String> {
        Some(json!(site.tun.setting()).to_string())
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        site.running()?;
        let BypassList(bypass) = self.bypass.parse()?;
        site.tun.set(Setting { enabled: self.enabled, bypass }).await
    }
}

pub async fn read(State(site): State<Arc<Site>>) -> Outcome {
    running(&site)?;
    Ok(Json(json!(site.tun.setting())))
}

pub async fn change(State(site): State<Arc<Site>>, body: Body<Change>) -> Outcome {
    let Json(Change { enabled, bypass }) = body?;
    running(&site)?;
    let setting = Setting { enabled, bypass: bypass.unwrap_or(site.tun.setting().bypass) };
    site.tun.set(setting.clone()).await?;
    Ok(Json(json!(setting)))
}

/// Says which programs go through the client.
pub fn describe(visitor: &Visitor, is_on: bool) -> String {
    visitor.text(if is_on { "tun-on" } else { "tun-off" })
}

pub async fn page(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    _: Running,
    form: Shown<Fields>,
) -> Html<String> {
    let Setting { enabled: is_on, bypass } = site.tun.setting();
    let bypass = Vec::from_iter(bypass.iter().map(HostRule::to_string)).join("\n");
    let bypass = form.typed.as_ref().map_or(&bypass, |typed| &typed.bypass);
    let switch = html! {
        p { strong { (describe(&visitor, is_on)) } }
        (form.around(html! {
            input type="hidden" name="enabled" value=(!is_on);
            label {
                (visitor.text("tun-bypass"))
                textarea name="bypass" rows="4" dir="ltr" spellcheck="false" readonly[is_on] { (bypass) }
            }
            button.main { (visitor.text(if is_on { "tun-turn-off" } else { "tun-turn-on" })) }
        }))
    };
    let body = html! {
        (failure::outcome(&visitor, &form))
        (section(&visitor.text("tun-title"), &visitor.text("tun-hint"), switch))
        a href=(visitor.link("/")) { (visitor.text("back")) }
    };
    visitor.page(&visitor.text("tun-title"), None, body)
}
