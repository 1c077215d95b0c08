//! What a client serves to its user: a page that works without scripts, a PAC file, metrics and JSON.
//!
//! What is public here, the page of a relay's owner shares.

mod actions;
mod api;
mod buy;
mod detour;
mod failure;
mod gifts;
mod home;
mod invite;
mod json_actions;
mod language;
mod pac;
mod state;
mod tun;
mod visitor;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_extractor_with_state, from_fn_with_state};
use axum::response::{Html, Response};
use axum::routing::get;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tollgate_client::{Addresses, Client, Config};
use tollgate_platform::files;
use tollgate_runtime::net::TcpListener;
use tollgate_web::form::{self, Forms, Shown};

pub use self::actions::{gigabytes, qr_code};
pub use self::invite::invite_by_form;
pub use self::json_actions::{Failure, Invite};
pub(crate) use self::state::Join;
use self::state::Site;
use self::visitor::{Owner, Visitor};
use crate::device::Switch;
use crate::owner::Service;

/// The server, until it is dropped.
pub(crate) struct Server {
    site: Arc<Site>,
    joins: mpsc::Receiver<Join>,
    /// Until then, all requests wait but those for the PAC file, since a browser that gets none goes directly.
    has_page: watch::Sender<bool>,
    stop: CancellationToken,
}

impl Server {
    /// With no `api` address, it listens only where its link leads.
    pub fn listen(config: &Config, service: Arc<Service>, tun: Switch) -> anyhow::Result<Self> {
        let listener = config.api.map(tollgate_web::listen).transpose()?;
        let owners_listener = listen_at_new_origin()?;
        files::create_folder(&config.data)?;
        let (sender, joins) = mpsc::channel(1);
        let site = Arc::new(Site {
            address: listener.as_ref().unwrap_or(&owners_listener).local_addr()?,
            owners_address: owners_listener.local_addr()?,
            key: page_key(config),
            wallet_key: config.key.clone(),
            data: config.data.clone(),
            network_file: config.network.clone(),
            service,
            tun,
            client: OnceLock::new(),
            proxies: Addresses { socks: config.socks, http: config.http },
            is_pac_used: false.into(),
            joins: sender,
            is_joining: false.into(),
            may_show_phrase: false.into(),
            forms: Forms::open(&config.data),
        });
        let has_page = watch::Sender::new(false);
        let stop = CancellationToken::new();
        let routes = routes(&site).layer(from_fn_with_state(has_page.subscribe(), wait_for_page));
        for listener in listener.into_iter().chain([owners_listener]) {
            tokio::spawn(tollgate_web::serve(listener, routes.clone(), stop.clone()));
        }
        Ok(Self { site, joins, has_page, stop })
    }

    /// Where it was asked to listen.
    pub fn address(&self) -> SocketAddr {
        self.site.address
    }

    /// The page's address, with the key that lets its holder act.
    pub fn link(&self) -> String {
        format!("http://{}/?key={}", self.site.owners_address, self.site.key)
    }

    /// Has the page ask for an invitation, and waits for the next.
    pub async fn next_join(&mut self) -> Join {
        self.serve();
        self.site.is_joining.store(false, Relaxed);
        let join = self.joins.recv().await.expect("the site holds a sender");
        self.site.is_joining.store(true, Relaxed);
        join
    }

    /// Shows a client from now on, and takes no more invitations to join.
    pub fn show(&mut self, client: Arc<Client>) {
        self.site.service.serve_client(&client);
        self.site.client.get_or_init(|| client);
        self.joins.close();
        while self.joins.try_recv().is_ok() {}
        self.serve();
    }

    fn serve(&mut self) {
        self.has_page.send_replace(true);
    }
}

