//! Public web sites as origins, so that a probe goes where users go.
//!
//! Any large file on a fast HTTPS server will do. TLS makes its bytes fresh and unforgeable to the
//! relay, and a range request makes it any size. A slow server would be blamed on the relays, so the
//! choice of files is a responsibility.

use std::str::FromStr;
use std::sync::Arc;

use async_trait::async_trait;
use axum::http::Uri;
use rand::seq::IndexedRandom;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_rustls::TlsConnector;
use tollgate_protocol::{ByteCount, Finding};
use tollgate_tunnel::{Target, Transport, Tunnel};

use super::{Origin, OwnHosts, download, open};
use crate::StartError;

/// Files on the web, with the seat's own hosts behind them for relays that will not go there.
pub(crate) struct WebFiles {
    files: Vec<File>,
    connector: TlsConnector,
    otherwise: OwnHosts,
}

struct File {
    name: ServerName<'static>,
    uri: Uri,
}

impl WebFiles {
    pub fn new(urls: &[String], otherwise: OwnHosts) -> Result<Self, StartError> {
        let files = urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
        let roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
        Ok(Self { files, connector: connector(roots), otherwise })
    }

    async fn ask(&self, tunnel: &Tunnel, size: ByteCount) -> Option<impl Transport + use<>> {
        let file = self.files.choose(&mut tollgate_runtime::rng())?;
        let (host, port) = (file.name.to_str().into(), file.uri.port_u16().unwrap_or(443));
        let stream = open(tunnel, &Target::Host { host, port }).await.ok()?;
        file.ask(&self.connector, stream, size).await
    }
}

#[async_trait]
impl Origin for WebFiles {
    async fn fetch(
        &self,
        tunnel: &Tunnel,
        size: ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), Finding> {
        // An exit may forbid a site, and a site may be down or shun the exit. Neither is slowness.
        match self.ask(tunnel, size).await {
            Some(body) => download(body, size, arrived).await,
            None => self.otherwise.fetch(tunnel, size, arrived).await,
        }
    }
}

impl File {
    const LONGEST_HEAD: u64 = 16 << 10;

    /// The body, if the server will send exactly that much of the file.
    async fn ask<T: Transport>(
        &self,
        connector: &TlsConnector,
        stream: T,
        ByteCount(size): ByteCount,
    ) -> Option<impl Transport + use<T>> {
        let mut stream = BufReader::new(connector.connect(self.name.clone(), stream).await.ok()?);
        let (path, host, last) =
            (self.uri.path_and_query()?, self.uri.authority()?, size.checked_sub(1)?);
        let request =
            format!("GET {path} HTTP/1.1\r\nHost: {host}\r\nRange: bytes=0-{last}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.ok()?;
        stream.flush().await.ok()?;
        let (mut head, mut lines) = (String::new(), (&mut stream).take(Self::LONGEST_HEAD));
        while !head.ends_with("\r\n\r\n") {
            lines.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
        }
        let length = format!("\r\ncontent-length: {size}\r\n");
        (head.starts_with("HTTP/1.1 206") && head.to_lowercase().contains(&length))
            .then_some(stream)
    }
}

impl FromStr for File {
    type Err = StartError;

    fn from_str(url: &str) -> Result<Self, StartError> {
        let uri = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("https"));
        let name = |uri: &Uri| ServerName::try_from(uri.host()?.to_owned()).ok();
        let file = uri.and_then(|uri| Some(Self { name: name(&uri)?, uri }));
        file.ok_or_else(|| StartError::BadUrl(url.into()))
    }
}

fn connector(roots: RootCertStore) -> TlsConnector {
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
    Arc::new(config).into()
}

#[cfg(test)]
mod tests {
    use rustls::ServerConfig;
    use rustls::pki_types::PrivateKeyDer;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    /// What comes of asking for 5000 bytes from a server with this name, which answers so.
    async fn fetched(name: &str, head: &'static str) -> Option<usize> {
        let made = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let config = ServerConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        );
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = config.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::spawn(async move {
            let mut stream = TlsAcceptor::from(Arc::new(config)).accept(far).await?;
            let asked = b"GET /big?x HTTP/1.1\r\nHost: files.test\r\nRange: bytes=0-4999\r\n\r\n";
            let mut request = asked.map(|_| 0);
            stream.read_exact(&mut request).await?;
            assert_eq!(&request, asked);
            stream.write_all(&[head.as_bytes(), &[0; 5000]].concat()).await?;
            stream.shutdown().await
        });
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let file: File = "https://files.test/big?x".parse().unwrap();
        let (body, mut sum) = (file.ask(&connector(roots), near, ByteCount(5000)).await?, 0);
        download(body, ByteCount(5000), &mut |bytes| sum += bytes).await.ok()?;
        Some(sum)
    }

    #[tokio::test]
    async fn a_range_is_fetched_only_from_the_named_site_and_only_if_it_comes_whole() {
        let whole = "HTTP/1.1 206 Partial Content\r\nContent-Length: 5000\r\n\r\n";
        assert_eq!(fetched("files.test", whole).await, Some(5000));
        assert_eq!(fetched("impostor.test", whole).await, None);
        assert_eq!(
            fetched("files.test", "HTTP/1.1 206 OK\r\nContent-Length: 50\r\n\r\n").await,
            None
        );
        assert_eq!(
            fetched("files.test", "HTTP/1.1 403 No\r\nContent-Length: 5000\r\n\r\n").await,
            None
        );
    }

    #[test]
    fn only_https_will_do() {
        assert!(matches!("http://files.test/big".parse::<File>(), Err(StartError::BadUrl(_))));
    }
}
