//! Reads the heads of requests and answers, and rewrites them for the next hop (RFC 9110, 7.6).

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use http::{StatusCode, Uri};
use httparse::{EMPTY_HEADER, Header, ParserConfig, Status};
use tollgate_transport::Target;

use super::Refusal;
use super::content::Content;
use crate::proxy::password::ProxyPassword;

const LENGTH: &str = "content-length";
const CODINGS: &str = "transfer-encoding";
/// These are about one connection, and not about the message.
const HOP_HEADERS: [&str; 6] =
    ["connection", "keep-alive", "proxy-authorization", "proxy-connection", "te", "upgrade"];

/// Gathers bytes up to the empty line that ends a head.
#[derive(Default)]
pub(super) struct HeadBuffer(Vec<u8>);

impl HeadBuffer {
    /// As in Chromium.
    pub const LONGEST: usize = 256 << 10;

    /// Returns how many of these bytes belong to the head.
    pub fn push(&mut self, bytes: &[u8]) -> usize {
        for (index, &byte) in bytes.iter().enumerate() {
            if self.is_whole() || self.is_too_long() {
                return index;
            }
            // Empty lines may come first (RFC 9112, 2.2).
            if !self.0.is_empty() || !b"\r\n".contains(&byte) {
                self.0.push(byte);
            }
        }
        bytes.len()
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn is_whole(&self) -> bool {
        self.0.ends_with(b"\n\r\n") || self.0.ends_with(b"\n\n")
    }

    pub fn is_too_long(&self) -> bool {
        self.0.len() > Self::LONGEST
    }

    /// A SOCKS greeting or a TLS hello is not, and its sender waits for an answer.
    pub fn may_be_a_request(&self) -> bool {
        self.0.first().is_none_or(u8::is_ascii_graphic)
    }

    pub fn may_be_an_answer(&self) -> bool {
        self.0.iter().zip(b"HTTP/").all(|(byte, expected)| byte == expected) && !self.is_too_long()
    }
}

/// What an application wants.
pub(super) enum Asked {
    Tunnel(Target),
    Plain(Target, Request),
}

/// A plain request.
pub(super) struct Request {
    /// For the site.
    pub head: Vec<u8>,
    pub content: Content,
    /// Its method is `HEAD`, so its answer has no content.
    pub wants_only_a_head: bool,
    pub wants_upgrade: bool,
}

/// The head of a site's answer.
pub(super) struct Answer {
    /// For the application.
    pub head: Vec<u8>,
    pub next: Next,
}

/// What follows the head of an answer.
pub(super) enum Next {
    /// It was interim, as `100 Continue` is.
    Head,
    Content(Content),
    OtherProtocol,
}

impl Asked {
    pub fn parse(head: &[u8], password: Option<&ProxyPassword>) -> Result<Self, Refusal> {
        let mut room = room_for_headers(head);
        let mut request = httparse::Request::new(&mut room);
        let parsed = request.parse(head);
        let parsed = parsed.map_err(|error| Refusal::bad_request(format!("not HTTP: {error}")))?;
        let (Status::Complete(_), Some(method), Some(address), Some(version)) =
            (parsed, request.method, request.path, request.version)
        else {
            return Err(Refusal::bad_request("not HTTP"));
        };
        let headers = Headers(request.headers);
        if password.is_some_and(|password| {
            headers.password().is_none_or(|given| !password.matches(&given))
        }) {
            let status = StatusCode::PROXY_AUTHENTICATION_REQUIRED;
            return Err(Refusal(
                status,
                "this proxy needs its password, with any user name".into(),
            ));
        }
        let content =
            headers.content(Content::ENDED).filter(|content| *content != Content::UntilClose);
        let content =
            content.ok_or_else(|| Refusal::bad_request("the content's length is unclear"))?;

        let (origin, resource) = split_address(address);
        let uri = origin.parse::<Uri>().unwrap_or_default();
        let is_tunnel = method == "CONNECT";
        let port = if is_tunnel { uri.port_u16() } else { http_port(&uri) };
        let (Some(authority), Some(port)) = (uri.authority(), port) else {
            return Err(Refusal::bad_request(
                "this is a proxy: ask it for a whole http:// address",
            ));
        };
        let target = Target::Host { host: authority.host().into(), port };
        if is_tunnel {
            // RFC 9110, 9.3.6.
            let refusal = || Refusal::bad_request("a CONNECT request has no content");
            return content.has_ended().then_some(Self::Tunnel(target)).ok_or_else(refusal);
        }

        let root = match resource.chars().next() {
            Some('/') => "",
            // RFC 9112, 3.2.4.
            None if method == "OPTIONS" => "*",
            _ => "/",
        };
        let host = host_and_port(authority.as_str());
        let start = format!("{method} {root}{resource} HTTP/1.{version}\r\nHost: {host}");
        let wants_upgrade = headers.has("upgrade") && headers.is_listed("upgrade");
        let hop = if wants_upgrade { Hop::Upgrade } else { Hop::Close };
        let head = headers.rewrite(&start, hop, &["host"]);
        let wants_only_a_head = method == "HEAD";
        Ok(Self::Plain(target, Request { head, content, wants_only_a_head, wants_upgrade }))
    }
}

impl Answer {
    /// It takes all that browsers take.
    pub fn parse(head: &[u8], request: &Request) -> Option<Self> {
        let mut room = room_for_headers(head);
        let mut answer = httparse::Response::new(&mut room);
        ParserConfig::default()
            .allow_multiple_spaces_in_response_status_delimiters(true)
            .allow_spaces_after_header_name_in_responses(true)
            .allow_obsolete_multiline_headers_in_responses(true)
            .ignore_invalid_headers_in_responses(true)
            .parse_response(&mut answer, head)
            .ok()
            .filter(Status::is_complete)?;
        let headers = Headers(answer.headers);
        let code = answer.code?;
        let is_empty = request.wants_only_a_head || matches!(code, 204 | 304);
        let content =
            if is_empty { Some(Content::ENDED) } else { headers.content(Content::UntilClose) };
        let (hop, next) = match code {
            101 if request.wants_upgrade => (Hop::Upgrade, Next::OtherProtocol),
            100..200 => (Hop::Interim, Next::Head),
            _ => (Hop::Close, Next::Content(content.unwrap_or(Content::UntilClose))),
        };
        let start = format!("HTTP/1.{} {code:03} {}", answer.version?, answer.reason?);
        Some(Self { head: headers.rewrite(&start, hop, &[]), next })
    }
}

/// What a rewritten head says about its connection.
#[derive(Clone, Copy, PartialEq)]
enum Hop {
    Close,
    Upgrade,
    Interim,
}

struct Headers<'a>(&'a [Header<'a>]);

impl Headers<'_> {
    /// The items of all the headers of one name.
    fn list(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        let named = self.0.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
        named.flat_map(|header| header.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    }

    fn has(&self, name: &str) -> bool {
        self.list(name).next().is_some()
    }

    /// The password of the Basic scheme (RFC 7617).
    fn password(&self) -> Option<Vec<u8>> {
        let (scheme, encoded) =
            self.list("proxy-authorization").next()?.split_at_checked("basic".len())?;
        let given = BASE64_STANDARD.decode(encoded.trim_ascii()).ok()?;
        let password = given.splitn(2, |&byte| byte == b':').nth(1)?;
        scheme.eq_ignore_ascii_case(b"basic").then(|| password.to_vec())
    }

    fn is_listed(&self, name: &str) -> bool {
        self.list("connection").any(|item| item.eq_ignore_ascii_case(name.as_bytes()))
    }

    /// Where the content ends, unless the headers contradict each other (RFC 9112, 6.3).
    fn content(&self, unstated: Content) -> Option<Content> {
        if let Some(last) = self.list(CODINGS).last() {
            let is_chunked = last.eq_ignore_ascii_case(b"chunked");
            return Some(if is_chunked { Content::CHUNKED } else { Content::UntilClose });
        }
        let Some(digits) = self.list(LENGTH).next() else { return Some(unstated) };
        let is_clear =
            digits.iter().all(u8::is_ascii_digit) && self.list(LENGTH).all(|other| other == digits);
        let length = str::from_utf8(digits).ok()?.parse().ok()?;
        is_clear.then_some(Content::Length(length))
    }

    /// A whole head that begins with `start`, in which the headers named in `replaced` already stand.
    fn rewrite(&self, start: &str, hop: Hop, replaced: &[&str]) -> Vec<u8> {
        let listed: BTreeSet<_> = self.list("connection").map(<[u8]>::to_ascii_lowercase).collect();
        let has_codings = self.has(CODINGS);
        let mut head = start.as_bytes().to_vec();
        for header in self.0 {
            // The content is passed on as it is, so `Connection` cannot take its framing away.
            let is_kept = match &*header.name.to_ascii_lowercase() {
                CODINGS => true,
                LENGTH => !has_codings,
                "upgrade" => hop == Hop::Upgrade,
                name => {
                    !(HOP_HEADERS.contains(&name)
                        || replaced.contains(&name)
                        || listed.contains(name.as_bytes()))
                }
            };
            if is_kept {
                head.extend([b"\r\n", header.name.as_bytes(), b":"].concat());
                // A folded line is joined (RFC 9112, 5.2).
                for line in header.value.split(|&byte| byte == b'\n') {
                    head.extend([b" ", line.trim_ascii()].concat());
                }
            }
        }
        head.extend_from_slice(match hop {
            Hop::Close => b"\r\nConnection: close\r\n\r\n",
            Hop::Upgrade => b"\r\nConnection: Upgrade\r\n\r\n",
            Hop::Interim => b"\r\n\r\n",
        });
        head
    }
}

fn room_for_headers(head: &[u8]) -> Vec<Header<'_>> {
    vec![EMPTY_HEADER; head.split(|&byte| byte == b'\n').count()]
}

/// An address's scheme and authority, and its path and query. Those are the site's to judge, so they stay as typed.
fn split_address(address: &str) -> (&str, &str) {
    let address = address.split_once('#').map_or(address, |(address, _)| address);
    let authority = address.find("://").map_or(0, |scheme| scheme + "://".len());
    let length = address[authority..].find(['/', '?']);
    address.split_at(length.map_or(address.len(), |length| authority + length))
}

fn host_and_port(authority: &str) -> &str {
    authority.rsplit('@').next().unwrap_or(authority)
}

/// The port of an `http://` address. `Uri` does not tell one that is out of range from none.
fn http_port(uri: &Uri) -> Option<u16> {
    let authority = uri.authority().filter(|_| uri.scheme_str() == Some("http"))?;
    match host_and_port(authority.as_str()).strip_prefix(authority.host())? {
        "" | ":" => Some(80),
        _ => authority.port_u16(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(head: &str) -> Result<String, u16> {
        match Asked::parse(head.as_bytes(), None) {
            Ok(Asked::Plain(_, request)) => Ok(String::from_utf8(request.head).unwrap()),
            Ok(Asked::Tunnel(_)) => Ok("a tunnel".into()),
            Err(Refusal(status, _)) => Err(status.as_u16()),
        }
    }

    #[test]
    fn an_address_becomes_a_path_and_a_host() {
        for (asked, sent) in [
            ("GET http://user:word@a:81?q#f HTTP/1.0", "GET /?q HTTP/1.0\r\nHost: a:81"),
            ("GET HTTP://[::1]/ü HTTP/1.1", "GET /ü HTTP/1.1\r\nHost: [::1]"),
            ("GET http://a/<`>?<b>=http://c HTTP/1.1", "GET /<`>?<b>=http://c HTTP/1.1\r\nHost: a"),
            ("OPTIONS http://a HTTP/1.1", "OPTIONS * HTTP/1.1\r\nHost: a"),
            ("OPTIONS http://a/ HTTP/1.1", "OPTIONS / HTTP/1.1\r\nHost: a"),
        ] {
            let sent = format!("{sent}\r\nConnection: close\r\n\r\n");
            assert_eq!(rewritten(&format!("{asked}\n\n")), Ok(sent));
        }
    }

    #[test]
    fn a_site_finds_the_end_of_a_request_where_the_proxy_does() {
        let put =
            |headers: &str| rewritten(&format!("PUT http://a/ HTTP/1.1\r\n{headers}\r\n\r\n"));
        for unclear in [
            "Content-Length: 1\r\nContent-Length: 2",
            "Content-Length: +1",
            "Content-Length:",
            "Content-Length : 1",
            "Transfer-Encoding: chunked, gzip",
        ] {
            assert_eq!(put(unclear), Err(400), "{unclear}");
        }
        for (sent, kept) in [
            ("Content-Length: 1\r\nTransfer-Encoding: chunked", "Transfer-Encoding: chunked"),
            ("Content-Length: 1\r\nA: b\r\nConnection: a, content-length", "Content-Length: 1"),
        ] {
            let expected =
                format!("PUT / HTTP/1.1\r\nHost: a\r\n{kept}\r\nConnection: close\r\n\r\n");
            assert_eq!(put(sent), Ok(expected));
        }
    }

    #[test]
    fn a_query_with_a_quotation_mark_is_passed_on() {
        let head =
            rewritten("GET http://a/?q=\"b\" HTTP/1.1\r\n\r\n").expect("the query was refused");
        assert!(head.starts_with("GET /?q=\"b\" HTTP/1.1\r\n"), "{head}");
    }
}
