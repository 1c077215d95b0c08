//! Making one gift, and the file beside a key that has its gifts' links.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{AccountId, Amount, Denomination, Digest};

use crate::store::on_disk;
use crate::{
    Event, Gift, Invitation, Origin, Outcome, PaymentError, RequestId, Wallet, WalletError, retry,
};

const EXTENSION: &str = "gifts";
/// Ends the line of a link that is no single gift.
const IN_CAMPAIGN: &str = "campaign";

/// A request for one gift.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiftRequest {
    /// The gift follows from this.
    pub id: RequestId,
    /// What it is worth.
    pub amount: Amount,
    /// Who asks.
    pub origin: Origin,
    /// The invitation that will carry it.
    pub invitation: Option<Invitation>,
}

/// A gift that is paid for.
#[derive(Clone, Copy, Debug)]
pub struct Given {
    /// The request to [acknowledge](crate::Payment::acknowledge) once the user has the link.
    pub request: RequestId,
    /// The gift.
    pub gift: Gift,
    /// Whether an earlier call had begun it.
    pub is_repeat: bool,
}

/// What the file says of a gift.
pub(crate) struct KeptLink {
    pub gift: Gift,
    /// The link of the newest invitation that carries it.
    pub invitation: Option<String>,
    /// Whether it is marked as a single gift of this key. Keys whose names differ only in their extension share a file.
    pub is_own: bool,
    /// Whether it names any giver, or says that it is a campaign's.
    pub is_marked: bool,
}

impl Wallet {
    /// Makes a gift. Unless its origin keeps its id, an equal one whose link nobody was shown takes its place.
    /// The caller must be the only one who makes such gifts, until it has acknowledged this one.
    pub async fn give(&self, asked: &GiftRequest) -> Result<Given, PaymentError> {
        let &GiftRequest { id, amount, origin, ref invitation } = asked;
        let is_known = self.driver.outbox.lock().get(id).is_some();
        let least = Denomination::SMALLEST.value();
        if amount < least && !is_known {
            return Err(PaymentError::TinyGift(least));
        }
        let mut request = id;
        if origin != Origin::KeepsId && !is_known {
            request = retry(|| self.interrupted_gift(amount)).await?.unwrap_or(id);
            // Its link may have been given away since.
            let now = self.driver.earliest_now();
            let doubt = self.driver.outbox.lock().get(request).and_then(|entry| entry.doubt(now));
            if let Some(doubt) = doubt {
                self.payment(request).acknowledge().await?;
                return Err(PaymentError::MayRepeat(format!(
                    "{doubt}. That gift is still waiting, and `tollgate wallet gifts list single` has its link"
                )));
            }
        }
        let gift = self.gift_of(request, amount);
        let event = Event::Gave { amount };
        let is_kept = self.driver.outbox.lock().get(id).is_some_and(|entry| entry.event == event);
        if !is_kept {
            self.keep_singles(&[gift], invitation.as_ref()).await?;
        }
        match self.payment(request).transfer(gift.account(), amount, event, origin).await {
            Ok(paid) => Ok(Given { request, gift, is_repeat: paid.is_repeat }),
            Err(PaymentError::Forgotten) if retry(|| self.is_waiting(gift)).await? => {
                Ok(Given { request, gift, is_repeat: true })
            }
            Err(PaymentError::Unconfirmed(why)) => {
                let file = self.driver.history.as_ref().map(|it| it.ownership.file(EXTENSION));
                let copy = file.map(|file| format!(", and a copy is in {}", file.display()));
                Err(PaymentError::Unconfirmed(format!(
                    "{why}. If the gift is paid for, its link is {gift}{}",
                    copy.unwrap_or_default()
                )))
            }
            Err(error) => Err(error),
        }
    }

    /// The files that have the links of the gifts that were made here.
    pub fn gift_files(&self) -> Vec<PathBuf> {
        self.driver.history.iter().flat_map(|history| history.ownership.files(EXTENSION)).collect()
    }

