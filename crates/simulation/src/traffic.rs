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
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tollgate_client::Client;
use tollgate_runtime::net::{TcpListener, TcpStream};
use tollgate_testkit::libc_overrides::now;
use tollgate_transport::{Target, Transport};

use crate::bugs::Bug;
use crate::check::{Property, SharedRecord};
use crate::plan::Habit;
use crate::proxies;

pub const PORT: u16 = 443;
const SITES: u32 = 6;
const CHUNK: usize = 16 << 10;
/// An upload of this size ends with a shutdown, which its site waits for.
const HALF_CLOSED_UPLOAD: usize = 100_000;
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
    let pause = record.lock().handle_request(id);
    if !pause.is_zero() {
        sleep(pause).await;
    }
    receive(stream, id, sizes.0, record, None).await?;
    if sizes.0 >= HALF_CLOSED_UPLOAD {
        expect_end(stream, id, record).await?;
    }
    send(stream, id, sizes.1, |bytes| record.lock().handle_written(id, 0, bytes)).await
}

/// One user's applications.
pub struct Applications {
    pub user: usize,
    pub client: Arc<Client>,
    pub record: SharedRecord,
    pub habits: Vec<Habit>,
    pub bug: Option<Bug>,
}

impl Applications {
    /// Alternates between activity and silence, so that some faults strike idle paths.
    pub async fn run(self: Arc<Self>, seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        // For each habit, its open transfers and when it may begin more. A stampede displaces the first.
        let mut bulk: Vec<(Vec<JoinHandle<()>>, _)> =
            self.habits.iter().map(|_| (Vec::new(), now())).collect();
        loop {
            self.record.lock().users[self.user].is_active = true;
            let rests_at = now() + seconds(rng, 45.0..240.0);
            while now() < rests_at {
                self.start(Request::new(rng, 100..1000, 100..8000));
                if self.habits.contains(&Habit::Cancel) {
                    let sizes = (100, 4_000_000);
                    let patience = seconds(rng, 0.3..2.0);
                    self.start(Request { site: 0, sizes, pause: Duration::ZERO, patience });
                }
                for (open, _) in &mut bulk {
                    open.retain(|transfer| !transfer.is_finished());
                }
                while self.record.lock().stampedes > 0 && bulk[0].0.len() < 4 {
                    bulk[0].0.push(self.start(Request::new(rng, 100..1000, 500_000..2_000_000)));
                }
                for (&habit, (open, next)) in self.habits.iter().zip(&mut bulk) {
                    if open.is_empty() && now() >= *next {
                        *next = now() + seconds(rng, 10.0..30.0);
                        let requests = Self::habitual_transfers(habit, rng);
                        open.extend(requests.into_iter().map(|request| self.start(request)));
                    }
                }
                sleep(seconds(rng, REQUEST_GAP)).await;
            }
            self.record.lock().users[self.user].is_active = false;
            sleep(seconds(rng, 5.0..30.0)).await;
        }
    }

    /// What a habit has it begin, when the last such transfers have ended.
    fn habitual_transfers(habit: Habit, rng: &mut SmallRng) -> Vec<Request> {
        let (count, up, down) = match habit {
            Habit::Chat | Habit::Cancel => (0, 0..1, 0..1),
            Habit::Browse => (rng.random_range(2..8), 100..2000, 2000..150_000),
            Habit::Crowd => (rng.random_range(25..60), 100..1000, 100..8000),
            Habit::Upload => (1, 200_000..1_500_000, 100..1000),
            Habit::GiveUp if rng.random_ratio(1, 3) => (1, 200_000..1_500_000, 100..1000),
            Habit::Download | Habit::GiveUp => (1, 100..1000, 500_000..4_000_000),
            Habit::UploadToDeafSites => (rng.random_range(2..6), 400_000..1_500_000, 100..1000),
        };
        let request = |_| {
            let mut request = Request::new(rng, up.clone(), down.clone());
            if habit == Habit::UploadToDeafSites {
                request.pause = seconds(rng, 10.0..60.0);
            } else if habit == Habit::GiveUp {
                request.patience = seconds(rng, 0.5..10.0);
            }
            request
        };
        (0..count).map(request).collect()
    }

    fn start(self: &Arc<Self>, request: Request) -> JoinHandle<()> {
        let Request { site, sizes, pause, patience } = request;
        let id = self.record.lock().begin_transfer(self.user, sizes, pause);
        let this = self.clone();
        tokio::spawn(async move {
            let site = format!("site{site}.example");
            match timeout(patience, this.transfer(id, &site, sizes)).await {
                Ok(outcome) => {
                    this.record.lock().end_transfer(id, outcome.map_err(|error| error.to_string()))
                }
                Err(_) => this.record.lock().cancel_transfer(id),
            }
        })
    }

    async fn connect(&self, id: usize, site: &str) -> io::Result<Box<dyn Transport>> {
        let addresses = self.client.addresses();
        let Some((socks, http)) = addresses.socks.zip(addresses.http) else {
            let connection = self.client.connect(site, PORT).await.map_err(io::Error::other)?;
            self.record.lock().handle_connected(id, &connection.relays());
            return Ok(Box::new(connection));
        };
        let host = format!("{id}.{site}");
        Ok(Box::new(match id % 2 {
            0 => proxies::socks(socks, &host, PORT).await?,
            _ => proxies::http(http, &host, PORT).await?,
        }))
    }

    /// It has no timeout of its own: ending a dead connection is the client's job.
    async fn transfer(&self, id: usize, site: &str, (up, down): (usize, usize)) -> io::Result<()> {
        let mut connection = self.connect(id, site).await?;
        let request = [id, up, down].map(|number| (number as u32).to_be_bytes());
        connection.write_all(request.as_flattened()).await?;
        let count = |bytes| self.record.lock().handle_written(id, bytes, 0);
        count(size_of_val(&request));
        send(&mut connection, id, up, count).await?;
        if up >= HALF_CLOSED_UPLOAD {
            connection.shutdown().await?;
        }
        let silence_limit =
            (self.bug == Some(Bug::ClientIsImpatient)).then_some(Duration::from_secs(2));
        receive(&mut connection, id, down, &self.record, silence_limit).await?;
        // Hanging up before the end would be a cancellation too, and those are counted.
        expect_end(&mut connection, id, &self.record).await.ok();
        Ok(())
    }
}

/// A proxy does not tell an application its relays, so there the host's name begins with the transfer's number.
pub fn transfer_to(target: &Target) -> Option<usize> {
    let Target::Host { host, .. } = target else { return None };
    host.split('.').next()?.parse().ok()
}

/// A transfer that is about to begin.
struct Request {
    site: u32,
    /// Up and down.
    sizes: (usize, usize),
    /// For how long the site does not read the upload.
    pause: Duration,
    /// When the application hangs up.
    patience: Duration,
}

impl Request {
    fn new(rng: &mut SmallRng, up: Range<usize>, down: Range<usize>) -> Self {
        let sizes = (rng.random_range(up), rng.random_range(down));
        let site = rng.random_range(0..SITES);
        Self { site, sizes, pause: Duration::ZERO, patience: Duration::MAX }
    }
}

async fn expect_end(
    from: &mut (impl AsyncRead + Unpin),
    id: usize,
    record: &SharedRecord,
) -> io::Result<()> {
    if from.read(&mut [0]).await? > 0 {
        record.lock().violate(Property::Integrity, format!("transfer {id} goes on past its end"));
    }
    Ok(())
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
