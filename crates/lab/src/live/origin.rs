//! The destinations that users visit, and the transfers by which both ends check every byte.
//!
//! A transfer begins with a [`Transfer`], whose seed fixes the bytes that follow each way. The user
//! sends its part, the origin answers with its own, and a stream can carry any number of transfers.
//! Each end credits only bytes that were right, to the relays that the user says it is paying.

use std::io::{Error, ErrorKind, Result};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tokio::io::{
    AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader,
};
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep, sleep_until};

use super::address::Owner;
use crate::population::Origin;
use crate::rng_seed::Prng;

const PORT: u16 = 443;
const CHUNK: usize = 16 << 10;
const MAGIC: u32 = u32::from_be_bytes(*b"lab1");
const NOBODY: u32 = u32::MAX;
/// A wait for a user's bytes that is worth a line in the log.
const LONG_SILENCE: Duration = Duration::from_secs(3);

/// One request and its answer.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    /// Fixes the payload.
    pub seed: u64,
    /// Bytes from the user, after this header.
    pub up: u32,
    /// Bytes to the user.
    pub down: u32,
    /// Who is asking, and through whom. A cheating user leaves it out, and nobody is credited.
    pub route: Option<Route>,
}

/// An honest user's way to an origin, by places in the population.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// Who is asking.
    pub user: u32,
    /// The relay that it reaches directly.
    pub entry: u32,
    /// The relay after that, if there is one.
    pub exit: Option<u32>,
}

/// Is told of bytes that an origin has checked.
pub type Credit = Arc<dyn Fn(Route, usize) + Send + Sync>;

#[derive(Debug, thiserror::Error)]
#[error("the bytes are not those that were sent")]
struct WrongBytes;

/// Whether a transfer failed because its bytes had been changed on the way.
pub fn is_wrong_bytes(error: &Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<WrongBytes>())
}

/// One of the origins.
pub fn address(which: u8) -> SocketAddr {
    (Owner::Origin(which.clamp(1, 254)).address(), PORT).into()
}

/// The origins that a prober's operator would choose to fetch from: those that are faster than its own
/// link, or failing any, the fastest.
pub fn fast(origins: &[Origin], link_mbps: f64) -> Vec<SocketAddr> {
    let enough = origins.iter().map(|origin| origin.mbps).fold(0.0, f64::max).min(link_mbps);
    let fast = origins.iter().zip(1..=u8::MAX).filter(|(origin, _)| origin.mbps >= enough);
    fast.map(|(_, which)| address(which)).collect()
}

/// Serves every origin, for as long as the runtime lasts.
pub fn serve(origins: Vec<Origin>, credit: Credit) -> Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    // The kernel would buffer megabytes for each of thousands of streams.
    socket.set_send_buffer_size(128 << 10)?;
    socket.bind((Ipv4Addr::UNSPECIFIED, PORT).into())?;
    let listener = socket.listen(4096)?;
    tokio::spawn(async move {
        loop {
            if let Ok((stream, _)) = listener.accept().await
                && let Ok(SocketAddr::V4(here)) = stream.local_addr()
                && let Some(Owner::Origin(which)) = Owner::of(*here.ip())
                && let Some(&origin) = origins.get(usize::from(which).wrapping_sub(1))
            {
                tokio::spawn(answer(stream, origin, credit.clone()));
            }
        }
    });
    Ok(())
}

impl Transfer {
    const HEADER: usize = 32;

    /// Plays the user's part, telling `checked` of bytes as they arrive and prove right.
    pub async fn ask<S>(self, stream: &mut S, checked: impl FnMut(usize)) -> Result<()>
    where
        S: AsyncBufRead + AsyncWrite + Unpin,
    {
        send(stream, &self.header(), self.seed, self.up).await?;
        receive(stream, !self.seed, self.down, checked).await
    }

    /// What asks the origin for it.
    pub fn header(self) -> Vec<u8> {
        let route = self.route.map(|route| [route.user, route.entry, route.exit.unwrap_or(NOBODY)]);
        let words = [MAGIC, self.up, self.down].into_iter().chain(route.unwrap_or([NOBODY; 3]));
        words.flat_map(u32::to_be_bytes).chain(self.seed.to_be_bytes()).collect()
    }

    async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Self> {
        let mut header = [0; Self::HEADER];
        stream.read_exact(&mut header).await?;
        let word = |place: usize| u32::from_be_bytes(header.as_chunks().0[place]);
        if word(0) != MAGIC {
            return Err(ErrorKind::InvalidData.into());
        }
        let somebody = |place| Some(word(place)).filter(|&word| word != NOBODY);
        let route = somebody(3).map(|user| Route { user, entry: word(4), exit: somebody(5) });
        Ok(Self {
            seed: u64::from_be_bytes(header.as_chunks().0[3]),
            up: word(1),
            down: word(2),
            route,
        })
    }
}

