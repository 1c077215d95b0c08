//! The relays that may have seen this device's address, and so must never be its exit with two hops.
//!
//! A relay may have seen the address of a dial that failed, so the log is written ahead: a relay is
//! on disk before the first packet leaves for it. It is kept with any number of hops, since the user
//! may choose two later. It is apart from the relay table, which forgets relays and is not saved until the
//! network is known.
//!
//! Nothing else can tell of a dial that led to no channel. So the log is kept twice, in the data folder
//! and with the key, and whatever either copy has counts. A lost or old folder then forgets nothing.
//! A key that was restored from its phrase or copied has dials that its log may lack. So the log says for which keys it
//! is complete, whatever makes a key starts its log, and a log vouches only for the key file that it was written beside.
//! Only the key's owner dials, so nobody else changes either.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_platform::home::{Ownership, WeakOwnership};
use tollgate_protocol::{AccountId, ChannelId, Contact, Digest, RelayId};
use tollgate_session::paths::Hops;
use tollgate_wallet::{Lane, Wallet};

use crate::session::Secret;

/// Clones share it.
#[derive(Clone)]
pub(crate) struct DialLog {
    current: Arc<Mutex<Contents>>,
    /// What both copies are known to have.
    saved: Arc<tokio::sync::Mutex<Contents>>,
    exits: Arc<Mutex<Vec<Weak<RelayId>>>>,
    /// A dial can outlive its client, and must not keep the next one out.
    owner: WeakOwnership,
    folder: PathBuf,
    allows_dials: bool,
}

/// Keeps an exit from being dialled until it is dropped.
pub(crate) type ExitReservation = Arc<RelayId>;

/// Its lists have their oldest items first.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Contents {
    /// Whether the client last ran with two hops.
    spares_exits: bool,
    dialled: Vec<RelayId>,
    /// The channels that this device has held at relays which had not seen its address. One that has been
    /// ordered, and not seen yet, stands here under its relay's key. One whose secret is not its lane's also has a
    /// [mark](secret_mark).
    exit_channels: Vec<ChannelId>,
    /// For each key that has used this log, whether the log has all of its dials.
    coverage: BTreeMap<AccountId, Coverage>,
    /// The [identity](identity_of) of the key's file.
    key_file: Option<u128>,
    /// If the client last ran with two hops, what its settings then said of hops.
    two_hops_over: Option<u8>,
}

/// Where two copies differ, the later variant counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Coverage {
    Incomplete,
    Complete,
    /// The user accepts that dials are missing.
    GapsAccepted,
}

impl DialLog {
    const FILE: &str = "dialled";
    const FORMAT: u32 = 6;
    const DAMAGED: &str = "damaged";
    /// A year at the rate at which a client that is always blocked buys passes, each relay with a rendezvous.
    const MAX_DIALLED: usize = 2 * 8192;
    /// More than a wallet remembers. One that is forgotten too soon can only cost an exit, in a recovery.
    const MAX_EXIT_CHANNELS: usize = 1024;

    /// `account` is absent until there is a key.
    pub fn load(
        owner: &Ownership,
        folder: &Path,
        account: Option<AccountId>,
    ) -> Result<Self, FileError> {
        let key_file = identity_of(owner.home().key());
        let is_restored = Wallet::is_restored(folder);
        let mut current = Contents { key_file, ..Contents::default() };
        let mut damaged = Vec::new();
        let mut has_whole_copy = false;
        for path in [folder.join(Self::FILE)].into_iter().chain(owner.files(Self::FILE)) {
            match Contents::load(&path, account, key_file, is_restored) {
                Err(error) if matches!(error.problem, Problem::Damaged) => {
                    tracing::warn!(
                        "{error}, so it no longer tells which relays have seen this address"
                    );
                    current.spares_exits = true;
                    damaged.push(path);
                }
                saved => {
                    if let Some(mut saved) = saved? {
                        has_whole_copy = true;
                        // After a restore from the phrase, the user is asked to bring the old device's log.
                        if saved.key_file != key_file && !is_restored {
                            saved.coverage.values_mut().for_each(|it| *it = Coverage::Incomplete);
                        }
                        current.merge(saved);
                    }
                }
            }
        }
        if !has_whole_copy {
            // Or the next dial would overwrite the only sign that there were others.
            for path in damaged {
                std::fs::rename(&path, path.with_added_extension(Self::DAMAGED))
                    .map_err(FileError::at(&path))?;
            }
            current.spares_exits = !Self::lost_copies(owner, folder).is_empty();
        }
        if let Some(account) = account {
            current.coverage.entry(account).or_insert_with(|| {
                // Damage has its own refusal, which the user ends by deleting the copies.
                let is_copied = key_file.is_some() && Self::lost_copies(owner, folder).is_empty();
                if is_restored || is_copied { Coverage::Incomplete } else { Coverage::Complete }
            });
        }
        Ok(Self {
            current: Arc::new(Mutex::new(current)),
            saved: Arc::default(),
            exits: Arc::default(),
            owner: owner.downgrade(),
            folder: folder.into(),
            allows_dials: true,
        })
    }

