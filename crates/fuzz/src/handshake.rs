//! The disguised TLS handshake: from a client, from a relay and from a cover site.
//!
//! A bridge secret can be bought, so the first two targets prove or seal what the fuzzer makes up.

use std::io::Cursor;
use std::sync::LazyLock;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, join, sink};
use tollgate_protocol::{BrowserId, Digest, Disguise};
use tollgate_transport::Transport;
use tollgate_transport::padding::Padding;
use tollgate_transport::tls::{self, Recognition, Shape, TlsIdentity};

use crate::world::key;

const SESSION_ID: std::ops::Range<usize> = 44..76;
const PIPE_BYTES: usize = 1 << 18;

static IDENTITY: LazyLock<TlsIdentity> = LazyLock::new(|| TlsIdentity::of(key(0)));

/// A hello, and whatever follows it.
pub fn from_client(bytes: &[u8]) {
    IDENTITY.recognize(bytes);
    let (hello, rest) = split_record(bytes);
    let mut hello = hello.to_vec();
    if let Some(session_id) = hello.get_mut(SESSION_ID) {
        session_id.fill(0);
        let proof = Digest::of("tollgate/hello/1", &(IDENTITY.info.bridge_secret, &hello));
        hello[SESSION_ID].copy_from_slice(&proof.0);
    }
    if let Recognition::Proved(hello) = IDENTITY.recognize(&hello) {
        let shape = Shape::made_up(IDENTITY.info.bridge_secret);
        let accepted = run(IDENTITY.accept(saying(rest), hello, &shape, Padding::default()));
        assert!(accepted.is_err(), "a client that never saw the flight cannot have finished");
    }
}

pub fn client_hellos() -> Vec<Vec<u8>> {
    let second_flight = [&[20, 3, 3, 0, 1, 1, 23, 3, 3, 0, 53][..], &[0; 53]].concat();
    let hellos = [BrowserId::CHROMIUM, BrowserId::FIREFOX].map(client_hello);
    hellos.map(|hello| [hello, second_flight.clone()].concat()).into()
}

/// A server's hello, and the contents of its flight. They are tried as they are, and sealed.
pub fn from_relay(bytes: &[u8]) {
    assert!(run(tls::connect(saying(bytes), IDENTITY.info)).is_err());
    let (near, mut far) = duplex(PIPE_BYTES);
    let relay = async move {
        let client_hello = read_record(&mut far).await;
        let (hello, contents) = split_record(bytes);
        let flight = [hello, &seal(&client_hello, hello, contents)].concat();
        far.write_all(&flight).await.expect("the pipe is open");
        far.shutdown().await.expect("the pipe is open");
        far
    };
    let (connected, _) = run(async { tokio::join!(tls::connect(near, IDENTITY.info), relay) });
    assert!(connected.is_err(), "a server without the pinned key cannot have finished");
}

pub fn relay_flights() -> Vec<Vec<u8>> {
    let flight = flight();
    let hello = split_record(&flight).0;
    let records = [&[23, 3, 3, 0, 40][..], &[0; 40]].concat();
    let contents = borsh::to_vec(&(Padding::default(), records)).expect("a vector takes any bytes");
    vec![[hello, &contents].concat(), flight]
}

/// What a site says when it is measured. Users must also be served in whatever sizes it could have.
pub fn from_site(bytes: &[u8]) {
    let connect = async || Ok(saying(bytes));
    drop(run(Shape::measure(connect, Disguise::default(), "site.example", None)));

    let sizes = bytes.as_chunks().0.iter().map(|pair| 17 + u16::from_be_bytes(*pair) % 16_624);
    let shape = Shape {
        flight: sizes.clone().take(1 + bytes.len() % 3).collect(),
        afterwards: sizes.skip(3).take(3).collect(),
        ..Shape::made_up(IDENTITY.info.bridge_secret)
    };
    let (near, mut far) = duplex(PIPE_BYTES);
    let relay = async {
        let Recognition::Proved(hello) = IDENTITY.recognize(&read_record(&mut far).await) else {
            panic!("a client's hello is proved");
        };
        let (mut stream, _) = IDENTITY.accept(far, hello, &shape, Padding::default()).await?;
        stream.write_u8(7).await?;
        stream.shutdown().await
    };
    let client = async { tls::connect(near, IDENTITY.info).await.ok()?.0.read_u8().await.ok() };
    assert_eq!(run(async { tokio::join!(biased; client, relay) }).0, Some(7));
}

pub fn site_flights() -> Vec<Vec<u8>> {
    vec![flight()]
}

/// The format of the transport's `tls::flight`, in one record.
fn seal(client_hello: &[u8], server_hello: &[u8], contents: &[u8]) -> Vec<u8> {
    let secret = IDENTITY.info.bridge_secret;
    let key = Digest::of("tollgate/flight/1", &(secret, client_hello, server_hello));
    let total = 12 + contents.len() + 16;
    let plain = [&[0; 8][..], &(total as u32).to_le_bytes(), contents].concat();
    let mut masked = vec![0; plain.len()];
    blake3::Hasher::new_keyed(&key.0).finalize_xof().fill(&mut masked);
    for (mask, byte) in masked.iter_mut().zip(plain) {
        *mask ^= byte;
    }
    let sizes = [total as u16];
    let tag: [u8; 16] = Digest::of("tollgate/flight-tag/1", &(key, &sizes[..], &masked)).prefix();
    [&[23, 3, 3][..], &sizes[0].to_be_bytes(), &masked, &tag].concat()
}

fn client_hello(browser: BrowserId) -> Vec<u8> {
    let disguise = Disguise { site: "example.org".parse().ok(), browser };
    let (near, mut far) = duplex(PIPE_BYTES);
    tls::connect(near, tls::ServerInfo { disguise, ..IDENTITY.info }).now_or_never();
    run(read_record(&mut far))
}

/// All that a relay says to a hello.
fn flight() -> Vec<u8> {
    let (near, mut far) = duplex(PIPE_BYTES);
    let hello = client_hello(BrowserId::CHROMIUM);
    let mut flight = Vec::new();
    run(async {
        far.write_all(&hello).await?;
        far.shutdown().await?;
        drop(IDENTITY.accept_uncovered(near).await);
        far.read_to_end(&mut flight).await
    })
    .expect("the pipe is open");
    flight
}

fn split_record(bytes: &[u8]) -> (&[u8], &[u8]) {
    let [_, _, _, high, low, ..] = *bytes else { return (bytes, &[]) };
    bytes.split_at(bytes.len().min(5 + usize::from(u16::from_be_bytes([high, low]))))
}

/// For a peer that has written one record and waits.
async fn read_record(from: &mut DuplexStream) -> Vec<u8> {
    let mut record = Vec::with_capacity(PIPE_BYTES);
    from.read_buf(&mut record).await.expect("the pipe is open");
    record
}

/// A peer that says this, whatever it is told, and hangs up.
fn saying(bytes: &[u8]) -> impl Transport + use<> {
    join(Cursor::new(bytes.to_vec()), sink())
}

fn run<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    let bounded = async { tokio::time::timeout(Duration::from_secs(60), work).await };
    runtime.expect("a runtime").block_on(bounded).expect("nothing here waits")
}
