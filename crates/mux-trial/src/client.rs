//! SOCKS, the choice of lanes and exits, and receipts.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadBuf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tollgate_mux::*;

use crate::Options;
use crate::driver::*;
use crate::net::*;
use crate::relay::by_route;

const TICK: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Books {
    forwarded: Arc<Meter>,
    signed: AtomicU64,
    capacity: AtomicU64,
    /// The best rate at which it has delivered.
    peak: AtomicU64,
}

struct Peer {
    address: SocketAddr,
    link: Link,
    ticket: u128,
    secret: [u8; 32],
    key: SigningKey,
    books: Arc<Books>,
    next_lane: AtomicU32,
    has_udp: AtomicBool,
    is_used: AtomicBool,
}

struct Client {
    options: Options,
    connector: TlsConnector,
    udp: Arc<Udp>,
    mask: Mask,
    routes: Mutex<HashMap<u32, Link>>,
    hops: Vec<Arc<Peer>>,
    exits: Vec<Arc<Peer>>,
    /// Each site's exit, and how many of its streams are open.
    sites: Mutex<HashMap<IpAddr, (usize, usize)>>,
}

impl Peer {
    fn new(address: SocketAddr) -> Arc<Self> {
        let key = SigningKey::from_bytes(&rand::random());
        let books = Arc::<Books>::default();
        let (own_key, own) = (key.clone(), books.clone());
        let mut unpaid_since = None;
        let mut told_lost = 0;
        let link = Link::spawn(Side::Client, move |_, state, now| {
            while let Some(message) = state.poll_control() {
                if let Control::Capacity(rate) = message {
                    own.capacity.store(rate, Relaxed);
                }
            }
            let totals = state.mux.streams.totals();
            let total = totals.taken + totals.peer_taken + own.forwarded.bytes.load(Relaxed);
            let signed = own.signed.load(Relaxed);
            if total == signed {
                return None;
            }
            let due = *unpaid_since.get_or_insert(now)
                + Duration::from_secs(if total - signed < 32 << 10 { 10 } else { 1 });
            if total - signed
                < (signed / 64)
                    .clamp(64 << 10, 4 << 20)
                    .min(own.capacity.load(Relaxed) / 8)
                    .max(64 << 10)
                && now < due
            {
                return Some(due);
            }
            unpaid_since = None;
            own.signed.store(total, Relaxed);
            state.tell(&Control::Receipt {
                total,
                signature: own_key.sign(&total.to_be_bytes()).to_bytes(),
            });
            let lost = own.forwarded.lost.load(Relaxed);
            if std::mem::replace(&mut told_lost, lost) < lost {
                state.tell(&Control::Lost(lost));
            }
            None
        });
        Arc::new(Self {
            address,
            link,
            ticket: rand::random(),
            secret: rand::random(),
            key,
            books,
            next_lane: 0.into(),
            has_udp: false.into(),
            is_used: false.into(),
        })
    }

    /// Whether the relay's own link is what limits it, so that another would add to it.
    fn is_small(&self) -> bool {
        let capacity = self.books.capacity.load(Relaxed);
        capacity > 0 && self.books.peak.load(Relaxed) > capacity * 2 / 3
    }

    fn is_alive(&self) -> bool {
        !self.link.0.lock().is_closed
    }
}

/// Counts what a first hop carries, and has it paid.
struct Metered<T>(T, Arc<Peer>);

impl<T: Io> AsyncRead for Metered<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        self.1.link.with(|_| {
            self.1.books.forwarded.bytes.fetch_add((buffer.filled().len() - before) as u64, Relaxed)
        });
        Poll::Ready(Ok(()))
    }
}

impl<T: Io> AsyncWrite for Metered<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(Pin::new(&mut self.0).poll_write(context, bytes))?;
        self.1.books.forwarded.bytes.fetch_add(count as u64, Relaxed);
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

