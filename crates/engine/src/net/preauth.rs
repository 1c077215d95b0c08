//! The validators' own port, where an unauthenticated peer never gets as far as a handshake.
//!
//! Commonware has a fixed number of handshakes, and gives them to whoever calls first. Addresses
//! cannot tell unauthenticated peers from validators, who move, join, and may share an address with anyone. So a
//! caller's first bytes are a password: its name, the time, and a hash of both under a secret that
//! it shares with the one it calls. Any two validators have such a secret, from their keys alone.
//!
//! A validator sends its password as it connects. So when callers are too many, the one who has
//! waited longest is dropped, and a flood can hold nothing that a validator needs.
//!
//! A password only lets the handshake begin, and anyone on the path can repeat it. Each peer has its
//! own turns, which are apart for passwords that are no newer than its last. So a peer uses up no
//! turn of another's, an eavesdropper none of a peer's, and a clock that was set back costs a second.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::transcript::Transcript;
use commonware_runtime::{Clock, Error, Listener, Sink, Stream};
use commonware_stream::utils::codec::{recv_frame, send_frame};
use commonware_stream::{Handshake, sake};
use curve25519_dalek::edwards::CompressedEdwardsY;
use parking_lot::Mutex;
use rand::CryptoRng;
use sha2::{Digest as _, Sha512};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{Digest, SecretKey, Timestamp, ValidatorId, codec};

use super::right_of_way::Calls;
use crate::Host;
use crate::committee::{MAX_PEERS, validator_id};

/// The most sockets that the validators' port has open, whoever calls.
pub const MAX_SOCKETS: usize = MAX_WAITING + MAX_HANDSHAKES + 2 * MAX_PEERS;
/// For a password, and again for the handshake.
pub(super) const TIMEOUT: Duration = Duration::from_secs(3);
/// As many as all peers' turns can keep open.
pub(super) const MAX_HANDSHAKES: usize = MAX_PEERS * (turns(NEW_EVERY) + turns(OLD_EVERY));

const MAX_WAITING: usize = 512;
/// Less than the pause between two of a peer's calls.
const NEW_EVERY: Duration = Duration::from_millis(300);
const OLD_EVERY: Duration = Duration::from_secs(1);

/// Makes this validator's passwords, and judges its peers'.
pub(crate) struct PreAuth {
    identity: SecretKey,
    /// Names the network, or the ceremony that founds it.
    namespace: [u8; 32],
    host: Arc<dyn Host>,
    peers: Mutex<BTreeMap<ValidatorId, Peer>>,
    /// Where each peer's password last came from.
    pub callers: Arc<Mutex<BTreeMap<ValidatorId, IpAddr>>>,
    /// Only those with new passwords, which nobody can replay.
    calls: Mutex<Calls>,
}

/// A listener that gives only callers who knew a password.
pub(crate) struct Guarded<L: Listener> {
    address: SocketAddr,
    admitted: mpsc::Receiver<Call<L>>,
}

/// A handshake whose dialler gives its password first.
#[derive(Clone)]
pub(super) struct Introduced<H>(pub Arc<PreAuth>, pub H);

#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) struct Password {
    caller: ValidatorId,
    time: Timestamp,
    hash: Digest,
}

struct Peer {
    secret: [u8; 32],
    newest: Timestamp,
    /// When it may next begin a handshake with a new password, and with an old one.
    turns: [Duration; 2],
}

type Call<L> = (SocketAddr, <L as Listener>::Sink, <L as Listener>::Stream);

impl PreAuth {
    pub fn new(identity: SecretKey, namespace: [u8; 32], host: Arc<dyn Host>) -> Self {
        let (peers, callers, calls) = Default::default();
        Self { identity, namespace, host, peers, callers, calls }
    }

    /// The peers that are [left to dial](super::right_of_way) just now.
    pub(super) fn awaited(&self) -> BTreeSet<ValidatorId> {
        self.calls.lock().awaited(self.identity.id(), self.host.uptime())
    }

