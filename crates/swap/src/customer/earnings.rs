//! A relay's standing order, by which it sells its earnings or sends them on.

use std::convert::Infallible;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tollgate_platform::clock;
use tollgate_protocol::{AccountId, Amount, Digest, Role, Timestamp};

use super::{Customer, ORDERED_AT, Sale};
use crate::machine::Source;
use crate::{Report, SwapError, ledger};

record! {
    /// What a running relay does with its earnings.
    #[derive(Copy, Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    pub struct StandingOrder {
        /// It acts whenever the account has this much, and a fee.
        pub every: Amount,
        /// Where all of the balance then goes.
        pub to: Destination,
    }

    /// See [`StandingOrder`].
    #[derive(Copy, Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum Destination {
        /// To another account.
        Account(AccountId),
        /// To an exchange.
        Sale(Sale),
    }
}

/// Earnings to send on. The key's wallet sends them, so that its history has them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The same at every try of one transfer.
    pub id: String,
    /// The payee.
    pub to: AccountId,
    /// Without the fee.
    pub amount: Amount,
}

/// Why a [`Transfer`] is not known to have been made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum TransferError {
    #[error("a transfer of earnings is not confirmed yet: {0}")]
    Unconfirmed(String),
    #[error("passing earnings on: {0}")]
    Failed(String),
}

impl Customer {
    /// What becomes of the earnings.
    pub fn standing_order(&self) -> Result<Option<StandingOrder>, SwapError> {
        Ok(self.settings()?.standing_order.map(|(order, _)| order))
    }

    /// Replaces that. If it sells, this returns the sales that were under way to other addresses. Those of an earlier
    /// standing order are now called off, unless it was too late.
    pub async fn set_standing_order(
        &self,
        order: Option<StandingOrder>,
    ) -> Result<Vec<Report>, SwapError> {
        /// So that fees take at most a hundredth.
        const LEAST_FEES: u64 = 100;
        let chain = self.settings().unwrap_or_default().chain;
        let fee = self.uplink.network().params().transfer_fee();
        match order {
            Some(order) if order.every.0 / LEAST_FEES < fee.0 => {
                return Err(SwapError::TooOften(Amount(fee.0 * LEAST_FEES)));
            }
            Some(StandingOrder { to: Destination::Account(to), .. }) if to == self.key.id() => {
                return Err(SwapError::Invalid("that account is the relay's own"));
            }
            Some(StandingOrder { to: Destination::Sale(sale), .. }) => {
                self.check_sale(chain, sale).await?;
            }
            _ => {}
        }
        self.share_folder()?;
        let disk = self
            .change_settings(|settings| settings.standing_order = order.zip(Some(chain)))
            .await?;
        let last: Timestamp = self.store.load(ORDERED_AT).unwrap_or_default();
        disk.save(ORDERED_AT, clock::now().max(last.plus_ms(1))).await?;
        drop(disk);
        self.correct_standing_sales().await
    }

    /// A hash of all that a later request can undo: the standing order, the nodes, and the sales whose address can be
    /// [corrected](Self::correct_address).
    pub fn revision(&self) -> Digest {
        let ordered_at: Timestamp = self.store.load(ORDERED_AT).unwrap_or_default();
        let swaps = self.own_swaps().unwrap_or_default();
        let sales = swaps.iter().filter(|swap| swap.notes.source == Source::Unnamed);
        let sales = Vec::from_iter(sales.map(|swap| swap.order.id()));
        Digest::of("tollgate/swap/revision/1", &(self.settings().ok(), ordered_at, sales))
    }

    /// Calls off the standing order's sales to an address that it no longer has. Returns all that were under way to one.
    pub(super) async fn correct_standing_sales(&self) -> Result<Vec<Report>, SwapError> {
        // These are read first, so that none is newer than the order.
        let swaps = self.unfinished()?.swaps;
        let Some(StandingOrder { to: Destination::Sale(sale), .. }) = self.standing_order()? else {
            return Ok(Vec::new());
        };
        self.correct(swaps, |swap| swap.notes.source == Source::Standing, sale.to).await
    }

