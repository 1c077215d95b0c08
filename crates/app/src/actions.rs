//! What the page, its JSON and an app that embeds the client all do, and how each can fail.

use std::path::Path;

use anyhow::{Context, bail};
use tollgate_client::{Client, Config, ConnectError, StartError};
use tollgate_config::network_file::LocalNetwork;
use tollgate_platform::files;
use tollgate_platform::home::Ownership;
use tollgate_protocol::{Amount, SecretKey};
use tollgate_swap::SwapError;
use tollgate_swap::chain::ChainError;
use tollgate_wallet::{
    BadLink, BadPhrase, CampaignError, Entrance, Gift, GiftRequest, Invitation, Kind, Origin,
    PaymentError, RequestId, Wallet, WalletError, phrase_of,
};

use crate::owner::{OwnersError, Reply, Request, Service};
use crate::wallet::{self, OtherWallet};

/// Why an action failed, for a program to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A link, a phrase or an amount cannot be read, or is for another network.
    BadInput,
    /// The wallet has too little.
    TooLittleCredit,
    /// The gift has been taken.
    SpentGift,
    /// The folder has another wallet, the id was or may have been used for another payment, or no offer covers a trade.
    Conflict,
    /// No relay or validator answered. The action may still take effect, and is safe to repeat.
    Unreachable,
    /// Anything else, such as a full disk.
    Other,
}

impl Cause {
    /// That of an error from an action.
    pub fn of(error: &anyhow::Error) -> Self {
        if let Some(OwnersError { cause, .. }) = error.downcast_ref() {
            return *cause;
        }
        if let Some(error) = error.downcast_ref() {
            return Self::of_swap(error);
        }
        let of_wallet = |error: &WalletError| match error {
            WalletError::Empty { .. } => Self::TooLittleCredit,
            WalletError::ForeignFolder => Self::Conflict,
            _ if error.is_empty_gift() => Self::SpentGift,
            _ if error.is_unanswered() => Self::Unreachable,
            _ => Self::Other,
        };
        if let Some(error) = error.downcast_ref() {
            return match error {
                CampaignError::BadOrder(_)
                | CampaignError::Unknown(_)
                | CampaignError::NoAllowances(_)
                | CampaignError::NoSuchLink { .. } => Self::BadInput,
                CampaignError::NameInUse(_)
                | CampaignError::MayRepeat(_)
                | CampaignError::DealtElsewhere(_)
                | CampaignError::OtherCount { .. }
                | CampaignError::Unfinished(_)
                | CampaignError::NotRedone { .. }
                | CampaignError::OtherPeriod { .. }
                | CampaignError::Over(_) => Self::Conflict,
                CampaignError::Short { .. } => Self::TooLittleCredit,
                CampaignError::NoRelay => Self::Unreachable,
                CampaignError::Wallet(error) => of_wallet(error),
                CampaignError::Payment(error) => Self::of(&error.clone().into()),
            };
        }
        match (error.downcast_ref(), error.downcast_ref(), error.downcast_ref()) {
            (Some(error), ..)
            | (_, Some(StartError::Wallet(error)), _)
            | (.., Some(PaymentError::Unsent(error))) => of_wallet(error),
            (_, Some(StartError::Unanswered(_)), _) | (.., Some(PaymentError::Unconfirmed(_))) => {
                Self::Unreachable
            }
            (
                _,
                Some(
                    StartError::ForeignInvitation { .. }
                    | StartError::ForeignRelays
                    | StartError::NoNetwork,
                ),
                _,
            ) => Self::BadInput,
            (_, Some(StartError::RestoredWithoutDials(_)), _) => Self::Conflict,
            (.., Some(PaymentError::TinyGift(_))) => Self::BadInput,
            (.., Some(PaymentError::Short(_))) => Self::TooLittleCredit,
            (.., Some(PaymentError::ReusedId | PaymentError::UnconfirmedHistory)) => Self::Conflict,
            _ if error.is::<BadLink>() || error.is::<BadPhrase>() => Self::BadInput,
            _ if error.is::<tollgate_client::BadDetour>() => Self::BadInput,
            _ if error.is::<OtherWallet>() => Self::Conflict,
            _ if error.is::<ConnectError>() => Self::Unreachable,
            _ => Self::Other,
        }
    }

