//! `tollgate wallet history`. The ledger keeps no account's past, so this is what one machine remembers:
//! a line of JSON beside the key for each payment that was made here, and the wallet's channels and gifts.
//!
//! It is also the write-ahead log of [`Orders`](super::account_tx::Orders). A transaction has one line from before it
//! is sent, and a later one, which replaces that, for how it ended. [`CommandWatch`] reads `order` and `outcome` too.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{AccountId, Amount, ByteCount, NetworkId, RelayId, Timestamp};
use tollgate_uplink::Uplink;
use tollgate_wallet::{CommandWatch, Wallet};

use crate::output::Output;

/// Something that moved credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Sent {
        amount: Amount,
        to: AccountId,
    },
    Gave {
        amount: Amount,
    },
    Redeemed {
        amount: Amount,
    },
    Channel {
        relay: RelayId,
        signed_bytes: ByteCount,
        fee: Amount,
    },
    /// A stake or a vote, which does no harm if it runs twice. It is not listed.
    Other,
}

/// What is known of a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Outcome {
    /// It may have run, or may yet, and the ledger can still say which.
    Pending,
    #[default]
    Done,
    /// It never ran, and never can.
    NotDone,
    /// It has expired, and the ledger no longer remembers whether it ran.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub time_ms: Timestamp,
    /// One key can be used on several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub network: Option<NetworkId>,
    #[serde(flatten)]
    pub event: Event,
    #[serde(default)]
    pub outcome: Outcome,
    /// The network and the signed transaction, encoded, in hexadecimal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<String>,
    /// Whether it ended without its own command saying how. The same request then gets this for its answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unreported: bool,
    /// Whether a list's refusal has named it since. It then answers no list's line, and `send` asks first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_named: bool,
}

/// How long a payment that is asked for again may be taken for a repeat.
pub(crate) const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// A line of the file. Keys whose names differ only in their extension share it, as do those that had one name in turn.
#[derive(Serialize, Deserialize)]
struct Line {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    owner: Option<AccountId>,
    #[serde(flatten)]
    entry: Entry,
}

fn owner(key_file: &Path) -> Option<AccountId> {
    files::read_key(key_file).ok().map(|key| key.id())
}

/// Returns once the entry would survive a power cut.
pub(super) fn append(key_file: &Path, entry: &Entry) -> Result<(), FileError> {
    let line = serde_json::json!(Line { owner: owner(key_file), entry: entry.clone() });
    // The line break comes first, so that a line which a crash cut short spoils no other.
    files::append_beside(key_file, CommandWatch::EXTENSION, format!("\n{line}").as_bytes())
}

/// What this machine has done with the key in the last 24 hours.
pub(super) fn last_day(
    key_file: &Path,
    network: NetworkId,
    now: Timestamp,
) -> Result<Vec<Entry>, FileError> {
    let since = Timestamp(now.0.saturating_sub(DAY_MS));
    Ok(read(key_file, network)?.into_iter().filter(|entry| entry.time_ms >= since).collect())
}

