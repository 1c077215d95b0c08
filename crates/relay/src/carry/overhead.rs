//! Rate-limits all that a relay sends and nobody pays for: handshakes, ledger replies, pongs and framing.
//!
//! The scheduler paces only payload, and a peer can ask for the rest without a channel. So that is charged
//! to the peer's channel, or else to its IP prefix, and a connection whose source is overdrawn waits.
//! All but a trickle of it is then taken out of the payload's quanta, so that the two share the operator's limit.
//!
//! When a lane dies, its session repeats what was on it. That is unpaid too, but its user is waiting. So a
//! session that is held up here may go on with quanta, for as many bytes as it has carried.

use std::io::{self, IoSlice};
use std::ops::Deref;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Instant, Sleep, sleep};
use tollgate_limit::rate::{Bucket, Limit};
use tollgate_protocol::{ChannelId, IpPrefix, Rate};
use tollgate_session::relay::Direction;
use tollgate_transport::{subslices, total_length};

use crate::DrainReason;
use crate::status::Status;

/// One source gets this part of the operator's limit, and all together twice as much.
const SPEED_DIVISOR: u64 = 16;
/// In bytes a second. Under this, a few newcomers would wait for each other's handshakes. But
/// no source gets over a quarter of the limit.
const LEAST_RATE: u64 = 64_000;
/// What TLS, TCP and the usual padding add to a short write.
const BYTES_PER_WRITE: usize = 200;
/// Payload brings this part of its size for framing and acknowledgements, of which so much can be saved up.
const FRAMING_DIVISOR: usize = 8;
const MOST_SAVED_BYTES: usize = 64 << 10;
/// Enough to start a session and attach a channel. In a flood, the handshake alone can overdraw an address.
const FIRST_ANSWER_BYTES: usize = 8 * BYTES_PER_WRITE;
/// While bytes are dear, they are sent in pieces, so that one long write cannot bring a long silence.
const PIECE_BYTES: usize = 1024;
/// How much dearer they are once the month's quota is used up.
const OVER_QUOTA_PRICE: usize = 100;
/// The part of the limit that is not taken from payload, so that a probe's own handshake does not slow it.
const TRICKLE_DIVISOR: u64 = 64;
/// No credit window is wider, so no more can be on its way.
const MOST_REPEATED_BYTES: usize = 32 << 20;
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// The rate limit that all connections share.
pub(crate) struct Overhead {
    buckets: RwLock<Buckets>,
    started: Instant,
    status: watch::Receiver<Status>,
    /// Counts what is charged, for the quota.
    sent: Arc<AtomicU64>,
}

/// Its buckets, which are sized by the operator's limit.
struct Buckets {
    limit: Limit<Source>,
    /// Its debt is what payload has yet to make room for.
    trickle: Mutex<Bucket>,
    trickle_per_s: f64,
    /// What went out while there was no payload was within the limit, so the debt goes no further.
    most_debt: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Prefix(IpPrefix),
    Channel(ChannelId),
}

/// One connection's part in it.
pub(super) struct OverheadAccount {
    overhead: Arc<Overhead>,
    state: Mutex<State>,
}

struct State {
    source: Source,
    /// Payload that has been scheduled and not yet written.
    payload: usize,
    framing: usize,
    /// How much more it may send again with quanta, and how much of that is waiting for them.
    repeatable: usize,
    held_up: usize,
}

/// A connection whose writes are charged to an account.
pub(super) struct Charged<T> {
    stream: T,
    account: Arc<OverheadAccount>,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Buckets {
    fn new(limit: Rate) -> Self {
        let whole = limit.0 / 8;
        let each = (whole / SPEED_DIVISOR).max(LEAST_RATE.min(whole / 4));
        let each = each.clamp(1, (u32::MAX / 2).into()) as u32;
        let trickle_per_s = (whole / TRICKLE_DIVISOR).max(1) as f64;
        Self {
            limit: Limit::new(each, 2 * each),
            trickle: Mutex::new(Bucket::full(trickle_per_s, each.into(), Duration::ZERO)),
            trickle_per_s,
            most_debt: (2 * each).into(),
        }
    }
}

impl Overhead {
    pub fn new(limit: Rate, status: watch::Receiver<Status>, sent: Arc<AtomicU64>) -> Self {
        Self { buckets: RwLock::new(Buckets::new(limit)), started: Instant::now(), status, sent }
    }

