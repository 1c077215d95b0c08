//! Browsers' hellos, filled in with our key shares. They are templates, like uTLS's.
//!
//! `tests/browser_hello.rs` holds each against the real browser, and so says when that has moved on.

use std::collections::BTreeMap;

use rand::Rng as _;
use rand::seq::SliceRandom;
use rustls::crypto::SupportedKxGroup;
use rustls::crypto::aws_lc_rs::kx_group;
use tollgate_protocol::{BrowserId, Disguise};
use tollgate_runtime::{random, random_range, rng};

use super::hello::{
    ClientHello, ClientShares, Extension, KEY_SHARE, SUPPORTED_VERSIONS, X25519, X25519_MLKEM768,
    encode_list,
};
use super::records::counted;

// IANA's registry of TLS ExtensionType values has the rest.
const SERVER_NAME: u16 = 0x00;
pub const STATUS_REQUEST: u16 = 0x05;
pub const SUPPORTED_GROUPS: u16 = 0x0a;
pub const POINT_FORMATS: u16 = 0x0b;
pub const SIGNATURE_ALGORITHMS: u16 = 0x0d;
const ALPN: u16 = 0x10;
const CERTIFICATE_TIMESTAMPS: u16 = 0x12;
pub const EXTENDED_MASTER_SECRET: u16 = 0x17;
const COMPRESS_CERTIFICATE: u16 = 0x1b;
const RECORD_SIZE_LIMIT: u16 = 0x1c;
const DELEGATED_CREDENTIAL: u16 = 0x22;
const SESSION_TICKET: u16 = 0x23;
pub const PSK_MODES: u16 = 0x2d;
const TRANSPORT_PARAMETERS: u16 = 0x39;
pub const APPLICATION_SETTINGS: u16 = 0x44cd;
const TRUST_ANCHORS: u16 = 0xca34;
const ENCRYPTED_HELLO: u16 = 0xfe0d;
const RENEGOTIATION_INFO: u16 = 0xff01;

const P256: u16 = 0x17;
const P384: u16 = 0x18;
const AES_128_GCM: u8 = 1;
const CHACHA20_POLY1305: u8 = 3;

/// The signature schemes that each browser offers, in its order.
pub const CHROMIUM_SIGNATURES: &[u16] =
    &[0x0904, 0x0905, 0x0906, 0x0403, 0x0804, 0x0401, 0x0503, 0x0805, 0x0501, 0x0806, 0x0601];
pub const FIREFOX_SIGNATURES: &[u16] =
    &[0x0403, 0x0503, 0x0603, 0x0804, 0x0805, 0x0806, 0x0401, 0x0501, 0x0601, 0x0203, 0x0201];

/// The hello that this disguise calls for. Its session id is left as zeros.
pub fn hello(disguise: Disguise, shares: &ClientShares) -> ClientHello {
    let name = disguise.site.map(|site| {
        let host_name = [&[0][..], &counted(site.as_str().as_bytes())].concat();
        (SERVER_NAME, counted(&host_name))
    });
    let (suites, extensions) = match disguise.browser {
        BrowserId::FIREFOX => firefox(name, shares),
        _ => chromium(name, shares),
    };
    ClientHello { random: shares.random, session_id: [0; 32], suites, extensions }
}

