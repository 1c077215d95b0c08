//! What users do, and the web site that they do it with. Both ends verify every byte.
//!
//! A transfer is a request (its number and two sizes), an upload, and then a download.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tollgate_client::Client;
use tollgate_runtime::net::{TcpListener, TcpStream};

use crate::bugs::Bug;
use crate::check::{Property, SharedRecord};
use crate::libc_overrides::now;
use crate::plan::Habit;

pub const PORT: u16 = 443;
const SITES: u32 = 6;
const CHUNK: usize = 16 << 10;
/// The seconds between the small requests that every user makes while it is active.
const REQUEST_GAP: Range<f64> = 1.0..3.0;

/// Serves every site.
pub async fn run_origin(record: SharedRecord) {
    let listener = TcpListener::bind(([0; 4], PORT).into()).expect("the port is free");
    while let Ok((mut stream, _)) = listener.accept().await {
        let record = record.clone();
        tokio::spawn(async move {
            if serve(&mut stream, &record).await.is_err() {
                stream.set_zero_linger().ok();
            }
        });
    }
}

async fn serve(stream: &mut TcpStream, record: &SharedRecord) -> io::Result<()> {
    stream.limit_backoff(Duration::from_millis(1500), Duration::from_secs(300));
    let id = stream.read_u32().await? as usize;
    let sizes = (stream.read_u32().await? as usize, stream.read_u32().await? as usize);
    if record.lock().sizes_of(id) != Some(sizes) {
        record.lock().violate(Property::Integrity, format!("nobody sent request {id} {sizes:?}"));
        return Err(io::ErrorKind::InvalidData.into());
    }
    receive(stream, id, sizes.0, record, None).await?;
    send(stream, id, sizes.1, |_| ()).await
}

/// One user's applications.
pub struct Applications {
    pub user: usize,
    pub client: Arc<Client>,
    pub record: SharedRecord,
    pub habit: Habit,
    pub bug: Option<Bug>,
}

impl Applications {
    /// Alternates between activity and silence, so that some faults strike idle paths.
    pub async fn run(self: Arc<Self>, seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut bulk = Vec::<tokio::task::JoinHandle<()>>::new();
        let mut next_habit = now();
        loop {
            self.record.lock().users[self.user].is_active = true;
            let rests_at = now() + seconds(rng, 45.0..240.0);
            while now() < rests_at {
                self.start(rng, 100..1000, 100..8000);
                if self.habit == Habit::Cancel {
                    self.start_and_cancel(rng);
                }
                bulk.retain(|transfer| !transfer.is_finished());
                while self.record.lock().stampedes > 0 && bulk.len() < 4 {
                    bulk.push(self.start(rng, 100..1000, 500_000..2_000_000));
                }
                if bulk.is_empty() && now() >= next_habit {
                    next_habit = now() + seconds(rng, 10.0..30.0);
                    let (count, up, down) = match self.habit {
                        Habit::Chat | Habit::Cancel => (0, 0..1, 0..1),
                        Habit::Browse => (rng.random_range(2..8), 100..2000, 2000..150_000),
                        Habit::Download => (1, 100..1000, 500_000..4_000_000),
                        Habit::Upload => (1, 200_000..1_500_000, 100..1000),
                    };
                    bulk.extend((0..count).map(|_| self.start(rng, up.clone(), down.clone())));
                }
                sleep(seconds(rng, REQUEST_GAP)).await;
            }
            self.record.lock().users[self.user].is_active = false;
            sleep(seconds(rng, 5.0..30.0)).await;
        }
    }

    fn start(
        self: &Arc<Self>,
        rng: &mut SmallRng,
        up: Range<usize>,
        down: Range<usize>,
    ) -> tokio::task::JoinHandle<()> {
        let sizes = (rng.random_range(up), rng.random_range(down));
        let site = format!("site{}.example", rng.random_range(0..SITES));
        let id = self.record.lock().begin_transfer(self.user, sizes);
        let this = self.clone();
        tokio::spawn(async move {
            let outcome = this.transfer(id, &site, sizes).await;
            this.record.lock().end_transfer(id, outcome.map_err(|error| error.to_string()));
        })
    }

