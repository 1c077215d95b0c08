//! Makes an [`Attacker`] of a member of a live run.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_checker::Recorder;
use tollgate_protocol::{Contact, ProberId};
use tollgate_uplink::Route;

use super::{AttackEvent, AttackTarget, Attacker, Victim, WithheldReceipts};
use crate::live::member::MemberContext;
use crate::live::{Observation, Setup, Testbed, Timetable, origin};
use crate::population::Member;
use crate::scenario::{Attack, Target};

impl Attacker {
    /// The member of this process, if it cheats. It can reach validators, and no relays.
    pub(super) async fn of_process(context: &MemberContext) -> Option<Self> {
        let reporter = context.clone();
        let tell =
            Arc::new(move |attack_event| reporter.observe(&Observation::AttackEvent(attack_event)));
        let timetable = context.timetable().await;
        let recorder = context.recorder.clone();
        Self::of(&context.setup, context.member, timetable, recorder, context.routes(), tell)
    }

    /// Acts out the scheme of a prober or validator, if it has one, beside its usual work.
    pub async fn run_alongside(context: MemberContext) {
        if let Some(attacker) = Self::of_process(&context).await {
            attacker.scheme(&WithheldReceipts::default()).await;
        }
    }

    /// A user, if it cheats. It knows every exit on its host.
    pub fn of_user(
        testbed: &Arc<Testbed>,
        user: usize,
        routes: Vec<Arc<dyn Route>>,
    ) -> Option<Self> {
        let reporter = testbed.clone();
        let guide = testbed.clone();
        let tell =
            Arc::new(move |attack_event| reporter.observe(Observation::AttackEvent(attack_event)));
        let member = Member::User(user);
        let recorder = testbed.recorder.clone();
        let attacker =
            Self::of(&testbed.setup, member, testbed.timetable(), recorder, routes, tell)?;
        let victims = move || {
            let is_exit = |contact: &Contact| {
                guide
                    .relays
                    .get(&contact.relay)
                    .is_some_and(|&index| guide.setup.all.relays[index].exit)
            };
            let victim = |contact: Contact| Victim {
                id: contact.relay,
                way: Some((contact, origin::address(rand::random()))),
            };
            guide.recommendable().into_iter().filter(is_exit).map(victim).collect()
        };
        Some(Self {
            victims: Arc::new(victims),
            demand_bps: testbed.setup.all.users[user].demand_bps,
            ..attacker
        })
    }

    fn of(
        setup: &Setup,
        member: Member,
        timetable: Timetable,
        recorder: Recorder,
        routes: Vec<Arc<dyn Route>>,
        tell: Arc<dyn Fn(AttackEvent) + Send + Sync>,
    ) -> Option<Self> {
        let Setup { scenario, all, .. } = setup;
        let place = all
            .traits(member)
            .adversary
            .filter(|&index| scenario.adversaries[index].kind.is_scripted());
        let place = place.or_else(|| ring_task(setup, member))?;
        let others = (0..scenario.size.relays).map(Member::Relay).filter(|&relay| relay != member);
        let victims: Vec<_> =
            others.map(|relay| Victim { id: setup.key(relay).id(), way: None }).collect();
        let adversary = scenario.adversaries[place].clone();
        Some(Self {
            member,
            accomplices: if adversary.target == Target::Ring { 1 } else { all.groups[place].len() },
            attack_target: AttackTarget::of(scenario, all, member, place, |relay| {
                setup.key(Member::Relay(relay))
            }),
            adversary,
            key: setup.key(member),
            until: scenario.epochs as f64,
            ring_probers: ring_probers(setup),
            source: None,
            network: setup.network.clone(),
            routes,
            victims: Arc::new(move || victims.clone()),
            clock: Arc::new(move || timetable.now()),
            demand_bps: 0.0,
            honest_receipts: scenario.size.users + 9 * scenario.size.relays,
            recorder,
            tell,
        })
    }
}

/// What the ring as a whole is to do falls to its members that have no scheme of their own, one each,
/// probers and relays first.
fn ring_task(setup: &Setup, member: Member) -> Option<usize> {
    let Setup { scenario, all, .. } = setup;
    let is_free = |candidate: &Member| {
        let own = all.traits(*candidate).adversary_in(scenario).map(|adversary| &adversary.kind);
        !matches!(candidate, Member::Validator(_)) && !own.is_some_and(Attack::is_scripted)
    };
    let turn =
        all.pool(Target::Ring).into_iter().filter(is_free).position(|other| other == member)?;
    let ring_tasks = scenario.adversaries.iter().enumerate();
    ring_tasks
        .filter(|(_, adversary)| adversary.target == Target::Ring && adversary.kind.is_scripted())
        .map(|(place, _)| place)
        .nth(turn)
}

pub(super) fn ring_probers(setup: &Setup) -> BTreeSet<ProberId> {
    let probers = setup.all.pool(Target::RingProbers).into_iter();
    probers.map(|prober| setup.key(prober).id()).collect()
}
