//! The network file, `network.toml`, and the newer list of validators that nodes keep beside it.
//!
//! The file names the validators of the day that it was copied. Nodes never change it. They write
//! the validators that they learn of to `network.validators.toml`, and whatever reads the network
//! file on that machine gets that list instead: other nodes, commands, and a node that has lost its
//! data folder. The [eras](crate::eras) that they follow are kept likewise, in `network.eras`.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_platform::files::{FileError, Problem};
use tollgate_protocol::{Digest, Endpoint, Epoch, EraProof, Genesis, Mirror, Network, Witnesses};

/// What a network file holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contents {
    /// `host:port` of web servers that list the sitting validators at `/v1/endpoints`, as every
    /// validator does. Like Bitcoin's DNS seeds, they are asked only when no known validator has news.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<String>,
    /// Where users whose relays are all blocked can reach the ledger. Validators tell clients of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<Mirror>,
    /// The witnesses that the founders chose. Only validators read this, and only until the first appointment.
    #[serde(default, skip_serializing_if = "Witnesses::is_empty")]
    pub witnesses: Witnesses,
    /// What is trusted.
    pub genesis: Genesis,
    /// The eras up to the day that it was written. They are trusted too, and nodes find the later ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub eras: Vec<EraProof>,
    /// Whom to ask.
    #[serde(default)]
    pub endpoints: Vec<Endpoint>,
}

/// A network file that has been read and checked.
#[derive(Clone, Debug)]
pub struct LocalNetwork {
    /// The network that it names.
    pub network: Network,
    /// The newest validators known on this machine.
    pub endpoints: Vec<Endpoint>,
    /// The epoch of the certified list that they came from, or zero if they are the file's own.
    pub epoch: Epoch,
    /// The height of the newest list that was saved for this log, or zero.
    pub height: u64,
    /// The validators that the file itself names.
    pub original: Vec<Endpoint>,
    /// The members of the saved list that an edit of the file has left out of `endpoints`.
    pub overruled: Vec<Endpoint>,
    /// As in [`Contents`].
    pub seeds: Vec<String>,
    /// Likewise.
    pub mirrors: Vec<Mirror>,
    /// Likewise.
    pub witnesses: Witnesses,
    /// The saved lists that were ignored because they cannot be read.
    pub unreadable: Vec<PathBuf>,
    update_path: PathBuf,
    fallback_path: Option<PathBuf>,
    digest: Digest,
    /// The log when the file was read.
    log: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
struct Update {
    /// The network file's genesis and endpoints. An operator who edits them overrules this list.
    replaces: Digest,
    epoch: Epoch,
    /// The [log](Network::log) alone. No edit of the addresses overrules the height.
    genesis: Option<Digest>,
    /// Format 1 wrote `height`, which counted the blocks of the log before the upgrade.
    #[serde(default, rename = "block")]
    height: u64,
    endpoints: Vec<Endpoint>,
}

impl LocalNetwork {
    /// Reads a network file. A list beside it that cannot be read is ignored.
    ///
    /// `fallback` is a file of the node's own, for when it may not write beside the network file.
    pub fn load(path: &Path, fallback: Option<&Path>) -> Result<Self, FileError> {
        let Contents { seeds, mirrors, witnesses, genesis, eras, endpoints } = crate::load(path)?;
        if mirrors.len() > Mirror::MAX_LISTED {
            return Err(crate::invalid(path)(format!(
                "it has over {} mirrors",
                Mirror::MAX_LISTED
            )));
        }
        check_addresses(path, seeds.iter().chain(endpoints.iter().map(|endpoint| &endpoint.api)))?;
        let digest = Digest::of("tollgate/network-file/1", &(&genesis, &endpoints));
        let network = Network::with_eras(genesis, &eras)
            .map_err(|error| FileError::at(path)(Problem::Invalid(error.to_string())))?;
        let own = fallback.map(|file| file.with_file_name(crate::eras::FILE));
        crate::eras::keep(&network, own.into_iter().chain([path.with_extension("eras")]).collect());
        let update_path = path.with_extension("validators.toml");
        let fallback_path = fallback.map(Path::to_owned);
        let mut updates = Vec::new();
        let mut unreadable = Vec::new();
        for path in fallback_path.iter().chain([&update_path]).filter(|path| path.is_file()) {
            match crate::load::<Update>(path) {
                Ok(update) => updates.push(update),
                Err(_) => unreadable.push(path.clone()),
            }
        }
        let is_current = |update: &Update| update.replaces == digest;
        let log = Some(Digest(network.log().0));
        let is_first_log = network.origin().restart.is_none();
        let is_of_this_log =
            |update: &Update| update.genesis == log || (is_first_log && is_current(update));
        let of_this_log = updates.iter().filter(|update| is_of_this_log(update));
        let highest = of_this_log.max_by_key(|update| update.height);
        let height = highest.map_or(0, |update| update.height);
        let edited = highest.filter(|update| !is_current(update));
        let mut overruled = edited.map_or(Vec::new(), |update| update.endpoints.clone());
        let original = endpoints.clone();
        let newest = updates.into_iter().find(is_current);
        // A restart's survivors are among the last log's validators, but its epochs may be fewer.
        let epoch = newest.as_ref().filter(|it| is_of_this_log(it)).map_or(Epoch(0), |it| it.epoch);
        let endpoints = newest.map_or(endpoints, |update| update.endpoints);
        overruled.retain(|member| endpoints.iter().all(|named| named.id != member.id));
        Ok(Self {
            network,
            endpoints,
            epoch,
            height,
            original,
            overruled,
            seeds,
            mirrors,
            witnesses,
            unreadable,
            update_path,
            fallback_path,
            digest,
            log,
        })
    }