/// `data` is the client's folder. The uplink must have seen a checkpoint, to date its channels by.
pub fn show(
    key_file: &Path,
    data: Option<&Path>,
    uplink: &Uplink,
    output: Output,
) -> anyhow::Result<()> {
    let params = uplink.network().params();
    let mut entries = read(key_file, uplink.network().id())?;
    entries.retain(|entry| entry.event != Event::Other && entry.outcome != Outcome::NotDone);
    for entry in &mut entries {
        entry.network = None;
        entry.order = None;
        entry.is_unreported = false;
        entry.is_named = false;
    }
    let saved = |data| {
        let channels = Wallet::saved_channels(data, uplink.network())?;
        Wallet::saved_gifts(data, uplink.network()).map(|gifts| (channels, gifts))
    };
    // Only this command can say how a payment ended, and that needs no record of the wallet's.
    let saved = data.map(saved).transpose().inspect_err(|error| {
        crate::output::error_line(format_args!("Channels and gifts taken are not listed: {error}"));
    });
    let (channels, gifts) = saved.ok().flatten().unwrap_or_default();
    for channel in channels {
        let time_ms = uplink.start_of(params.opening(channel.expires)).unwrap_or_default();
        let relay = channel.relay;
        let signed_bytes = channel.signed_bytes;
        entries.push(Entry::done(
            time_ms,
            Event::Channel { relay, signed_bytes, fee: params.open_fee },
        ));
    }
    for (time_ms, amount, is_confirmed) in gifts {
        let outcome = if is_confirmed { Outcome::Done } else { Outcome::Unknown };
        entries.push(Entry { outcome, ..Entry::done(time_ms, Event::Redeemed { amount }) });
    }
    entries.sort_by_key(|entry| entry.time_ms);
    let mut lines: Vec<_> = entries.iter().map(Entry::describe).collect();
    if entries.iter().any(|entry| matches!(entry.event, Event::Gave { .. })) {
        lines.push(format!("Every gift's link is in {}.", super::where_gifts_are(key_file)));
    }
    lines.push("Not listed: what others sent, stakes, and what was done on other machines.".into());
    output.show(&entries, lines.join("\n"))
}

impl Entry {
    /// It only rises, so it tells which line is the later when a key has two files.
    fn progress(&self) -> (bool, bool, bool) {
        let is_settled = self.outcome != Outcome::Pending;
        (is_settled, is_settled && !self.is_unreported, self.is_named)
    }

    fn done(time_ms: Timestamp, event: Event) -> Self {
        Self {
            time_ms,
            network: None,
            event,
            outcome: Outcome::Done,
            order: None,
            is_unreported: false,
            is_named: false,
        }
    }

    pub fn describe(&self) -> String {
        let (sign, amount, what) = match self.event {
            Event::Other => (' ', Amount::ZERO, "a stake or a vote".into()),
            Event::Sent { amount, to } => ('-', amount, format!("sent to {}", to.to_bech32m())),
            Event::Gave { amount } => ('-', amount, "made into a gift".into()),
            Event::Redeemed { amount } => ('+', amount, "redeemed from a gift".into()),
            Event::Channel { relay, signed_bytes, fee } => (
                '-',
                signed_bytes.price().saturating_add(fee),
                format!("for {signed_bytes} through relay {relay:.8}, with the channel's fee"),
            ),
        };
        let outcome = match self.outcome {
            Outcome::Done => "",
            Outcome::Pending => " (not confirmed: it may still take effect)",
            Outcome::NotDone => " (not done, and now it never will be)",
            Outcome::Unknown => " (not confirmed, and too old for the ledger to say)",
        };
        format!("{}  {:>10}  {what}{outcome}", self.time_ms.utc(), format!("{sign}{amount}"))
    }
}

