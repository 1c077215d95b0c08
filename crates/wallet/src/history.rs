//! The [outbox](crate::outbox) on disk: a line of JSON for each version of each entry.
//!
//! The ledger keeps no account's past, so unlike the wallet's record this cannot be rebuilt. It is only ever appended
//! to, and it is kept with the key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tollgate_platform::files::{self, FileError};
use tollgate_platform::home::Ownership;
use tollgate_protocol::{AccountId, Digest, Network, NetworkId, Timestamp, codec};

use crate::outbox::{Entry, Event, Order, Outbox, Outcome, RequestId};

const EXTENSION: &str = "history";

/// One key's history on one network.
pub(crate) struct History {
    pub ownership: Ownership,
    pub network: Network,
    pub account: AccountId,
}

/// Keys whose names differ only in their extension share a file, as do those that had one name in turn.
#[derive(Serialize, Deserialize)]
struct Line {
    owner: Option<AccountId>,
    time_ms: Timestamp,
    network: Option<NetworkId>,
    #[serde(flatten)]
    event: Event,
    #[serde(default)]
    outcome: Outcome,
    /// The network and the signed transaction, encoded, in hexadecimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    order: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unreported: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_named: bool,
    // The first release wrote none of the rest.
    #[serde(skip_serializing_if = "Option::is_none")]
    gift: Option<String>,
    genesis: Option<NetworkId>,
    id: Option<Digest>,
    #[serde(default)]
    version: u32,
    request: Option<RequestId>,
}

impl History {
    pub fn read(&self) -> Result<Outbox, FileError> {
        // Lines that have no version are put in order by how far they have come.
        let rank = |entry: &Entry| {
            let is_settled = entry.outcome != Outcome::Pending;
            (entry.version, is_settled, !entry.is_unreported, entry.is_named)
        };
        let mut entries = BTreeMap::<Digest, Entry>::new();
        for path in self.ownership.files(EXTENSION) {
            let bytes = std::fs::read(&path).map_err(FileError::at(&path))?;
            for entry in bytes.split(|&byte| byte == b'\n').filter_map(|line| self.parse(line)) {
                if entries.get(&entry.id).is_none_or(|known| rank(known) <= rank(&entry)) {
                    entries.insert(entry.id, entry);
                }
            }
        }
        Ok(Outbox::new(entries.into_values()))
    }

    /// Returns once the entries would survive a power cut.
    pub fn append(&self, entries: &[Entry]) -> Result<(), FileError> {
        // The line break comes first, so that a line which a crash cut short spoils no other.
        let line = |entry| format!("\n{}", serde_json::json!(self.line_of(entry)));
        let lines: String = entries.iter().map(line).collect();
        self.ownership.write(EXTENSION, |path| files::append(path, lines.as_bytes()))
    }

    fn line_of(&self, entry: &Entry) -> Line {
        let network = self.network.id();
        Line {
            owner: Some(self.account),
            time_ms: entry.time,
            network: Some(network),
            event: entry.event,
            outcome: entry.outcome,
            order: entry.order.as_ref().map(|order| hex::encode(codec::encode(&(network, order)))),
            is_unreported: entry.is_unreported,
            is_named: entry.is_named,
            gift: entry.gift.map(|gift| gift.to_string()),
            genesis: Some(self.network.genesis_hash()),
            id: Some(entry.id),
            version: entry.version,
            request: Some(entry.request),
        }
    }

    fn parse(&self, text: &[u8]) -> Option<Entry> {
        let line: Line = serde_json::from_slice(text).ok()?;
        let bytes = line.order.and_then(|order| hex::decode(order).ok());
        let signed = bytes.as_ref().and_then(|bytes| codec::decode(bytes, bytes.len()).ok());
        let (signed_for, order): (Option<NetworkId>, Option<Order>) = signed.unzip();
        if line.owner.is_some_and(|owner| owner != self.account)
            || line.network.or(signed_for).is_some_and(|network| network != self.network.id())
        {
            return None;
        }
        // What a genesis that the wallet has gone back from said may be false. What was signed there is valid here.
        let is_believed = line.genesis.is_none_or(|genesis| {
            genesis == self.network.genesis_hash() || self.network.succeeds(genesis)
        });
        let id = line.id.unwrap_or(RequestId::of("order", &bytes.as_deref().unwrap_or(text)).0);
        let request = line.request.unwrap_or(match (line.event, &order) {
            (Event::Redeemed { .. }, Some(order)) => RequestId::of_gift(order.signer()),
            _ => RequestId(id),
        });
        let was_cut_off = line.version == 0
            && line.outcome == Outcome::Pending
            && matches!(line.event, Event::Sent { .. } | Event::Redeemed { .. });
        // A transfer that never ran is not why its gift is empty.
        let is_void =
            line.outcome == Outcome::NotDone && matches!(line.event, Event::Redeemed { .. });
        Some(Entry {
            version: line.version,
            outcome: if is_believed { line.outcome } else { Outcome::Pending },
            order: order.filter(|_| !is_void),
            gift: line.gift.and_then(|link| link.parse().ok()),
            is_unreported: line.is_unreported || was_cut_off,
            is_named: line.is_named,
            ..Entry::new(id, request, line.time_ms, line.event)
        })
    }
}
