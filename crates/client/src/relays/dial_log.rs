//! The relays that may have seen this device's address, and so must never be its exit with two hops.
//!
//! A relay may have seen the address of a dial that failed, so the log is written ahead: a relay is
//! on disk before the first packet leaves for it. It is kept with any number of hops, since the user
//! may choose two later, and the client and wallet commands all add to it. It is apart from the relay
//! table, which forgets relays and is not saved until the network is known.
//!
//! Nothing else can tell of a dial that led to no channel. So the log is kept twice, in the data folder
//! and beside the key, and whatever either copy has counts. A lost or old folder then forgets nothing.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_platform::files::{self, FileError, FileLock, Problem};
use tollgate_protocol::{ChannelId, Contact, RelayId};

use super::exit_flags::{ExitFlag, ExitFlags};

/// Clones share it.
#[derive(Clone)]
pub(crate) struct DialLog {
    current: Arc<Mutex<Contents>>,
    copies: Arc<tokio::sync::Mutex<Copies>>,
    /// Those in the folder, and those beside the key.
    exits: Arc<[ExitFlags]>,
    /// Whether no dial is made unless it is logged beside the key's own file.
    needs_copy_beside_key: bool,
}

struct Copies {
    folder: PathBuf,
    key: PathBuf,
    in_folder: LogFile,
    /// They are written only while the key is a file. A key that is a link has two.
    beside_key: Vec<LogFile>,
}

struct LogFile {
    path: PathBuf,
    /// As this process last read or wrote it.
    saved: Contents,
}

/// Its lists have their oldest items first.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Contents {
    /// Whether the client last ran with two hops.
    spares_exits: bool,
    dialled: Vec<RelayId>,
    /// The channels that this device has held at relays which had not seen its address.
    exit_channels: Vec<ChannelId>,
}

impl DialLog {
    const FILE: &str = "dialled";
    const FORMAT: u32 = 4;
    /// A year at the rate at which a client that is always blocked buys passes, each relay with a rendezvous.
    const MAX_DIALLED: usize = 2 * 8192;
    /// More than a wallet remembers. One that is forgotten too soon can only cost an exit, in a recovery.
    const MAX_EXIT_CHANNELS: usize = 1024;

    pub fn load(folder: &Path, key: &Path) -> Result<Self, FileError> {
        let in_folder = LogFile::load(folder.join(Self::FILE))?;
        let beside_key = files::beside(key, Self::FILE).into_iter().map(LogFile::load);
        let beside_key: Vec<_> = beside_key.collect::<Result<_, _>>()?;
        let mut current = in_folder.saved.clone();
        for copy in &beside_key {
            let spares_exits = current.spares_exits || copy.saved.spares_exits;
            current.apply(&in_folder.saved, &copy.saved);
            current.spares_exits = spares_exits;
        }
        let all = std::iter::once(&in_folder).chain(&beside_key);
        let exits = all.map(|copy| ExitFlags::beside(&copy.path)).collect();
        let copies = Copies { folder: folder.into(), key: key.into(), in_folder, beside_key };
        let current = Arc::new(Mutex::new(current));
        Ok(Self { current, copies: Arc::new(copies.into()), exits, needs_copy_beside_key: false })
    }

    /// For a command whose folder is no client's. The copy beside the key's own file is then the only one that a
    /// client of this key is sure to read, and without it that client's exits cannot be known or spared.
    pub fn require_copy_beside_key(&mut self) {
        self.needs_copy_beside_key = true;
    }

    /// Whether a relay that may become the exit must be kept from seeing the address.
    pub fn spares_exits(&self) -> bool {
        self.current.lock().spares_exits
    }

    pub fn set_spares_exits(&self, spares_exits: bool) {
        self.current.lock().spares_exits = spares_exits;
    }

    pub fn contains(&self, contact: &Contact) -> bool {
        self.current.lock().dialled.contains(&contact.relay)
    }

