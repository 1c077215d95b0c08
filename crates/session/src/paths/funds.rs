//! Which relays are prepaid, and how many more channels the client can justify opening.

use std::collections::BTreeSet;

use tollgate_protocol::{Amount, ByteCount, Epoch, Params, RelayId};

/// One of the wallet's channels, past or present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelSummary {
    /// Whom it pays.
    pub relay: RelayId,
    /// The first epoch in which it is not served.
    pub expires: Epoch,
    /// The highest total signed on it.
    pub signed: ByteCount,
    /// Whether it is open, with money left.
    pub is_usable: bool,
}

/// The wallet, as far as the choice of paths goes.
///
/// A channel that the client could do without, for a standby, a third path or a better relay, comes
/// out of the *fee allowance*. For every `d` from 1 to 7, the channels opened in the last `d` days
/// must number at most `4 + max(1.5 d, signed / (32 fees))`. A day is a channel's lifetime. So a light
/// user opens about 14 a week, and a heavy one spends at most 3% on trying relays. The allowance is
/// computed from the wallet's own record, so restarting the client does not refill it.
///
/// A spare first hop is what lets a download outlive its own, so 4 more channels are kept for that, and for
/// trying two hops when every direct path is hindered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Funds {
    pub(super) prepaid: BTreeSet<RelayId>,
    /// The prepaid relays with a channel that is not about to expire.
    pub(super) lasting: BTreeSet<RelayId>,
    pub(super) allowance: usize,
    /// The allowance, with the channels that are kept for spare first hops.
    pub(super) spare_allowance: usize,
    pub(super) epoch: Epoch,
}

impl Funds {
    const BURST: u64 = 4;
    const EVERY_TWO_DAYS: u64 = 3;
    const DAYS: u64 = 7;
    pub(super) const BYTES_PER_FEE_BYTE: u64 = 32;
    /// A wallet with less than this many fees free keeps them for the path that it needs.
    const LEAST_FREE_FEES: u64 = 64;

    /// `epoch` is the current one, if it is known, and `free` is the credit outside channels.
    pub fn new(
        params: &Params,
        epoch: Option<Epoch>,
        free: Amount,
        channels: &[ChannelSummary],
    ) -> Self {
        let opened = |channel: &ChannelSummary| params.opening(channel.expires);
        let epoch = epoch.or(channels.iter().map(opened).max()).unwrap_or_default();
        let fee = params.open_fee.buys().0.max(1);
        let left_within = |days: u64, burst: u64| {
            let mut count = 0;
            let mut signed = 0u64;
            for channel in channels {
                if opened(channel).plus(days * params.channel_epochs) > epoch {
                    count += 1;
                    signed = signed.saturating_add(channel.signed.0);
                }
            }
            let earned =
                (days * Self::EVERY_TWO_DAYS / 2).max(signed / fee / Self::BYTES_PER_FEE_BYTE);
            (burst + earned).saturating_sub(count)
        };
        let is_poor = free.buys().0 / fee < Self::LEAST_FREE_FEES;
        let allowance = |burst| {
            let left = (1..=Self::DAYS).map(|days| left_within(days, burst)).min();
            left.filter(|_| !is_poor).unwrap_or(0) as usize
        };
        let usable = channels.iter().filter(|channel| channel.is_usable);
        let lasting = usable.clone().filter(|it| !Self::is_expiring(params, it.expires, epoch));
        Self {
            lasting: lasting.map(|channel| channel.relay).collect(),
            prepaid: usable.map(|channel| channel.relay).collect(),
            allowance: allowance(Self::BURST),
            spare_allowance: allowance(2 * Self::BURST),
            epoch,
        }
    }

    /// Whether a channel is so close to expiry that it should be replaced.
    pub fn is_expiring(params: &Params, expires: Epoch, now: Epoch) -> bool {
        const LAST_EPOCHS: u64 = 2;
        expires <= now.plus(LAST_EPOCHS.min(params.channel_epochs / 2))
    }
}
