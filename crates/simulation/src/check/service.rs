//! Promise 5, and what else users are owed.
//!
//! The record knows which relays are really up and reachable, and what is left in each channel. So
//! it knows when a user could be served, whatever the client believes. Loss and congestion excuse
//! nothing: a slow relay is still reachable.

use std::collections::BTreeSet;
use std::time::Duration;

use tollgate_client::Hops;
use tollgate_protocol::RelayId;
use tollgate_testkit::libc_overrides::now;

use super::{Property, Record};
use crate::plan::{LOCKOUT_BOUND, Move, Node, UserPlan};

/// The longest that a user with a funded, reachable path may get nothing. Building two hops anew
/// takes about 10 round trips, which is 7 s on the longest path that a plan makes.
const STALL_BOUND: Duration = Duration::from_secs(30);
/// The longest that a connection may stay open and carry nothing, unless it is waiting for funds.
const HANG_BOUND: Duration = Duration::from_secs(90);
/// How long a two-hop user must have got nothing before it may dial a prepaid exit.
pub(super) const PREPAID_EXIT_WAIT: Duration = Duration::from_secs(30 * 60);
/// With less than this left at a relay, its channels count as spent.
const LEAST_FUNDS: u64 = 256 << 10;
/// A fault may break a connection that was made just after it ended, since resets take time to arrive.
const SETTLING_TIME: Duration = Duration::from_secs(2);

pub struct User {
    pub hops: Hops,
    invited_to: Vec<usize>,
    knows_validators: bool,
    /// The relays that it has sent a SYN to. It cannot know which of them did not get one.
    pub dialled: BTreeSet<usize>,
    /// Its applications are making requests, or waiting for the client to start.
    pub is_active: bool,
    /// Since when it has got nothing, though it had a funded path, and though it could buy one.
    stalled_since: Duration,
    locked_out_since: Duration,
    /// The same, though it could buy one by making a first hop of a prepaid exit.
    walled_in_since: Duration,
    pub last_served: Duration,
    pub longest_stall: Duration,
    /// For each relay, when its channels there were last spent.
    last_unfunded: Vec<Duration>,
    /// For each relay, when there was last no funded, reachable path that ends there.
    last_out_of_reach: Vec<Duration>,
    /// For each relay that has moved and has not been found, when the user last had no way to find it.
    last_unfindable: Vec<Option<Duration>>,
}

pub struct Transfer {
    pub(super) user: usize,
    /// Up and down.
    sizes: (usize, usize),
    /// For how long its site does not read.
    pause: Duration,
    started: Duration,
    relays: Vec<usize>,
    /// What its application has written, and its site.
    pub(super) written: (u64, u64),
    delivered: usize,
    silent_since: Duration,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Open,
    Completed(Duration),
    Failed,
    Cancelled,
    /// Its user's process ended.
    Dropped,
}

impl User {
    pub fn new(plan: &UserPlan, relays: usize) -> Self {
        Self {
            hops: plan.hops,
            invited_to: plan.invited_to.clone(),
            knows_validators: plan.knows_validators,
            dialled: BTreeSet::new(),
            is_active: false,
            stalled_since: Duration::ZERO,
            locked_out_since: Duration::ZERO,
            walled_in_since: Duration::ZERO,
            last_served: Duration::ZERO,
            longest_stall: Duration::ZERO,
            last_unfunded: vec![Duration::ZERO; relays],
            last_out_of_reach: vec![Duration::ZERO; relays],
            last_unfindable: vec![None; relays],
        }
    }
}

impl Transfer {
    /// Its bytes and seconds.
    pub fn completion(&self) -> Option<(usize, f32)> {
        let State::Completed(ended) = self.state else { return None };
        Some((self.delivered, (ended - self.started).as_secs_f32()))
    }

    /// What its application has read.
    pub(super) fn read(&self) -> u64 {
        self.delivered.saturating_sub(self.sizes.0) as u64
    }

    pub(super) fn exit(&self) -> Option<usize> {
        self.relays.last().copied()
    }

    pub(super) fn was_dropped(&self) -> bool {
        self.state == State::Dropped || self.was_cancelled()
    }

    pub(super) fn was_cancelled(&self) -> bool {
        self.state == State::Cancelled
    }

    pub fn has_failed(&self) -> bool {
        self.state == State::Failed
    }
}

