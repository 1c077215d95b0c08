//! The gifts that were made one at a time. The ledger knows each only as an account.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_platform::files::FileError;
use tollgate_protocol::{AccountId, Action, Amount, Query, Transaction, TxResult};
use tollgate_uplink::CallError;

use super::file::Saved;
use super::{Row, State};
use crate::{Gift, Outcome, RequestId, Wallet, WalletError, retry};

impl Wallet {
    pub(super) async fn singles(&self) -> Result<Vec<Row>, WalletError> {
        let wallet = self.clone();
        let gifts = tollgate_runtime::spawn_blocking(move || wallet.saved_singles()).await;
        let gifts = gifts.or(Err(WalletError::Stopped))??;
        let paid = self.paid_accounts();
        let mut rows = Vec::new();
        for gifts in gifts.chunks(Transaction::MAX_ITEMS) {
            let ids = Vec::from_iter(gifts.iter().map(Gift::account));
            let query = Transaction::query(Query::Accounts(ids.clone()));
            let answer = retry(|| self.account_uplink().submit(query.clone())).await?;
            let TxResult::Accounts(accounts) = answer.result else {
                return Err(CallError::Forged.into());
            };
            for ((gift, id), account) in gifts.iter().zip(ids).zip(accounts) {
                let redeemed =
                    self.driver.outbox.lock().get(RequestId::of_gift(id)).map(|it| it.outcome);
                let state = match redeemed {
                    _ if account.balance >= gift.amount().max(Amount(1)) => State::Waiting,
                    Some(Outcome::Done) => State::Returned,
                    _ if paid.contains(&id) => State::Taken,
                    _ => State::Empty,
                };
                rows.push(Row {
                    number: rows.len() as u32 + 1,
                    label: String::new(),
                    amount: gift.amount(),
                    state,
                    link: Some(gift.to_string()),
                });
            }
        }
        Ok(rows)
    }

    pub(super) async fn reclaim_singles(&self) -> Result<Vec<Row>, WalletError> {
        for Row { state, link, .. } in self.singles().await? {
            let gift = link.and_then(|link| link.parse().ok()).filter(|_| state == State::Waiting);
            if let Some(gift) = gift
                && let Err(error) = retry(|| self.redeem(gift)).await
                && !error.is_empty_gift()
            {
                return Err(error);
            }
        }
        self.singles().await
    }

    fn paid_accounts(&self) -> BTreeSet<AccountId> {
        let outbox = self.driver.outbox.lock();
        let done = outbox.entries().filter(|entry| entry.outcome == Outcome::Done);
        let payees = done.filter_map(|entry| match entry.order.as_ref()?.unverified().action {
            Action::Transfer { to, .. } => Some(to),
            _ => None,
        });
        payees.collect()
    }

    /// The gifts whose links are kept, less those of campaigns.
    fn saved_singles(&self) -> Result<Vec<Gift>, WalletError> {
        let mut seen = BTreeSet::new();
        for Saved { campaign, .. } in self.saved_campaigns()? {
            let gift = |place| campaign.seed.gift(place, campaign.order.amount);
            seen.extend((0..campaign.order.count).map(gift));
        }
        let mut singles = Vec::new();
        for path in self.gift_files() {
            let bytes = std::fs::read(&path).map_err(FileError::at(&path)).map_err(Arc::new)?;
            let text = String::from_utf8_lossy(&bytes);
            let gifts = text.lines().filter_map(|line| line.parse::<Gift>().ok());
            singles.extend(gifts.filter(|gift| seen.insert(*gift)));
        }
        Ok(singles)
    }
}
