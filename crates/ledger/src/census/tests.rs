#![allow(clippy::disallowed_types, reason = "each epoch is audited")]

use tollgate_protocol::census::*;
use tollgate_protocol::*;
use tollgate_scoring::audit::{Auditor, Discrepancy};
use tollgate_scoring::{census_figure, dealt_bps};

use super::*;

const NETWORK: NetworkId = NetworkId([0; 32]);
const SCORE: Rate = Rate::mbps(96);
const WHOLE: Option<u64> = Some(96);

/// 20 probers, and relays that all score the same. Every epoch is replayed as an auditor would.
struct World {
    params: Params,
    roster: Roster,
    score: Rate,
    census: Census,
    audit: Auditor,
    restarted: Option<Epoch>,
    /// The time since each window opened.
    now: Timestamp,
    /// What each prober says of itself.
    states: [Option<SinkState>; 20],
}

fn key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

fn relay(index: u8) -> RosterRelay {
    RosterRelay {
        newcomer: false,
        ..RosterRelay::new(RelayId([index; 32]), SCORE, AddressTag([index; 16]))
    }
}

fn dealt(rows: &[Measurement]) -> Vec<Option<u64>> {
    rows.iter()
        .map(|row| dealt_bps(Version::NEWEST, row).map(|rate| rate.0.div_ceil(1_000_000)))
        .collect()
}

fn cause(rows: &[Measurement]) -> Option<VoidCause> {
    rows[0].census.status.void.map(|void| void.cause)
}

impl World {
    fn new(relays: u8) -> Self {
        let prober = |index| RosterProber::new(key(index).id(), Amount(1), Rate::mbps(1_000));
        let mut probers = Vec::from_iter((0..20).map(prober));
        probers.sort_by_key(|prober| prober.id);
        Self {
            params: Params::for_epoch_ms(600_000),
            roster: Roster { epoch: Epoch(15), relays: (0..relays).map(relay).collect(), probers },
            score: SCORE,
            census: Census::default(),
            audit: Auditor::from_genesis(),
            restarted: None,
            now: Timestamp(0),
            states: [Some(SinkState::HadRoom); 20],
        }
    }

    /// One in which all relays have shown their scores.
    fn counted(relays: u8) -> Self {
        let mut world = Self::new(relays);
        assert_eq!(dealt(&world.census(|_| 90)), vec![WHOLE; relays.into()]);
        world
    }

    /// Draws the next epoch, and returns whether it has a census.
    fn begin(&mut self) -> bool {
        self.roster.epoch = self.roster.epoch.next();
        let randomness = Digest::of("beacon", &self.roster.epoch);
        let draw = Arc::new(Draw::new(&self.params, self.roster.clone(), randomness));
        self.census.begin_epoch(&self.params, &draw, Timestamp(0));
        self.census.running().is_some()
    }

    fn end(&mut self) -> Vec<Measurement> {
        let row = |relay: &RosterRelay| testing::measurement(relay.id, self.score);
        let mut rows = Vec::from_iter(self.roster.relays.iter().map(row));
        self.census.end_epoch(&self.params, Version::NEWEST, Some(&self.roster), &mut rows);
        self.audit
            .check_census(&self.params, Version::NEWEST, self.restarted, Some(&self.roster), &rows)
            .unwrap();
        self.census = borsh::from_slice(&codec::encode(&self.census)).unwrap();
        rows
    }

    fn until_drawn(&mut self) {
        while !self.begin() {
            self.end();
        }
    }

    fn say(&mut self, signer: PublicKey, findings: Findings) -> Result<(), Refusal> {
        let report = CensusReport { epoch: self.roster.epoch, findings };
        let count = self.census.running_mut().unwrap();
        let is_new = count.is_new(signer, &report);
        let before = codec::encode(count);
        let result = count.report(signer, &report, self.now);
        assert_eq!(is_new, codec::encode(count) != before);
        assert!(!count.is_new(signer, &report));
        result
    }

    /// Reports that each relay sent so many Mbps, evenly.
    fn report(&mut self, sent: impl Fn(u32) -> u32) {
        for (prober, state) in self.roster.probers.clone().into_iter().zip(self.states) {
            let Some(state) = state else { continue };
            let total = |relay| (relay, sent(relay) * 1_000_000 / PLACES as u32);
            let places_bps = (0..self.roster.relays.len() as u32).map(total).collect();
            self.say(prober.id.key(), Findings::Totals { state, places_bps }).unwrap();
        }
    }

