//! What the owner can do from the page: join, add credit, invite a friend and back up.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Form;
use axum::extract::State;
use axum::response::{Html, Redirect};
use qrcode::{Color, EcLevel, QrCode};
use serde::Deserialize;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tollgate_client::Client;
use tollgate_protocol::{AccountId, Amount, SecretKey};
use tollgate_wallet::{GiftRequest, Invitation, Link, Origin, RequestId, WalletError, key_of};
use tollgate_web::page::{self, Markup, Tone, html, section};

use super::failure::{self, BadAmount};
use super::state::{Join, Running, Site};
use super::visitor::{Owner, Visitor};
use crate::owner::Request;
use crate::{actions, wallet};

type Page = Html<String>;

/// The fields of every form.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Fields {
    link: String,
    phrase: String,
    amount: String,
    /// New each time that the form for an invitation is shown.
    nonce: String,
}

pub fn join_form(visitor: &Visitor, is_joining: bool) -> Page {
    join_page(visitor, &Fields::default(), html! { @if is_joining { (joining_notice(visitor)) } })
}

fn joining_notice(visitor: &Visitor) -> Markup {
    page::notice(Tone::Warning, visitor.text("join-waiting"), "")
}

fn join_page(visitor: &Visitor, typed: &Fields, outcome: Markup) -> Page {
    let Fields { link, phrase, .. } = typed;
    let form = html! {
        form method="post" action=(visitor.link("/")) {
            label { (visitor.text("join-link")) (link_field(link)) }
            details open[!phrase.is_empty()] {
                summary { (visitor.text("join-restore")) }
                label {
                    (visitor.text("join-phrase"))
                    textarea name="phrase" rows="3" dir="ltr" autocomplete="off" spellcheck="false" { (phrase) }
                }
            }
            button.main { (visitor.text("join-button")) }
            div.pending { (joining_notice(visitor)) }
        }
    };
    let body = html! {
        (outcome)
        @if visitor.is_owner() {
            (section(&visitor.text("join-title"), &visitor.text("join-hint"), form))
            a href=(visitor.link("/detour")) { (visitor.text("detour-title")) }
        } @else {
            (page::notice(Tone::Warning, visitor.text("locked"), visitor.text("locked-advice")))
        }
    };
    visitor.page(&visitor.text("not-joined"), None, body)
}

pub async fn join(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Form(fields): Form<Fields>,
) -> Result<Redirect, Page> {
    let phrase = Some(fields.phrase.trim()).filter(|phrase| !phrase.is_empty());
    match try_to_join(&site, &fields.link, phrase).await {
        Ok(()) => Ok(Redirect::to(&visitor.link("/"))),
        Err(error) => Err(join_page(&visitor, &fields, failure::notice(&visitor, &error))),
    }
}

pub async fn try_to_join(site: &Arc<Site>, link: &str, phrase: Option<&str>) -> anyhow::Result<()> {
    let invitation = link.parse()?;
    let key = phrase.map(key_of).transpose()?;
    let (outcome, answer) = oneshot::channel();
    let account: Option<AccountId> = key.as_ref().map(SecretKey::id);
    let _ = site.joins.send(Join { invitation, key, outcome }).await;
    if let Ok(outcome) = answer.await {
        return outcome;
    }
    // The client has started already, by an earlier request or by an invitation that it remembered.
    let client = site.client.get().context("the client is stopping")?;
    let is_same_wallet = account.is_none_or(|account| account == client.wallet().account());
    ensure!(is_same_wallet, wallet::OtherWallet(site.wallet_key.clone()));
    // A restore needs only the invitation's relays, and its gift has usually been taken long ago.
    let is_empty_gift =
        |error: &anyhow::Error| error.downcast_ref().is_some_and(WalletError::is_empty_gift);
    match finish(take(site.clone(), link.to_owned())).await {
        Err(error) if account.is_some() && is_empty_gift(&error) => Ok(()),
        taken => taken,
    }
}

pub async fn redeem_form(Owner(visitor): Owner, Running(client): Running) -> Page {
    redeem_page(&visitor, &client, "", html! {})
}

