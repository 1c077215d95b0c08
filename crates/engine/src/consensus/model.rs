//! A model check of the amnesia guard, its voting limits and the pledge, with `stateright`.
//!
//! Simplex (Chan and Pass, 2023) is safe if no honest validator *contradicts* itself in a view: by
//! voting to notarize twice, to notarize after voting to skip, or both to skip and to finalize. So the
//! model need not know about blocks. It checks two things in every reachable state:
//!
//! - **Safety.** One validator, the *victim*, restarts from any earlier copy of its journal, and the
//!   votes that it has sent in its two lives hold no contradiction.
//! - **Progress.** Whichever `f` peers then die, the victim's limits let it vote to skip the furthest
//!   view that the living have reached. So the limits alone never halt the log.
//!
//! The rules under test are the engine's own: [`ClaimedViews`] and [`may_release`]. The rest is generous to the
//! adversary. Any sent vote may reach anyone at any later time. Liars cast every vote, pledge everything,
//! and claim either nothing or everything. Peers' copies of the victim's votes are left out, since they
//! only ever forbid more. Changes of committee are not modelled, nor is a second lost disk, which counts
//! as a liar.

use stateright::{Checker, Model, Property};

use super::limits::ClaimedViews;
use super::outbox::may_release;

/// What is checked, and which safeguards are on.
#[derive(Clone, Copy)]
struct Protocol {
    validators: usize,
    liars: usize,
    views: u8,
    pledges: bool,
    limits_backing: bool,
    limits_skipping: bool,
}

/// A set of views, counted from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Views(u8);

