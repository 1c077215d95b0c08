//! What the wallet can afford, for those who open channels and buy passes.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tollgate_protocol::{Amount, ByteCount};
use tollgate_session::Liveness;
use tollgate_session::paths::Hops;
use tollgate_uplink::Backoff;
use tollgate_wallet::{Balance, ChannelSize, Gift, Lane, Usage, Wallet, WalletError};

use crate::path::budget::TopUpPolicy;

/// A wallet, with a client's rules for its stock of notes and its gift.
pub struct Treasury {
    /// The wallet.
    pub wallet: Wallet,
    first_channel_bytes: ByteCount,
    has_two_lanes: bool,
    /// Cancelled once any gift has been taken. Until then the wallet may look empty.
    is_open: CancellationToken,
    /// Makes sessions that start together read the account once.
    counting: tokio::sync::Mutex<()>,
    /// The deposits of the channels that are being opened.
    reserved: Mutex<Amount>,
    /// When the last opening of a channel ended, if the ledger did not answer it.
    unanswered_opening: Mutex<Option<Instant>>,
}

/// Counts a deposit as prepaid, until it is dropped.
pub struct Reservation<'a>(&'a Treasury, Amount);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.0.reserved.lock() -= self.1;
    }
}

impl Treasury {
    /// Spends nothing until it is [opened](Self::open).
    pub fn new(wallet: Wallet, first_channel_bytes: ByteCount, hops: Hops) -> Self {
        Self {
            wallet,
            first_channel_bytes,
            has_two_lanes: hops == Hops::Two,
            is_open: CancellationToken::new(),
            counting: Default::default(),
            reserved: Mutex::default(),
            unanswered_opening: Mutex::default(),
        }
    }

    /// Lets spending begin.
    pub fn open(&self) {
        self.expect();
        self.is_open.cancel();
    }

    /// Whose purses pay a relay.
    pub fn lane(&self, is_behind_first_hop: bool) -> Lane {
        if self.has_two_lanes && is_behind_first_hop { Lane::Hidden } else { Lane::Direct }
    }

    /// The size of a first channel to a relay.
    pub fn first_size(&self) -> ChannelSize {
        self.size_for(self.wallet.balance().total())
    }

    /// Waits until it is known what the wallet can afford, and returns the size of a first channel.
    pub async fn ready(&self) -> Result<ChannelSize, WalletError> {
        self.is_open.cancelled().await;
        let _guard = self.counting.lock().await;
        if self.wallet.balance().free() < self.wallet.least_size().value() {
            self.wallet.refresh().await?;
        }
        let most = self.wallet.balance().free().min(TopUpPolicy::room(self.balance()));
        Ok(self.first_size().min(ChannelSize::within(most).unwrap_or(ChannelSize::SMALLEST)))
    }

    /// Keeps sessions that open channels together from each taking all that may be prepaid.
    pub fn reserve(&self, price: Amount) -> Reservation<'_> {
        *self.reserved.lock() += price;
        Reservation(self, price)
    }

    /// Takes note of how the opening of a channel has ended.
    pub fn record_opening(&self, error: Option<&WalletError>) {
        let is_unanswered = error.is_some_and(WalletError::is_unanswered);
        *self.unanswered_opening.lock() = is_unanswered.then(Instant::now);
    }

    /// Whether an opening has had no answer, and may yet be tried again. A client with no path pauses for up to
    /// [`Liveness::MAX_TIMEOUT`] before that.
    pub fn is_opening_paused(&self) -> bool {
        self.unanswered_opening.lock().is_some_and(|at| at.elapsed() < 2 * Liveness::MAX_TIMEOUT)
    }

    /// The balance once the channels that are being opened are open.
    pub fn balance(&self) -> Balance {
        let balance = self.wallet.balance();
        let reserved = balance.free().min(*self.reserved.lock());
        let from_notes = reserved.min(balance.notes);
        Balance {
            account: balance.account - (reserved - from_notes),
            notes: balance.notes - from_notes,
            channels: balance.channels + reserved,
            ..balance
        }
    }

    fn size_for(&self, funds: Amount) -> ChannelSize {
        TopUpPolicy::first_size(ChannelSize::covering(self.first_channel_bytes), funds)
            .max(self.wallet.least_size())
    }

    fn expect(&self) {
        self.wallet.expect(Usage::Client { has_two_lanes: self.has_two_lanes });
    }

    /// Only a newcomer that has nothing else to pay with depends on its gift. Any other client waits a moment for
    /// a new one, and leaves the rest to its wallet, since it may have no ledger. One that `is_returning` may
    /// have credit that a lost record does not show.
    pub async fn take_gift(&self, gift: Gift, is_returning: bool) -> Result<(), WalletError> {
        const ATTEMPTS: usize = 10;
        const MOMENT: Duration = Duration::from_secs(5);
        let has_credit = || self.wallet.balance().total() > Amount::ZERO;
        if has_credit() && self.wallet.knows(gift) {
            return Ok(());
        }
        self.expect();
        let taking = async {
            let mut backoff = Backoff::default();
            let mut outcome = self.wallet.redeem(gift).await;
            for _ in 1..ATTEMPTS {
                if !matches!(outcome, Err(WalletError::Ledger(_))) {
                    break;
                }
                backoff.pause().await;
                outcome = self.wallet.redeem(gift).await;
            }
            if outcome.as_ref().is_err_and(WalletError::is_empty_gift) {
                self.wallet.catch_up().await?;
            }
            outcome.map(drop)
        };
        let outcome = if has_credit() || is_returning {
            timeout(MOMENT, taking).await.unwrap_or(Ok(()))
        } else {
            taking.await
        };
        match outcome {
            Err(error)
                if has_credit() || is_returning && matches!(error, WalletError::Ledger(_)) =>
            {
                tracing::warn!("the invitation's gift was not taken: {error}");
                Ok(())
            }
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Params, SecretKey};
    use tollgate_testkit::Chain;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sessions_that_start_together_prepay_a_fifth_between_them() {
        const FUNDS: Amount = Amount(550_000_000);
        let key = SecretKey::generate();
        let chain = Chain::start(Params::for_epoch_ms(600_000), &[(key.id(), FUNDS)]);
        let folder = tempfile::tempdir().unwrap();
        let wallet = Wallet::open(key, folder.path(), chain.uplink()).unwrap();
        let treasury = Treasury::new(wallet, ChannelSize::FIRST.value().buys(), Hops::Auto);
        treasury.open();
        let first = treasury.ready().await.unwrap();
        let _opening = treasury.reserve(first.value());
        let second = treasury.ready().await.unwrap();
        assert!((first.value() + second.value()).0 <= FUNDS.0 / 5);
    }
}