    /// Ends it, and fails if the relay may have one in a folder that this process does not know.
    pub async fn stop_standing_order(&self) -> Result<(), SwapError> {
        let is_found =
            self.has_found_relay() || self.standing_order().is_ok_and(|order| order.is_some());
        self.set_standing_order(None).await?;
        is_found.then_some(()).ok_or(SwapError::RelayNotFound)
    }

    /// If the standing order is due, this begins its sale, or returns its transfer.
    pub async fn pass_on(&self) -> Result<Option<Transfer>, SwapError> {
        self.adopt().await?;
        self.announce_relay().await?;
        if self.standing_order()?.is_none() {
            return Ok(None);
        }
        // This comes first, since a lock that is made between the two reads then counts twice, and not never.
        let owed = self.credit_owed().await?;
        let account = ledger::in_time(self.uplink.account(self.key.id())).await?;
        // It may have been stopped or changed while the ledger answered.
        let Some((order, chain)) = self.settings()?.standing_order else { return Ok(None) };
        let fee = self.uplink.network().params().transfer_fee();
        let amount = account.balance.saturating_sub(owed).saturating_sub(fee);
        // Until the relay has bonded its stake, the balance is not earnings.
        let is_bonded =
            account.bonds.iter().any(|bond| bond.role == Role::Relay && bond.returns.is_none());
        if !is_bonded || amount < order.every {
            return Ok(None);
        }
        let id = Self::new_id();
        let sale = match order.to {
            Destination::Account(to) => return Ok(Some(Transfer { id, to, amount })),
            Destination::Sale(sale) => sale,
        };
        // One at a time, so that an exchange which never pays ties up only one lot.
        if self.unfinished()?.swaps.iter().all(|swap| swap.stage.is_decided()) {
            let name = (Some(id.as_str()), Source::Standing);
            let report = match self.sell_on(chain, name, amount, sale).await {
                Err(SwapError::NoOffer(_)) => self.sell_on(chain, name, order.every, sale).await?,
                report => report?,
            };
            tracing::info!(
                "selling {} of earnings for {} {}",
                report.credit,
                report.tokens,
                report.symbol
            );
        }
        Ok(None)
    }

    /// Carries out the standing order, for ever. An unconfirmed transfer is repeated while the order names its payee.
    pub async fn run_standing_order<F>(&self, send: impl Fn(Transfer) -> F) -> Infallible
    where
        F: Future<Output = Result<(), TransferError>>,
    {
        // Earnings arrive once an epoch.
        let pause = Duration::from_millis(self.uplink.network().params().epoch_ms / 2);
        let mut unconfirmed: Option<Transfer> = None;
        loop {
            let round = async {
                let failed = |error: SwapError| TransferError::Failed(error.to_string());
                let wanted = self.standing_order().map_err(failed)?.map(|order| order.to);
                unconfirmed.take_if(|transfer| Some(Destination::Account(transfer.to)) != wanted);
                if unconfirmed.is_none() {
                    unconfirmed = self.pass_on().await.map_err(failed)?;
                    if let Some(Transfer { to, amount, .. }) = unconfirmed {
                        tracing::info!("sending {amount} of earnings to {}", to.to_bech32m());
                    }
                }
                if let Some(transfer @ Transfer { to, amount, .. }) = &unconfirmed {
                    send(transfer.clone()).await?;
                    tracing::info!("passed {amount} of earnings on to {}", to.to_bech32m());
                }
                Ok(())
            };
            let error = round.await.err();
            unconfirmed.take_if(|_| !matches!(error, Some(TransferError::Unconfirmed(_))));
            self.earnings_trouble.set(error.map(|error| error.to_string()));
            sleep(if unconfirmed.is_some() { Self::POLL } else { pause }).await;
        }
    }
}
