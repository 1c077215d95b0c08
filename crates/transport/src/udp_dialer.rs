//! Asks a relay for a UDP lane.
//!
//! Only a relay that the client has dialled itself is ever sent a datagram. An exit behind a first hop
//! would learn the user's address from one.

use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};

use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use tollgate_protocol::{Contact, codec};
use tollgate_session::wire::Request;

use crate::link::{Link, Offer, UdpLane};

/// How a relay was dialled, if that was by TCP with nobody between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DirectWay {
    relay: SocketAddr,
    source: Option<IpAddr>,
}

impl DirectWay {
    pub fn of(contact: &Contact, source: Option<IpAddr>) -> Option<Self> {
        contact.via.is_none().then_some(Self { relay: contact.address, source })
    }
}

#[derive(Debug)]
pub(crate) struct UdpDialer {
    link: Link,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    is_enabled: bool,
    way: Option<DirectWay>,
    asking: Option<AbortOnDropHandle<Option<()>>>,
}

impl UdpDialer {
    pub fn new(link: Link) -> Self {
        Self { link, state: Mutex::default() }
    }

    pub fn enable(&self) {
        let state = &mut *self.state.lock();
        if !std::mem::replace(&mut state.is_enabled, true) {
            self.restart(state);
        }
    }

    /// The session has a new main lane. The network may be another, so UDP that failed is tried again.
    pub fn handle_way(&self, way: Option<DirectWay>) {
        let state = &mut *self.state.lock();
        if std::mem::replace(&mut state.way, way) != way || !self.link.has_udp() {
            self.restart(state);
        }
    }

    fn restart(&self, state: &mut State) {
        self.link.set_udp(None);
        let asking = |way| AbortOnDropHandle::new(tokio::spawn(ask(self.link.clone(), way)));
        state.asking = state.way.filter(|_| state.is_enabled).map(asking);
    }
}

async fn ask(link: Link, way: DirectWay) -> Option<()> {
    let stream = poll_fn(|cx| link.poll_open(&Request::Udp, cx)).await.ok()?;
    stream.finish();
    stream.granted().await.ok()?;
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.ok()?.filter(|_| body.len() <= size_of::<Offer>()) {
        body.extend_from_slice(&chunk);
    }
    let offer = codec::decode(&body, size_of::<Offer>()).ok()?;
    link.set_udp(UdpLane::accept(offer, way.relay, way.source).await);
    Some(())
}
