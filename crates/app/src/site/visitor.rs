//! Who is asking for the page: in what language, and whether they may act.
//!
//! Any program or user on this machine can reach the page's port, and cookies are shared between the
//! ports of a host. So acting takes the page's key, which travels in the query of every link and form.

use std::convert::Infallible;
use std::fmt::Display;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use axum::extract::{FromRequestParts, Query};
use axum::http::header::{ACCEPT_LANGUAGE, HOST};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::response::{Html, Redirect};
use serde::Deserialize;
use subtle::ConstantTimeEq;
use tollgate_web::page::{Frame, Markup, html};

use super::language::{LANGUAGES, Language};
use super::state::Site;

/// Anyone who can reach the page.
pub struct Visitor {
    pub language: &'static Language,
    /// The page's key, if the request had it.
    key: Option<String>,
    /// An address at which the visitor can reach the page, even after a restart.
    pub host: Authority,
    path: String,
    /// An app shows the page, so there is no proxy to set and no switch to turn.
    pub is_in_app: bool,
}

/// A visitor who has the page's key. Any other is sent to the main page, which says what to do.
pub struct Owner(pub Visitor);

#[derive(Default, Deserialize)]
struct Parameters {
    lang: Option<String>,
    key: Option<String>,
}

impl Visitor {
    pub fn is_owner(&self) -> bool {
        self.key.is_some()
    }

    /// An address on this site that keeps the visitor's language and key.
    pub fn link(&self, path: &str) -> String {
        self.link_in(self.language, path)
    }

    /// How the visitor reaches something that listens on this machine.
    pub fn address_of(&self, listener: SocketAddr) -> String {
        if listener.ip().is_unspecified() {
            return format!("{}:{}", self.host.host(), listener.port());
        }
        listener.to_string()
    }

    pub fn text(&self, id: &str) -> String {
        self.language.text(id)
    }

    pub fn format(&self, id: &str, values: &[(&str, &dyn Display)]) -> String {
        self.language.format(id, values)
    }

    /// Something to be copied, with a button that does so.
    pub fn copyable(&self, name: &str, label: &str, value: impl Display) -> Markup {
        html! {
            div.copyable {
                span.hint { (self.text(label)) }
                code id=(name) dir="ltr" { (value) }
                button type="button" data-copy=(name) data-done=(self.text("copied")) {
                    (self.text("copy"))
                }
            }
        }
    }

    /// A whole page. One with a `status` keeps itself current.
    pub fn page(&self, network: &str, status: Option<Markup>, body: Markup) -> Html<String> {
        let menu = html! {
            nav {
                @for language in &*LANGUAGES {
                    a href=(self.link_in(language, &self.path)) lang=(language.tag) { (language.name) }
                }
                @if self.language.tag != "en" { span.hint { (self.text("translation-note")) } }
            }
        };
        let frame = Frame {
            role: &self.text("role"),
            network,
            language: self.language.tag,
            is_right_to_left: self.language.is_right_to_left,
            home: &self.link("/"),
            status,
            offline: &self.text("not-running"),
            replaced: &self.text("replaced"),
            menu,
        };
        frame.around(body)
    }

    fn link_in(&self, language: &Language, path: &str) -> String {
        match &self.key {
            Some(key) => format!("{path}?lang={}&key={key}", language.tag),
            None => format!("{path}?lang={}", language.tag),
        }
    }
}

impl FromRequestParts<Arc<Site>> for Visitor {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, site: &Arc<Site>) -> Result<Self, Infallible> {
        let Query(Parameters { lang, key }) = Query::try_from_uri(&request.uri).unwrap_or_default();
        let accepted = request.headers.get(ACCEPT_LANGUAGE).and_then(|value| value.to_str().ok());
        let mut host =
            request.headers.get(HOST).and_then(|value| value.to_str().ok()).map(String::from);
        if host == Some(site.owners_address.to_string()) {
            let mut lasting = site.address;
            if lasting.ip().is_unspecified() {
                lasting.set_ip(Ipv4Addr::LOCALHOST.into());
            }
            host = Some(lasting.to_string());
        }
        let host = host.and_then(|host| host.parse().ok());
        Ok(Self {
            host: host.unwrap_or(Authority::from_static("localhost")),
            language: Language::choose(lang.as_deref().or(accepted).unwrap_or_default()),
            key: key.filter(|key| key.as_bytes().ct_eq(site.key.as_bytes()).into()),
            path: request.uri.path().to_owned(),
            is_in_app: site.tun.is_in_app(),
        })
    }
}

impl FromRequestParts<Arc<Site>> for Owner {
    type Rejection = Redirect;

    async fn from_request_parts(request: &mut Parts, site: &Arc<Site>) -> Result<Self, Redirect> {
        let Ok(visitor) = Visitor::from_request_parts(request, site).await;
        if !visitor.is_owner() {
            return Err(Redirect::to(&visitor.link("/")));
        }
        Ok(Self(visitor))
    }
}
