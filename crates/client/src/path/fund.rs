//! Keeps one session in funds: its first channel, successors before they are needed, and a fresh
//! channel before one expires. The pool has the last word on each opening.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{ByteCount, ChannelId};
use tollgate_session::Liveness;
use tollgate_session::paths::{Funds, SessionId, Shortage};
use tollgate_transport::{
    ChannelUse, Funding, Rejection, TunnelError, TunnelStatus, waking_timeout, wire,
};
use tollgate_uplink::CallError;
use tollgate_wallet::{ChannelSize, Lane, Wallet, WalletError};

use super::Paths;
use super::budget::{Means, TopUp, TopUpPolicy};
use crate::relays::FailureReason;
use crate::relays::dial_log::DialLog;
use crate::session::{Secret, Session};
use crate::treasury::Treasury;

/// The open channels to a session's relay that have money left which it has not been shown, oldest first.
fn unattached_channels(wallet: &Wallet, session: &Session) -> Vec<ChannelId> {
    let status = session.tunnel().status();
    let mut channels = wallet.channels();
    channels.retain(|channel| {
        channel.relay == session.relay()
            && channel.open
            && channel.signed_bytes < channel.deposit_bytes
            && status.channels.iter().all(|attached| {
                attached.terms.id != channel.id || attached.terms.deposit < channel.deposit_bytes
            })
    });
    channels.iter().map(|channel| channel.id).collect()
}

/// Those of them that the session may show. Given the choice, it keeps the right to be resumed by a direct dial.
fn spare_channels(wallet: &Wallet, log: &DialLog, session: &Session) -> Vec<Funding> {
    let mut channels = unattached_channels(wallet, session);
    channels.sort_by_key(|id| log.secret_of(wallet, *id) != Secret::Address);
    channels.retain(|id| session.try_show(log.secret_of(wallet, *id)));
    channels.into_iter().filter_map(|id| wallet.funding(id)).collect()
}

/// Attaches whatever else the wallet has at a relay, such as a successor that is still being opened.
/// A relay closes only what it has been shown, and the rest waits for expiry.
pub(super) async fn gather(wallet: &Wallet, paths: &Paths, session: &Session) {
    timeout(2 * Liveness::MAX_TIMEOUT, wallet.finish_purchases()).await.ok();
    let log = paths.roster.lock().dial_log.clone();
    let spares = spare_channels(wallet, &log, session);
    join_all(spares.into_iter().map(|spare| session.attach(spare))).await;
}

/// The traffic between two looks at a tunnel's channels. A fall in what remains is no measure of it,
/// because releasing a channel lowers that too.
fn newly_signed(before: &[ChannelUse], after: &[ChannelUse]) -> ByteCount {
    let mut signed = ByteCount::ZERO;
    for old in before {
        if let Some(new) = after.iter().find(|new| new.terms.id == old.terms.id) {
            signed += new.signed.saturating_sub(old.signed);
        }
    }
    signed
}

pub(super) struct ChannelFunder<'a> {
    id: SessionId,
    session: &'a Session,
    lane: Lane,
    paths: &'a Paths,
    treasury: &'a Treasury,
    wallet: &'a Wallet,
    log: DialLog,
    epoch: Duration,
    budget: TopUpPolicy,
    /// The tunnel's channels at the last look.
    seen: Vec<ChannelUse>,
    seen_at: Instant,
    /// The last look that found more signed.
    carried_at: Instant,
    /// Bytes have been carried since a channel was last found to need renewal.
    has_traffic: bool,
    /// The relay refused the last renewal that it was offered, as it does once another device has shown a later one.
    has_stale_proof: bool,
    /// Channels added only because of that, or because the relay said that its credit window was shut.
    credit_top_ups: u32,
    /// How many more purchases the relay may call closed. Each channel that it takes resets this.
    closed_allowance: u32,
}

impl<'a> ChannelFunder<'a> {
    const MAX_CREDIT_TOP_UPS: u32 = 3;
    const MAX_CLOSED_PURCHASES: u32 = 3;

    pub fn new(
        id: SessionId,
        session: &'a Session,
        is_behind_first_hop: bool,
        paths: &'a Paths,
        treasury: &'a Treasury,
    ) -> Self {
        let wallet = &treasury.wallet;
        let epoch = Duration::from_millis(wallet.network().params().epoch_ms);
        Self {
            id,
            session,
            lane: treasury.lane(is_behind_first_hop),
            paths,
            treasury,
            wallet,
            log: paths.roster.lock().dial_log.clone(),
            epoch,
            budget: TopUpPolicy::new(treasury.first_size(), epoch),
            seen: Vec::new(),
            seen_at: Instant::now(),
            carried_at: Instant::now(),
            has_traffic: false,
            has_stale_proof: false,
            credit_top_ups: 0,
            closed_allowance: 0,
        }
    }