/// The same inside QUIC, where both browsers drop what TLS 1.2 needs, and shuffle what is left.
pub fn quic_hello(disguise: Disguise, shares: &ClientShares, parameters: Vec<u8>) -> ClientHello {
    let hello = hello(disguise, shares);
    let mut extensions = BTreeMap::from_iter(hello.extensions);
    let mut change = |gone: &[u16], groups: &[u16], signatures: &[u16]| {
        extensions.retain(|kind, _| !gone.contains(kind) && kind & 0x0f0f != 0x0a0a);
        extensions.extend([
            (SUPPORTED_GROUPS, counted(&words(groups))),
            (SIGNATURE_ALGORITHMS, counted(&words(signatures))),
            (ALPN, counted(b"\x02h3")),
            (SUPPORTED_VERSIONS, vec![2, 3, 4]),
            (TRANSPORT_PARAMETERS, parameters.clone()),
        ]);
    };
    let is_firefox = disguise.browser == BrowserId::FIREFOX;
    if is_firefox {
        change(
            &[POINT_FORMATS, SESSION_TICKET, CERTIFICATE_TIMESTAMPS],
            &[X25519_MLKEM768, X25519, P256, P384, 0x0019],
            &[
                0x0403, 0x0503, 0x0603, 0x0203, 0x0804, 0x0805, 0x0806, 0x0401, 0x0501, 0x0601,
                0x0201,
            ],
        );
        extensions.insert(COMPRESS_CERTIFICATE, vec![6, 0, 1, 0, 3, 0, 2]);
    } else {
        change(
            &[
                POINT_FORMATS,
                SESSION_TICKET,
                CERTIFICATE_TIMESTAMPS,
                STATUS_REQUEST,
                EXTENDED_MASTER_SECRET,
                RENEGOTIATION_INFO,
            ],
            &[X25519_MLKEM768, X25519, P256, P384],
            &[0x0403, 0x0804, 0x0401, 0x0503, 0x0805, 0x0501, 0x0806, 0x0601, 0x0201],
        );
        let shares = [(X25519_MLKEM768, shares.hybrid.clone()), (X25519, shares.x25519.clone())];
        extensions.insert(KEY_SHARE, encode_list(&shares));
        extensions.insert(APPLICATION_SETTINGS, counted(b"\x02h3"));
    }
    let mut extensions = Vec::from_iter(extensions);
    extensions.shuffle(&mut rng());
    if is_firefox {
        extensions
            .sort_by_key(|&(kind, _)| (kind == ENCRYPTED_HELLO, kind == TRANSPORT_PARAMETERS));
    }
    let suites = hello.suites.chunks(2).filter(|suite| suite[0] == 0x13).flatten().copied();
    ClientHello { suites: suites.collect(), extensions, ..hello }
}

/// Whether the browser's X25519 share is the same key as the one inside its hybrid share.
pub fn reuses_x25519_key(browser: BrowserId) -> bool {
    browser == BrowserId::FIREFOX
}

/// Chromium 156. It shuffles its extensions, and adds GREASE (RFC 8701).
fn chromium(name: Option<Extension>, shares: &ClientShares) -> (Vec<u8>, Vec<Extension>) {
    let grease = || 0x0a0a + 0x1010 * random_range(0..16u16);
    let suites = [
        grease(),
        0x1301,
        0x1302,
        0x1303,
        0xc02b,
        0xc02f,
        0xc02c,
        0xc030,
        0xcca9,
        0xcca8,
        0xc013,
        0xc014,
        0x009c,
        0x009d,
        0x002f,
        0x0035,
    ];
    let signatures = [&[grease()], CHROMIUM_SIGNATURES].concat();
    let group = grease();
    let shares = [
        (group, vec![0]),
        (X25519_MLKEM768, shares.hybrid.clone()),
        (X25519, shares.x25519.clone()),
    ];
    let mut extensions = vec![
        (STATUS_REQUEST, vec![1, 0, 0, 0, 0]),
        (SUPPORTED_GROUPS, counted(&words(&[group, X25519_MLKEM768, X25519, P256, P384]))),
        (POINT_FORMATS, vec![1, 0]),
        (SIGNATURE_ALGORITHMS, counted(&words(&signatures))),
        (ALPN, counted(b"\x02h2\x08http/1.1")),
        (CERTIFICATE_TIMESTAMPS, vec![]),
        (EXTENDED_MASTER_SECRET, vec![]),
        (COMPRESS_CERTIFICATE, vec![2, 0, 2]),
        (SESSION_TICKET, vec![]),
        (SUPPORTED_VERSIONS, [vec![6], words(&[grease(), 0x0304, 0x0303])].concat()),
        (PSK_MODES, vec![1, 1]),
        (KEY_SHARE, encode_list(&shares)),
        (APPLICATION_SETTINGS, counted(b"\x02h2")),
        (TRUST_ANCHORS, counted(&chromium_trust_anchors())),
        grease_ech(AES_128_GCM, 144 + 32 * random_range(0..4)),
        (RENEGOTIATION_INFO, vec![0]),
    ];
    extensions.extend(name);
    extensions.shuffle(&mut rng());
    let first = grease();
    let last = grease();
    extensions.insert(0, (first, vec![]));
    extensions.push((if last == first { last ^ 0x1010 } else { last }, vec![0]));
    (words(&suites), extensions)
}