/// The last line about each of this key's transactions on one network.
pub(super) fn read(key_file: &Path, network: NetworkId) -> Result<Vec<Entry>, FileError> {
    let bytes = CommandWatch::read(&CommandWatch::files_of(key_file))?;
    let mut entries: Vec<Entry> = Vec::new();
    let mut places = BTreeMap::new();
    let owner = owner(key_file);
    for line in bytes.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice::<Line>) {
        let entry = line.entry;
        let is_anothers = line.owner.zip(owner).is_some_and(|(writer, owner)| writer != owner);
        if is_anothers || entry.network.is_some_and(|other| other != network) {
            continue;
        }
        let place = entry.order.clone().map(|order| *places.entry(order).or_insert(entries.len()));
        match place.and_then(|place| entries.get_mut(place)) {
            Some(earlier) if earlier.progress() <= entry.progress() => *earlier = entry,
            Some(_) => {}
            None => entries.push(entry),
        }
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use tollgate_platform::clock;
    use tollgate_protocol::SecretKey;

    use super::*;

    fn record(key_file: &Path, network: NetworkId, event: Event) {
        append(key_file, &Entry { network: Some(network), ..Entry::done(clock::now(), event) })
            .unwrap();
    }

    #[test]
    fn a_key_has_none_of_the_history_of_another_with_a_like_name() {
        let folder = tempfile::tempdir().unwrap();
        let network = NetworkId([1; 32]);
        let [one, two] = ["treasury.one", "treasury.two"].map(|name| folder.path().join(name));
        for key_file in [&one, &two] {
            files::write_key(key_file, &SecretKey::generate()).unwrap();
        }
        record(&one, network, Event::Gave { amount: Amount(6) });
        assert_eq!(read(&one, network).unwrap().len(), 1);
        assert!(read(&two, network).unwrap().is_empty());
        files::write_key(&one, &SecretKey::generate()).unwrap();
        assert!(read(&one, network).unwrap().is_empty());
    }

    #[cfg(unix)]
    #[test]
    fn a_key_that_is_named_by_a_link_has_the_same_history() {
        let folder = tempfile::tempdir().unwrap();
        let network = NetworkId([1; 32]);
        let [key_file, link] = ["wallet.key", "link.key"].map(|name| folder.path().join(name));
        files::write_key(&key_file, &SecretKey::generate()).unwrap();
        std::os::unix::fs::symlink(&key_file, &link).unwrap();
        record(&key_file, network, Event::Gave { amount: Amount(6) });
        assert_eq!(last_day(&link, network, clock::now()).unwrap().len(), 1);
        record(&link, network, Event::Gave { amount: Amount(7) });
        assert_eq!(last_day(&key_file, network, clock::now()).unwrap().len(), 2);
    }

    #[cfg(unix)]
    #[test]
    fn a_key_that_is_moved_and_leaves_a_link_keeps_its_history() {
        for new_name in ["safe.key", "wallet.real"] {
            let folder = tempfile::tempdir().unwrap();
            let network = NetworkId([1; 32]);
            let [key_file, moved] = ["wallet.key", new_name].map(|name| folder.path().join(name));
            files::write_key(&key_file, &SecretKey::generate()).unwrap();
            record(&key_file, network, Event::Gave { amount: Amount(6) });
            std::fs::rename(&key_file, &moved).unwrap();
            std::os::unix::fs::symlink(&moved, &key_file).unwrap();
            assert_eq!(read(&key_file, network).unwrap().len(), 1, "{new_name}");
        }
    }

    #[cfg(unix)]
    #[test]
    fn a_stale_line_beside_a_links_target_does_not_hide_that_a_payment_was_reported() {
        let folder = tempfile::tempdir().unwrap();
        let network = NetworkId([1; 32]);
        let [key_file, link] = ["wallet.key", "link.key"].map(|name| folder.path().join(name));
        let done = Entry { order: Some("00".into()), ..Entry::done(clock::now(), Event::Other) };
        append(&key_file, &Entry { is_unreported: true, ..done.clone() }).unwrap();
        append(&link, &done).unwrap();
        files::write_key(&key_file, &SecretKey::generate()).unwrap();
        std::os::unix::fs::symlink(&key_file, &link).unwrap();
        assert!(!read(&link, network).unwrap()[0].is_unreported);
    }

    #[test]
    fn a_line_that_was_cut_short_hides_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let key_file = folder.path().join("wallet.key");
        let network = NetworkId([1; 32]);
        assert!(read(&key_file, network).unwrap().is_empty());
        let sent = || Event::Sent { amount: Amount(5), to: AccountId([7; 32]) };
        record(&key_file, network, sent());
        files::append(&CommandWatch::files_of(&key_file)[0], b"\n{\"time_ms\":1,\"ev\xff").unwrap();
        record(&key_file, network, Event::Gave { amount: Amount(6) });
        let events: Vec<_> =
            read(&key_file, network).unwrap().into_iter().map(|entry| entry.event).collect();
        assert_eq!(events, [sent(), Event::Gave { amount: Amount(6) }]);
    }
}
