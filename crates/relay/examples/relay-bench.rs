//! The loads behind the relay's figures. `scripts/relay-bench` runs them.
//!
//! The relay under test is the real program. It needs no validators for this: it checks channels
//! offline, and here their proofs come from the test network's key.

use std::future::poll_fn;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tollgate_platform::files;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;
use tollgate_relay::{Config, ExitConfig};
use tollgate_transport::tls::TlsIdentity;
use tollgate_transport::{Funding, Link, RawStream, RelayConnection, Tunnel, TunnelOptions, tcp};

const ORIGIN_PORT: u16 = 7001;
const BLOCK: usize = 251 * 256;
static PATTERN: [u8; 2 * BLOCK] = {
    let mut pattern = [0; _];
    let mut at = 0;
    while at < pattern.len() {
        (pattern[at], at) = ((at % 251) as u8, at + 1);
    }
    pattern
};

#[derive(Parser)]
enum Command {
    /// Writes a relay's files, and serves its origin and the same transport with no meter.
    Serve { folder: PathBuf, relay: SocketAddr, unmetered: SocketAddr, mbps: f64 },
    /// Times one download on a new channel, handshakes included.
    Metered { relay: SocketAddr, bytes: u64 },
    /// Times the same with no meter.
    Unmetered { server: SocketAddr, bytes: u64 },
    /// Keeps many clients connected, each with a stream on which it fetches every few seconds.
    Crowd { relay: SocketAddr, clients: u32, seconds: u64 },
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let mut params = Params::for_epoch_ms(60_000);
    if let Ok(fee) = std::env::var("OPEN_FEE") {
        params.open_fee = Amount(fee.parse()?);
    }
    let authority = Authority::new(params, Vec::new());
    let started = Instant::now();
    let bytes = match Command::parse() {
        Command::Serve { folder, relay, unmetered, mbps } => {
            let genesis = authority.network().genesis().clone();
            let endpoints = Vec::new();
            let exit = ExitConfig { enabled: true, allow_private: true, ..ExitConfig::default() };
            let relay = Config { listen: relay, claim_mbps: mbps, exit, ..Config::default() };
            tollgate_config::save(
                &folder.join("network.toml"),
                &NetworkFile { genesis, endpoints },
            )?;
            files::write_key(&folder.join("relay.key"), &key())?;
            tollgate_config::save(&folder.join("relay.toml"), &relay)?;
            let origin = accept((Ipv4Addr::LOCALHOST, ORIGIN_PORT).into(), origin);
            return tokio::try_join!(origin, accept(unmetered, serve_unmetered)).map(drop);
        }
        Command::Metered { relay, bytes } => {
            fetch(&mut client(&authority, relay, None).await?, bytes).await?
        }
        Command::Unmetered { server, bytes } => fetch_unmetered(server, bytes).await?,
        Command::Crowd { relay, clients, seconds } => {
            // A relay limits each address's handshakes, so every client has a loopback address of its own.
            let source =
                |number| Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + (number << 8));
            let joining = stream::iter(1..=clients)
                .map(|number| client(&authority, relay, Some(source(number).into())));
            let streams: Vec<_> = joining.buffer_unordered(100).try_collect().await?;
            let until = Instant::now() + Duration::from_secs(seconds);
            let browsing = streams.into_iter().map(|stream| tokio::spawn(browse(stream, until)));
            futures::future::try_join_all(browsing)
                .await?
                .into_iter()
                .sum::<anyhow::Result<u64>>()?
        }
    };
    println!("{:.1} Mbit/s", bytes as f64 * 8e-6 / started.elapsed().as_secs_f64());
    Ok(())
}

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// The one that the relay derives at this address.
fn identity(address: SocketAddr) -> TlsIdentity {
    let config = Config::default();
    TlsIdentity::derive(
        &key(),
        &(IpPrefix::of(address.ip()), config.secret_generation),
        config.disguise(),
    )
}

fn contact(address: SocketAddr) -> Contact {
    identity(address).info.contact(key().id(), address)
}

