//! Which folder has a key's swaps. It is beside the key if it can be, since the terms of a swap cannot be rebuilt.
//!
//! A relay or a client may be unable to write there when its owner's commands can. It decides, and they follow.

use std::fs;
use std::path::PathBuf;

use tollgate_platform::home::Home;
use tollgate_protocol::{SecretKey, Timestamp};
use tollgate_uplink::Uplink;

use super::{Customer, ORDERED_AT, SETTINGS, Settings, label_name};
use crate::report::Label;
use crate::store::{Store, Writer};
use crate::{Swap, SwapError};

const EXTENSION: &str = "swaps";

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
        let folders = self.home.as_ref().map(|home| home.files(EXTENSION)).unwrap_or_default();
        for other in folders.into_iter().filter(|folder| *folder != self.store.0).map(Store) {
            // A service may be unable to read what root has written beside the key.
            if fs::read_dir(&other.0).is_err() {
                continue;
            }
            let disk = self.store.writer().await?;
            self.adopt_settings(&other, &disk).await?;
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

    /// The later standing order holds, and the nodes of both.
    async fn adopt_settings(&self, other: &Store, disk: &Writer) -> Result<(), SwapError> {
        let Ok(own) = self.settings() else { return Ok(()) };
        let mut merged: Settings = other.load(SETTINGS).unwrap_or_default();
        let [own_time, others_time]: [Timestamp; 2] =
            [&self.store, other].map(|store| store.load(ORDERED_AT).unwrap_or_default());
        if own_time >= others_time && self.store.0.join(SETTINGS).exists() {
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
}

/// One copy of a sale must not be called off while another goes on. So the original first loses that right, or stays
/// the only one.
async fn may_copy(from: &Store, swap: &mut Swap) -> bool {
    if !swap.notes.is_unnamed || swap.stage.is_decided() || swap.has_revealed() {
        return true;
    }
    let mut fixed = *swap;
    fixed.notes.is_unnamed = false;
    from.replace_swap(swap, fixed).await.unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AccountId, Amount, Params};
    use tollgate_testkit::Chain;

    use super::*;
    use crate::{Destination, StandingOrder};

    #[tokio::test]
    async fn a_stop_by_the_key_alone_fails_if_it_finds_neither_an_order_nor_the_relay() {
        let folder = tempfile::tempdir().unwrap();
        let [key_file, data] = ["relay.key", "data"].map(|name| folder.path().join(name));
        let key = SecretKey::generate();
        let uplink = Chain::start(Params::for_epoch_ms(60_000), &[]).uplink();
        let relay =
            Customer::of_daemon(key.clone(), uplink.clone(), &Home::of(&key_file, Some(&data)));
        let command = Customer::of_command(key, uplink, &Home::of(&key_file, None)).await.unwrap();
        for _ in 0..2 {
            assert!(matches!(command.stop_standing_order().await, Err(SwapError::RelayNotFound)));
        }
        relay.pass_on().await.unwrap();
        command.stop_standing_order().await.unwrap();
    }

    #[tokio::test]
    async fn a_relay_whose_folder_is_in_its_data_obeys_a_command_that_is_given_only_its_key() {
        let folder = tempfile::tempdir().unwrap();
        let [key_file, data] = ["relay.key", "data"].map(|name| folder.path().join(name));
        fs::create_dir_all(data.join("relay.swaps")).unwrap();
        let key = SecretKey::generate();
        let uplink = Chain::start(Params::for_epoch_ms(60_000), &[]).uplink();
        let relay =
            Customer::of_daemon(key.clone(), uplink.clone(), &Home::of(&key_file, Some(&data)));
        let command = Customer::of_command(key, uplink, &Home::of(&key_file, None)).await.unwrap();
        for (giver, payee) in
            [(&relay, Some(1)), (&command, None), (&command, Some(2)), (&relay, None)]
        {
            let to = payee.map(|byte| Destination::Account(AccountId([byte; 32])));
            let order = to.map(|to| StandingOrder { every: Amount(1 << 30), to });
            std::thread::sleep(std::time::Duration::from_millis(5));
            giver.set_standing_order(order).await.unwrap();
            relay.pass_on().await.unwrap();
            assert_eq!(relay.standing_order().unwrap(), order);
        }
    }
}
