//! `tollgate wallet history`. The ledger keeps no account's past, so this is what one machine remembers:
//! a line of JSON beside the key for each payment that was made here, and the wallet's channels.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_platform::clock;
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{AccountId, Amount, ByteCount, RelayId, Timestamp};
use tollgate_uplink::Uplink;
use tollgate_wallet::Wallet;

use crate::output::Output;

/// Something that moved credit.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Sent { amount: Amount, to: AccountId },
    Gave { amount: Amount },
    Redeemed { amount: Amount },
    Channel { relay: RelayId, signed_bytes: ByteCount, fee: Amount },
}

#[derive(Debug, Serialize, Deserialize)]
struct Entry {
    time_ms: Timestamp,
    #[serde(flatten)]
    event: Event,
}

/// The credit has moved whether or not this can be written, so a failure is only logged.
pub fn record(key_file: &Path, event: Event) {
    let entry = Entry { time_ms: clock::now(), event };
    // The line break comes first, so that a line which a crash cut short spoils no other.
    let line = format!("\n{}", serde_json::json!(entry));
    if let Err(error) = files::append(&file_of(key_file), line.as_bytes()) {
        tracing::warn!("this will be missing from `tollgate wallet history`: {error}");
    }
}

/// What this machine has done with the key in the last 24 hours.
pub(super) fn last_day(key_file: &Path) -> Result<Vec<Event>, FileError> {
    const DAY_MS: u64 = 24 * 60 * 60 * 1000;
    let since = Timestamp(clock::now().0.saturating_sub(DAY_MS));
    let entries = read(key_file)?.into_iter().filter(|entry| entry.time_ms >= since);
    Ok(entries.map(|entry| entry.event).collect())
}

/// `data` is the client's folder. The uplink must have seen a checkpoint, to date its channels by.
pub fn show(
    key_file: &Path,
    data: Option<&Path>,
    uplink: &Uplink,
    output: Output,
) -> anyhow::Result<()> {
    let params = uplink.network().params();
    let mut entries = read(key_file)?;
    for channel in data.map(Wallet::saved_channels).transpose()?.unwrap_or_default() {
        let time_ms = uplink.start_of(params.opening(channel.expires)).unwrap_or_default();
        let relay = channel.relay;
        let signed_bytes = channel.signed_bytes;
        entries.push(Entry {
            time_ms,
            event: Event::Channel { relay, signed_bytes, fee: params.open_fee },
        });
    }
    entries.sort_by_key(|entry| entry.time_ms);
    let mut lines: Vec<_> = entries.iter().map(Entry::describe).collect();
    lines.push(
        "Not listed: the invitation that you joined by, what others sent, stakes, and what was done on other machines."
            .into(),
    );
    output.show(&entries, lines.join("\n"))
}

impl Entry {
    fn describe(&self) -> String {
        let (sign, amount, what) = match self.event {
            Event::Sent { amount, to } => ('-', amount, format!("sent to {}", to.to_bech32m())),
            Event::Gave { amount } => ('-', amount, "made into a gift".into()),
            Event::Redeemed { amount } => ('+', amount, "redeemed from a gift".into()),
            Event::Channel { relay, signed_bytes, fee } => (
                '-',
                signed_bytes.price().saturating_add(fee),
                format!("for {signed_bytes} through relay {relay:.8}, with the channel's fee"),
            ),
        };
        format!("{}  {:>10}  {what}", self.time_ms.utc(), format!("{sign}{amount}"))
    }
}

fn read(key_file: &Path) -> Result<Vec<Entry>, FileError> {
    let path = file_of(key_file);
    let bytes = match std::fs::read(&path).map_err(FileError::at(&path)) {
        Err(error) if error.is_missing() => Vec::new(),
        bytes => bytes?,
    };
    Ok(bytes.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice).collect())
}

fn file_of(key_file: &Path) -> PathBuf {
    key_file.with_extension("history")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_was_cut_short_hides_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let key_file = folder.path().join("wallet.key");
        assert!(read(&key_file).unwrap().is_empty());
        let sent = || Event::Sent { amount: Amount(5), to: AccountId([7; 32]) };
        record(&key_file, sent());
        files::append(&file_of(&key_file), b"\n{\"time_ms\":1,\"ev\xff").unwrap();
        record(&key_file, Event::Gave { amount: Amount(6) });
        let events: Vec<_> =
            read(&key_file).unwrap().into_iter().map(|entry| entry.event).collect();
        assert_eq!(events, [sent(), Event::Gave { amount: Amount(6) }]);
    }
}