    fn of_swap(error: &SwapError) -> Self {
        match error {
            SwapError::TooLittleCredit { .. } | SwapError::NoGas { .. } => Self::TooLittleCredit,
            SwapError::ReusedId
            | SwapError::MayRepeat(_)
            | SwapError::JustSold(_)
            | SwapError::OtherSale(..)
            | SwapError::NoOffer(_) => Self::Conflict,
            SwapError::Ledger(_)
            | SwapError::Chain(
                ChainError::Unanswered(_) | ChainError::Stale(_) | ChainError::RateLimited(_),
            ) => Self::Unreachable,
            SwapError::File(_)
            | SwapError::Unreadable(_)
            | SwapError::Unchecked(_)
            | SwapError::Chain(ChainError::Refused(_) | ChainError::Unreadable(_)) => Self::Other,
            _ => Self::BadInput,
        }
    }
}

/// Starts a client, with the wallet of a seed phrase if its `key` is given.
pub(crate) async fn start(
    ownership: &Ownership,
    config: Config,
    key: Option<&SecretKey>,
) -> anyhow::Result<Client> {
    if let Some(key) = key {
        if files::read_key(&config.key).is_ok_and(|old| old.public() != key.public()) {
            Client::set_unused_key_aside(ownership, &config).await?;
        }
        wallet::install_key(key, &config.key)?;
        Wallet::restore_later(&config.data)?;
    }
    Ok(Client::start_as(ownership, config).await?)
}

/// Takes a link's gift, and learns of its relays.
pub(crate) async fn redeem(service: &Service, link: String) -> anyhow::Result<()> {
    service.handle(Request::Redeem { link }).await.map(drop)
}

/// An invitation, with a gift if an amount is given. The same request gives the same gift.
pub(crate) async fn invite(
    service: &Service,
    client: &Client,
    gift: Option<(RequestId, Amount)>,
) -> anyhow::Result<Invitation> {
    let invitation = relays_of(client)?;
    let Some((id, amount)) = gift else { return Ok(invitation) };
    let asked =
        GiftRequest { id, amount, origin: Origin::KeepsId, invitation: Some(invitation.clone()) };
    let (_, gift) = give(service, Request::Give(asked)).await?;
    Ok(Invitation { gift: Some(gift), ..invitation })
}

/// An invitation with no gift.
pub(crate) fn relays_of(client: &Client) -> anyhow::Result<Invitation> {
    client.invitation().ok_or(ConnectError::NoRelay).context("no relay is known yet")
}

/// Carries out a request for a gift, and returns the id under which it was made.
pub(crate) async fn give(service: &Service, request: Request) -> anyhow::Result<(RequestId, Gift)> {
    let Reply::Gift { request, link } = service.handle(request).await? else { bail!(Reply::WRONG) };
    Ok((request, link.parse()?))
}

/// What links of this kind need from the network's file.
pub(crate) fn entrance(kind: Kind, file: Option<&Path>) -> anyhow::Result<Option<Entrance>> {
    const ADVICE: &str =
        "a volunteer's link names validators, so it takes the network's file: add --network";
    if kind != Kind::Volunteer {
        return Ok(None);
    }
    let file = LocalNetwork::load(file.ok_or(CampaignError::BadOrder(ADVICE.into()))?, None)?;
    Ok(Some(Entrance::new(&file.network, &file.endpoints, &file.seeds)))
}

pub(crate) fn seed_phrase(key: &Path) -> anyhow::Result<String> {
    Ok(phrase_of(&files::read_key(key)?))
}
