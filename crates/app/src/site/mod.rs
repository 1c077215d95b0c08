//! What a client serves to its user: a page that works without scripts, a PAC file, metrics and JSON.

mod actions;
mod api;
mod failure;
mod home;
mod language;
mod state;
mod visitor;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tollgate_client::{Client, Config};
use tollgate_platform::files;
use tollgate_runtime::net::TcpListener;

pub use self::state::Join;
use self::state::Site;
use self::visitor::Visitor;

/// The server, until it is dropped.
pub struct Server {
    pub address: SocketAddr,
    site: Arc<Site>,
    joins: mpsc::Receiver<Join>,
    /// Until there is something to show. Requests wait in its queue meanwhile.
    listener: Option<TcpListener>,
    stop: CancellationToken,
}

impl Server {
    pub fn listen(address: SocketAddr, config: &Config) -> anyhow::Result<Self> {
        let listener = tollgate_web::listen(address)?;
        let address = listener.local_addr()?;
        files::create_folder(&config.data)?;
        let (sender, joins) = mpsc::channel(1);
        let site = Arc::new(Site {
            key: page_key(config)?,
            wallet_key: config.key.clone(),
            client: OnceLock::new(),
            joins: sender,
            invitation: Default::default(),
        });
        Ok(Self { address, site, joins, listener: Some(listener), stop: CancellationToken::new() })
    }

    /// The page's address, with the key that lets its holder act.
    pub fn link(&self) -> String {
        format!("http://{}/?key={}", self.address, self.site.key)
    }

    /// Has the page ask for an invitation, and waits for the next.
    pub async fn next_join(&mut self) -> Join {
        self.serve();
        self.joins.recv().await.expect("the site holds a sender")
    }

    /// Shows a client from now on, and takes no more invitations to join.
    pub fn show(&mut self, client: Arc<Client>) {
        self.site.client.get_or_init(|| client);
        self.joins.close();
        while self.joins.try_recv().is_ok() {}
        self.serve();
    }

    fn serve(&mut self) {
        if let Some(listener) = self.listener.take() {
            tokio::spawn(tollgate_web::serve(listener, routes(&self.site), self.stop.clone()));
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

fn routes(site: &Arc<Site>) -> Router {
    let home = async |State(site): State<Arc<Site>>, visitor: Visitor| match site.client.get() {
        Some(client) => home::render(&visitor, client),
        None => actions::join_page(&visitor, "", None),
    };
    Router::new()
        .route("/", get(home).post(actions::join))
        .route("/redeem", get(actions::redeem_form).post(actions::redeem))
        .route("/invite", get(actions::invite_form).post(actions::invite))
        .route("/backup", get(actions::backup_form).post(actions::backup))
        .with_state(site.clone())
        .merge(api::routes(site.clone()))
}

/// It is kept so that a bookmark goes on working. Nothing else depends on it, so a damaged one is replaced.
fn page_key(config: &Config) -> anyhow::Result<String> {
    let path = config.data.join("page.key");
    let key = files::read_or_create_key(&path).or_else(|_| {
        let key = tollgate_protocol::SecretKey::generate();
        files::write_key(&path, &key).map(|()| key)
    })?;
    Ok(hex::encode(&key.seed()[..16]))
}
