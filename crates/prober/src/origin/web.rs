//! Public web sites as origins, so that a probe goes where users go.
//!
//! Any large file on a fast HTTPS server will do. TLS makes its bytes fresh and unforgeable to the
//! relay, and a range request makes it any size. A slow server would be blamed on the relays, so the
//! choice of files is a responsibility.

use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use async_trait::async_trait;
use axum::http::Uri;
use rand::seq::IndexedRandom;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tollgate_protocol::{ByteCount, ProbeStatus};
use tollgate_transport::{Target, Transport, Tunnel};

use super::{Download, Origin, OwnHosts, download, open};
use crate::StartError;

/// Files on the web, with the prober's own hosts behind them for relays that will not go there.
pub(crate) struct WebFiles {
    files: Vec<File>,
    connector: TlsConnector,
    otherwise: OwnHosts,
}

#[derive(Clone)]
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

    async fn reach(&self, tunnel: &Tunnel, largest: ByteCount) -> Option<impl Download + use<>> {
        let file = self.files.choose(&mut tollgate_runtime::rng())?;
        let host = file.name.to_str().into();
        let port = file.uri.port_u16().unwrap_or(443);
        let stream = open(tunnel, &Target::Host { host, port }).await.ok()?;
        file.connect(&self.connector, stream, largest).await
    }
}

#[async_trait]
impl Origin for WebFiles {
    async fn connect(
        &self,
        tunnel: &Tunnel,
        largest: ByteCount,
    ) -> Result<Box<dyn Download>, ProbeStatus> {
        // An exit may forbid a site, and a site may be down or shun the exit. Neither is slowness.
        match self.reach(tunnel, largest).await {
            Some(download) => Ok(Box::new(download)),
            None => self.otherwise.connect(tunnel, largest).await,
        }
    }

    async fn is_down(&self) -> bool {
        self.otherwise.is_down().await
    }
}

impl File {
    /// Asks for the last byte that may be needed, to see that the server has it and serves ranges.
    async fn connect<T: Transport>(
        &self,
        connector: &TlsConnector,
        stream: T,
        ByteCount(largest): ByteCount,
    ) -> Option<FileDownload<T>> {
        let stream = BufReader::new(connector.connect(self.name.clone(), stream).await.ok()?);
        let mut download = FileDownload { file: self.clone(), stream };
        download.request(largest.checked_sub(1)?..largest).await?;
        download.stream.read_u8().await.ok()?;
        Some(download)
    }
}

/// A kept-alive HTTP/1.1 connection.
struct FileDownload<T> {
    file: File,
    stream: BufReader<TlsStream<T>>,
}

impl<T: Transport> FileDownload<T> {
    const LONGEST_HEAD: u64 = 16 << 10;

    /// Reads up to the body, if the server will send exactly this range and stay connected.
    async fn request(&mut self, range: Range<u64>) -> Option<()> {
        let path = self.file.uri.path_and_query()?;
        let host = self.file.uri.authority()?;
        let first = range.start;
        let last = range.end.checked_sub(1)?;
        let request =
            format!("GET {path} HTTP/1.1\r\nHost: {host}\r\nRange: bytes={first}-{last}\r\n\r\n");
        self.stream.write_all(request.as_bytes()).await.ok()?;
        self.stream.flush().await.ok()?;
        let mut head = String::new();
        let mut lines = (&mut self.stream).take(Self::LONGEST_HEAD);
        while !head.ends_with("\r\n\r\n") {
            lines.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
        }
        let head = head.to_lowercase();
        let length = format!("\r\ncontent-length: {}\r\n", range.end - range.start);
        let is_exact = head.starts_with("http/1.1 206") && head.contains(&length);
        (is_exact && !head.contains("\r\nconnection: close\r\n")).then_some(())
    }
}

#[async_trait]
impl<T: Transport> Download for FileDownload<T> {
    async fn fetch(
        &mut self,
        size: ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), ProbeStatus> {
        self.request(0..size.0).await.ok_or(ProbeStatus::Stalled)?;
        download(&mut self.stream, size, arrived).await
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
            let first = "HTTP/1.1 206 Partial Content\r\nContent-Length: 1\r\n\r\n";
            for (range, head, size) in [("8999-8999", first, 1), ("0-4999", head, 5000)] {
                let asked = format!(
                    "GET /big?x HTTP/1.1\r\nHost: files.test\r\nRange: bytes={range}\r\n\r\n"
                );
                let mut request = vec![0; asked.len()];
                stream.read_exact(&mut request).await?;
                assert_eq!(request, asked.as_bytes());
                stream.write_all(&[head.as_bytes(), &vec![0; size]].concat()).await?;
            }
            stream.shutdown().await
        });
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let file: File = "https://files.test/big?x".parse().unwrap();
        let mut download = file.connect(&connector(roots), near, ByteCount(9000)).await?;
        let mut sum = 0;
        download.fetch(ByteCount(5000), &mut |bytes| sum += bytes).await.ok()?;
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
