//! Where a program that embeds a prober can watch it or change what it does.

use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::{ByteCount, ChannelId, Epoch, RelayId, Report};
use tollgate_transport::ReceiptObserver;

use crate::{Origin, Trace};

/// What a program that embeds a prober can add to it.
#[derive(Clone, Default)]
pub struct Hooks {
    /// What to fetch through exits, in place of the prober's own hosts.
    pub origin: Option<Arc<dyn Origin>>,
    /// Told of each total that this process signs.
    pub signed: Option<ReceiptObserver>,
    /// Sees probes and reports.
    pub conduct: Option<Arc<dyn Conduct>>,
}

/// Sees what a prober is about to do.
pub trait Conduct: Send + Sync + 'static {
    /// A channel has been opened for a probe, and the relay has not seen it yet.
    fn before_probe(&self, _notice: &ProbeNotice) {}

    /// What to sign for a report, if anything.
    fn report(&self, _epoch: Epoch, report: Report) -> Option<Report> {
        Some(report)
    }

    /// The prober has agreed to be a partner in another's probe.
    fn before_partnering(&self, _notice: &TeamNotice) {}

    /// How much to fetch as a partner, when the lead has asked for so much.
    fn partner_fetch(&self, _epoch: Epoch, _relay: RelayId, asked: ByteCount) -> ByteCount {
        asked
    }

    /// What to tell the lead of that fetch.
    fn partner_count(
        &self,
        _epoch: Epoch,
        _relay: RelayId,
        _asked: ByteCount,
        came: Trace,
    ) -> Trace {
        came
    }

    /// What to report of a relay from which it counted so many bytes in a census.
    fn census_total(&self, _epoch: Epoch, _relay: RelayId, counted: ByteCount) -> ByteCount {
        counted
    }
}

/// A probe that is about to be made.
#[derive(Clone, Copy, Debug)]
pub struct ProbeNotice {
    /// In which epoch.
    pub epoch: Epoch,
    /// To whom.
    pub relay: RelayId,
    /// What pays for it.
    pub channel: ChannelId,
}

/// Another prober's probe, in which this one will take part.
#[derive(Clone, Debug)]
pub struct TeamNotice {
    /// In which epoch.
    pub epoch: Epoch,
    /// To whom.
    pub relays: Vec<RelayId>,
    /// How long from now it begins.
    pub starts_in: Duration,
    /// How long it is booked for.
    pub length: Duration,
}