pub async fn run(options: Options) -> io::Result<()> {
    let socks = TcpListener::bind(options.socks.unwrap()).await?;
    let api = TcpListener::bind(options.api.unwrap()).await?;
    let client = Arc::new(Client {
        connector: connector(&options.cert),
        udp: Udp::bind((options.source.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), 0).into())?,
        mask: Mask::new(options.secret.as_bytes()),
        routes: Mutex::default(),
        hops: options.first_hop.iter().copied().map(Peer::new).collect(),
        exits: options.exit.iter().copied().map(Peer::new).collect(),
        sites: Mutex::default(),
        options,
    });
    let own = client.clone();
    tokio::spawn(async move {
        own.udp
            .serve(|batch, stride, from| {
                by_route(&own.mask, batch, stride, |route, run| {
                    if let Some(link) = own.routes.lock().get(&route) {
                        link.with(|state| state.handle_datagrams(route, run, stride, from));
                    }
                    if let Some(hop) = own.hops.iter().find(|hop| hop.address == from) {
                        hop.link.with(|_| ());
                    }
                })
            })
            .await
    });
    for hop in &client.hops {
        tokio::spawn(client.clone().keep_tls(hop.clone(), None, 0, true));
        tokio::spawn(client.clone().keep_udp(hop.clone(), None, true));
    }
    for exit in &client.exits {
        let ways: Vec<_> = if client.hops.is_empty() {
            vec![None]
        } else {
            client.hops.iter().cloned().map(Some).collect()
        };
        for (n, via) in ways.iter().enumerate() {
            tokio::spawn(client.clone().keep_udp(exit.clone(), via.clone(), n == 0));
            tokio::spawn(client.clone().keep_tls(
                exit.clone(),
                via.clone(),
                if n < knob("BULKS", 1) as usize { 1 } else { 2 },
                true,
            ));
        }
        for via in ways
            .iter()
            .cycle()
            .skip(ways.len())
            .take((knob("BULKS", 1) as usize).saturating_sub(ways.len()))
        {
            tokio::spawn(client.clone().keep_tls(exit.clone(), via.clone(), 1, false));
        }
        for via in ways.iter().cycle().take(knob("SPARES", 3) as usize) {
            tokio::spawn(client.clone().keep_tls(exit.clone(), via.clone(), 0, false));
        }
    }
    tokio::spawn(client.clone().supervise());
    let own = client.clone();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = api.accept().await {
            let _ = caller.read(&mut [0; 4096]).await;
            let rows: Vec<_> = own
                .hops
                .iter()
                .chain(&own.exits)
                .map(|peer| format!("{{\"signed_bytes\":{}}}", peer.books.signed.load(Relaxed)))
                .collect();
            let _ = caller
                .write_all(format!("HTTP/1.0 200 OK\r\n\r\n[{}]", rows.join(",")).as_bytes())
                .await;
        }
    });
    loop {
        tokio::spawn(client.clone().socks(socks.accept().await?.0));
    }
}

impl Client {
    /// Keeps one TLS lane. Unless it `is_first`, it is made only for a relay in use that UDP does not reach.
    async fn keep_tls(
        self: Arc<Self>,
        peer: Arc<Peer>,
        via: Option<Arc<Peer>>,
        mut kind: u8,
        is_first: bool,
    ) {
        while !is_first {
            let waited = peer.link.0.lock().mux.min_rtt().map(|rtt| 2 * rtt + TICK);
            sleep(waited.unwrap_or(TICK)).await;
            if waited.is_some() && peer.is_used.load(Relaxed) && !peer.has_udp.load(Relaxed) {
                break;
            }
        }
        while peer.is_alive() {
            let Ok(Ok((id, local))) =
                timeout(Duration::from_secs(10), self.dial(&peer, via.as_ref(), kind)).await
            else {
                sleep(TICK).await;
                continue;
            };
            loop {
                sleep(TICK).await;
                if kind == 2 && self.promote(&peer, via.as_ref(), id) {
                    kind = 1;
                }
                let state = peer.link.0.lock();
                let is_stuck = state
                    .mux
                    .lane(id)
                    .and_then(|lane| Some(lane.stalled_since?.max(lane.heard_at)))
                    .is_some_and(|since| now() > since + Duration::from_secs(20));
                if !state.has_tls(id) || is_stuck || std::net::UdpSocket::bind((local, 0)).is_err()
                {
                    break;
                }
            }
            peer.link.with(|state| {
                state.close_lane(id);
                state.tell(&Control::Close(id));
            });
        }
    }

