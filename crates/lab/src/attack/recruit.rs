//! Makes a [`Rogue`] of a member of a live run.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_checker::Recorder;
use tollgate_protocol::{Contact, SeatId};
use tollgate_uplink::Route;

use super::{Deed, Mark, Quarry, Rogue, Stash};
use crate::live::member::Part;
use crate::live::{Cast, Note, Stage, Timetable, origin};
use crate::population::Member;
use crate::scenario::{Attack, Target};

impl Rogue {
    /// The member of this process, if it cheats. It can reach validators, and no relays.
    pub(super) async fn of_part(part: &Part) -> Option<Self> {
        let teller = part.clone();
        let tell = Arc::new(move |deed| teller.note(&Note::Deed(deed)));
        let timetable = part.timetable().await;
        let recorder = part.recorder.clone();
        Self::of(&part.cast, part.member, timetable, recorder, part.routes(), tell)
    }

    /// Acts out the scheme of a seat or validator, if it has one, beside its usual work.
    pub async fn moonlight(part: Part) {
        if let Some(rogue) = Self::of_part(&part).await {
            rogue.scheme(&Stash::default()).await;
        }
    }

    /// A user, if it cheats. It knows every exit on its host.
    pub fn of_user(stage: &Arc<Stage>, user: usize, routes: Vec<Arc<dyn Route>>) -> Option<Self> {
        let teller = stage.clone();
        let guide = stage.clone();
        let tell = Arc::new(move |deed| teller.note(Note::Deed(deed)));
        let member = Member::User(user);
        let recorder = stage.recorder.clone();
        let rogue = Self::of(&stage.cast, member, stage.timetable(), recorder, routes, tell)?;
        let marks = move || {
            let is_exit = |it: &Contact| {
                guide.relays.get(&it.relay).is_some_and(|&it| guide.cast.all.relays[it].exit)
            };
            let mark = |it: Contact| Mark {
                id: it.relay,
                way: Some((it, origin::address(rand::random()))),
            };
            guide.recommendable().into_iter().filter(is_exit).map(mark).collect()
        };
        Some(Self {
            marks: Arc::new(marks),
            demand_bps: stage.cast.all.users[user].demand_bps,
            ..rogue
        })
    }

    fn of(
        cast: &Cast,
        member: Member,
        timetable: Timetable,
        recorder: Recorder,
        routes: Vec<Arc<dyn Route>>,
        tell: Arc<dyn Fn(Deed) + Send + Sync>,
    ) -> Option<Self> {
        let Cast { scenario, all, .. } = cast;
        let place =
            all.traits(member).adversary.filter(|&it| scenario.adversaries[it].kind.is_scheme());
        let place = place.or_else(|| errand(cast, member))?;
        let others = (0..scenario.size.relays).map(Member::Relay).filter(|&relay| relay != member);
        let marks: Vec<_> =
            others.map(|relay| Mark { id: cast.key(relay).id(), way: None }).collect();
        let adversary = scenario.adversaries[place].clone();
        Some(Self {
            member,
            accomplices: if adversary.target == Target::Ring { 1 } else { all.groups[place].len() },
            quarry: Quarry::of(scenario, all, member, place, |relay| {
                cast.key(Member::Relay(relay))
            }),
            adversary,
            key: cast.key(member),
            until: scenario.epochs as f64,
            ring_seats: ring_seats(cast),
            source: None,
            network: cast.network.clone(),
            routes,
            marks: Arc::new(move || marks.clone()),
            clock: Arc::new(move || timetable.now()),
            demand_bps: 0.0,
            honest_receipts: scenario.size.users + 9 * scenario.size.relays,
            recorder,
            tell,
        })
    }
}

/// What the ring as a whole is to do falls to its members that have no scheme of their own, one each,
/// seats and relays first.
fn errand(cast: &Cast, member: Member) -> Option<usize> {
    let Cast { scenario, all, .. } = cast;
    let is_free = |it: &Member| {
        let own = all.traits(*it).adversary_in(scenario).map(|it| &it.kind);
        !matches!(it, Member::Validator(_)) && !own.is_some_and(Attack::is_scheme)
    };
    let turn = all.pool(Target::Ring).into_iter().filter(is_free).position(|it| it == member)?;
    let errands = scenario.adversaries.iter().enumerate();
    errands
        .filter(|(_, it)| it.target == Target::Ring && it.kind.is_scheme())
        .map(|(place, _)| place)
        .nth(turn)
}

pub(super) fn ring_seats(cast: &Cast) -> BTreeSet<SeatId> {
    let seats = cast.all.pool(Target::RingProbers).into_iter();
    seats.map(|seat| cast.key(seat).id()).collect()
}