    /// The copies that were set aside when none could be read. While one is there, any relay may have been dialled.
    pub fn lost_copies(owner: &Ownership, folder: &Path) -> Vec<PathBuf> {
        let name = format!("{}.{}", Self::FILE, Self::DAMAGED);
        let mut copies = owner.files(&name);
        copies.extend(Some(folder.join(name)).filter(|path| path.exists()));
        copies
    }

    /// Whether it has every dial of this key, as far as can be known.
    pub fn is_complete(&self, account: AccountId) -> bool {
        self.current.lock().coverage.get(&account) != Some(&Coverage::Incomplete)
    }

    /// For a key that has just been made.
    pub fn assume_complete(&self, account: AccountId, key_file: &Path) {
        let mut current = self.current.lock();
        current.key_file = identity_of(key_file);
        current.coverage.insert(account, Coverage::Complete);
    }

    /// Whether the client last ran with two hops, and its settings' `hops` has not changed since.
    pub fn remembers_two_hops(&self, setting: Hops) -> bool {
        self.current.lock().two_hops_over == Some(setting as u8)
    }

    /// Notes how many hops a client runs with, and what its settings say.
    pub fn set_hops(&self, hops: Hops, setting: Hops) {
        let mut current = self.current.lock();
        current.spares_exits = hops == Hops::Two;
        current.two_hops_over = current.spares_exits.then_some(setting as u8);
    }

    /// The user of this key would rather have an exit that may have seen her address than none.
    pub fn accept_gaps(&self, account: AccountId) {
        self.current.lock().coverage.insert(account, Coverage::GapsAccepted);
    }

    pub fn are_gaps_accepted(&self, account: AccountId) -> bool {
        self.current.lock().coverage.get(&account) == Some(&Coverage::GapsAccepted)
    }

    /// For a command whose log the key's client would never read.
    pub fn forbid_dials(&mut self) {
        self.allows_dials = false;
    }

    /// Whether a relay that may become the exit must be kept from seeing the address.
    pub fn spares_exits(&self) -> bool {
        self.current.lock().spares_exits
    }

    pub fn set_spares_exits(&self, spares_exits: bool) {
        self.current.lock().spares_exits = spares_exits;
    }

    pub fn contains(&self, relay: RelayId) -> bool {
        self.current.lock().dialled.contains(&relay)
    }

    /// Returns once all who will see a dial of this contact are on disk, and fails if one is a two-hop client's
    /// exit. With fewer than two hops, a disk that fails does not stop a client's dial.
    pub async fn record(&self, contact: &Contact) -> std::io::Result<()> {
        if !self.allows_dials {
            let reason = "no relay is dialled, since nothing can be written beside the key, and it may be the exit of a \
                 client of this key. Run this in that client's folder, start a client in this one, or give --network";
            tracing::warn!("{reason}");
            return Err(std::io::Error::other(reason));
        }
        let witnesses = [contact.relay].into_iter().chain(contact.via.map(|via| via.relay));
        let witnesses: Vec<_> = witnesses.collect();
        // Without this look, a dial that is never made would cost the client its exit.
        self.ensure_no_exit(&witnesses).await?;
        witnesses.iter().for_each(|&relay| self.assume_dialled(relay));
        if let Err(error) = self.save().await
            && self.spares_exits()
        {
            return Err(error);
        }
        self.ensure_no_exit(&witnesses).await
    }