    /// Opens to these, and to nobody else.
    pub(super) fn expect(&self, peers: impl Iterator<Item = ValidatorId>) {
        let mut known = self.peers.lock();
        let new = |id| {
            let secret = shared_secret(&self.identity, id)?;
            Some(Peer { secret, newest: Timestamp(0), turns: Default::default() })
        };
        *known =
            peers.filter_map(|id| Some((id, known.remove(&id).or_else(|| new(id))?))).collect();
    }

    /// Stands before a listener, for as long as the result is kept.
    pub fn guard<L: Listener>(self: Arc<Self>, listener: L) -> Result<Guarded<L>, Error> {
        let address = listener.local_addr().map_err(|_| Error::BindFailed)?;
        let (inside, admitted) = mpsc::channel(MAX_PEERS);
        tokio::spawn(async move {
            tokio::select! {
                () = inside.closed() => {}
                () = self.attend(listener, &inside) => {}
            }
        });
        Ok(Guarded { address, admitted })
    }

    async fn attend<L: Listener>(self: Arc<Self>, mut listener: L, inside: &mpsc::Sender<Call<L>>) {
        let mut waiting = VecDeque::<JoinHandle<_>>::new();
        loop {
            if waiting.len() == MAX_WAITING
                && let Some(longest) = waiting.pop_front()
            {
                longest.abort();
                // Its socket is closed only then.
                let _ = longest.await;
            }
            let Ok((from, sink, mut stream)) = listener.accept().await else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            let preauth = self.clone();
            let inside = inside.clone();
            waiting.push_back(tokio::spawn(timeout(TIMEOUT, async move {
                let frame = recv_frame(&mut stream, Password::BYTES).await.ok()?.coalesce();
                let password = Password::decode(frame.as_ref())?;
                preauth.admits(&password, preauth.host.uptime()).then_some(())?;
                preauth.callers.lock().insert(password.caller, from.ip().to_canonical());
                inside.send((from, sink, stream)).await.ok()
            })));
        }
    }

    fn password(&self, to: ValidatorId, time: Timestamp) -> Option<Password> {
        let caller = self.identity.id();
        let secret = self.peers.lock().get(&to)?.secret;
        Some(Password { caller, time, hash: self.hash(secret, caller, time) })
    }

    fn admits(&self, &Password { caller, time, hash }: &Password, now: Duration) -> bool {
        let mut peers = self.peers.lock();
        let Some(peer) = peers.get_mut(&caller) else { return false };
        let (kind, pause) = if time > peer.newest { (0, NEW_EVERY) } else { (1, OLD_EVERY) };
        // Hashed once more, so that the time a comparison takes tells nothing of the right hash.
        let blind = |hash: Digest| Digest::of("tollgate/password-check/1", &(peer.secret, hash));
        if now < peer.turns[kind] || blind(hash) != blind(self.hash(peer.secret, caller, time)) {
            return false;
        }
        if time > peer.newest {
            self.calls.lock().note(caller, now);
        }
        (peer.newest, peer.turns[kind]) = (peer.newest.max(time), now + pause);
        true
    }

    fn hash(&self, secret: [u8; 32], caller: ValidatorId, time: Timestamp) -> Digest {
        Digest::of("tollgate/peer-password/1", &(secret, self.namespace, caller, time))
    }
}

impl Password {
    const BYTES: u32 = 32 + 8 + 32;

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes, Self::BYTES as usize).ok()
    }
}

impl<L: Listener> Listener for Guarded<L> {
    type Sink = L::Sink;
    type Stream = L::Stream;

