//! A rival to a path for each connection: all of a user's connections are striped over three first
//! hops to one exit, by the `aggligator` library. `journal/striping.md` compares the two.
//!
//! The first hops are real relays, and are paid. The exit is a stand-in that meters and encrypts
//! nothing and never cheats, so every error is in striping's favour.

use std::collections::BTreeMap;
use std::future::IntoFuture;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use aggligator::Cfg;
use aggligator::cfg::LinkPing;
use bytes::Bytes;
use h2::client::SendRequest;
use h2::{RecvStream, SendStream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, split};
use tokio::time::{sleep, timeout};
use tollgate_client::Client;
use tollgate_protocol::RelayId;
use tollgate_runtime::net::{TcpListener, connect_to_host};

pub const PORT: u16 = 444;
const LINKS: usize = 3;
const WINDOW: u32 = 4 << 20;

/// How the market's users carry their connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum Carriage {
    /// A path of one hop for each.
    #[default]
    OneHop,
    /// A path of two hops for each.
    TwoHops,
    /// Striped, to an exit that shares an honest relay's link.
    Striped,
    /// Striped, to an exit with a link of 1 Gbps.
    StripedToFastExit,
}

/// The best of the settings that were tried.
fn config() -> Cfg {
    Cfg {
        link_ping: LinkPing::WhenIdle(Duration::from_secs(5)),
        link_ping_timeout: Duration::from_secs(10),
        link_test_data_limit: 0,
        link_flush_delay: Duration::from_millis(5),
        link_unacked_init: (128 << 10).try_into().expect("it is not zero"),
        ..Cfg::default()
    }
}

/// Joins each user's links, and connects its streams to the sites.
pub async fn run_exit() {
    let socket = TcpListener::bind(([0; 4], PORT).into()).expect("the port is free");
    let server = aggligator::Server::new(config());
    let mut listener = server.listen().expect("nobody else listens");
    tokio::spawn(async move {
        while let Ok((task, channel, _control)) = listener.accept().await {
            tokio::spawn(task.into_future());
            tokio::spawn(serve(channel.into_stream()));
        }
    });
    while let Ok((link, _)) = socket.accept().await {
        let server = server.clone();
        let (read, write) = split(link);
        tokio::spawn(async move { server.add_incoming_io(read, write, (), &[]).await.map(drop) });
    }
}

async fn serve(bundle: aggligator::alc::Stream) -> Result<(), h2::Error> {
    let mut builder = h2::server::Builder::new();
    builder.initial_window_size(WINDOW).initial_connection_window_size(4 * WINDOW);
    let mut connection = builder.handshake(bundle).await?;
    while let Some((request, mut respond)) = connection.accept().await.transpose()? {
        let send = respond.send_response(http::Response::new(()), false)?;
        tokio::spawn(async move {
            let site = connect_to_host("site.example:443", None).await?;
            pump(site, send, async { Ok(request.into_body()) }).await
        });
    }
    Ok(())
}

/// One user's striped connection, which lasts as long as its client.
pub struct Bundle(SendRequest<Bytes>);

impl Bundle {
    /// `machine` is the exit's, and `exit` is the relay there, which must not also be a first hop.
    pub async fn open(client: Arc<Client>, machine: usize, exit: Option<RelayId>) -> Self {
        let (task, outgoing, control) = aggligator::connect(config());
        tokio::spawn(task.into_future());
        tokio::spawn(async move {
            let mut links = BTreeMap::<RelayId, aggligator::Link<()>>::new();
            for attempt in 0.. {
                links.retain(|_, link| !link.is_disconnected());
                let add = async {
                    // Each name is a site of its own, so the client tries its paths in turn.
                    let name = format!("link{attempt}.machine{machine}");
                    let connection = client.connect(&name, PORT).await.ok()?;
                    let relay = *connection.relays().first()?;
                    if links.contains_key(&relay) || Some(relay) == exit {
                        return None;
                    }
                    let (read, write) = split(connection);
                    Some((relay, control.add_io(read, write, (), &[]).await.ok()?))
                };
                if links.len() < LINKS {
                    let added = timeout(Duration::from_secs(10), add).await;
                    links.extend(added.ok().flatten());
                }
                sleep(Duration::from_millis(500)).await;
            }
        });
        let bundle = outgoing.connect().await.expect("some link comes up").into_stream();
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(WINDOW).initial_connection_window_size(4 * WINDOW);
        let (requests, connection) = builder.handshake(bundle).await.expect("the exit answers");
        tokio::spawn(connection);
        Self(requests)
    }

    /// A stream to the site, which takes no round trip to open.
    pub async fn connect(&self) -> io::Result<DuplexStream> {
        let mut requests = self.0.clone().ready().await.map_err(io::Error::other)?;
        let request = http::Request::post("http://exit/").body(()).map_err(io::Error::other)?;
        let (response, send) = requests.send_request(request, false).map_err(io::Error::other)?;
        let (near, far) = tokio::io::duplex(64 << 10);
        tokio::spawn(pump(far, send, async { Ok(response.await?.into_body()) }));
        Ok(near)
    }
}

async fn pump(
    socket: impl AsyncRead + AsyncWrite,
    mut send: SendStream<Bytes>,
    receive: impl Future<Output = Result<RecvStream, h2::Error>>,
) -> anyhow::Result<()> {
    let (mut read, mut write) = split(socket);
    let outward = async {
        let mut buffer = vec![0; 16 << 10];
        while let size @ 1.. = read.read(&mut buffer).await? {
            send.send_data(Bytes::copy_from_slice(&buffer[..size]), false)?;
        }
        anyhow::Ok(send.send_data(Bytes::new(), true)?)
    };
    let inward = async {
        let mut receive = receive.await?;
        while let Some(data) = receive.data().await.transpose()? {
            write.write_all(&data).await?;
            receive.flow_control().release_capacity(data.len())?;
        }
        anyhow::Ok(write.shutdown().await?)
    };
    tokio::try_join!(outward, inward).map(drop)
}
