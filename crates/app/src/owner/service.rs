//! What an owner does for each request, whether it comes from a command or from the page.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::sync::{Mutex, SetOnce};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tollgate_client::{Access, Client, ConnectError, hears_of_restart};
use tollgate_platform::files::{self, FileError};
use tollgate_platform::home::{Ownership, Turn};
use tollgate_protocol::rpc::{self, Response, RpcError};
use tollgate_protocol::{Amount, NetworkId, SecretKey, codec};
use tollgate_swap::Customer;
use tollgate_uplink::{CallError, Uplink};
use tollgate_wallet::{
    Balance, CampaignError, Event, Given, Invitation, Link, Origin, Paid, PaymentError, RequestId,
    SINGLES, Transfer, Wallet, WalletError, retry, retry_while_advancing,
};

use super::trading::with_wallet;
use super::turn::{self, TURN_TIMEOUT};
use super::wire::{GiftsAction, Reply, Report, Reporter, Request};

/// What an owner answers with.
pub struct Holdings {
    /// The wallet, or only its account.
    pub wallet: Wallet,
    /// The relays that it knows.
    pub relays: Relays,
}

/// Where an owner has its relays.
pub enum Relays {
    /// In a running client.
    Client(Arc<Client>),
    /// As a client saved them.
    Saved(Box<Access>),
    /// It knows none.
    None,
}

impl Relays {
    /// Has the relays of a client that is not running close its channels.
    pub(crate) async fn release_channels(&self, wallet: &Wallet) {
        if let Self::Saved(access) = self {
            access.release_channels(wallet).await;
        }
    }

    fn invitation(&self) -> anyhow::Result<Invitation> {
        let invitation = match self {
            Self::Client(client) => client.invitation(),
            Self::Saved(access) => access.invitation(),
            Self::None => None,
        };
        invitation.context(
            "an invitation names relays, and this machine knows none; \
             run `tollgate client` once first, or for your own relay use `tollgate relay invite`",
        )
    }
}

pub(crate) struct Service {
    ownership: Ownership,
    is_command: bool,
    pub stopped: CancellationToken,
    holdings: SetOnce<Holdings>,
    /// Sees a running client's swaps through.
    customer: OnceLock<Arc<Customer>>,
    /// Held while a campaign is changed, so that its passes are bought once.
    giving: Mutex<()>,
}

impl Service {
    pub fn new(ownership: Ownership, is_command: bool, stopped: CancellationToken) -> Self {
        Self {
            ownership,
            is_command,
            stopped,
            holdings: SetOnce::new(),
            giving: Mutex::new(()),
            customer: OnceLock::new(),
        }
    }

    pub fn serve(&self, holdings: Holdings) {
        self.holdings.set(holdings).ok();
    }

    pub fn serve_client(self: &Arc<Self>, client: &Arc<Client>) {
        self.serve(Holdings {
            wallet: client.wallet().clone(),
            relays: Relays::Client(client.clone()),
        });
        self.customer.get_or_init(|| {
            let wallet = client.wallet().clone();
            let customer = Customer::of_daemon(
                wallet.key().clone(),
                wallet.account_uplink().clone(),
                self.ownership.home(),
            );
            let service = Arc::downgrade(self);
            let customer = Arc::new(with_wallet(customer, wallet.network(), move |request| {
                let service = service.upgrade().ok_or(WalletError::Stopped);
                async move { service?.handle(request).await }
            }));
            let running = customer.clone();
            let rest = client.rest();
            let run = async move { running.run_when(|| rest.end()).await };
            tokio::spawn(self.stopped.clone().run_until_cancelled_owned(run));
            customer
        });
    }

    pub fn customer(&self) -> anyhow::Result<Arc<Customer>> {
        // A resting client seldom looks for new swaps.
        if let Some(Holdings { relays: Relays::Client(client), .. }) = self.holdings.get() {
            client.wake();
        }
        self.customer.get().cloned().context("the client has not joined a network yet")
    }