pub async fn redeem(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
    Form(fields): Form<Fields>,
) -> Page {
    let gift = fields.link.parse().ok().and_then(|link: Link| link.gift());
    let was_taken = gift.is_some_and(|gift| client.wallet().has_redeemed(gift));
    match finish(take(site.clone(), fields.link.clone())).await {
        Ok(()) if was_taken => {
            let notice = page::notice(
                Tone::Warning,
                visitor.text("redeem-none"),
                visitor.text("redeem-own"),
            );
            redeem_page(&visitor, &client, "", notice)
        }
        Ok(()) => {
            // A gift that has just arrived is often being turned into notes.
            let done = match client.wallet().known_balance_within(Duration::from_secs(3)).await {
                Some(balance) => visitor.format("redeem-done", &[("amount", &balance.total())]),
                None => visitor.text("redeem-done-unknown"),
            };
            let notice = match gift {
                Some(_) => page::notice(Tone::Good, done, ""),
                None => page::notice(Tone::Warning, visitor.text("redeem-relays-only"), done),
            };
            redeem_page(&visitor, &client, "", notice)
        }
        Err(error) => {
            redeem_page(&visitor, &client, &fields.link, failure::notice(&visitor, &error))
        }
    }
}

pub async fn invite_form(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
) -> Page {
    let mut made = site.invitation.lock().clone();
    if let Some(invitation) = &made
        && is_spent(&client, invitation).await
    {
        made = None;
    }
    let made = html! { @if let Some(invitation) = made { (show(&visitor, &invitation)) } };
    invite_page(&visitor, &client, made)
}

pub async fn invite(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
    Form(fields): Form<Fields>,
) -> Result<Redirect, Page> {
    match give(&site, &client, fields).await {
        Ok(()) => Ok(Redirect::to(&visitor.link("/invite"))),
        Err(error) => Err(invite_page(&visitor, &client, failure::notice(&visitor, &error))),
    }
}

pub async fn backup_form(Owner(visitor): Owner, Running(client): Running) -> Page {
    let form = html! {
        form method="post" action=(visitor.link("/backup")) {
            button.main { (visitor.text("backup-button")) }
        }
    };
    backup_page(&visitor, &client, form)
}

pub async fn backup(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
) -> Page {
    let body = match actions::seed_phrase(&site.wallet_key) {
        Ok(phrase) => html! {
            ol #phrase dir="ltr" lang="en" translate="no" {
                @for word in phrase.split(' ') { li { (word) } }
            }
        },
        Err(error) => failure::notice(&visitor, &error),
    };
    backup_page(&visitor, &client, body)
}

/// Runs work that moves money to its end, even if the browser goes away.
pub async fn finish<T: Send + 'static>(
    work: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::spawn(work).await?
}

async fn take(site: Arc<Site>, link: String) -> anyhow::Result<()> {
    actions::redeem(&site.service, link).await
}

/// If the ledger does not answer, or the browser goes away, the gift is not acknowledged, and answers the next equal form.
async fn give(site: &Arc<Site>, client: &Client, fields: Fields) -> anyhow::Result<()> {
    let Fields { amount: typed, nonce, .. } = fields;
    // A browser without scripts sends the form again at a second click. So does one whose user has seen the link,
    // gone back, and asked for another, but that takes longer.
    const SECOND_CLICK: Duration = Duration::from_secs(2);
    let sent = Instant::now();
    let mut last_form = site.last_invite_form.lock().await;
    let is_repeat = last_form.as_ref().is_some_and(|(form, made)| {
        (&form.0, &form.1) == (&nonce, &typed) && sent < *made + SECOND_CLICK
    });
    if is_repeat && !nonce.is_empty() {
        return Ok(());
    }
    let amount = (!typed.trim().is_empty()).then(|| gigabytes(&typed)).transpose()?;
    let mut invitation = actions::relays_of(client)?;
    *site.invitation.lock() = None;
    if let Some(amount) = amount {
        let request = Request::Give(GiftRequest {
            id: RequestId::random(),
            amount,
            origin: Origin::Command,
            invitation: Some(invitation.clone()),
        });
        let turn = site.service.take_turn(&request).await?;
        let (request, gift) = actions::give(&site.service, request).await?;
        invitation.gift = Some(gift);
        // Nothing is awaited from here on, so a second click finds either the form or an unacknowledged gift.
        let wallet = client.wallet().clone();
        tokio::spawn(async move {
            if let Err(error) = wallet.payment(request).acknowledge().await {
                tracing::warn!("the next equal invitation will have the same gift: {error}");
            }
            drop(turn);
        });
    }
    *site.invitation.lock() = Some(invitation);
    *last_form = Some(((nonce, typed), Instant::now()));
    Ok(())
}

/// Whether the ledger says at once that an invitation's gift has been taken, or taken back.
async fn is_spent(client: &Client, invitation: &Invitation) -> bool {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let Some(gift) = invitation.gift else { return false };
    matches!(timeout(TIMEOUT, client.wallet().is_waiting(gift)).await, Ok(Ok(false)))
}

