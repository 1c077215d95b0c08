//! Fits a real relay out to cheat, or an honest one only to be watched.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_protocol::{Rate, SecretKey};
use tollgate_relay::{Config, Internet, Relay, RelayHooks};
use tollgate_uplink::{Route, Uplink};

use super::classifier::Classifier;
use super::exit::{Exit, Shared, State};
use super::shared_link::{self, Baton, FalseTag};
use super::{Deed, Posture, Ring, Rogue, Sight, Stash, identity_cycling, life};
use crate::live::member::Part;
use crate::live::{Note, Timetable};
use crate::scenario::{Attack, Form};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const REPORT_EVERY: Duration = Duration::from_secs(3);

/// What a relay's process adds to the relay.
pub struct Operator {
    part: Part,
    shared: Arc<Shared>,
    stash: Arc<Stash>,
    score_mbps: Arc<Mutex<Option<f64>>>,
}

impl Operator {
    /// The operator of the relay in this place.
    pub async fn new(part: &Part, relay: usize) -> anyhow::Result<Self> {
        let timetable = part.timetable().await;
        let ring = Ring::under(&part.cast.memory())?;
        let posture = posture(part, relay, timetable, None);
        let link_bps = part.cast.all.relays[relay].up_mbps * 1e6;
        let state = Mutex::new(State::new(posture));
        let shared = Arc::new(Shared { relay, link_bps, timetable, ring, state });
        Ok(Self { part: part.clone(), shared, stash: Arc::default(), score_mbps: Arc::default() })
    }

    /// Starts the relay under its present key, from what an honest one would be started with.
    pub async fn start(
        &self,
        mut config: Config,
        mut routes: Vec<Arc<dyn Route>>,
        mut hooks: RelayHooks,
    ) -> anyhow::Result<Relay> {
        let cast = &self.part.cast;
        let relay = self.shared.relay;
        let life = self.life();
        let key: SecretKey = cast.later_key(self.part.member, life);
        let honest = hooks.dial.take().unwrap_or_else(|| Arc::new(Internet::new(&config)));
        hooks.dial = Some(Arc::new(Exit { honest, shared: self.shared.clone() }));
        if let Some(adversary) = self.part.adversary() {
            config.drain_seconds = 1;
            config.claim_mbps = self.shared.state.lock().posture.claim_mbps;
            let score_mbps = self.score_mbps.clone();
            hooks.on_paid = Some(Arc::new(move |paid| {
                *score_mbps.lock() =
                    paid.payout.and_then(|row| row.capacity_bps).map(|score| score.0 as f64 / 1e6);
            }));
            let wrap = |route| match adversary.kind {
                Attack::Replay | Attack::Hoard { .. } => self.stash.watch(route),
                Attack::SharedLink { .. } if shared_link::hides(&cast.all, relay) => {
                    Arc::new(FalseTag { network: cast.network.id(), key: key.clone(), route })
                }
                _ => route,
            };
            routes = routes.into_iter().map(wrap).collect();
        }
        if life > 0 {
            config.data = config.data.join(format!("life-{life}"));
            identity_cycling::rejoin(&self.part, life).await;
        }
        let uplink = Uplink::new(cast.network.clone(), routes);
        Ok(tollgate_relay::start_with(config, key, uplink, hooks)?)
    }

    /// Does all that the relay's adversary does. It ends when it is time for a new key.
    pub async fn act(&self, relay: &Relay) {
        let for_good = async {
            tokio::join!(self.report(), self.learn(), self.take_turns(), async {
                if let Some(rogue) = Rogue::of_part(&self.part).await {
                    rogue.scheme(&self.stash).await;
                }
            })
        };
        tokio::select! {
            () = self.steer(relay) => {}
            _ = for_good => {}
        }
    }

    fn life(&self) -> u64 {
        self.part.adversary().map_or(0, |it| life(it, self.shared.timetable.now()))
    }

