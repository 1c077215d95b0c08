//! A relay that is set up again from its key asks the validators for its last secret.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_protocol::rpc::{self, Reply, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Contact, Descriptor, Digest, IpPrefix, Listing, SecretKey, Signed};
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

/// Open: journal/bugs/bug-n104-restored-relay-loses-its-secret.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the retired secret is back")]
async fn a_rotation_is_not_undone_though_only_a_silent_validator_heard_of_it() {
    let stale = Validator(0, Some(1));
    let found = last_generation([stale, stale, stale, Validator(3600, Some(2))]).await;
    assert_ne!(found, Ok(Some(1)), "the retired secret is back");
}