    /// Runs until the session cannot be kept in funds.
    pub async fn run(mut self) -> Result<std::convert::Infallible, FailureReason> {
        self.attach_spares().await?;
        loop {
            let status = self.session.tunnel().status();
            self.look(&status);
            self.tidy(&status).await;
            let shortage = self.shortage(&status);
            if shortage.is_some() && self.attach_spares().await? {
                continue;
            }
            let paths = self.paths;
            let id = self.id;
            tokio::select! {
                biased;
                () = paths.permit_opening(id, shortage) => self.add_channel(&status).await?,
                () = self.wait(&status) => {}
            }
        }
    }

    fn look(&mut self, status: &TunnelStatus) {
        let carried = newly_signed(&self.seen, &status.channels);
        self.budget.record(carried, self.seen_at.elapsed());
        // A relay takes a channel away when it expires, and closes it. The wallet may not hear of that epoch for an hour.
        for ChannelUse { terms, .. } in &self.seen {
            let is_gone = status.channels.iter().all(|channel| channel.terms.id != terms.id);
            if is_gone && self.wallet.epoch() >= Some(terms.expires) {
                self.wallet.give_back(terms.id);
            }
        }
        self.seen.clone_from(&status.channels);
        self.seen_at = Instant::now();
        if carried.0 > 0 {
            self.has_traffic = true;
            self.carried_at = self.seen_at;
        }
        if !status.credit_blocked {
            self.credit_top_ups =
                self.credit_top_ups.saturating_sub(u32::from(carried.0 >= 1 << 20));
        }
    }

    /// Waits for enough traffic to be worth another look, or for time to pass.
    async fn wait(&mut self, status: &TunnelStatus) {
        let tunnel = self.session.tunnel();
        let before = status.remaining.0;
        let has_changed = |now: &TunnelStatus| {
            now.remaining.0 < before || now.credit_blocked != status.credit_blocked
        };
        // An unfunded session looks often, for an opening that finished without anyone waiting.
        let longest = if before == 0 { Liveness::MAX_TIMEOUT } else { self.epoch / 2 };
        if timeout(longest, tunnel.wait_for(has_changed)).await.is_ok() {
            // The idle time before a burst is no part of its speed.
            self.budget.record(ByteCount::ZERO, self.seen_at.elapsed());
            self.seen_at = Instant::now();
            let step =
                |now: &TunnelStatus| now.remaining.0 <= before - before / 8 || now.credit_blocked;
            timeout(Liveness::MIN_TIMEOUT / 2, tunnel.wait_for(step)).await.ok();
        }
        if tunnel.status().ended.is_some() {
            std::future::pending::<()>().await;
        }
    }

    fn shortage(&mut self, status: &TunnelStatus) -> Option<Shortage> {
        let live = || status.channels.iter().filter(|channel| channel.remaining().0 > 0);
        let reserve = self.budget.reserve(self.means(status));
        self.has_traffic &= !live().any(|channel| self.is_passing(channel));
        let is_short = self.lasting(status) < reserve || status.credit_blocked;
        let has_room = live().count() < wire::MAX_CHANNELS - 1;
        let cause = if self.has_traffic { Shortage::Traffic } else { Shortage::Maintenance };
        (is_short && has_room).then_some(cause)
    }

    /// What is left on the channels that are not passing.
    fn lasting(&self, status: &TunnelStatus) -> ByteCount {
        let lasting = status.channels.iter().filter(|channel| !self.is_passing(channel));
        lasting.map(ChannelUse::remaining).sum::<ByteCount>().min(status.remaining)
    }

    /// A passing channel must not raise the reserve, which it does nothing to meet.
    fn means(&self, status: &TunnelStatus) -> Means {
        let sessions = self.paths.funded_sessions();
        Means::new(
            self.treasury.balance(),
            sessions,
            self.lasting(status),
            self.wallet.least_size(),
        )
    }

    /// Whether to replace a channel when the ledger allows. Taking turns with a clone is slow.
    fn is_passing(&self, channel: &ChannelUse) -> bool {
        let params = self.wallet.network().params();
        let is_expiring = |epoch| Funds::is_expiring(params, channel.terms.expires, epoch);
        channel.superseded || self.wallet.epoch().is_some_and(is_expiring)
    }

