//! The [outbox](crate::outbox) on disk: a line of JSON for each version of each entry.
//!
//! The ledger keeps no account's past, so unlike the wallet's record this cannot be rebuilt. It is only ever appended
//! to, and it is kept with the key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tollgate_platform::files::{self, FileError};
use tollgate_platform::home::Ownership;
use tollgate_protocol::{AccountId, Digest, Network, NetworkId, Timestamp, codec};

use crate::outbox::{Confirmation, Entry, Event, Order, Outbox, Outcome, RequestId};

pub(crate) const EXTENSION: &str = "history";
/// The field of a line that covers all its others. Earlier releases wrote none.
const CHECKSUM: &str = "checksum";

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
    #[serde(default, rename = "is_named", skip_serializing_if = "std::ops::Not::not")]
    was_mentioned: bool,
    // The first release wrote none of the rest.
    #[serde(skip_serializing_if = "Option::is_none")]
    gift: Option<String>,
    genesis: Option<NetworkId>,
    id: Option<Digest>,
    #[serde(default)]
    version: u32,
    request: Option<RequestId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    list_end: Option<RequestId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    serial: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    asked_ms: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    confirmation: Option<Confirmation>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_lost: bool,
}

impl History {
    pub fn read(&self) -> Result<Outbox, FileError> {
        // Lines that have no version are put in order by how far they have come.
        let rank = |entry: &Entry| {
            let is_settled = entry.outcome != Outcome::Pending;
            (entry.version, is_settled, !entry.is_unreported, entry.was_mentioned)
        };
        let mut entries = BTreeMap::<Digest, Entry>::new();
        let mut damage = None;
        for path in self.ownership.files(EXTENSION) {
            let bytes = std::fs::read(&path).map_err(FileError::at(&path))?;
            for (number, line) in (1..).zip(bytes.split(|&byte| byte == b'\n')) {
                if is_damaged(line) {
                    damage.get_or_insert_with(|| format!("line {number} of {}", path.display()));
                    continue;
                }
                let Some(entry) = self.parse(without_zeros(line)) else { continue };
                if entries.get(&entry.id).is_none_or(|known| rank(known) <= rank(&entry)) {
                    entries.insert(entry.id, entry);
                }
            }
        }
        Ok(Outbox::new(entries.into_values(), damage))
    }

