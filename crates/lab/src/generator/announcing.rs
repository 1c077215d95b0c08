//! Puts modelled relays in the directory.

use std::net::SocketAddr;

use tokio::sync::{OnceCell, Semaphore};
use tollgate_protocol::{
    BridgeSecret, Certified, Contact, Descriptor, Digest, RoutedPrefix, SecretKey, Signed,
};
use tollgate_uplink::{CallError, Homes, Uplink};

use crate::libc_shim::true_time;

/// Announces one host's relays. They all give an address in that host's IP prefix, where nothing listens.
pub struct Announcer {
    prefix: OnceCell<Certified<RoutedPrefix>>,
    /// A relay that tells every validator takes a file for each, and the host's relays share one limit on files.
    telling_all: Semaphore,
}

impl Default for Announcer {
    fn default() -> Self {
        Self { prefix: OnceCell::new(), telling_all: Semaphore::new(128) }
    }
}

impl Announcer {
    /// Sends a relay's heartbeat, or else asks every validator where it is and tells each, as the real relay does.
    pub async fn announce(
        &self,
        uplink: &Uplink,
        key: &SecretKey,
        homes: &mut Homes,
        is_exit: bool,
    ) -> Result<(), CallError> {
        let prefix = self.prefix.get_or_try_init(|| uplink.prefix(None)).await?;
        let contact = Contact {
            relay: key.id(),
            address: SocketAddr::new(prefix.unverified().first_address(), Contact::HTTPS_PORT),
            pin: Digest::ZERO,
            bridge_secret: BridgeSecret([0; 16]),
            disguise: Default::default(),
            via: None,
        };
        let descriptor = Descriptor {
            contact,
            exit: is_exit.then(Default::default),
            prefix: Some(prefix.clone()),
            serial: true_time().0,
        };
        let signed = Signed::new(uplink.network().id(), key, descriptor.clone());
        if homes.heartbeat(uplink, signed.clone()).await.is_none() {
            let _turn = self.telling_all.acquire().await;
            let sightings = uplink.sightings(key.id()).await?;
            uplink.announce(signed).await?;
            let seen = sightings.iter().map(|(sighting, _)| sighting.unverified().address);
            let mut seen: Vec<_> = seen.collect();
            seen.sort_unstable();
            if let Some(&address) = seen.get(seen.len() / 2) {
                homes.told_all(uplink, descriptor, address);
            }
        }
        Ok(())
    }
}
