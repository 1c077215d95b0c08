//! Backoff for each route by itself, while one request is repeated.
//!
//! `Busy` and `NotYet` are only one validator's word. If they slowed a whole call, a liar could keep its caller
//! from noticing that the others are back. And if the last word counted, a liar could hide theirs.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tollgate_protocol::rpc::{Response, RpcError};

use crate::uplink::is_denial;
use crate::{Backoff, CallError};

/// What each route last said to the request, by its place.
pub(crate) struct Pacing {
    first: Backoff,
    routes: Mutex<BTreeMap<usize, Pace>>,
}

struct Pace {
    backoff: Backoff,
    /// When it may be asked again, if its last word was that it is behind.
    behind_until: Option<Instant>,
    has_denied: bool,
}

impl Pacing {
    pub fn new(first: Backoff) -> Self {
        Self { first, routes: Mutex::default() }
    }

    /// Whether a route's last word was that it is behind.
    pub fn is_behind(&self, route: usize) -> bool {
        self.routes.lock().get(&route).is_some_and(|pace| pace.behind_until.is_some())
    }

    /// Waits until a route may be asked.
    pub async fn ready(&self, route: usize) {
        let until = self.routes.lock().get(&route).and_then(|pace| pace.behind_until);
        if let Some(until) = until {
            sleep_until(until).await;
        }
    }

    /// Takes note of the reply to a request that left at `asked`.
    pub fn handle_reply(&self, route: usize, asked: Instant, reply: &Result<Response, CallError>) {
        let mut routes = self.routes.lock();
        let new = || Pace { backoff: self.first.clone(), behind_until: None, has_denied: false };
        let pace = routes.entry(route).or_insert_with(new);
        let is_behind =
            matches!(reply, Err(CallError::Unanswered(RpcError::NotYet | RpcError::Busy)));
        // Counted from the start, since a validator that held the request drops it if nobody waits.
        pace.behind_until = is_behind.then(|| asked + pace.backoff.next_pause());
        pace.has_denied = reply.as_ref().is_err_and(is_denial);
    }

    /// Whether one of so many routes is behind, and none that is surely honest has said no.
    pub fn is_worth_repeating(&self, routes: usize, max_liars: usize) -> bool {
        let all = self.routes.lock();
        let paces = || all.range(..routes).map(|(_, pace)| pace);
        paces().any(|pace| pace.behind_until.is_some())
            && paces().filter(|pace| pace.has_denied).count() <= max_liars
    }
}
