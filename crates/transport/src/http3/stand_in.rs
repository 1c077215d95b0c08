//! A QUIC server on loopback, for a test network's relay that has no site to pass handshakes to.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use futures::StreamExt;
use quinn::crypto::rustls::QuicServerConfig;
use quinn::{Endpoint, EndpointConfig, ServerConfig, TokioRuntime};
use rcgen::PublicKeyData;
use rustls::pki_types::PrivateKeyDer;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tollgate_runtime::net;

use super::HANDSHAKE_TIMEOUT;
use crate::tls::SiteKey;

/// It shakes hands as an HTTP/3 server, under a certificate of its own making, and serves nothing.
pub struct StandInSite {
    /// Where it listens.
    pub address: SocketAddr,
    /// What it signs with.
    pub key: SiteKey,
    _task: AbortOnDropHandle<()>,
}

impl StandInSite {
    const CONNECTIONS: usize = 1024;

    /// It runs until it is dropped.
    pub async fn start() -> io::Result<Self> {
        let socket = net::bind_udp((Ipv4Addr::LOCALHOST, 0).into()).await?.into_std()?;
        let (config, key) = Self::config().map_err(io::Error::other)?;
        let endpoint =
            Endpoint::new(EndpointConfig::default(), Some(config), socket, Arc::new(TokioRuntime))?;
        let address = endpoint.local_addr()?;
        let callers = futures::stream::unfold(endpoint, |endpoint| async move {
            Some((endpoint.accept().await?, endpoint))
        });
        let serve = callers.for_each_concurrent(Self::CONNECTIONS, |caller| async move {
            let hold = async { Some(caller.await.ok()?.closed().await) };
            let _ = timeout(2 * HANDSHAKE_TIMEOUT, hold).await;
        });
        Ok(Self { address, key, _task: AbortOnDropHandle::new(tokio::spawn(serve)) })
    }

    pub(super) fn config()
    -> Result<(ServerConfig, SiteKey), Box<dyn std::error::Error + Send + Sync>> {
        let pair = rcgen::KeyPair::generate()?;
        let chain = vec![rcgen::CertificateParams::default().self_signed(&pair)?.der().clone()];
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut tls = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain, PrivateKeyDer::Pkcs8(pair.serialize_der().into()))?;
        tls.alpn_protocols = vec![b"h3".to_vec()];
        let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
        config.max_incoming(Self::CONNECTIONS);
        Ok((config, SiteKey(pair.subject_public_key_info())))
    }
}
