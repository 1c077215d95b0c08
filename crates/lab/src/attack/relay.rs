//! Fits a real relay out to cheat, or an honest one only to be watched.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_protocol::census::Timing;
use tollgate_protocol::{Rate, SecretKey};
use tollgate_relay::{Config, Internet, Relay, RelayHooks};
use tollgate_uplink::{Route, Uplink};

use super::census::CensusPlayer;
use super::classifier::Classifier;
use super::exit::{Exit, ExitContext, State};
use super::shared_link::{self, FalseTag, Sharing};
use super::turns::Turns;
use super::{
    AttackEvent, Attacker, RelayView, Ring, Strategy, WithheldReceipts, draws, identity_cycling,
    life,
};
use crate::libc_shim::true_time;
use crate::live::member::MemberContext;
use crate::live::{Observation, Timetable};
use crate::scenario::{Attack, Form};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Only so many relays tell the lab what they see of flows. That is ample for a classifier, and
/// every relay of 40,000 would bring gigabytes.
const SAMPLED_RELAYS: usize = 2_000;
const REPORT_EVERY: Duration = Duration::from_secs(3);

/// What a relay's process adds to the relay.
pub struct Operator {
    context: MemberContext,
    shared: Arc<ExitContext>,
    withheld: Arc<WithheldReceipts>,
    score_mbps: Arc<Mutex<Option<f64>>>,
}

impl Operator {
    /// The operator of the relay in this place.
    pub async fn new(context: &MemberContext, relay: usize) -> anyhow::Result<Self> {
        let timetable = context.timetable().await;
        let ring = Ring::under(&context.setup.memory())?;
        let strategy = strategy(context, relay, timetable, None);
        let link_bps = context.setup.all.relays[relay].up_mbps * 1e6;
        let state = Mutex::new(State::new(strategy));
        let first_measured_epoch = shared_link::first_measured_epoch(&context.setup.all, relay);
        let shared =
            Arc::new(ExitContext { relay, link_bps, timetable, ring, first_measured_epoch, state });
        Ok(Self {
            context: context.clone(),
            shared,
            withheld: Arc::default(),
            score_mbps: Arc::default(),
        })
    }

    /// Starts the relay under its present key, from what an honest one would be started with.
    pub async fn start(
        &self,
        mut config: Config,
        mut routes: Vec<Arc<dyn Route>>,
        mut hooks: RelayHooks,
    ) -> anyhow::Result<Relay> {
        let setup = &self.context.setup;
        let relay = self.shared.relay;
        let life = self.life();
        let key: SecretKey = setup.later_key(self.context.member, life);
        let uplink = Uplink::new(setup.network.clone(), Vec::new());
        let honest = hooks.dial.take().unwrap_or_else(|| Arc::new(Internet::new(&config, &uplink)));
        hooks.dial = Some(Arc::new(Exit { honest, shared: self.shared.clone() }));
        if let Some(adversary) = self.context.adversary() {
            config.drain_seconds = 1;
            config.claim_mbps = self.shared.state.lock().strategy.claim_mbps;
            let score_mbps = self.score_mbps.clone();
            let shared = self.shared.clone();
            let context = self.context.clone();
            hooks.on_paid = Some(Arc::new(move |paid| {
                if let Some((sharing, row)) =
                    shared.state.lock().sharing.as_mut().zip(paid.payout.as_ref())
                {
                    sharing.pays &= shared_link::pays(&context.setup.all, relay, row);
                }
                *score_mbps.lock() =
                    paid.payout.and_then(|row| row.capacity_bps).map(|score| score.0 as f64 / 1e6);
            }));
            if matches!(adversary.kind, Attack::SharedLink { .. })
                && let Some(timing) = Timing::of(setup.network.params())
            {
                let player = CensusPlayer::new(setup, relay, key.id());
                let draw = draws::follow(self.context.uplink());
                let shared = self.shared.clone();
                hooks.census = Some(Arc::new(move |plan| {
                    if let Some((sharing, draw)) =
                        shared.state.lock().sharing.as_ref().zip(draw.borrow().as_ref())
                    {
                        player.play(draw, plan);
                        sharing.turns.clear_until(true_time().plus_ms(timing.window_ms())).ok();
                    }
                }));
            }
            let wrap = |route| match adversary.kind {
                Attack::Replay | Attack::Hoard { .. } => self.withheld.watch(route),
                Attack::SharedLink { .. } if shared_link::hides(&setup.all, relay) => {
                    Arc::new(FalseTag { network: setup.network.id(), key: key.clone(), route })
                }
                _ => route,
            };
            routes = routes.into_iter().map(wrap).collect();
        }
        if life > 0 {
            config.data = config.data.join(format!("life-{life}"));
            identity_cycling::rejoin(&self.context, life).await;
        }
        uplink.set_routes(routes);
        Ok(tollgate_relay::start_with(config, key, uplink, hooks)?)
    }

    /// Does all that the relay's adversary does. It ends when it is time for a new key.
    pub async fn act(&self, relay: &Relay) {
        let for_good = async {
            tokio::join!(
                self.report(),
                self.learn(),
                self.take_turns(relay),
                self.answer_calls(relay),
                async {
                    if let Some(attacker) = Attacker::of_process(&self.context).await {
                        attacker.scheme(&self.withheld).await;
                    }
                }
            )
        };
        tokio::select! {
            () = self.steer(relay) => {}
            _ = for_good => {}
        }
    }

