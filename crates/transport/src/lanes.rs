//! Keeps the lanes that a tunnel's [`LanePlan`] asks for, and notices when its flow halts or the client's
//! address has gone.
//!
//! It is part of every tunnel, so that a relay sees the same connections from a probe as from a user.

use std::net::IpAddr;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_protocol::{ByteCount, Contact, RelayId};
use tollgate_runtime::net;
use tollgate_session::lanes::{ExtraLane, LanePlan, Ways};
use tollgate_session::{Liveness, Target};

use crate::connection::{Leg, RelayConnection};
use crate::error::TunnelError;
use crate::jam::Jams;
use crate::link::{LaneId, Role};
use crate::tunnel::Tunnel;

/// How often a busy tunnel's lanes are looked at.
const PERIOD: Duration = Duration::from_millis(100);

/// What a tunnel's session says about the need for lanes.
pub(crate) struct Traffic {
    /// Its payload so far.
    pub total: ByteCount,
    pub is_silent: bool,
    pub is_overloaded: bool,
}

pub(crate) struct LaneKeeper {
    contact: Contact,
    source: Option<IpAddr>,
    way: Mutex<Way>,
}

/// How the tunnel's first lane runs.
#[derive(Clone)]
enum Way {
    /// From this address, if it is known.
    Direct(Option<IpAddr>),
    /// Through the first of these, if they are known.
    Through(Vec<Tunnel>),
}

impl Way {
    fn first_hops(&self) -> &[Tunnel] {
        if let Self::Through(hops) = self { hops } else { &[] }
    }

    fn has_hop(&self, relay: Option<RelayId>) -> bool {
        self.first_hops().iter().any(|hop| Some(hop.relay()) == relay)
    }

    fn has_overloaded_hop(&self) -> bool {
        self.first_hops().first().is_some_and(Tunnel::is_overloaded)
    }

    /// Whether this is a silent first hop, and not the session's own.
    fn is_other_hop_silent(&self, relay: Option<RelayId>) -> bool {
        let mut others = self.first_hops().iter().skip(1);
        others.any(|hop| Some(hop.relay()) == relay && hop.status().responsiveness.missed > 0)
    }

    fn has_frugal_hop(&self) -> bool {
        self.first_hops().first().is_some_and(|hop| hop.link().is_frugal())
    }
}

/// An extra lane, which has a number once it has shaken hands.
struct Kept {
    lane: ExtraLane,
    id: Option<LaneId>,
    since: Instant,
}

type Dials<'a> = FuturesUnordered<BoxFuture<'a, (ExtraLane, Result<Leg, TunnelError>)>>;

impl LaneKeeper {
    pub fn new(contact: &Contact, source: Option<IpAddr>, is_forwarded: bool) -> Self {
        let keeper =
            Self { contact: contact.clone(), source, way: Mutex::new(Way::Through(Vec::new())) };
        keeper.handle_first_lane(is_forwarded);
        keeper
    }

    /// The tunnel has a new first lane.
    pub fn handle_first_lane(&self, is_forwarded: bool) {
        let local = || self.source.or_else(|| net::local_ip_towards(self.contact.address).ok());
        let way = if is_forwarded { Way::Through(Vec::new()) } else { Way::Direct(local()) };
        drop(std::mem::replace(&mut *self.way.lock(), way));
    }

    pub fn set_first_hops(&self, hops: Vec<Tunnel>) {
        if let Way::Through(old) = &mut *self.way.lock() {
            *old = hops;
        }
    }