    /// Saves the links of a campaign's gifts. Without its file, one that its user did not name can be found only among
    /// the single gifts.
    pub(crate) async fn keep_links(
        &self,
        gifts: Vec<Gift>,
        is_named: bool,
    ) -> Result<(), WalletError> {
        let mark = if is_named { format!(" {IN_CAMPAIGN}") } else { String::new() };
        self.append_links(gifts, move |_| mark.clone()).await
    }

    /// Saves the links of single gifts, each with its giver and its invitation.
    pub(crate) async fn keep_singles(
        &self,
        gifts: &[Gift],
        invitation: Option<&Invitation>,
    ) -> Result<(), WalletError> {
        let giver = self.account();
        let invitation = invitation.cloned();
        let describe = move |gift| match invitation.clone() {
            Some(relays) => format!(" {giver} {}", Invitation { gift: Some(gift), ..relays }),
            None => format!(" {giver}"),
        };
        self.append_links(gifts.to_vec(), describe).await
    }

    /// Every gift in the files once, oldest first.
    pub(crate) fn kept_links(&self) -> Result<Vec<KeptLink>, WalletError> {
        let giver = self.account().to_string();
        let mut links = Vec::new();
        let mut places = BTreeMap::new();
        for path in self.gift_files() {
            let bytes = std::fs::read(&path).map_err(FileError::at(&path)).map_err(Arc::new)?;
            // A full disk could leave a line of earlier releases without its break.
            for record in String::from_utf8_lossy(&bytes).split(Gift::PREFIX) {
                let Ok(gift) = format!("{}{record}", Gift::PREFIX).parse() else { continue };
                let place = *places.entry(gift).or_insert(links.len());
                if place == links.len() {
                    links.push(KeptLink {
                        gift,
                        invitation: None,
                        is_own: false,
                        is_marked: false,
                    });
                }
                links[place].is_marked |= record
                    .split_whitespace()
                    .any(|word| word == IN_CAMPAIGN || word.parse::<AccountId>().is_ok());
                if let Some((_, rest)) = record.split_once(&giver) {
                    links[place].is_own = true;
                    if let Ok(invitation) = rest.parse::<Invitation>() {
                        links[place].invitation = Some(invitation.to_string());
                    }
                }
            }
        }
        Ok(links)
    }

    /// The seed phrase does not cover gifts, so a link is on disk before it is worth anything.
    async fn append_links(
        &self,
        gifts: Vec<Gift>,
        describe: impl Fn(Gift) -> String + Send + 'static,
    ) -> Result<(), WalletError> {
        let Some(history) = self.driver.history.clone() else { return Ok(()) };
        on_disk(move || {
            let line = |gift: Gift| format!("{gift} {}{}\n", gift.amount(), describe(gift));
            let lines: String = gifts.into_iter().map(line).collect();
            history.ownership.write(EXTENSION, |path| files::append(path, lines.as_bytes()))
        })
        .await
    }

    /// The request of a gift whose link was never shown, and which nobody has taken.
    async fn interrupted_gift(&self, amount: Amount) -> Result<Option<RequestId>, WalletError> {
        let unreported = || self.driver.outbox.lock().unreported(Event::Gave { amount });
        if !unreported().is_empty() {
            self.settle().await?;
        }
        for (request, outcome) in unreported() {
            if outcome == Outcome::Pending || self.is_waiting(self.gift_of(request, amount)).await?
            {
                return Ok(Some(request));
            }
            self.payment(request).acknowledge().await?;
        }
        Ok(None)
    }

    /// Whether a gift's credit is in its account.
    pub async fn is_waiting(&self, gift: Gift) -> Result<bool, WalletError> {
        Ok(self.driver.read_account(gift.account()).await?.0.balance >= gift.amount())
    }

    fn gift_of(&self, request: RequestId, amount: Amount) -> Gift {
        let secret = self.key().derive("tollgate/gift-secret/1", &request.0);
        Gift::from_secret(Digest(secret).prefix(), amount)
    }
}
