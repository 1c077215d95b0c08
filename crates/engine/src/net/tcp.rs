//! The real transport: Commonware's authenticated, encrypted TCP connections.
//!
//! Its recommended settings suit a permissionless chain, and wait a minute to redial. Here
//! every peer is staked and few are needed, so a broken connection is replaced in about a second.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, Ingress, Receiver, Recipients, Sender,
};
use commonware_runtime::{Quota, Spawner, Supervisor, tokio as runtime};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{Hostname, NZU32, NZUsize};
use parking_lot::Mutex;
use tollgate_protocol::{SecretKey, ValidatorId};

use super::preauth::{self, Introduced};
use super::queue::Budget;
use super::{PreAuth, Topic, Transport};
use crate::Watch;
use crate::committee::{MAX_PEERS, peer_key, signing_key, validator_id};
use crate::monotonic::Monotonic;

/// Where a peer whose address is unknown is dialled in vain, until it dials us.
const NOWHERE: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// How often one more peer is dialled, and so how often to look at who is calling.
const DIAL_EVERY: Duration = Duration::from_millis(50);

/// Who may connect, and where to find each if that is known.
pub(crate) type Addresses = BTreeMap<ValidatorId, Option<String>>;

struct Tcp {
    /// Commonware bounds its queues by count, which lets a peer that reads slowly hold gigabytes.
    topics: Vec<(Mutex<lookup::Sender<PublicKey, Monotonic>>, Budget)>,
    keys: Mutex<BTreeMap<ValidatorId, PublicKey>>,
}

/// A runtime whose connections notice a dead peer within seconds.
pub(crate) fn runtime_config() -> runtime::Config {
    runtime::Config::new()
        .with_connect_timeout(Duration::from_secs(2))
        // Five pings, or the largest message at 7 Mbit/s.
        .with_read_write_timeout(Duration::from_secs(5))
}

/// Starts listening, and returns the transport and a future that keeps it connected to `addresses`.
/// The future ends only if the network does. Only peers with the same `namespace` can connect.
pub(crate) fn start<'a, R>(
    context: &Monotonic,
    identity: &SecretKey,
    namespace: &[u8],
    listen: SocketAddr,
    addresses: &'a Watch<Addresses>,
    receive: R,
) -> (Arc<dyn Transport>, impl Future<Output = ()> + use<'a, R>)
where
    R: Fn(Topic, ValidatorId, Bytes) + Clone + Send + 'static,
{
    let preauth = context.own.preauth.clone();
    let config = config(preauth.clone(), identity, namespace, listen);
    let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
    let topics = Topic::ALL.map(|topic| {
        let (sender, mut receiver) = network.register(topic as u64, quota(topic));
        let receive = receive.clone();
        context.child("topic").spawn(move |_| async move {
            while let Ok((from, body)) = receiver.recv().await {
                receive(topic, validator_id(&from), body.into());
            }
        });
        (Mutex::new(sender), Budget::new(topic.budget_bytes()))
    });
    let tcp = Arc::new(Tcp { topics: topics.into(), keys: Mutex::default() });
    let transport = tcp.clone();
    let running = network.start();
    let follow = async move {
        let mut known = None;
        let mut awaited = BTreeSet::new();
        let mut version = 0;
        loop {
            let changed = addresses.find(|now| (known.as_ref() != Some(now)).then(|| now.clone()));
            if let Ok(now) = tokio::time::timeout(DIAL_EVERY, changed).await {
                let keys =
                    BTreeMap::from_iter(now.keys().filter_map(|&id| Some((id, peer_key(id)?))));
                preauth.expect(keys.keys().copied());
                *tcp.keys.lock() = keys;
                known = Some(now);
            } else if awaited == preauth.awaited() {
                continue;
            }
            awaited = preauth.awaited();
            oracle.track(version, tcp.peers(known.iter().flatten(), &awaited));
            version += 1;
        }
    };
    (transport, async move {
        tokio::select! {
            biased;
            _ = running => {}
            () = follow => {}
        }
    })
}

impl Tcp {
    /// Commonware dials its primary peers, and only takes the calls of its secondary ones.
    fn peers<'a>(
        &self,
        addresses: impl Iterator<Item = (&'a ValidatorId, &'a Option<String>)>,
        awaited: &BTreeSet<ValidatorId>,
    ) -> AddressableTrackedPeers<PublicKey> {
        let keys = self.keys.lock();
        let mut primary = Vec::new();
        let mut secondary = Vec::new();
        for (id, text) in addresses {
            let peers = if awaited.contains(id) { &mut secondary } else { &mut primary };
            peers.extend(keys.get(id).map(|key| (key.clone(), address(text.as_deref()))));
        }
        AddressableTrackedPeers::new(Map::from_iter_dedup(primary), Map::from_iter_dedup(secondary))
    }
}

