//! Says why an action failed and what to do about it, in the visitor's language.

use tollgate_client::{ConnectError, StartError};
use tollgate_protocol::{BadChainAddress, BadHostRule};
use tollgate_swap::SwapError;
use tollgate_wallet::{BadLink, BadPhrase, CampaignError, PaymentError, WalletError};
use tollgate_web::form::{Form, Outcome, Shown};
use tollgate_web::page::{self, Markup, Tone, html};

use super::visitor::Visitor;
use crate::Cause;
use crate::device::SwitchError;
use crate::wallet::OtherWallet;

/// Validators keep a payment through a halt, so no answer is no failure.
const UNCONFIRMED: &str = "unconfirmed-advice";

/// An amount that was typed into the page and cannot be given.
#[derive(Debug, thiserror::Error)]
pub enum BadAmount {
    #[error("not a number of gigabytes")]
    Unreadable,
}

/// What there is to say of a form, unless it has simply succeeded.
pub fn outcome<F: Form>(visitor: &Visitor, form: &Shown<F>) -> Markup {
    let warning =
        |what, advice| page::notice(Tone::Warning, visitor.text(what), visitor.text(advice));
    match &form.outcome {
        Some(Outcome::Failed(error)) => notice(visitor, error),
        Some(Outcome::Repeated(_)) => warning("form-repeated", "form-repeated-advice"),
        Some(Outcome::Outdated) => warning("form-outdated", "form-outdated-advice"),
        Some(Outcome::Done(_)) | None => html! {},
    }
}

pub fn notice(visitor: &Visitor, error: &anyhow::Error) -> Markup {
    if let Some(BadPhrase::UnknownWord(place)) = error.downcast_ref() {
        let advice = visitor.format("error-phrase-word", &[("place", place)]);
        return page::notice(Tone::Bad, visitor.text("failed"), advice);
    }
    if let Some(PaymentError::TinyGift(least)) = error.downcast_ref() {
        let gigabytes = least.0 as f64 / 1e9;
        let advice =
            visitor.format("error-too-little", &[("least", &format_args!("{gigabytes:.4}"))]);
        return page::notice(Tone::Bad, visitor.text("failed"), advice);
    }
    let id = message(error);
    let advice = visitor.format(id, &[("reason", &format_args!("{error:#}"))]);
    if id == UNCONFIRMED {
        return page::notice(Tone::Warning, visitor.text("unconfirmed"), advice);
    }
    page::notice(Tone::Bad, visitor.text("failed"), advice)
}

fn message(error: &anyhow::Error) -> &'static str {
    match error.downcast_ref() {
        Some(BadLink::Prefix(_) | BadLink::NoGiftOrInvitation) => return "error-link-kind",
        Some(BadLink::Damaged) => return "error-link-damaged",
        Some(BadLink::Version(_)) => return "error-link-version",
        Some(BadLink::Several) => return "error-link-several",
        None => {}
    }
    match error.downcast_ref() {
        Some(CampaignError::Short { .. }) => return "error-too-much",
        Some(
            CampaignError::NameInUse(_)
            | CampaignError::OtherPeriod { .. }
            | CampaignError::Over(_),
        ) => return "error-name-used",
        Some(CampaignError::BadOrder(_)) => return "error-form",
        _ => {}
    }
    match error.downcast_ref() {
        Some(SwitchError::NotRoot(_)) => return "error-tun-root",
        Some(SwitchError::SearchesFirst(_)) => return "error-tun-search",
        Some(SwitchError::Unsupported) => return "error-tun-unsupported",
        _ => {}
    }
    match error.downcast_ref() {
        Some(StartError::ForeignInvitation { .. } | StartError::ForeignRelays) => "error-foreign",
        Some(StartError::Rivals(_)) => "rivals",
        Some(StartError::UnprovenRestart) => "error-restart",
        Some(StartError::Unanswered(_)) => "error-unanswered",
        Some(StartError::Wallet(WalletError::SpentGift)) => "error-gift-spent",
        _ if matches!(error.downcast_ref(), Some(WalletError::SpentGift)) => "error-gift-spent",
        Some(StartError::Wallet(WalletError::UnconfirmedGift)) => "error-gift-unconfirmed",
        _ if matches!(error.downcast_ref(), Some(WalletError::UnconfirmedGift)) => {
            "error-gift-unconfirmed"
        }
        _ if matches!(error.downcast_ref(), Some(ConnectError::Restarted)) => "restarted-advice",
        _ if error.is::<tollgate_client::BadDetour>() => "error-detour",
        _ if matches!(error.downcast_ref(), Some(SwapError::NoOffer(_))) => "error-no-offer",
        _ if matches!(error.downcast_ref(), Some(SwapError::NotYourAddress(_))) => "error-address",
        _ if error.is::<BadChainAddress>() => "error-address",
        _ if error.is::<BadAmount>() => "error-amount",
        _ if matches!(error.downcast_ref(), Some(PaymentError::Short(_))) => "error-too-much",
        _ if error.is::<BadHostRule>() => "error-form",
        _ if error.is::<BadPhrase>() => "error-phrase",
        _ if error.is::<OtherWallet>() => "error-other-wallet",
        _ if Cause::of(error) == Cause::Unreachable && !error.is::<ConnectError>() => UNCONFIRMED,
        _ => "error-other",
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::rpc::RpcError;

    use super::*;

    #[test]
    fn a_payment_that_the_ledger_has_not_answered_is_not_said_to_have_failed() {
        let unanswered = || WalletError::Ledger(RpcError::NotYet.into());
        assert_eq!(message(&unanswered().into()), UNCONFIRMED);
        assert_eq!(message(&StartError::Wallet(unanswered()).into()), UNCONFIRMED);
    }
}
