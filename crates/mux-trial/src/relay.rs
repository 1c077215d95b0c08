//! A first hop and an exit, each of which carries only what its credit window allows.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Notify;
use tollgate_mux::*;

use crate::Options;
use crate::driver::*;
use crate::net::*;

#[derive(Default)]
struct Account {
    paid: u64,
    forwarded: u64,
    forgiven: u64,
    secret: [u8; 32],
}

struct Channel {
    account: Mutex<Account>,
    paid: Notify,
    rate: u64,
}

impl Channel {
    /// All that may have been carried by now.
    fn limit(&self) -> u64 {
        let Account { paid, forgiven, .. } = *self.account.lock();
        paid + (paid / 4).min(self.rate).min(32 << 20).max(1 << 20)
            + paid / 32
            + forgiven.min(paid / 8)
    }

    fn has_credit(&self) -> bool {
        self.limit() > self.account.lock().forwarded
    }
}

enum Route {
    Own(Link),
    Onward {
        socket: Arc<Udp>,
        to: SocketAddr,
        client: Arc<Mutex<Option<SocketAddr>>>,
        channel: Arc<Channel>,
    },
}

struct Relay {
    options: Options,
    udp: Arc<Udp>,
    mask: Mask,
    sessions: Mutex<HashMap<u128, (Link, Arc<Channel>)>>,
    routes: Mutex<HashMap<u32, Route>>,
}

pub async fn run(options: Options) -> io::Result<()> {
    let listen = options.listen.unwrap();
    let listener = TcpListener::bind(listen).await?;
    let acceptor = acceptor(&options.cert, options.key.as_ref().unwrap());
    let mask = Mask::new(options.secret.as_bytes());
    let relay = Arc::new(Relay {
        udp: Udp::bind(listen)?,
        mask,
        options,
        sessions: Mutex::default(),
        routes: Mutex::default(),
    });
    let own = relay.clone();
    tokio::spawn(async move {
        own.udp.serve(|batch, stride, from| own.handle_datagrams(batch, stride, from)).await
    });
    loop {
        let (stream, _) = listener.accept().await?;
        let (relay, acceptor) = (relay.clone(), acceptor.clone());
        tokio::spawn(async move {
            let fd = tune(&stream);
            let mut tls = acceptor.accept_with(stream, |tls| tls.set_buffer_limit(None)).await?;
            match read_message(&mut tls).await? {
                Preface::Join { ticket, lane, kind, payer, secret } => {
                    let (link, channel) = relay.session(ticket, payer);
                    channel.account.lock().secret = secret;
                    link.with(|state| state.add_tls(lane, kind, Box::new(tls), fd, Vec::new()));
                }
                Preface::Forward { ticket, payer, to } => {
                    let (_, channel) = relay.session(ticket, payer);
                    let mut onward = dial(to, None).await?;
                    set(
                        tune(&onward),
                        libc::SOL_SOCKET,
                        libc::SO_RCVBUF,
                        knob("HOP_BUFFER", 128 << 10) as u32,
                    );
                    let (near_reader, near_writer) = tokio::io::split(tls);
                    let (far_reader, far_writer) = onward.split();
                    tokio::try_join!(
                        forward(near_reader, far_writer, &channel, None),
                        forward(far_reader, near_writer, &channel, Some(Governor::spawn(fd)))
                    )?;
                }
            }
            io::Result::Ok(())
        });
    }
}

async fn forward(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    channel: &Channel,
    governor: Option<Arc<Governor>>,
) -> io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        while governor.is_some() && !channel.has_credit() {
            channel.paid.notified().await;
        }
        let rate = governor
            .as_ref()
            .map_or(u64::MAX, |governor| governor.rate.load(std::sync::atomic::Ordering::Relaxed));
        let count = from.read(&mut buffer[..(rate / 100).clamp(2874, 16 << 10) as usize]).await?;
        if count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        channel.account.lock().forwarded += count as u64;
        to.write_all(&buffer[..count]).await?;
        to.flush().await?;
    }
}

/// Unmasks a batch, and calls `handle` for each run of datagrams with one route.
pub fn by_route(
    mask: &Mask,
    batch: &mut [u8],
    stride: usize,
    mut handle: impl FnMut(u32, &mut [u8]),
) {
    let routes: Vec<_> = batch.chunks_mut(stride).map(|datagram| mask.apply(datagram)).collect();
    let mut start = 0;
    for run in routes.chunk_by(|a, b| a == b) {
        let end = batch.len().min(start + run.len() * stride);
        if let Some(route) = run[0] {
            handle(route, &mut batch[start..end]);
        }
        start = end;
    }
}

