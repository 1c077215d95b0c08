//! Telling a relay that it is blocked.
//!
//! A relay that fails a direct dial and then answers through a first hop is alive, and the client's own link works.
//! That hop passes the complaint on for free, so the relay does not see whose it is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};
use tollgate_protocol::{Contact, RelayId};

use super::FailureReason;
use super::access::Access;
use super::roster::{Entry, Standing};
use crate::timers;

const PAUSE: Duration = Duration::from_secs(30);
/// A relay counts a complaint for an hour, so it counts each user once.
const AGAIN_AFTER: Duration = Duration::from_secs(3600);

/// Looks into each relay that has stopped answering, while another works.
pub(crate) fn run(access: Arc<Access>) -> impl Future<Output = ()> {
    // The last run may have just complained of these. The first plan forgets their standing.
    let mut checked = BTreeMap::new();
    for (&relay, entry) in &access.roster.lock().known.relays {
        if entry.standing == Standing::Failed {
            checked.insert(relay, Instant::now());
        }
    }
    keep_checking(access, checked)
}

async fn keep_checking(access: Arc<Access>, mut checked: BTreeMap<RelayId, Instant>) {
    let mut looked_at = Instant::now();
    loop {
        sleep_until(looked_at + PAUSE).await;
        looked_at = Instant::now();
        checked.retain(|_, at: &mut Instant| at.elapsed() < AGAIN_AFTER);
        let mut due = Vec::new();
        for contact in suspects(&access) {
            if !checked.contains_key(&contact.relay) && access.first_hop().is_some() {
                checked.insert(contact.relay, Instant::now());
                due.push(contact);
            }
        }
        // All at once, since each that is dead takes the whole timeout.
        let checks = due.iter().map(|contact| complain_if_blocked(&access, contact));
        timeout(timers::CONNECT, join_all(checks)).await.ok();
    }
}

/// A relay behind NAT is left out, since a hole may fail to open with no censor's help.
fn suspects(access: &Access) -> Vec<Contact> {
    let is_suspect = |entry: &&Entry| {
        entry.avoided.as_ref().is_some_and(FailureReason::may_have_moved)
            && entry.contact.via.is_none()
            && access.links.has_dialled(&entry.contact)
    };
    let roster = access.roster.lock();
    roster.known.relays.values().filter(is_suspect).map(|entry| entry.contact.clone()).collect()
}

async fn complain_if_blocked(access: &Access, contact: &Contact) -> Option<()> {
    access.links.share(contact).await.err()?;
    access.first_hop()?.pass_complaint(contact).await.ok()
}
