//! The switch that sends the whole device through the client, as a form and as JSON.

use std::sync::Arc;

use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use axum::response::Html;
use serde::Deserialize;
use serde_json::json;
use tollgate_web::form::{Form, Shown};
use tollgate_web::page::{html, section};

use super::failure;
use super::json_actions::{Body, Outcome, running};
use super::state::{Running, Site};
use super::visitor::{Owner, Visitor};
use crate::bypass_list::{self, BypassList};
use crate::device::{Change, Setting};

/// A whole file's list, as a form or JSON spells it.
pub const BODY_LIMIT: DefaultBodyLimit = DefaultBodyLimit::max(4 * crate::bypass_file::MAX_BYTES);

#[derive(Default, Deserialize)]
pub struct Fields {
    enabled: bool,
    bypass: Option<String>,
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
        let bypass = self.bypass.map(|typed| typed.parse()).transpose()?;
        let bypass = bypass.map(|BypassList(rules)| rules);
        site.tun.set(Change { enabled: self.enabled, bypass }).await.map(drop)
    }
}

pub async fn read(State(site): State<Arc<Site>>) -> Outcome {
    running(&site)?;
    Ok(Json(json!(site.tun.setting())))
}

pub async fn change(State(site): State<Arc<Site>>, body: Body<Change>) -> Outcome {
    let Json(change) = body?;
    running(&site)?;
    Ok(Json(json!(site.tun.set(change).await?)))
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
    let typed = form.typed.as_ref().and_then(|typed| typed.bypass.clone());
    let bypass = typed.unwrap_or_else(|| bypass_list::lines(&bypass));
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