    /// What a caller must have. Until there is a wallet, the file may still appear or be replaced.
    pub fn key(&self) -> Result<SecretKey, FileError> {
        match self.holdings.get() {
            Some(holdings) => Ok(holdings.wallet.key().clone()),
            None => files::read_key(self.ownership.home().key()),
        }
    }

    pub async fn stop(&self) {
        self.stopped.cancel();
        if let Some(holdings) = self.holdings.get() {
            // Whatever is not saved here is learnt again from the ledger.
            holdings.wallet.stop().await.ok();
        }
    }

    /// For the page, which takes turns with commands.
    pub async fn take_turn(&self, request: &Request) -> anyhow::Result<Option<Turn>> {
        turn::take(self.ownership.home(), request).await
    }

    /// For the page, which is shown the reply alone.
    pub async fn handle(&self, request: Request) -> anyhow::Result<Reply> {
        self.handle_for(None, request, None).await
    }

    pub async fn handle_for(
        &self,
        genesis: Option<NetworkId>,
        request: Request,
        reporter: Option<&Reporter<'_>>,
    ) -> anyhow::Result<Reply> {
        /// How long a client that is starting gets to open its wallet.
        const START_TIMEOUT: Duration = Duration::from_secs(30);
        match &request {
            Request::StepDown => {
                ensure!(self.is_command, "it is in use");
                self.stopped.cancel();
                return Ok(Reply::Done);
            }
            Request::Restore { .. } if self.is_command => {
                bail!("the client has just stopped; run this again")
            }
            Request::Restore { data } if !self.holdings.initialized() => {
                Wallet::restore_later(data.as_ref())?;
                return Ok(Reply::Later);
            }
            _ => {}
        }
        let holdings = timeout(START_TIMEOUT, self.holdings.wait()).await.ok().context(
            "the client that is using this wallet has not joined a network yet; let it, or stop it",
        )?;
        let own = holdings.wallet.network().genesis_hash();
        if let Some(other) = genesis.filter(|genesis| *genesis != own) {
            ensure!(
                self.is_command,
                "this wallet is in use on network {own:.12}, and the network file is for {other:.12}; \
                 stop its client or prober first"
            );
            return Ok(Reply::Busy);
        }
        match self.carry_out_up_to_date(holdings, request, reporter).await {
            Err(error)
                if is_unanswered(&error) && hears_of_restart(holdings.wallet.uplink()).await =>
            {
                Err(error.context(ConnectError::Restarted))
            }
            reply => reply,
        }
    }

    /// Whatever is asked of a wallet, it [follows the ledger](Wallet::follow_ledger).
    async fn carry_out_up_to_date(
        &self,
        holdings: &Holdings,
        request: Request,
        reporter: Option<&Reporter<'_>>,
    ) -> anyhow::Result<Reply> {
        let wallet = &holdings.wallet;
        match request {
            Request::FollowLedger
            | Request::Balance { .. }
            | Request::History { .. }
            | Request::CheckHistory => wallet.follow_ledger().await?,
            // These must be able to say, in an outage, what an earlier try has sent. Their own answers tell of a restart.
            Request::Send { .. }
            | Request::SendList { .. }
            | Request::Give(_)
            | Request::Act { .. }
            | Request::ConfirmHistory
            | Request::BuyInvitation(_)
            | Request::Redeem { .. } => {
                let reply = self.carry_out(holdings, request, reporter).await?;
                // A running wallet does this by itself.
                if !wallet.has_notes() {
                    wallet.redo_losses().await;
                }
                return Ok(reply);
            }
            // Gifts and allowances are read only by way of that, and the rest need nothing that can be lost.
            _ => {}
        }
        self.carry_out(holdings, request, reporter).await
    }

