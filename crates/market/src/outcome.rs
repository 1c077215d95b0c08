//! What comes of runs.

use crate::relays::{BYTES_PER_MBIT, Relay, Relays};
use crate::world::World;

/// The figures of one run.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The ring's share of all bytes.
    pub ring_share: f64,
    pub total_mbps: f64,
    pub knee_mbps: f64,
    pub channels_per_user: f64,
    /// For the smallest and the largest quarter of the honest relays: what each carried, and the share
    /// of their links that it filled.
    pub quarter_mbps: [f64; 2],
    pub quarter_fill: [f64; 2],
    pub honest_fill: f64,
    pub transfer_times_s: Vec<f64>,
    /// What the ring sent, and what its whole links could have sent in the time that this took.
    pub ring_sent: f64,
    pub ring_could_send: f64,
    /// All that users got, and what of that went by the ring's first hops, by its exits, and by two hops.
    pub delivered: f64,
    pub by_ring: [f64; 2],
    pub by_two_hops: f64,
}

impl Outcome {
    pub fn ring_sent(&mut self, bytes: f64, pace: f64) {
        self.ring_sent += bytes;
        self.ring_could_send += bytes / pace;
    }

    /// With one hop, the exit is the first hop too.
    pub fn count_hops(&mut self, hops @ [first_hop, exit]: [&Relay; 2], bytes: f64) {
        self.delivered += bytes;
        for (sum, hop) in self.by_ring.iter_mut().zip(hops) {
            *sum += f64::from(hop.is_ring) * bytes;
        }
        self.by_two_hops += f64::from(!std::ptr::eq(first_hop, exit)) * bytes;
    }

    pub fn ring_paused(&mut self, seconds: f64, link_rate: f64) {
        self.ring_could_send += seconds * link_rate;
    }

    pub fn count_earnings(&mut self, world: &World, relays: &Relays) {
        let seconds = (world.epochs - World::WARMUP_EPOCHS) as f64 * world.epoch_s;
        let rate = |group: &[&Relay]| group.iter().map(|relay| relay.earned).sum::<f64>() / seconds;
        let fill =
            |group: &[&Relay]| rate(group) / group.iter().map(|relay| relay.link_rate).sum::<f64>();
        let (ring, honest): (Vec<_>, Vec<_>) = relays.all.iter().partition(|relay| relay.is_ring);
        let count = honest.len() / 4;
        let quarters = [&honest[..count], &honest[honest.len() - count..]];
        self.ring_share = rate(&ring) / (rate(&ring) + rate(&honest));
        self.total_mbps = (rate(&ring) + rate(&honest)) / BYTES_PER_MBIT;
        self.knee_mbps = relays.dealer.knee().0 as f64 / 1e6;
        self.quarter_mbps = quarters.map(|group| rate(group) / BYTES_PER_MBIT / count as f64);
        self.quarter_fill = quarters.map(fill);
        self.honest_fill = fill(&honest);
        self.transfer_times_s.sort_by(f64::total_cmp);
    }
}