    fn census(&mut self, sent: impl Fn(u32) -> u32) -> Vec<Measurement> {
        self.until_drawn();
        self.report(sent);
        self.end()
    }
}

#[test]
fn identities_in_different_prefixes_on_one_link_are_together_dealt_only_that_link() {
    let mut world = World::counted(20);
    for shares in [[32, 32, 32], [96, 0, 0], [0, 96, 0], [0, 14, 82]] {
        let rows = world.census(|relay| shares.get(relay as usize).copied().unwrap_or(90));
        let dealt = dealt(&rows);
        let together: u64 = dealt[..3].iter().map(|dealt| dealt.unwrap()).sum();
        assert!((96..=114).contains(&together), "{dealt:?}");
        assert_eq!(dealt[3..], [WHOLE; 17]);
    }
}

#[test]
fn a_ring_with_most_identities_delays_the_first_census_by_one_epoch_and_no_later_one() {
    let mut world = World::new(40);
    let ring_is_absent = |relay| if relay < 4 { 90 } else { 0 };
    let rows = world.census(ring_is_absent);
    assert_eq!((cause(&rows), dealt(&rows)), (Some(VoidCause::Outage), vec![WHOLE; 40]));
    let first = world.roster.epoch;
    let rows = world.census(ring_is_absent);
    assert_eq!(rows[0].census.status.in_force, Some(first.next()));
    assert_eq!(dealt(&rows)[3..5], [WHOLE, Some(0)]);
    assert_eq!(cause(&world.census(ring_is_absent)), None);
}

#[test]
fn an_outage_cuts_nobody_until_it_has_lasted_for_three_periods() {
    let mut world = World::counted(10);
    let outage = |relay| if relay < 3 { 20 } else { 90 };
    let lapses = world.roster.epoch.plus(48);
    while world.roster.epoch < lapses {
        let rows = world.census(outage);
        assert_eq!((cause(&rows), dealt(&rows)), (Some(VoidCause::Outage), vec![WHOLE; 10]));
    }
    assert_eq!(dealt(&world.census(outage))[2..4], [Some(24), WHOLE]);
}

#[test]
fn a_poor_census_does_not_outlast_a_better_one() {
    let mut world = World::new(10);
    for _ in 0..2 {
        world.census(|relay| if relay < 3 { 90 } else { 1 });
    }
    let rows = world.census(|relay| if relay == 0 { 1 } else { 90 });
    assert_eq!((cause(&rows), &dealt(&rows)[1..]), (None, &[WHOLE; 9][..]));
}

#[test]
fn a_quarter_of_the_stake_cannot_void_a_census_and_any_more_does() {
    use {SinkState::*, VoidCause::*};
    for (state, due) in
        [(None, ProbersAbsent), (Some(CutOff), ProbersAbsent), (Some(Full), ProbersFull)]
    {
        let mut world = World::counted(10);
        world.states[..5].fill(state);
        assert_eq!(cause(&world.census(|_| 120)), None);
        world.states[5] = state;
        let rows = world.census(|_| 1);
        assert_eq!((cause(&rows), dealt(&rows)), (Some(due), vec![WHOLE; 10]));
    }
}

#[test]
fn reports_that_come_after_relays_have_checked_do_not_make_a_census_count() {
    for (late_ms, due) in [(90_999, None), (91_000, Some(VoidCause::ProbersAbsent))] {
        let mut world = World::counted(10);
        world.until_drawn();
        world.states[..6].fill(None);
        world.report(|_| 120);
        world.now = Timestamp(late_ms);
        let nothing = Findings::Totals { state: SinkState::HadRoom, places_bps: Vec::new() };
        world.say(world.roster.probers[0].id.key(), nothing).unwrap();
        assert_eq!(cause(&world.end()), due);
    }
}

