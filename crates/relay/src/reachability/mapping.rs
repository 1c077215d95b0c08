//! Asking the router to forward a port, by UPnP, PCP (RFC 6887) or NAT-PMP (RFC 6886).

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::Duration;

use portmapper::{Client, Protocol};
use tokio::time::timeout;
use tollgate_protocol::IpPrefix;

use crate::Config;

/// A forwarded port. The library renews it for as long as this is kept.
pub(super) struct Mapping {
    pub address: SocketAddr,
    client: Client,
}

impl Mapping {
    const TIMEOUT: Duration = Duration::from_secs(4);

    /// A mapping whose outside is in `ip_prefix`. Behind a second NAT, such as a carrier's, it is not.
    pub async fn request(config: &Config, port: u16, ip_prefix: IpPrefix) -> Option<Self> {
        let port = NonZeroU16::new(port).filter(|_| config.map_port)?;
        let client =
            Client::new(portmapper::Config { protocol: Protocol::Tcp, ..Default::default() });
        let mut outside = client.watch_external_address();
        let mapped = async {
            let offers = client.probe().await.ok()?.ok()?;
            if !(offers.upnp || offers.pcp || offers.nat_pmp) {
                return None;
            }
            client.update_local_port(port);
            *outside.wait_for(Option::is_some).await.ok()?
        };
        let address = SocketAddr::from(timeout(Self::TIMEOUT, mapped).await.ok()??);
        (IpPrefix::of(address.ip()) == ip_prefix).then_some(Self { address, client })
    }

    /// Resolves when the router withdraws or moves the mapping.
    pub async fn last(self) {
        let mut outside = self.client.watch_external_address();
        let _ = outside.wait_for(|now| now.map(SocketAddr::from) != Some(self.address)).await;
    }
}
