//! How much to keep prepaid at one relay, and in channels of what size. No sockets and no clock.
//!
//! The reserve has two jobs. It must outlast the opening of a successor at the speed of the moment,
//! so that a download never stalls. And it should carry the usual traffic through a few epochs
//! without the ledger. Against both, money in a channel is stuck for two days if its relay dies, so
//! a relay is trusted with more only as it carries more, and all relays together with a fifth of the wallet.

use std::time::Duration;

use tollgate_protocol::{Amount, ByteCount, Denomination, Rate};
use tollgate_wallet::{Balance, ChannelSize};

/// One client's spending at one relay.
#[derive(Clone, Debug)]
pub struct TopUpPolicy {
    first: ChannelSize,
    epoch: Duration,
    used: u64,
    /// Bytes a second, over the last second or so.
    recent: f64,
    /// Bytes, over the last epoch or so.
    usual: f64,
}

/// How to add to what a session has prepaid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TopUp {
    /// With a successor to its channel.
    Open(ChannelSize),
    /// By raising its channel's deposit, for this price. Small successors would cost too much in fees, and a relay takes too few large ones.
    Renew(Amount),
}

/// What one session may have prepaid, going by the wallet.
#[derive(Clone, Copy, Debug)]
pub struct Means {
    free: Amount,
    /// The most in all.
    cap: Amount,
    /// The most besides what it has.
    room: Amount,
}

impl Means {
    /// For one of so many `sessions`, which has `prepaid` left. It may always have a channel of the `least` size.
    pub fn new(balance: Balance, sessions: usize, prepaid: ByteCount, least: ChannelSize) -> Self {
        let share = Amount(balance.total().0 / TopUpPolicy::LOCKED_SHARE / sessions.max(1) as u64);
        let cap = share.min(prepaid.price() + TopUpPolicy::room(balance)).max(least.value());
        Self {
            free: balance.free(),
            cap,
            room: cap.saturating_sub(prepaid.price()).max(least.value()),
        }
    }
}

impl TopUpPolicy {
    /// A wallet locks at most this part of itself at relays.
    const LOCKED_SHARE: u64 = 5;
    /// Several times what an opening takes through a slow relay.
    const OPENING: Duration = Duration::from_secs(8);
    const EPOCHS_WITHOUT_LEDGER: f64 = 3.0;
    const TRUST: u64 = 16;
    /// The most that is bought at once, since all of it must first be in notes. A larger reserve is built up in steps.
    const STEP: Amount = Denomination::LARGEST.value();

    /// The size for a new relay: `usual`, unless that is over an eighth of what the wallet has free.
    pub fn first_size(usual: ChannelSize, free: Amount) -> ChannelSize {
        ChannelSize::within(Amount(free.0 / 8)).unwrap_or(ChannelSize::SMALLEST).min(usual)
    }

    /// How much more a wallet may lock at relays.
    pub fn room(balance: Balance) -> Amount {
        Amount(balance.total().0 / Self::LOCKED_SHARE)
            .saturating_sub(balance.channels + balance.returning)
    }

    /// The budget of a relay that has carried nothing yet.
    pub fn new(first: ChannelSize, epoch: Duration) -> Self {
        Self { first, epoch, used: 0, recent: 0.0, usual: 0.0 }
    }

    /// Takes note of what was carried in a span of time.
    pub fn record(&mut self, bytes: ByteCount, span: Duration) {
        let seconds = span.as_secs_f64().max(1e-3);
        let carried = bytes.0 as f64;
        self.used = self.used.saturating_add(bytes.0);
        // A sample weighs as much as its span, or one receipt that is seen at once would read as
        // hundreds of megabytes a second.
        self.recent += (carried / seconds - self.recent) * (1.0 - (-seconds).exp());
        self.usual = carried + self.usual * (-seconds / self.epoch.as_secs_f64()).exp();
    }

    /// The speed of the last second or so.
    pub fn speed(&self) -> Rate {
        Rate((8.0 * self.recent) as u64)
    }

    /// With less than this left, it is time for a top-up.
    pub fn reserve(&self, means: Means) -> ByteCount {
        let burst = self.recent * Self::OPENING.as_secs_f64();
        let wanted = burst.max(self.usual * Self::EPOCHS_WITHOUT_LEDGER) as u64;
        let limit = self.used.saturating_mul(Self::TRUST).min(means.free.0 / 4);
        let reserve =
            wanted.min(limit).min(ChannelSize::LARGEST.value().0).max(self.first.value().0 / 2);
        ByteCount(reserve.min(means.cap.0 / 3))
    }

    /// The successor's size. A wallet that is running out puts half of what it has in each.
    pub fn next_size(&self, means: Means) -> ChannelSize {
        let most = means.room.min(Amount(means.free.0 / 2)).min(Self::STEP.max(self.first.value()));
        let affordable = ChannelSize::within(most).unwrap_or(ChannelSize::SMALLEST);
        ChannelSize::covering(self.reserve(means)).max(self.first).min(affordable)
    }

