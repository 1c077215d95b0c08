//! Asks a relay for a UDP lane.
//!
//! Only a relay that the client has dialled itself is ever sent a datagram. An exit behind a first hop
//! would learn the user's address from one.

use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tollgate_protocol::{Contact, Disguise, codec};
use tollgate_session::wire::{Denial, Request};

use crate::TunnelError;
use crate::http3::Opening;
use crate::link::{Link, Offer, RawStream, UdpLane};

/// Room for 6 RSA keys of 4,096 bits.
const LONGEST_OFFER: usize = 4096;
/// Chromium waits this long before it tries HTTP/3 again, and twice as long each time after.
const FIRST_PAUSE: Duration = Duration::from_secs(300);
/// The same for a relay that is busy, as it is until it has tried its site.
const FIRST_BUSY_PAUSE: Duration = Duration::from_secs(1);

/// How a relay was dialled, if that was by TCP with nobody between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DirectWay {
    relay: SocketAddr,
    source: Option<IpAddr>,
    disguise: Disguise,
}

impl DirectWay {
    pub fn of(contact: &Contact, source: Option<IpAddr>) -> Option<Self> {
        let way = Self { relay: contact.address, source, disguise: contact.disguise };
        contact.via.is_none().then_some(way)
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
        let asking = |way| AbortOnDropHandle::new(tokio::spawn(dial(self.link.clone(), way)));
        state.asking = state.way.filter(|_| state.is_enabled).map(asking);
    }
}

async fn dial(link: Link, DirectWay { relay, source, disguise }: DirectWay) -> Option<()> {
    let mut pause = FIRST_PAUSE;
    loop {
        let Offer { first_id, site_keys, secret } = ask(&link).await?;
        let rtt = link.min_rtt().unwrap_or_default();
        let opening = Opening { address: relay, source, disguise, site_keys, first_id, rtt };
        if let Some(opened) = opening.run().await {
            link.set_udp(UdpLane::accept(&secret, opened));
            return Some(());
        }
        sleep(pause).await;
        pause *= 2;
    }
}

async fn granted_request(link: &Link) -> Option<RawStream> {
    let mut pause = FIRST_BUSY_PAUSE;
    loop {
        let stream = poll_fn(|cx| link.poll_open(&Request::Udp, cx)).await.ok()?;
        stream.finish();
        match stream.granted().await {
            Err(error) if error == TunnelError::from(Denial::Busy) => drop(stream),
            answer => return answer.ok().map(|_| stream),
        }
        sleep(pause).await;
        pause *= 2;
    }
}

async fn ask(link: &Link) -> Option<Offer> {
    let stream = granted_request(link).await?;
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.ok()?.filter(|_| body.len() <= LONGEST_OFFER) {
        body.extend_from_slice(&chunk);
    }
    codec::decode(&body, LONGEST_OFFER).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_relay_is_asked_again_only_while_it_is_busy() {
        for (denial, is_offered) in [(Denial::Busy, true), (Denial::Forbidden, false)] {
            let (near, far) = tokio::io::duplex(1 << 16);
            let (link, driver) = Link::on(near);
            let mut denials = [denial; 3].into_iter();
            tokio::spawn(driver);
            tokio::spawn(Link::serve(far, move |stream, _| {
                denials.next().map_or_else(|| stream.grant(), |denial| stream.deny(denial));
                stream.finish();
            }));
            assert_eq!(granted_request(&link).await.is_some(), is_offered);
        }
    }
}
