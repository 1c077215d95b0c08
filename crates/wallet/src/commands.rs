//! Keeps a running wallet from showing credit that a command on the same machine has paid away.
//!
//! A command appends a line of JSON to the history beside the key before it sends a transaction, and another
//! once it knows the outcome. If it is killed between the two, the transaction can run until it expires.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{AccountTx, Epoch, NetworkId, Signed, codec};

use crate::Wallet;

/// Watches the history of a key's commands.
pub struct CommandWatch {
    files: Vec<PathBuf>,
    seen: Mutex<Seen>,
}

struct Seen {
    length: u64,
    /// The network and last valid epoch of each transaction whose outcome is not recorded.
    pending: Vec<(NetworkId, Epoch)>,
}

/// The part of a line that matters here.
#[derive(Deserialize)]
struct Line {
    order: String,
    outcome: String,
}

impl CommandWatch {
    /// That of a history's files.
    pub const EXTENSION: &str = "history";

    /// Call it before the wallet first reads its account.
    pub fn new(key_file: &Path) -> Self {
        let files = Self::files_of(key_file);
        Self { seen: Seen::read(&files).into(), files }
    }

    /// Where a key's history is.
    pub fn files_of(key_file: &Path) -> Vec<PathBuf> {
        files::beside(key_file, Self::EXTENSION)
    }

    /// The lines of those files. Each begins with its line break.
    pub fn read(files: &[PathBuf]) -> Result<Vec<u8>, FileError> {
        let mut lines = Vec::new();
        for path in files {
            match std::fs::read(path).map_err(FileError::at(path)) {
                Err(error) if error.is_missing() => {}
                bytes => lines.extend(bytes?),
            }
        }
        Ok(lines)
    }

    /// If a command may have used the account, has it read again, and waits a moment for the new balance.
    pub async fn heed(&self, wallet: &Wallet) {
        const TIMEOUT: Duration = Duration::from_secs(3);
        {
            let mut seen = self.seen.lock();
            let length: u64 =
                self.files.iter().flat_map(std::fs::metadata).map(|file| file.len()).sum();
            if length != seen.length {
                *seen = Seen::read(&self.files);
            } else if seen.pending.is_empty() {
                return;
            }
            // One that has expired is forgotten only now, so that a reading follows its last chance to run.
            let epoch = wallet.latest_epoch();
            seen.pending
                .retain(|&(network, last)| network == wallet.network().id() && epoch <= Some(last));
            wallet.doubt_account();
        }
        let deadline = Instant::now() + TIMEOUT;
        while wallet.known_balance().is_none() && Instant::now() < deadline {
            sleep(Duration::from_millis(20)).await;
        }
    }
}

impl Seen {
    fn read(files: &[PathBuf]) -> Self {
        let bytes = CommandWatch::read(files).unwrap_or_default();
        let lines = bytes.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice::<Line>);
        // A transaction is pending until any line says otherwise.
        let mut outcomes = BTreeMap::new();
        for Line { order, outcome } in lines {
            *outcomes.entry(order).or_insert(true) &= outcome == "pending";
        }
        outcomes.retain(|_, is_pending| *is_pending);
        let expiry = |order: &String| {
            let bytes = hex::decode(order).ok()?;
            let (network, signed): (NetworkId, Signed<AccountTx>) =
                codec::decode(&bytes, bytes.len()).ok()?;
            Some((network, signed.unverified().valid_through))
        };
        Self { length: bytes.len() as u64, pending: outcomes.keys().filter_map(expiry).collect() }
    }
}
