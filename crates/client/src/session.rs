//! One relay's tunnel, paid from a wallet. Users' traffic and probes both go through this, so that
//! a relay sees no difference between them.

use std::sync::{Arc, OnceLock};

use tokio::time::timeout;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{ByteCount, ChannelId, Contact, EraNumber, RelayId};
use tollgate_session::Liveness;
use tollgate_transport::{
    Funding, Rejection, RelayConnection, Target, Tunnel, TunnelError, TunnelOptions,
};
use tollgate_wallet::Wallet;

/// A tunnel whose totals its wallet hears of. Clones share it.
#[derive(Clone)]
pub struct Session {
    tunnel: Tunnel,
    wallet: Wallet,
    shown: Arc<OnceLock<Secret>>,
    /// The newest era that the relay has taken from this session.
    shown_era: Arc<tokio::sync::Mutex<EraNumber>>,
}

/// No session shows its relay both, or that could tie the user to what she did with two hops.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Secret {
    /// Her address, or a channel that may be shown with it.
    Address,
    /// A channel that has paid for two-hop traffic, or been shown beside one that has.
    HiddenChannel,
}

impl Session {
    /// Connects to a relay. Nothing can be carried until a channel is [attached](Self::attach).
    pub async fn connect(
        wallet: &Wallet,
        contact: &Contact,
        options: &TunnelOptions,
    ) -> Result<Self, TunnelError> {
        Self::on(wallet, RelayConnection::connect(contact, options.source).await?, contact, options)
            .await
    }

    /// Connects to a relay by way of this one, which carries only ciphertext and is paid for it.
    pub async fn extend(
        &self,
        next: &Contact,
        options: &TunnelOptions,
    ) -> Result<Self, TunnelError> {
        Self::on(&self.wallet, self.reach(next).await?, next, options).await
    }

    /// The same, with no session yet.
    pub(crate) async fn reach(&self, next: &Contact) -> Result<RelayConnection, TunnelError> {
        let stream = self.tunnel.open_early(&Target::Relay(next.clone())).await?;
        RelayConnection::over(stream, next).await
    }

    /// Adds a channel, to be used when those before it are spent, and returns the total from which
    /// it resumes. One that the relay will never take is given back.
    pub async fn attach(&self, funding: Funding) -> Result<ByteCount, TunnelError> {
        let id = funding.key.id();
        let network = self.wallet.network();
        let mut resumed = self.tunnel.attach(network, funding.clone()).await;
        // A relay also says this of a proof whose era it lacks, as when it is cut off from the validators.
        if resumed == Err(TunnelError::Rejected(Rejection::Resting))
            && self.show_era(funding.proof.era()).await
        {
            resumed = self.tunnel.attach(network, funding).await;
        }
        match &resumed {
            Ok(total) => self.wallet.resume(id, *total),
            Err(TunnelError::Rejected(Rejection::Closed | Rejection::Expired)) => {
                self.wallet.give_back(id);
            }
            Err(_) => {}
        }
        resumed
    }

    /// Has the relay close one channel, so that its change returns to its purse.
    pub async fn release_channel(&self, id: ChannelId) -> Result<(), TunnelError> {
        self.wallet.give_back(id);
        self.tunnel.release(id).await
    }

    /// Pays what is owed, gives every channel back, and hangs up. If the relay is not there to be
    /// told, the channels stay open for another time.
    pub async fn release(&self) {
        // The answer brings the last acknowledgement of uploads, which is paid like any other.
        if self.tunnel.ping().await.is_ok() {
            let open = self.tunnel.status().channels.into_iter().map(|channel| channel.terms.id);
            let open = open.filter(|id| self.wallet.funding(*id).is_some());
            futures::future::join_all(open.map(|id| self.release_channel(id))).await;
        }
        self.tunnel.close().await;
    }

    /// For streams, receipts, pings, and closing with the channels kept.
    pub fn tunnel(&self) -> &Tunnel {
        &self.tunnel
    }

    /// The relay at the other end.
    pub fn relay(&self) -> RelayId {
        self.tunnel.relay()
    }

    /// Whether the relay may be shown this. If so, it is never shown the other.
    pub(crate) fn try_show(&self, secret: Secret) -> bool {
        *self.shown.get_or_init(|| secret) == secret
    }

    /// Proves an era to the relay, with any before it that the relay lacks. Returns whether it took them.
    async fn show_era(&self, era: EraNumber) -> bool {
        let Some(mut known) = era.0.checked_sub(1).map(EraNumber) else { return false };
        // Channels are offered several at a time, and the relay calls an era news only once.
        let mut shown = self.shown_era.lock().await;
        let mut may_go_back = true;
        while *shown < era {
            let page = self.wallet.network().eras_after(known);
            let Some(last) = page.last().map(|proof| proof.era.number) else { return false };
            let asked = self.tunnel.rpc(rpc::encode(&Request::ShowEras(page)).into());
            let Ok(Ok(reply)) = timeout(Liveness::MAX_TIMEOUT, asked).await else { return false };
            match rpc::decode_reply(&reply) {
                Ok(Ok(Response::Shown)) => {
                    known = last;
                    *shown = last;
                }
                Ok(Err(RpcError::LacksEras(theirs))) if may_go_back => known = theirs,
                _ => return false,
            }
            may_go_back = false;
        }
        true
    }

    pub(crate) async fn on(
        wallet: &Wallet,
        link: RelayConnection,
        contact: &Contact,
        options: &TunnelOptions,
    ) -> Result<Self, TunnelError> {
        let observer = Some(wallet.observer(options.observer.clone()));
        let tunnel =
            Tunnel::on(link, contact, &TunnelOptions { observer, ..options.clone() }).await?;
        let shown_era = Arc::new(EraNumber::GENESIS.into());
        Ok(Self { tunnel, wallet: wallet.clone(), shown: Arc::default(), shown_era })
    }
}