// An open bug: journal/bugs/bug-n270-rented-figures-last.md.
#[test]
#[should_panic(expected = "the ring is still dealt")]
fn a_ring_that_rents_links_for_one_census_loses_their_figures_in_the_next_two() {
    let mut world = World::counted(90 + 32);
    let ring_is_absent = |relay| if relay < 90 { 90 } else { 0 };
    world.census(ring_is_absent);
    let dealt = dealt(&world.census(ring_is_absent));
    assert_eq!(dealt[90..], [Some(0); 32], "the ring is still dealt");
}

#[test]
fn after_three_periods_of_void_censuses_relays_are_dealt_by_their_scores_again() {
    let mut world = World::new(10);
    world.census(|relay| if relay == 0 { 24 } else { 90 });
    let lapses = world.roster.epoch.plus(48);
    world.states.fill(Some(SinkState::Full));
    for _ in 0..5 {
        let dealt = dealt(&world.census(|_| 0))[0];
        assert_eq!(dealt, if world.roster.epoch < lapses { Some(28) } else { WHOLE });
    }
}

#[test]
fn a_relay_that_joins_or_moves_has_no_figure_until_the_next_census_even_if_it_moves_back() {
    let mut world = World::counted(10);
    world.roster.relays.push(relay(10));
    for tag in [99, 0] {
        world.roster.relays[0].tag = AddressTag([tag; 16]);
        world.begin();
        let dealt = dealt(&world.end());
        assert_eq!([dealt[0], dealt[1], dealt[10]], [None, WHOLE, None]);
    }
    assert_eq!(dealt(&world.census(|_| 90)), [WHOLE; 11]);
}

#[test]
fn a_block_has_one_census_and_a_second_only_while_many_relays_wait_for_figures() {
    for (movers, due) in [(2, 4), (3, 8)] {
        let mut world = World::counted(10);
        let mut held = 0;
        while world.roster.epoch < Epoch(95) {
            for relay in &mut world.roster.relays[..movers] {
                relay.tag.0[0] += 1;
            }
            if world.begin() {
                world.report(|_| 90);
                held += u32::from(world.roster.epoch >= Epoch(32));
            }
            world.end();
        }
        assert_eq!(held, due);
    }
}

#[test]
fn when_scores_outgrow_their_figures_the_next_epoch_has_a_census() {
    let mut world = World::counted(10);
    world.score = Rate::mbps(200);
    assert!(!world.begin());
    assert_eq!(dealt(&world.end())[0], Some(105));
    assert!(world.begin());
}

#[test]
fn only_a_sinks_own_tally_for_this_relay_and_census_raises_a_place_and_nothing_lowers_one() {
    let mut world = World::new(2);
    world.until_drawn();
    let now = world.roster.epoch;
    let own = relay(0).id;
    let sum = |world: &World| Some(world.census.running()?.counted(now, own)?.iter().sum::<u32>());
    assert_eq!(sum(&world), None);
    world.report(|_| 0);
    let appeal = |prober, delegated, signer, epoch, relay| {
        Findings::Appeals(vec![ProberTally {
            key: Signed::new(
                NETWORK,
                &key(prober),
                TallyKey { epoch: delegated, key: key(50).public() },
            ),
            tally: Signed::new(
                NETWORK,
                &key(signer),
                Tally { epoch, relay, bytes: ByteCount(12_000) },
            ),
        }])
    };
    let earlier = Epoch(3);
    for false_one in [
        appeal(99, now, 50, now, own),
        appeal(0, earlier, 50, now, own),
        appeal(0, earlier, 50, earlier, own),
        appeal(0, now, 51, now, own),
        appeal(0, now, 50, now, relay(1).id),
    ] {
        world.say(own.key(), false_one).unwrap();
    }
    let totals = |relay| Findings::Totals { state: SinkState::Full, places_bps: vec![(relay, 5)] };
    assert_eq!(world.say(key(99).public(), totals(0)), Err(Refusal::NotDrawn));
    for prober in 0..20 {
        world.say(key(prober).public(), totals(u32::MAX)).unwrap();
    }
    assert_eq!(sum(&world), Some(0));
    for _ in 0..2 {
        world.say(own.key(), appeal(0, now, 50, now, own)).unwrap();
        world.report(|_| 0);
        assert_eq!(sum(&world), Some(6_000));
    }
}