    /// Returns once all who will see a dial of this contact are on disk, and fails if one is a two-hop client's
    /// exit. With fewer than two hops, a disk that fails does not stop a client's dial.
    pub async fn record(&self, contact: &Contact) -> std::io::Result<()> {
        let witnesses = [contact.relay].into_iter().chain(contact.via.map(|via| via.relay));
        let witnesses: Vec<_> = witnesses.collect();
        // Without this look, a dial that is never made would cost the client its exit.
        self.ensure_no_exit(&witnesses).await?;
        witnesses.iter().for_each(|&relay| self.assume_dialled(relay));
        if let Err(error) = self.save().await
            && (self.spares_exits() || self.needs_copy_beside_key)
        {
            return Err(error);
        }
        self.ensure_no_exit(&witnesses).await
    }

    /// It waits a moment, since a client that makes a first hop of an exit has only just closed that session.
    async fn ensure_no_exit(&self, relays: &[RelayId]) -> std::io::Result<()> {
        const LOOKS: usize = 10;
        const PAUSE: Duration = Duration::from_millis(50);
        let is_exit = |&relay: &RelayId| self.exits.iter().any(|flags| flags.is_raised(relay));
        for _ in 0..LOOKS {
            if !relays.iter().any(is_exit) {
                return Ok(());
            }
            tokio::time::sleep(PAUSE).await;
        }
        Err(std::io::Error::other("a client with two hops is using it as an exit"))
    }

    pub fn assume_dialled(&self, relay: RelayId) {
        push_new(&mut self.current.lock().dialled, relay, Self::MAX_DIALLED);
    }

    /// Notes a channel whose relay has not seen the address, and says whether that is news.
    pub fn add_exit_channel(&self, channel: ChannelId) -> bool {
        push_new(&mut self.current.lock().exit_channels, channel, Self::MAX_EXIT_CHANNELS)
    }

    pub fn is_exit_channel(&self, channel: ChannelId) -> bool {
        self.current.lock().exit_channels.contains(&channel)
    }

    /// Keeps a relay from being dialled for as long as the flags live, and then takes up the dials that other
    /// processes have logged. As with the log itself, only the folder's copy must be written.
    pub async fn reserve_exit(&self, exit: RelayId) -> std::io::Result<Vec<ExitFlag>> {
        let copies = self.copies.clone().lock_owned().await;
        let Self { current, exits, .. } = self.clone();
        let reserve = tollgate_runtime::spawn_blocking(move || {
            let mut flags = vec![exits[0].raise(exit)?];
            let beside_key = exits[1..].iter().filter(|_| copies.key.exists());
            flags.extend(beside_key.filter_map(|flags| flags.raise(exit).ok()));
            copies.take_up_dials(&current).map(|_| flags)
        });
        reserve.await?.map_err(std::io::Error::other)
    }

    /// Takes up others' dials, unless a write is under way, and says whether there was news. It is for a caller
    /// that looks so often that the two small files stay cached, and that will try again.
    pub fn glance(&self) -> bool {
        self.copies
            .try_lock()
            .is_ok_and(|copies| copies.take_up_dials(&self.current).unwrap_or(false))
    }