    fn life(&self) -> u64 {
        self.context.adversary().map_or(0, |adversary| life(adversary, self.shared.timetable.now()))
    }

    async fn steer(&self, relay: &Relay) {
        let ExitContext { relay: index, link_bps, timetable, state, .. } = &*self.shared;
        if self.context.adversary().is_none() {
            // Thousands of honest relays need not wake for this.
            return std::future::pending().await;
        }
        let born = self.life();
        while self.life() == born {
            let strategy = strategy(&self.context, *index, *timetable, *self.score_mbps.lock());
            let before = std::mem::replace(&mut state.lock().strategy, strategy);
            let claim = Rate((strategy.claim_mbps * 1e6) as u64);
            if before.claim_mbps != strategy.claim_mbps {
                relay.set_claim(claim);
            }
            if before != strategy {
                let slowed = Rate((strategy.probe_pace.max(0.01) * link_bps) as u64);
                relay.set_limit(if strategy.probe_pace < 1.0 { slowed.min(claim) } else { claim });
            }
            if self.is(|kind| matches!(kind, Attack::BaitAndSwitch { .. })) {
                self.offered(LOOK_EVERY.as_secs_f64(), strategy.offered());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Passes on what the exit has seen, and how fast honest users were really served.
    async fn report(&self) {
        let ExitContext { relay, timetable, ring, state, .. } = &*self.shared;
        let mut page = 0;
        loop {
            let epoch_ends = timetable.until(timetable.now().floor() + 1.0);
            let epoch = timetable.now() as usize;
            tokio::time::sleep(REPORT_EVERY.min(epoch_ends + Duration::from_millis(2))).await;
            let (flow_samples, (bytes, span)) = {
                let mut state = state.lock();
                if std::mem::replace(&mut page, epoch) != epoch {
                    state.turn_page(Duration::from_secs_f64(4.0 * timetable.epoch_s));
                }
                (std::mem::take(&mut state.flow_samples), std::mem::take(&mut state.served))
            };
            if span > 0.0 && self.is(|kind| matches!(kind, Attack::FavorProbes { .. })) {
                self.tell(AttackEvent::Offered { relay: *relay, epoch, span, share: bytes / span });
            }
            if !flow_samples.is_empty() {
                if !self.context.setup.all.relays[*relay].traits.honest() {
                    ring.share(*relay, &flow_samples).ok();
                }
                if *relay < SAMPLED_RELAYS {
                    self.tell(AttackEvent::Saw(flow_samples));
                }
            }
        }
    }

    /// Retrains at the start of each epoch, on all that the ring saw before it.
    async fn learn(&self) {
        let Some(Attack::FavorProbes { signals, .. }) =
            self.context.adversary().map(|adversary| &adversary.kind)
        else {
            return;
        };
        let ExitContext { timetable, state, .. } = &*self.shared;
        loop {
            let epoch = timetable.now().floor();
            let ring = self.shared.ring.clone();
            let signals = signals.clone();
            let train =
                move || Classifier::train(&ring.flow_samples(epoch).ok()?, &signals, |_| true);
            let trained = tokio::task::spawn_blocking(train).await.ok().flatten();
            state.lock().classifier = trained.map(Arc::new);
            timetable.reach(epoch + 1.01).await;
        }
    }

    async fn take_turns(&self, running: &Relay) -> Option<()> {
        let adversary = self
            .context
            .adversary()
            .filter(|adversary| matches!(adversary.kind, Attack::SharedLink { .. }))?;
        let ExitContext { relay, timetable, ring, state, .. } = &*self.shared;
        let all = &self.context.setup.all;
        timetable.reach(adversary.from).await;
        let turns = Turns(ring.link_lease(all.relays[*relay].link).ok()?);
        running.set_limit(Rate(self.shared.link_bps as u64));
        let is_apart = !shared_link::is_measured_together(all, *relay);
        state.lock().sharing = Some(Sharing { turns, is_apart, pays: true });
        Some(())
    }

    async fn answer_calls(&self, running: &Relay) {
        let link = &self.context.setup.all.relays[self.shared.relay];
        if link.on_call_mbps.is_some() {
            super::link_on_call::switch(running, link, &self.shared).await;
        }
    }

    fn is(&self, kind: impl FnOnce(&Attack) -> bool) -> bool {
        self.context.adversary().is_some_and(|adversary| kind(&adversary.kind))
    }

    fn offered(&self, span: f64, share: f64) {
        let relay = self.shared.relay;
        let epoch = self.shared.timetable.now() as usize;
        self.tell(AttackEvent::Offered { relay, epoch, span, share });
    }

    fn tell(&self, attack_event: AttackEvent) {
        self.context.observe(&Observation::AttackEvent(attack_event));
    }
}

fn strategy(
    context: &MemberContext,
    relay: usize,
    timetable: Timetable,
    score_mbps: Option<f64>,
) -> Strategy {
    let relay = &context.setup.all.relays[relay];
    let link_mbps = relay.up_mbps;
    let claim_mbps = relay.claim_mbps;
    let view =
        RelayView { form: Form::Live, epoch: timetable.now(), link_mbps, claim_mbps, score_mbps };
    Strategy::of(context.adversary(), view)
}
