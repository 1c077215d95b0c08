//! Our first packet against that of the Chromium installed here.
//!
//! When this fails after an upgrade of Chromium, the disguise is out of date: bring
//! `src/tls/browser.rs` into line with the difference shown.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::TcpListener;
use tollgate_protocol::Digest;

#[tokio::test]
async fn our_hello_differs_from_chromiums_only_where_chromiums_differ_from_each_other() {
    let theirs = tokio::time::timeout(Duration::from_secs(120), chromium()).await.unwrap();
    let mut orders = BTreeSet::new();
    let mut lengths = BTreeSet::new();
    for _ in 0..100 {
        let ours = ours().await;
        assert_eq!((&ours.fixed, &ours.extensions), (&theirs.fixed, &theirs.extensions));
        orders.insert(ours.order);
        lengths.insert(ours.length);
    }
    assert!(orders.len() > 90, "Chromium shuffles its extensions");
    assert!(lengths.contains(&theirs.length), "{lengths:?} and {}", theirs.length);
}

/// A hello with its random parts blanked, and each GREASE value made the same.
struct Hello {
    length: usize,
    fixed: Vec<Vec<u8>>,
    extensions: BTreeMap<u16, Vec<Vec<u8>>>,
    order: Vec<u16>,
}

async fn ours() -> Hello {
    let (near, far) = tokio::io::duplex(1 << 16);
    tokio::select! {
        _ = tollgate_transport::tls::connect(near, Digest::ZERO) => panic!("nobody answered"),
        hello = read(far) => hello,
    }
}

async fn chromium() -> Hello {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let profile = tempfile::tempdir().unwrap();
    let _browser = tokio::process::Command::new("chromium")
        .args(["--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--dump-dom"])
        .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .arg(format!("https://{}/", listener.local_addr().unwrap()))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("this test needs chromium; scripts/install-test-tools installs it");
    read(listener.accept().await.unwrap().0).await
}

async fn read(mut stream: impl AsyncRead + Unpin) -> Hello {
    const KEY_SHARE: u16 = 0x33;
    const ENCRYPTED_HELLO: u16 = 0xfe0d;
    let mut header = [0; 3];
    stream.read_exact(&mut header).await.unwrap();
    let mut record = vec![0; stream.read_u16().await.unwrap().into()];
    stream.read_exact(&mut record).await.unwrap();

    let version = record[4..6].to_vec();
    let rest = &mut &record[38..];
    let session = vec![0; counted(rest, 1).len()];
    let fixed = vec![
        header.to_vec(),
        version,
        session,
        degrease(counted(rest, 2)),
        counted(rest, 1).to_vec(),
    ];
    let (rest, mut extensions, mut order) =
        (&mut counted(rest, 2), BTreeMap::<_, Vec<_>>::new(), Vec::new());
    while !rest.is_empty() {
        let kind = u16::from_be_bytes(degrease(rest.split_off(..2).unwrap()).try_into().unwrap());
        let mut body = counted(rest, 2);
        let body = match kind {
            KEY_SHARE => {
                let shares = &mut counted(&mut body, 2);
                let mut shape = Vec::new();
                while !shares.is_empty() {
                    shape.extend(degrease(shares.split_off(..2).unwrap()));
                    shape.extend(counted(shares, 2).len().to_be_bytes());
                }
                shape
            }
            // Its kind and cipher. The rest is noise, in one of four lengths.
            ENCRYPTED_HELLO => body[..5].to_vec(),
            _ => degrease(body),
        };
        extensions.entry(kind).or_default().push(body);
        order.push(kind);
    }
    Hello { length: record.len(), fixed, extensions, order }
}

fn counted<'a>(bytes: &mut &'a [u8], width: usize) -> &'a [u8] {
    let length =
        bytes.split_off(..width).unwrap().iter().fold(0, |sum, it| sum << 8 | usize::from(*it));
    bytes.split_off(..length).unwrap()
}

/// Pairs are counted from the end, since a list's length in front may be one byte or two.
fn degrease(bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for pair in bytes.rchunks_exact_mut(2).filter(|pair| pair[0] == pair[1] && pair[0] & 0xf == 0xa)
    {
        pair.fill(0xa);
    }
    bytes
}
