//! A probe's channels. The ledger refunds only [`MAX_CHANNELS`] for each relay and epoch, so a probe never opens more,
//! and one that an outage has kept from fetching leaves its channels for the next try.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tollgate_protocol::{ByteCount, Contact, Params, Rate, RelayId, Reports, RosterRelay};
use tollgate_wallet::ChannelSize;

use crate::measurer::{ChannelUsage, RelayChannel};
use crate::paid_flow::share;
use crate::round::ProbeRound;
use crate::state::ChannelUse;
use crate::{UndisclosedChannels, team_link};

/// How many channels one allowance covers.
pub const MAX_CHANNELS: usize = 2 * Reports::CHANNELS_PER_PROBE;

/// A channel that has been opened for a probe.
#[derive(Clone)]
pub struct PaidChannel {
    pub payment: RelayChannel,
    /// What it can pay for.
    pub funds: ByteCount,
    pub usage: ChannelUsage,
}

/// Whose flow a channel is for. A partner can have the relay close one, so the prober's own machines never take it over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    Own,
    Partner,
}

/// An epoch's channels on which nothing has been fetched.
#[derive(Default)]
pub struct SpareChannels(Mutex<BTreeMap<RelayId, Vec<(Holder, PaidChannel)>>>);

impl SpareChannels {
    pub fn put(&self, holder: Holder, channel: PaidChannel) {
        self.0.lock().entry(channel.payment.contact.relay).or_default().push((holder, channel));
    }

    /// Hands over those to a relay that will not be probed again in this epoch.
    pub fn disclose(&self, relay: RelayId, undisclosed: &UndisclosedChannels) {
        for (_, channel) in self.0.lock().remove(&relay).unwrap_or_default() {
            channel.usage.disclose(undisclosed);
        }
    }

    /// The smallest that has these `funds`.
    fn take(&self, relay: RelayId, holder: Holder, funds: ByteCount) -> Option<PaidChannel> {
        let mut spare = self.0.lock();
        let channels = spare.get_mut(&relay)?;
        channels.sort_by_key(|(_, channel)| channel.funds);
        let place = channels.iter().position(|(of, it)| *of == holder && it.funds >= funds)?;
        Some(channels.remove(place).1)
    }
}

impl ProbeRound {
    /// Finds or opens a probe's channel of a usual size for so many bytes, or the largest.
    pub async fn probe_channel(
        &self,
        contact: &Contact,
        holder: Holder,
        bytes: ByteCount,
    ) -> Option<PaidChannel> {
        let funds = funds_for(self.params(), bytes).min(bytes);
        loop {
            if let Some(mut channel) = self.spare.take(contact.relay, holder, funds) {
                channel.payment.contact = contact.clone();
                return Some(channel);
            }
            // The wallet may answer with a smaller one, which was ordered earlier.
            self.spare.put(holder, self.pay(contact, bytes, ChannelUse::Probe).await?);
        }
    }

    /// Opens a channel of a usual size for so many bytes, or the largest.
    pub async fn pay(
        &self,
        contact: &Contact,
        bytes: ByteCount,
        used_for: ChannelUse,
    ) -> Option<PaidChannel> {
        let size = size_for(self.params(), bytes);
        let (funding, terms) = self.open_channel(contact.relay, size, used_for).await?;
        Some(PaidChannel {
            usage: ChannelUsage::new(funding.key.clone()),
            payment: RelayChannel {
                contact: contact.clone(),
                key: funding.key,
                proof: funding.proof,
            },
            funds: terms.deposit,
        })
    }
}

/// One flow's need of money for a pull.
#[derive(Clone, Copy)]
pub struct Need {
    pub weight: Rate,
    pub funds: ByteCount,
    pub wanted: ByteCount,
}

/// Up to `most` further channels, each with its flow's index and the bytes to open it for. The flow whose funds would run
/// out first has the next.
pub fn top_ups(params: &Params, mut needs: Vec<Need>, most: usize) -> Vec<(usize, ByteCount)> {
    let whole = needs.iter().map(|need| need.weight).sum();
    let next = || {
        let short = needs.iter_mut().enumerate().filter(|(_, need)| need.funds < need.wanted);
        let (flow, need) = short.min_by_key(|(_, need)| share(need.funds, whole, need.weight))?;
        let missing = need.wanted - need.funds;
        need.funds += funds_for(params, missing);
        Some((flow, missing))
    };
    std::iter::from_fn(next).take(most).collect()
}

/// For how long these `funds` can pay for a relay's pull. Only at several Gbps is that less than the whole length.
///
/// A shorter pull flatters a token bucket. So one that can still ask for 7/5 of the expected rate is made smaller instead,
/// whatever the relay claims. What has just been `probed` is expected too, or the cut would hide a true rise.
pub fn affordable_pull_ms(
    params: &Params,
    relay: &RosterRelay,
    probed: Rate,
    funds: ByteCount,
) -> u64 {
    let expected = relay.expected.max(probed);
    let size = team_link([&RosterRelay { expected, ..*relay }]).over_ms(params.pull_ms);
    if funds >= size {
        return params.pull_ms;
    }
    (params.pull_ms.saturating_mul(funds.0) / size.0).max(1)
}

fn size_for(params: &Params, bytes: ByteCount) -> ChannelSize {
    ChannelSize::covering(bytes + params.open_fee.buys()).max(ChannelSize::FIRST)
}

/// What the channel for so many bytes can pay for.
fn funds_for(params: &Params, bytes: ByteCount) -> ByteCount {
    size_for(params, bytes).value().saturating_sub(params.open_fee).buys()
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::AddressTag;

    use super::*;

    /// Which flows get further channels, if they have these weights and each wants a GB for each unit of its weight.
    fn topped_up(weights: &[u64]) -> Vec<usize> {
        let need = |&weight| Need {
            weight: Rate::mbps(weight),
            funds: ByteCount(1 << 28),
            wanted: ByteCount(weight * 1_000_000_000),
        };
        let needs = weights.iter().map(need).collect();
        let planned = top_ups(&Params::for_epoch_ms(600_000), needs, MAX_CHANNELS - weights.len());
        planned.into_iter().map(|(flow, _)| flow).collect()
    }

    #[test]
    fn a_pull_gets_as_many_channels_as_it_needs_and_the_ledger_refunds() {
        assert_eq!(topped_up(&[1]), [0]);
        assert_eq!(topped_up(&[6]), [0; 2]);
        assert_eq!(topped_up(&[43]), [0; 7]);
        assert_eq!(topped_up(&[30, 13]), [0, 1, 0, 0, 1, 0]);
    }

    #[test]
    fn a_relay_cannot_shorten_its_pull_by_its_claim() {
        let params = Params::for_epoch_ms(600_000);
        let funds = Rate::mbps(3_500).over_ms(params.pull_ms);
        let pull_ms = |expected, probed| {
            let relay = RosterRelay::new(RelayId([0; 32]), Rate::mbps(10_000), AddressTag([0; 16]));
            let relay = RosterRelay { expected: Rate::mbps(expected), newcomer: false, ..relay };
            affordable_pull_ms(&params, &relay, Rate::mbps(probed), funds)
        };
        assert_eq!(pull_ms(2_500, 2_500), 34_000);
        assert_eq!(pull_ms(2_500, 5_000), 17_000);
        assert_eq!(pull_ms(10_000, 10_000), 11_900);
    }
}
