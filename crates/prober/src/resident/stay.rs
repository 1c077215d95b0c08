//! One stay, from its first channel to its last session.
//!
//! A connection that fails is tried again and held against nobody: that is for turns to find.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::{Budget, ChannelSize, Session};
use tollgate_protocol::{ByteCount, ChannelId, Descriptor, Epoch, Locate, Post, Signed};
use tollgate_tunnel::{Funding, Options, Tunnel};

use super::habits::Wish;
use super::{Home, Residents};
use crate::Notice;
use crate::seat::Seat;

/// As many as a browser has to one site.
const TRANSFERS_AT_ONCE: usize = 6;
/// For a handshake, a pong or a first byte.
const PATIENCE: Duration = Duration::from_secs(10);

/// Lives at a relay until its home is `over`, and leaves its channels for the seat to name.
pub(super) async fn run(seat: Arc<Seat>, residents: Arc<Residents>, home: Arc<Home>, first: Epoch) {
    let params = seat.uplink.network().params();
    let allowance = home.relay.lock().stay_allowance(params, first, home.last);
    let stay = Stay {
        seat: &seat,
        residents: &residents,
        home: &home,
        epoch: Duration::from_millis(params.epoch_ms),
        appetite: residents.habits.appetite(),
        left: AtomicU64::new(allowance.0 / 20 * 19),
        source: Mutex::new(residents.pool.lock().pop_front()),
        channels: Mutex::default(),
    };
    let living = async {
        tokio::select! {
            _ = stay.live(first) => {}
            () = stay.until_nearly_forgotten() => {}
        }
    };
    home.over.run_until_cancelled(living).await;
    home.over.cancel();
    residents.pool.lock().extend(*stay.source.lock());
    stay.channels.lock().iter().for_each(|&id| seat.unnamed.let_go(id));
}

struct Stay<'a> {
    seat: &'a Seat,
    residents: &'a Residents,
    home: &'a Home,
    epoch: Duration,
    appetite: f64,
    /// Of its allowance.
    left: AtomicU64,
    source: Mutex<Option<IpAddr>>,
    channels: Mutex<Vec<ChannelId>>,
}

/// Hangs up when a stay is cut short, so that nothing more is signed.
struct Connected(Session);

impl Drop for Connected {
    fn drop(&mut self) {
        self.0.tunnel().abort();
    }
}