impl Record {
    pub fn begin_transfer(&mut self, user: usize, sizes: (usize, usize), pause: Duration) -> usize {
        self.transfers.push(Transfer {
            user,
            sizes,
            pause,
            started: now(),
            relays: Vec::new(),
            written: (0, 0),
            delivered: 0,
            silent_since: now(),
            state: State::Open,
        });
        self.transfers.len() - 1
    }

    pub fn sizes_of(&self, id: usize) -> Option<(usize, usize)> {
        self.transfers.get(id).map(|transfer| transfer.sizes)
    }

    /// A site has a request, and says for how long it will not read. That is no silence of the path's.
    pub fn handle_request(&mut self, id: usize) -> Duration {
        let transfer = &mut self.transfers[id];
        if !transfer.pause.is_zero() {
            transfer.silent_since = now() + transfer.pause;
        }
        transfer.pause
    }

    /// The application has written so many bytes, and the site so many.
    pub fn handle_written(&mut self, id: usize, up: usize, down: usize) {
        let written = &mut self.transfers[id].written;
        *written = (written.0 + up as u64, written.1 + down as u64);
    }

    pub fn handle_move(&mut self, relay: usize, to: Move) {
        self.relays[relay].moved = Some(now());
        self.relays[relay].lacks_certificate |= to == Move::ToNewPrefix;
        for user in &mut self.users {
            user.last_unfindable[relay] = Some(now());
        }
    }

    pub fn handle_connected(&mut self, id: usize, relays: &[RelayId]) {
        let relays: Vec<_> = relays.iter().map(|relay| self.place_of(*relay)).collect();
        let place = self.transfers[id].user;
        let user = &self.users[place];
        if user.hops == Hops::Two && relays.last().is_some_and(|exit| user.dialled.contains(exit)) {
            let detail = format!("User({place}) has dialled the exit of {relays:?}");
            self.violate(Property::Exposure, detail);
        }
        self.transfers[id].relays = relays;
    }

    /// Verified bytes have reached the site or the application.
    pub fn handle_delivery(&mut self, id: usize, bytes: usize) {
        let transfer = &mut self.transfers[id];
        let user = &mut self.users[transfer.user];
        transfer.delivered += bytes;
        transfer.silent_since = now();
        // A request that arrives is no use to a user who never hears the answer. An upload is.
        if transfer.delivered > transfer.sizes.0 || transfer.sizes.0 > transfer.sizes.1.max(10_000)
        {
            user.stalled_since = now();
            user.locked_out_since = now();
            user.walled_in_since = now();
            user.last_served = now();
        }
    }

    pub fn end_transfer(&mut self, id: usize, outcome: Result<(), String>) {
        let transfer = &mut self.transfers[id];
        if transfer.state != State::Open {
            return;
        }
        transfer.state = if outcome.is_ok() { State::Completed(now()) } else { State::Failed };
        let Transfer { user, sizes: (up, down), started, delivered, .. } = *transfer;
        let silence = now().saturating_sub(transfer.silent_since);
        let relays = transfer.relays.clone();
        let summary = format!(
            "transfer {id} via {relays:?}, {delivered} of {up}+{down} bytes in {:.1?}",
            now() - started
        );
        let Err(error) = outcome else { return self.trace(format_args!("{summary}")) };
        let summary = format!("{summary}, FAILED after {silence:.1?} of silence: {error}");
        self.trace(format_args!("{summary}"));

        // Giving up on a connection that has been silent for the whole bound cuts nothing off.
        let since = started.saturating_sub(SETTLING_TIME);
        let Some(&exit) = relays.last().filter(|_| silence < STALL_BOUND) else { return };
        let User { last_unfunded, last_out_of_reach, .. } = &self.users[user];
        if self.is_open_since(user, &relays, since)
            && relays.iter().all(|relay| last_unfunded[*relay] < started)
        {
            self.violate(Property::CutOff, format!("User({user})'s {summary}"));
        } else if last_out_of_reach[exit] < since {
            self.violate(Property::Interruption, format!("User({user})'s {summary}"));
        }
    }

    /// The application has hung up.
    pub fn cancel_transfer(&mut self, id: usize) {
        self.transfers[id].state = State::Cancelled;
    }

