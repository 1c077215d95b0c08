//! When a scenario keeps relays from a quorum, and so what `catch_up_epochs` is counted from.
//!
//! Every fault that stops nodes or cuts links has a healing. A relay has caught up once it holds a
//! payout that covers its backlog: all that it had been given by the healing if the fault had
//! kept it from a quorum, and otherwise all of the epochs that had ended by then. Faults overlap,
//! so time in which *another* one still keeps that relay from a quorum is not counted. That fault's
//! own healing answers for it. The same goes for a validator's `node_rejoin_epochs`.

use std::collections::{HashMap, HashSet};

use crate::population::{Member, Population, headcount};
use crate::scenario::{Event, EventKind, Party, Scenario};

/// A scenario's faults, as they bear on settlement. Times are in epochs.
pub struct Outages<'a> {
    scenario: &'a Scenario,
    all: &'a Population,
    faults: Vec<Fault<'a>>,
}

/// The end of one fault.
pub struct Healing<'a> {
    /// The fault.
    pub event: &'a Event,
    /// When its last victim is back.
    pub at: f64,
    /// Whether it is of a kind that holds receipts up, rather than one that stops a relay.
    blocks: bool,
}

struct Fault<'a> {
    event: &'a Event,
    from: f64,
    until: f64,
    effect: Effect,
}

enum Effect {
    Down(HashSet<Member>),
    Unsettled(HashSet<Member>),
    Parted(HashMap<Member, usize>),
}

impl<'a> Outages<'a> {
    /// Works them out beforehand. Any validator stands in for the leader.
    pub fn of(scenario: &'a Scenario, all: &'a Population) -> Self {
        let epoch_s = scenario.size.epoch_s;
        let settles = |member: &Member| matches!(member, Member::Validator(_) | Member::Relay(_));
        let fault = |(place, event): (usize, &'a Event)| {
            let victims = || all.victims(scenario, place).into_iter().filter(settles).collect();
            let effect = match &event.kind {
                EventKind::Partition { sides, .. } => {
                    let mut sides = deal(scenario, all, place, sides, None);
                    sides.retain(|member, _| settles(member));
                    Effect::Parted(sides)
                }
                EventKind::DisconnectFromSettlement => Effect::Unsettled(victims()),
                kind if kind.interrupts() => Effect::Down(victims()),
                _ => return None,
            };
            let until = event.undone(epoch_s) + event.kind.linger_s() / epoch_s;
            Some(Fault { event, from: event.starts(epoch_s), until, effect })
        };
        Self {
            scenario,
            all,
            faults: scenario.events.iter().enumerate().filter_map(fault).collect(),
        }
    }