    fn start_and_cancel(self: &Arc<Self>, rng: &mut SmallRng) {
        let sizes = (100, 4_000_000);
        let patience = seconds(rng, 0.3..2.0);
        let id = self.record.lock().begin_transfer(self.user, sizes);
        let this = self.clone();
        tokio::spawn(async move {
            match timeout(patience, this.transfer(id, "site0.example", sizes)).await {
                Ok(outcome) => {
                    this.record.lock().end_transfer(id, outcome.map_err(|error| error.to_string()))
                }
                Err(_) => this.record.lock().cancel_transfer(id),
            }
        });
    }

    /// It has no timeout of its own: ending a dead connection is the client's job.
    async fn transfer(&self, id: usize, site: &str, (up, down): (usize, usize)) -> io::Result<()> {
        let mut connection = self.client.connect(site, PORT).await.map_err(io::Error::other)?;
        self.record.lock().handle_connected(id, &connection.relays());
        let request = [id, up, down].map(|number| (number as u32).to_be_bytes());
        connection.write_all(request.as_flattened()).await?;
        let count = |bytes| self.record.lock().users[self.user].uploaded += bytes as u64;
        count(size_of_val(&request));
        send(&mut connection, id, up, count).await?;
        let silence_limit =
            (self.bug == Some(Bug::ClientIsImpatient)).then_some(Duration::from_secs(2));
        receive(&mut connection, id, down, &self.record, silence_limit).await?;
        if self.habit == Habit::Cancel {
            // Hanging up before the end is a cancellation too, and this user's are counted.
            connection.read_u8().await.ok();
        }
        Ok(())
    }
}

async fn send(
    to: &mut (impl AsyncWrite + Unpin),
    id: usize,
    size: usize,
    count: impl Fn(usize),
) -> io::Result<()> {
    let mut sent = 0;
    while sent < size {
        let written = to.write(content(id, sent, CHUNK.min(size - sent))).await?;
        count(written);
        sent += written;
    }
    to.flush().await
}

async fn receive(
    from: &mut (impl AsyncRead + Unpin),
    id: usize,
    size: usize,
    record: &SharedRecord,
    silence_limit: Option<Duration>,
) -> io::Result<()> {
    let mut buffer = vec![0; CHUNK.min(size)];
    let mut received = 0;
    while received < size {
        let read = from.read(&mut buffer[..CHUNK.min(size - received)]);
        let length = match silence_limit {
            Some(limit) => timeout(limit, read).await??,
            None => read.await?,
        };
        if length == 0 {
            let detail = format!("transfer {id} was cut short, and looked complete");
            record.lock().violate(Property::Integrity, detail);
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if buffer[..length] != *content(id, received, length) {
            let detail = format!("transfer {id} has wrong bytes after {received}");
            record.lock().violate(Property::Integrity, detail);
            return Err(io::ErrorKind::InvalidData.into());
        }
        record.lock().handle_delivery(id, length);
        received += length;
    }
    Ok(())
}

/// Up to [`CHUNK`] bytes of a transfer. The period is prime, so no slip of whole buffers is hidden.
fn content(id: usize, offset: usize, length: usize) -> &'static [u8] {
    const PERIOD: usize = 1_000_003;
    static BYTES: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let mut bytes = vec![0; PERIOD];
        SmallRng::seed_from_u64(0).fill_bytes(&mut bytes);
        bytes.extend_from_within(..CHUNK);
        bytes
    });
    &BYTES[(id * 7919 + offset) % PERIOD..][..length]
}

fn seconds(rng: &mut SmallRng, range: Range<f64>) -> Duration {
    Duration::from_secs_f64(rng.random_range(range))
}
