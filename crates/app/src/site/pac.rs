//! The proxy auto-configuration script, for browsers that are still set up with it.
//!
//! A browser that cannot fetch it, as when the client has died, goes directly. So its address is offered nowhere, and
//! whoever uses it is told to change that setting. Not serving it would send those browsers directly at once.
//!
//! The script looks up no name, since that would show the user's firewall where she goes. What it leaves to the proxies,
//! such as IPv6 ranges, they bypass themselves.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde_json::{Map, Value, json};
use tollgate_client::{Addresses, Bypass};

use super::state::Site;
use super::visitor::Visitor;

pub const PATH: &str = "/proxy.pac";
/// A browser takes an empty list of proxies for `DIRECT`. Nothing listens here.
const NO_PROXY: &str = "PROXY 127.0.0.1:1";
/// Chromium refuses a script of over 1 MiB, and then uses no proxy at all.
const MAX_LIST_BYTES: usize = 512 << 10;

/// It answers before the client has started or joined, too.
pub async fn serve(State(site): State<Arc<Site>>, visitor: Visitor) -> impl IntoResponse {
    if !site.is_pac_used.swap(true, Relaxed) {
        tracing::warn!(
            "a browser uses {PATH}, and so goes directly whenever this client is not running; give it the proxy's address instead"
        );
    }
    let addresses = site.client.get().map_or(site.proxies, |client| client.addresses());
    let script = script(&proxies(addresses, &visitor), &Bypass::new(&site.tun.setting().bypass));
    ([(CONTENT_TYPE, "application/x-ns-proxy-autoconfig")], script)
}

/// The proxies, as a PAC file lists them.
fn proxies(addresses: Addresses, visitor: &Visitor) -> String {
    let proxy = |kind, address: SocketAddr| format!("{kind} {}", visitor.address_of(address));
    let socks = addresses.socks.map(|address| proxy("SOCKS5", address));
    let http = addresses.http.map(|address| proxy("PROXY", address));
    let proxies: Vec<_> = http.into_iter().chain(socks).collect();
    if proxies.is_empty() { NO_PROXY.into() } else { proxies.join("; ") }
}

/// `proxies` is what it answers for a host that is not reached directly.
fn script(proxies: &str, bypass: &Bypass) -> String {
    // The dot keeps a domain apart from what every object inherits, such as `constructor`.
    let domains = Map::from_iter(bypass.domains().map(|domain| (format!(".{domain}"), json!(1))));
    let ranges = bypass.ranges().iter().filter_map(|range| match range {
        (IpAddr::V4(first), IpAddr::V4(last)) => Some(json!([first.to_bits(), last.to_bits()])),
        _ => None,
    });
    let mut list = json!({ "domains": domains, "ranges": Value::from_iter(ranges) }).to_string();
    if list.len() > MAX_LIST_BYTES {
        list = json!({ "domains": {}, "ranges": [] }).to_string();
    }
    format!(
        "var proxies = {};\nvar bypass = {list};\n{}",
        json!(proxies),
        include_str!("proxy.pac")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_data_and_one_that_a_browser_would_refuse_is_left_to_the_proxies() {
        let of = |rules: Vec<String>| {
            let rules = Vec::from_iter(rules.iter().map(|rule| rule.parse().unwrap()));
            script("PROXY \"a", &Bypass::new(&rules))
        };
        let short = of(["__proto__", "0.0.1.0/24", "2001:db8::/32"].map(String::from).into());
        let lines = Vec::from_iter(short.lines().take(2));
        assert_eq!(lines[0], r#"var proxies = "PROXY \"a";"#);
        assert_eq!(lines[1], r#"var bypass = {"domains":{".__proto__":1},"ranges":[[256,511]]};"#);
        assert_eq!(of((0..60_000).map(|n| format!("site{n}.example")).collect()), of(Vec::new()));
    }
}
