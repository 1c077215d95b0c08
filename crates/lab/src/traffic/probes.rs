//! Probers' work in an epoch: a channel to each relay that they have drawn, and then a report that discloses it.

use std::collections::HashMap;

use tollgate_protocol::{
    ByteCount, ChannelId, Delivery, Draw, Epoch, ProbeChannel, ProbeStatus, Receipt, RelayId,
    Report, Reports, Transaction,
};

use super::members::{Members, NO_SIGNATURE, RELAY_SPEED, unsigned};
use super::{Books, Counts, Draft, Work, share};

/// A probe uses all of its deposit, which closes its channel.
pub const PROBE_BYTES: ByteCount = ByteCount(4 << 20);
const MAX_REPORTS_AT_ONCE: usize = 256;

#[derive(Clone, Default)]
pub struct Probes {
    epoch: Option<Epoch>,
    /// In order of prober.
    duties: Vec<Duty>,
    /// How many of those have a channel, or have asked for one.
    opened: usize,
    reported: usize,
}

#[derive(Clone)]
struct Duty {
    prober: usize,
    relay: RelayId,
    pulls: bool,
    channel: Option<ChannelId>,
}

impl Probes {
    /// Takes up the duties of the draw that is in force.
    pub fn follow(&mut self, draw: Option<&Draw>, members: &Members) {
        let epoch = draw.map(|draw| draw.roster().epoch);
        if epoch == self.epoch {
            return;
        }
        *self = Self { epoch, ..Self::default() };
        let Some(draw) = draw else { return };
        let numbers = HashMap::<_, _>::from_iter(members.probers.iter().copied().zip(0..));
        for group in draw.groups() {
            for relay in draw.members(group) {
                self.duties.extend(draw.probers(group).map(|(place, prober)| Duty {
                    prober: numbers[&prober],
                    relay: relay.id,
                    pulls: group.orders_pull(place),
                    channel: None,
                }));
            }
        }
        self.duties.sort_by_key(|duty| duty.prober);
    }

    /// The next duty that needs a channel, and its relay.
    pub fn next_to_open(&mut self) -> Option<(usize, RelayId)> {
        let place = self.opened.max(self.reported);
        let relay = self.duties.get(place)?.relay;
        self.opened = place + 1;
        Some((place, relay))
    }

    pub fn opened(&mut self, duty: usize, channel: ChannelId) {
        self.duties[duty].channel = Some(channel);
    }

    pub(super) fn reports(
        &mut self,
        due: &mut Counts,
        members: &Members,
        books: &mut Books,
    ) -> Vec<Draft> {
        let mut drafts = Vec::new();
        for left in (1..=due.take(Work::Reports)).rev() {
            let count = share(due, Work::Probes, left);
            due[Work::Probes] -= count as f64;
            let Some(epoch) = self.epoch else { continue };
            let first = self.reported;
            self.reported = self.duties.len().min(first + count);
            let by_prober = self.duties[first..self.reported].chunk_by(|a, b| a.prober == b.prober);
            for duties in by_prober.flat_map(|duties| duties.chunks(MAX_REPORTS_AT_ONCE)) {
                let reports = Reports {
                    epoch,
                    ticket: None,
                    reports: duties.iter().map(Duty::report).collect(),
                    channels: duties.iter().filter_map(|duty| duty.disclose(books)).collect(),
                };
                let prober = duties[0].prober;
                let reports = unsigned(members.probers[prober].key(), reports);
                drafts.push(Draft::new(Transaction::Reports(reports)));
            }
        }
        drafts
    }
}

impl Duty {
    fn report(&self) -> Report {
        let pull_bps = self.pulls.then_some(RELAY_SPEED);
        Report { relay: self.relay, bps: RELAY_SPEED, status: ProbeStatus::Measured, pull_bps }
    }

    fn disclose(&self, books: &mut Books) -> Option<ProbeChannel> {
        let channel = self.channel?;
        books.sign(books.place(self.relay), PROBE_BYTES.0);
        Some(ProbeChannel {
            receipt: Receipt { channel, total: PROBE_BYTES, signature: NO_SIGNATURE },
            signature: NO_SIGNATURE,
            delivery: Some(unsigned(self.relay.key(), Delivery { channel, bytes: PROBE_BYTES })),
        })
    }
}
