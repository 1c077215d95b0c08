//! Inviting one friend.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::Html;
use futures::future::join_all;
use serde::Deserialize;
use tokio::time::timeout;
use tollgate_client::Client;
use tollgate_protocol::Amount;
use tollgate_wallet::{GiftRequest, Invitation, Origin, RequestId};
use tollgate_web::form::{Form, Shown};
use tollgate_web::page::{Markup, html, section};

use super::actions::{gigabytes, inner_page, qr_code};
use super::failure;
use super::state::{Running, Site};
use super::visitor::{Owner, Visitor};
use crate::actions;
use crate::owner::Request;

/// How many earlier invitations the page looks at. "Invite many" lists them all.
const OTHERS_SHOWN: usize = 5;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Fields {
    amount: String,
}

impl Form for Fields {
    type Site = Site;
    type Done = Invitation;
    const ACTION: &str = "/invite";
    /// A gift whose link nobody waits for is not acknowledged, so it answers the next equal form.
    const OUTLIVES_BROWSER: bool = false;

    fn settings(_: &Site) -> Option<String> {
        None
    }

    async fn carry_out(self, site: Arc<Site>, name: String) -> anyhow::Result<Invitation> {
        let made = || site.forms.results::<Self>();
        invite_by_form(&name, &self.amount, made, |gift| invite(&site, gift)).await
    }
}

/// Makes the invitation for the form with this name, which has a gift if an amount was typed. A gift that was cut short
/// may since have answered another form, and be among those `made`. It is not given to two friends.
pub async fn invite_by_form<F: Future<Output = anyhow::Result<Invitation>>>(
    name: &str,
    amount: &str,
    made: impl Fn() -> Vec<Invitation>,
    invite: impl Fn(Option<(RequestId, Amount)>) -> F,
) -> anyhow::Result<Invitation> {
    if amount.trim().is_empty() {
        return invite(None).await;
    }
    let amount = gigabytes(amount)?;
    let mut name = name.to_owned();
    loop {
        let invitation = invite(Some((RequestId::of_form(&name), amount))).await?;
        if made().iter().all(|other| other.gift != invitation.gift) {
            return Ok(invitation);
        }
        name.push('+');
    }
}

pub async fn page(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
    form: Shown<Fields>,
) -> Html<String> {
    let all = site.forms.results::<Fields>();
    let (invitation, title) = match form.done() {
        Some(made) => (Some(made), "invite-made"),
        None => (all.first(), "invite-last"),
    };
    let others =
        all.iter().filter(|it| it.gift.is_some() && it.gift != invitation.and_then(|it| it.gift));
    let unspent = async |invitation| (!is_spent(&client, invitation).await).then_some(invitation);
    let (invitation, others) = tokio::join!(
        async { unspent(invitation?).await },
        join_all(others.take(OTHERS_SHOWN).map(&unspent))
    );
    let others = Vec::from_iter(others.into_iter().flatten());
    let fee = client.wallet().network().params().transfer_fee();
    let mut hint = visitor.format("invite-hint", &[("fee", &fee)]);
    if client.wallet().known_balance().is_some() {
        let most = visitor.format("invite-most", &[("most", &client.wallet().most_to_send())]);
        hint = format!("{most} {hint}");
    }
    let fields = html! {
        label {
            (visitor.text("invite-amount"))
            input name="amount" value=[form.typed.as_ref().map(|typed| &typed.amount)] inputmode="decimal" dir="ltr";
        }
        button.main { (visitor.text("invite-button")) }
    };
    let body = html! {
        (failure::outcome(&visitor, &form))
        @if let Some(invitation) = invitation { (show(&visitor, title, invitation)) }
        (section(&visitor.text("invite-title"), &hint, form.around(fields)))
        @if !others.is_empty() { (list(&visitor, &others)) }
    };
    inner_page(&visitor, &client, body)
}

async fn invite(site: &Site, gift: Option<(RequestId, Amount)>) -> anyhow::Result<Invitation> {
    let client = site.running()?;
    let relays = actions::relays_of(client)?;
    let Some((id, amount)) = gift else { return Ok(relays) };
    let invitation = Some(relays.clone());
    let request = Request::Give(GiftRequest { id, amount, origin: Origin::Command, invitation });
    let turn = site.service.take_turn(&request).await?;
    let (request, gift) = actions::give(&site.service, request).await?;
    // Nothing is awaited from here on, so a repeat finds either the form's result or an unacknowledged gift.
    let wallet = client.wallet().clone();
    tokio::spawn(async move {
        if let Err(error) = wallet.payment(request).acknowledge().await {
            tracing::warn!("the next equal invitation may have the same gift: {error}");
        }
        drop(turn);
    });
    Ok(Invitation { gift: Some(gift), ..relays })
}

/// Whether the ledger says at once that an invitation's gift has been taken, or taken back.
async fn is_spent(client: &Client, invitation: &Invitation) -> bool {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let Some(gift) = invitation.gift else { return false };
    matches!(timeout(TIMEOUT, client.wallet().is_waiting(gift)).await, Ok(Ok(false)))
}

fn show(visitor: &Visitor, title: &str, invitation: &Invitation) -> Markup {
    let amount = invitation.gift.map(|gift| gift.amount()).unwrap_or_default();
    let link = invitation.to_string();
    let body = html! {
        (qr_code(&link, &visitor.text("invite-qr")))
        (visitor.copyable("invitation", "join-link", &link))
    };
    let hint = visitor.format("invite-made-hint", &[("amount", &amount)]);
    section(&visitor.text(title), &hint, body)
}

fn list(visitor: &Visitor, invitations: &[&Invitation]) -> Markup {
    let links = html! {
        @for (place, invitation) in invitations.iter().enumerate() {
            details {
                summary { (invitation.gift.map(|gift| gift.amount()).unwrap_or_default()) }
                (visitor.copyable(&format!("waiting-{place}"), "join-link", invitation))
            }
        }
    };
    section(&visitor.text("invite-others"), &visitor.text("invite-others-hint"), links)
}
