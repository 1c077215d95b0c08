//! Keeps one hop in funds: successors before they are needed, and a fresh channel before one expires.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{Amount, ByteCount, RelayId};
use tollgate_tunnel::{ChannelUse, Ending, Funding, Rejection, Status, TunnelError, wire};
use tollgate_uplink::Backoff;

use super::budget::Budget;
use super::{Hop, Path};
use crate::{Change, ChannelSize, ConnectError, Departure, Wallet};

/// The open channels to a relay that have money left, oldest first.
pub(super) fn usable(wallet: &Wallet, relay: RelayId) -> Vec<Funding> {
    let mut channels = wallet.channels();
    channels.retain(|it| it.relay == relay && it.signed_bytes < it.deposit_bytes);
    channels.iter().filter_map(|channel| wallet.funding(channel.id)).collect()
}

/// Attaches whatever else the wallet has at this relay, such as a successor that was being opened
/// when the path ended. A relay closes only what it has been shown, and the rest waits for expiry.
pub(super) async fn gather(hop: &Hop) {
    /// An opening may wait for a leader to be replaced, and giving up locks its deposit for days.
    const PATIENCE: Duration = Duration::from_secs(10);
    let (wallet, tunnel) = (&hop.hold.shared.wallet, hop.session.tunnel());
    timeout(PATIENCE, wallet.finish_spends()).await.ok();
    let loose = usable(wallet, hop.hold.relay()).into_iter();
    let loose = loose.filter(|it| tunnel.receipt(it.key.id()).is_none());
    futures::future::join_all(loose.map(|funding| hop.session.attach(funding))).await;
}

/// Runs until the hop's tunnel ends.
pub(super) async fn keep_up(path: &Path, hop: &Hop) {
    let tunnel = hop.session.tunnel();
    let ending = async {
        let status = tunnel.wait_for(|status| status.draining).await;
        if status.ended.is_none() {
            path.shun(hop.hold.place, Departure::Draining);
        }
        tunnel.wait_for(|_| false).await.ended.unwrap_or(TunnelError::Closed)
    };
    let error = tokio::select! {
        error = ending => error,
        () = Treasurer::new(path, hop).run() => return,
    };
    if let TunnelError::Ended(Ending::Superseded(id) | Ending::Expired(id)) = error
        && tunnel.receipt(id).is_some()
    {
        // If too many copies of this wallet share the channel, coming back would push one out.
        hop.hold.shared.wallet.give_back(id, Change::Notes);
    }
    // The second hop runs through the first, and so ends with it through no fault of its own.
    match path.first.session.tunnel().status().ended {
        Some(error) => path.condemn(path.first.hold.place, error.into()),
        None => path.condemn(hop.hold.place, error.into()),
    }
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

struct Treasurer<'a> {
    path: &'a Path,
    hop: &'a Hop,
    wallet: &'a Wallet,
    budget: Budget,
    /// The tunnel's channels at the last look.
    seen: Vec<ChannelUse>,
    seen_at: Instant,
    /// Channels added only because the relay said that its credit window was shut.
    pleas: u32,
}

impl<'a> Treasurer<'a> {
    /// A channel this close to expiry no longer counts towards the reserve.
    const LAST_EPOCHS: u64 = 2;
    const MAX_PLEAS: u32 = 3;

    fn new(path: &'a Path, hop: &'a Hop) -> Self {
        let shared = &hop.hold.shared;
        let budget = Budget::new(shared.first_size(), shared.epoch_length());
        let seen = hop.session.tunnel().status().channels;
        Self { path, hop, wallet: &shared.wallet, budget, seen, seen_at: Instant::now(), pleas: 0 }
    }

    async fn run(mut self) {
        let (tunnel, mut backoff) = (self.hop.session.tunnel(), Backoff::default());
        loop {
            let status = tunnel.status();
            self.look(&status);
            self.tidy(&status).await;
            if !self.is_short(&status) {
                self.wait(&status).await;
                continue;
            }
            match self.add_channel(&status).await {
                Ok(()) => backoff = Backoff::default(),
                Err(error) => {
                    let hopeless =
                        error.is_empty_wallet() || matches!(error, ConnectError::Relay(_));
                    let left = tunnel.status().remaining;
                    if let ConnectError::Relay(error) = &error {
                        self.path.shun(self.hop.hold.place, error.clone().into());
                    }
                    self.hop.hold.shared.report(error);
                    if hopeless && (left.0 == 0 || status.starved) {
                        // The last bytes that were paid for are still on their way to applications.
                        sleep(Duration::from_secs(1)).await;
                        // A window that is only worn grows back as it is used.
                        if tunnel.status().remaining == left {
                            return self.path.condemn(self.hop.hold.place, Departure::Unfunded);
                        }
                    }
                    if hopeless {
                        let spent = tunnel.wait_for(|status| status.remaining.0 == 0);
                        timeout(Duration::from_secs(10), spent).await.ok();
                    }
                    backoff.pause().await;
                }
            }
        }
    }

