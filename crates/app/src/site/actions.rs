//! What the owner can do from the page: join, add credit and back up.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::extract::{Query, State};
use axum::response::Html;
use qrcode::{Color, EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tollgate_client::Client;
use tollgate_protocol::{AccountId, Amount, SecretKey};
use tollgate_wallet::{Link, WalletError, key_of};
use tollgate_web::form::{Form, Shown};
use tollgate_web::page::{self, Markup, Tone, html, section};

use super::failure::{self, BadAmount};
use super::state::{Join, Running, Site};
use super::visitor::{Owner, Visitor};
use crate::{actions, wallet};

type Page = Html<String>;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct JoinForm {
    link: String,
    phrase: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Redeem {
    link: String,
}

/// What a link has brought.
#[derive(Serialize, Deserialize)]
pub enum Redeemed {
    Credit,
    RelaysOnly,
    AlreadyTaken,
}

/// Asks for the seed phrase, which is read as the page is shown, so that it is not saved with the form.
#[derive(Default, Deserialize)]
pub struct Backup {}

impl Form for JoinForm {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/";
    const NEXT: Option<&str> = Some("/");

    fn settings(_: &Site) -> Option<String> {
        None
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        let phrase = Some(self.phrase.trim()).filter(|phrase| !phrase.is_empty());
        try_to_join(&site, &self.link, phrase).await
    }
}

impl Form for Redeem {
    type Site = Site;
    type Done = Redeemed;
    const ACTION: &str = "/redeem";

    fn settings(_: &Site) -> Option<String> {
        None
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<Redeemed> {
        let wallet = site.running()?.wallet();
        let redeemed = match self.link.parse().ok().and_then(|link: Link| link.gift()) {
            Some(gift) if wallet.has_redeemed(gift) => Redeemed::AlreadyTaken,
            Some(_) => Redeemed::Credit,
            None => Redeemed::RelaysOnly,
        };
        actions::redeem(&site.service, self.link).await?;
        Ok(redeemed)
    }
}

impl Form for Backup {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/backup";

    fn settings(_: &Site) -> Option<String> {
        None
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        site.may_show_phrase.store(true, Relaxed);
        Ok(())
    }
}

pub fn join_page(visitor: &Visitor, form: &Shown<JoinForm>, is_joining: bool) -> Page {
    let blank = JoinForm::default();
    let JoinForm { link, phrase } = form.typed.as_ref().unwrap_or(&blank);
    let joining = page::notice(Tone::Warning, visitor.text("join-waiting"), "");
    let fields = html! {
        label { (visitor.text("join-link")) (link_field(link)) }
        details open[!phrase.is_empty()] {
            summary { (visitor.text("join-restore")) }
            label {
                (visitor.text("join-phrase"))
                textarea name="phrase" rows="3" dir="ltr" spellcheck="false" { (phrase) }
            }
        }
        button.main { (visitor.text("join-button")) }
        div.pending { (joining) }
    };
    let body = html! {
        @if is_joining && form.outcome.is_none() { (joining) }
        @if visitor.is_owner() {
            (failure::outcome(visitor, form))
            (section(&visitor.text("join-title"), &visitor.text("join-hint"), form.around(fields)))
            a href=(visitor.link("/detour")) { (visitor.text("detour-title")) }
        } @else {
            (page::notice(Tone::Warning, visitor.text("locked"), visitor.text("locked-advice")))
        }
    };
    visitor.page(&visitor.text("not-joined"), None, body)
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

/// Shows a link that the user has tapped, in the form that takes it. Any site or app can send one, so it takes nothing.
pub async fn open_page(
    State(site): State<Arc<Site>>,
    owner: Owner,
    Query(Redeem { link }): Query<Redeem>,
    mut join: Shown<JoinForm>,
    mut redeem: Shown<Redeem>,
) -> Page {
    let Some(client) = site.client.get() else {
        join.typed = Some(JoinForm { link, phrase: String::new() });
        return join_page(&owner.0, &join, site.is_joining.load(Relaxed));
    };
    redeem.typed = Some(Redeem { link });
    redeem_page(owner, Running(client.clone()), redeem).await
}

pub async fn redeem_page(
    Owner(visitor): Owner,
    Running(client): Running,
    form: Shown<Redeem>,
) -> Page {
    // A gift that has just arrived is often being turned into notes.
    let credit = async || match client.wallet().known_balance_within(Duration::from_secs(3)).await {
        Some(balance) => visitor.format("redeem-done", &[("amount", &balance.total())]),
        None => visitor.text("redeem-done-unknown"),
    };
    let warning = |what, advice| page::notice(Tone::Warning, visitor.text(what), advice);
    let done = match form.done() {
        Some(Redeemed::Credit) => page::notice(Tone::Good, credit().await, ""),
        Some(Redeemed::RelaysOnly) => warning("redeem-relays-only", credit().await),
        Some(Redeemed::AlreadyTaken) => warning("redeem-none", visitor.text("redeem-own")),
        None => html! {},
    };
    let link = form.typed.as_ref().map_or("", |typed| &typed.link);
    let fields = html! {
        label { (visitor.text("redeem-link")) (link_field(link)) }
        button.main { (visitor.text("redeem-button")) }
    };
    let body = html! {
        (done)
        (failure::outcome(&visitor, &form))
        (section(&visitor.text("redeem-title"), &visitor.text("redeem-hint"), form.around(fields)))
    };
    inner_page(&visitor, &client, body)
}

pub async fn backup_page(
    State(site): State<Arc<Site>>,
    Owner(visitor): Owner,
    Running(client): Running,
    form: Shown<Backup>,
) -> Page {
    let is_asked_for = form.done().is_some() && site.may_show_phrase.swap(false, Relaxed);
    let body = match is_asked_for.then(|| actions::seed_phrase(&site.wallet_key)) {
        None => form.around(html! { button.main { (visitor.text("backup-button")) } }),
        Some(Ok(phrase)) => html! {
            ol #phrase dir="ltr" lang="en" translate="no" {
                @for word in phrase.split(' ') { li { (word) } }
            }
        },
        Some(Err(error)) => failure::notice(&visitor, &error),
    };
    let body = section(&visitor.text("backup-title"), &visitor.text("backup-hint"), body);
    inner_page(&visitor, &client, body)
}

/// Runs work that moves money to its end, even if its caller goes away.
pub async fn finish<T: Send + 'static>(
    work: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::spawn(work).await?
}

async fn take(site: Arc<Site>, link: String) -> anyhow::Result<()> {
    actions::redeem(&site.service, link).await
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

pub fn inner_page(visitor: &Visitor, client: &Client, body: Markup) -> Page {
    let body =
        html! { (body) nav { a.button href=(visitor.link("/")) { (visitor.text("back")) } } };
    visitor.page(&client.wallet().network().genesis().name, None, body)
}

fn link_field(link: &str) -> Markup {
    html! {
        textarea name="link" rows="5" dir="ltr" required spellcheck="false" { (link) }
    }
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