async fn client(
    authority: &Authority,
    relay: SocketAddr,
    source: Option<IpAddr>,
) -> anyhow::Result<tollgate_transport::Stream> {
    let owner = SecretKey::generate();
    let deposit = ByteCount(1 << 40);
    let zero = ByteCount::ZERO;
    let terms = ChannelTerms { id: owner.id(), relay: key().id(), deposit, expires: Epoch(100) };
    let result = TxResult::Channels(vec![Some(ChannelState { terms, saved: zero, closed: false })]);
    let time = Timestamp(0);
    let epoch_ends = Timestamp(60_000);
    let outcomes = Digest::ZERO;
    let checkpoint = Checkpoint {
        height: 1,
        time,
        epoch: Epoch(0),
        epoch_ends,
        settled: None,
        outcomes,
        version: Version::SECOND,
        upgrade_at: None,
    };
    let proof = authority.prove(Outcome { transaction: Digest::ZERO, result }, checkpoint);
    let tunnel =
        Tunnel::connect(&contact(relay), &TunnelOptions { source, ..TunnelOptions::default() })
            .await?;
    let network = authority.network().clone();
    let funding = Funding { key: owner, proof, signed: zero };
    let stream = tunnel.open_early(&SocketAddr::from(([127, 0, 0, 1], ORIGIN_PORT)).into()).await?;
    let attaching = tokio::spawn(async move { tunnel.attach(&network, funding).await });
    // A crowd that did not wait would overflow the relay's room for unpaid connections.
    if source.is_some() {
        attaching.await??;
    }
    Ok(stream)
}

async fn fetch(stream: &mut tollgate_transport::Stream, bytes: u64) -> anyhow::Result<u64> {
    stream.write_u64(bytes).await?;
    let mut got = 0;
    while got < bytes {
        let size = check(stream.fill_buf().await?, &mut got)?;
        stream.consume(size);
    }
    Ok(got)
}

/// Mostly messages, and one picture in twenty.
async fn browse(mut stream: tollgate_transport::Stream, until: Instant) -> anyhow::Result<u64> {
    let mut total = 0;
    while Instant::now() < until {
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..6_000))).await;
        let most = if rand::random_ratio(1, 20) { 3_000_000 } else { 16_000 };
        total += fetch(&mut stream, rand::random_range(1..most)).await?;
    }
    Ok(total)
}

async fn fetch_unmetered(server: SocketAddr, bytes: u64) -> anyhow::Result<u64> {
    let link = RelayConnection::connect(&contact(server), None).await?;
    let stream = link.stream(&server.into()).await?;
    stream.write(bytes.to_be_bytes().to_vec().into());
    let mut got = 0;
    while got < bytes {
        let chunk = stream.data().await?.context("the download ended early")?;
        check(&chunk, &mut got)?;
    }
    Ok(got)
}

fn check(chunk: &[u8], got: &mut u64) -> anyhow::Result<usize> {
    let expected = &PATTERN[(*got % 251) as usize..];
    ensure!(!chunk.is_empty(), "the download ended early");
    ensure!(chunk.chunks(BLOCK).all(|part| expected.starts_with(part)), "the bytes are wrong");
    *got += chunk.len() as u64;
    Ok(chunk.len())
}

fn blocks(bytes: u64) -> impl Iterator<Item = &'static [u8]> {
    (0..bytes).step_by(BLOCK).map(move |sent| &PATTERN[..BLOCK.min((bytes - sent) as usize)])
}

async fn accept<Serve>(address: SocketAddr, serve: fn(TcpStream) -> Serve) -> anyhow::Result<()>
where
    Serve: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let listener: TcpListener = tollgate_web::listen(address)?.into_tokio()?;
    loop {
        tokio::spawn(serve(listener.accept().await?.0));
    }
}

async fn origin(mut stream: TcpStream) -> anyhow::Result<()> {
    loop {
        for block in blocks(stream.read_u64().await?) {
            stream.write_all(block).await?;
        }
    }
}

async fn serve_unmetered(stream: TcpStream) -> anyhow::Result<()> {
    let identity = identity(stream.local_addr()?);
    let stream = stream.into();
    tcp::tune(&stream, 128 << 10);
    let stream = identity.accept_uncovered(stream).await?;
    Link::serve(stream, |stream, _| drop(tokio::spawn(send_unmetered(stream)))).await;
    Ok(())
}

async fn send_unmetered(stream: RawStream) -> anyhow::Result<()> {
    let size = stream.data().await?.context("no size came")?;
    stream.grant();
    for block in blocks(u64::from_be_bytes(size[..].try_into()?)) {
        poll_fn(|cx| stream.poll_room(cx)).await?;
        stream.write(Bytes::from_static(block));
    }
    stream.finish();
    Ok(poll_fn(|cx| stream.poll_delivered(cx)).await?)
}