    /// The top-up for a session whose channel is not about to expire.
    pub fn top_up(&self, means: Means) -> TopUp {
        let size = self.next_size(means);
        if size.value() == Self::STEP && self.reserve(means).price() > Self::STEP {
            return TopUp::Renew(Self::STEP);
        }
        if size >= ChannelSize::FIRST
            || means.room >= ChannelSize::FIRST.value()
                && means.free.0 >= 2 * ChannelSize::FIRST.value().0
        {
            return TopUp::Open(size);
        }
        let trusted = Amount(self.used.saturating_mul(Self::TRUST)).max(self.first.value());
        TopUp::Renew(means.room.min(trusted))
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Params;

    use super::*;

    const PLENTY: Amount = Amount(100_000_000_000);
    const RICH: Means = Means { free: PLENTY, cap: PLENTY, room: PLENTY };
    const EPOCH: Duration = Duration::from_secs(600);
    const TICK: Duration = Duration::from_millis(100);

    /// The top-ups, and the ticks spent stalled, when a top-up takes two seconds.
    fn download(rate: Rate, ticks: u32) -> (Vec<TopUp>, u32) {
        let mut budget = TopUpPolicy::new(ChannelSize::FIRST, EPOCH);
        let mut left = ChannelSize::FIRST.value().buys();
        let mut opening = None::<(u32, TopUp)>;
        let mut top_ups = Vec::new();
        let mut stalled = 0;
        for tick in 0..ticks {
            left += opening
                .take_if(|(due, _)| *due == tick)
                .map_or(ByteCount(0), |(_, top_up)| price(&top_up).buys());
            let carried = rate.over_ms(100).min(left);
            stalled += u32::from(carried < rate.over_ms(100));
            left -= carried;
            budget.record(carried, TICK);
            if opening.is_none() && left < budget.reserve(RICH) {
                top_ups.push(opening.insert((tick + 20, budget.top_up(RICH))).1);
            }
        }
        (top_ups, stalled)
    }

    fn price(top_up: &TopUp) -> Amount {
        match top_up {
            TopUp::Open(size) => size.value(),
            TopUp::Renew(price) => *price,
        }
    }

    #[test]
    fn a_long_download_never_stalls_and_moves_up_to_larger_channels() {
        let params = Params::for_epoch_ms(EPOCH.as_millis() as u64);
        let fee = |top_up: &TopUp| match top_up {
            TopUp::Open(_) => params.open_fee,
            TopUp::Renew(_) => params.renewal_fee(),
        };
        for mbps in [5, 50, 200] {
            let (top_ups, stalled) = download(Rate::mbps(mbps), 6000);
            assert_eq!(stalled, 0, "at {mbps} Mbps");
            assert!(top_ups.iter().map(price).is_sorted(), "at {mbps} Mbps: {top_ups:?}");
            assert_eq!(top_ups.last().map(price), Some(TopUpPolicy::STEP));
            let fees: Amount = top_ups.iter().map(fee).sum();
            assert!(fees.0 < 12 * params.open_fee.0, "at {mbps} Mbps: {top_ups:?}");
            let needed = Rate::mbps(mbps).over_ms(600_000).price() + ChannelSize::LARGEST.value();
            let steps = needed.0.div_ceil(TopUpPolicy::STEP.0);
            // Besides those, the first is smaller, and the last may overshoot the reserve.
            assert!(top_ups.len() as u64 <= steps + 2, "at {mbps} Mbps: {top_ups:?}");
        }
    }

    #[test]
    fn one_receipt_that_is_seen_at_once_is_not_taken_for_a_fast_link() {
        let mut budget = TopUpPolicy::new(ChannelSize::FIRST, EPOCH);
        budget.record(ByteCount(500_000), Duration::ZERO);
        assert!(budget.speed() <= Rate::mbps(4));
    }

    #[test]
    fn a_successor_is_a_first_channel_or_under_64_times_what_the_relay_has_carried() {
        for megabytes in 1..200 {
            let carried = megabytes * 1_000_000;
            let mut policy = TopUpPolicy::new(ChannelSize::FIRST, EPOCH);
            policy.record(ByteCount(carried), TICK);
            let size = policy.next_size(RICH);
            assert!(size == ChannelSize::FIRST || size.value().0 < 64 * carried, "{megabytes} MB");
        }
    }

    #[test]
    fn a_day_of_chat_keeps_to_the_first_size() {
        assert_eq!(download(Rate(20_000), 864_000).0, [TopUp::Open(ChannelSize::FIRST); 3]);
    }

    #[test]
    fn a_small_wallet_starts_small() {
        let first =
            |free| TopUpPolicy::first_size(ChannelSize::FIRST, Amount(free)).value().0 >> 20;
        assert_eq!([0, 10 << 20, 100 << 20, 500 << 20, 1 << 40].map(first), [1, 1, 4, 16, 64]);
    }
}