impl Stay<'_> {
    async fn live(&self, first: Epoch) -> Option<()> {
        let Seat { uplink, key, wallet, .. } = self.seat;
        // Only now will the directory say where it is.
        let locate = Locate { epoch: first, relays: vec![self.home.relay.lock().id] };
        let locate = Signed::new(uplink.network().id(), key, locate);
        let Descriptor { contact, exit, .. } = uplink.locate(locate).await.ok()?.pop()?;
        // The relay knows when a post was filled, and would favour whoever came just then.
        sleep(self.epoch.mul_f64(2.5 * rand::random::<f64>().powi(2))).await;
        let mut budget = Budget::new(ChannelSize::FIRST, self.epoch);
        while self.left.load(Relaxed) > 0 {
            let (source, observer) = (*self.source.lock(), self.residents.local.observer.clone());
            let options = Options { source, observer };
            match timeout(PATIENCE, Session::connect(wallet, &contact, &options)).await {
                Ok(Ok(session)) => self.sit(&Connected(session), exit, &mut budget).await,
                _ => sleep(self.epoch / 4).await,
            }
        }
        None
    }

    /// One session.
    async fn sit(&self, Connected(session): &Connected, exit: bool, budget: &mut Budget) {
        let (habits, tunnel) = (&self.residents.habits, session.tunnel());
        let Ok(Some(round_trip)) = timeout(3 * PATIENCE, self.settle_in(session)).await else {
            return sleep(self.epoch / 4).await;
        };
        let wishes = stream::unfold((), |()| self.next_wish()).boxed();
        let grant = |wish| self.grant(tunnel, exit, round_trip, wish);
        tokio::select! {
            () = wishes.for_each_concurrent(TRANSFERS_AT_ONCE, grant) => {}
            () = self.keep_in_funds(session, budget) => {}
            _ = tunnel.wait_for(|_| false) => return sleep(self.epoch / 20).await,
            () = sleep(habits.session()) => {}
        }
        if rand::random::<f64>() < habits.silent_end_share {
            let (mut pool, mut source) = (self.residents.pool.lock(), self.source.lock());
            pool.extend(*source);
            *source = pool.pop_front();
        } else {
            tunnel.close().await;
        }
    }

    async fn next_wish(&self) -> Option<(Wish, ())> {
        sleep(self.residents.habits.pause(self.bytes_a_second())).await;
        (self.left.load(Relaxed) > 0).then(|| (self.residents.habits.wish(), ()))
    }

    /// Attaches the channels that it has, or a first one, and times a round trip.
    async fn settle_in(&self, session: &Session) -> Option<Duration> {
        let mut open = self.seat.wallet.channels();
        open.retain(|it| {
            it.signed_bytes < it.deposit_bytes && self.channels.lock().contains(&it.id)
        });
        let mut open: Vec<_> =
            open.iter().filter_map(|it| self.seat.wallet.funding(it.id)).collect();
        if open.is_empty() {
            open.push(self.open(ChannelSize::FIRST).await?);
        }
        for funding in open {
            // Not the session's own, which would give a refused channel back unnamed.
            session.tunnel().attach(self.seat.uplink.network(), funding).await.ok()?;
        }
        session.tunnel().ping().await.ok()
    }

    async fn open(&self, size: ChannelSize) -> Option<Funding> {
        let (Seat { wallet, unnamed, conduct, .. }, relay) = (self.seat, self.home.relay.lock().id);
        let funding = wallet.open_channel(relay, size).await.ok()?;
        let (channel, turn) = (funding.key.id(), Instant::now().into_std());
        unnamed.keep(channel);
        self.channels.lock().push(channel);
        let epoch = wallet.epoch().unwrap_or_default();
        conduct.before_visit(&Notice { epoch, relay, channel, audit: false, resident: true, turn });
        Some(funding)
    }

    /// Adds successors by the client's own rule, for as long as it is left to.
    async fn keep_in_funds(&self, session: &Session, budget: &mut Budget) {
        const LOOK: Duration = Duration::from_millis(500);
        let tunnel = session.tunnel();
        loop {
            let before = tunnel.status().remaining;
            sleep(LOOK).await;
            let (left, free) = (tunnel.status().remaining, self.seat.wallet.balance().free());
            budget.record(before.saturating_sub(left), LOOK);
            if left < budget.reserve(free) && self.channels.lock().len() < Post::CHANNELS {
                match self.open(budget.next_size(free)).await {
                    Some(more) => drop(tunnel.attach(self.seat.uplink.network(), more).await),
                    None => sleep(self.epoch / 8).await,
                }
            }
        }
    }

    fn bytes_a_second(&self) -> f64 {
        let (relay, params) = (*self.home.relay.lock(), self.seat.uplink.network().params());
        // A newcomer's speed is its own word.
        let speed =
            relay.expected.min(if relay.newcomer { params.starter_bps } else { relay.claim });
        self.appetite * speed.over_ms(params.stay_ms).0 as f64 / self.epoch.as_secs_f64()
    }

    async fn grant(&self, tunnel: &Tunnel, exit: bool, round_trip: Duration, wish: Wish) {
        let left =
            self.left.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(wish.size.0)));
        let size = wish.size.min(ByteCount(left.unwrap_or_default()));
        let (expected, origin) =
            (self.home.relay.lock().expected, self.residents.local.origin(exit));
        let at_best = Duration::from_secs_f64(size.0 as f64 * 8.0 / expected.0.max(1) as f64);
        let patience = PATIENCE + 50 * at_best;
        if wish.is_upload {
            return drop(timeout(patience, origin.upload(tunnel, size)).await);
        }
        // A turn must not be timed on a link that this is filling. Once this has had the time that it
        // needs at full speed, it is either over or too slow to matter.
        let crew = self.seat.fleet.local();
        let room = crew.room(expected).await;
        let booked = async {
            sleep(at_best + 3 * round_trip).await;
            drop(room);
            sleep(patience).await;
        };
        let _waiting = Waiting::begin(self.home, round_trip);
        let mut arrived =
            |bytes| self.home.stopwatch.lock().arrived(bytes, Instant::now().into_std());
        tokio::select! {
            _ = origin.fetch(tunnel, size, &mut arrived) => {}
            () = booked => {}
        }
    }

    /// The ledger forgets a channel some time after it is spent or closed, and it must be named first.
    async fn until_nearly_forgotten(&self) {
        let epochs = self.seat.uplink.network().params().closed_epochs as f64;
        let mut closed = false;
        loop {
            sleep(self.epoch.mul_f64(epochs / 4.0)).await;
            if closed {
                return;
            }
            // Each alone, since one question about two would link them.
            let channels = self.channels.lock().clone();
            for id in channels {
                let found = self.seat.uplink.channels(vec![id]).await.unwrap_or_default();
                closed |= found.iter().any(|state| state.is_none_or(|state| state.closed));
            }
        }
    }
}

/// A download that the stopwatch is timing.
struct Waiting<'a>(&'a Home);

impl<'a> Waiting<'a> {
    fn begin(home: &'a Home, round_trip: Duration) -> Self {
        home.stopwatch.lock().begin(round_trip, Instant::now().into_std());
        Self(home)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.stopwatch.lock().end();
    }
}
