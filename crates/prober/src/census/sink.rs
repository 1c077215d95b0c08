//! One machine's part in a census: it takes bytes from many relays in the same window, and signs for them.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_protocol::census::{
    FromSink, ProberTally, SinkHello, SinkState, Tally, TallyKey, Timing,
};
use tollgate_protocol::{
    ByteCount, Contact, Epoch, Network, NetworkId, Proof, Rate, RelayId, SecretKey, Signed,
};
use tollgate_transport::{MessageSender, RawStream, RelayConnection, TunnelError, wire};

use crate::probe::fills;

/// The pause before a relay is dialled again, and the time that a last tally is given to arrive.
const PAUSE: Duration = Duration::from_secs(1);

/// Open files for everything but the census.
const OTHER_FILES: u64 = 8192;

/// What a machine needs to stand for a prober in one census. It can sign nothing else with it.
#[derive(Clone, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct SinkCredentials {
    network: NetworkId,
    ticket: Proof,
    delegation: Signed<TallyKey>,
    key: SecretKey,
}

/// The relays for which one machine is a sink.
#[derive(Clone, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct SinkJob {
    /// Whom it stands for.
    pub credentials: SinkCredentials,
    /// How long from now the window opens.
    pub opens_in_ms: u64,
    /// What the machine can take in.
    pub link: Rate,
    /// The relays.
    pub targets: Vec<SinkTarget>,
}

/// One of them.
#[derive(Clone, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct SinkTarget {
    /// Where it is.
    pub contact: Contact,
    /// What the roster expects of it.
    pub expected: Rate,
    /// How many of its places the prober holds.
    pub places: u8,
}

/// What came of a [`SinkJob`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct SinkOutcome {
    /// How it went for the machine.
    pub state: SinkState,
    /// What it counted from each relay, in the job's order. It is empty unless the machine had room.
    pub totals: Vec<ByteCount>,
}

impl SinkCredentials {
    /// For the census of this epoch, given the proof of the prober's ticket.
    pub fn new(network: NetworkId, prober: &SecretKey, epoch: Epoch, ticket: Proof) -> Self {
        let key = SecretKey::from_seed(prober.derive("tollgate/tally-seed/1", &epoch));
        let delegation = Signed::new(network, prober, TallyKey { epoch, key: key.public() });
        Self { network, ticket, delegation, key }
    }

    /// The first message to a relay.
    pub fn hello(&self, relay: RelayId, expected: Rate) -> FromSink {
        let first = self.prober_tally(relay, ByteCount::ZERO);
        FromSink::Hello(Box::new(SinkHello { ticket: self.ticket.clone(), first, expected }))
    }

    /// Signs for so many of a relay's bytes, in the form in which that relay would appeal with it.
    pub fn prober_tally(&self, relay: RelayId, bytes: ByteCount) -> ProberTally {
        ProberTally { key: self.delegation.clone(), tally: self.tally(relay, bytes) }
    }

    fn tally(&self, relay: RelayId, bytes: ByteCount) -> Signed<Tally> {
        let epoch = self.delegation.unverified().epoch;
        Signed::new(self.network, &self.key, Tally { epoch, relay, bytes })
    }
}

impl SinkOutcome {
    pub(crate) fn failed(state: SinkState) -> Self {
        Self { state, totals: Vec::new() }
    }
}

impl SinkJob {
    /// Carries it out on this machine. If the link is full it hangs up half way, so that the relays can give
    /// their bytes to sinks that have room, or to their users.
    ///
    /// That is judged by all that has come since the window opened. If a shorter stretch were enough, a ring
    /// could void a census by filling a few probers in each.
    pub async fn run(self, network: &Network, source: Option<IpAddr>) -> SinkOutcome {
        let Some(timing) = Timing::of(network.params()) else {
            return SinkOutcome::failed(SinkState::CutOff);
        };
        let opens = Instant::now() + Duration::from_millis(self.opens_in_ms);
        // A connection to a relay behind NAT takes two more while it is being made.
        rlimit::increase_nofile_limit(OTHER_FILES + 3 * self.targets.len() as u64).ok();
        let counts = self.targets.iter().map(|_| AtomicU64::new(0)).collect();
        let sink = Arc::new(Sink { job: self, timing, opens, source, counts });
        let mut flows = JoinSet::new();
        for index in 0..sink.counts.len() {
            flows.spawn(sink.clone().take_from(index));
        }
        let totals = || sink.counts.iter().map(|count| ByteCount(count.load(Relaxed)));
        for open_ms in [timing.window_ms() / 2, timing.window_ms()] {
            sleep_until(opens + Duration::from_millis(open_ms)).await;
            let total: ByteCount = totals().sum();
            if fills(Rate(total.0 * 8_000 / open_ms), sink.job.link) {
                return SinkOutcome::failed(SinkState::Full);
            }
        }
        flows.join_all().await;
        if totals().all(|total| total == ByteCount::ZERO) && !sink.counts.is_empty() {
            return SinkOutcome::failed(SinkState::CutOff);
        }
        SinkOutcome { state: SinkState::HadRoom, totals: totals().collect() }
    }
}