    /// Those that come before the quiet epoch is over.
    pub fn healings(&self) -> impl Iterator<Item = Healing<'a>> {
        let in_time = |fault: &&Fault| fault.until < self.scenario.epochs as f64 + 1.0;
        self.faults.iter().filter(in_time).map(|&Fault { event, until, .. }| {
            let halted = self.with_a_quorum(&self.in_force(until)).is_empty();
            Healing { event, at: until, blocks: halted || event.kind.cuts_settlement() }
        })
    }

    /// Whether a fault had kept this relay's receipts from being saved, so that all that it was
    /// given until the healing are backlog.
    pub fn had_blocked(&self, relay: usize, healing: &Healing) -> bool {
        healing.blocks && !self.can_settle(relay, &self.in_force(healing.at))
    }

    /// How long a relay took to catch up, if it held the payout that much after a healing.
    pub fn catch_up(&self, relay: usize, healing: &Healing, waited: f64) -> f64 {
        let traits = &self.all.relays[relay];
        let away = traits
            .departure
            .iter()
            .flat_map(|departure| [Some(departure.at), departure.returns])
            .flatten();
        self.time_while(healing.at, waited, away, |faults, at| {
            traits.present_at(at) && self.can_settle(relay, faults)
        })
    }

    /// How long a node took to rejoin, if it answered that much after it was started. Only a
    /// validator has to hear from a quorum first.
    pub fn rejoin(&self, member: Member, started: f64, waited: f64) -> f64 {
        self.time_while(started, waited, [], |faults, _| {
            // It may be standing in for a leader that is down, so only its links are looked at.
            let cuts = faults.iter().copied().filter(|effect| !matches!(effect, Effect::Down(_)));
            let cuts: Vec<_> = cuts.collect();
            !matches!(member, Member::Validator(_))
                || self
                    .with_a_quorum(faults)
                    .into_iter()
                    .any(|validator| linked(&cuts, member, validator))
        })
    }

    /// The part of a span for which something holds that changes only with faults, or at `edges`.
    fn time_while(
        &self,
        from: f64,
        length: f64,
        edges: impl IntoIterator<Item = f64>,
        holds: impl Fn(&[&Effect], f64) -> bool,
    ) -> f64 {
        let until = from + length.max(0.0);
        let edges = self.faults.iter().flat_map(|fault| [fault.from, fault.until]).chain(edges);
        let mut edges: Vec<_> =
            edges.chain([from, until]).map(|edge| edge.clamp(from, until)).collect();
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        let counts = |span: &&[f64]| {
            let middle = span[0].midpoint(span[1]);
            holds(&self.in_force(middle), middle)
        };
        edges.windows(2).filter(counts).fold(0.0, |sum, span| sum + span[1] - span[0])
    }

    fn can_settle(&self, relay: usize, faults: &[&Effect]) -> bool {
        self.with_a_quorum(faults)
            .into_iter()
            .any(|validator| linked(faults, Member::Relay(relay), validator))
    }

    /// The validators that can reach a quorum, themselves included.
    fn with_a_quorum(&self, faults: &[&Effect]) -> Vec<Member> {
        let count = self.scenario.size.settlement_nodes;
        let quorum = count - count.saturating_sub(1) / 3;
        let all = || (0..count).map(Member::Validator);
        all()
            .filter(|&one| all().filter(|&other| linked(faults, one, other)).count() >= quorum)
            .collect()
    }

    fn in_force(&self, at: f64) -> Vec<&Effect> {
        let holds = |fault: &&Fault| (fault.from..=fault.until).contains(&at);
        self.faults.iter().filter(holds).map(|fault| &fault.effect).collect()
    }
}

impl Healing<'_> {
    /// The longest of the relays' catch-ups. It is printed, since the report has only a run's worst.
    pub fn slowest(&self, catch_ups: impl Iterator<Item = f64>) -> Option<f64> {
        let name = &self.event.name;
        let at = self.at;
        let say = |slowest: &f64| eprintln!("{at:6.2}  {name} healed; caught up in {slowest:.2}");
        catch_ups.reduce(f64::max).inspect(say)
    }
}

/// Who is on which side of the partition in this place. A target says more than a region, and a
/// region more than `rest`. Where the leader is not known, the seed picks a validator.
pub fn deal(
    scenario: &Scenario,
    all: &Population,
    place: usize,
    sides: &[Vec<Party>],
    leader: Option<Member>,
) -> HashMap<Member, usize> {
    let parties = sides.iter().enumerate();
    let mut parties: Vec<_> = parties
        .flat_map(|(side, parties)| parties.iter().map(move |party| (side, party)))
        .collect();
    parties.sort_by_key(|(_, party)| match party {
        Party::Target(target) => u8::from(!target.is_leader()),
        Party::Region(name) => 2 + u8::from(name == Party::REST),
    });
    let mut dealt = HashMap::new();
    for (side, party) in parties {
        let members = match (party, leader) {
            (Party::Target(target), Some(leader)) if target.is_leader() => vec![leader],
            (&Party::Target(target), _) => {
                let mut pool = all.choose(scenario, place, target, Some(1.0));
                let share = scenario.events[place].share.filter(|_| !target.is_leader());
                let count = headcount(target, share, pool.len());
                pool.retain(|member| !dealt.contains_key(member));
                pool.into_iter().take(count).collect()
            }
            (Party::Region(name), _) => {
                let region = scenario.network.regions.iter().position(|known| known == name);
                let lives_there =
                    |&member: &Member| region.is_none_or(|at| all.traits(member).region == at);
                all.members().filter(lives_there).collect()
            }
        };
        for member in members {
            dealt.entry(member).or_insert(side);
        }
    }
    dealt
}

