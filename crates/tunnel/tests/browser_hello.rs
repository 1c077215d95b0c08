//! Holds the client's TLS hello against the one that the installed Chromium sends.

#![allow(clippy::unwrap_used, reason = "a failed step should fail its test")]

use std::collections::BTreeMap;
use std::process::Stdio;

use bytes::{Buf, Bytes};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tollgate_protocol::Digest;
use tollgate_tunnel::tls;

const GROUPS: u16 = 10;
const SIGNATURES: u16 = 13;
const VERSIONS: u16 = 43;
const KEY_SHARE: u16 = 51;
const ENCRYPTED_HELLO: u16 = 0xfe0d;
/// What Chromium sends and the library cannot yet: trust anchors, and ML-DSA signatures.
const MISSING_EXTENSIONS: [u16; 1] = [0xca34];
const MISSING_SIGNATURES: [u16; 3] = [0x0904, 0x0905, 0x0906];

/// A hello without its GREASE, which is random.
struct Hello {
    size: usize,
    ciphers: Vec<u16>,
    extensions: BTreeMap<u16, Bytes>,
}

impl Hello {
    async fn capture(listener: TcpListener) -> Self {
        let (mut stream, mut header) = (listener.accept().await.unwrap().0, [0; 5]);
        stream.read_exact(&mut header).await.unwrap();
        let mut record = vec![0; u16::from_be_bytes([header[3], header[4]]).into()];
        stream.read_exact(&mut record).await.unwrap();
        // The message's header, its version and its random bytes come first.
        let (size, mut hello) = (record.len(), Bytes::from(record).slice(4 + 2 + 32..));
        let [_session, ciphers, _compression, mut rest] =
            [1, 2, 1, 2].map(|it| field(&mut hello, it));
        let mut extensions = BTreeMap::new();
        while rest.has_remaining() {
            extensions.insert(rest.get_u16(), field(&mut rest, 2));
        }
        extensions.retain(|kind, _| !is_grease(*kind));
        Self { size, ciphers: numbers(&ciphers), extensions }
    }
}

fn field(bytes: &mut Bytes, length_bytes: usize) -> Bytes {
    let length = bytes.get_uint(length_bytes) as usize;
    bytes.split_to(length)
}

fn numbers(bytes: &[u8]) -> Vec<u16> {
    let numbers = bytes.as_chunks().0.iter().map(|pair| u16::from_be_bytes(*pair));
    numbers.filter(|number| !is_grease(*number)).collect()
}

fn is_grease(number: u16) -> bool {
    number & 0x0f0f == 0x0a0a
}

#[tokio::test]
async fn the_hello_is_chromiums_but_for_what_is_listed_as_missing() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (ours, _) = tokio::join!(Hello::capture(listener), tls::connect(stream, Digest::ZERO));

    let (listener, profile) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
    let mut chromium = Command::new("chromium")
        .args(["--headless", "--no-sandbox", "--disable-gpu", "--dump-dom", "--no-proxy-server"])
        .args(["--disable-background-networking", "--disable-component-update", "--no-first-run"])
        .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .arg(format!("https://{}/", listener.local_addr().unwrap()))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .expect("this test needs Chromium");
    let mut theirs = Hello::capture(listener).await;
    chromium.wait().await.unwrap();
    println!("our hello has {} bytes, and Chromium's {}", ours.size, theirs.size);

    theirs.extensions.retain(|kind, _| !MISSING_EXTENSIONS.contains(kind));
    assert_eq!(ours.ciphers, theirs.ciphers);
    assert!(ours.extensions.keys().eq(theirs.extensions.keys()), "{:x?}", theirs.extensions.keys());
    for (kind, body) in &ours.extensions {
        let other = &theirs.extensions[kind];
        match *kind {
            SIGNATURES => {
                let mut known = numbers(&other[2..]);
                known.retain(|scheme| !MISSING_SIGNATURES.contains(scheme));
                assert_eq!(numbers(&body[2..]), known);
            }
            GROUPS => assert_eq!(numbers(body), numbers(other)),
            KEY_SHARE | VERSIONS => assert_eq!(body.len(), other.len(), "extension {kind}"),
            ENCRYPTED_HELLO => assert_eq!(body[..5], other[..5]),
            _ => assert_eq!(body, other, "extension {kind}"),
        }
    }
}
