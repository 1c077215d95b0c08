//! Sends what the [claim book](super::ClaimBook) says is due, until a quorum has acknowledged it.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{Claims, Fact, Signed, Transaction};
use tollgate_uplink::Answer;

use crate::shared::Shared;

/// The most batches on their way at once: 16,000 channels.
const MAX_IN_FLIGHT: usize = 16;
/// After this a batch is made afresh, with newer receipts. A validator that is only slow still logs
/// the old one.
pub const CLAIM_TIMEOUT: Duration = Duration::from_secs(6);
/// A validator that sits on a batch for this long is not waited for alone. The grace is two seconds.
pub const CLAIM_PATIENCE: Duration = Duration::from_millis(600);

pub(crate) async fn run(relay: &Shared) {
    let mut in_flight = FuturesUnordered::new();
    loop {
        let time = relay.ledger_time();
        let next_sweep = {
            let book = &mut relay.desk.lock().book;
            while in_flight.len() < MAX_IN_FLIGHT
                && let Some(claims) = book.poll_claims(time)
            {
                in_flight.push(submit(relay, claims));
            }
            book.poll_timeout(time)
        };
        // News of the ledger's clock can come with any answer, so never sleep for long.
        let pause = next_sweep.map_or(u64::MAX, |at| at.ms_since(time.now)).min(250);
        tokio::select! {
            Some(()) = in_flight.next() => {}
            () = sleep(Duration::from_millis(pause)) => {}
        }
    }
}

async fn submit(relay: &Shared, claims: Claims) {
    let signed = Signed::new(relay.network().id(), &relay.key, claims.clone());
    let uplink = relay.uplink.with_patience(CLAIM_PATIENCE);
    let answer = timeout(CLAIM_TIMEOUT, uplink.submit(Transaction::Claims(signed))).await;
    let Ok(Ok(Answer { fact: Fact::Saved { epoch, refused, total }, .. })) = answer else {
        let error = answer.ok().and_then(Result::err).map(tracing::field::display);
        tracing::debug!(receipts = claims.receipts.len(), error, "claims were not acknowledged");
        sleep(Duration::from_millis(tollgate_runtime::random_range(200..600))).await;
        return relay.desk.lock().book.handle_failure(&claims);
    };
    let mut desk = relay.desk.lock();
    let outcome = desk.book.handle_saved(&claims, &refused);
    outcome.dead.iter().for_each(|channel| desk.handle_dead(*channel));
    relay.accounts.lock().handle_acknowledged(epoch, total, &outcome);
    relay.archive_soon();
    if outcome.refused.0 > 0 {
        tracing::warn!(lost = %outcome.refused, "the ledger refused receipts of ended channels");
    }
}
