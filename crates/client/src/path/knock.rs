//! Carries out a [`Knocking`]: finds whether anything still answers at an exit's address.

use std::net::IpAddr;

use futures::future::{select_ok, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep_until};
use tollgate_protocol::Contact;
use tollgate_session::paths::Knocking;
use tollgate_transport::{RelayConnection, Target, Tunnel};

use crate::relays::links::LinkCache;

pub(super) struct Knocker {
    pub exit: Contact,
    pub source: Option<IpAddr>,
    pub links: LinkCache,
    /// `None` is the direct way.
    pub ways: Vec<Option<Tunnel>>,
    pub witnesses: Vec<Tunnel>,
    pub until: Instant,
}

/// A knock was answered, or a way could not be tried.
struct MayBeThere;

impl Knocker {
    pub async fn goes_unanswered(&self) -> bool {
        try_join_all(self.ways.iter().map(|way| self.try_way(way.as_ref()))).await.is_ok()
    }

    /// The witnesses' pongs are its clock, so it stands still while the user is offline or suspended.
    async fn try_way(&self, first_hop: Option<&Tunnel>) -> Result<(), MayBeThere> {
        let witnesses = first_hop.map_or(&self.witnesses[..], std::slice::from_ref);
        if witnesses.is_empty() {
            return Err(MayBeThere);
        }
        let pace = self.until.saturating_duration_since(Instant::now()) / Knocking::ROUNDS;
        let mut knocks = FuturesUnordered::new();
        for round in 1..=Knocking::ROUNDS {
            if round < Knocking::ROUNDS {
                knocks.push(self.knock(first_hop));
            }
            let due = Instant::now() + pace;
            let mut pong = std::pin::pin!(async {
                let pongs = witnesses.iter().map(|witness| witness.ping().boxed());
                select_ok(pongs).await.map(drop).or(Err(MayBeThere))?;
                sleep_until(due).await;
                Ok(())
            });
            loop {
                tokio::select! {
                    biased;
                    Some(outcome) = knocks.next() => outcome?,
                    outcome = &mut pong => break outcome?,
                }
            }
        }
        Ok(())
    }

    /// It succeeds if the connection is refused or times out.
    async fn knock(&self, first_hop: Option<&Tunnel>) -> Result<(), MayBeThere> {
        let has_failed = match first_hop {
            Some(first_hop) => {
                let opened = first_hop.open(&Target::Relay(self.exit.clone())).await;
                opened.is_err_and(|error| error.is_destinations_fault())
            }
            None => {
                self.links.record(&self.exit).await.or(Err(MayBeThere))?;
                RelayConnection::dial(&self.exit, self.source, None).await.is_err()
            }
        };
        if has_failed { Ok(()) } else { Err(MayBeThere) }
    }
}
