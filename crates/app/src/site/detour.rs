//! The form for a mirror or a proxy, which works before joining too.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Html;
use serde::Deserialize;
use tollgate_client::Detour;
use tollgate_web::form::{Form, Shown};
use tollgate_web::page::{Tone, html, notice, section};

use super::failure;
use super::state::Site;
use super::visitor::Owner;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fields {
    address: String,
}

impl Form for Fields {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/detour";

    /// A proxy replaces the last one. A mirror replaces nothing.
    fn settings(site: &Site) -> Option<String> {
        Some(Detour::proxy_saved_in(&site.data).unwrap_or_default())
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        add(&site, &self).await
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

pub async fn page(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    form: Shown<Fields>,
) -> Html<String> {
    // An empty box removes the proxy, so it is empty only if there is none, or the user has cleared it.
    let typed = form.typed.as_ref().map(|typed| typed.address.clone());
    let address = typed.or_else(|| Detour::proxy_saved_in(&site.data));
    let fields = html! {
        label {
            (visitor.text("detour-address"))
            input name="address" value=[address] dir="ltr" spellcheck="false";
        }
        button.main { (visitor.text("detour-button")) }
    };
    let body = html! {
        @if form.done().is_some() { (notice(Tone::Good, visitor.text("detour-saved"), "")) }
        (failure::outcome(&visitor, &form))
        (section(&visitor.text("detour-title"), &visitor.text("detour-hint"), form.around(fields)))
        a href=(visitor.link("/")) { (visitor.text("back")) }
    };
    visitor.page(&visitor.text("detour-title"), None, body)
}