    async fn carry_out(
        &self,
        Holdings { wallet, relays }: &Holdings,
        request: Request,
        reporter: Option<&Reporter<'_>>,
    ) -> anyhow::Result<Reply> {
        let turn_to_give = async || {
            let turn = timeout(TURN_TIMEOUT, self.giving.lock()).await;
            turn.ok().context("other gifts are being made; nothing was changed")
        };
        Ok(match request {
            Request::StepDown | Request::FollowLedger => Reply::Done,
            Request::Genesis => {
                let network = wallet.network();
                Reply::Encoded(codec::encode(&(network.genesis(), network.saved_eras().proofs)))
            }
            Request::Ledger(request) => {
                let request = rpc::decode_request(&request)?;
                Reply::Encoded(rpc::encode(&forward(wallet.account_uplink(), &request).await))
            }
            Request::Balance { data } => {
                wallet.review_allowances().await?;
                Reply::Statement(retry(|| wallet.statement(data.as_ref())).await?)
            }
            Request::History { data } => history(wallet, data.as_deref().map(Path::new)).await?,
            Request::Send { request, to, amount, origin } => {
                send(wallet, request, Transfer { line: 1, to, amount }, origin, reporter).await?;
                Reply::Done
            }
            Request::SendList { lines, again, run } => {
                let run = wallet.plan_list(&lines, again, run).await?;
                ensure_funds(wallet, run.unpaid.clone()).await?;
                wallet.begin_list(&run).await.map_err(PaymentError::Unsent)?;
                report(reporter, Report::Begun { run: run.number }).await;
                let origin = Origin::List(*run.requests.last().context("the list is empty")?);
                for (line, request) in lines.into_iter().zip(run.requests) {
                    send(wallet, request, line, origin, reporter).await.with_context(|| {
                        format!(
                            "stopped at line {}; every line before it was sent, and the same command goes on from there",
                            line.line
                        )
                    })?;
                }
                Reply::Done
            }
            Request::Give(asked) => {
                let Given { request, gift, is_repeat } = wallet.give(&asked).await?;
                let link = gift.to_string();
                if reporter.is_none() {
                    return Ok(Reply::Gift { request, link });
                }
                let copies = gift_files(wallet);
                report(reporter, Report::Gave { request, link, copies, is_repeat }).await;
                wallet.payment(request).acknowledge().await.context(
                    "it was made, but that could not be recorded, so the same request will give the same link",
                )?;
                Reply::Done
            }
            Request::GiveMany(order) => {
                let _turn = turn_to_give().await?;
                let name = wallet.order_gifts(order).await?;
                report(reporter, Report::Ordered { name: name.clone() }).await;
                let (gifts, is_repeat) = match wallet.pay_for(&name).await {
                    Err(CampaignError::Payment(error)) => Err(error)
.context(format!("`{name}` was cut short, and the same request finishes it"))?,
Err(CampaignError::Wallet(error)) => Err(error).context(format!(
                        "`{name}` was cut short, and the same request finishes it; its gifts are in {}",
                        gift_files(wallet)
                    ))?,
                    paid => paid?,
                };
                report(reporter, Report::Made { gifts, is_repeat }).await;
                wallet.acknowledge_gifts(&name).await.context(
                    "they were made, but that could not be recorded, so the same request will give the same links",
                )?;
                Reply::Done
            }
            Request::GiftSummaries => Reply::Summaries(wallet.gift_summaries().await?),
            Request::Gifts { name, action: GiftsAction::Read } => {
                Reply::Gifts(wallet.gifts(&name).await?)
            }
            Request::Gifts { name, action: GiftsAction::Reclaim } => {
                let _turn = turn_to_give().await?;
                Reply::Gifts(wallet.reclaim_gifts(&name).await?)
            }
            Request::Gifts { name, action: GiftsAction::Cap(cap) } => {
                let _turn = turn_to_give().await?;
                Reply::Gifts(wallet.cap_allowances(&name, cap).await?)
            }
            Request::Gifts { name, action: GiftsAction::Revoke(numbers) } => {
                let _turn = turn_to_give().await?;
                Reply::Gifts(wallet.revoke_allowances(&name, numbers.as_deref()).await?)
            }
            Request::CountUnlisted => Reply::Count(wallet.count_unlisted_allowances().await?),
            Request::RevokeUnlisted => {
                let _turn = turn_to_give().await?;
                Reply::Count(wallet.revoke_unlisted_allowances().await?)
            }
            Request::CollectAllowances => Reply::Allowances(wallet.collect_allowances().await?),
            Request::RefreshSingles(relays) => Reply::Gifts(wallet.refresh_singles(&relays).await?),
            Request::Gifts { name, action: GiftsAction::Refresh } if name == SINGLES => {
                Reply::Gifts(wallet.refresh_singles(&relays.invitation()?).await?)
            }
            Request::Gifts { name, action: GiftsAction::Refresh } => {
                let _turn = turn_to_give().await?;
                Reply::Gifts(wallet.refresh_invitations(&name).await?)
            }
            Request::Act { request, action } => {
                let action = codec::decode(&action, action.len())?;
                Reply::Account(wallet.payment(request).act(action).await?)
            }
            Request::Collect if wallet.has_notes() => {
                Reply::Collected(Some(collect(wallet).await?))
            }
            Request::Collect => Reply::Collected(None),
            Request::Release(amount) => wallet.release(amount).await.map(|_| Reply::Done)?,
            Request::CheckHistory => wallet.check_history().map(|()| Reply::Done)?,
            Request::ConfirmHistory => wallet.confirm_history().await.map(|()| Reply::Done)?,
            Request::Invite => Reply::Invitation(relays.invitation()?),
            Request::BuyInvitation(request) => {
                Reply::Invitation(wallet.buy_invitation(request).await?)
            }
            Request::Redeem { link } => redeem(wallet, relays, link.parse()?, reporter).await?,
            Request::Restore { .. } => {
                wallet.require_restoring();
                search(wallet).await?;
                Reply::Done
            }
        })
    }
}

