//! The ring's clients complain of the best honest relays, on receipts for bytes that they never took.
//!
//! A complaint weighs what it pays, and the victim gets the money. Too little does nothing, so the ring
//! outbids a few victims' real users and leaves the rest alone. It picks those whose users are the
//! cheapest to outbid for the score at stake, and hands the receipts in itself.

use std::collections::{BTreeMap, HashMap};

use anyhow::Context;
use tokio::time::sleep;
use tollgate_protocol::{ByteCount, Payout, Rate, RelayId, Review, Transaction};

use super::rogue::Channel;
use super::{Deed, Rogue};

/// Users' bytes vary, and are known only an epoch late.
const MARGIN: f64 = 1.5;
/// Less than this share of a cap would not be heard.
const LEAST: f64 = 1.0 / 32.0;

/// What it has against one victim.
struct Campaign {
    /// The highest cap that the victim has had.
    cap_bytes: f64,
    channel: Option<(Channel, u64)>,
    last_bytes: u64,
}

pub(super) async fn round(rogue: &Rogue) -> anyhow::Result<()> {
    if rogue.quarry.budget_bytes == 0.0 || rogue.quarry.relays.is_empty() {
        return std::future::pending().await;
    }
    let (uplink, mut campaigns) = (rogue.uplink(), BTreeMap::new());
    loop {
        rogue.before_epoch_ends(rogue.epoch_length().mul_f64(0.7)).await?;
        let settled = uplink.tip().await?.settled.context("no epoch has settled")?;
        let rows = uplink.payouts(settled).await?.0;
        let rows: HashMap<_, _> = rows.iter().map(|row| (row.relay, row)).collect();
        let victims = rogue.quarry.relays.iter().filter_map(|relay| rows.get(relay).copied());
        let mut receipts = Vec::new();
        for (relay, bytes) in bids(rogue, victims, &mut campaigns) {
            let campaign = campaigns.get_mut(&relay).context("it bid for a stranger")?;
            let open =
                campaign.channel.take().filter(|(it, paid)| paid + bytes < it.terms.deposit.0);
            let (channel, paid) = match open {
                Some(open) => open,
                None => (rogue.open(relay, 8 * bytes).await?, 0),
            };
            let total = (paid + bytes).min(channel.terms.deposit.0);
            receipts.push(rogue.review(&channel, total, Review::complaint(Rate::ZERO)));
            (rogue.tell)(Deed::Slandered {
                kind: rogue.adversary.name.clone(),
                bytes: total - paid,
            });
            (campaign.channel, campaign.last_bytes) = (Some((channel, total)), total - paid);
        }
        for receipts in receipts.chunks(Transaction::MAX_ITEMS) {
            rogue.claim(receipts.into()).await?;
        }
        sleep(rogue.epoch_length() / 10).await;
    }
}

/// What to spend on whom, given the victims' last payouts.
fn bids<'a>(
    rogue: &Rogue,
    victims: impl Iterator<Item = &'a Payout>,
    campaigns: &mut BTreeMap<RelayId, Campaign>,
) -> Vec<(RelayId, u64)> {
    let mut prices = Vec::new();
    for row in victims {
        let blank = Campaign { cap_bytes: 1.0, channel: None, last_bytes: 0 };
        let campaign = campaigns.entry(row.relay).or_insert(blank);
        let cap = row.capacity_bps.unwrap_or_default().over_ms(rogue.network.params().epoch_ms);
        campaign.cap_bytes = campaign.cap_bytes.max(cap.0 as f64);
        let own = ByteCount(std::mem::take(&mut campaign.last_bytes));
        let users = row.signed_bytes.saturating_sub(row.probe_bytes).saturating_sub(own);
        let price = (MARGIN * users.0 as f64).max(LEAST * campaign.cap_bytes);
        prices.push((price / campaign.cap_bytes, row.relay, price));
    }
    prices.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut left = rogue.quarry.budget_bytes;
    let afford = |(_, relay, price): (_, _, f64)| {
        (price <= left).then(|| {
            left -= price;
            (relay, price as u64 + 1)
        })
    };
    prices.into_iter().filter_map(afford).collect()
}
