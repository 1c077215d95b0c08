//! Our first packet against real browsers': those recorded in `hellos/`, and with the feature
//! `installed-browsers`, those installed here.
//!
//! When the second fails after an upgrade, the disguise is out of date: bring `src/tls/browser.rs` into
//! line with the difference shown, and record the first packet of a visit to `https://localhost` again.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::collections::{BTreeMap, BTreeSet};

use tokio::io::{AsyncRead, AsyncReadExt};
use tollgate_protocol::{BrowserId, Disguise, SecretKey};
use tollgate_transport::tls::{self, TlsIdentity};

#[tokio::test]
async fn our_hellos_differ_from_the_recorded_only_where_a_browsers_differ_from_each_other() {
    compare(BrowserId::CHROMIUM, read(&include_bytes!("hellos/chromium-156.bin")[..]).await).await;
    compare(BrowserId::FIREFOX, read(&include_bytes!("hellos/firefox-153.bin")[..]).await).await;
}

#[cfg(feature = "installed-browsers")]
#[tokio::test]
async fn the_installed_browsers_have_not_moved_on() {
    let chromium = [
        "chromium",
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--no-proxy-server",
        "--dump-dom",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost",
    ];
    compare(BrowserId::CHROMIUM, capture(&chromium).await).await;
    compare(BrowserId::FIREFOX, capture(&["firefox-esr", "--headless"]).await).await;
}

async fn compare(browser: BrowserId, theirs: Hello) {
    let mut orders = BTreeSet::new();
    let mut lengths = BTreeSet::new();
    for _ in 0..100 {
        let ours = ours(browser).await;
        assert_eq!((&ours.fixed, &ours.extensions), (&theirs.fixed, &theirs.extensions));
        orders.insert(ours.order);
        lengths.insert(ours.length);
    }
    if browser == BrowserId::CHROMIUM {
        assert!(orders.len() > 90, "Chromium shuffles its extensions");
    } else {
        assert_eq!(orders, [theirs.order].into());
    }
    assert!(lengths.contains(&theirs.length), "{lengths:?} and {}", theirs.length);
}

/// A hello with its random parts blanked, and each GREASE value made the same.
struct Hello {
    length: usize,
    fixed: Vec<Vec<u8>>,
    extensions: BTreeMap<u16, Vec<Vec<u8>>>,
    order: Vec<u16>,
}

async fn ours(browser: BrowserId) -> Hello {
    let disguise = Disguise { site: "localhost".parse().ok(), browser };
    let server = TlsIdentity::derive(&SecretKey::generate(), &(), disguise).info;
    let (near, far) = tokio::io::duplex(1 << 16);
    tokio::select! {
        _ = tls::connect(near, server) => panic!("nobody answered"),
        hello = read(far) => hello,
    }
}

#[cfg(feature = "installed-browsers")]
async fn capture(command: &[&str]) -> Hello {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let home = tempfile::tempdir().unwrap();
    let _browser = tokio::process::Command::new(command[0])
        .args(&command[1..])
        .arg(format!("https://localhost:{}/", listener.local_addr().unwrap().port()))
        .env("HOME", home.path())
        .stdout(std::process::Stdio::null())
        .stderr(std::process::Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("`scripts/install-test-tools browsers` installs the browsers");
    let visit = tokio::time::timeout(std::time::Duration::from_secs(120), listener.accept());
    read(visit.await.unwrap().unwrap().0).await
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
            // Its kind and hash. Firefox draws its cipher, and the rest is noise.
            ENCRYPTED_HELLO => body[..4].to_vec(),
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
