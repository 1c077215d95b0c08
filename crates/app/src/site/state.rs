//! What the page's handlers share.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use tokio::sync::{mpsc, oneshot};
use tollgate_client::{Addresses, Client};
use tollgate_protocol::SecretKey;
use tollgate_wallet::Invitation;
use tollgate_web::form::Forms;

use crate::device::Switch;
use crate::owner::Service;

pub struct Site {
    /// The configured address, which programs and proxy settings use.
    pub address: SocketAddr,
    /// The address in the owner's link, which is new at each start.
    pub owners_address: SocketAddr,
    /// What a visitor must know in order to act.
    pub key: String,
    /// The file of the wallet's key.
    pub wallet_key: PathBuf,
    /// The client's data folder.
    pub data: PathBuf,
    /// The network's file, if the client was given one.
    pub network_file: Option<PathBuf>,
    /// Takes the same requests from the page as from commands.
    pub service: Arc<Service>,
    /// Turns the TUN on and off.
    pub(crate) tun: Switch,
    /// Set once the client has started.
    pub client: OnceLock<Arc<Client>>,
    /// Where the proxies are to listen, once there is a client.
    pub proxies: Addresses,
    /// Whether a browser has fetched the PAC file in this run.
    pub is_pac_used: AtomicBool,
    pub joins: mpsc::Sender<Join>,
    /// Whether one of those is being tried.
    pub is_joining: AtomicBool,
    /// Whether the seed phrase has been asked for, and not yet shown. Going back to that page must not show it again.
    pub may_show_phrase: AtomicBool,
    pub forms: Forms,
}

/// A request from the page to start the client.
pub struct Join {
    pub invitation: Invitation,
    /// The key of a wallet that is being restored.
    pub key: Option<SecretKey>,
    pub outcome: oneshot::Sender<anyhow::Result<()>>,
}

/// The client, for a handler that cannot do without it.
pub struct Running(pub Arc<Client>);

impl Site {
    pub const NOT_JOINED: &str = "no network yet: open the page and paste an invitation";

    pub fn running(&self) -> anyhow::Result<&Arc<Client>> {
        self.client.get().context(Self::NOT_JOINED)
    }
}

impl AsRef<Forms> for Site {
    fn as_ref(&self) -> &Forms {
        &self.forms
    }
}

impl FromRequestParts<Arc<Site>> for Running {
    type Rejection = (StatusCode, &'static str);

    async fn from_request_parts(_: &mut Parts, site: &Arc<Site>) -> Result<Self, Self::Rejection> {
        let client =
            site.client.get().ok_or((StatusCode::SERVICE_UNAVAILABLE, Site::NOT_JOINED))?;
        Ok(Self(client.clone()))
    }
}
