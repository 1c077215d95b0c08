//! A seat's stays: at each relay where the draw gave it a post, it lives as a user for some hours.
//!
//! A turn shows what a relay gives a stranger's first download. A resident keeps one address and one
//! line of channels through many epochs, comes and goes, and fetches what [`Habits`] say that a
//! heavy user does. Each epoch's reports give its pace, and nothing else: its channels are named only
//! when it has left, and its address rests until all the others have had their turn.

mod habits;
mod stay;
mod stopwatch;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::{Draw, Epoch, Pace, RelayId, RosterRelay};

pub use self::habits::Habits;
use self::stopwatch::Stopwatch;
use crate::ResidentConfig;
use crate::measurer::Local;
use crate::seat::Seat;

/// All of one seat's stays.
pub(crate) struct Residents {
    local: Arc<Local>,
    habits: Habits,
    /// Addresses that no stay has, the longest unused first.
    pool: Mutex<VecDeque<IpAddr>>,
    homes: Mutex<BTreeMap<RelayId, Arc<Home>>>,
    pub leaving: CancellationToken,
}

/// What a stay shares with its seat.
struct Home {
    /// As the newest roster has it.
    relay: Mutex<RosterRelay>,
    stopwatch: Mutex<Stopwatch>,
    over: CancellationToken,
    last: Epoch,
}

impl Residents {
    pub fn new(local: Arc<Local>, config: &ResidentConfig) -> Self {
        let mut pool = config.sources.clone();
        pool.shuffle(&mut rand::rng());
        let (homes, leaving) = Default::default();
        Self { local, habits: config.habits, pool: Mutex::new(pool.into()), homes, leaving }
    }

    /// Ends the stays whose time is up, and begins those that this draw gives the seat.
    pub fn handle_draw(self: &Arc<Self>, seat: &Arc<Seat>, draw: &Draw) {
        let (roster, params) = (draw.roster(), seat.uplink.network().params());
        let mut homes = self.homes.lock();
        homes.retain(|&id, home| {
            match roster.relay_place(id).filter(|_| roster.epoch <= home.last) {
                Some(place) => *home.relay.lock() = roster.relays[place],
                None => home.over.cancel(),
            }
            !home.over.is_cancelled()
        });
        for relay in draw.duties(seat.id).flat_map(|(group, _)| draw.members(group)) {
            let post = draw.recruits(params, relay).find(|post| post.seat == seat.id);
            let Some(post) = post.filter(|_| !homes.contains_key(&relay.id)) else { continue };
            let (stopwatch, over) = (Mutex::default(), self.leaving.child_token());
            let home =
                Arc::new(Home { relay: Mutex::new(*relay), stopwatch, over, last: post.last });
            homes.insert(relay.id, home.clone());
            seat.spawn(stay::run(seat.clone(), self.clone(), home, roster.epoch));
        }
    }

    /// What each stay has found since it was last asked, if that is enough to go by.
    pub fn paces(&self) -> Vec<Pace> {
        let pace = |home: &Arc<Home>| {
            let relay = *home.relay.lock();
            let bps = home.stopwatch.lock().take_pace(relay.expected, self.local.link)?;
            (!relay.newcomer).then_some(Pace { relay: relay.id, bps })
        };
        self.homes.lock().values().filter_map(pace).collect()
    }
}
