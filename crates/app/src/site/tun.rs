//! The switch that sends the whole device through the client, as a form and as JSON.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{Html, Redirect};
use axum::{Form, Json};
use serde::Deserialize;
use serde_json::json;
use tollgate_protocol::HostRule;
use tollgate_web::page::{html, section};

use super::failure;
use super::json_actions::{Body, Outcome, running};
use super::state::{Running, Site};
use super::visitor::{Owner, Visitor};
use crate::device::{BypassList, Setting};

#[derive(Deserialize)]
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

pub async fn form(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    _: Running,
) -> Html<String> {
    let Setting { enabled, bypass } = site.tun.setting();
    let lines = Vec::from_iter(bypass.iter().map(HostRule::to_string));
    page(&visitor, enabled, &lines.join("\n"), None)
}

pub async fn submit(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    _: Running,
    Form(fields): Form<Fields>,
) -> Result<Redirect, Html<String>> {
    let changed = async {
        let BypassList(bypass) = fields.bypass.parse()?;
        site.tun.set(Setting { enabled: fields.enabled, bypass }).await
    };
    match changed.await {
        Ok(()) => Ok(Redirect::to(&visitor.link("/"))),
        Err(error) => Err(page(&visitor, site.tun.setting().enabled, &fields.bypass, Some(&error))),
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

fn page(
    visitor: &Visitor,
    is_on: bool,
    bypass: &str,
    error: Option<&anyhow::Error>,
) -> Html<String> {
    let form = html! {
        p { strong { (describe(visitor, is_on)) } }
        form method="post" action=(visitor.link("/tun")) {
            input type="hidden" name="enabled" value=(!is_on);
            label {
                (visitor.text("tun-bypass"))
                textarea name="bypass" rows="4" dir="ltr" spellcheck="false" readonly[is_on] { (bypass) }
            }
            button.main { (visitor.text(if is_on { "tun-turn-off" } else { "tun-turn-on" })) }
        }
    };
    let body = html! {
        @if let Some(error) = error { (failure::notice(visitor, error)) }
        (section(&visitor.text("tun-title"), &visitor.text("tun-hint"), form))
        a href=(visitor.link("/")) { (visitor.text("back")) }
    };
    visitor.page(&visitor.text("tun-title"), None, body)
}