    /// Runs for ever. `changed` resolves when there may have been traffic.
    pub async fn run<Changed: Future>(
        &self,
        connection: &RelayConnection,
        traffic: impl Fn() -> Traffic,
        changed: impl Fn() -> Changed,
    ) {
        let mut plan = LanePlan::new(Instant::now());
        let mut jams = Jams::new(connection.link());
        let mut kept = Vec::<Kept>::new();
        let mut dials = Dials::new();
        // The extra lane that has become the first, if one has.
        let mut heir = None::<Kept>;
        loop {
            let Traffic { total, is_silent, is_overloaded } = traffic();
            let now = Instant::now();
            let link = connection.link();
            let way = self.way.lock().clone();
            let is_blocked = jams.clear(link, way.first_hops());
            let lanes = connection.link().lanes();
            let loss = lanes.iter().map(|(.., stats)| stats.loss).fold(0.0, f64::max);
            if way.has_frugal_hop() {
                connection.link().ask_frugality();
            }
            let is_overloaded = is_overloaded || way.has_overloaded_hop();
            plan.set_call(link.has_call());
            plan.handle_traffic(total, loss, now);
            if is_overloaded {
                plan.handle_overload(now);
            }
            if is_blocked {
                plan.handle_blocked(now);
            }
            // Their handshakes would only hold up the lane that is needed.
            if lanes.is_empty() || link.is_frugal() && lanes.len() > 1 && way.first_hops().len() < 2
            {
                dials.clear();
                kept.retain(|extra| extra.id.is_some());
            }
            // A handshake would only add to a queue that every lane meets.
            let is_troubled = is_silent
                || link.is_frugal()
                || lanes.iter().any(|(.., stats)| stats.stalled_since.is_some())
                || lanes.len() > 1 && lanes.iter().all(|(.., stats)| stats.is_congested);
            if let Way::Direct(Some(local)) = way
                && lanes.iter().any(|(.., stats)| stats.stalled_since.is_some())
                && net::has_lost_address(local)
            {
                lanes.iter().for_each(|&(id, ..)| connection.link().close_lane(id));
            } else if let Some(&(oldest, ..)) = lanes.first()
                && lanes.iter().all(|&(_, role, _)| role != Role::Main)
            {
                connection.link().set_role(oldest, Role::Main);
            }
            // The oldest main lane is the first, whoever made it.
            let first =
                connection.link().lanes().into_iter().find(|&(_, role, _)| role == Role::Main);
            let is_first = |extra: &Kept| first.is_some_and(|(id, ..)| extra.id == Some(id));
            heir = kept.extract_if(.., |extra| is_first(extra)).next().or(heir.filter(is_first));
            kept.retain(|extra| {
                let is_lost = extra.id.is_some_and(|id| connection.link().lane(id).is_none());
                if is_lost {
                    plan.handle_lost(now - extra.since, now);
                }
                !is_lost
            });
            // If some are too many, those that have stalled go.
            kept.sort_by_key(|extra| {
                extra
                    .id
                    .and_then(|id| connection.link().lane(id))
                    .is_none_or(|stats| stats.stalled_since.is_some())
            });
            // A first hop that has been dropped may keep the lane open and pass nothing.
            if kept.iter().any(|extra| extra.id.is_some() && way.has_hop(extra.lane.via))
                && let Some(Kept { id: Some(id), .. }) =
                    heir.take_if(|heir| !way.has_hop(heir.lane.via))
            {
                link.close_lane(id);
                // Its successor must be chosen before the plan closes any other lane.
                continue;
            }
            let first_via = heir.as_ref().and_then(|heir| heir.lane.via);
            let mut wanted = self.wanted(&plan, &way, first_via, connection);
            kept.retain(|extra| {
                match (wanted.iter().position(|&lane| lane == extra.lane), extra.id) {
                    (Some(at), _) => {
                        wanted.swap_remove(at);
                        true
                    }
                    (None, Some(id)) => {
                        connection.link().close_lane(id);
                        false
                    }
                    (None, None) => true,
                }
            });
            let may_dial = plan.may_dial(now) && (is_blocked || !is_troubled) && first.is_some();
            // The spare lanes still answer, so nothing else would find the bulk another way.
            let is_stranded = way.is_other_hop_silent(first_via) && plan.may_retry(now);
            let may_be_falling = is_blocked || jams.is_pausing(link.now());
            if matches!(way, Way::Direct(_)) {
                // Spare lanes do not queue for turns, or a dial that resumes the session would wait behind them.
                wanted.truncate(usize::from(connection.pacer.is_free(self.contact.address)));
            }
            for lane in wanted {
                if may_dial && (dials.is_empty() || !may_be_falling) || is_stranded && lane.is_main
                {
                    kept.push(Kept { lane, id: None, since: now });
                    dials.push(
                        self.dial(connection, way.clone(), lane)
                            .map(move |leg| (lane, leg))
                            .boxed(),
                    );
                }
            }
            drop(way);
            let pause = async {
                if !plan.is_busy() && !jams.is_watching() {
                    changed().await;
                }
                sleep(PERIOD).await;
            };
            let (lane, leg) = tokio::select! {
                biased;
                Some(dialled) = dials.next() => dialled,
                () = pause => continue,
            };
            let Some(at) = kept.iter().position(|extra| extra.id.is_none() && extra.lane == lane)
            else {
                continue;
            };
            // A session that has moved behind a first hop must not show its address again, nor the reverse.
            let is_current = matches!(*self.way.lock(), Way::Direct(_)) == lane.via.is_none();
            match leg.ok().filter(|_| is_current && !connection.link().is_broken()) {
                Some(leg) => {
                    let role = if lane.is_main { Role::Main } else { Role::Spare };
                    kept[at].id = Some(connection.add_lane(leg, role));
                }
                None => {
                    kept.swap_remove(at);
                    plan.handle_lost(Duration::ZERO, Instant::now());
                }
            }
        }
    }

    fn wanted(
        &self,
        plan: &LanePlan,
        way: &Way,
        first_via: Option<RelayId>,
        connection: &RelayConnection,
    ) -> Vec<ExtraLane> {
        match way {
            // Each connection to a relay behind NAT would need a hole of its own.
            Way::Direct(_) if self.contact.via.is_some() || connection.link().has_udp() => {
                plan.wanted(Ways::None)
            }
            Way::Direct(_) => plan.wanted(Ways::Direct),
            Way::Through(hops) => {
                let mut hops = Vec::from_iter(hops.iter().map(Tunnel::relay));
                hops.sort_by_key(|&hop| Some(hop) != first_via);
                plan.wanted(Ways::Through(&hops))
            }
        }
    }

    async fn dial(
        &self,
        connection: &RelayConnection,
        way: Way,
        lane: ExtraLane,
    ) -> Result<Leg, TunnelError> {
        let Way::Through(hops) = way else {
            return connection.dial_leg(&self.contact, self.source).await;
        };
        let first = hops
            .into_iter()
            .find(|hop| Some(hop.relay()) == lane.via)
            .ok_or(TunnelError::Closed)?;
        let target = Target::Relay(self.contact.clone());
        let opened = tokio::time::timeout(Liveness::DIAL_TIMEOUT, first.open_early(&target)).await;
        connection.new_leg(opened.map_err(|_| TunnelError::Silent)??, &self.contact).await
    }
}