#[test]
fn a_replay_catches_each_change_to_a_record() {
    let mut world = World::counted(10);
    world.until_drawn();
    let audit = world.audit.clone();
    world.report(|relay| 90 - relay);
    let rows = world.end();
    let changes: [fn(&mut CensusRecord); 5] = [
        |record| record.figure_bps = Some(SCORE),
        |record| record.figure_bps = None,
        |record| record.places_bps[0] = 0,
        |record| record.status.in_force = None,
        |record| record.turnout = None,
    ];
    for change in changes {
        let mut rows = rows.clone();
        change(&mut rows[9].census);
        let verdict = audit.clone().check_census(
            &world.params,
            Version::NEWEST,
            None,
            Some(&world.roster),
            &rows,
        );
        assert_eq!(verdict, Err(Discrepancy::Census(relay(9).id)));
    }
}

#[test]
fn a_census_lapses_on_time_though_that_epoch_has_no_census() {
    let mut world = World::counted(10);
    world.states.fill(Some(SinkState::Full));
    for age in 1..=48 {
        if world.begin() {
            world.report(|_| 0);
        }
        assert_eq!(world.end()[0].census.status.in_force.is_some(), age < 48);
    }
}

#[test]
fn a_relay_that_is_paused_for_one_window_has_its_figure_back_in_the_next_epoch() {
    for sent in [0, 30] {
        let mut world = World::counted(10);
        world.census(|relay| if relay == 0 { sent } else { 90 });
        assert!(world.begin(), "it must wait for the next block");
        world.report(|_| 90);
        assert_eq!(dealt(&world.end()), [WHOLE; 10]);
    }
}

#[test]
fn a_relay_that_stays_away_has_one_census_repeated_and_a_hundredth_of_the_network_none() {
    for (relays, due) in [(10, 5), (100, 4)] {
        let mut world = World::counted(relays);
        let mut held = 0;
        while world.roster.epoch < Epoch(95) {
            if world.begin() {
                world.report(|relay| if relay == 0 { 0 } else { 90 });
                held += 1;
            }
            world.end();
        }
        assert_eq!(held, due);
    }
}

/// Open: journal/bugs/bug-j33-paused-in-a-census.md.
#[test]
#[should_panic(expected = "it is dealt nothing")]
fn an_honest_relay_that_is_paused_for_one_window_is_still_dealt_users() {
    let rows = World::counted(10).census(|relay| if relay == 0 { 0 } else { 90 });
    assert!(dealt(&rows)[0] > Some(0), "it is dealt nothing");
}

#[test]
fn figures_outlast_the_new_tags_of_a_restart_and_not_a_later_move() {
    let mut world = World::counted(10);
    let restarted = world.roster.epoch;
    world.restarted = Some(restarted);
    for due in [WHOLE, WHOLE, None] {
        world.roster.relays[0].tag.0[0] += 1;
        assert!(!world.begin());
        world.census.follow_restart(restarted, &world.roster);
        assert_eq!(dealt(&world.end())[0], due);
    }
}

/// Open: journal/bugs/bug-j28-rings-of-probers.md.
#[test]
#[should_panic(expected = "no census is in force")]
fn probers_with_under_a_third_of_the_stake_cannot_void_every_census() {
    let mut world = World::counted(10);
    world.states[..6].fill(Some(SinkState::Full));
    for _ in 0..5 {
        assert!(world.census(|_| 120)[0].census.status.in_force.is_some(), "no census is in force");
    }
}

/// Open: journal/bugs/bug-j29-j30-cheap-identities.md.
#[test]
#[should_panic(expected = "one link was dealt")]
fn identities_on_one_link_with_friends_among_the_sinks_are_dealt_within_a_quarter_of_it() {
    let mut places_bps = [0; PLACES];
    let friends = PLACES / 10;
    places_bps[..friends].fill(u32::MAX);
    places_bps[friends..ENOUGH_PLACES].fill(10_000_000 / (ENOUGH_PLACES - friends) as u32);
    let ten_together = Rate(10 * census_figure(Version::NEWEST, &places_bps).0);
    assert!(ten_together <= Rate::mbps(133), "past today's bound: {ten_together}");
    assert!(ten_together <= Rate::mbps(125), "one link was dealt {ten_together} for 100 Mbps");
}