struct Sink {
    job: SinkJob,
    timing: Timing,
    opens: Instant,
    source: Option<IpAddr>,
    /// The bytes from each target.
    counts: Vec<AtomicU64>,
}

struct Stream {
    messages: MessageSender,
    bytes: RawStream,
    _connection: RelayConnection,
}

impl Sink {
    async fn take_from(self: Arc<Self>, index: usize) -> Option<()> {
        let target = &self.job.targets[index];
        let closes = self.opens + Duration::from_millis(self.timing.window_ms());
        // A relay rate-limits handshakes, so its sinks spread theirs out.
        let lead = Duration::from_millis(self.timing.lead_ms().min(self.job.opens_in_ms));
        sleep_until(self.opens - lead.mul_f32(tollgate_runtime::random_range(0.4..1.0))).await;
        let connect = async {
            let mut pause = PAUSE;
            loop {
                match self.connect(target).await {
                    Ok(stream) => return stream,
                    Err(error) => tracing::debug!(%error, "a relay did not take its sink"),
                }
                sleep(pause).await;
                pause += PAUSE;
            }
        };
        let mut stream = timeout_at(closes, connect).await.ok()?;
        sleep_until(self.opens).await;
        let count = &self.counts[index];
        timeout_at(closes, self.count(target, &mut stream, count)).await.ok();
        stream.messages.send(&self.tally(target, count)).ok()?;
        stream.messages.send(&FromSink::Close).ok()?;
        timeout(PAUSE, async { while let Ok(Some(_)) = stream.bytes.data().await {} }).await.ok()
    }

    async fn connect(&self, target: &SinkTarget) -> Result<Stream, TunnelError> {
        let connection = RelayConnection::connect(&target.contact, self.source).await?;
        let bytes = connection.open(&wire::Request::Census).await?;
        let mut messages = MessageSender::new(bytes.clone());
        messages.send(&self.job.credentials.hello(target.contact.relay, target.expected))?;
        bytes.granted().await?;
        Ok(Stream { messages, bytes, _connection: connection })
    }

    /// Opens the window, and counts until the relay stops, sends a wrong byte, or has sent all that it may.
    async fn count(
        &self,
        target: &SinkTarget,
        stream: &mut Stream,
        count: &AtomicU64,
    ) -> Option<()> {
        let nonce: [u8; 32] = tollgate_runtime::random();
        stream.messages.send(&FromSink::Open(nonce)).ok()?;
        let most = self.timing.most_bytes(target.expected, target.places.into());
        let period = Duration::from_millis(self.timing.tally_ms());
        let mut due = std::pin::pin!(sleep(period));
        let mut counted = 0;
        while counted < most.0 {
            tokio::select! {
                biased;
                () = &mut due => {
                    stream.messages.send(&self.tally(target, count)).ok()?;
                    due.as_mut().reset(Instant::now() + period);
                }
                chunk = stream.bytes.data() => {
                    let chunk = chunk.ok()?.filter(|chunk| repeats(&nonce, counted, chunk))?;
                    counted += chunk.len() as u64;
                    count.store(counted.min(most.0), Relaxed);
                }
            }
        }
        Some(())
    }

    fn tally(&self, target: &SinkTarget, count: &AtomicU64) -> FromSink {
        FromSink::Tally(
            self.job.credentials.tally(target.contact.relay, ByteCount(count.load(Relaxed))),
        )
    }
}

/// Whether a chunk is the nonce over and over, from this far into the stream.
fn repeats(nonce: &[u8; 32], from: u64, chunk: &[u8]) -> bool {
    let (head, tail) = chunk.split_at(chunk.len().min(nonce.len()));
    let due = nonce.iter().cycle().skip((from % nonce.len() as u64) as usize);
    head.iter().eq(due.take(head.len())) && chunk.starts_with(tail)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_byte_anywhere_spoils_a_chunk() {
        let nonce = std::array::from_fn(|index| index as u8);
        let stream = nonce.repeat(8);
        for (from, to) in [(0, 0), (0, 256), (5, 20), (31, 200), (70, 103)] {
            let chunk = &stream[from..to];
            assert!(repeats(&nonce, from as u64, chunk));
            for index in 0..chunk.len() {
                let mut wrong = chunk.to_vec();
                wrong[index] ^= 1;
                assert!(!repeats(&nonce, from as u64, &wrong));
            }
        }
    }
}
