//! A path: one relay, or two, ready to carry streams.
//!
//! Each [`lane`] keeps one path up. Each path has a task that keeps its hops in funds ([`fund`]) and
//! watches for trouble ([`watch`]). A path that is merely poor is *shunned*: it goes on working until
//! its lane has built another, and then until its streams are done. One that is dead or cheating is
//! *condemned*, which ends its streams at once.

pub(crate) mod budget;
mod fund;
pub(crate) mod lane;
mod redial;
pub(crate) mod watch;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::Instant;
use tollgate_protocol::{Rate, RelayId};
use tollgate_tunnel::{Tunnel, TunnelError};

use crate::client::Shared;
use crate::relays::roster::{Entry, Place, Roster};
use crate::{Change, ConnectError, Departure, Session, Stall};

/// How a path is doing, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Nothing is wrong.
    Good,
    /// It works, and a better one is being built.
    Poor,
    /// Its channels are spent, and a successor is on its way.
    Unfunded,
    /// It has been quiet for too long, and takes no new streams until it answers.
    Quiet,
    /// It takes no new streams, and closes after the last.
    Leaving,
}

pub(crate) struct Path {
    pub lane: usize,
    pub first: Hop,
    pub second: Option<Hop>,
    pub traffic: Traffic,
    /// The device's own address when the path was built.
    home: Option<IpAddr>,
    condition: tokio::sync::watch::Sender<Condition>,
}

pub(crate) struct Hop {
    pub session: Session,
    pub hold: Hold,
}

/// What a path's streams tell its watch, without taking a lock.
#[derive(Default)]
pub(crate) struct Traffic {
    pub streams: AtomicUsize,
    /// Streams that have sent something and had nothing back.
    pub unanswered: AtomicUsize,
    pub received: AtomicU64,
    /// Failures since the last stream that went well.
    pub strikes: AtomicU32,
    pub struck: Mutex<Option<Instant>>,
    /// Something was asked of the relay since it was last heard.
    pub asked: AtomicBool,
    pub stirred: Notify,
    pub emptied: Notify,
    /// When a ping last took over a second.
    pub laboured: Mutex<Option<Instant>>,
    pub round_trip: Mutex<Option<Duration>>,
    /// The best speed of late, and when it was reached.
    pub peak: Mutex<Option<(Rate, Instant)>>,
}

#[derive(Clone, Default, PartialEq)]
struct Condition {
    shunned: Option<Departure>,
    quiet: bool,
    leaving: bool,
    condemned: Option<Departure>,
}

impl Path {
    const STRIKES: u32 = 3;

    pub fn hops(&self) -> impl DoubleEndedIterator<Item = &Hop> {
        std::iter::once(&self.first).chain(&self.second)
    }

    /// The hop that reaches destinations.
    pub fn exit(&self) -> &Hop {
        self.second.as_ref().unwrap_or(&self.first)
    }

    pub fn tunnel(&self) -> &Tunnel {
        self.exit().session.tunnel()
    }

    /// Each relay, and its standing in the roster when it was chosen.
    pub fn standings(&self) -> Vec<(Place, RelayId, f64)> {
        self.hops().map(|hop| (hop.hold.place, hop.hold.relay(), hop.hold.standing)).collect()
    }

    pub fn health(&self) -> Health {
        let Condition { shunned, quiet, leaving, condemned } = &*self.condition.borrow();
        let has_ended = |hop: &Hop| hop.session.tunnel().status().ended.is_some();
        if *leaving || condemned.is_some() || self.hops().any(has_ended) {
            Health::Leaving
        } else if *quiet {
            Health::Quiet
        } else if self.is_unfunded() {
            Health::Unfunded
        } else if shunned.is_some() {
            Health::Poor
        } else {
            Health::Good
        }
    }

    /// Has the path replaced, for the fault of the relay in this place.
    pub fn shun(&self, place: Place, why: Departure) {
        if self.change(|it| it.shunned = it.shunned.take().or(Some(why.clone()))) {
            self.blame(place, &why);
        }
    }

    /// Ends the path now, likewise.
    pub fn condemn(&self, place: Place, why: Departure) {
        if self.change(|it| it.condemned = it.condemned.take().or(Some(why.clone()))) {
            self.blame(place, &why);
        }
    }

    /// Counts the failure of a stream that was asked for at this time. Those that were waiting
    /// together met one mishap, and count once.
    pub fn let_down(&self, asked: Instant, stall: Stall) {
        let mut struck = self.traffic.struck.lock();
        if struck.is_none_or(|struck| asked >= struck) {
            *struck = Some(Instant::now());
            drop(struck);
            self.strike(stall);
        }
    }

    /// Counts a failure that may have been the destination's.
    pub fn strike(&self, stall: Stall) {
        if self.traffic.strikes.fetch_add(1, Relaxed) + 1 >= Self::STRIKES {
            // Answers that are late on a congested path have not been withheld.
            let is_slow = stall == Stall::Hesitant && self.is_congested();
            let why = if is_slow { Departure::Slow } else { Departure::Stalling(stall) };
            self.shun(self.exit().hold.place, why);
        }
    }

    /// Has the watch check that the relay is still there, unless it is heard from soon.
    pub fn stir(&self) {
        if !self.traffic.asked.swap(true, Relaxed) {
            self.traffic.stirred.notify_one();
        }
    }

    /// Waits until a stream that is not open yet had better go elsewhere.
    pub async fn doubted(&self) {
        self.until(|it| it.quiet || it.condemned.is_some()).await;
    }