    async fn dial(
        &self,
        peer: &Peer,
        via: Option<&Arc<Peer>>,
        kind: u8,
    ) -> io::Result<(LaneId, IpAddr)> {
        let stream = dial(via.map_or(peer.address, |hop| hop.address), self.options.source).await?;
        let local = stream.local_addr()?.ip();
        let fd = tune(&stream);
        let mut tls =
            handshake(&self.connector, BufReader::with_capacity(256 << 10, stream)).await?;
        let io: Box<dyn Io> = match via {
            None => Box::new(tls),
            Some(hop) => {
                tls.write_all(&frame(&Preface::Forward {
                    ticket: hop.ticket,
                    payer: hop.key.verifying_key().to_bytes(),
                    to: peer.address,
                }))
                .await?;
                Box::new(handshake(&self.connector, Metered(tls, hop.clone())).await?)
            }
        };
        let lane = peer.next_lane.fetch_add(1, Relaxed);
        let preface = Preface::Join {
            ticket: peer.ticket,
            lane,
            kind,
            payer: peer.key.verifying_key().to_bytes(),
            secret: peer.secret,
        };
        peer.link.with(|state| state.add_tls(lane, kind, io, fd, frame(&preface)));
        Ok((lane, local))
    }

    async fn keep_udp(self: Arc<Self>, peer: Arc<Peer>, via: Option<Arc<Peer>>, is_main: bool) {
        let (lane, route) = (peer.next_lane.fetch_add(1, Relaxed), rand::random());
        peer.link.with(|state| state.tell(&Control::UdpLane { lane, route, is_main }));
        if let Some(hop) = &via {
            hop.link.with(|state| state.tell(&Control::Route { route, to: peer.address }));
        }
        while peer.link.0.lock().tls.is_empty() {
            sleep(TICK / 10).await;
        }
        sleep(TICK / 10).await;
        self.routes.lock().insert(route, peer.link.clone());
        peer.link.with(|state| {
            state.mux.add_lane(lane, Carrier::Datagram, role(is_main.into()), now());
            state.udp.push(UdpLane {
                id: lane,
                route,
                socket: self.udp.clone(),
                peer: Some(via.as_ref().unwrap_or(&peer).address),
                seal: Seal::new(&peer.secret, lane, Side::Client),
                mask: self.mask.clone(),
                meter: via.as_ref().map_or_else(Arc::default, |hop| hop.books.forwarded.clone()),
            });
        });
        let mut is_main = is_main;
        while peer.is_alive() {
            sleep(TICK).await;
            if peer.link.0.lock().mux.lane(lane).is_some_and(|lane| lane.min_rtt.is_some()) {
                peer.has_udp.store(true, Relaxed);
            }
            is_main = is_main || self.promote(&peer, via.as_ref(), lane);
        }
    }

    /// Stripes over a first hop once the one before it is full.
    fn promote(&self, peer: &Peer, via: Option<&Arc<Peer>>, lane: LaneId) -> bool {
        let earlier =
            self.hops.iter().take_while(|hop| via.is_some_and(|via| !Arc::ptr_eq(hop, via))).last();
        let is_wanted = earlier.is_some_and(|hop| hop.is_small());
        if is_wanted {
            peer.link.with(|state| {
                state.mux.set_role(lane, Role::Main);
                state.tell(&Control::Promote(lane));
            });
        }
        is_wanted
    }

    /// Measures each relay, and gives up an exit that stays silent while another answers.
    async fn supervise(self: Arc<Self>) {
        let peers: Vec<_> = self.hops.iter().chain(&self.exits).collect();
        let mut history = vec![std::collections::VecDeque::new(); peers.len()];
        let mut asked: Option<(Time, Option<Time>)> = None;
        loop {
            sleep(TICK).await;
            let now = now();
            for (peer, history) in peers.iter().zip(&mut history) {
                let total = peer.link.0.lock().mux.streams.totals().arrived
                    + peer.books.forwarded.bytes.load(Relaxed);
                history.push_back((now, total));
                if history.len() > 5
                    && let Some((then, before)) = history.pop_front()
                {
                    peer.books.peak.fetch_max(
                        ((total - before) as f64 / (now - then).as_secs_f64()) as u64,
                        Relaxed,
                    );
                }
            }
            let silence = |exit: &Peer| {
                let state = exit.link.0.lock();
                let rtt = state
                    .mux
                    .min_rtt()
                    .filter(|_| !state.is_closed && state.mux.streams.count() > 0)?;
                state
                    .mux
                    .unanswered_since()
                    .filter(|&since| now > since + 2 * rtt + 4 * TICK)
                    .map(|since| (since, rtt))
            };
            let Some((silent, (since, rtt))) =
                self.exits.iter().find_map(|exit| Some((exit, silence(exit)?)))
            else {
                asked = None;
                continue;
            };
            if asked.is_none_or(|(at, _)| at < since) {
                asked = Some((now, None));
                self.exits.iter().for_each(|exit| exit.link.with(|state| state.mux.ping()));
            }
            let (at, answered) = asked.as_mut().unwrap();
            if self.exits.iter().any(|exit| exit.link.0.lock().mux.heard_at() > *at)
                && now > *answered.get_or_insert(now) + 4 * rtt + 6 * TICK
            {
                eprintln!("{now:?}: giving up {}", silent.address);
                silent.link.with(|state| state.is_closed = true);
            }
        }
    }

