//! What announcements and heartbeats cost one validator's directory, on one thread.
//!
//!     cargo run --release -p tollgate-directory --example announcements -- [RELAYS]

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use tollgate_directory::{Directory, News};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    BridgeSecret, Certified, Contact, Descriptor, Digest, RoutedPrefix, SecretKey, Signed,
    Timestamp,
};

/// So many relays have a prefix of their own, and the rest share those.
const PREFIXES: usize = 2_000;

fn main() {
    let relays = std::env::args().nth(1).map_or(200_000, |count| count.parse().expect("a number"));
    let authority = Authority::default();
    let network = authority.network();
    let prefix =
        |nth| RoutedPrefix::of(Ipv4Addr::from_bits((1 << 24) + ((nth as u32) << 8)).into());
    let prefixes = Vec::from_iter((0..PREFIXES).map(|nth| authority.certify(prefix(nth))));
    let describe = |certificate: &Certified<RoutedPrefix>| {
        let key = SecretKey::generate();
        let contact = Contact {
            relay: key.id(),
            address: SocketAddr::new(certificate.unverified().first_address(), Contact::HTTPS_PORT),
            pin: Digest::ZERO,
            bridge_secret: BridgeSecret([0; 16]),
            disguise: Default::default(),
            via: None,
        };
        let prefix = Some(certificate.clone());
        Signed::new(network.id(), &key, Descriptor { contact, exit: None, prefix, serial: 1 })
    };
    let all = Vec::from_iter(prefixes.iter().cycle().take(relays).map(describe));
    let mut directory = Directory::new(network.clone());
    let news = |directory: &Directory, some: &[Signed<Descriptor>], is_known: bool| {
        let news = |descriptor: &Signed<Descriptor>| {
            let news = directory.news(descriptor.clone()).ok().flatten().expect("it is new");
            news.given(|_| descriptor.unverified().prefix.clone().filter(|_| is_known))
        };
        Vec::from_iter(some.iter().map(news))
    };

    // A certificate that was checked alone is remembered, so each measure has its own.
    let mut samples = all.chunks(PREFIXES / 4).cycle();
    for (what, is_known) in [("a new prefix", false), ("a known prefix", true)] {
        let sample = samples.next().expect("there are relays");
        time(&format!("{what}, verified alone"), sample.len(), || {
            let is_genuine = |it: &Signed<Descriptor>| match is_known {
                true => it.verify(network.id()).is_ok(),
                false => it.verify_descriptor(network).is_ok(),
            };
            assert!(sample.iter().all(is_genuine));
        });
        for round in [4, 25, 250] {
            let sample = samples.next().expect("there are relays");
            time(&format!("{what}, in rounds of {round}"), sample.len(), || {
                for some in sample.chunks(round) {
                    let verdicts = News::verify_all(network, news(&directory, some, is_known));
                    assert!(verdicts.iter().all(Result::is_ok));
                }
            });
        }
    }
    let verified = News::verify_all(network, news(&directory, &all, true));
    time("listing a new relay", relays, || {
        for news in verified {
            directory.accept(news.expect("it is genuine"), Timestamp(1));
        }
    });
    time("weighing all, for each relay", relays, || directory.weigh_changes());
    time("encoding all, for each relay", relays, || drop(borsh::to_vec(&directory.save())));
}

fn time(what: &str, count: usize, work: impl FnOnce()) {
    let began = Instant::now();
    work();
    println!("{what}: {:.1} µs", 1e6 * began.elapsed().as_secs_f64() / count as f64);
}