    pub fn set_limit(&self, limit: Rate) {
        *self.buckets.write() = Buckets::new(limit);
    }

    pub(super) fn open(self: &Arc<Self>, prefix: IpPrefix) -> Arc<OverheadAccount> {
        let source = Source::Prefix(prefix);
        let state = State { source, payload: 0, framing: 0, repeatable: 0, held_up: 0 };
        Arc::new(OverheadAccount { overhead: self.clone(), state: Mutex::new(state) })
    }

    fn is_open(&self, source: Source) -> bool {
        self.buckets.read().limit.is_open(source, self.started.elapsed())
    }

    fn is_saturated(&self) -> bool {
        self.buckets.read().limit.is_saturated(self.started.elapsed())
    }

    fn is_over_quota(&self) -> bool {
        self.status.borrow().drain_reason == Some(DrainReason::QuotaUsed)
    }

    /// Adds to the debt an amount that depends on it, and returns that amount.
    fn change_debt(&self, change: impl FnOnce(f64) -> f64) -> f64 {
        let buckets = self.buckets.read();
        let mut trickle = buckets.trickle.lock();
        let amount =
            change(trickle.wait(self.started.elapsed()).as_secs_f64() * buckets.trickle_per_s);
        trickle.charge(amount);
        amount
    }

    fn charge(&self, source: Source, bytes: usize) {
        self.sent.fetch_add(bytes as u64, Relaxed);
        let most_debt = self.buckets.read().most_debt;
        self.change_debt(|debt| (bytes as f64).min(most_debt - debt));
        // A limit that is saturated raises the price by itself.
        let price = if self.is_over_quota() && !self.is_saturated() { OVER_QUOTA_PRICE } else { 1 };
        self.buckets.read().limit.charge(source, price * bytes, self.started.elapsed());
    }
}

impl OverheadAccount {
    /// Waits until a handshake of so many bytes may be sent, and charges for it and the first answers.
    pub async fn spend_on_handshake(&self, bytes: usize) {
        let source = self.state.lock().source;
        while !self.overhead.is_open(source) {
            sleep(RETRY_AFTER).await;
        }
        self.overhead.charge(source, bytes + FIRST_ANSWER_BYTES);
        self.state.lock().framing += FIRST_ANSWER_BYTES;
    }

    /// A client shares no limit with others at its address, such as all who come through one first hop.
    pub fn handle_attached(&self, channel: ChannelId) {
        let source = &mut self.state.lock().source;
        if matches!(source, Source::Prefix(_)) {
            *source = Source::Channel(channel);
        }
    }

    /// What is left of a quantum once it has made room for overhead. That is at least half.
    pub fn trim(&self, quantum: usize) -> usize {
        let repaid = -self.overhead.change_debt(|debt| -debt.min((quantum / 2) as f64));
        quantum - repaid as usize
    }

    /// The scheduler has let so much payload through.
    pub fn handle_carried(&self, direction: Direction, bytes: usize) {
        self.cover(bytes, direction != Direction::Up);
        if direction != Direction::Up {
            let repeatable = &mut self.state.lock().repeatable;
            *repeatable = MOST_REPEATED_BYTES.min(*repeatable + bytes);
        }
    }

    /// The scheduler has let so many bytes of headers through, towards destinations.
    pub fn handle_headers(&self, bytes: usize) {
        self.overhead.sent.fetch_add(bytes as u64, Relaxed);
    }

    /// How many bytes are held up that quanta could let through.
    pub fn held_up(&self) -> usize {
        self.state.lock().held_up
    }

    /// The scheduler has let so many of those through.
    pub fn handle_repeated(&self, bytes: usize) {
        self.overhead.sent.fetch_add(bytes as u64, Relaxed);
        let mut state = self.state.lock();
        state.held_up = state.held_up.saturating_sub(bytes);
        state.repeatable = state.repeatable.saturating_sub(bytes);
        state.payload += bytes;
    }

    /// The scheduler has let so many bytes of a census through.
    pub fn handle_census(&self, bytes: usize) {
        self.cover(bytes, true);
    }

