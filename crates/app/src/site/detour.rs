//! The form for a mirror or a proxy, which works before joining too.

use std::sync::Arc;

use axum::Form;
use axum::extract::State;
use axum::response::Html;
use serde::Deserialize;
use tollgate_client::Detour;
use tollgate_web::page::{Markup, Tone, html, notice, section};

use super::failure;
use super::state::Site;
use super::visitor::{Owner, Visitor};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fields {
    address: String,
}

pub async fn form(Owner(visitor): Owner) -> Html<String> {
    page(&visitor, "", html! {})
}

pub async fn submit(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Form(fields): Form<Fields>,
) -> Html<String> {
    match add(&site, &fields).await {
        Ok(()) => page(&visitor, "", notice(Tone::Good, visitor.text("detour-saved"), "")),
        Err(error) => page(&visitor, &fields.address, failure::notice(&visitor, &error)),
    }
}

pub async fn add(site: &Site, fields: &Fields) -> anyhow::Result<()> {
    let detour: Detour = fields.address.parse()?;
    match site.client.get() {
        Some(client) => client.add_detour(detour).await?,
        None => detour.save_in(&site.data)?,
    }
    Ok(())
}

fn page(visitor: &Visitor, address: &str, outcome: Markup) -> Html<String> {
    let form = html! {
        form method="post" action=(visitor.link("/detour")) {
            label {
                (visitor.text("detour-address"))
                input name="address" value=(address) dir="ltr" autocomplete="off" spellcheck="false";
            }
            button.main { (visitor.text("detour-button")) }
        }
    };
    let body = html! {
        (outcome)
        (section(&visitor.text("detour-title"), &visitor.text("detour-hint"), form))
        a href=(visitor.link("/")) { (visitor.text("back")) }
    };
    visitor.page(&visitor.text("detour-title"), None, body)
}