    /// Writes this process's changes, if it has any, and with them takes up those of any other.
    pub async fn save(&self) -> std::io::Result<()> {
        // The guard goes with the write, so that dropping this call cannot let two writes overlap.
        let mut copies = self.copies.clone().lock_owned().await;
        let own = self.current.lock().clone();
        // A join that fails leaves no folder behind, unless an exit depends on it.
        let is_folder_due =
            own != copies.in_folder.saved && (own.spares_exits || copies.folder.exists());
        let is_key_due =
            copies.beside_key.iter().any(|copy| own != copy.saved) && copies.key.exists();
        if !is_folder_due && !is_key_due {
            return Ok(());
        }
        let current = self.current.clone();
        let required = self.needs_copy_beside_key.then(|| copies.beside_key.len() - 1);
        let write = tollgate_runtime::spawn_blocking(move || {
            let Copies { key, beside_key, .. } = &mut *copies;
            for (place, copy) in beside_key.iter_mut().enumerate().filter(|_| is_key_due) {
                match copy.write(&current) {
                    Ok(()) => copy.give_to_owner_of(key),
                    Err(error) if required == Some(place) => {
                        tracing::warn!(
                            "{error}, so no relay is dialled: it may be the exit of a client of this key. \
                             Run this in that client's folder, start a client in this one, or give --network"
                        );
                        return Err(error);
                    }
                    // A key may be kept where nothing can be written, and the folder's copy is then the only one.
                    Err(error) => {
                        tracing::warn!("{error}, so it does not record who has seen this address");
                        copy.saved = own.clone();
                    }
                }
            }
            if is_folder_due {
                files::create_folder(&copies.folder)?;
                copies.in_folder.write(&current)?;
            }
            Ok::<_, FileError>(())
        });
        write.await?.map_err(std::io::Error::other)
    }
}

impl Copies {
    fn take_up_dials(&self, current: &Mutex<Contents>) -> Result<bool, FileError> {
        let mut is_news = false;
        for copy in std::iter::once(&self.in_folder).chain(&self.beside_key) {
            let found = LogFile::read(&copy.path)?.unwrap_or_default();
            for relay in added(&copy.saved.dialled, &found.dialled) {
                is_news |= push_new(&mut current.lock().dialled, relay, DialLog::MAX_DIALLED);
            }
        }
        Ok(is_news)
    }
}

impl LogFile {
    fn load(path: PathBuf) -> Result<Self, FileError> {
        Ok(Self { saved: Self::read(&path)?.unwrap_or_default(), path })
    }

    fn read(path: &Path) -> Result<Option<Contents>, FileError> {
        match files::load(path, DialLog::FORMAT) {
            // The client goes on by the other copy, its relay table and its channels.
            Err(error) if matches!(error.problem, Problem::Damaged) => {
                tracing::warn!(
                    "{error}, so it no longer tells which relays have seen this address"
                );
                Ok(Some(Contents { spares_exits: true, ..Contents::default() }))
            }
            saved => saved,
        }
    }

    fn lock_file(&self) -> PathBuf {
        self.path.with_added_extension("lock")
    }

    fn give_to_owner_of(&self, key: &Path) {
        files::give_to_owner_of(key, &self.path);
        files::give_to_owner_of(key, &self.lock_file());
    }

    fn write(&mut self, current: &Mutex<Contents>) -> Result<(), FileError> {
        let own = current.lock().clone();
        let _turn = FileLock::take(&self.lock_file())?;
        let mut merged = Self::read(&self.path)?.unwrap_or_else(|| self.saved.clone());
        merged.apply(&self.saved, &own);
        files::save(&self.path, DialLog::FORMAT, &merged)?;
        current.lock().apply(&own, &merged);
        self.saved = merged;
        Ok(())
    }
}

impl Contents {
    /// Makes the changes that led from `before` to `after`.
    fn apply(&mut self, before: &Self, after: &Self) {
        for relay in added(&before.dialled, &after.dialled) {
            push_new(&mut self.dialled, relay, DialLog::MAX_DIALLED);
        }
        for channel in added(&before.exit_channels, &after.exit_channels) {
            push_new(&mut self.exit_channels, channel, DialLog::MAX_EXIT_CHANNELS);
        }
        if before.spares_exits != after.spares_exits {
            self.spares_exits = after.spares_exits;
        }
    }
}

fn added<T: Copy + Ord>(before: &[T], after: &[T]) -> Vec<T> {
    let old = BTreeSet::from_iter(before);
    after.iter().filter(|item| !old.contains(item)).copied().collect()
}