/// The views in which a validator has cast each kind of vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Votes {
    notarize: Views,
    skip: Views,
    finalize: Views,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Peer {
    /// A peer's votes to finalize count as sent at once: holding them only removes behaviours.
    votes: Votes,
    /// Its votes to notarize from before the victim's restart.
    stale: Views,
    /// How far it told the restarted victim that it had voted, and voted to finalize.
    claim: Option<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Life {
    First,
    /// Restarted, and voting within the limits that its peers' claims set.
    Limited,
    /// Restarted, and silent until it sees its fresh nonce in a final block.
    Silent,
    /// It has seen that, in the block of this view.
    Recovered(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The honest ones, sorted, since they are interchangeable.
    peers: Vec<Peer>,
    life: Life,
    journal: Votes,
    /// By the victim, in both lives.
    sent: Votes,
    has_voted_again: bool,
    is_contradicted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Vote {
    Notarize(u8),
    Skip(u8),
    Finalize(u8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    PeerVotes(usize, Vote),
    VictimVotes(Vote),
    Release(u8),
    /// From this copy of the journal, to vote within limits.
    Restart(Votes),
    /// From an empty journal, which allows the most, to wait for its nonce.
    RestartSilent,
    Hear(usize),
    Greet(u8),
}

impl Views {
    fn has(self, view: u8) -> bool {
        self.0 & 1 << view != 0
    }

    /// Adds a view, and says whether it was there already.
    fn add(&mut self, view: u8) -> bool {
        let had = self.has(view);
        self.0 |= 1 << view;
        had
    }

    fn last(self) -> u64 {
        self.0.checked_ilog2().unwrap_or(0).into()
    }

    /// Any subset, which is more than old copies of a journal can give.
    fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).filter(move |subset| subset & !self.0 == 0).map(Self)
    }
}

impl Votes {
    fn last(self) -> u64 {
        Views(self.notarize.0 | self.skip.0 | self.finalize.0).last()
    }

    /// The furthest view that the owner of this journal can show others the way to.
    fn reached(self) -> u64 {
        self.last().max(self.finalize.last() + 1)
    }

    /// Adds a vote, and says whether it contradicts one that is there.
    fn add(&mut self, vote: Vote) -> bool {
        match vote {
            Vote::Notarize(view) => self.notarize.add(view) || self.skip.has(view),
            Vote::Skip(view) => {
                self.skip.add(view);
                self.finalize.has(view)
            }
            Vote::Finalize(view) => {
                self.finalize.add(view);
                self.skip.has(view)
            }
        }
    }
}

impl Protocol {
    fn new(validators: usize, liars: usize, views: u8) -> Self {
        Self {
            validators,
            liars,
            views,
            pledges: true,
            limits_backing: true,
            limits_skipping: true,
        }
    }

    fn faults(&self) -> usize {
        (self.validators - 1) / 3
    }

    fn quorum(&self) -> usize {
        self.validators - self.faults()
    }

    fn is_certified(&self, state: &State, kind: fn(Votes) -> Views, view: u8) -> bool {
        let voters = state.peers.iter().map(|peer| peer.votes).chain([state.sent]);
        voters.filter(|&votes| kind(votes).has(view)).count() + self.liars >= self.quorum()
    }

    /// Simplex's own rules, for a validator with this journal.
    fn possible_votes(&self, state: &State, journal: Votes) -> Vec<Vote> {
        let is_notarized = |view| self.is_certified(state, |votes| votes.notarize, view);
        let is_over =
            |view| is_notarized(view) || self.is_certified(state, |votes| votes.skip, view);
        let mut votes = Vec::new();
        for view in 1..=self.views {
            if journal.skip.has(view) || journal.finalize.has(view) {
                continue;
            }
            if is_notarized(view) {
                votes.push(Vote::Finalize(view));
            }
            if (view == 1 || is_over(view - 1)) && journal.last() <= u64::from(view) {
                votes.push(Vote::Skip(view));
                if !journal.notarize.has(view) {
                    votes.push(Vote::Notarize(view));
                }
            }
        }
        votes
    }

    /// Whether the limits allow a vote, when the liars claim these views.
    fn limits_allow(&self, peers: &[Peer], lies: u64, vote: Vote) -> bool {
        let claims = |which: fn((u64, u64)) -> u64| {
            let honest = peers.iter().filter_map(|peer| peer.claim).map(which);
            ClaimedViews::new(honest.chain(vec![lies; self.liars]), self.quorum())
        };
        match vote {
            Vote::Notarize(view) | Vote::Finalize(view) => claims(|claim| claim.0)
                .is_some_and(|voted| !self.limits_backing || voted.allow_backing(view.into(), 0)),
            Vote::Skip(view) => claims(|claim| claim.1).is_some_and(|finalized| {
                !self.limits_skipping || finalized.allow_skipping(view.into(), false)
            }),
        }
    }

    fn may_vote(&self, state: &State, vote: Vote) -> bool {
        let (Vote::Notarize(view) | Vote::Skip(view) | Vote::Finalize(view)) = vote;
        match state.life {
            Life::First => true,
            Life::Limited => self.limits_allow(&state.peers, 0, vote),
            Life::Silent => false,
            Life::Recovered(floor) => view > floor,
        }
    }

    /// Whether a block that was proposed after the restart can have become final in this view.
    fn can_greet(&self, state: &State, view: u8) -> bool {
        let is_fresh = |peer: &&Peer| peer.votes.notarize.has(view) && !peer.stale.has(view);
        let is_final = |later| self.is_certified(state, |votes| votes.finalize, later);
        state.peers.iter().filter(is_fresh).count() + self.liars >= self.quorum()
            && (view..=self.views).any(is_final)
    }

    /// The liars are among the `f` that are of no help, and claim everything.
    fn can_progress(&self, state: &State) -> bool {
        let dead_sets = (0..1u32 << state.peers.len())
            .filter(|dead| dead.count_ones() as usize + self.liars <= self.faults());
        dead_sets.into_iter().all(|dead| {
            let mut peers = state.peers.clone();
            let mut furthest = state.journal.reached();
            for (index, peer) in peers.iter_mut().enumerate() {
                if dead & 1 << index == 0 {
                    peer.answer();
                    furthest = furthest.max(peer.votes.reached());
                }
            }
            self.limits_allow(&peers, u64::MAX, Vote::Skip(furthest as u8))
        })
    }
}

impl Peer {
    /// The victim keeps the least claim, which is the first.
    fn answer(&mut self) {
        self.claim.get_or_insert((self.votes.last(), self.votes.finalize.last()));
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            peers: vec![Peer::default(); self.validators - self.liars - 1],
            life: Life::First,
            journal: Votes::default(),
            sent: Votes::default(),
            has_voted_again: false,
            is_contradicted: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, peer) in state.peers.iter().enumerate() {
            let votes = self.possible_votes(state, peer.votes);
            actions.extend(votes.into_iter().map(|vote| Action::PeerVotes(index, vote)));
            if state.life == Life::Limited && peer.claim.is_none() {
                actions.push(Action::Hear(index));
            }
        }
        let votes = self.possible_votes(state, state.journal).into_iter();
        actions.extend(votes.filter(|&vote| self.may_vote(state, vote)).map(Action::VictimVotes));

        for view in 1..=self.views {
            let honest = state.peers.iter().map(|peer| peer.votes.finalize.last());
            let pledges = honest.chain(vec![u64::MAX; self.liars]);
            let is_held = state.journal.finalize.has(view) && !state.sent.finalize.has(view);
            if is_held && (!self.pledges || may_release(view.into(), pledges, self.quorum())) {
                actions.push(Action::Release(view));
            }
            if state.life == Life::Silent && self.can_greet(state, view) {
                actions.push(Action::Greet(view));
            }
        }

        if state.life == Life::First {
            actions.push(Action::RestartSilent);
            for notarize in state.journal.notarize.subsets() {
                for skip in state.journal.skip.subsets() {
                    for finalize in state.journal.finalize.subsets() {
                        actions.push(Action::Restart(Votes { notarize, skip, finalize }));
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::PeerVotes(index, vote) => _ = next.peers[index].votes.add(vote),
            Action::VictimVotes(vote) => {
                next.journal.add(vote);
                next.has_voted_again = next.life != Life::First;
                if !matches!(vote, Vote::Finalize(_)) {
                    next.is_contradicted |= next.sent.add(vote);
                }
            }
            Action::Release(view) => next.is_contradicted |= next.sent.add(Vote::Finalize(view)),
            Action::Restart(copy) => {
                next.life = Life::Limited;
                next.journal = copy;
            }
            Action::RestartSilent => {
                next.life = Life::Silent;
                next.journal = Votes::default();
                for peer in &mut next.peers {
                    peer.stale = peer.votes.notarize;
                }
            }
            Action::Hear(index) => next.peers[index].answer(),
            Action::Greet(view) => {
                next.life = Life::Recovered(view);
                for peer in &mut next.peers {
                    peer.stale = Views::default();
                }
            }
        }
        next.peers.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &State| !state.is_contradicted),
            Property::always("progress", |protocol: &Self, state: &State| {
                state.life != Life::Limited || protocol.can_progress(state)
            }),
            Property::sometimes("votes within its limits", |_, state: &State| {
                state.life == Life::Limited && state.has_voted_again
            }),
            Property::sometimes("votes once recovered", |_, state: &State| {
                matches!(state.life, Life::Recovered(_)) && state.has_voted_again
            }),
        ]
    }
}

fn check(protocol: Protocol) -> impl Checker<Protocol> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = protocol.checker().threads(threads).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

fn is_unsafe(protocol: Protocol) -> bool {
    check(protocol).discovery("safety").is_some()
}

#[test]
fn among_four_a_lost_disk_causes_no_contradiction_and_no_halt() {
    check(Protocol::new(4, 0, 2)).assert_properties();
}

#[test]
fn among_seven_a_lost_disk_and_a_liar_cause_no_contradiction_and_no_halt() {
    let checker = check(Protocol::new(7, 1, 1));
    checker.assert_no_discovery("safety");
    checker.assert_no_discovery("progress");
    checker.assert_any_discovery("votes within its limits");
}

#[test]
fn each_safeguard_is_needed_and_one_fault_more_defeats_them() {
    let sound = Protocol::new(4, 0, 1);
    assert!(!is_unsafe(sound));
    assert!(is_unsafe(Protocol { pledges: false, ..sound }));
    assert!(is_unsafe(Protocol { limits_backing: false, ..sound }));
    assert!(is_unsafe(Protocol { limits_skipping: false, ..sound }));
    assert!(is_unsafe(Protocol { liars: 1, ..sound }));
}