/// Has a wallet that is to restore itself do so now. Each try goes on from what the last one found.
pub(crate) async fn search(wallet: &Wallet) -> anyhow::Result<()> {
    let searched = retry_while_advancing(|| wallet.recover(), || wallet.recovery_progress()).await;
    wallet.save().await?;
    match searched {
        Err(error @ WalletError::Ledger(_)) => {
            bail!("the search was cut off; run this again to go on with it: {error}")
        }
        searched => Ok(searched?),
    }
}

/// Moves a wallet's notes and purses to its account.
pub(crate) async fn collect(wallet: &Wallet) -> anyhow::Result<Balance> {
    const TIMEOUT: Duration = Duration::from_secs(300);
    let collect = retry_while_advancing(|| wallet.collect(), || wallet.recovery_progress());
    let collected = timeout(TIMEOUT, collect).await.context("the ledger did not answer");
    collected.and_then(|collected| Ok(collected?)).context("run this again")?;
    Ok(wallet.balance())
}

/// Fails unless an account covers all of these transfers, once any notes have been [released](Wallet::release).
async fn ensure_funds(
    wallet: &Wallet,
    transfers: impl IntoIterator<Item = Amount>,
) -> anyhow::Result<()> {
    let fee = wallet.network().params().transfer_fee();
    let costs = transfers.into_iter().map(|amount| amount.saturating_add(fee));
    let needed = costs.fold(Amount::ZERO, Amount::saturating_add);
    retry(|| wallet.release(needed.saturating_sub(fee))).await?;
    let balance = retry(|| wallet.account_uplink().account(wallet.account())).await?.balance;
    ensure!(
        needed <= balance,
        "that takes {needed} with fees, and the account has {balance}; nothing was sent"
    );
    Ok(())
}

async fn send(
    wallet: &Wallet,
    request: RequestId,
    transfer: Transfer,
    origin: Origin,
    reporter: Option<&Reporter<'_>>,
) -> anyhow::Result<()> {
    let payment = wallet.payment(request);
    let Paid { account, is_repeat } = payment.send(transfer.to, transfer.amount, origin).await?;
    report(reporter, Report::Sent { transfer, balance: account.balance, is_repeat }).await;
    payment.acknowledge().await.context(
        "it was sent, but that could not be recorded, so the next equal payment will be taken for \
         its repeat, and pay nothing",
    )
}