    fn cover(&self, bytes: usize, is_written: bool) {
        let mut state = self.state.lock();
        // On a crowded link chunks are small, and each is a write of its own.
        let framing = bytes / FRAMING_DIVISOR + bytes.min(BYTES_PER_WRITE);
        state.framing = MOST_SAVED_BYTES.min(state.framing + framing);
        if is_written {
            state.payload += bytes;
        }
    }

    /// How much of a write may go now.
    pub fn room(&self, wanted: usize) -> usize {
        let mut state = self.state.lock();
        let covered = state.payload + state.framing;
        state.held_up = 0;
        if wanted <= covered || !self.overhead.is_open(state.source) {
            state.held_up = wanted.saturating_sub(covered).min(state.repeatable);
            wanted.min(covered)
        } else if self.overhead.is_saturated() || self.overhead.is_over_quota() {
            wanted.min(covered + PIECE_BYTES)
        } else {
            wanted
        }
    }

    /// So many bytes have been written at once.
    pub fn handle_written(&self, bytes: usize) {
        let State { source, payload, framing, .. } = &mut *self.state.lock();
        let mut owed = bytes;
        for (cover, extra) in [(payload, 0), (framing, BYTES_PER_WRITE)] {
            owed += extra;
            let taken = owed.min(*cover);
            *cover -= taken;
            owed -= taken;
        }
        if owed > 0 {
            self.overhead.charge(*source, owed);
        }
    }
}

impl<T> Charged<T> {
    pub fn new(stream: T, account: Arc<OverheadAccount>) -> Self {
        Self { stream, account, pause: None }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Charged<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Charged<T> {
    tollgate_transport::write_through_vectored!();

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, account, pause } = self.get_mut();
        let mut stream = Pin::new(stream);
        let wanted = total_length(slices);
        let written = loop {
            match account.room(wanted) {
                0 if wanted > 0 => {
                    // What was taken before must not wait too.
                    ready!(stream.as_mut().poll_flush(cx))?;
                    let timer = pause.get_or_insert_with(|| Box::pin(sleep(RETRY_AFTER)));
                    ready!(timer.as_mut().poll(cx));
                    *pause = None;
                }
                room => {
                    let allowed = subslices(slices.iter().map(Deref::deref), 0..room);
                    break ready!(stream.poll_write_vectored(cx, &allowed))?;
                }
            }
        };
        account.handle_written(written);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::io::{AsyncWriteExt, sink};
    use tokio::time::timeout;
    use tollgate_protocol::SecretKey;

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    /// For 32 Mbps, which is 4 MB a second.
    fn overhead(drain_reason: Option<DrainReason>) -> Arc<Overhead> {
        let status = watch::channel(Status { drain_reason, ..Status::default() }).1;
        Arc::new(Overhead::new(Rate(32_000_000), status, Arc::default()))
    }

    /// What so many addresses get in a minute, with three connections each.
    async fn flood(overhead: &Arc<Overhead>, addresses: u8) -> u64 {
        let flood = async |number: u8| {
            let account = overhead.open(IpPrefix::of([192, 0, 2, number % addresses].into()));
            let mut stream = Charged::new(sink(), account);
            while stream.write_all(&[0; 16 << 10]).await.is_ok() {}
        };
        let _ = timeout(MINUTE, join_all((0..3 * addresses).map(flood))).await;
        overhead.sent.load(Relaxed)
    }

    #[tokio::test(start_paused = true)]
    async fn floods_get_a_small_part_of_the_limit_and_next_to_nothing_beyond_the_quota() {
        let whole = 4_000_000 * MINUTE.as_secs();
        assert!((whole / 16..whole / 14).contains(&flood(&overhead(None), 1).await));
        assert!(flood(&overhead(None), 20).await < whole / 6);
        assert!(flood(&overhead(Some(DrainReason::QuotaUsed)), 1).await < whole / 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_has_its_bytes_repeated_once_and_after_that_gets_no_more_than_a_stranger() {
        const CARRIED: usize = 1_000_000;
        let strangers = flood(&overhead(None), 1).await as usize;
        let overhead = overhead(None);
        let account = overhead.open(IpPrefix::of([192, 0, 2, 0].into()));
        account.handle_attached(SecretKey::generate().id());
        account.handle_carried(Direction::Down(1), CARRIED);
        let (mut drawn, mut released) = (0, 0);
        let new_lanes = async {
            loop {
                Charged::new(sink(), account.clone()).write_all(&[0; 16 << 10]).await.unwrap();
                drawn += 16 << 10;
                assert!(drawn < strangers + 2 * CARRIED + 2 * MOST_SAVED_BYTES);
            }
        };
        let scheduler = async {
            loop {
                released += account.held_up();
                account.handle_repeated(account.held_up());
                sleep(Duration::from_millis(5)).await;
            }
        };
        let _ = timeout(MINUTE, futures::future::join(new_lanes, scheduler)).await;
        assert_eq!(released, CARRIED);
        let counted = overhead.sent.load(Relaxed) as usize;
        assert!(counted + CARRIED + MOST_SAVED_BYTES >= drawn, "the quota counted {counted}");
    }

    #[tokio::test(start_paused = true)]
    async fn payload_makes_room_for_a_flood_so_that_both_together_keep_to_the_limit() {
        let overhead = overhead(None);
        let account = overhead.open(IpPrefix::of([192, 0, 2, 99].into()));
        let download = async {
            let mut payload = 0;
            for _ in 0..100 * MINUTE.as_secs() {
                payload += account.trim(40_000) as u64;
                sleep(Duration::from_millis(10)).await;
            }
            payload
        };
        let (payload, flooded) = tokio::join!(download, flood(&overhead, 2));
        let percent = (payload + flooded) / (40_000 * MINUTE.as_secs());
        assert!((99..=103).contains(&percent) && flooded > payload / 10, "{percent}%");
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_its_own_address_does_not_hold_up_a_clients_payload_or_pongs() {
        let overhead = overhead(None);
        let account = overhead.open(IpPrefix::of([192, 0, 2, 0].into()));
        account.handle_attached(SecretKey::generate().id());
        let mut stream = Charged::new(sink(), account.clone());
        flood(&overhead, 20).await;
        let began = Instant::now();
        stream.write_all(&[0; 20]).await.unwrap();
        for _ in 0..1000 {
            account.handle_carried(Direction::Down(1), 4000);
            stream.write_all(&[0; 4009]).await.unwrap();
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn repeats_pass_the_limit_with_quanta_but_only_once_for_each_byte_carried() {
        let overhead = overhead(None);
        let account = overhead.open(IpPrefix::of([192, 0, 2, 0].into()));
        account.handle_carried(Direction::Down(1), 1_000_000);
        account.handle_written(10_000_000);
        let mut repeated = 0;
        for _ in 0..1000 {
            assert_eq!(account.room(10_000), 0);
            account.handle_repeated(account.held_up());
            let room = account.room(10_000);
            account.handle_written(room);
            repeated += room;
        }
        assert_eq!(repeated, 1_000_000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_does_not_hold_up_a_newcomers_first_answers_on_a_slow_relay() {
        let status = watch::channel(Status::default()).1;
        let overhead = Arc::new(Overhead::new(Rate(1_000_000), status, Arc::default()));
        overhead.charge(Source::Prefix(IpPrefix::of([192, 0, 2, 1].into())), 1 << 20);
        assert!(overhead.is_saturated());
        let began = Instant::now();
        let account = overhead.open(IpPrefix::of([198, 51, 100, 1].into()));
        account.spend_on_handshake(5500).await;
        let mut stream = Charged::new(sink(), account);
        for _ in 0..5 {
            stream.write_all(&[0; 60]).await.unwrap();
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
    }

    /// Open: journal/bugs/bug-j44-cheap-exhaustion.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a stranger takes")]
    async fn one_stranger_cannot_use_up_a_quota_of_500_gb() {
        let overhead = overhead(None);
        let first_minute = flood(&overhead, 1).await;
        let month = (flood(&overhead, 1).await - first_minute) * 60 * 24 * 31;
        assert!(month < 680_000_000_000, "past today's bound: {month}");
        assert!(month < 500_000_000_000, "a stranger takes {month} bytes a month");
    }
}
