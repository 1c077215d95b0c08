//! Tells an overloaded relay from one that is blocked or dead, by making a new connection to it.
//!
//! On a link that drops a third of its packets, some connection always loses the same one five times
//! over, and from inside it that is just what a firewall looks like. A second connection has luck of
//! its own. It is dropped after the handshake.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use tollgate_protocol::Contact;
use tollgate_tunnel::{Link, Target, Transport, Tunnel, waking_timeout};

use super::Path;

/// A handshake with the hop that a path's silence points to.
pub(super) struct Redial(Option<AbortOnDropHandle<Option<Link>>>);

impl Redial {
    /// For a first hop to show that the silence is the second's.
    const PONG_PATIENCE: Duration = Duration::from_millis(1200);
    /// Two lost SYNs. No longer than a silent path is given anyway, so a blocked relay gains no time.
    const DIAL_PATIENCE: Duration = Duration::from_secs(4);

    pub fn on(path: &Path) -> Self {
        let (first, source) = (path.first.hold.entry.contact.clone(), path.shared().options.source);
        // The relay would answer, but the old connection went with the old network.
        if source.is_none() && path.home != home_towards(first.address) {
            return Self(None);
        }
        let tunnel = path.first.session.tunnel().clone();
        let second = path.second.as_ref().map(|hop| (tunnel, hop.hold.entry.contact.clone()));
        let handshake = async move {
            let dial = waking_timeout(Self::DIAL_PATIENCE, Self::dial(first, second, source));
            let (transport, contact) = dial.await.ok()??;
            Link::over(transport, &contact).await.ok()
        };
        Self(Some(AbortOnDropHandle::new(tokio::spawn(handshake))))
    }

    pub async fn answered(self) -> bool {
        let Some(handshake) = self.0 else { return false };
        handshake.await.is_ok_and(|link| link.is_some())
    }

    async fn dial(
        first: Contact,
        second: Option<(Tunnel, Contact)>,
        source: Option<IpAddr>,
    ) -> Option<(Box<dyn Transport>, Contact)> {
        if let Some((through, second)) = second
            && let Ok(Ok(_)) = waking_timeout(Self::PONG_PATIENCE, through.ping()).await
        {
            let stream = through.open(&Target::Relay(second.clone())).await.ok()?;
            return Some((Box::new(stream), second));
        }
        Some((Link::dial(&first, source).await.ok()?, first))
    }
}

/// The address from which this device would now reach a relay. Nothing is sent.
pub(super) fn home_towards(relay: SocketAddr) -> Option<IpAddr> {
    tollgate_runtime::net::local_ip_towards(relay).ok()
}