/// Firefox 153, whose extensions have a fixed order.
fn firefox(name: Option<Extension>, shares: &ClientShares) -> (Vec<u8>, Vec<Extension>) {
    let suites = [
        0x1301, 0x1303, 0x1302, 0xc02b, 0xc02f, 0xcca9, 0xcca8, 0xc02c, 0xc030, 0xc00a, 0xc013,
        0xc014, 0x009c, 0x009d, 0x002f, 0x0035,
    ];
    let groups = [X25519_MLKEM768, X25519, P256, P384, 0x0019, 0x0100, 0x0101];
    let shares = [
        (X25519_MLKEM768, shares.hybrid.clone()),
        (X25519, shares.x25519.clone()),
        (P256, unused_key(kx_group::SECP256R1)),
    ];
    let extensions = [
        (EXTENDED_MASTER_SECRET, vec![]),
        (RENEGOTIATION_INFO, vec![0]),
        (SUPPORTED_GROUPS, counted(&words(&groups))),
        (POINT_FORMATS, vec![1, 0]),
        (SESSION_TICKET, vec![]),
        (ALPN, counted(b"\x02h2\x08http/1.1")),
        (STATUS_REQUEST, vec![1, 0, 0, 0, 0]),
        (DELEGATED_CREDENTIAL, counted(&words(&[0x0403, 0x0503, 0x0603, 0x0203]))),
        (CERTIFICATE_TIMESTAMPS, vec![]),
        (KEY_SHARE, encode_list(&shares)),
        (SUPPORTED_VERSIONS, vec![4, 3, 4, 3, 3]),
        (SIGNATURE_ALGORITHMS, counted(&words(FIREFOX_SIGNATURES))),
        (PSK_MODES, vec![1, 1]),
        (RECORD_SIZE_LIMIT, words(&[0x4001])),
        (COMPRESS_CERTIFICATE, vec![6, 0, 1, 0, 2, 0, 3]),
        grease_ech(if random() { AES_128_GCM } else { CHACHA20_POLY1305 }, 239),
    ];
    (words(&suites), name.into_iter().chain(extensions).collect())
}

/// What a browser sends for Encrypted Client Hello to a site that has not published a key for it.
fn grease_ech(cipher: u8, payload_bytes: usize) -> Extension {
    let mut payload = vec![0; payload_bytes];
    rng().fill_bytes(&mut payload);
    let outer_with_sha256 = [0, 0, 1, 0, cipher, random()];
    let key = counted(&unused_key(kx_group::X25519));
    (ENCRYPTED_HELLO, [&outer_with_sha256[..], &key, &counted(&payload)].concat())
}

/// Random bytes would not do, since anyone can check that a key is on its curve.
fn unused_key(group: &dyn SupportedKxGroup) -> Vec<u8> {
    group.start().expect("the system has randomness").pub_key().to_vec()
}

/// The roots that Chromium names: each is an authority's object identifier and one more number.
fn chromium_trust_anchors() -> Vec<u8> {
    const AUTHORITIES: [(&[u8], &[u8]); 3] = [
        (b"\x82\xdf\x13\x02", &[1, 6, 13, 14, 15, 18, 19, 20]),
        (b"\x83\x9a\x64\x8c\x9b\x2d\x01", &[7, 8, 9, 10, 11, 12, 13, 18, 19]),
        (b"\xd6\x79\x09", &[1, 4, 5, 6, 7, 8, 10, 11, 12, 13, 15]),
    ];
    let ids = AUTHORITIES.iter().flat_map(|(arc, roots)| {
        roots.iter().map(|root| [&[arc.len() as u8 + 1], *arc, &[*root]].concat())
    });
    ids.flatten().collect()
}

pub fn words(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}
