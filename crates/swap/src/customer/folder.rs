//! Which folder has a key's swaps. It is beside the key if it can be, since the terms of a swap cannot be rebuilt.
//!
//! A relay or a client may be unable to write there when its owner's commands can. It decides, and they follow.

use std::fs;
use std::path::PathBuf;

use tollgate_platform::files;
use tollgate_platform::home::Home;
use tollgate_protocol::{SecretKey, Timestamp};
use tollgate_uplink::Uplink;

use super::{Customer, ORDERED_AT, SETTINGS, Settings, label_name};
use crate::machine::Source;
use crate::report::Label;
use crate::store::{Store, Writer};
use crate::{Swap, SwapError};

const EXTENSION: &str = "swaps";
/// The file by which a relay shows that it takes its standing order from this folder.
const RELAY: &str = "relay";

impl Customer {
    /// That of a relay or a client, which then [runs](Self::run) it.
    pub fn of_daemon(key: SecretKey, uplink: Uplink, home: &Home) -> Self {
        Self::among(key, uplink, home, home.choose_folder(EXTENSION))
    }

    /// That of a command.
    pub async fn of_command(
        key: SecretKey,
        uplink: Uplink,
        home: &Home,
    ) -> Result<Self, SwapError> {
        let customer = Self::among(key, uplink, home, home.find_folder(EXTENSION));
        customer.adopt().await?;
        Ok(customer)
    }

    fn among(key: SecretKey, uplink: Uplink, home: &Home, folder: PathBuf) -> Self {
        Self { home: Some(home.clone()), ..Self::new(key, uplink, folder) }
    }

    /// Copies in what only the key's other folders have. A command writes one if it runs before the relay ever has, or
    /// is given only the key.
    pub(super) async fn adopt(&self) -> Result<(), SwapError> {
        for other in self.other_folders() {
            // A service may be unable to read what root has written beside the key.
            if fs::read_dir(&other.0).is_err() {
                continue;
            }
            let disk = self.store.writer().await?;
            merge_settings(&other, &self.store, &disk, false).await?;
            for mut swap in other.swaps(None)?.swaps {
                if self.store.find(&swap)?.is_none() && may_copy(&other, &mut swap).await {
                    let label: Label = other.load(&label_name(&swap)).unwrap_or_default();
                    disk.save(&label_name(&swap), label).await?;
                    disk.save_swap(swap).await?;
                }
            }
        }
        Ok(())
    }

    /// Marks each of the key's folders as one that a relay follows, and shows the standing order there.
    pub(super) async fn announce_relay(&self) -> Result<(), SwapError> {
        let mark = async |store: &Store| {
            if store.0.exists() && !store.0.join(RELAY).exists() {
                store.writer().await?.save(RELAY, ()).await?;
            }
            Ok::<_, SwapError>(())
        };
        for other in self.other_folders() {
            // A folder that it cannot write stays unmarked, and commands then say that they have found no relay.
            if let Ok(disk) = other.writer().await
                && merge_settings(&self.store, &other, &disk, true).await.is_ok()
            {
                drop(disk);
                mark(&other).await.ok();
            }
        }
        mark(&self.store).await
    }

    /// Whether the key's relay is known to take its standing order from the folder that this process uses.
    pub fn has_found_relay(&self) -> bool {
        self.home.as_ref().is_none_or(Home::has_data_folder) || self.store.0.join(RELAY).exists()
    }

    /// Makes the folder, for the key's owner. Her relay can then read what root writes there.
    pub(super) fn share_folder(&self) -> Result<(), SwapError> {
        if let Some(home) = self.home.as_ref().filter(|home| !home.has_data_folder()) {
            files::create_folder(&self.store.0)?;
            files::give_to_owner_of(home.key(), &self.store.0);
        }
        Ok(())
    }

    fn other_folders(&self) -> Vec<Store> {
        let folders = self.home.as_ref().map(|home| home.files(EXTENSION)).unwrap_or_default();
        folders.into_iter().filter(|folder| *folder != self.store.0).map(Store).collect()
    }
}

/// The later standing order holds, and the nodes of both. A command that was killed may have left an order with the
/// last one's time, and that gives way to the relay's.
async fn merge_settings(
    other: &Store,
    store: &Store,
    disk: &Writer,
    is_from_relay: bool,
) -> Result<(), SwapError> {
    let Ok(own) = store.load::<Settings>(SETTINGS) else { return Ok(()) };
    let mut merged: Settings = other.load(SETTINGS).unwrap_or_default();
    let [own_time, others_time]: [Timestamp; 2] =
        [store, other].map(|store| store.load(ORDERED_AT).unwrap_or_default());
    let yields_tie = is_from_relay && other.0.join(SETTINGS).exists();
    let is_later = own_time > others_time || own_time == others_time && !yields_tie;
    if is_later && store.0.join(SETTINGS).exists() {
        merged.standing_order = own.standing_order;
    }
    if !own.nodes.is_empty() {
        merged.nodes.extend(own.nodes.clone());
        merged.chain = own.chain;
    }
    if merged != own {
        disk.save(SETTINGS, merged).await?;
    }
    if own_time < others_time {
        disk.save(ORDERED_AT, others_time).await?;
    }
    Ok(())
}