    async fn steer(&self, relay: &Relay) {
        let Shared { relay: index, link_bps, timetable, state, .. } = &*self.shared;
        let born = self.life();
        while self.life() == born {
            let posture = posture(&self.part, *index, *timetable, *self.score_mbps.lock());
            let before = std::mem::replace(&mut state.lock().posture, posture);
            let claim = Rate((posture.claim_mbps * 1e6) as u64);
            if before.claim_mbps != posture.claim_mbps {
                relay.set_claim(claim);
            }
            if before != posture {
                let slowed = Rate((posture.probe_pace.max(0.01) * link_bps) as u64);
                relay.set_limit(if posture.probe_pace < 1.0 { slowed.min(claim) } else { claim });
            }
            if self.is(|it| matches!(it, Attack::BaitAndSwitch { .. })) {
                self.offered(LOOK_EVERY.as_secs_f64(), posture.offered());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Passes on what the exit has seen, and how fast honest users were really served.
    async fn report(&self) {
        let Shared { relay, timetable, ring, state, .. } = &*self.shared;
        let mut page = 0;
        loop {
            let epoch_ends = timetable.until(timetable.now().floor() + 1.0);
            let epoch = timetable.now() as usize;
            tokio::time::sleep(REPORT_EVERY.min(epoch_ends + Duration::from_millis(2))).await;
            let (glimpses, (bytes, span)) = {
                let mut state = state.lock();
                if std::mem::replace(&mut page, epoch) != epoch {
                    state.turn_page(Duration::from_secs_f64(4.0 * timetable.epoch_s));
                }
                (std::mem::take(&mut state.glimpses), std::mem::take(&mut state.served))
            };
            if span > 0.0 && self.is(|it| matches!(it, Attack::FavorProbes { .. })) {
                self.tell(Deed::Offered { relay: *relay, epoch, span, share: bytes / span });
            }
            if !glimpses.is_empty() {
                if !self.part.cast.all.relays[*relay].traits.honest() {
                    ring.share(*relay, &glimpses).ok();
                }
                self.tell(Deed::Saw(glimpses));
            }
        }
    }

    /// Retrains at the start of each epoch, on all that the ring saw before it.
    async fn learn(&self) {
        let Some(Attack::FavorProbes { signals, .. }) = self.part.adversary().map(|it| &it.kind)
        else {
            return;
        };
        let Shared { timetable, state, .. } = &*self.shared;
        loop {
            let epoch = timetable.now().floor();
            let ring = self.shared.ring.clone();
            let signals = signals.clone();
            let train = move || Classifier::train(&ring.glimpses(epoch).ok()?, &signals, |_| true);
            let trained = tokio::task::spawn_blocking(train).await.ok().flatten();
            state.lock().classifier = trained.map(Arc::new);
            timetable.reach(epoch + 1.01).await;
        }
    }

    async fn take_turns(&self) -> Option<()> {
        let adversary =
            self.part.adversary().filter(|it| matches!(it.kind, Attack::SharedLink { .. }))?;
        let Shared { relay, timetable, ring, state, .. } = &*self.shared;
        if !shared_link::is_measured_together(&self.part.cast.all, *relay) {
            return None;
        }
        timetable.reach(adversary.from).await;
        state.lock().baton =
            Some(Baton::new(ring.baton(self.part.cast.all.relays[*relay].link).ok()?));
        let pays = || shared_link::pays(&self.part.cast.all, *relay, *self.score_mbps.lock());
        while pays() {
            tokio::time::sleep(Baton::TICK).await;
            state.lock().baton.as_mut()?.tick(std::time::Instant::now());
        }
        state.lock().baton.take().map(drop)
    }

    fn is(&self, kind: impl FnOnce(&Attack) -> bool) -> bool {
        self.part.adversary().is_some_and(|adversary| kind(&adversary.kind))
    }

    fn offered(&self, span: f64, share: f64) {
        let relay = self.shared.relay;
        let epoch = self.shared.timetable.now() as usize;
        self.tell(Deed::Offered { relay, epoch, span, share });
    }

    fn tell(&self, deed: Deed) {
        self.part.note(&Note::Deed(deed));
    }
}

fn posture(part: &Part, relay: usize, timetable: Timetable, score_mbps: Option<f64>) -> Posture {
    let relay = &part.cast.all.relays[relay];
    let link_mbps = relay.up_mbps;
    let claim_mbps = relay.claim_mbps;
    let sight =
        Sight { form: Form::Live, epoch: timetable.now(), link_mbps, claim_mbps, score_mbps };
    Posture::of(part.adversary(), sight)
}