    /// A user's process is ending.
    pub fn handle_user_gone(&mut self, user: usize) {
        self.users[user].is_active = false;
        for transfer in &mut self.transfers {
            if transfer.user == user && transfer.state == State::Open {
                transfer.state = State::Dropped;
            }
        }
    }

    /// Two nodes cannot talk just now, or one is down if both are the same.
    pub fn note_apart(&mut self, a: Node, b: Node) {
        self.last_apart.insert((a.min(b), a.max(b)), now());
    }

    /// A relay that has moved can be found once both it and the user have had the directory for long enough.
    fn follow_moves(&mut self, place: usize, has_quorum: bool) {
        // A relay announces itself 4 times in an epoch, and a user who misses it asks every 10 to 30 s.
        let finding = self.epoch_length / 4 + 2 * STALL_BOUND;
        let user = &self.users[place];
        let has_directory = |node| self.can_talk(node, Node::Validators, now());
        let forwards = |relay: &usize| {
            self.relays[*relay].moved.is_none()
                && self.can_talk(Node::User(place), Node::Relay(*relay), now())
                && has_directory(Node::Relay(*relay))
        };
        let can_ask = user.knows_validators && has_directory(Node::User(place))
            || user.dialled.iter().any(forwards);
        let mut last_unfindable = user.last_unfindable.clone();
        for (relay, last) in last_unfindable.iter_mut().enumerate() {
            let can_announce = has_directory(Node::Relay(relay))
                && (has_quorum || !self.relays[relay].lacks_certificate);
            *last = last.map(|last| if can_ask && can_announce { last } else { now() });
            last.take_if(|last| now() > *last + finding);
        }
        self.users[place].last_unfindable = last_unfindable;
    }

    /// To be called several times a second and when a fault begins, after [`Self::note_apart`] for all that applies.
    pub fn check_service(&mut self, has_quorum: bool) {
        for user in 0..self.users.len() {
            self.follow_moves(user, has_quorum);
            self.check_user(user, has_quorum);
        }
        self.last_checked = now();
        for id in 0..self.transfers.len() {
            let Transfer { user, ref relays, silent_since, state, .. } = self.transfers[id];
            if state != State::Open {
                continue;
            }
            let unfunded = relays.iter().map(|relay| self.users[user].last_unfunded[*relay]);
            if now() > unfunded.fold(silent_since, Duration::max) + HANG_BOUND {
                let detail =
                    format!("User({user})'s transfer {id} via {relays:?} is open and silent");
                self.transfers[id].state = State::Failed;
                self.violate(Property::Hang, detail);
            }
        }
    }