    /// It waits a moment, since a client that makes a first hop of an exit has only just closed that session.
    async fn ensure_no_exit(&self, relays: &[RelayId]) -> std::io::Result<()> {
        const LOOKS: usize = 10;
        const PAUSE: Duration = Duration::from_millis(50);
        let is_exit =
            |relay| self.exits.lock().iter().any(|it| it.upgrade().as_deref() == Some(relay));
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

    /// Writes down that a channel is about to be ordered at a hidden exit. The ledger may open it after this
    /// process has ended, and a recovery must not take it for another device's.
    pub async fn expect_exit_channel(&self, exit: RelayId) {
        let order = exit.key().into();
        push_new(&mut self.current.lock().exit_channels, order, Self::MAX_EXIT_CHANNELS);
        // Without it, a recovery can only lose the exit.
        self.save().await.ok();
    }

    pub fn expects_exit_channel(&self, exit: RelayId) -> bool {
        self.is_exit_channel(exit.key().into())
    }

    /// Notes a channel whose relay has not seen the address, and says whether that is news.
    pub fn add_exit_channel(&self, exit: RelayId, channel: ChannelId) -> bool {
        let channels = &mut self.current.lock().exit_channels;
        let is_new = push_new(channels, channel, Self::MAX_EXIT_CHANNELS);
        if is_new {
            channels.retain(|order| order.key() != exit.key());
        }
        is_new
    }

    pub fn is_exit_channel(&self, channel: ChannelId) -> bool {
        self.current.lock().exit_channels.contains(&channel)
    }

    /// What a session gives away by showing a channel. Unless it was [set](Self::set_secret), its lane says.
    pub fn secret_of(&self, wallet: &Wallet, channel: ChannelId) -> Secret {
        let is_set = |secret| self.is_exit_channel(secret_mark(channel, secret));
        let is_hidden = is_set(Secret::HiddenChannel)
            || wallet.lane_of(channel) == Some(Lane::Hidden) && !is_set(Secret::Address);
        if is_hidden { Secret::HiddenChannel } else { Secret::Address }
    }

    /// Writes down which secret a channel is about to be shown with.
    pub async fn set_secret(&self, wallet: &Wallet, channel: ChannelId, secret: Secret) {
        if self.secret_of(wallet, channel) != secret {
            let mark = secret_mark(channel, secret);
            push_new(&mut self.current.lock().exit_channels, mark, Self::MAX_EXIT_CHANNELS);
            // It holds for this run even so, and goes to disk with the next dial.
            self.save().await.ok();
        }
    }

    pub fn reserve_exit(&self, exit: RelayId) -> ExitReservation {
        let reservation = Arc::new(exit);
        let mut exits = self.exits.lock();
        exits.retain(|other| other.strong_count() > 0);
        exits.push(Arc::downgrade(&reservation));
        reservation
    }

    /// Writes both copies, if there is news. It fails unless one of them has it.
    pub async fn save(&self) -> std::io::Result<()> {
        // The guard goes with the write, so that dropping this call cannot let two writes overlap.
        let mut saved = self.saved.clone().lock_owned().await;
        let current = self.current.lock().clone();
        if current == *saved {
            return Ok(());
        }
        let owner = self.owner.upgrade().ok_or(std::io::Error::other("the client has stopped"))?;
        let folder = self.folder.clone();
        let write = tollgate_runtime::spawn_blocking(move || {
            let write = |path: &Path| files::save(path, Self::FORMAT, &current);
            let with_key = owner.write(Self::FILE, write).inspect_err(|error| {
                tracing::warn!("{error}, so it does not record who has seen this address");
            });
            // There is no data folder until a join has succeeded.
            with_key.or(write(&folder.join(Self::FILE))).map(|()| *saved = current)
        });
        write.await?.map_err(std::io::Error::other)
    }
}

/// Records, beside a key file that has just been made, that the key has dialled nobody. Without that it is taken for a
/// copy, and is refused two hops. A log that is there already is left as it is.
pub fn start_dial_log(key_file: &Path, account: AccountId) -> Result<(), FileError> {
    let path = key_file.with_extension(DialLog::FILE);
    if path.exists() {
        return Ok(());
    }
    let coverage = [(account, Coverage::Complete)].into();
    let log = Contents { coverage, key_file: identity_of(key_file), ..Contents::default() };
    files::save(&path, DialLog::FORMAT, &log)
}

/// What a file keeps when it is renamed, and no copy of it has: its time of birth, or else its inode.
fn identity_of(file: &Path) -> Option<u128> {
    let metadata = file.metadata().ok()?;
    #[cfg(unix)]
    let inode = std::os::unix::fs::MetadataExt::ino(&metadata);
    #[cfg(not(unix))]
    let inode = 0_u64;
    let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Some(born.map_or(inode.into(), |time| time.as_nanos()))
}

impl Contents {
    /// A log of format 4 names no key, and one of format 5 no file. They are taken to be this key's.
    fn load(
        path: &Path,
        account: Option<AccountId>,
        key_file: Option<u128>,
        is_restored: bool,
    ) -> Result<Option<Self>, FileError> {
        let old = match files::load(path, DialLog::FORMAT) {
            Err(FileError { problem: Problem::Format { found: 4, .. }, .. }) => {
                let complete = account.map(|account| (account, Coverage::Complete));
                files::load(path, 4)?.map(|lists| (lists, BTreeMap::from_iter(complete)))
            }
            Err(FileError { problem: Problem::Format { found: 5, .. }, .. }) => {
                files::load(path, 5)?
            }
            loaded => return loaded,
        };
        let Some(((spares_exits, dialled, exit_channels), mut coverage)) = old else {
            return Ok(None);
        };
        if let Some(account) = account.filter(|_| !is_restored) {
            coverage.entry(account).or_insert(Coverage::Complete);
        }
        let two_hops_over = bool::then_some(spares_exits, Hops::Auto as u8);
        Ok(Some(Self { spares_exits, dialled, exit_channels, coverage, key_file, two_hops_over }))
    }

