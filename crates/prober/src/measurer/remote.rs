//! A measurer on another machine: both ends of the connection that carries one leg's orders.
//!
//! The two clocks are never compared. A trace counts from when its order arrived, and the prober adds
//! half the time that the order and its answer spent on the way.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, timeout};
use tollgate_protocol::ProbeStatus;
use tollgate_runtime::net::TcpStream;
use tollgate_transport::{Transport, tls};

use super::{Errand, Fare, Fetched, Leg, Limits, Local, Lost, Measurer, Spent};
use crate::wire::{Badge, Purpose, greet, receive, send};

/// Another of the prober's hosts.
pub struct Remote {
    pub address: SocketAddr,
    pub source: Option<IpAddr>,
    pub badge: Badge,
}

/// Carries out one errand for the prober at the other end.
pub async fn obey(mut prober: impl Transport, local: &Local) -> io::Result<()> {
    /// A prober that has said nothing for longer than any epoch is gone.
    const ABANDONED: Duration = Duration::from_secs(3_600);
    let lost = |Lost| io::Error::other("the leg was lost");
    let errand = timeout(ABANDONED, receive(&mut prober, MAX_BYTES)).await??;
    let mut leg = local.begin(errand).await.map_err(lost)?;
    loop {
        match timeout(ABANDONED, receive(&mut prober, MAX_BYTES)).await {
            Ok(Ok(Order::Connect(top_up))) => {
                let round_trip = leg.connect(top_up.map(|fare| *fare)).await.map_err(lost)?;
                send(&mut prober, &round_trip.map(|time| time.as_micros() as u64)).await?;
            }
            Ok(Ok(Order::Fetch(limits))) => {
                let began = Instant::now();
                let fetched = leg.fetch(limits).await.map_err(lost)?;
                send(&mut prober, &(fetched, began.elapsed().as_micros() as u64)).await?;
            }
            Ok(Ok(Order::Finish)) => send(&mut prober, &leg.finish().await.map_err(lost)?).await?,
            Ok(Err(_)) | Err(_) => {
                leg.leave().await;
                return Ok(());
            }
        }
    }
}

/// Hanging up is the order to leave.
#[derive(BorshSerialize, BorshDeserialize)]
enum Order {
    Connect(Option<Box<Fare>>),
    Fetch(Limits),
    Finish,
}

/// A trace of a minute.
const MAX_BYTES: usize = 1 << 20;
/// Beyond what the measurer itself may wait.
const PATIENCE: Duration = Duration::from_secs(15);

#[async_trait]
impl Measurer for Remote {
    async fn begin(&self, errand: Errand) -> Result<Box<dyn Leg>, Lost> {
        let reach = async {
            let stream = TcpStream::connect(self.address, self.source).await?;
            let (mut host, _) = tls::connect(stream, self.badge.identity.pin).await?;
            greet(&mut host, self.badge.password, Purpose::Errand).await?;
            send(&mut host, &errand).await.map(|()| host)
        };
        let host = timeout(PATIENCE / 5, reach).await.or(Err(Lost))?.or(Err(Lost))?;
        Ok(Box::new(RemoteLeg(Some(host))))
    }
}

struct RemoteLeg<T>(Option<T>);

impl<T: Transport> RemoteLeg<T> {
    async fn ask<A: BorshDeserialize>(
        &mut self,
        order: Order,
        within: Duration,
    ) -> Result<A, Lost> {
        // It is put back only after a whole exchange, so no answer can be taken for a later order's.
        let mut host = self.0.take().ok_or(Lost)?;
        let exchange = async {
            send(&mut host, &order).await?;
            receive(&mut host, MAX_BYTES).await
        };
        let answer = timeout(within, exchange).await.or(Err(Lost))?.or(Err(Lost))?;
        self.0 = Some(host);
        Ok(answer)
    }
}

#[async_trait]
impl<T: Transport> Leg for RemoteLeg<T> {
    async fn connect(
        &mut self,
        top_up: Option<Fare>,
    ) -> Result<Result<Duration, ProbeStatus>, Lost> {
        let round_trip: Result<u64, ProbeStatus> =
            self.ask(Order::Connect(top_up.map(Box::new)), PATIENCE).await?;
        Ok(round_trip.map(Duration::from_micros))
    }

    async fn fetch(&mut self, limits: Limits) -> Result<Fetched, Lost> {
        let began = Instant::now();
        let within = Duration::from_millis(limits.timeout_ms) + PATIENCE;
        let (fetched, there_us): (Fetched, u64) = self.ask(Order::Fetch(limits), within).await?;
        let on_the_way = began.elapsed().saturating_sub(Duration::from_micros(there_us));
        Ok(Fetched { trace: fetched.trace.delayed(on_the_way / 2), ..fetched })
    }

    async fn finish(&mut self) -> Result<Vec<Spent>, Lost> {
        self.ask(Order::Finish, PATIENCE / 5).await
    }

    async fn leave(&mut self) {
        self.0 = None;
    }
}
