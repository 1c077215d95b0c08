//! Another tool's proxy, which the user lends for finding new relays.

use std::future::ready;
use std::io;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper_util::client::legacy::connect::proxy::{SocksV5, Tunnel};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use tollgate_runtime::net::TcpStream;
use tower::{Service, service_fn};
use url::Url;

use super::BadDetour;

/// `socks5://host:port` or `http://host:port`, perhaps with `user:password@`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct UpstreamProxy(Url);

impl UpstreamProxy {
    pub(super) fn url(&self) -> &Url {
        &self.0
    }

    pub(super) fn is_on_this_machine(&self) -> bool {
        let host = self.0.host_str().unwrap_or_default().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
    }

    /// Has the proxy at the other end of `stream` connect it to `host:port`. The proxy resolves a name.
    pub(super) async fn extend(&self, stream: TcpStream, to: &str) -> io::Result<TcpStream> {
        let to = format!("https://{to}").parse().map_err(io::Error::other)?;
        let mut stream = Some(TokioIo::new(stream));
        let dial = service_fn(move |_| ready(stream.take().ok_or("it dials only once")));
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let user = decode(self.0.username());
        let password = decode(self.0.password().unwrap_or_default());
        let extended = if self.0.scheme() == "http" {
            let mut proxy = Tunnel::new(http::Uri::default(), dial);
            if !user.is_empty() {
                let basic = format!("Basic {}", BASE64_STANDARD.encode(user + ":" + &password));
                proxy = proxy.with_auth(basic.parse().map_err(io::Error::other)?);
            }
            proxy.call(to).await.map_err(io::Error::other)?
        } else {
            let mut proxy = SocksV5::new(http::Uri::default(), dial);
            if !user.is_empty() {
                proxy = proxy.with_auth(user, password);
            }
            proxy.call(to).await.map_err(|error| io::Error::other(error.to_string()))?
        };
        Ok(extended.into_inner())
    }
}

impl FromStr for UpstreamProxy {
    type Err = BadDetour;

    fn from_str(text: &str) -> Result<Self, BadDetour> {
        let is_proxy = |url: &Url| {
            matches!(url.scheme(), "socks5" | "socks5h" | "http")
                && url.has_host()
                && url.port_or_known_default().is_some()
                && matches!(url.path(), "" | "/")
        };
        text.trim().parse().ok().filter(is_proxy).map(Self).ok_or(BadDetour::Proxy)
    }
}

impl TryFrom<String> for UpstreamProxy {
    type Error = BadDetour;

    fn try_from(text: String) -> Result<Self, BadDetour> {
        text.parse()
    }
}

impl From<UpstreamProxy> for String {
    fn from(proxy: UpstreamProxy) -> Self {
        proxy.0.into()
    }
}

/// It leaves out the password.
impl std::fmt::Debug for UpstreamProxy {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}://{}", self.0.scheme(), super::authority(&self.0))
    }
}
