//! Fetching from other validators. Nothing that comes back is believed until its caller has checked
//! it against a digest or a certificate.
//!
//! Files are [pulled](Peers::pull) in chunks, as fast as this validator's link allows.
//!
//! A liar can also answer, but slowly. So peers that lag far behind the quickest are asked last, and
//! a file that can be checked only as a whole is fetched in [turns](Attempts) of limited length.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollgate_protocol::ValidatorId;
use tollgate_transfer::{Clock, Link, Missed};

use crate::context::Context;
use crate::timers;
use crate::wire::message::{Fetch, PeerMessage};

/// A laggard takes this long for a chunk, and four times the quickest peer's time as well.
const LAG: Duration = Duration::from_millis(100);
const MAX_DOUBLINGS: u32 = 8;
/// 10 MiB in flight, which fills 1 Gbit/s at 80 ms.
pub const MAX_WINDOW: usize = 40;
/// A late chunk fills the link all the same, so it is waited for, beside the next peer's.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(15);
/// A download outlasts an outage of this long.
const SILENCE: Duration = timers::HOPELESS_AFTER;
const RETRY: Duration = Duration::from_millis(500);

pub struct Peers {
    context: Arc<Context>,
    asked: Mutex<Asked>,
    link: Link<ValidatorId>,
    /// What each peer's last chunk took.
    paces: Mutex<BTreeMap<ValidatorId, Duration>>,
    /// When each peer last sent a chunk that was pulled, within the last [`SILENCE`].
    suppliers: Mutex<BTreeMap<ValidatorId, Duration>>,
}

/// One peer after another gets a time in which to send a whole file. Whoever runs out of it goes to
/// the back, and the time is doubled, in case it is the link that is slow. Who is there to ask is
/// looked at afresh for each turn, or a liar that was the first to connect would get them all.
pub struct Attempts<'a> {
    peers: &'a Peers,
    tried: Vec<ValidatorId>,
    /// Those that ran out of time, and get another turn when nobody is left untried.
    again: VecDeque<ValidatorId>,
    length: Duration,
    doublings: u32,
    last: Option<Attempt>,
}

#[derive(Clone, Copy)]
pub struct Attempt {
    pub peer: ValidatorId,
    pub ends: Duration,
}

struct Asked {
    serial: u64,
    open: BTreeMap<(ValidatorId, u64), oneshot::Sender<Option<Vec<u8>>>>,
}

impl Peers {
    pub fn new(context: Arc<Context>) -> Self {
        // An answer to an earlier run's question must not pass for one to this run's.
        let serial = context.random() as u64;
        let asked = Mutex::new(Asked { serial, open: BTreeMap::new() });
        let link = Link::new(clock(&context), MAX_WINDOW, CHUNK_TIMEOUT);
        Self { context, asked, link, paces: Mutex::default(), suppliers: Mutex::default() }
    }

    /// Those that can be reached, starting from a random one so that no liar is always asked first.
    pub fn shuffled(&self) -> Vec<ValidatorId> {
        let mut peers = self.context.engine.status().reachable;
        peers.retain(|peer| *peer != self.context.me);
        let start = (self.context.random() as usize).checked_rem(peers.len());
        peers.rotate_left(start.unwrap_or(0));
        peers
    }

    /// Moves to the back those whose last chunk came far later than another's, or was no use.
    pub fn put_laggards_last(&self, peers: &mut [ValidatorId]) {
        let paces = self.paces.lock();
        let quickest = peers.iter().filter_map(|peer| paces.get(peer)).min().copied();
        let limit = quickest.map(|quickest| 4 * quickest + LAG);
        peers.sort_by_key(|peer| paces.get(peer).is_some_and(|pace| Some(*pace) > limit));
    }