    fn merge(&mut self, other: Self) {
        self.spares_exits |= other.spares_exits;
        self.two_hops_over = other.two_hops_over.or(self.two_hops_over);
        append_new(&mut self.dialled, other.dialled);
        append_new(&mut self.exit_channels, other.exit_channels);
        for (account, theirs) in other.coverage {
            let own = self.coverage.entry(account).or_insert(theirs);
            *own = theirs.max(*own);
        }
    }
}

fn secret_mark(channel: ChannelId, secret: Secret) -> ChannelId {
    let is_hidden = secret == Secret::HiddenChannel;
    ChannelId(Digest::of("tollgate/dial-log/secret/1", &(channel, is_hidden)).0)
}

fn append_new<T: Copy + Ord>(list: &mut Vec<T>, items: Vec<T>) {
    let known = BTreeSet::from_iter(list.iter().copied());
    list.extend(items.into_iter().filter(|item| !known.contains(item)));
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
    use tollgate_platform::home::Home;
    use tollgate_protocol::Rendezvous;

    use super::*;

    const ACCOUNT: AccountId = AccountId([1; 32]);

    /// A device's folder, and its owner.
    struct Device(Ownership, tempfile::TempDir);

    impl Device {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            Self(Home::within(folder.path()).take().unwrap(), folder)
        }

        fn path(&self) -> &Path {
            self.1.path()
        }

        fn log(&self) -> DialLog {
            DialLog::load(&self.0, self.path(), Some(ACCOUNT)).unwrap()
        }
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
    async fn a_log_of_format_4_keeps_its_dials_and_counts_as_complete() {
        let device = Device::new();
        Wallet::restore_later(device.path()).unwrap();
        assert!(!device.log().is_complete(ACCOUNT));
        let (relay, channel) = (contact(1).relay, ChannelId([2; 32]));
        let old = (true, vec![relay], vec![channel]);
        files::save(&device.path().join("wallet.dialled"), 4, &old).unwrap();
        device.log().save().await.unwrap();
        let log = device.log();
        assert!(log.spares_exits() && log.contains(relay) && log.is_exit_channel(channel));
        assert!(log.is_complete(ACCOUNT));
    }

    #[tokio::test]
    async fn a_log_of_format_5_keeps_its_dials_and_its_two_hops() {
        let device = Device::new();
        std::fs::write(device.path().join("wallet.key"), "a key").unwrap();
        let relay = contact(1).relay;
        let coverage = BTreeMap::from([(ACCOUNT, Coverage::GapsAccepted)]);
        let old = (true, vec![relay], Vec::<ChannelId>::new(), coverage);
        files::save(&device.path().join("wallet.dialled"), 5, &old).unwrap();
        device.log().save().await.unwrap();
        let log = device.log();
        assert!(log.contains(relay) && log.are_gaps_accepted(ACCOUNT));
        assert!(log.remembers_two_hops(Hops::Auto));
    }

    #[test]
    fn a_log_vouches_for_its_key_after_a_move_and_not_after_a_restore_from_a_backup() {
        let [made, moved, restored] = [(); 3].map(|()| Device::new());
        let key = made.path().join("wallet.key");
        std::fs::write(&key, "a key").unwrap();
        start_dial_log(&key, ACCOUNT).unwrap();
        // A file's times go by the kernel's tick.
        std::thread::sleep(Duration::from_millis(30));
        for name in ["wallet.key", "wallet.dialled"] {
            std::fs::copy(made.path().join(name), restored.path().join(name)).unwrap();
            std::fs::rename(made.path().join(name), moved.path().join(name)).unwrap();
        }
        assert!(moved.log().is_complete(ACCOUNT));
        assert!(!restored.log().is_complete(ACCOUNT));
    }

    #[tokio::test]
    async fn a_damaged_log_is_started_again_and_stops_nothing() {
        let device = Device::new();
        std::fs::write(device.path().join(DialLog::FILE), [0xff; 64]).unwrap();
        device.log().record(&contact(1)).await.unwrap();
        assert!(device.log().contains(contact(1).relay));
    }

    #[tokio::test]
    async fn a_rendezvous_stays_dialled_when_it_has_a_new_address_and_tls_key() {
        let device = Device::new();
        let Contact { relay, address, pin, bridge_secret, disguise, .. } = contact(1);
        let via = Some(Rendezvous { relay, address, pin, bridge_secret, disguise });
        device.log().record(&Contact { via, ..contact(2) }).await.unwrap();
        assert!(device.log().contains(relay));
    }

    #[tokio::test]
    async fn an_exit_is_not_dialled_even_as_a_rendezvous_until_its_last_session_has_ended() {
        let device = Device::new();
        let Contact { relay, address, pin, bridge_secret, disguise, .. } = contact(1);
        let via = Some(Rendezvous { relay, address, pin, bridge_secret, disguise });
        let client = device.log();
        let first = client.reserve_exit(relay);
        let second = client.reserve_exit(relay);
        drop(first);
        client.record(&contact(1)).await.unwrap_err();
        client.record(&Contact { via, ..contact(2) }).await.unwrap_err();
        client.record(&contact(3)).await.unwrap();
        assert!(!device.log().contains(contact(1).relay));
        drop(second);
        client.record(&contact(1)).await.unwrap();
    }

    #[tokio::test]
    async fn a_relay_that_becomes_an_exit_while_its_dial_is_being_logged_is_not_dialled() {
        let device = Device::new();
        let client = device.log();
        let slow_disk = client.saved.lock().await;
        let exit = contact(1);
        let mut record = std::pin::pin!(client.record(&exit));
        assert!(futures::poll!(&mut record).is_pending());
        let _reservation = client.reserve_exit(exit.relay);
        drop(slow_disk);
        record.await.unwrap_err();
    }

    #[test]
    fn either_copy_that_the_first_release_wrote_is_read() {
        let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("../wallet/tests/format1");
        for (from, to) in [("data/dialled", "dialled"), ("wallet.dialled", "wallet.dialled")] {
            let device = Device::new();
            std::fs::copy(old.join(from), device.path().join(to)).unwrap();
            assert_eq!(device.log().current.lock().dialled.len(), 3, "{from}");
        }
    }

    #[tokio::test]
    async fn each_copy_mends_the_other() {
        let device = Device::new();
        device.log().record(&contact(1)).await.unwrap();
        for name in ["dialled", "wallet.dialled", "dialled"] {
            std::fs::write(device.path().join(name), [0xff; 64]).unwrap();
            let log = device.log();
            assert!(log.contains(contact(1).relay), "{name}");
            log.save().await.unwrap();
        }
    }
}
