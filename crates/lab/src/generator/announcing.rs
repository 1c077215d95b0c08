//! Puts modelled relays in the directory.

use std::net::SocketAddr;

use tokio::sync::OnceCell;
use tollgate_protocol::{
    BridgeSecret, Certified, Contact, Descriptor, Digest, RoutedPrefix, SecretKey, Signed,
};
use tollgate_uplink::{CallError, Uplink};

use crate::libc_shim::true_time;

/// Announces one host's relays. They all give an address in that host's IP prefix, where nothing listens.
#[derive(Default)]
pub struct Announcer {
    prefix: OnceCell<Certified<RoutedPrefix>>,
}

impl Announcer {
    /// Asks every validator where it sees a relay, and sends each a new descriptor, as the real relay does.
    pub async fn announce(
        &self,
        uplink: &Uplink,
        key: &SecretKey,
        is_exit: bool,
    ) -> Result<(), CallError> {
        uplink.sightings(key.id()).await?;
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
        uplink.announce(Signed::new(uplink.network().id(), key, descriptor)).await.map(drop)
    }
}