/// Adds an item unless it is there, drops the oldest beyond `most`, and says whether it was new.
fn push_new<T: PartialEq>(list: &mut Vec<T>, item: T, most: usize) -> bool {
    let is_new = !list.contains(&item);
    if is_new {
        list.push(item);
        list.drain(..list.len().saturating_sub(most));
    }
    is_new
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Digest, Rendezvous};

    use super::*;

    fn load(folder: &Path) -> DialLog {
        DialLog::load(folder, &folder.join("wallet.key")).unwrap()
    }

    fn contact(number: u8) -> Contact {
        Contact {
            relay: RelayId([number; 32]),
            address: ([192, 0, 2, number], 443).into(),
            pin: Digest([number; 32]),
            bridge_secret: tollgate_protocol::BridgeSecret([number; 16]),
            disguise: Default::default(),
            via: None,
        }
    }

    #[tokio::test]
    async fn a_damaged_log_is_started_again_and_stops_nothing() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(DialLog::FILE), [0xff; 64]).unwrap();
        load(folder.path()).record(&contact(1)).await.unwrap();
        assert!(load(folder.path()).contains(&contact(1)));
    }

    #[tokio::test]
    async fn a_rendezvous_stays_dialled_when_it_has_a_new_address_and_tls_key() {
        let folder = tempfile::tempdir().unwrap();
        let Contact { relay, address, pin, bridge_secret, disguise, .. } = contact(1);
        let via = Some(Rendezvous { relay, address, pin, bridge_secret, disguise });
        load(folder.path()).record(&Contact { via, ..contact(2) }).await.unwrap();
        assert!(load(folder.path()).contains(&Contact { relay, ..contact(3) }));
    }

    #[tokio::test]
    async fn an_exit_is_not_dialled_even_as_a_rendezvous_until_its_last_session_has_ended() {
        let folder = tempfile::tempdir().unwrap();
        let Contact { relay, address, pin, bridge_secret, disguise, .. } = contact(1);
        let via = Some(Rendezvous { relay, address, pin, bridge_secret, disguise });
        let client = load(folder.path());
        let command = load(folder.path());
        let first = client.reserve_exit(relay).await.unwrap();
        let second = client.reserve_exit(relay).await.unwrap();
        drop(first);
        command.record(&contact(1)).await.unwrap_err();
        command.record(&Contact { via, ..contact(2) }).await.unwrap_err();
        command.record(&contact(3)).await.unwrap();
        assert!(!load(folder.path()).contains(&contact(1)));
        drop(second);
        command.record(&contact(1)).await.unwrap();
    }

    #[tokio::test]
    async fn a_relay_that_becomes_an_exit_while_its_dial_is_being_logged_is_not_dialled() {
        let folder = tempfile::tempdir().unwrap();
        let client = load(folder.path());
        let command = load(folder.path());
        let slow_disk = command.copies.lock().await;
        let exit = contact(1);
        let mut record = std::pin::pin!(command.record(&exit));
        assert!(futures::poll!(&mut record).is_pending());
        let _flags = client.reserve_exit(exit.relay).await.unwrap();
        assert!(!client.contains(&exit));
        drop(slow_disk);
        record.await.unwrap_err();
    }

    #[cfg(unix)]
    #[tokio::test]
    async fn a_folder_whose_key_is_a_link_shares_the_dials_and_exits_of_its_target() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        files::write(&path("wallet.key"), b"").unwrap();
        std::os::unix::fs::symlink(path("wallet.key"), path("link.key")).unwrap();
        let client = DialLog::load(&path("data"), &path("wallet.key")).unwrap();
        let command = DialLog::load(&path("other"), &path("link.key")).unwrap();
        let _flags = client.reserve_exit(contact(1).relay).await.unwrap();
        command.record(&contact(1)).await.unwrap_err();
        command.record(&contact(2)).await.unwrap();
        assert!(client.glance() && client.contains(&contact(2)));
    }

    /// A client's key is a link into a folder that takes no log and no flags, and that of a second client is a link to `to`.
    #[cfg(unix)]
    async fn assert_exit_is_spared_by_a_link_to(to: &str) {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        files::write(&path("vault.key"), b"").unwrap();
        // These are in the way even for root, whom no permissions stop.
        std::fs::create_dir(path("vault.dialled.lock")).unwrap();
        std::fs::write(path("vault.dialled.exits"), "").unwrap();
        std::os::unix::fs::symlink(path("vault.key"), path("wallet.key")).unwrap();
        std::os::unix::fs::symlink(path(to), path("link.key")).unwrap();
        let client = DialLog::load(&path("data"), &path("wallet.key")).unwrap();
        let command = DialLog::load(&path("other"), &path("link.key")).unwrap();
        let _flags = client.reserve_exit(contact(1).relay).await.unwrap();
        assert!(command.record(&contact(1)).await.is_err(), "the exit was dialled");
    }

    // An open bug: journal/bug-n165-dial-log-and-a-linked-key.md.
    #[cfg(unix)]
    #[tokio::test]
    #[should_panic(expected = "the exit was dialled")]
    async fn a_link_to_a_link_to_a_read_only_key_spares_the_exit() {
        assert_exit_is_spared_by_a_link_to("wallet.key").await;
    }

    // An open bug: journal/bug-n165-dial-log-and-a-linked-key.md.
    #[cfg(unix)]
    #[tokio::test]
    #[should_panic(expected = "the exit was dialled")]
    async fn a_second_link_to_a_read_only_key_spares_the_exit() {
        assert_exit_is_spared_by_a_link_to("vault.key").await;
    }

    // An open bug: journal/bug-n165-dial-log-and-a-linked-key.md.
    #[tokio::test]
    #[should_panic(expected = "the exit was dialled")]
    async fn a_command_that_can_write_where_the_client_could_not_spares_the_exit() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        files::write(&path("wallet.key"), b"").unwrap();
        // This stands for a folder of root's: it is in the client's way, and gone for the command under `sudo`.
        std::fs::write(path("wallet.dialled.exits"), "").unwrap();
        let client = DialLog::load(&path("data"), &path("wallet.key")).unwrap();
        let _flags = client.reserve_exit(contact(1).relay).await.unwrap();
        std::fs::remove_file(path("wallet.dialled.exits")).unwrap();
        let mut command = DialLog::load(&path("other"), &path("wallet.key")).unwrap();
        command.require_copy_beside_key();
        assert!(command.record(&contact(1)).await.is_err(), "the exit was dialled");
    }

    #[tokio::test]
    async fn no_exit_is_used_without_a_flag_in_the_folder() {
        let folder = tempfile::tempdir().unwrap();
        let client = load(folder.path());
        let flags = client.copies.lock().await.in_folder.path.with_added_extension("exits");
        // Not even root can make a folder in the place of a file.
        files::create_folder(flags.parent().unwrap()).unwrap();
        std::fs::write(&flags, []).unwrap();
        assert!(client.reserve_exit(contact(1).relay).await.is_err(), "it has no flag");
        std::fs::remove_file(flags).unwrap();
        client.reserve_exit(contact(1).relay).await.unwrap();
    }

    #[tokio::test]
    async fn each_copy_mends_the_other() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("wallet.key"), "").unwrap();
        load(folder.path()).record(&contact(1)).await.unwrap();
        for name in ["dialled", "wallet.dialled", "dialled"] {
            std::fs::write(folder.path().join(name), [0xff; 64]).unwrap();
            let log = load(folder.path());
            assert!(log.contains(&contact(1)), "{name}");
            log.save().await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_client_and_a_command_keep_each_others_dials() {
        let folder = tempfile::tempdir().unwrap();
        let load = || load(folder.path());
        let client = load();
        let command = load();
        client.set_spares_exits(true);
        client.record(&contact(1)).await.unwrap();
        command.record(&contact(2)).await.unwrap();
        client.record(&contact(3)).await.unwrap();
        for log in [client, load()] {
            assert!(log.spares_exits() && (1..=3).all(|number| log.contains(&contact(number))));
        }
    }
}