    fn check_user(&mut self, place: usize, has_quorum: bool) {
        let mut funded = Vec::new();
        let mut buyable = Vec::new();
        let mut funds_at = Vec::new();
        let mut prepaid = Vec::new();
        let mut known = Vec::new();
        for (relay, state) in self.relays.iter().enumerate() {
            let channels = || {
                self.channels
                    .values()
                    .filter(|channel| channel.relay == relay && channel.user == Some(place))
            };
            let funds: u64 = channels().map(|channel| channel.remaining(self.epoch)).sum();
            // A relay that has moved is out of reach until the user has found it again, or could have.
            let last_paid = channels().filter_map(|channel| channel.paid_at).max();
            let is_located = self.users[place].last_unfindable[relay].is_none()
                || state.moved.is_none_or(|moved| last_paid > Some(moved + STALL_BOUND));
            let is_known = funds > 0 || self.users[place].invited_to.contains(&relay);
            funds_at.push(funds);
            prepaid.push(funds > 0);
            if funds < LEAST_FUNDS {
                self.users[place].last_unfunded[relay] = now();
            } else if is_located {
                funded.push(relay);
            }
            known.push(is_known);
            if is_located && self.can_talk(Node::Relay(relay), Node::Validators, now()) {
                buyable.push(relay);
            }
        }
        // With two hops, no relay may learn both the user's address and its destinations. So a channel
        // at an exit that it has not dialled serves only as an exit, and any other only as a first hop.
        // New channels cannot be linked to the old, so a user who can buy them is owed any path that
        // keeps the exit undialled. Its own dials are no excuse: if it has dialled every exit that it
        // knew, it must find another. A path whose first hop is a prepaid exit is owed only after a long
        // wait, since the user cannot know that the ledger is there.
        let user = &self.users[place];
        let is_private = user.hops == Hops::Two;
        let is_hidden = |relay: usize| self.relays[relay].is_exit && !user.dialled.contains(&relay);
        let knows_hidden_exit =
            (0..self.relays.len()).any(|relay| known[relay] && is_hidden(relay));
        let keeps_roles =
            |path: &[usize]| !is_private || (!is_hidden(path[0]) && is_hidden(path[1]));
        let is_out_of_reach = |exit: &usize| {
            let ends_there = |path: &[usize]| path.last() == Some(exit) && keeps_roles(path);
            self.find_path(place, &funded, ends_there).is_none()
        };
        let out_of_reach: Vec<_> = (0..self.relays.len()).filter(is_out_of_reach).collect();
        let funded = self.find_path(place, &funded, keeps_roles);
        let may_buy = |path: &[usize]| match *path {
            _ if !has_quorum => false,
            [first, exit] if is_private => {
                known[first] && is_hidden(exit) && (known[exit] || !knows_hidden_exit)
            }
            _ => path.iter().all(|relay| known[*relay]),
        };
        let costs_channels = |path: &[usize]| is_private && is_hidden(path[0]) && prepaid[path[0]];
        let last_resort = self.find_path(place, &buyable, may_buy);
        let buyable =
            self.find_path(place, &buyable, |path| may_buy(path) && !costs_channels(path));

        let user = &mut self.users[place];
        for exit in out_of_reach {
            user.last_out_of_reach[exit] = now();
        }
        if funded.is_none() || !user.is_active {
            user.stalled_since = now();
        }
        if buyable.is_none() || !user.is_active {
            user.locked_out_since = now();
        }
        if last_resort.is_none() || !user.is_active {
            user.walled_in_since = now();
        }
        user.longest_stall = user.longest_stall.max(now() - user.stalled_since);
        // Each stall is reported once, and its clock runs on.
        let crosses =
            |since: Duration, bound| (self.last_checked..now()).contains(&(since + bound));
        let lockouts = [
            (buyable, user.locked_out_since, LOCKOUT_BOUND),
            (last_resort, user.walled_in_since, PREPAID_EXIT_WAIT + 2 * LOCKOUT_BOUND),
        ];
        let lockouts = lockouts
            .map(|(path, since, bound)| Some(bound).zip(path.filter(|_| crosses(since, bound))));
        if let Some(path) = funded.filter(|_| crosses(user.stalled_since, STALL_BOUND)) {
            let funds: Vec<_> = path.iter().map(|relay| funds_at[*relay]).collect();
            let detail = format!(
                "User({place}) got nothing for {STALL_BOUND:?}, with {funds:?} bytes at {path:?}"
            );
            self.violate(Property::Stall, detail);
        }
        for (bound, path) in lockouts.into_iter().flatten() {
            let detail = format!("User({place}) got nothing for {bound:?}, could buy {path:?}");
            self.violate(Property::Lockout, detail);
        }
    }

    /// A path through these relays that is open now, and that the user's settings allow.
    fn find_path(
        &self,
        user: usize,
        relays: &[usize],
        is_allowed: impl Fn(&[usize]) -> bool,
    ) -> Option<Vec<usize>> {
        let hops = self.users[user].hops;
        let mut paths = Vec::new();
        for &exit in relays.iter().filter(|relay| self.relays[**relay].is_exit) {
            if hops != Hops::Two {
                paths.push(vec![exit]);
            }
            if hops != Hops::One {
                let firsts = relays.iter().filter(|first| **first != exit);
                paths.extend(firsts.map(|first| vec![*first, exit]));
            }
        }
        paths.sort_by_key(Vec::len);
        paths.into_iter().find(|path| is_allowed(path) && self.is_open_since(user, path, now()))
    }

    fn is_open_since(&self, user: usize, relays: &[usize], since: Duration) -> bool {
        let mut nodes = vec![Node::User(user)];
        nodes.extend(relays.iter().copied().map(Node::Relay));
        nodes.push(Node::Origin);
        nodes.windows(2).all(|pair| self.can_talk(pair[0], pair[1], since))
    }

    fn can_talk(&self, a: Node, b: Node, since: Duration) -> bool {
        let pairs = [(a, a), (b, b), (a.min(b), a.max(b))];
        pairs.iter().all(|pair| self.last_apart.get(pair).is_none_or(|last| *last < since))
    }
}