    pub fn shared(&self) -> &Arc<Shared> {
        &self.first.hold.shared
    }

    /// Offers the path to streams, and starts its task.
    fn launch(self: Arc<Self>) {
        let shared = self.shared().clone();
        shared.paths.send_modify(|paths| paths.push(self.clone()));
        let listing = Listing(self.clone());
        shared.spawn(async move { self.tend(listing).await });
    }
    async fn tend(&self, listing: Listing) {
        let shared = self.shared();
        let funding = futures::future::join_all(self.hops().map(|hop| fund::keep_up(self, hop)));
        tokio::select! {
            _ = funding => {}
            () = watch::run(self) => {}
            () = self.until(|it| it.condemned.is_some()) => {}
            () = self.drained() => {}
            () = shared.stopping.cancelled() => {}
        }
        let Condition { leaving, condemned, .. } = self.condition.borrow().clone();
        drop(listing);
        self.change(|it| it.leaving = true);
        let is_failed = matches!(condemned, Some(Departure::Failed(_)));
        let is_kept = condemned.is_none() && !leaving && !shared.releasing.load(Relaxed);
        if condemned.is_none() && !is_kept {
            futures::future::join_all(self.hops().map(fund::gather)).await;
        }
        // The second hop's last words go through the first, so it is closed first.
        for Hop { session, hold } in self.hops().rev() {
            shared.access.remove_carrier(hold.relay());
            if is_failed {
                session.tunnel().abort();
            } else if is_kept {
                session.tunnel().close().await;
            } else {
                session.release(Change::Notes).await;
            }
            hold.free();
        }
    }

    fn is_unfunded(&self) -> bool {
        self.hops().any(|hop| hop.session.tunnel().status().remaining.0 == 0)
    }

    async fn drained(&self) {
        self.until(|it| it.leaving).await;
        while self.traffic.streams.load(Relaxed) > 0 {
            self.traffic.emptied.notified().await;
        }
    }

    async fn until(&self, holds: impl FnMut(&Condition) -> bool) {
        self.condition.subscribe().wait_for(holds).await.ok();
    }

    /// Says whether anything changed, and wakes whoever waits for a path if so.
    fn change(&self, change: impl FnOnce(&mut Condition)) -> bool {
        let changed = self.condition.send_if_modified(|condition| {
            let before = condition.clone();
            change(condition);
            *condition != before
        });
        if changed {
            self.shared().paths.send_modify(|_| ());
        }
        changed
    }

    fn blame(&self, place: Place, why: &Departure) {
        self.hops().filter(|hop| hop.hold.place == place).for_each(|hop| hop.hold.blame(why));
    }
}

/// Takes a path off the client's list however its task ends. Each points at the other, so without
/// this neither would ever be freed.
struct Listing(Arc<Path>);

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.shared().paths.send_modify(|paths| paths.retain(|it| !Arc::ptr_eq(it, &self.0)));
    }
}

/// A path's choice of a relay. Other paths avoid the relay, so as not to fund it twice, but only
/// [`Hold::claim`] excludes them.
pub(crate) struct Hold {
    pub shared: Arc<Shared>,
    pub entry: Entry,
    pub place: Place,
    standing: f64,
    claimed: AtomicBool,
    freed: AtomicBool,
}

impl Hold {
    fn new(shared: &Arc<Shared>, roster: &Roster, entry: Entry, place: Place) -> Self {
        Self {
            shared: shared.clone(),
            standing: roster.standing(entry.contact.relay),
            entry,
            place,
            claimed: AtomicBool::new(false),
            freed: AtomicBool::new(false),
        }
    }

    /// Takes the sole right to attach channels at all of these relays, or at none. Claiming a path's
    /// hops one at a time would let two paths each take the relay that the other needs.
    fn claim(holds: &[&Self]) -> Result<(), ConnectError> {
        let relays: Vec<_> = holds.iter().map(|hold| hold.relay()).collect();
        if !holds[0].shared.access.roster.lock().attach(&relays) {
            return Err(ConnectError::NoRelay);
        }
        for hold in holds {
            hold.claimed.store(true, Relaxed);
        }
        Ok(())
    }

    fn unclaim(&self) {
        if self.claimed.swap(false, Relaxed) {
            self.shared.access.roster.lock().detach(self.relay());
        }
    }

    pub fn relay(&self) -> RelayId {
        self.entry.contact.relay
    }

    fn blame(&self, why: &Departure) {
        tracing::info!("leaving relay {:.8}: {why}", self.relay());
        self.shared.access.roster.lock().rest(self.relay(), self.place, why, Instant::now());
        self.shared.counts.departures.fetch_add(1, Relaxed);
        if why.may_have_moved() && !fund::usable(&self.shared.wallet, self.relay()).is_empty() {
            self.shared.relay_missed.notify_one();
        }
        self.shared.hooks.left.iter().for_each(|hook| hook(self.relay(), why));
    }

    /// Rests a relay that another has beaten to it. Whether it would have answered is not known yet.
    fn pass_over(&self) {
        let (mut roster, why) = (self.shared.access.roster.lock(), TunnelError::Silent.into());
        roster.rest(self.relay(), self.place, &why, Instant::now());
    }

    /// Not left to the drop, since an application may keep a dead stream, and so its path, for long.
    fn free(&self) {
        self.unclaim();
        if !self.freed.swap(true, Relaxed) && self.shared.access.roster.lock().free(self.relay()) {
            self.shared.access.remove_carrier(self.relay());
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.free();
    }
}