async fn wait_for_page(
    State(mut has_page): State<watch::Receiver<bool>>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    if request.uri().path() != pac::PATH {
        has_page.wait_for(|&has_page| has_page).await.or(Err(StatusCode::SERVICE_UNAVAILABLE))?;
    }
    Ok(next.run(request).await)
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

fn routes(site: &Arc<Site>) -> Router {
    let forms = Router::new()
        .merge(form::route::<actions::JoinForm>())
        .merge(form::route::<actions::Redeem>())
        .merge(form::route::<actions::Backup>())
        .merge(form::route::<buy::Fields>())
        .merge(form::route::<invite::Fields>())
        .merge(form::route::<detour::Fields>())
        .merge(form::route::<tun::Fields>().layer(tun::BODY_LIMIT))
        .merge(gifts::forms())
        .route_layer(from_extractor_with_state::<Owner, _>(site.clone()));
    let routes = Router::new()
        .route("/", get(main_page))
        .route("/open", get(actions::open_page))
        .route("/redeem", get(actions::redeem_page))
        .route("/buy", get(buy::page))
        .route("/purchases", get(buy::purchases))
        .route("/invite", get(invite::page))
        .route("/detour", get(detour::page))
        .route("/tun", get(tun::page))
        .route("/backup", get(actions::backup_page))
        .merge(gifts::pages())
        .merge(forms)
        .with_state(site.clone())
        .merge(api::routes(site.clone()))
        .merge(json_actions::routes(site.clone()))
        .layer(from_fn_with_state(site.clone(), api::check_paths));
    if !site.tun.is_in_app() {
        return routes;
    }
    // On a phone, a visitor without the key is another app.
    let locked = routes.layer(from_fn_with_state(site.clone(), json_actions::require_key));
    tollgate_web::assets().fallback_service(locked)
}

async fn main_page(
    State(site): State<Arc<Site>>,
    visitor: Visitor,
    join: Shown<actions::JoinForm>,
) -> Html<String> {
    // A form for joining can fail after the client has joined by other means.
    match site.client.get().filter(|_| join.typed.is_none()) {
        Some(client) => home::render(&visitor, client, &site),
        None => actions::join_page(&visitor, &join, site.is_joining.load(Relaxed)),
    }
}

/// Listens at one of about 2^38 loopback addresses and ports.
///
/// Whoever once served an origin may have left a service worker or a cached script in the owner's browser, which
/// would see the key and all that the page shows. Anyone can serve the usual address while the client is off. So
/// the link leads to an origin that nobody could foresee, that is held from now until the stop, and is not used again.
pub fn listen_at_new_origin() -> Result<TcpListener, tollgate_web::ListenError> {
    let [b, c, d]: [u8; 3] = tollgate_runtime::random();
    // 127.0.0.1 and the broadcast address both have an odd last byte.
    let address = Ipv4Addr::new(127, b, c, d & !1);
    // Linux and Windows give loopback all of 127/8. Elsewhere only the port can be new.
    tollgate_web::listen((address, 0).into())
        .or_else(|_| tollgate_web::listen((Ipv4Addr::LOCALHOST, 0).into()))
}

/// Each start has its own, since a tab or a bookmark shows the old one to whoever has the port meanwhile.
/// The file is only for its owner's scripts, so the page is served even if it cannot be written.
fn page_key(config: &Config) -> String {
    let key = hex::encode(&tollgate_protocol::SecretKey::generate().seed()[..16]);
    if let Err(error) = files::write(&config.data.join("page.key"), format!("{key}\n").as_bytes()) {
        tracing::warn!("the page's key was not saved: {error}");
    }
    key
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::{Owner, take_over};

    async fn start(config: &Config) -> anyhow::Result<Server> {
        // An earlier one's listener ends here.
        tokio::task::yield_now().await;
        let owner = Owner::start(&take_over(&config.home()).await?);
        let tun = crate::device::Device::prepare(config)?.switch();
        let config = &Config { api: Some(([127, 0, 0, 1], 0).into()), ..config.clone() };
        Server::listen(config, owner.service(), tun)
    }

    #[tokio::test]
    async fn a_key_that_was_overheard_while_the_client_was_off_is_not_its_next_one() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config::default().within(folder.path());
        let overheard = start(&config).await.unwrap().site.key.clone();
        let key = start(&config).await.unwrap().site.key.clone();
        assert_ne!(key, overheard);
        assert_eq!(files::read_secret(&config.data.join("page.key")).unwrap().trim(), key);
    }

    #[tokio::test]
    async fn a_second_start_in_the_same_folder_leaves_the_first_ones_key() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config::default().within(folder.path());
        let running = start(&config).await.unwrap();
        start(&config).await.ok();
        let saved = files::read_secret(&config.data.join("page.key")).unwrap();
        assert_eq!(saved.trim(), running.site.key);
    }

    #[tokio::test]
    async fn a_client_that_is_starting_or_has_not_joined_gives_a_pac_file_that_names_a_proxy() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let folder = tempfile::tempdir().unwrap();
        let server = start(&Config::default().within(folder.path())).await.unwrap();
        let mut browser = tokio::net::TcpStream::connect(server.address()).await.unwrap();
        let request = format!("GET /proxy.pac HTTP/1.0\r\nHost: {}\r\n\r\n", server.address());
        browser.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        let patience = std::time::Duration::from_secs(30);
        tokio::time::timeout(patience, browser.read_to_string(&mut answer)).await.unwrap().unwrap();
        assert!(answer.contains("var proxies = \"PROXY 127.0.0.1:"), "{answer}");
        assert!(server.site.is_pac_used.load(Relaxed));
    }

    /// A browser gives a service worker every request to its origin.
    #[tokio::test]
    async fn a_key_is_not_sent_to_an_origin_that_another_user_could_have_served() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config::default().within(folder.path());
        let server = start(&config).await.unwrap();
        let is_foreseeable = server.link().starts_with(&format!("http://{}/", server.address()));
        assert!(!is_foreseeable, "a squatter's service worker would see the key");
    }
}
