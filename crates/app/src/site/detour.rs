//! The form for a mirror or a proxy, which works before joining too.

use std::sync::Arc;

use axum::Form;
use axum::extract::State;
use axum::response::{Html, Redirect};
use serde::Deserialize;
use tollgate_client::Detour;
use tollgate_web::page::{html, section};

use super::failure;
use super::state::Site;
use super::visitor::{Owner, Visitor};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fields {
    address: String,
}

pub async fn form(Owner(visitor): Owner) -> Html<String> {
    page(&visitor, "", None)
}

pub async fn submit(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Form(fields): Form<Fields>,
) -> Result<Redirect, Html<String>> {
    match add(&site, &fields).await {
        Ok(()) => Ok(Redirect::to(&visitor.link("/"))),
        Err(error) => Err(page(&visitor, &fields.address, Some(&error))),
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

fn page(visitor: &Visitor, address: &str, error: Option<&anyhow::Error>) -> Html<String> {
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
        @if let Some(error) = error { (failure::notice(visitor, error)) }
        (section(&visitor.text("detour-title"), &visitor.text("detour-hint"), form))
        a href=(visitor.link("/")) { (visitor.text("back")) }
    };
    visitor.page(&visitor.text("detour-title"), None, body)
}
