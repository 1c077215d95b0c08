//! A relay's bridge secret and TLS key, which change whenever its address does.
//!
//! A censor who has listed a relay could otherwise find it again for ever, by trying the old secret on
//! every address. Both are derived from the relay's key, its IP prefix and the configuration's
//! `secret_generation`. The directory's descriptor tells that again, so there is nothing to lose with a disk.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_protocol::{
    Certified, Contact, Descriptor, Disguise, Epoch, IpPrefix, Locate, RoutedPrefix, SecretKey,
    Sighting, Signed,
};
use tollgate_transport::tls::{ServerInfo, TlsIdentity};
use tollgate_uplink::{CallError, Uplink};

use crate::Config;
use crate::small_files::SmallFiles;

/// Few enough to try them all in a second, and enough that one which was given up is not drawn again.
const GENERATIONS: std::ops::Range<u32> = 0..1 << 20;

/// It is drawn and not counted, since a lost or old configuration does not say which have been used.
pub fn new_secret_generation() -> u32 {
    tollgate_runtime::random_range(GENERATIONS)
}

/// The generation of the secret that a relay last announced, if any validator still has that descriptor.
/// It fails unless a quorum answers, since one of them may have missed a rotation.
pub async fn last_secret_generation(
    key: &SecretKey,
    uplink: &Uplink,
) -> Result<Option<u32>, CallError> {
    let last = last_descriptor(key, uplink).await?;
    Ok(last.and_then(|Descriptor { contact, .. }| {
        let ip_prefix = IpPrefix::of(contact.address.ip());
        GENERATIONS.into_iter().find(|&generation| {
            TlsIdentity::bridge_secret(key, &(ip_prefix, generation)) == contact.bridge_secret
        })
    }))
}

/// Has a quorum of validators take the secret that `config` gives, so that no [restore](last_secret_generation) brings
/// back an older one. There is nothing to do if they know of none.
pub async fn publish_secret(
    config: &Config,
    key: &SecretKey,
    uplink: &Uplink,
) -> Result<(), CallError> {
    let Some(last) = last_descriptor(key, uplink).await? else { return Ok(()) };
    let Contact { address, via, bridge_secret, .. } = last.contact;
    let info = RotatingIdentity::new(key, config, IpPrefix::of(address.ip())).info();
    let descriptor = if info.bridge_secret == bridge_secret {
        last
    } else {
        let contact = Contact { via, ..info.contact(key.id(), address) };
        Descriptor { contact, serial: last.serial.saturating_add(1), ..last }
    };
    uplink.announce_to_quorum(Signed::new(uplink.network().id(), key, descriptor)).await
}

async fn last_descriptor(
    key: &SecretKey,
    uplink: &Uplink,
) -> Result<Option<Descriptor>, CallError> {
    let locate = Locate { epoch: Epoch(0), relays: vec![key.id()] };
    let found = uplink.locate_by_quorum(Signed::new(uplink.network().id(), key, locate)).await?;
    Ok(found.into_iter().find(|descriptor| descriptor.contact.relay == key.id()))
}

/// The identity for the address that the relay has now.
pub(crate) struct RotatingIdentity {
    key: SecretKey,
    generation: u32,
    disguise: Disguise,
    current: Mutex<TlsIdentity>,
}

impl RotatingIdentity {
    /// `ip_prefix` is the best guess until validators have said where the relay is.
    pub fn new(key: &SecretKey, config: &Config, ip_prefix: IpPrefix) -> Self {
        let generation = config.secret_generation;
        let disguise = config.disguise();
        let current = TlsIdentity::derive(key, &(ip_prefix, generation), disguise).into();
        Self { key: key.clone(), generation, disguise, current }
    }

    /// New handshakes need this prefix's secret from now on. Open connections are not affected.
    pub fn move_to(&self, ip_prefix: IpPrefix) {
        *self.current.lock() =
            TlsIdentity::derive(&self.key, &(ip_prefix, self.generation), self.disguise);
    }

    pub fn current(&self) -> TlsIdentity {
        self.current.lock().clone()
    }

    pub fn info(&self) -> ServerInfo {
        self.current.lock().info
    }
}

/// The validators' word for the relay's address. It is kept on disk, for a start while none answers.
pub(crate) struct AddressProofs {
    files: SmallFiles,
    current: Mutex<Proofs>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proofs {
    /// The last that a quorum gave, which may be for an earlier address.
    pub certificate: Option<Certified<RoutedPrefix>>,
    /// At most one of each validator. A relay behind NAT shows them to first hops.
    pub sightings: Vec<Signed<Sighting>>,
}

impl AddressProofs {
    const FILE: &str = "address-proofs";
    const FORMAT: u32 = 1;

    pub fn load(files: SmallFiles) -> Self {
        let saved = files.load(Self::FILE, Self::FORMAT);
        Self { current: Mutex::new(saved.unwrap_or_default()), files }
    }

    pub fn get(&self) -> Proofs {
        self.current.lock().clone()
    }

    pub fn set(&self, proofs: Proofs) {
        self.files.save(Self::FILE, Self::FORMAT, &proofs);
        *self.current.lock() = proofs;
    }
}