    /// Attempts at a file that should take so long.
    pub fn attempts(&self, length: Duration) -> Attempts<'_> {
        let tried = Default::default();
        let again = Default::default();
        Attempts { peers: self, tried, again, length, doublings: 0, last: None }
    }

    /// A chunk of a file, unless the turn ends first.
    pub async fn ask_in(&self, attempt: Attempt, want: Fetch) -> Option<Vec<u8>> {
        let left = attempt.ends.saturating_sub(self.context.now());
        self.context.host.within(left, self.ask_chunk(attempt.peer, want)).await?
    }

    /// A chunk that passes `check`, from whichever peer is quickest. Silence does not end the attempt soon, since all
    /// that has come before it would be lost.
    pub async fn pull<T>(&self, want: Fetch, check: impl Fn(Vec<u8>) -> Option<T>) -> Option<T> {
        let context = &self.context;
        let refusers = Mutex::new(BTreeSet::new());
        let ask = |peer| {
            let (check, refusers) = (&check, &refusers);
            self.ask_for_as_long(peer, want.clone()).map(move |bytes| {
                let chunk = bytes.and_then(check);
                if chunk.is_some() {
                    self.suppliers.lock().insert(peer, context.now());
                } else {
                    refusers.lock().insert(peer);
                }
                chunk
            })
        };
        let mut silent_since = None;
        loop {
            let slot = self.link.slot().await;
            let refusals = match slot.pull(&self.shuffled(), ask).await {
                Ok(chunk) => return Some(chunk),
                Err(Missed { refusals }) => refusals,
            };
            // After a restore on one validator, all the others refuse, and that one may only be late.
            let is_gone = refusals > context.committee().max_faults()
                && self.recent_suppliers().is_subset(&refusers.lock());
            if is_gone || context.now() > *silent_since.get_or_insert(context.now()) + SILENCE {
                return None;
            }
            context.host.sleep(RETRY).await;
        }
    }

    fn recent_suppliers(&self) -> BTreeSet<ValidatorId> {
        let now = self.context.now();
        let mut suppliers = self.suppliers.lock();
        suppliers.retain(|_, supplied| now <= *supplied + SILENCE);
        suppliers.keys().copied().collect()
    }

    /// A window of its own, for a file that one peer must send whole. The caller limits that peer's turn.
    pub fn link_for_turn(&self, max_window: usize) -> Link<ValidatorId> {
        Link::new(clock(&self.context), max_window, SILENCE)
    }

    /// The first answer that passes `check`. Peers are asked one at a time from a random start, so
    /// many such calls are spread over all of them. One whose answer fails is then asked last.
    pub async fn ask_any<T>(&self, want: Fetch, check: impl Fn(Vec<u8>) -> Option<T>) -> Option<T> {
        let mut peers = self.shuffled();
        self.put_laggards_last(&mut peers);
        for peer in peers {
            match self.ask_chunk(peer, want.clone()).await.and_then(&check) {
                Some(checked) => return Some(checked),
                None => self.note_pace(peer, timers::PEER_ANSWER),
            }
        }
        None
    }

    /// A chunk of a file, by which the peer's pace is judged.
    async fn ask_chunk(&self, peer: ValidatorId, want: Fetch) -> Option<Vec<u8>> {
        let began = self.context.now();
        let chunk = self.ask(peer, want).await;
        self.note_pace(
            peer,
            if chunk.is_some() { self.context.now() - began } else { timers::PEER_ANSWER },
        );
        chunk
    }

    /// One peer's answer, unless it has none or is too slow.
    pub async fn ask(&self, peer: ValidatorId, want: Fetch) -> Option<Vec<u8>> {
        self.answer_of(peer, want).await?
    }

    /// The same, which tells a peer that is too slow from one that says that it has none.
    pub async fn answer_of(&self, peer: ValidatorId, want: Fetch) -> Option<Option<Vec<u8>>> {
        let answer = self.exchange(Duration::ZERO, peer, want);
        self.context.host.within(timers::PEER_ANSWER, answer).await
    }

    /// Like [`Self::ask`], for as long as the caller waits.
    pub async fn ask_for_as_long(&self, peer: ValidatorId, want: Fetch) -> Option<Vec<u8>> {
        self.exchange(Duration::ZERO, peer, want).await
    }

    /// Like [`Self::ask`], but the question may wait for so long to share a write.
    pub async fn ask_soon(
        &self,
        wait: Duration,
        peer: ValidatorId,
        want: Fetch,
    ) -> Option<Vec<u8>> {
        self.context.host.within(timers::PEER_ANSWER, self.exchange(wait, peer, want)).await?
    }

    async fn exchange(&self, wait: Duration, peer: ValidatorId, want: Fetch) -> Option<Vec<u8>> {
        let (sender, answer) = oneshot::channel();
        let serial = {
            let mut asked = self.asked.lock();
            asked.open.retain(|_, sender| !sender.is_closed());
            asked.serial = asked.serial.wrapping_add(1);
            let serial = asked.serial;
            asked.open.insert((peer, serial), sender);
            serial
        };
        self.context.engine.send_within(wait, &[peer], PeerMessage::Ask(serial, want).encode());
        answer.await.ok()?
    }

    pub fn answered(&self, peer: ValidatorId, serial: u64, answer: Option<Vec<u8>>) {
        if let Some(sender) = self.asked.lock().open.remove(&(peer, serial)) {
            sender.send(answer).ok();
        }
    }

    fn note_pace(&self, peer: ValidatorId, pace: Duration) {
        let mut paces = self.paces.lock();
        if paces.insert(peer, pace).is_none() {
            let reachable = self.shuffled();
            paces.retain(|peer, _| reachable.contains(peer));
        }
    }
}

fn clock(context: &Context) -> Clock {
    let [reads, sleeps] = [context.host.clone(), context.host.clone()];
    Clock::new(move || reads.uptime(), move |length| sleeps.sleep(length))
}

impl Iterator for Attempts<'_> {
    type Item = Attempt;

    /// The next turn, since the last has failed.
    fn next(&mut self) -> Option<Attempt> {
        let now = self.peers.context.now();
        if let Some(Attempt { peer, ends }) = self.last {
            self.peers.note_pace(peer, timers::PEER_ANSWER);
            if now >= ends && self.doublings < MAX_DOUBLINGS {
                self.doublings += 1;
                self.again.push_back(peer);
            }
        }
        let mut untried = self.peers.shuffled();
        untried.retain(|peer| !self.tried.contains(peer));
        self.peers.put_laggards_last(&mut untried);
        self.tried.extend(untried.first());
        let ends = now + self.length * (1 << self.doublings);
        self.last = untried
            .first()
            .copied()
            .or_else(|| self.again.pop_front())
            .map(|peer| Attempt { peer, ends });
        self.last
    }
}