/// Whether two members can exchange a request and its answer.
fn linked(faults: &[&Effect], one: Member, other: Member) -> bool {
    !faults.iter().any(|effect| match effect {
        Effect::Down(who) => who.contains(&one) || who.contains(&other),
        Effect::Unsettled(who) => one != other && (who.contains(&one) || who.contains(&other)),
        Effect::Parted(sides) => {
            sides.get(&one).zip(sides.get(&other)).is_some_and(|(a, b)| a != b)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::live;

    /// For each healing, whether it had blocked settlement, and the catch-up in tenths of an epoch
    /// of the first relay, were it paid at this time.
    fn catch_ups(events: &[&str], paid: f64) -> Vec<(bool, f64)> {
        let events: String = events.iter().map(|event| format!("[[events]]\n{event}\n")).collect();
        let scenario = live(&format!(
            "settlement_nodes = 4\n[network]\nregions = ['a', 'b']\n{}",
            events.replace("; ", "\n")
        ));
        let all = Population::of(&scenario);
        let outages = Outages::of(&scenario, &all);
        let tenths =
            |healing: &Healing| (10.0 * outages.catch_up(0, healing, paid - healing.at)).round();
        outages
            .healings()
            .map(|healing| (outages.had_blocked(0, &healing), tenths(&healing)))
            .collect()
    }

    const RESTART: &str = "kind = 'kill'; at = 1.5; target = 'users'";

    #[test]
    fn a_fault_that_heals_inside_a_partition_is_not_charged_for_the_partition() {
        let split = "kind = 'partition'; at = 1; for_epochs = 2; sides = ['a', 'b']";
        assert_eq!(catch_ups(&[split, RESTART], 3.3), [(true, 3.0), (true, 3.0)]);
    }

    #[test]
    fn a_partition_that_leaves_a_relay_its_quorum_excuses_nothing() {
        let split = "kind = 'partition'; at = 1; for_epochs = 2; sides = ['settlement:busiest']";
        assert_eq!(catch_ups(&[split, RESTART], 3.3), [(false, 3.0), (false, 18.0)]);
    }

    #[test]
    fn a_validator_restarted_without_a_quorum_is_timed_from_the_healing_and_a_relay_is_not() {
        let scenario = live(
            "settlement_nodes = 4\n[network]\nregions = ['a', 'b']
             [[events]]\nkind = 'partition'\nat = 1\nfor_epochs = 2\nsides = ['a', 'b']",
        );
        let all = Population::of(&scenario);
        let rejoin = |member| Outages::of(&scenario, &all).rejoin(member, 2.0, 1.25);
        assert_eq!([Member::Validator(0), Member::Relay(0)].map(rejoin), [0.25, 1.25]);
    }

    #[test]
    fn only_a_halt_leaves_a_backlog_and_a_later_halt_stops_the_count() {
        let split = "kind = 'partition'; at = 1; for_epochs = 2; sides = ['settlement:busiest']";
        let half = "kind = 'pause'; at = 4; for_epochs = 1; target = 'settlement:all'; share = 0.5";
        let one = "kind = 'pause'; at = 4; for_epochs = 1; target = 'settlement:random'";
        assert_eq!(catch_ups(&[one], 5.5), [(false, 5.0)]);
        assert_eq!(catch_ups(&[split, half], 5.5), [(false, 15.0), (true, 5.0)]);
    }
}
