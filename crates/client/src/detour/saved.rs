//! The mirrors and the proxy that a client knows, as it keeps them on disk.

use std::collections::BTreeSet;
use std::path::Path;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{BadMirror, Mirror, Timestamp};

use super::UpstreamProxy;

/// What a user can add, for when her relays are all blocked.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant is named for its type")]
pub enum Detour {
    Mirror(Mirror),
    /// It replaces the last. An empty text gives none.
    Proxy(Option<UpstreamProxy>),
}

/// Why a text is no [`Detour`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadDetour {
    #[error(transparent)]
    Mirror(#[from] BadMirror),
    #[error(
        "not a proxy's address: write it like socks5://127.0.0.1:9050 or http://127.0.0.1:8118; a mirror's begins with https://"
    )]
    Proxy,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Saved {
    /// The network's own.
    pub listed: BTreeSet<Mirror>,
    /// When the validators were last asked for those.
    pub checked: Timestamp,
    /// From the user and her invitations, newest first.
    pub given: Vec<Mirror>,
    pub proxy: Option<String>,
}

impl Detour {
    /// Keeps it for the client that will start in this data folder.
    pub fn save_in(self, data: &Path) -> Result<(), FileError> {
        files::create_folder(data)?;
        let mut saved = Saved::load(data);
        saved.add(self);
        saved.save(data)
    }

    /// The address of the proxy that is saved in this data folder.
    pub fn proxy_saved_in(data: &Path) -> Option<String> {
        Saved::load(data).proxy
    }
}

impl FromStr for Detour {
    type Err = BadDetour;

    fn from_str(text: &str) -> Result<Self, BadDetour> {
        let text = text.trim();
        if text.to_ascii_lowercase().starts_with("https:") {
            return Ok(Self::Mirror(text.parse()?));
        }
        Ok(Self::Proxy((!text.is_empty()).then(|| text.parse()).transpose()?))
    }
}

impl Saved {
    const FILE: &str = "detours";
    const FORMAT: u32 = 1;

    /// A damaged file is no reason not to start, since the validators' list comes again.
    pub fn load(data: &Path) -> Self {
        let loaded = files::load(&data.join(Self::FILE), Self::FORMAT);
        let loaded = loaded.inspect_err(|error| tracing::warn!("the mirrors are lost: {error}"));
        loaded.ok().flatten().unwrap_or_default()
    }

    pub fn save(&self, data: &Path) -> Result<(), FileError> {
        files::save(&data.join(Self::FILE), Self::FORMAT, self)
    }

    /// Takes what [`Detour::save_in`] has added to the file, which held `before` when a join began.
    pub fn merge(&mut self, before: &Self, found: Self) {
        for mirror in found.given.into_iter().rev().filter(|mirror| !before.given.contains(mirror))
        {
            self.add(Detour::Mirror(mirror));
        }
        if found.proxy.is_some() && self.proxy == before.proxy {
            self.proxy = found.proxy;
        }
    }

    pub fn add(&mut self, detour: Detour) {
        match detour {
            Detour::Mirror(mirror) if self.given.contains(&mirror) => {}
            Detour::Mirror(mirror) => {
                self.given.insert(0, mirror);
                self.given.truncate(Mirror::MAX_LISTED);
            }
            Detour::Proxy(proxy) => self.proxy = proxy.map(String::from),
        }
    }
}
