//! The certificate of a mirror that speaks HTTPS itself. It follows its files, since they are renewed every few weeks.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;
use tollgate_platform::files::FileError;
use tollgate_protocol::{Digest, Mirror};

const READ_EVERY: Duration = Duration::from_secs(10);

/// What a mirror that is not behind another web server shows. Clones share its renewals.
#[derive(Clone)]
pub struct MirrorCertificate {
    acceptor: Arc<Mutex<TlsAcceptor>>,
    /// What its address must end in, unless an authority has signed it. A renewal has another.
    pub pin: Digest,
}

/// Why a certificate cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadCertificate {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("no certificate in PEM: {0}")]
    Chain(pem::Error),
    #[error("no private key in PEM: {0}")]
    Key(pem::Error),
    #[error("the certificate and the key cannot be used together: {0}")]
    Unusable(#[from] rustls::Error),
}

impl MirrorCertificate {
    /// From a chain and its key.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self, BadCertificate> {
        let own = CertificateDer::from_pem_slice(chain).map_err(BadCertificate::Chain)?;
        let chain: Result<_, _> = CertificateDer::pem_slice_iter(chain).collect();
        let key = PrivateKeyDer::from_pem_slice(key).map_err(BadCertificate::Key)?;
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.map_err(BadCertificate::Chain)?, key)?;
        let acceptor = Arc::new(Mutex::new(Arc::new(config).into()));
        Ok(Self { acceptor, pin: Mirror::pin_of(&own) })
    }

    /// From the files of a chain and its key, with the task that takes up whatever replaces them. While they
    /// cannot be used, as in the middle of a renewal, the last good pair is shown.
    pub fn from_files(
        chain: &Path,
        key: &Path,
    ) -> Result<(Self, impl Future<Output = ()> + use<>), BadCertificate> {
        let paths = [chain, key].map(Path::to_owned);
        let pems = read(&paths)?;
        let certificate = Self::from_pem(&pems[0], &pems[1])?;
        Ok((certificate.clone(), certificate.follow(paths, pems)))
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.acceptor.lock().clone()
    }

    async fn follow(self, paths: [PathBuf; 2], mut shown: [Vec<u8>; 2]) {
        let mut last_problem = None;
        loop {
            tokio::time::sleep(READ_EVERY).await;
            let paths = paths.clone();
            let Ok(found) = tollgate_runtime::spawn_blocking(move || read(&paths)).await else {
                return;
            };
            let renewed = found.and_then(|pems| self.renew(&mut shown, pems));
            let problem = renewed.err().map(|error| error.to_string());
            if let Some(new) = problem.as_ref().filter(|_| problem != last_problem) {
                tracing::warn!("the mirror keeps its old certificate: {new}");
            }
            last_problem = problem;
        }
    }

    fn renew(&self, shown: &mut [Vec<u8>; 2], found: [Vec<u8>; 2]) -> Result<(), BadCertificate> {
        if found != *shown {
            let renewed = Self::from_pem(&found[0], &found[1])?;
            *self.acceptor.lock() = renewed.acceptor();
            *shown = found;
            tracing::info!(pin = %renewed.pin, "the mirror shows its renewed certificate");
        }
        Ok(())
    }
}

fn read([chain, key]: &[PathBuf; 2]) -> Result<[Vec<u8>; 2], BadCertificate> {
    let read = |path: &Path| std::fs::read(path).map_err(FileError::at(path));
    Ok([read(chain)?, read(key)?])
}
