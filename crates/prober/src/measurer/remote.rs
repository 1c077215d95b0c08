//! A measurer on another machine: both ends of the connection that carries one flow's commands.
//!
//! The two clocks are never compared. A trace counts from when its command arrived, and the prober adds
//! half the time that the command and its answer spent on the way.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, timeout, timeout_at};
use tollgate_transport::Transport;

use super::{ChannelUsage, Fetched, Flow, Limits, Local, Measurer, ProbeJob, RelayChannel};
use crate::fault::{Fault, MeasurerLost};
use crate::timers;
use crate::wire::{HostCredential, Purpose, receive, send};
use crate::{SinkJob, SinkOutcome};

/// Another of the prober's hosts.
pub struct Remote {
    pub address: SocketAddr,
    pub source: Option<IpAddr>,
    pub credential: HostCredential,
}

/// Carries out one job for the prober at the other end.
pub async fn serve_job(mut prober: impl Transport, local: &Local) -> io::Result<()> {
    let lost = |MeasurerLost| io::Error::other("the flow was lost");
    let job = timeout(timers::SILENT_PROBER, receive(&mut prober, MAX_BYTES)).await??;
    let mut flow = local.begin(job).await.map_err(lost)?;
    loop {
        match timeout(timers::SILENT_PROBER, receive(&mut prober, MAX_BYTES)).await {
            Ok(Ok(Command::Connect(top_up))) => {
                let round_trip = flow.connect(top_up.map(|payment| *payment)).await;
                send(&mut prober, &round_trip.map(|time| time.as_micros() as u64)).await?;
            }
            Ok(Ok(Command::Fetch(limits))) => {
                let began = Instant::now();
                let fetched = flow.fetch(limits).await;
                send(&mut prober, &(fetched, began.elapsed().as_micros() as u64)).await?;
            }
            Ok(Ok(Command::Finish)) => {
                send(&mut prober, &flow.finish().await.map_err(lost)?).await?
            }
            Ok(Err(_)) | Err(_) => {
                flow.leave().await;
                return Ok(());
            }
        }
    }
}

/// Is a sink for the prober at the other end. A job takes long to arrive, so its times count from a greeting.
pub async fn serve_sink(mut prober: impl Transport, local: &Local) -> io::Result<()> {
    let greeted = Instant::now();
    send(&mut prober, &()).await?;
    let mut job: SinkJob =
        timeout(timers::MEASURER_JOB, receive(&mut prober, MAX_SINK_BYTES)).await??;
    job.opens_in_ms = job.opens_in_ms.saturating_sub(greeted.elapsed().as_millis() as u64);
    let outcome = local.sink(job).await.or(Err(io::ErrorKind::Other))?;
    send(&mut prober, &outcome).await
}

/// Hanging up is the command to leave.
#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
enum Command {
    Connect(Option<Box<RelayChannel>>),
    Fetch(Limits),
    Finish,
}

const MAX_BYTES: usize = Fetched::MAX_BYTES;
/// The contacts of 200,000 relays.
const MAX_SINK_BYTES: usize = 64 << 20;

impl Remote {
    async fn connect(&self, purpose: Purpose) -> io::Result<impl Transport + use<>> {
        self.credential.connect(self.address, self.source, purpose).await
    }
}

#[async_trait]
impl Measurer for Remote {
    async fn answers(&self) -> bool {
        let exchange = async {
            let mut host = self.connect(Purpose::Readiness).await?;
            receive(&mut host, size_of::<bool>()).await
        };
        matches!(timeout(timers::MEASURER_ANSWER, exchange).await, Ok(Ok(true)))
    }

    async fn sink(&self, mut job: SinkJob) -> Result<SinkOutcome, MeasurerLost> {
        let opens = Instant::now() + Duration::from_millis(job.opens_in_ms);
        let exchange = async {
            let mut host = self.connect(Purpose::SinkJob).await?;
            let greeted = Instant::now();
            receive::<()>(&mut host, 0).await?;
            job.opens_in_ms = (opens - (greeted + greeted.elapsed() / 2)).as_millis() as u64;
            send(&mut host, &job).await?;
            receive(&mut host, MAX_SINK_BYTES).await
        };
        // No window is much longer than the timeout.
        timeout_at(opens + 2 * timers::MEASURER_JOB, exchange)
            .await
            .or(Err(MeasurerLost))?
            .or(Err(MeasurerLost))
    }

    async fn begin(&self, job: ProbeJob) -> Result<Box<dyn Flow>, MeasurerLost> {
        let reach = async {
            let mut host = self.connect(Purpose::ProbeJob).await?;
            send(&mut host, &job).await.map(|()| host)
        };
        let host = timeout(timers::MEASURER_ANSWER, reach)
            .await
            .or(Err(MeasurerLost))?
            .or(Err(MeasurerLost))?;
        Ok(Box::new(RemoteFlow(Some(host))))
    }
}

struct RemoteFlow<T>(Option<T>);

impl<T: Transport> RemoteFlow<T> {
    async fn ask<A: borsh::BorshDeserializeBounded>(
        &mut self,
        command: Command,
        within: Duration,
    ) -> Result<A, MeasurerLost> {
        // It is put back only after a whole exchange, so no answer can be taken for a later command's.
        let mut host = self.0.take().ok_or(MeasurerLost)?;
        let exchange = async {
            send(&mut host, &command).await?;
            receive(&mut host, MAX_BYTES).await
        };
        let answer =
            timeout(within, exchange).await.or(Err(MeasurerLost))?.or(Err(MeasurerLost))?;
        self.0 = Some(host);
        Ok(answer)
    }
}

#[async_trait]
impl<T: Transport> Flow for RemoteFlow<T> {
    async fn connect(&mut self, top_up: Option<RelayChannel>) -> Result<Duration, Fault> {
        let round_trip: Result<u64, Fault> =
            self.ask(Command::Connect(top_up.map(Box::new)), timers::MEASURER_JOB).await?;
        round_trip.map(Duration::from_micros)
    }

    async fn fetch(&mut self, limits: Limits) -> Fetched {
        let began = Instant::now();
        let within = Duration::from_millis(limits.timeout_ms) + timers::MEASURER_JOB;
        let answer = self.ask::<(Fetched, u64)>(Command::Fetch(limits), within).await;
        let Ok((fetched, there_us)) = answer else { return Fetched::nothing(Fault::Machine) };
        let on_the_way = began.elapsed().saturating_sub(Duration::from_micros(there_us));
        Fetched { trace: fetched.trace.delayed(on_the_way / 2), ..fetched }
    }

    async fn finish(&mut self) -> Result<Vec<ChannelUsage>, MeasurerLost> {
        self.ask(Command::Finish, timers::MEASURER_ANSWER).await
    }

    async fn leave(&mut self) {
        self.0 = None;
    }
}