    fn look(&mut self, status: &Status) {
        let carried = newly_signed(&self.seen, &status.channels);
        self.budget.record(carried, self.seen_at.elapsed());
        self.seen.clone_from(&status.channels);
        self.seen_at = Instant::now();
        if carried.0 > 0 && !status.starved {
            self.pleas = self.pleas.saturating_sub(u32::from(carried.0 >= 1 << 20));
        }
    }

    /// Waits for enough traffic to be worth another look, or for time to pass.
    async fn wait(&mut self, status: &Status) {
        let (tunnel, before) = (self.hop.session.tunnel(), status.remaining.0);
        let stirred = |now: &Status| now.remaining.0 < before || now.starved != status.starved;
        if timeout(self.hop.hold.shared.epoch_length() / 2, tunnel.wait_for(stirred)).await.is_ok()
        {
            // The idle time before a burst is no part of its speed.
            self.budget.record(ByteCount::ZERO, self.seen_at.elapsed());
            self.seen_at = Instant::now();
            let step = |now: &Status| now.remaining.0 <= before - before / 8 || now.starved;
            timeout(Duration::from_millis(500), tunnel.wait_for(step)).await.ok();
        }
        if tunnel.status().ended.is_some() {
            std::future::pending::<()>().await;
        }
    }

    fn is_short(&self, status: &Status) -> bool {
        let live = || status.channels.iter().filter(|it| it.remaining().0 > 0);
        let lasting: ByteCount =
            live().filter(|it| !self.is_passing(it)).map(ChannelUse::remaining).sum();
        let short =
            lasting.min(status.remaining) < self.budget.reserve(self.wallet.balance().free());
        let idle = self.path.condition.borrow().leaving
            && self.path.traffic.streams.load(super::Relaxed) == 0;
        (short || status.starved) && !idle && live().count() < wire::MAX_CHANNELS - 1
    }

    /// Whether to replace a channel when the ledger allows. Taking turns with a clone is slow.
    fn is_passing(&self, channel: &ChannelUse) -> bool {
        channel.superseded || self.is_expiring(channel)
    }

    fn is_expiring(&self, channel: &ChannelUse) -> bool {
        let margin = Self::LAST_EPOCHS.min(self.wallet.network().params().channel_epochs / 2);
        // The guess runs ahead of a halted ledger, but then no successor can relieve the channel.
        self.wallet.epoch().is_some_and(|epoch| channel.terms.expires <= epoch.plus(margin))
    }

    /// Gives back channels that are spent, and those that are passing once another can take over.
    async fn tidy(&self, status: &Status) {
        let relieved =
            status.channels.iter().any(|it| it.remaining().0 > 0 && !self.is_passing(it));
        for channel in &status.channels {
            let id = channel.terms.id;
            if channel.remaining().0 == 0 {
                self.wallet.give_back(id, Change::Notes);
            } else if relieved && self.is_passing(channel) {
                self.hop.session.release_channel(id, Change::Notes).await.ok();
            }
        }
    }

    async fn add_channel(&mut self, status: &Status) -> Result<(), ConnectError> {
        let (relay, free) = (self.hop.hold.relay(), self.wallet.balance().free());
        let mut size = self.budget.next_size(free);
        let is_plea = status.starved && status.remaining >= self.budget.reserve(free);
        if is_plea {
            if self.pleas >= Self::MAX_PLEAS {
                return Err(TunnelError::Silent.into());
            }
            size = size.min(self.hop.hold.shared.first_size());
        }
        let is_new = |it: &Funding| status.channels.iter().all(|old| old.terms.id != it.key.id());
        let spare = usable(self.wallet, relay).into_iter().find(is_new);
        let is_spare = spare.is_some();
        let funding = match spare {
            Some(funding) => funding,
            None => self.wallet.open_channel(relay, size).await?,
        };
        let affordable = ChannelSize::within(Amount(free.0 / 8)) >= Some(size.grown());
        if affordable && size.grown() > size && self.budget.is_busy(free) {
            self.wallet.anticipate(size.grown());
        }
        let id = funding.key.id();
        match self.hop.session.attach(funding).await {
            // Another copy of the wallet may have used it up, which is no fault of the relay's.
            Err(TunnelError::Rejected(Rejection::Closed | Rejection::Expired)) if is_spare => {
                return Ok(());
            }
            // It was offered when the path was built, and has been taken meanwhile.
            Err(_) if self.hop.session.tunnel().receipt(id).is_some() => return Ok(()),
            attached => attached?,
        };
        // Only now, or a ledger that is away would be held against the relay.
        self.pleas += u32::from(is_plea);
        *self.hop.hold.shared.trouble.lock() = None;
        self.hop.hold.shared.paths.send_modify(|_| ());
        Ok(())
    }
}