impl Transport for Tcp {
    fn send(&self, topic: Topic, to: &[ValidatorId], body: Bytes) {
        if body.len() > topic.max_bytes() {
            return;
        }
        let (sender, unsent) = &self.topics[topic as usize];
        for &peer in to {
            let key = self.keys.lock().get(&peer).cloned();
            if let Some(key) = key
                && let Some(inbound) = unsent.charge(peer, body.clone())
            {
                let body = Bytes::from_owner(inbound);
                sender.lock().send(Recipients::One(key), body, topic.is_urgent());
            }
        }
    }
}

fn config(
    preauth: Arc<PreAuth>,
    identity: &SecretKey,
    namespace: &[u8],
    listen: SocketAddr,
) -> lookup::Config<Cups<Introduced<Sake<PrivateKey>>, ChaCha20Poly1305>> {
    // Each side's timestamp is its own uptime (see `Monotonic`), so any must do. The handshake's
    // fresh keys make a replay useless, and the timestamps would only have saved work.
    let any_clock = Duration::from_secs(100 * 365 * 24 * 3600);
    let sake = Sake {
        signer: signing_key(identity),
        synchrony_bound: any_clock,
        max_handshake_age: any_clock,
        version: sake::Version::V1,
    };
    let largest = Topic::ALL.map(Topic::max_bytes).into_iter().max().unwrap_or_default();
    let handshakes = NZU32!(preauth::MAX_HANDSHAKES as u32);
    lookup::Config {
        handshake: Cups::new(Introduced(preauth, sake), cups::Version::V1),
        namespace: [b"tollgate/peers/5", namespace].concat(),
        listen,
        allow_private_ips: true,
        allow_dns: true,
        // Keys say who is calling. Addresses change, and validators may sit behind NAT.
        bypass_ip_check: true,
        max_message_size: largest as u32,
        max_peers_per_set: NonZeroUsize::MIN.saturating_add(MAX_PEERS),
        mailbox_size: NZUsize!(1024),
        send_batch_size: NZUsize!(8),
        handshake_timeout: preauth::TIMEOUT,
        dial_timeout: Duration::from_secs(4),
        peer_connection_cooldown: Duration::from_millis(400),
        // The door gives each peer its own turns, so none of these three is ever reached.
        max_concurrent_handshakes: handshakes,
        allowed_handshake_rate_per_ip: Quota::per_second(handshakes),
        allowed_handshake_rate_per_subnet: Quota::per_second(handshakes),
        ping_frequency: Duration::from_secs(1),
        dial_frequency: DIAL_EVERY,
        tracked_peer_sets: NonZeroUsize::MIN,
        block_duration: Duration::from_secs(10),
    }
}

/// Messages a second to or from one peer: far above honest use, since what exceeds it is dropped.
/// Commonware sets aside room for every possible peer's burst, which comes to 65 kB for each message of it.
fn quota(topic: Topic) -> Quota {
    let (rate, burst) = match topic {
        Topic::Dealing => (NZU32!(8), NZU32!(16)),
        Topic::Gossip => (NZU32!(32), NZU32!(32)),
        Topic::Blocks => (NZU32!(256), NZU32!(64)),
        Topic::Votes | Topic::Certificates | Topic::Repair | Topic::Pledges => {
            (NZU32!(1024), NZU32!(128))
        }
        Topic::Backfill => (NZU32!(8192), NZU32!(256)),
        Topic::Signing | Topic::Application => (NZU32!(50_000), NZU32!(256)),
    };
    Quota::per_second(rate).allow_burst(burst)
}

fn address(text: Option<&str>) -> Address {
    let named = |text: &str| {
        let (host, port) = text.rsplit_once(':')?;
        let ingress = Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? };
        Some(Address::Asymmetric { ingress, egress: NOWHERE })
    };
    text.and_then(|text| text.parse().ok().map(Address::Symmetric).or_else(|| named(text)))
        .unwrap_or(Address::Symmetric(NOWHERE))
}
