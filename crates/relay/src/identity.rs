//! A relay's bridge secret and TLS key, which change whenever its address does.
//!
//! A censor who has listed a relay could otherwise find it again for ever, by trying the old secret on
//! every address. Both are derived from the relay's key, its IP prefix and the configuration's
//! `secret_generation`, so there is nothing to lose with a disk.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tollgate_platform::files;
use tollgate_protocol::{Certified, Disguise, IpPrefix, RoutedPrefix, SecretKey};
use tollgate_transport::tls::{ServerInfo, TlsIdentity};

use crate::Config;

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

/// The validators' certificate for the relay's IP prefix, which it shows to first hops from behind NAT.
/// It is kept on disk, for a start while no validator answers.
pub(crate) struct PrefixCertificate {
    path: PathBuf,
    current: Mutex<Option<Certified<RoutedPrefix>>>,
}

impl PrefixCertificate {
    const FORMAT: u32 = 1;

    pub fn load(data: &Path) -> Self {
        let path = data.join("prefix-certificate");
        Self { current: Mutex::new(files::load(&path, Self::FORMAT).ok().flatten()), path }
    }

    pub fn get(&self) -> Option<Certified<RoutedPrefix>> {
        self.current.lock().clone()
    }

    pub fn set(&self, certificate: &Certified<RoutedPrefix>) {
        let old = self.current.lock().replace(certificate.clone());
        if old.as_ref() != Some(certificate)
            && let Err(error) = files::save(&self.path, Self::FORMAT, certificate)
        {
            tracing::warn!(%error, "the certificate for the relay's address was not saved");
        }
    }
}
