//! A session on a single connection, for stand-ins of either end in tests and benchmarks.

use std::future::poll_fn;

use tollgate_protocol::Digest;
use tollgate_session::wire::Request;

use super::{Driver, Join, Link, NewLane, RawStream, Role, Side};
use crate::io::Transport;

impl Link {
    /// Begins a client's session on a connection that has shaken hands.
    pub fn on(connection: impl Transport) -> (Self, Driver) {
        Self::alone(Side::Client, connection, Some(Join::new(Digest::ZERO, 0, 0, Role::Main)))
    }

    /// Gives `serve` each request of the session that a client begins on this connection, until it ends.
    pub async fn serve(mut connection: impl Transport, mut serve: impl FnMut(RawStream, Request)) {
        if Join::read(&mut connection).await.is_none_or(|(join, _)| join.lane != 0) {
            return;
        }
        let (link, mut driver) = Self::alone(Side::Relay, connection, None);
        poll_fn(|cx| {
            driver.receive(cx);
            while let Some((stream, Some(request))) = link.accept() {
                serve(stream, request);
            }
            driver.poll_send(cx).map(drop)
        })
        .await;
    }

    /// Runs one end in a task of its own, on a connection that has no [`Join`].
    pub fn spawn(side: Side, connection: impl Transport) -> Self {
        let (link, driver) = Self::alone(side, connection, None);
        tokio::spawn(driver);
        link
    }

    fn alone(side: Side, connection: impl Transport, join: Option<Join>) -> (Self, Driver) {
        let (link, driver) = Self::new(side);
        let connection = Box::new(connection);
        link.add_lane(NewLane {
            id: 0,
            role: Role::Main,
            is_direct: true,
            connection,
            join,
            until: None,
        });
        (link, driver)
    }
}
