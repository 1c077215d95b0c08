//! Adds a client's further connections to its session.
//!
//! A session that has paid outlives its connections, and waits for its client for as long as a silent one would.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncBufRead;
use tollgate_limit::connections::ConnectionCap;
use tollgate_protocol::Digest;
use tollgate_transport::link::{Driver, Join, LaneId, NewLane, Role, Side};
use tollgate_transport::padding::{Padded, RecordWrite};
use tollgate_transport::wire::Binding;
use tollgate_transport::{Link, Transport};

use super::overhead::{Charged, OverheadAccount};
use crate::budget::Budget;

/// The sessions that can be joined, by ticket. Clones share them.
#[derive(Clone)]
pub(crate) struct Tickets {
    sessions: Arc<Mutex<HashMap<Digest, Session>>>,
    /// A session's first connection is counted with the session, and the others here.
    joined: Arc<ConnectionCap<Digest>>,
}

#[derive(Clone)]
struct Session {
    link: Link,
    overhead: Arc<OverheadAccount>,
}

/// One session's entry, until it is dropped.
pub(super) struct Ticket {
    tickets: Tickets,
    name: Digest,
}

/// Which lane of an older session a connection has become, if any. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Joined(Arc<OnceLock<(Link, LaneId)>>);

impl Joined {
    /// Whether its session has an older lane.
    pub fn is_extra(&self) -> bool {
        self.0.get().is_some_and(|(link, id)| link.lanes().iter().any(|(other, ..)| other < id))
    }
}

impl Tickets {
    pub fn new(budget: &Budget) -> Self {
        Self { sessions: Arc::default(), joined: Arc::new(ConnectionCap::new(budget.lanes)) }
    }

    /// Makes a lane of a new connection. It returns a new session, and nothing if the connection
    /// belongs to an older one.
    pub(super) async fn receive<T: Transport + AsyncBufRead + RecordWrite>(
        &self,
        stream: Padded<T>,
        (join, role): (Join, Role),
        binding: Binding,
        overhead: Arc<OverheadAccount>,
        joined: Joined,
    ) -> Option<(Link, Driver, Ticket)> {
        if join.lane == 0 {
            let (link, driver) = Link::new(Side::Relay);
            let session = Session { link: link.clone(), overhead };
            link.add_lane(session.lane(stream, 0, role));
            let name = Join::ticket(binding);
            self.sessions.lock().insert(name, session);
            return Some((link, driver, Ticket { tickets: self.clone(), name }));
        }
        let Some(session) = self.sessions.lock().get(&join.ticket).cloned() else {
            return Join::refuse(stream).await.ok().and(None);
        };
        let permit = self.joined.try_enter(join.ticket)?;
        let until = Some(
            async move {
                permit.evicted.clone().cancelled().await;
                drop(permit)
            }
            .boxed(),
        );
        joined.0.get_or_init(|| (session.link.clone(), join.lane));
        session.link.add_lane(NewLane { until, ..session.lane(stream, join.lane, role) });
        session.link.retire_lanes(join.retires.min(join.lane));
        None
    }
}

impl Session {
    fn lane<T: Transport + AsyncBufRead + RecordWrite>(
        &self,
        mut stream: Padded<T>,
        id: LaneId,
        role: Role,
    ) -> NewLane {
        stream.follow(self.link.openings());
        let is_direct = stream.has_peer_padded();
        let connection = Box::new(Charged::new(stream, self.overhead.clone()));
        NewLane { id, role, is_direct, connection, join: None, until: None }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.tickets.sessions.lock().remove(&self.name);
    }
}
