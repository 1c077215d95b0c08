//! A relay that is set up again from its key asks the validators for its last secret.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Contact, Descriptor, Digest, IpPrefix, Listing, SecretKey, Signed};
use tollgate_relay::Config;
use tollgate_transport::tls::TlsIdentity;
use tollgate_uplink::{CallError, Route, Uplink};

/// After this many seconds, it answers with the descriptor of this generation, or with none.
#[derive(Clone, Copy)]
struct Validator(u64, Option<u32>);

const SILENT: Validator = Validator(3600, None);

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn listing(generation: u32) -> Listing {
    let ip = [192, 0, 2, 1].into();
    let contact = Contact {
        relay: key().id(),
        address: (ip, 443).into(),
        pin: Digest::ZERO,
        bridge_secret: TlsIdentity::bridge_secret(&key(), &(IpPrefix::of(ip), generation)),
        disguise: Default::default(),
        via: None,
    };
    let descriptor = Descriptor { contact, exit: None, prefix: None, serial: generation.into() };
    let network = Authority::default().network().id();
    Listing { descriptor: Signed::new(network, &key(), descriptor), payout: None }
}

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
        tokio::time::sleep(Duration::from_secs(self.0)).await;
        let listings = self.1.into_iter().map(listing).collect();
        Ok(rpc::encode(&Reply::Ok(Response::Listings(listings))).into())
    }
}

async fn last_generation(validators: [Validator; 4]) -> Result<Option<u32>, CallError> {
    let routes = validators.map(|validator| Arc::new(validator) as Arc<dyn Route>);
    let uplink = Uplink::new(Authority::default().network().clone(), routes.into());
    tollgate_relay::last_secret_generation(&key(), &uplink).await
}

#[tokio::test(start_paused = true)]
async fn the_last_secret_is_not_taken_from_one_quick_validator() {
    let slow = Validator(10, Some(2));
    for quick in [Validator(0, Some(1)), Validator(0, None)] {
        assert_eq!(last_generation([quick, slow, slow, slow]).await, Ok(Some(2)));
        assert_eq!(last_generation([quick, slow, slow, SILENT]).await, Ok(Some(2)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_secret_is_not_guessed_without_a_quorum() {
    let stale = Validator(0, Some(1));
    assert!(last_generation([stale, stale, SILENT, SILENT]).await.is_err());
    let empty = Validator(0, None);
    assert_eq!(last_generation([empty, empty, empty, SILENT]).await, Ok(None));
}

/// It keeps the descriptor that it was last told.
struct Keeper {
    kept: Mutex<Signed<Descriptor>>,
    hears_announcements: bool,
}

#[async_trait]
impl Route for Keeper {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let response = match rpc::decode_request(&request).unwrap() {
            Request::Announce(_) if !self.hears_announcements => return Err(RpcError::Unreachable),
            Request::Announce(descriptor) => {
                *self.kept.lock() = *descriptor;
                Response::Announced
            }
            _ => {
                let descriptor = self.kept.lock().clone();
                Response::Listings(vec![Listing { descriptor, payout: None }])
            }
        };
        Ok(rpc::encode(&Reply::Ok(response)).into())
    }
}

#[tokio::test(start_paused = true)]
async fn a_rotation_is_not_undone_though_only_a_silent_validator_heard_of_it() {
    let uplink = |routes| Uplink::new(Authority::default().network().clone(), routes);
    let rotated = Config { secret_generation: 2, ..Config::default() };
    for hearers in 0..=4 {
        let keeper = |place| {
            let kept = Mutex::new(listing(1).descriptor);
            Arc::new(Keeper { kept, hears_announcements: place < hearers }) as Arc<dyn Route>
        };
        let mut routes = Vec::from_iter((0..4).map(keeper));
        let told = tollgate_relay::publish_secret(&rotated, &key(), &uplink(routes.clone())).await;
        assert_eq!(told.is_ok(), hearers >= 3, "{hearers} of 4 heard of it");
        if told.is_ok() {
            routes[0] = Arc::new(SILENT);
            let found = tollgate_relay::last_secret_generation(&key(), &uplink(routes)).await;
            assert_eq!(found, Ok(Some(2)), "the retired secret is back");
        }
    }
}