impl Relay {
    fn handle_datagrams(&self, batch: &mut [u8], stride: usize, from: SocketAddr) {
        by_route(&self.mask, batch, stride, |route, run| match self.routes.lock().get(&route) {
            Some(Route::Own(link)) => {
                link.with(|state| state.handle_datagrams(route, run, stride, from))
            }
            Some(Route::Onward { socket, to, client, channel }) => {
                *client.lock() = Some(from);
                channel.account.lock().forwarded += run.len() as u64;
                run.chunks_mut(stride).for_each(|datagram| _ = self.mask.apply(datagram));
                socket.send(*to, run, stride);
            }
            None => {}
        });
    }

    fn add_route(self: &Arc<Self>, route: u32, to: SocketAddr, channel: Arc<Channel>) {
        let socket = Udp::bind(([0, 0, 0, 0], 0).into()).unwrap();
        let client = Arc::new(Mutex::new(None));
        self.routes.lock().insert(
            route,
            Route::Onward {
                socket: socket.clone(),
                to,
                client: client.clone(),
                channel: channel.clone(),
            },
        );
        let relay = self.clone();
        tokio::spawn(async move {
            socket
                .serve(|batch, stride, from| {
                    if let Some(client) = *client.lock()
                        && from == to
                        && channel.has_credit()
                    {
                        channel.account.lock().forwarded += batch.len() as u64;
                        // It costs what changing one relay's mask for the other's would.
                        batch.chunks_mut(stride).for_each(|datagram| {
                            _ = (relay.mask.apply(datagram), relay.mask.apply(datagram))
                        });
                        relay.udp.send(client, batch, stride);
                    }
                })
                .await
        });
    }

    fn session(self: &Arc<Self>, ticket: u128, payer: [u8; 32]) -> (Link, Arc<Channel>) {
        self.sessions
            .lock()
            .entry(ticket)
            .or_insert_with(|| {
                let rate = (self.options.mbps * 125_000.0) as u64;
                let channel =
                    Arc::new(Channel { account: Mutex::default(), paid: Notify::new(), rate });
                let payer = VerifyingKey::from_bytes(&payer).unwrap();
                let (relay, own) = (self.clone(), channel.clone());
                let link = Link::spawn(Side::Relay, move |link, state, now| {
                    relay.serve(link, state, &own, &payer, now);
                    None
                });
                link.with(|state| state.tell(&Control::Capacity(rate)));
                (link, channel)
            })
            .clone()
    }

    fn serve(
        self: &Arc<Self>,
        link: &Link,
        state: &mut State,
        channel: &Arc<Channel>,
        payer: &VerifyingKey,
        now: Time,
    ) {
        while let Some(message) = state.poll_control() {
            match message {
                Control::Receipt { total, signature } => {
                    payer.verify(&total.to_be_bytes(), &Signature::from_bytes(&signature)).unwrap();
                    channel.account.lock().paid = total;
                    channel.paid.notify_waiters();
                }
                Control::Lost(bytes) => channel.account.lock().forgiven = bytes,
                Control::UdpLane { lane, route, is_main } => {
                    let seal = Seal::new(&channel.account.lock().secret, lane, Side::Relay);
                    state.mux.add_lane(lane, Carrier::Datagram, role(is_main.into()), now);
                    state.udp.push(UdpLane {
                        id: lane,
                        route,
                        socket: self.udp.clone(),
                        peer: None,
                        seal,
                        mask: self.mask.clone(),
                        meter: Arc::default(),
                    });
                    self.routes.lock().insert(route, Route::Own(link.clone()));
                }
                Control::Route { route, to } => self.add_route(route, to, channel.clone()),
                Control::Promote(lane) => state.mux.set_role(lane, Role::Main),
                Control::Close(lane) => state.close_lane(lane),
                Control::Capacity(_) => {}
            }
        }
        let streams = &mut state.mux.streams;
        streams.set_credit(channel.limit().saturating_sub(streams.totals().taken));
        while let Some(id) = streams.accept() {
            assert!(self.options.is_exit);
            let request: Request = borsh::from_slice(streams.head(id).unwrap()).unwrap();
            let link = link.clone();
            tokio::spawn(async move {
                if request.is_udp {
                    let _ = carry_datagrams(&link, id, request.to).await;
                } else if let Ok(socket) = TcpStream::connect(request.to).await {
                    link.pipe(id, socket).await;
                }
                link.release(id);
            });
        }
    }
}

async fn carry_datagrams(link: &Link, id: StreamId, to: SocketAddr) -> io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:0").await?;
    socket.connect(to).await?;
    let mut buffer = vec![0; 1 << 16];
    loop {
        tokio::select! {
            count = socket.recv(&mut buffer) => {
                let datagram = Bytes::copy_from_slice(&buffer[..count?]);
                link.with(|state| state.mux.streams.send_datagram(id, datagram));
            }
            datagram = link.wait(id, |streams| if streams.read(id) == Read::Blocked { streams.read_datagram(id).map(Some) } else { Some(None) }) => {
                let Some(datagram) = datagram? else { return Ok(()) };
                socket.send(&datagram).await?;
            }
        }
    }
}