    /// Gives back channels that are spent, and those that another device uses once a successor can take over.
    ///
    /// One that is near its expiry is kept, since the ledger may have halted, and it would then last.
    async fn tidy(&self, status: &TunnelStatus) {
        let lasts = |channel: &ChannelUse| channel.remaining().0 > 0 && !self.is_passing(channel);
        let is_relieved = status.channels.iter().any(lasts);
        for channel in &status.channels {
            let id = channel.terms.id;
            if channel.remaining().0 == 0 {
                // A renewal that nobody waited for may have raised its deposit.
                if self
                    .wallet
                    .funding(id)
                    .is_none_or(|funding| deposit_of(&funding) <= channel.terms.deposit)
                {
                    self.wallet.give_back(id);
                }
            } else if is_relieved && channel.superseded {
                self.session.release_channel(id).await.ok();
            }
        }
    }

    /// Offers the channels that the wallet already has, all in one round trip, and says whether
    /// there were any besides stale renewals.
    async fn attach_spares(&mut self) -> Result<bool, FailureReason> {
        if self.lane == Lane::Hidden && !self.log.contains(self.session.relay()) {
            for id in unattached_channels(self.wallet, self.session) {
                self.adopt(id).await;
            }
        }
        let status = self.session.tunnel().status();
        let live = status.channels.iter().filter(|channel| channel.remaining().0 > 0);
        let mut spares = spare_channels(self.wallet, &self.log, self.session);
        spares.truncate(wire::MAX_CHANNELS.saturating_sub(live.count()));
        let offered = spares.len();
        let offer = async |spare: Funding| {
            let is_renewal =
                status.channels.iter().any(|channel| channel.terms.id == spare.key.id());
            match self.session.attach(spare).await {
                Err(TunnelError::Rejected(Rejection::TooMany)) if is_renewal => None,
                verdict => Some(verdict),
            }
        };
        let verdicts =
            Vec::from_iter(join_all(spares.into_iter().map(offer)).await.into_iter().flatten());
        self.has_stale_proof = verdicts.len() < offered;
        if verdicts.iter().any(Result::is_ok) {
            self.handle_attached();
        }
        let has_offered = !verdicts.is_empty();
        // Another copy of the wallet may have used one up, which is no fault of the relay's.
        let is_gone = |error: &_| {
            matches!(error, TunnelError::Rejected(Rejection::Closed | Rejection::Expired))
        };
        if let Some(error) =
            verdicts.into_iter().filter_map(Result::err).find(|error| !is_gone(error))
        {
            self.carry_on_or(error.into()).await?;
        }
        Ok(has_offered)
    }

    fn handle_attached(&mut self) {
        self.closed_allowance = Self::MAX_CLOSED_PURCHASES;
        self.paths.clear_trouble(self.id);
    }

    /// Whether the relay has a funded channel that this session may not show.
    fn withholds_a_channel(&self) -> bool {
        let channels = unattached_channels(self.wallet, self.session);
        channels.into_iter().any(|id| !self.session.try_show(self.log.secret_of(self.wallet, id)))
    }

    /// Gives this session's secret to a channel that has not been shown with the other.
    async fn adopt(&self, id: ChannelId) {
        let is_hidden = self.lane == Lane::Hidden || !self.session.try_show(Secret::Address);
        let secret = if is_hidden { Secret::HiddenChannel } else { Secret::Address };
        self.session.try_show(secret);
        self.log.set_secret(self.wallet, id, secret).await;
    }