/// A number as it is typed on a Latin, Persian, Arabic or Chinese keyboard, in ASCII.
pub fn latin_digits(typed: &str) -> String {
    let latin = |character: char| {
        for zero in ['۰', '٠', '０'] {
            if let Some(digit) = char::from_digit((character as u32).wrapping_sub(zero as u32), 10)
            {
                return digit;
            }
        }
        if [',', '٫', '．', '。'].contains(&character) { '.' } else { character }
    };
    typed.trim().chars().map(latin).collect()
}

/// Reads a number of gigabytes from a form.
pub fn gigabytes(typed: &str) -> Result<Amount, BadAmount> {
    let number = latin_digits(typed);
    // `1,500` is 1.5 in one language, and 1,500 in another.
    let is_ambiguous =
        typed.trim().split_once(',').is_some_and(|(_, rest)| rest.chars().count() == 3);
    if is_ambiguous && !number.starts_with("0.") {
        return Err(BadAmount::Unreadable);
    }
    format!("{number}GB").parse().map_err(|_| BadAmount::Unreadable)
}

fn redeem_page(visitor: &Visitor, client: &Client, link: &str, outcome: Markup) -> Page {
    let form = html! {
        form method="post" action=(visitor.link("/redeem")) {
            label { (visitor.text("redeem-link")) (link_field(link)) }
            button.main { (visitor.text("redeem-button")) }
        }
    };
    let form = section(&visitor.text("redeem-title"), &visitor.text("redeem-hint"), form);
    inner_page(visitor, client, html! { (outcome) (form) })
}

fn invite_page(visitor: &Visitor, client: &Client, outcome: Markup) -> Page {
    let fee = client.wallet().network().params().transfer_fee();
    let mut hint = visitor.format("invite-hint", &[("fee", &fee)]);
    if client.wallet().known_balance().is_some() {
        let most = visitor.format("invite-most", &[("most", &client.wallet().most_to_send())]);
        hint = format!("{most} {hint}");
    }
    let form = html! {
        form method="post" action=(visitor.link("/invite")) {
            label {
                (visitor.text("invite-amount"))
                input name="amount" inputmode="decimal" dir="ltr" autocomplete="off";
            }
            input type="hidden" name="nonce" value=(tollgate_runtime::random::<u64>());
            button.main { (visitor.text("invite-button")) }
        }
    };
    let form = section(&visitor.text("invite-title"), &hint, form);
    inner_page(visitor, client, html! { (outcome) (form) })
}

fn backup_page(visitor: &Visitor, client: &Client, body: Markup) -> Page {
    let body = section(&visitor.text("backup-title"), &visitor.text("backup-hint"), body);
    inner_page(visitor, client, body)
}

pub fn inner_page(visitor: &Visitor, client: &Client, body: Markup) -> Page {
    let body =
        html! { (body) nav { a.button href=(visitor.link("/")) { (visitor.text("back")) } } };
    visitor.page(&client.wallet().network().genesis().name, None, body)
}

fn link_field(link: &str) -> Markup {
    html! {
        textarea name="link" rows="5" dir="ltr" required autocomplete="off" spellcheck="false" { (link) }
    }
}

fn show(visitor: &Visitor, invitation: &Invitation) -> Markup {
    let amount = invitation.gift.map(|gift| gift.amount()).unwrap_or_default();
    let link = invitation.to_string();
    let body = html! {
        (qr_code(&link, &visitor.text("invite-qr")))
        (visitor.copyable("invitation", "join-link", &link))
    };
    let hint = visitor.format("invite-made-hint", &[("amount", &amount)]);
    section(&visitor.text("invite-made"), &hint, body)
}

/// Nothing, if the text is too long for one.
pub fn qr_code(text: &str, label: &str) -> Markup {
    /// The blank border that ISO/IEC 18004 asks for, in modules.
    const QUIET_ZONE: usize = 4;
    let Ok(code) = QrCode::with_error_correction_level(text, EcLevel::L) else { return html! {} };
    let width = code.width();
    let mut squares = String::new();
    for (index, color) in code.to_colors().into_iter().enumerate() {
        if color == Color::Dark {
            let _ = write!(squares, "M{} {}h1v1h-1z", index % width, index / width);
        }
    }
    let side = width + 2 * QUIET_ZONE;
    let view = format!("-{QUIET_ZONE} -{QUIET_ZONE} {side} {side}");
    html! { svg.qr viewBox=(view) role="img" aria-label=(label) { path d=(squares) {} } }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_is_read_from_any_keyboard() {
        for typed in ["2.5", " 2,5 ", "۲٫۵", "٢.٥", "２．５"] {
            assert_eq!(gigabytes(typed).unwrap(), Amount(2_500_000_000), "{typed}");
        }
        for typed in ["two", "-1", "0", "2 MB", "1,000.5", "1,500"] {
            assert!(gigabytes(typed).is_err(), "{typed}");
        }
    }
}