    /// A site keeps its exit while it has streams. Otherwise it takes the first, unless that is small.
    fn open(&self, to: SocketAddr, is_udp: bool) -> (Link, StreamId) {
        let mut sites = self.sites.lock();
        let alive = || (0..self.exits.len()).filter(|&n| self.exits[n].is_alive());
        let load =
            |n: usize| sites.values().filter(|(exit, streams)| *exit == n && *streams > 0).count();
        let first = alive().next().unwrap_or(0);
        let kept = sites
            .get(&to.ip())
            .filter(|(exit, streams)| *streams > 0 && self.exits[*exit].is_alive())
            .map(|site| site.0);
        let chosen = kept
            .or_else(|| alive().filter(|_| self.exits[first].is_small()).min_by_key(|&n| load(n)))
            .unwrap_or(first);
        let site = sites.entry(to.ip()).or_default();
        *site = (chosen, site.1 + 1);
        let exit = &self.exits[chosen];
        exit.is_used.store(true, Relaxed);
        let head = borsh::to_vec(&Request { to, is_udp }).unwrap();
        // A request waits a moment for its first bytes, so that both go in one packet.
        (exit.link.clone(), exit.link.0.lock().mux.streams.open(head.into()))
    }

    fn close(&self, to: SocketAddr) {
        self.sites.lock().entry(to.ip()).and_modify(|site| site.1 -= 1);
    }

    async fn socks(self: Arc<Self>, mut app: TcpStream) -> io::Result<()> {
        app.set_nodelay(true)?;
        let mut bytes = [0; 257];
        app.read_exact(&mut bytes[..2]).await?;
        let methods = usize::from(bytes[1]);
        app.read_exact(&mut bytes[..methods]).await?;
        app.write_all(&[5, 0]).await?;
        app.read_exact(&mut bytes[..10]).await?;
        let address = |bytes: &[u8]| {
            SocketAddr::from((
                [bytes[4], bytes[5], bytes[6], bytes[7]],
                u16::from_be_bytes([bytes[8], bytes[9]]),
            ))
        };
        if bytes[1] == 1 {
            let to = address(&bytes);
            app.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
            let (link, id) = self.open(to, false);
            let _ = timeout(Duration::from_millis(2), app.readable()).await;
            link.with(|_| ());
            link.pipe(id, app).await;
            self.close(to);
            return Ok(());
        }
        let socket = UdpSocket::bind("127.0.0.1:0").await?;
        let [high, low] = socket.local_addr()?.port().to_be_bytes();
        app.write_all(&[5, 0, 0, 1, 127, 0, 0, 1, high, low]).await?;
        let mut buffer = vec![0; 1 << 16];
        let (_, caller) = socket.peek_from(&mut buffer).await?;
        let header = buffer[..10].to_vec();
        let (link, id) = self.open(address(&header), true);
        loop {
            tokio::select! {
                Ok(count) = socket.recv(&mut buffer) => link.with(|state| state.mux.streams.send_datagram(id, Bytes::copy_from_slice(&buffer[10..count]))),
                Ok(datagram) = link.wait(id, |streams| streams.read_datagram(id)) => drop(socket.send_to(&[&header[..], &datagram].concat(), caller).await),
                _ = app.read_u8() => break,
            }
        }
        link.release(id);
        self.close(address(&header));
        Ok(())
    }
}
