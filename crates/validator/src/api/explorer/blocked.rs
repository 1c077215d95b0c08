//! The table of relays that users cannot reach.

use tollgate_web::page::{self, Markup, section, table};

use crate::signing::blocking::BlockedRelay;

const ROWS_SHOWN: usize = 50;

pub fn show(blocked: &[BlockedRelay]) -> Markup {
    let hint = format!(
        "{} in all. Their users have reached them through other relays, to say that they cannot directly. \
         /v1/blocked has the whole table.",
        blocked.len()
    );
    let rows = blocked.iter().take(ROWS_SHOWN).map(|BlockedRelay { relay, blocked }| {
        let complaints = page::exact("complaints", blocked.complaints.into());
        [page::id(relay), page::time(blocked.since), complaints]
    });
    let headings = ["Relay", "Since", "Complaints in the last hour"];
    section("Blocked relays", &hint, table(headings, rows, "None."))
}
