//! A command's way to the owner of a key. If there is none, the command becomes it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::{Access, Config};
use tollgate_platform::home::{Home, Ownership};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Network, NetworkId, SecretKey, codec};
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::Wallet;

use super::wire::{Peer, Reply, Report, Request};
use super::{Holdings, Owner, POLL, Relays, turn};

/// How a command reaches the ledger, should it be the owner.
pub enum LedgerAccess {
    /// By a client's network file, saved relays or invitation.
    Client(Box<Config>),
    Given(Uplink),
}

pub struct Caller {
    home: Home,
    key: SecretKey,
    /// The folder that has the key's record.
    data: Option<PathBuf>,
    access: LedgerAccess,
    /// The genesis that the user means, if they have named one.
    genesis: Option<NetworkId>,
    own: Mutex<Option<Owner>>,
}

impl Caller {
    pub fn new(
        home: Home,
        key: SecretKey,
        data: Option<PathBuf>,
        access: LedgerAccess,
    ) -> anyhow::Result<Arc<Self>> {
        let genesis = match &access {
            LedgerAccess::Client(config) => {
                let file =
                    config.network.as_deref().map(tollgate_config::load_network).transpose()?;
                file.map(|(network, _)| network.genesis_hash())
            }
            LedgerAccess::Given(uplink) => Some(uplink.network().genesis_hash()),
        };
        Ok(Arc::new(Self { home, key, data, access, genesis, own: Mutex::new(None) }))
    }

    pub async fn ask(&self, request: Request) -> anyhow::Result<Reply> {
        self.ask_and_show(request, |_| Ok(())).await
    }

    /// Has a request carried out, by as many owners as that takes. Each report is shown once.
    pub async fn ask_and_show(
        &self,
        mut request: Request,
        mut show: impl FnMut(Report) -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<Reply> {
        let _turn = turn::take(&self.home, &request).await?;
        let mut last_shown = 0;
        loop {
            let sent = request.clone();
            let mut show_once = |report| {
                let place = match report {
                    Report::Begun { run: begun } => {
                        if let Request::SendList { run, .. } = &mut request {
                            *run = Some(begun);
                        }
                        0
                    }
                    Report::Sent { transfer, .. } => transfer.line,
                    Report::Ordered { ref name } => {
                        if let Request::GiveMany(order) = &mut request {
                            order.name.clone_from(name);
                        }
                        0
                    }
                    Report::Gave { request: given, .. } => {
                        if let Request::Give(gift) = &mut request {
                            gift.id = given;
                        }
                        1
                    }
                    Report::Redeemed(_) | Report::Made { .. } => 1,
                };
                if place > last_shown {
                    last_shown = place;
                    show(report)?;
                }
                Ok(())
            };
            match self.connect().await?.exchange(self.genesis, sent, &mut show_once).await {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    bail!("{} ({error})", Reply::WRONG)
                }
                Err(error) if error.kind() == io::ErrorKind::TimedOut => bail!(
                    "{}; what was asked may have been done, and `tollgate wallet history` will say",
                    self.silence()
                ),
                Err(_) | Ok(Ok(Reply::Busy)) => sleep(POLL).await,
                Ok(reply) => return reply,
            }
        }
    }

    /// The ledger. Only the owner dials a client's relays, so the way there may be through it.
    pub async fn uplink(self: &Arc<Self>) -> anyhow::Result<Uplink> {
        if let LedgerAccess::Given(uplink) = &self.access {
            return Ok(uplink.clone());
        }
        let Reply::Encoded(genesis) = self.ask(Request::Genesis).await? else {
            bail!(Reply::WRONG)
        };
        let (genesis, eras): (_, Vec<_>) = codec::decode(&genesis, genesis.len())?;
        let network = Network::with_eras(genesis, &eras)?;
        Ok(Uplink::new(network, vec![self.clone()]))
    }

    /// Stops being the owner, if it is.
    pub async fn finish(&self) {
        if let Some(owner) = self.own.lock().await.take() {
            owner.finish().await;
        }
    }

    async fn connect(&self) -> anyhow::Result<Peer> {
        /// Enough for a client that has asked for the lock to take it.
        const HANDOVER: Duration = POLL.saturating_mul(20);
        let deadline = Instant::now() + Peer::TIMEOUT;
        let mut own = self.own.lock().await;
        loop {
            match own.as_ref().map(Owner::connect) {
                Some(Some(stream)) => match Peer::call(stream, &self.key).await {
                    Ok(peer) => return Ok(peer),
                    Err(_) => continue,
                },
                Some(None) => {
                    own.take().expect("it was just seen").finish().await;
                    sleep(HANDOVER).await;
                }
                None => {}
            }
            if let Some(stream) = self.home.connect().await {
                let met = timeout(Peer::TIMEOUT, Peer::call(stream, &self.key)).await;
                match met.ok().with_context(|| self.silence())? {
                    Ok(peer) => return Ok(peer),
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        bail!(
                            "{} is not the key of the process that is using it",
                            self.home.key().display()
                        )
                    }
                    Err(_) => {}
                }
            }
            match self.home.take() {
                Ok(ownership) => *own = Some(self.open(&ownership).await?),
                Err(error) if !error.is_in_use() => return Err(error.into()),
                Err(_) if Instant::now() >= deadline => bail!(self.silence()),
                Err(_) => sleep(POLL).await,
            }
        }
    }

    async fn open(&self, ownership: &Ownership) -> anyhow::Result<Owner> {
        let owner = Owner::start_as(ownership, true);
        let (uplink, relays) = self.find_ledger(ownership).await?;
        let wallet =
            Wallet::open_account(ownership, self.key.clone(), self.data.as_deref(), uplink)?;
        owner.service().serve(Holdings { wallet, relays });
        Ok(owner)
    }

    /// Its own way to the ledger, for when it is the owner.
    pub(crate) async fn find_ledger(
        &self,
        ownership: &Ownership,
    ) -> anyhow::Result<(Uplink, Relays)> {
        Ok(match &self.access {
            LedgerAccess::Client(config) => {
                let access = Access::find(ownership, config, None, None).await?;
                (access.uplink().clone(), Relays::Saved(access.into()))
            }
            LedgerAccess::Given(uplink) => (uplink.clone(), Relays::None),
        })
    }

    fn silence(&self) -> String {
        format!(
            "another process is using {}, and does not answer: it is suspended, or runs in another folder",
            self.home.key().display()
        )
    }
}

#[async_trait]
impl Route for Caller {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match self.ask(Request::Ledger(request.into())).await {
            Ok(Reply::Encoded(reply)) => Ok(reply.into()),
            _ => Err(RpcError::Unreachable),
        }
    }
}
