//! Votes on the policy and the hosting list.

use tollgate_ledger::Ledger;
use tollgate_protocol::census::{CensusReport, Findings, SinkState};
use tollgate_protocol::*;

use crate::world::{PROBERS, RELAYS, World, bytes_of, params, prober, relay, user};

fn member(number: u32) -> SecretKey {
    if number < 3 { user(number) } else { relay(number - 3) }
}

fn seated(params: Params) -> World {
    let mut world = World::with(params);
    world.seat(&[0, 1, 2, 3].map(member));
    world
}

fn vote(world: &mut World, voters: impl IntoIterator<Item = u32>, motions: &[Motion]) {
    for voter in voters {
        let result = world.act(&member(voter), Action::Vote(motions.to_vec()));
        assert!(matches!(result, TxResult::Accounts(_)), "{result:?}");
    }
}

fn list(text: &str) -> [Motion; 1] {
    [Motion::HostingList(text.parse().unwrap())]
}

fn entry(world: &mut World) -> TxResult {
    world.submit(Transaction::query(Query::Entry))
}

#[test]
fn a_motion_takes_a_quorum_of_present_members_and_holds_from_the_next_settlement() {
    let mut world = seated(params());
    let any = [Motion::Entry(Entry::AnyRelay)];
    let refused = world.act(&prober(0), Action::Vote(any.to_vec()));
    assert_eq!(refused, TxResult::Refused(Refusal::NotInCommittee));
    vote(&mut world, [0, 0, 0, 1], &any);
    vote(&mut world, [1], &[Motion::Entry(Entry::Exits)]);
    vote(&mut world, [2], &any);
    world.seat(&[1, 2, 3, 4].map(member));
    vote(&mut world, [3], &any);
    world.skip(1);
    assert_eq!(entry(&mut world), TxResult::Entry(Entry::Exits));

    vote(&mut world, [4], &any);
    assert_eq!(entry(&mut world), TxResult::Entry(Entry::Exits));
    assert_eq!(world.ledger.governance().open_votes().count(), 0);
    world.skip(1);
    assert_eq!(entry(&mut world), TxResult::Entry(Entry::AnyRelay));
}

/// Open: see tools 7 in journal/bugs/verdicts.md.
#[test]
#[should_panic(expected = "the motion is still waiting")]
fn a_motion_passes_once_its_votes_are_a_quorum_of_a_smaller_committee() {
    let mut world = World::with(params());
    world.seat(&[0, 1, 2, 3, 4].map(member));
    vote(&mut world, 0..3, &[Motion::Entry(Entry::AnyRelay)]);
    world.seat(&[0, 1, 2, 3].map(member));
    world.skip(2);
    assert!(entry(&mut world) == TxResult::Entry(Entry::AnyRelay), "the motion is still waiting");
}

#[test]
fn votes_for_different_lists_do_not_add_up_and_the_winner_is_in_every_snapshot() {
    let mut world = seated(params());
    let before = bytes_of(&world.ledger);
    assert_eq!(
        *Ledger::restore(world.authority.network(), &before[..]).unwrap().0.governance(),
        Default::default()
    );
    vote(&mut world, [0, 1], &list("10.0.0.0/8"));
    vote(&mut world, [2, 3], &list("11.0.0.0/8"));
    assert!(world.ledger.governance().next().hosting_list.is_empty());

    let restored = Ledger::restore(world.authority.network(), &bytes_of(&world.ledger)[..]);
    world.twin = Some(restored.unwrap().0);
    vote(&mut world, [2], &list("10.0.0.0/9\n10.128.0.0/9"));
    world.skip(1);
    world.restart();
    for ledger in [&world.ledger, world.twin.as_ref().unwrap()] {
        assert_eq!(ledger.governance().in_force().hosting_list.to_string(), "10.0.0.0/8\n");
    }
}

#[test]
fn one_member_can_store_only_so_many_votes() {
    let mut world = seated(params());
    let exit = |number: usize| Motion::Exit(RelayId(Digest::of("exit", &number).0), true);
    vote(&mut world, [0], &Vec::from_iter((0..Transaction::MAX_ITEMS).map(exit)));
    let one_more = Action::Vote(vec![exit(Transaction::MAX_ITEMS)]);
    assert_eq!(world.act(&member(0), one_more.clone()), TxResult::Refused(Refusal::Oversized));
    vote(&mut world, [1, 2], &[exit(0)]);
    assert!(matches!(world.act(&member(0), one_more), TxResult::Accounts(_)));
}

#[test]
fn where_probers_must_be_approved_no_other_is_drawn_whatever_its_stake() {
    let mut world = seated(params());
    let drawn = |world: &mut World| {
        world.skip(1);
        world.draw();
        Vec::from_iter(world.ledger.draw().unwrap().roster().probers.iter().map(|it| it.id))
    };
    let all = drawn(&mut world);
    let approvals = Vec::from_iter(all[1..].iter().map(|&id| Motion::Prober(id, true)));
    vote(&mut world, 0..3, &approvals);
    assert_eq!(drawn(&mut world), all);
    vote(&mut world, 0..3, &[Motion::Probers(ProberAdmission::Approved)]);
    assert_eq!(drawn(&mut world), all[1..]);
    vote(&mut world, 1..4, &[Motion::Prober(all[0], true), Motion::Prober(all[1], false)]);
    assert_eq!(drawn(&mut world), [&all[..1], &all[2..]].concat());
}

#[test]
fn no_census_is_held_while_it_is_voted_off() {
    let mut world = seated(Params::for_epoch_ms(30_000));
    let censuses = |world: &mut World| {
        let is_held = |_: &u32| {
            world.skip(1);
            world.draw();
            world.ledger.census().is_some()
        };
        (0..6).filter(is_held).count()
    };
    vote(&mut world, 0..3, &[Motion::Census(false)]);
    assert_eq!(censuses(&mut world), 0);
    vote(&mut world, 0..3, &[Motion::Census(true)]);
    assert!(censuses(&mut world) > 0);
}

/// Open: journal/bugs/bug-scores4-9-census-voted-off.md.
#[test]
#[should_panic(expected = "the rows still deal by it")]
fn no_census_is_in_force_once_it_has_been_voted_off() {
    let mut world = seated(Params::for_epoch_ms(30_000));
    while world.ledger.census().is_none() {
        world.skip(1);
        world.measure();
    }
    world.idle(16_000);
    let places_bps = Vec::from_iter((0..RELAYS).map(|relay| (relay, 1_000_000)));
    let findings = Findings::Totals { state: SinkState::HadRoom, places_bps };
    let report = CensusReport { epoch: world.epoch(), findings };
    let sign = |by| Transaction::Census(Signed::new(world.id(), &prober(by), report.clone()));
    world.block((0..PROBERS).map(sign).collect());
    vote(&mut world, 0..3, &[Motion::Census(false)]);
    assert!(world.settle().measurements[0].census.status.in_force.is_some());
    world.skip(1);
    let in_force = world.settle().measurements[0].census.status.in_force;
    assert_eq!(in_force, None, "the rows still deal by it");
}