impl std::fmt::Display for Transfer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { seed, up, down, route } = self;
        write!(f, "transfer {seed:016x} ({up} up, {down} down")?;
        let relays = route.iter().flat_map(|route| [Some(route.entry), route.exit]).flatten();
        relays.into_iter().try_for_each(|relay| write!(f, ", by relay {relay}"))?;
        write!(f, ")")
    }
}

async fn answer<S>(stream: S, origin: Origin, credit: Credit) -> Result<()>
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    let mut stream = BufReader::with_capacity(CHUNK, stream);
    let mut heard = Instant::now();
    loop {
        let transfer = Transfer::read(&mut stream).await?;
        let mut checked = |bytes| {
            let silence = std::mem::replace(&mut heard, Instant::now()).elapsed();
            if let Some(route) = transfer.route {
                credit(route, bytes);
                if silence >= LONG_SILENCE {
                    tracing::info!(target: "cut_offs", "an origin waited {silence:.1?} for more of {transfer}");
                }
            }
        };
        checked(Transfer::HEADER);
        receive(&mut stream, transfer.seed, transfer.up, checked).await?;
        if origin.wait_ms > 0.0 {
            sleep(Duration::from_secs_f64(origin.wait_ms / 1e3)).await;
        }
        let mut lump_began = Instant::now();
        let mut lump = 0.0;
        for chunk in payload(!transfer.seed, transfer.down) {
            if lump >= origin.lump_bytes && origin.mbps.is_finite() {
                let due = lump_began + Duration::from_secs_f64(lump * 8e-6 / origin.mbps);
                lump_began = due.max(Instant::now());
                lump = 0.0;
                sleep_until(due).await;
            }
            stream.write_all(&chunk).await?;
            lump += chunk.len() as f64;
        }
        stream.flush().await?;
    }
}

/// The chunks of a payload, which no relay could compress or make up.
fn payload(seed: u64, length: u32) -> impl Iterator<Item = Vec<u8>> {
    let mut bytes = Prng::seed_from_u64(seed);
    (0..length as usize).step_by(CHUNK).map(move |start| {
        let mut chunk = vec![0; CHUNK.min(length as usize - start)];
        bytes.fill_bytes(&mut chunk);
        chunk
    })
}

async fn send<S>(stream: &mut S, header: &[u8], seed: u64, length: u32) -> Result<()>
where
    S: AsyncWrite + Unpin,
{
    let mut chunks = payload(seed, length);
    stream.write_all(&[header, &chunks.next().unwrap_or_default()].concat()).await?;
    for chunk in chunks {
        stream.write_all(&chunk).await?;
    }
    stream.flush().await
}

/// Only what has proved right is consumed, and so paid for by whoever reads a tunnel directly.
async fn receive<S>(
    stream: &mut S,
    seed: u64,
    length: u32,
    mut checked: impl FnMut(usize),
) -> Result<()>
where
    S: AsyncBufRead + Unpin,
{
    for chunk in payload(seed, length) {
        let mut expected = &chunk[..];
        while !expected.is_empty() {
            let arrived = stream.fill_buf().await?;
            let count = arrived.len().min(expected.len());
            if count == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            expected =
                expected.strip_prefix(&arrived[..count]).ok_or_else(|| Error::other(WrongBytes))?;
            stream.consume(count);
            checked(count);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    const ROUTE: Route = Route { user: 1, entry: 2, exit: Some(3) };
    const TRANSFER: Transfer = Transfer { seed: 9, up: 20_001, down: 50_003, route: Some(ROUTE) };

    #[tokio::test]
    async fn both_ends_credit_every_byte_of_transfers_on_one_stream() {
        let (user, origin) = tokio::io::duplex(999);
        let up = Arc::new(AtomicUsize::new(0));
        let counted = up.clone();
        let credit =
            move |route, bytes| _ = counted.fetch_add(bytes * usize::from(route == ROUTE), Relaxed);
        let slow = Origin { mbps: 4.0, lump_bytes: 20e3, wait_ms: 30.0 };
        let began = Instant::now();
        tokio::spawn(answer(origin, slow, Arc::new(credit)));
        let mut user = BufReader::new(user);
        let mut down = 0;
        for _ in 0..2 {
            TRANSFER.ask(&mut user, |bytes| down += bytes).await.unwrap();
        }
        assert_eq!((up.load(Relaxed), down), (2 * (20_001 + Transfer::HEADER), 2 * 50_003));
        assert!(began.elapsed() >= 2 * Duration::from_millis(30 + 65), "it thinks and pauses");
    }

    #[tokio::test]
    async fn padding_is_noticed_and_never_credited() {
        let (user, mut relay) = tokio::io::duplex(1 << 20);
        relay.write_all(&[0; 50_003]).await.unwrap();
        let error = TRANSFER
            .ask(&mut BufReader::new(user), |_| panic!("junk was credited"))
            .await
            .unwrap_err();
        assert!(is_wrong_bytes(&error));
    }
}