async fn redeem(
    wallet: &Wallet,
    relays: &Relays,
    link: Link,
    reporter: Option<&Reporter<'_>>,
) -> anyhow::Result<Reply> {
    let saved = match (&link, relays) {
        (Link::Invitation(invitation), Relays::Client(client)) => {
            client.introduce(invitation)?;
            client.save_relays().await
        }
        (Link::Invitation(invitation), Relays::Saved(access)) => {
            access.save_invitation(invitation).await
        }
        (Link::Gift(_), _) | (_, Relays::None) => Ok(()),
    };
    // The wallet goes on trying a gift that it has been shown, even if the disk is full now.
    if let Some(gift) = link.gift() {
        // Any answer tells of a restart, which may have undone what the history says.
        if wallet.knows(gift) {
            wallet.refresh().await.ok();
        }
        let payment = wallet.payment(RequestId::of_gift(gift.account()));
        let amount = retry(|| payment.redeem(gift)).await?;
        if amount > Amount::ZERO {
            report(reporter, Report::Redeemed(amount)).await;
            payment.acknowledge().await.ok();
        }
    }
    saved.context("the invitation's relays were not saved")?;
    Ok(Reply::Done)
}

async fn history(wallet: &Wallet, data: Option<&Path>) -> anyhow::Result<Reply> {
    let mut remarks = Vec::new();
    if let Err(error) = retry(|| wallet.settle()).await {
        remarks.push(format!("This may not be up to date: {error}."));
    }
    remarks.extend(wallet.lost_decisions().await.unwrap_or_default());
    let channels = match data {
        Some(_) if wallet.has_notes() => wallet.channels(),
        Some(data) => Wallet::saved_channels(data, wallet.network()).unwrap_or_else(|error| {
            remarks.push(format!("Channels are not listed: {error}."));
            Vec::new()
        }),
        None => Vec::new(),
    };
    let mut movements = wallet.history(&channels);
    match wallet.campaign_history().await {
        Ok(more) => movements.extend(more),
        Err(error) => {
            remarks.push(format!("Gifts that were made in numbers are not listed: {error}."))
        }
    }
    movements.sort_by_key(|movement| movement.time_ms);
    if movements.iter().any(|movement| matches!(movement.event, Event::Gave { .. })) {
        remarks.push(format!("Every gift's link is in {}.", gift_files(wallet)));
    }
    Ok(Reply::History { movements, remarks })
}

/// The caller checks the answer too. A false proof is passed over here, where there are other routes to try.
async fn forward(uplink: &Uplink, request: &rpc::Request) -> rpc::Reply {
    let is_genuine = |response: &Response| match (request.transaction(), response) {
        (Some(sent), Response::Proof(proof)) => {
            proof.verify(uplink.network()).is_ok_and(|(it, _)| it.transaction == sent.digest())
        }
        (sent, _) => sent.is_none(),
    };
    // Each validator signs only the prefix that it sees for itself, so they are all asked at once.
    let is_for_all = *request == rpc::Request::IpPrefix;
    let uplink = if is_for_all { uplink.with_hedge_delay(Duration::ZERO) } else { uplink.clone() };
    match uplink.ask(request, |response| Some(response).filter(is_genuine)).await {
        Err(CallError::Unanswered(error)) => Err(error),
        answer => answer.or(Err(RpcError::Unreachable)),
    }
}

async fn report(reporter: Option<&Reporter<'_>>, report: Report) {
    if let Some(reporter) = reporter {
        reporter.report(report).await;
    }
}

fn gift_files(wallet: &Wallet) -> String {
    Vec::from_iter(wallet.gift_files().iter().map(|path| path.display().to_string())).join(" or ")
}

fn is_unanswered(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(PaymentError::Unsent(error)) => error.is_unanswered(),
        _ => error.downcast_ref().is_some_and(WalletError::is_unanswered),
    }
}
