//! Uplinks whose routes lie, stall and fail, on virtual time.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::Instant;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    Allocation, Blank, BlindSignature, Checkpoint, Denomination, Digest, Epoch, Fact, Generation,
    NoteRequest, Outcome, Params, Query, Refusal, SecretKey, Timestamp, Transaction,
};

use crate::{CallError, Route, Uplink};

#[derive(Clone, Copy)]
enum Validator {
    Honest,
    Refusing,
    Down,
    /// Says that there is no such thing.
    Denying,
    /// Down until then, and then honest.
    Back(Instant),
    Silent,
    /// Holds the same keys, but signs for another network.
    Foreign,
    /// Answers with a genuine proof of something else, and withholds or misprices notes.
    Evasive,
}

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let authority = match self {
            Self::Down => return Err(RpcError::Unreachable),
            Self::Back(at) if Instant::now() < *at => return Err(RpcError::Unreachable),
            Self::Denying => return Ok(rpc::encode(&rpc::Reply::Err(RpcError::NotFound)).into()),
            Self::Silent => std::future::pending().await,
            Self::Foreign => Authority::new(Params::for_epoch_ms(1_000), Vec::<Allocation>::new()),
            _ => Authority::default(),
        };
        let response = match rpc::decode_request(&request).unwrap() {
            Request::Submit(transaction) => {
                let (transaction, fact) = match self {
                    Self::Evasive => (Digest::ZERO, Fact::Refused(Refusal::Malformed)),
                    Self::Refusing => (transaction.digest(), Fact::Refused(Refusal::Oversized)),
                    _ => (transaction.digest(), Fact::Notes(Vec::new())),
                };
                Response::Proof(
                    authority.prove(Outcome { transaction, fact }, checkpoint(1, 5_000)),
                )
            }
            Request::Mint(notes) => {
                let sizes: Vec<_> = Denomination::all().collect();
                let mint =
                    |(_, blinded)| authority.mint(NoteRequest { denomination: sizes[0], blinded });
                let mut signed: Vec<_> = notes.into_iter().map(mint).map(Some).collect();
                if let Self::Evasive = self {
                    signed[0] = signed[0].map(|it| BlindSignature { denomination: sizes[1], ..it });
                    signed.pop();
                }
                Response::Minted(signed)
            }
            other => panic!("{other:?}"),
        };
        Ok(rpc::encode(&rpc::Reply::Ok(response)).into())
    }
}

fn checkpoint(height: u64, time_ms: u64) -> Checkpoint {
    Checkpoint {
        height,
        time: Timestamp(time_ms),
        epoch: Epoch(0),
        epoch_ends: Timestamp(60_000),
        settled: None,
        outcomes: Digest::ZERO,
    }
}

fn uplink(validators: &[Validator]) -> Uplink {
    let routes = validators.iter().map(|&validator| Arc::new(validator) as _).collect();
    Uplink::new(Authority::default().network().clone(), routes)
}

async fn read(uplink: &Uplink) -> Result<Fact, CallError> {
    Ok(uplink.submit(Transaction::query(Query::Notes(Vec::new()))).await?.fact)
}

#[tokio::test(start_paused = true)]
async fn one_honest_route_is_enough_and_is_asked_first_next_time() {
    use Validator::*;
    for _ in 0..20 {
        let uplink = uplink(&[Silent, Foreign, Down, Evasive, Honest]);
        let start = Instant::now();
        assert_eq!(read(&uplink).await, Ok(Fact::Notes(Vec::new())));
        let first = start.elapsed();
        assert!(first < Duration::from_secs(2));
        read(&uplink).await.unwrap();
        assert_eq!(start.elapsed(), first);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_route_does_not_hide_that_another_has_come_back() {
    use Validator::*;
    let back = Instant::now() + Duration::from_secs(7);
    assert_eq!(read(&uplink(&[Silent, Down, Back(back)])).await, Ok(Fact::Notes(Vec::new())));
    assert!(back.elapsed() <= Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_silent_route_does_not_hold_up_a_denial_by_all_the_rest() {
    use Validator::*;
    for _ in 0..20 {
        let start = Instant::now();
        let denied = read(&uplink(&[Silent, Denying, Denying, Denying])).await;
        assert_eq!(denied, Err(RpcError::NotFound.into()));
        assert!(start.elapsed() <= Duration::from_secs(3));
        assert!(read(&uplink(&[Denying, Denying, Denying, Honest])).await.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_certified_refusal_counts_as_one() {
    use Validator::*;
    assert_eq!(read(&uplink(&[Refusing])).await, Err(Refusal::Oversized.into()));
    assert_eq!(read(&uplink(&[Evasive, Foreign, Down])).await, Err(CallError::Forged));
    assert_eq!(read(&uplink(&[Silent, Down])).await, Err(RpcError::Unreachable.into()));
    assert_eq!(read(&uplink(&[])).await, Err(RpcError::Unreachable.into()));
}

#[tokio::test(start_paused = true)]
async fn a_liar_can_neither_hide_notes_nor_misprice_them() {
    use Validator::*;
    let blanks = [(); 3].map(|()| Blank::new(&SecretKey::generate(), Generation(0)));
    assert_eq!(uplink(&[Evasive]).notes(&blanks).await, Err(CallError::Forged));
    let partial = uplink(&[Evasive]).find_notes(&blanks).await.unwrap();
    assert_eq!(partial.iter().map(Option::is_some).collect::<Vec<_>>(), [false, true, false]);

    let notes = uplink(&[Evasive, Honest]).notes(&blanks).await.unwrap();
    let found = uplink(&[Evasive, Silent, Honest]).find_notes(&blanks).await.unwrap();
    assert_eq!(found, notes.into_iter().map(Some).collect::<Vec<_>>());
}

#[tokio::test(start_paused = true)]
async fn a_late_or_old_checkpoint_does_not_turn_the_clock_back() {
    let uplink = uplink(&[]);
    uplink.observe(checkpoint(5, 10_000));
    tokio::time::advance(Duration::from_secs(3)).await;
    uplink.observe(checkpoint(6, 11_000));
    uplink.observe(checkpoint(2, 4_000));
    assert_eq!(uplink.now(), Some(Timestamp(13_000)));
    assert_eq!(uplink.latest(), Some(checkpoint(6, 11_000)));
}

#[tokio::test(start_paused = true)]
async fn an_oscillator_that_gains_does_not_put_the_clock_ahead_of_the_ledgers() {
    let uplink = uplink(&[]);
    for second in 0..600 {
        uplink.observe(checkpoint(second, 1_000 * second));
        let now = uplink.now().unwrap();
        assert!(now <= Timestamp(1_000 * second + 1), "{now:?} after {second} s");
        tokio::time::advance(Duration::from_micros(1_000_100)).await;
    }
}
