//! What a trader asks of the ledger. Each call is cut short, since the chain's deadlines run through a halt.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::timeout;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountId, AccountTx, Action, Amount, Checkpoint, Digest, Letter, ListedOffer, LockId,
    LockState, LockTerms, Preimage, Query, SecretKey, SwapQuery, SwapTx, Timestamp, Transaction,
    TxResult, codec,
};
use tollgate_uplink::{Answer, CallError, Uplink};

use crate::Message;

const TIMEOUT: Duration = Duration::from_secs(20);
/// An exchange renews its offer this often, to show that it is there.
pub const RENEWAL_MS: u64 = 300_000;

/// Has a wallet put back enough of its notes for the account to send this much, if it can.
pub type Release = Arc<dyn Fn(Amount) -> BoxFuture<'static, ()> + Send + Sync>;

pub async fn in_time<T>(call: impl Future<Output = Result<T, CallError>>) -> Result<T, CallError> {
    timeout(TIMEOUT, Box::pin(call)).await.unwrap_or(Err(RpcError::Unreachable.into()))
}

/// The offers that have been renewed lately, and the ledger's time.
pub async fn offers(uplink: &Uplink) -> Result<(Vec<ListedOffer>, Timestamp), CallError> {
    let (mut offers, now) = board(uplink).await?;
    offers.retain(|listed| is_current(listed, now));
    Ok((offers, now))
}

pub fn is_current(listed: &ListedOffer, now: Timestamp) -> bool {
    now.ms_since(listed.renewed) < 2 * RENEWAL_MS
}

/// Every offer that still has a mailbox, and the ledger's time.
pub async fn board(uplink: &Uplink) -> Result<(Vec<ListedOffer>, Timestamp), CallError> {
    let Answer { result, checkpoint, .. } = read(uplink, SwapQuery::Offers).await?;
    let TxResult::Offers(offers) = result else { return Err(CallError::Forged) };
    Ok((offers, checkpoint.time))
}

pub async fn locks(
    uplink: &Uplink,
    ids: &[LockId],
) -> Result<Vec<(Option<LockState>, Checkpoint)>, CallError> {
    let mut all = Vec::new();
    for ids in ids.chunks(Transaction::MAX_ITEMS) {
        let Answer { result, checkpoint, .. } = read(uplink, SwapQuery::Locks(ids.into())).await?;
        let TxResult::Locks(locks) = result else { return Err(CallError::Forged) };
        all.extend(locks.into_iter().map(|lock| (lock, checkpoint)));
    }
    Ok(all)
}

/// A page of an account's letters, and the number to read from next.
pub async fn letters(
    uplink: &Uplink,
    to: AccountId,
    first: u64,
) -> Result<(Vec<Letter>, u64), CallError> {
    match read(uplink, SwapQuery::Letters(to, first)).await?.result {
        TxResult::Letters { letters, next } => Ok((letters, next)),
        _ => Err(CallError::Forged),
    }
}

pub async fn post(uplink: &Uplink, to: AccountId, message: Message) -> Result<(), CallError> {
    let letter = Letter { nonce: tollgate_runtime::random(), body: codec::encode(&message) };
    in_time(uplink.submit(Transaction::Swap(SwapTx::Post(to, letter)))).await.map(drop)
}

pub async fn unlock(uplink: &Uplink, id: LockId, preimage: Preimage) -> Result<(), CallError> {
    in_time(uplink.submit(Transaction::Swap(SwapTx::Unlock(id, preimage)))).await.map(drop)
}

/// Only for an action that does no harm if it runs again under another nonce.
pub async fn act(uplink: &Uplink, key: &SecretKey, action: Action) -> Result<(), CallError> {
    in_time(async { uplink.submit(uplink.sign_order(key, action).await?).await }).await.map(drop)
}

/// The account's balance, once notes have made up what it lacks of `needed`, which includes a fee.
pub async fn top_up(
    uplink: &Uplink,
    account: AccountId,
    needed: Amount,
    release: Option<&Release>,
) -> Result<Amount, CallError> {
    in_time(async {
        let balance = uplink.account(account).await?.balance;
        let Some(release) = release.filter(|_| balance < needed) else { return Ok(balance) };
        release(needed.saturating_sub(uplink.network().params().transfer_fee())).await;
        Ok(uplink.account(account).await?.balance)
    })
    .await
}

/// The name under which the ledger remembers that a customer has locked credit for the order with this nonce.
pub fn name_of_sale(nonce: [u8; 16]) -> Digest {
    Digest::of("tollgate/swap/name/1", &nonce)
}

/// The name of any other lock. The ledger would not make the same terms twice anyway.
pub fn name_of_lock(terms: LockTerms) -> Digest {
    Digest::of("tollgate/swap/lock-name/1", &terms)
}

pub async fn has_used(
    uplink: &Uplink,
    account: AccountId,
    name: Digest,
) -> Result<bool, CallError> {
    let query = Query::Executed(vec![AccountTx::name_id(account, name)]);
    match in_time(uplink.submit(Transaction::query(query))).await?.result {
        TxResult::Executed(answers) => Ok(answers == [true]),
        _ => Err(CallError::Forged),
    }
}

async fn read(uplink: &Uplink, query: SwapQuery) -> Result<Answer, CallError> {
    in_time(uplink.submit(Transaction::query(Query::Swap(query)))).await
}