    async fn add_channel(&mut self, status: &TunnelStatus) -> Result<(), FailureReason> {
        let is_credit_top_up = self.has_stale_proof
            || status.credit_blocked && status.remaining >= self.budget.reserve(self.means(status));
        if is_credit_top_up && self.credit_top_ups >= Self::MAX_CREDIT_TOP_UPS {
            return self.carry_on_or(FailureReason::Unfunded).await;
        }
        // If the ledger is slow the order goes on without us, and the next try takes it up.
        let opened =
            waking_timeout(3 * Liveness::MAX_TIMEOUT, self.open(status, is_credit_top_up)).await;
        let opened = opened.unwrap_or(Err(WalletError::Ledger(RpcError::Unreachable.into())));
        self.treasury.record_opening(opened.as_ref().err());
        self.paths.record_opening(self.id, opened.as_ref().err());
        match opened {
            Ok(funding) => {
                self.credit_top_ups += u32::from(is_credit_top_up);
                if status.channels.is_empty() {
                    // Only now is it known what the wallet holds.
                    self.budget = TopUpPolicy::new(self.treasury.first_size(), self.epoch);
                }
                self.adopt(funding.key.id()).await;
                match self.session.attach(funding).await {
                    Ok(_) => self.handle_attached(),
                    // Another copy of the wallet may have placed the same order, and used that channel up.
                    Err(TunnelError::Rejected(Rejection::Closed)) if self.closed_allowance > 0 => {
                        self.closed_allowance -= 1;
                    }
                    // Carrying on would let a relay have channel after channel opened.
                    Err(error @ TunnelError::Rejected(Rejection::Closed | Rejection::Expired)) => {
                        return Err(error.into());
                    }
                    Err(error) => self.carry_on_or(error.into()).await?,
                }
                Ok(())
            }
            // A new session can use such a channel, behind a first hop if need be.
            Err(_)
                if status.remaining.0 == 0
                    && (self.has_stale_proof || self.withholds_a_channel()) =>
            {
                self.carry_on_or(FailureReason::NoLedger).await
            }
            Err(_) if status.channels.is_empty() && !is_refusal(&opened) => Ok(()),
            Err(WalletError::Empty { .. }) => self.carry_on_or(FailureReason::Unfunded).await,
            Err(_) if is_refusal(&opened) => self.carry_on_or(FailureReason::NoLedger).await,
            Err(_) => Ok(()),
        }
    }

    async fn open(
        &self,
        status: &TunnelStatus,
        is_credit_top_up: bool,
    ) -> Result<Funding, WalletError> {
        if status.channels.is_empty() || is_credit_top_up {
            return self.open_channel(self.treasury.ready().await?).await;
        }
        let means = self.means(status);
        let lasting = status.channels.iter().rfind(|channel| !self.is_passing(channel));
        if let (TopUp::Renew(price), Some(channel)) = (self.budget.top_up(means), lasting) {
            let _reserved = self.treasury.reserve(price);
            match self.wallet.renew_channel(channel.terms.id, price).await {
                // It has closed, or its purse is spent.
                Err(error)
                    if error.refusal().is_some() || matches!(error, WalletError::Empty { .. }) => {}
                renewed => return renewed,
            }
        }
        self.open_channel(self.budget.next_size(means)).await
    }

    async fn open_channel(&self, size: ChannelSize) -> Result<Funding, WalletError> {
        let _reserved = self.treasury.reserve(size.value());
        let relay = self.session.relay();
        if self.lane == Lane::Hidden {
            let log = self.paths.roster.lock().dial_log.clone();
            log.expect_exit_channel(relay).await;
        }
        self.wallet.open_channel_in(self.lane, relay, size).await
    }

    /// No channel can be added for now. The session ends only if it is stuck without one.
    async fn carry_on_or(&self, departure: FailureReason) -> Result<(), FailureReason> {
        let before = self.session.tunnel().status();
        if before.channels.is_empty() {
            return Err(departure);
        }
        // The last bytes that were paid for are still on their way to applications, and a window that
        // is only worn grows back as it is used.
        sleep(before.responsiveness.timeout).await;
        let is_stuck =
            before.remaining.0 == 0 || before.credit_blocked && !self.has_live_connections(&before);
        if is_stuck && self.session.tunnel().status().remaining == before.remaining {
            return Err(departure);
        }
        Ok(())
    }

    /// Whether its connections may only have paused, at their sites or their applications. Those of an exit
    /// behind it do not count, since they outlive it.
    ///
    /// A worn window still passes a little, so a session that carries nothing is idle, unless an upload waits.
    fn has_live_connections(&self, before: &TunnelStatus) -> bool {
        let is_idle = before.backlog.0 == 0;
        let has_unread = self.session.tunnel().link().buffered() > 0;
        self.paths.state.lock().pool.has_connections(self.id)
            && (is_idle || has_unread || self.carried_at.elapsed() < Liveness::GIVE_UP_AFTER)
    }
}

fn deposit_of(funding: &Funding) -> ByteCount {
    let state = funding.proof.unverified().result.channel(funding.key.id());
    state.map_or(ByteCount::ZERO, |state| state.terms.deposit)
}

fn is_refusal(opened: &Result<Funding, WalletError>) -> bool {
    matches!(opened, Err(WalletError::Ledger(CallError::Refused(_))))
}
