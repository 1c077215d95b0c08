//! A prober's part in a census: it divides its relays among its machines, and reports what they counted.

mod sink;

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tollgate_protocol::census::{CensusReport, SinkState, SinkTicket, Timing};
use tollgate_protocol::{Draw, Proof, Roster, Timestamp};
use tollgate_uplink::CallError;

pub use self::sink::{SinkCredentials, SinkJob, SinkOutcome, SinkTarget};
use crate::pool::Machine;
use crate::probe;
use crate::state::ProberState;

/// A relay's index in the roster, and the relay.
type Duty = (u32, SinkTarget);

/// Sets to work on the census of this draw's epoch, and returns its window. That is empty if there is none.
pub(crate) async fn join(prober: &Arc<ProberState>, draw: &Arc<Draw>) -> Range<Timestamp> {
    let epoch = draw.roster().epoch;
    let uplink = &prober.uplink;
    let timing = Timing::of(uplink.network().params());
    let Some(timing) = timing.filter(|timing| timing.block(epoch).is_some()) else {
        return Range::default();
    };
    let ticket = uplink.until_settled(epoch, || uplink.sink_ticket(epoch, prober.id)).await;
    let Ok(Some((ticket, proof))) = ticket else { return Range::default() };
    let part = Part { prober: prober.clone(), draw: draw.clone(), timing, ticket };
    prober.spawn(async move {
        if let Err(error) = part.take(proof).await {
            tracing::warn!(%epoch, %error, "the prober's part in the census did not reach the ledger");
        }
    });
    ticket.opens..ticket.opens.plus_ms(timing.window_ms())
}

struct Part {
    prober: Arc<ProberState>,
    draw: Arc<Draw>,
    timing: Timing,
    ticket: SinkTicket,
}

impl Part {
    async fn take(&self, proof: Proof) -> Result<(), CallError> {
        let ProberState { uplink, key, pool, conduct, status, .. } = &*self.prober;
        let epoch = self.ticket.epoch;
        let lead = Duration::from_millis(self.timing.lead_ms());
        // Addresses should be fresh, and probers should not all ask at once.
        sleep(
            self.until_open()
                .saturating_sub(lead.mul_f32(tollgate_runtime::random_range(1.2..6.0))),
        )
        .await;
        let locating = uplink.until_settled(epoch, || self.duties(self.draw.roster()));
        let (duties, machines) = tokio::join!(locating, pool.answering());
        let duties = duties?;
        if self.until_open() < lead / 4 {
            // An outage has left no time to connect. A prober that is late would read everyone low.
            status.counted(epoch, SinkState::CutOff);
            return Ok(());
        }
        let credentials = SinkCredentials::new(uplink.network().id(), key, epoch, proof);
        let shares = divide(duties, &machines);
        let jobs = machines.iter().zip(&shares);
        let outcomes =
            join_all(jobs.map(|(machine, duties)| self.run(machine, &credentials, duties))).await;

        let state = state_of_all(&shares, &outcomes);
        status.counted(epoch, state);
        let mut places_bps = Vec::new();
        for (duties, outcome) in shares.iter().zip(outcomes) {
            for ((index, target), total) in duties.iter().zip(outcome.totals) {
                let total = conduct.census_total(epoch, target.contact.relay, total);
                places_bps.push((*index, self.timing.place_bps(total, target.places.into())));
            }
        }
        for report in CensusReport::of_totals(epoch, state, places_bps) {
            uplink.report_census(key, report).await?;
        }
        Ok(())
    }

    fn until_open(&self) -> Duration {
        let now = self.prober.uplink.now().unwrap_or(self.ticket.opens);
        Duration::from_millis(self.ticket.opens.ms_since(now))
    }

    /// The relays at which the prober holds places, and which are where their tags say.
    async fn duties(&self, roster: &Roster) -> Result<Vec<Duty>, CallError> {
        let ids = roster.relays.iter().filter(|relay| relay.claim.0 > 0).map(|relay| relay.id);
        let drawn = Vec::from_iter(ids.filter(|&id| !self.ticket.places(id).is_empty()));
        let mut listed = self.prober.locate(roster.epoch, &drawn).await?;
        let mut duties = Vec::new();
        for (index, relay) in (0..).zip(&roster.relays) {
            if let Ok(found) =
                probe::check(self.prober.uplink.network(), relay, listed.remove(&relay.id))
            {
                let places = self.ticket.places(relay.id).len() as u8;
                duties.push((
                    index,
                    SinkTarget { contact: found.contact, expected: relay.expected, places },
                ));
                // Each check is a pairing, and probes are being timed meanwhile.
                tokio::task::yield_now().await;
            }
        }
        Ok(duties)
    }

    async fn run(
        &self,
        machine: &Machine,
        credentials: &SinkCredentials,
        duties: &[Duty],
    ) -> SinkOutcome {
        let until_open = self.until_open();
        let job = SinkJob {
            credentials: credentials.clone(),
            opens_in_ms: until_open.as_millis() as u64,
            link: machine.link,
            targets: duties.iter().map(|(_, target)| target.clone()).collect(),
        };
        // A probe that is running late would find its relay busy, so it waits for the window to close.
        let hold = async {
            sleep(until_open).await;
            let window = Duration::from_millis(self.timing.window_ms());
            timeout(window, machine.occupy(machine.link)).await
        };
        let (outcome, _) = tokio::join!(machine.measurer.sink(job), hold);
        outcome.unwrap_or(SinkOutcome::failed(SinkState::CutOff))
    }
}

/// The worst machine's state. One that got nothing may only have had dead relays, so that counts only if such
/// machines had most of the relays.
fn state_of_all(shares: &[Vec<Duty>], outcomes: &[SinkOutcome]) -> SinkState {
    let states = || outcomes.iter().map(|outcome| outcome.state);
    let silent = shares.iter().zip(states()).filter(|(_, state)| *state == SinkState::CutOff);
    let unheard: usize = silent.map(|(duties, _)| duties.len()).sum();
    let is_cut_off = 2 * unheard > shares.iter().map(Vec::len).sum();
    states()
        .filter(|&state| is_cut_off || state != SinkState::CutOff)
        .max()
        .unwrap_or(SinkState::CutOff)
}

/// Gives each relay, fastest first, to the machine that would then be least full.
fn divide(mut duties: Vec<Duty>, machines: &[&Machine]) -> Vec<Vec<Duty>> {
    let load = |(_, target): &Duty| u128::from(target.expected.0) * u128::from(target.places);
    duties.sort_by_key(|duty| Reverse(load(duty)));
    let mut shares = vec![Vec::new(); machines.len()];
    let mut loads = vec![0; machines.len()];
    for duty in duties {
        let fullness = |&index: &usize| {
            ((loads[index] + load(&duty)) << 32) / u128::from(machines[index].link.0)
        };
        if let Some(index) = (0..machines.len()).min_by_key(fullness) {
            loads[index] += load(&duty);
            shares[index].push(duty);
        }
    }
    shares
}
