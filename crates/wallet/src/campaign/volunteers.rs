//! Which relay took each of a campaign's stakes.

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_protocol::{Query, Transaction, TxResult, Version, Voucher};
use tollgate_uplink::CallError;

use super::run::BATCHES_AT_ONCE;
use super::{Campaign, State};
use crate::{Wallet, WalletError, retry};

impl Wallet {
    /// The ledger knows only those that were taken under version 4, and are still bonded.
    pub(super) async fn read_volunteers(&self, campaign: &mut Campaign) -> Result<(), WalletError> {
        let places = 0..campaign.order.count;
        let taken = Vec::from_iter(places.filter(|&place| campaign.state(place) == State::Taken));
        if taken.is_empty()
            || retry(|| self.account_uplink().tip()).await?.version < Version::FOURTH
        {
            return Ok(());
        }
        let stake = |&place: &u32| {
            let gift = campaign.seed.gift(place, campaign.order.amount);
            Voucher::account_of(campaign.giver, gift.key().public())
        };
        let query = |places: &[u32]| {
            Transaction::query(Query::Sponsored(places.iter().map(stake).collect()))
        };
        let queries = Vec::from_iter(taken.chunks(Transaction::MAX_ITEMS).map(query));
        let read =
            async |query: Transaction| match retry(|| self.account_uplink().submit(query.clone()))
                .await?
                .result
            {
                TxResult::Sponsored(relays) => Ok(relays),
                _ => Err(WalletError::from(CallError::Forged)),
            };
        let relays = stream::iter(queries).map(read).buffered(BATCHES_AT_ONCE).try_concat().await?;
        let known =
            taken.into_iter().zip(relays).filter_map(|(place, relay)| Some((place, relay?)));
        campaign.volunteers = known.collect();
        Ok(())
    }
}