    /// Whether another key has written to its files.
    pub fn is_shared(&self) -> Result<bool, FileError> {
        for path in self.ownership.files(EXTENSION) {
            let bytes = std::fs::read(&path).map_err(FileError::at(&path))?;
            let lines = bytes.split(|&byte| byte == b'\n');
            let mut owners =
                lines.filter_map(|line| serde_json::from_slice::<Line>(line).ok()?.owner);
            if owners.any(|owner| owner != self.account) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns once the entries would survive a power cut.
    pub fn append(&self, entries: &[Entry]) -> Result<(), FileError> {
        // The line break comes first, so that a line which a crash cut short spoils no other.
        let line = |entry| {
            let mut line = serde_json::json!(self.line_of(entry));
            line[CHECKSUM] = checksum(&line).into();
            format!("\n{line}")
        };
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
            was_mentioned: entry.was_mentioned,
            list_end: entry.list_end,
            serial: entry.serial,
            asked_ms: entry.asked,
            gift: entry.gift.map(|gift| gift.to_string()),
            genesis: Some(self.network.genesis_hash()),
            id: Some(entry.id),
            version: entry.version,
            request: Some(entry.request),
            confirmation: entry.confirmation,
            is_lost: entry.is_lost,
        }
    }

    fn parse(&self, text: &[u8]) -> Option<Entry> {
        let line: Line = serde_json::from_slice(text).ok()?;
        let bytes = line.order.and_then(|order| hex::decode(order).ok());
        let signed = bytes.as_ref().and_then(|bytes| codec::decode_stored(bytes).ok());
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
        let mut confirmation = line.confirmation.filter(|_| is_believed);
        if let Some(order) = &order {
            confirmation = confirmation.map(|it| it.of_nonce(order.unverified().nonce));
        }
        Some(Entry {
            version: line.version,
            outcome: if is_believed { line.outcome } else { Outcome::Pending },
            order: order.filter(|_| !is_void),
            gift: line.gift.and_then(|link| link.parse().ok()),
            is_unreported: line.is_unreported || was_cut_off,
            was_mentioned: line.was_mentioned,
            list_end: line.list_end,
            serial: line.serial,
            asked: line.asked_ms,
            confirmation,
            is_lost: line.is_lost,
            ..Entry::new(id, request, line.time_ms, line.event)
        })
    }
}

/// A power cut can leave zeros in place of an append, and so at the end of the line before.
fn without_zeros(line: &[u8]) -> &[u8] {
    &line[..line.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
}

/// A line that a crash cut short is not damage, since nothing was sent on its word.
fn is_damaged(line: &[u8]) -> bool {
    match without_zeros(line) {
        [] => !line.is_empty(),
        text => match serde_json::from_slice::<Value>(text) {
            Ok(line) => line.get(CHECKSUM).is_some_and(|sum| *sum != checksum(&line)),
            Err(error) => !error.is_eof(),
        },
    }
}

fn checksum(line: &Value) -> String {
    let fields = line.as_object().into_iter().flatten().filter(|(name, _)| *name != CHECKSUM);
    let mut rest = Value::from_iter(fields.map(|(name, value)| (name, value.clone())));
    rest.sort_all_objects();
    hex::encode(&Digest::of("tollgate/history-line/1", &rest.to_string()).0[..8])
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tollgate_platform::home::Home;
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Action, Amount, Params};

    use super::*;
    use crate::outbox::Origin;

    const PAYEE: AccountId = AccountId([7; 32]);
    const SENT: Event = Event::Sent { amount: Amount(5), to: PAYEE };

    fn network() -> Network {
        Authority::new(Params::for_epoch_ms(600_000), Vec::new()).network().clone()
    }

    fn open(network: &Network, key: &Path, account: u8) -> History {
        let ownership = Home::of(key, None).take().unwrap();
        History { ownership, network: network.clone(), account: AccountId([account; 32]) }
    }

    fn record(history: &History) {
        let request = RequestId::random();
        history.append(&[Entry::new(request.0, request, Timestamp(1), SENT)]).unwrap();
    }

    fn refusal(history: &History) -> Option<String> {
        let action = Action::Transfer { to: PAYEE, amount: Amount(5) };
        let request = RequestId::named("order");
        let mut outbox = history.read().unwrap();
        let step = outbox.handle_request(request, &action, SENT, Origin::KeepsId, Timestamp(2));
        step.err().map(|error| error.to_string())
    }

    #[test]
    fn a_key_has_none_of_the_history_of_another_with_a_like_name() {
        let folder = tempfile::tempdir().unwrap();
        let network = network();
        let one = open(&network, &folder.path().join("treasury.one"), 1);
        let two = open(&network, &folder.path().join("treasury.two"), 2);
        record(&one);
        assert_eq!([one, two].map(|history| history.read().unwrap().entries().count()), [1, 0]);
    }

    #[test]
    fn an_append_that_a_crash_cut_short_hides_no_other_line_and_stops_no_payment() {
        for torn in [&b"\n{\"time_ms\":1,\"ev\xff"[..], b"\n{\"time\0\0", &[0; 40]] {
            let folder = tempfile::tempdir().unwrap();
            let history = open(&network(), &folder.path().join("wallet.key"), 1);
            record(&history);
            files::append(&history.ownership.file(EXTENSION), torn).unwrap();
            record(&history);
            assert_eq!(history.read().unwrap().entries().count(), 2);
            assert_eq!(refusal(&history), None);
        }
    }

    #[test]
    fn a_flipped_bit_that_leaves_valid_json_is_damage() {
        let folder = tempfile::tempdir().unwrap();
        let history = open(&network(), &folder.path().join("wallet.key"), 1);
        record(&history);
        let path = history.ownership.file(EXTENSION);
        let whole = std::fs::read(&path).unwrap();
        for place in (0..whole.len()).filter(|place| whole[*place].is_ascii_digit()) {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            std::fs::write(&path, flipped).unwrap();
            assert!(refusal(&history).unwrap().contains("line 2 of"));
        }
    }

    #[test]
    fn a_payment_with_an_id_is_refused_while_a_line_is_damaged() {
        for (damaged, line) in [(&[0; 400][..], "line 1 of"), (b"\n{\"time_ms\";1}", "line 2 of")] {
            let folder = tempfile::tempdir().unwrap();
            let history = open(&network(), &folder.path().join("wallet.key"), 1);
            files::append(&history.ownership.file(EXTENSION), damaged).unwrap();
            assert!(refusal(&history).unwrap().contains(line));
        }
    }
}
