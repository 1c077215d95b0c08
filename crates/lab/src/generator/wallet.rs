//! The real wallet, under the real client's rules for spending, with no client around it.
//!
//! Every request is sealed and handed to a relay, whose real code forwards it.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use tollgate_client::Treasury;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{Challenge, ChannelTerms, Network, ProofOfWork, RelayId, SecretKey};
use tollgate_uplink::{Backoff, CallError, GatewayKeys, Route, Uplink};
use tollgate_wallet::{ChannelSize, Gift, Lane, Pass, Wallet, WalletError};

/// The wallet of one user, or of several.
pub struct UserWallet {
    treasury: Treasury,
    users: NonZeroU32,
    gateway_keys: GatewayKeys,
    /// Unsealed, as for a greeting.
    first_relay: Box<dyn Route>,
    /// Whether its pass has shown its relays. Until then, one validator's word for them is not enough.
    knows_relays: AtomicBool,
}

/// A relay that carries a user's request.
pub struct Hop {
    /// The relay's way to the validators.
    pub uplink: Uplink,
    /// From the user to the relay and back.
    pub round_trip: Duration,
}

/// A route to the ledger service of whichever relay a function names.
struct RelayRoute<Pick>(Pick);

type Routes = Vec<Arc<dyn Route>>;

impl UserWallet {
    /// A client has a route through the first hop of each of its two paths, and one to fall back on.
    pub const ROUTES: usize = 3;

    /// `hop` gives the relay of each route, unless the user cannot reach one. `wrap` sees what is not yet sealed.
    pub fn new(
        network: &Network,
        key: SecretKey,
        users: NonZeroU32,
        hop: impl Fn(usize) -> Option<Hop> + Clone + Send + Sync + 'static,
        wrap: impl FnOnce(Routes) -> Routes,
    ) -> Self {
        let knows_relays = AtomicBool::new(false);
        let gateway_keys = GatewayKeys::new(network.clone());
        let route = |place| {
            let hop = hop.clone();
            Arc::new(gateway_keys.through(RelayRoute(move || hop(place)))) as _
        };
        let uplink = Uplink::new(network.clone(), Vec::new());
        uplink.set_ranked_routes(wrap((0..Self::ROUTES).map(route).collect()));
        let wallet = Wallet::for_load_test(key, uplink);
        wallet.stand_for(users);
        let tollgate_client::Config { first_channel_bytes, hops, .. } = Default::default();
        let treasury = Treasury::new(wallet, first_channel_bytes, hops);
        let first_relay = Box::new(RelayRoute(move || hop(0)));
        Self { treasury, users, gateway_keys, first_relay, knows_relays }
    }

    pub fn wallet(&self) -> &Wallet {
        &self.treasury.wallet
    }

    /// Begins as a regular user, whose account has credit and who knows its relays.
    pub fn resume(&self) {
        self.knows_relays.store(true, Relaxed);
        self.treasury.open();
    }

    /// Begins as a newcomer.
    pub async fn take_gift(&self, gift: Gift) -> Result<(), WalletError> {
        self.wallet().assume_new_key();
        Box::pin(self.greet()).await;
        insist(|| self.treasury.take_gift(gift, false)).await?;
        self.treasury.open();
        Ok(())
    }

    /// Asks for the tip and the gateway key together, as a client does when it greets its invitation's relays.
    async fn greet(&self) {
        let ask =
            |request| tollgate_uplink::exchange(&*self.first_relay, rpc::encode(&request).into());
        let (tip, key) = tokio::join!(ask(Request::Tip), ask(Request::GatewayKey));
        let uplink = self.wallet().uplink();
        if let Ok(Response::Tip(tip)) = tip
            && let Ok(tip) = tip.verify(uplink.network())
        {
            uplink.observe(*tip);
            self.gateway_keys.observe_checkpoint(tip);
        }
        if let Ok(Response::GatewayKey(key)) = key {
            self.gateway_keys.learn(&key);
        }
    }

    /// Opens a channel, by default of the size that a client gives a new relay.
    pub async fn open_channel(
        &self,
        relay: RelayId,
        size: Option<ChannelSize>,
    ) -> Result<(SecretKey, ChannelTerms), WalletError> {
        let first_size = insist(|| self.treasury.ready()).await?;
        open_channel(self.wallet(), Lane::Direct, relay, size.unwrap_or(first_size)).await
    }

    /// Buys a pass. A newcomer then asks for its relays.
    /// Returns it, and how many relays it showed.
    pub async fn buy_pass(&self) -> Result<(Pass, usize), WalletError> {
        insist(|| self.treasury.ready()).await?;
        let pass = insist(|| self.wallet().buy_pass(Lane::Direct)).await?;
        if self.knows_relays.load(Relaxed) {
            return Ok((pass, 0));
        }
        let uplink = self.wallet().uplink();
        let listings = insist(|| async { Ok(uplink.deal(pass.signed()).await?) }).await?;
        self.knows_relays.store(true, Relaxed);
        Ok((pass, listings.len()))
    }

    /// Shows a pass by every route for ever, as often as its users' clients would with 10-minute epochs.
    pub async fn survey(&self, pass: &Pass) {
        loop {
            sleep(Duration::from_secs(rand::random_range(900..2400)) / self.users.get()).await;
            Box::pin(self.wallet().uplink().ask_all(&pass.request())).await.ok();
        }
    }
}

/// Opens a channel, however long the ledger takes, and returns its key and terms.
pub async fn open_channel(
    wallet: &Wallet,
    lane: Lane,
    relay: RelayId,
    size: ChannelSize,
) -> Result<(SecretKey, ChannelTerms), WalletError> {
    let funding = insist(|| wallet.open_channel_in(lane, relay, size)).await?;
    let opened = funding.proof.unverified().result.channel(funding.key.id());
    let terms = opened.ok_or(CallError::Forged)?.terms;
    Ok((funding.key, terms))
}

/// Repeats a call for as long as the ledger has not answered it. The call is boxed, since it takes tens of
/// kilobytes, and a million tasks would otherwise keep that room while they sleep.
async fn insist<T, Call: Future<Output = Result<T, WalletError>>>(
    call: impl Fn() -> Call,
) -> Result<T, WalletError> {
    let mut backoff = Backoff::default();
    loop {
        match Box::pin(call()).await {
            Err(WalletError::Ledger(CallError::Unanswered(_) | CallError::Forged)) => {}
            // Other calls on the same wallet kept taking the notes that were bought for this one.
            Err(WalletError::Contested) => {}
            outcome => return outcome,
        }
        backoff.pause().await;
    }
}

#[async_trait]
impl<Pick: Fn() -> Option<Hop> + Send + Sync + 'static> Route for RelayRoute<Pick> {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Hop { uplink, round_trip } = self.0().ok_or(RpcError::Unreachable)?;
        sleep(round_trip / 2).await;
        let reply = tollgate_relay::forward_request(&uplink, &request).await;
        sleep(round_trip / 2).await;
        Ok(rpc::encode(&reply).into())
    }

    async fn solve(&self, challenge: Challenge) -> ProofOfWork {
        crate::rig::wait_out(challenge).await
    }
}