    async fn accept(&mut self) -> Result<Call<L>, Error> {
        self.admitted.recv().await.ok_or(Error::Closed)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl<H: Handshake<PublicKey = PublicKey, Error = sake::Error>> Handshake for Introduced<H> {
    type PublicKey = PublicKey;
    type Error = sake::Error;

    fn public_key(&self) -> PublicKey {
        self.1.public_key()
    }

    async fn dial<E: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: E,
        namespace: &[u8],
        peer: PublicKey,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<Transcript, sake::Error> {
        let Self(preauth, handshake) = self;
        let password = preauth.password(validator_id(&peer), preauth.host.now());
        let password = password.ok_or_else(|| sake::Error::PeerRejected(peer.encode().into()))?;
        send_frame(sink, codec::encode(&password), Password::BYTES).await?;
        handshake.dial(context, namespace, peer, stream, sink).await
    }

    async fn listen<E, I, O, B, F>(
        self,
        context: E,
        namespace: &[u8],
        bouncer: B,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<(PublicKey, Transcript), sake::Error>
    where
        E: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        self.1.listen(context, namespace, bouncer, stream, sink).await
    }
}

/// How many handshakes can be open, of those begun at this pace.
const fn turns(every: Duration) -> usize {
    (TIMEOUT.as_millis() / every.as_millis()) as usize + 1
}

/// X25519 between two Ed25519 keys, converted as libsodium does it.
fn shared_secret(identity: &SecretKey, peer: ValidatorId) -> Option<[u8; 32]> {
    let scalar = *Sha512::digest(identity.seed()).first_chunk()?;
    Some(CompressedEdwardsY(peer.0).decompress()?.to_montgomery().mul_clamped(scalar).0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TokioHost;

    /// Doors that expect the first three of them.
    fn doors() -> [PreAuth; 4] {
        let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let preauth = |key: &SecretKey| {
            let preauth = PreAuth::new(key.clone(), [0; 32], TokioHost::current());
            preauth.expect(keys[..3].iter().map(SecretKey::id));
            preauth
        };
        keys.each_ref().map(preauth)
    }

    fn password(from: &PreAuth, to: &PreAuth, time: u64) -> Password {
        from.password(to.identity.id(), Timestamp(time)).unwrap()
    }

    #[tokio::test]
    async fn a_password_opens_only_the_preauth_that_it_was_made_for_and_only_to_a_peer() {
        let [preauth, peer, other, outsider] = doors();
        let now = Duration::ZERO;
        let good = password(&peer, &preauth, 5);
        for bad in [
            password(&outsider, &preauth, 5),
            password(&peer, &other, 5),
            Password { caller: peer.identity.id(), ..password(&other, &preauth, 5) },
            Password { caller: peer.identity.id(), ..password(&preauth, &peer, 5) },
            Password { time: Timestamp(6), ..good },
        ] {
            assert!(!preauth.admits(&bad, now));
        }
        assert!(preauth.admits(&good, now));
        preauth.expect([outsider.identity.id()].into_iter());
        assert!(preauth.admits(&password(&outsider, &preauth, 5), now));
        assert!(!preauth.admits(&password(&peer, &preauth, 6), OLD_EVERY));
    }

    #[tokio::test]
    async fn neither_an_eavesdropper_nor_a_greedy_peer_takes_another_peers_turn() {
        let [preauth, peer, greedy, _] = doors();
        let mut taken = 0;
        for ms in 0..TIMEOUT.as_millis() as u64 {
            let now = Duration::from_millis(ms);
            if ms % 400 == 0 {
                assert!(preauth.admits(&password(&peer, &preauth, 1 + ms), now));
            }
            preauth.admits(&password(&peer, &preauth, 1 + ms - ms % 400), now);
            let tries =
                [1 + ms, 0].map(|time| preauth.admits(&password(&greedy, &preauth, time), now));
            taken += tries.into_iter().filter(|opened| *opened).count();
        }
        assert!(taken <= MAX_HANDSHAKES / MAX_PEERS, "{taken}");
    }

    #[tokio::test]
    async fn a_peer_whose_clock_was_set_back_still_gets_in() {
        let [preauth, peer, ..] = doors();
        assert!(preauth.admits(&password(&peer, &preauth, 1_000_000), Duration::ZERO));
        assert!((0..3).all(|attempt| {
            preauth.admits(&password(&peer, &preauth, attempt.into()), OLD_EVERY * attempt)
        }));
    }
}