    /// Writes a newer list beside the network file. Several processes may do so at once.
    pub fn save_endpoints(
        &self,
        epoch: Epoch,
        height: u64,
        endpoints: &[Endpoint],
    ) -> Result<(), FileError> {
        let genesis = self.log;
        let update =
            Update { replaces: self.digest, epoch, genesis, height, endpoints: endpoints.to_vec() };
        let beside = crate::save_public(&self.update_path, &update);
        match (beside, &self.fallback_path) {
            (Err(_), Some(fallback)) => crate::save_public(fallback, &update),
            (Ok(()), Some(fallback)) => {
                // An older list there would hide the one that was just written.
                std::fs::remove_file(fallback).ok();
                Ok(())
            }
            (beside, None) => beside,
        }
    }
}

/// Refuses a file whose every address is mistyped. One sound address leads to the other validators.
fn check_addresses<'a>(
    path: &Path,
    addresses: impl IntoIterator<Item = &'a String>,
) -> Result<(), FileError> {
    let (sound, mistyped): (Vec<_>, Vec<_>) =
        addresses.into_iter().partition(|address| crate::split_port(address).is_some());
    match mistyped.first().filter(|_| sound.is_empty()) {
        Some(address) => Err(crate::invalid(path)(format!(
            "`{address}` is not a host and a port; write it like v1.example.org:7001"
        ))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::SecretKey;
    use tollgate_protocol::testing::Authority;

    use super::*;

    fn validator(api: &str) -> Vec<Endpoint> {
        vec![Endpoint { id: SecretKey::generate().id(), peers: String::new(), api: api.into() }]
    }

    #[test]
    fn a_mistyped_address_is_named_if_there_is_no_other() {
        let addresses = ["a.example:7001".to_owned(), "https://b.example:7001".to_owned()];
        let path = Path::new("network.toml");
        check_addresses(path, &addresses).unwrap();
        let refusal = check_addresses(path, &addresses[1..]).unwrap_err();
        assert!(refusal.to_string().contains("https://b.example:7001"), "{refusal}");
    }

    #[test]
    fn a_newer_list_replaces_the_files_until_the_operator_edits_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("network.toml");
        let genesis = Authority::default().network().genesis().clone();
        let mut contents = Contents {
            seeds: Vec::new(),
            mirrors: Vec::new(),
            witnesses: Witnesses::default(),
            genesis,
            eras: Vec::new(),
            endpoints: validator("old:1"),
        };
        crate::save(&path, &contents).unwrap();
        LocalNetwork::load(&path, None)
            .unwrap()
            .save_endpoints(Epoch(1), 255, &validator("new:1"))
            .unwrap();
        assert_eq!(LocalNetwork::load(&path, None).unwrap().endpoints[0].api, "new:1");

        contents.endpoints = validator("edited:1");
        crate::save(&path, &contents).unwrap();
        assert_eq!(LocalNetwork::load(&path, None).unwrap().endpoints[0].api, "edited:1");
        assert_eq!(LocalNetwork::load(&path, None).unwrap().height, 255);

        contents.genesis.name.push('2');
        crate::save(&path, &contents).unwrap();
        assert_eq!(LocalNetwork::load(&path, None).unwrap().height, 0);
    }

    #[test]
    fn a_damaged_list_is_ignored_and_named() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("network.toml");
        let load = || LocalNetwork::load(&path, None).unwrap();
        let genesis = Authority::default().network().genesis().clone();
        let contents = Contents {
            seeds: Vec::new(),
            mirrors: Vec::new(),
            witnesses: Witnesses::default(),
            genesis,
            eras: Vec::new(),
            endpoints: validator("old:1"),
        };
        crate::save(&path, &contents).unwrap();
        assert!(load().unreadable.is_empty());

        let list = path.with_extension("validators.toml");
        std::fs::write(&list, "damaged").unwrap();
        assert_eq!((load().endpoints, load().unreadable), (contents.endpoints, vec![list]));
    }

    #[test]
    fn an_edit_sets_aside_only_the_members_that_it_does_not_name_and_none_of_another_genesis() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("network.toml");
        let load = || LocalNetwork::load(&path, None).unwrap();
        let genesis = Authority::default().network().genesis().clone();
        let mut contents = Contents {
            seeds: Vec::new(),
            mirrors: Vec::new(),
            witnesses: Witnesses::default(),
            genesis,
            eras: Vec::new(),
            endpoints: validator("old:1"),
        };
        crate::save(&path, &contents).unwrap();
        let later = validator("later:1");
        let members = [contents.endpoints.clone(), later.clone()].concat();
        load().save_endpoints(Epoch(1), 255, &members).unwrap();
        assert_eq!(load().overruled, []);

        contents.endpoints[0].api = "moved:1".into();
        crate::save(&path, &contents).unwrap();
        assert_eq!((load().endpoints, load().overruled), (contents.endpoints.clone(), later));

        contents.genesis.name.push('2');
        crate::save(&path, &contents).unwrap();
        assert_eq!(load().overruled, []);
    }
}