/// One copy of a sale must not be called off while another goes on. So the original first loses that right, or stays
/// the only one.
async fn may_copy(from: &Store, swap: &mut Swap) -> bool {
    if swap.notes.source == Source::Named || swap.stage.is_decided() || swap.has_revealed() {
        return true;
    }
    let mut fixed = *swap;
    fixed.notes.source = Source::Named;
    from.replace_swap(swap, fixed).await.unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AccountId, Amount, Params};
    use tollgate_testkit::Chain;

    use super::*;
    use crate::{Destination, StandingOrder};

    /// A relay, and a command that is given only its key.
    async fn relay_and_command(folder: &std::path::Path) -> (Customer, Customer) {
        let [key_file, data] = ["relay.key", "data"].map(|name| folder.join(name));
        let key = SecretKey::generate();
        let uplink = Chain::start(Params::for_epoch_ms(60_000), &[]).uplink();
        let relay =
            Customer::of_daemon(key.clone(), uplink.clone(), &Home::of(&key_file, Some(&data)));
        let command = Customer::of_command(key, uplink, &Home::of(&key_file, None)).await.unwrap();
        (relay, command)
    }

    #[tokio::test]
    async fn a_stop_by_the_key_alone_fails_if_it_finds_neither_an_order_nor_the_relay() {
        let folder = tempfile::tempdir().unwrap();
        let (relay, command) = relay_and_command(folder.path()).await;
        for _ in 0..2 {
            assert!(matches!(command.stop_standing_order().await, Err(SwapError::RelayNotFound)));
        }
        relay.pass_on().await.unwrap();
        command.stop_standing_order().await.unwrap();
    }

    #[tokio::test]
    async fn a_relay_whose_folder_is_in_its_data_obeys_a_command_that_is_given_only_its_key() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir_all(folder.path().join("data/relay.swaps")).unwrap();
        let (relay, command) = relay_and_command(folder.path()).await;
        for (giver, payee) in
            [(&relay, Some(1)), (&command, None), (&command, Some(2)), (&relay, None)]
        {
            let to = payee.map(|byte| Destination::Account(AccountId([byte; 32])));
            let order = to.map(|to| StandingOrder { every: Amount(1 << 30), to });
            std::thread::sleep(std::time::Duration::from_millis(5));
            giver.set_standing_order(order).await.unwrap();
            relay.pass_on().await.unwrap();
            assert_eq!(relay.standing_order().unwrap(), order);
            assert_eq!(
                command.standing_order().unwrap(),
                order.filter(|_| command.has_found_relay())
            );
        }
    }

    #[tokio::test]
    async fn a_stop_that_was_killed_halfway_is_not_shown_as_in_force() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir_all(folder.path().join("data/relay.swaps")).unwrap();
        let (relay, command) = relay_and_command(folder.path()).await;
        let to = Destination::Account(AccountId([1; 32]));
        command
            .set_standing_order(Some(StandingOrder { every: Amount(1 << 30), to }))
            .await
            .unwrap();
        relay.pass_on().await.unwrap();
        command.change_settings(|settings| settings.standing_order = None).await.unwrap();
        relay.pass_on().await.unwrap();
        assert_eq!(command.standing_order().unwrap(), relay.standing_order().unwrap());
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_stop_that_root_gives_by_the_key_alone_can_be_read_by_the_relays_own_user() {
        use std::os::unix::fs::{MetadataExt, chown};
        const USER: u32 = 4321;
        let folder = tempfile::tempdir().unwrap();
        let key_file = folder.path().join("relay.key");
        let key = SecretKey::generate();
        files::write_key(&key_file, &key).unwrap();
        chown(&key_file, Some(USER), Some(USER)).expect("this test needs root");
        let uplink = Chain::start(Params::for_epoch_ms(60_000), &[]).uplink();
        let command = Customer::of_command(key, uplink, &Home::of(&key_file, None)).await.unwrap();
        command.stop_standing_order().await.ok();
        for name in ["", SETTINGS, ORDERED_AT] {
            assert_eq!(fs::metadata(command.store.0.join(name)).unwrap().uid(), USER, "{name:?}");
        }
    }
}
