//! The proxy auto-configuration script.
//!
//! It never falls back on a direct connection, and looks up no name, since either would show the user's firewall where
//! she goes. What it leaves to the proxies, such as IPv6 ranges, they bypass themselves.

use std::net::IpAddr;

use serde_json::{Map, Value, json};
use tollgate_client::Bypass;

/// Chromium refuses a script of over 1 MiB, and then uses no proxy at all.
const MAX_LIST_BYTES: usize = 512 << 10;

/// `proxies` is what it answers for a host that is not reached directly.
pub fn script(proxies: &str, bypass: &Bypass) -> String {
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
