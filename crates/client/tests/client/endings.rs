//! How connections end. Seeded conversations are held directly, and then by each way through the client.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, Config};
use tollgate_testkit::loopback::{TcpListener, TcpStream, connect, listen};
use tollgate_testkit::simulated;

use crate::proxies::{read_head, socks};
use crate::world::{World, content, signed};

/// It only tells a hang from a slow machine.
const HANG: Duration = Duration::from_secs(150);
const SECOND: Duration = Duration::from_secs(1);

/// One peer sends and then ends the connection, and the other reads.
#[derive(Clone, Copy, Debug)]
struct Conversation {
    is_upload: bool,
    size: usize,
    piece: usize,
    ending: Ending,
    /// The reader says this much first.
    greeting: usize,
    /// The reader sends a byte after each read, as HTTP/2 and SSH do.
    chatters: bool,
    first_pause: Duration,
    pause: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    /// It shuts down, and reads to the end.
    HalfClose,
    /// It shuts down, and closes once all is acknowledged. It has read nothing.
    Close,
    /// It resets once all is acknowledged.
    Reset,
    /// It resets at once.
    Cut,
}

impl Conversation {
    fn new(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        let size = [30, 5000, 200_000, 900_000][random.random_range(0..4)];
        Self {
            is_upload: seed.is_multiple_of(2),
            ending: [Ending::HalfClose, Ending::Close, Ending::Reset, Ending::Cut]
                [seed as usize / 2 % 4],
            size: random.random_range(size / 2..size),
            piece: size / random.random_range(1..20),
            greeting: [0, 20, 20_000][random.random_range(0..3)],
            chatters: random.random(),
            first_pause: Duration::from_millis([0, 100, 1500][random.random_range(0..3)]),
            pause: Duration::from_millis([0, 5, 20][random.random_range(0..3)]),
        }
    }

    /// Returns what is wrong, if anything.
    async fn hold(self, application: TcpStream, site: TcpStream) -> Option<String> {
        let (sender, reader) =
            if self.is_upload { (application, site) } else { (site, application) };
        let sent = content(self.size as u64);
        let both = async { tokio::join!(self.send(sender, &sent), self.read(reader)) };
        let Ok((heard, (arrived, said, is_told))) = timeout(HANG, both).await else {
            return Some(format!("{self:?} hangs"));
        };
        let is_right = match self.ending {
            Ending::HalfClose => arrived == sent && !is_told && heard.as_ref().ok() == Some(&said),
            Ending::Close => arrived == sent,
            Ending::Reset => arrived == sent && is_told,
            Ending::Cut => sent.starts_with(&arrived) && is_told,
        };
        let arrived = arrived.len();
        (!is_right)
            .then(|| format!("{self:?}: {arrived} arrived, told: {is_told}, {heard:?} of {said}"))
    }

    /// Returns how much it has read.
    async fn send(self, mut stream: TcpStream, bytes: &[u8]) -> io::Result<usize> {
        stream.reset_unless_shut_down()?;
        for piece in bytes.chunks(self.piece) {
            sleep(Duration::from_millis(1)).await;
            stream.write_all(piece).await?;
        }
        if matches!(self.ending, Ending::HalfClose | Ending::Close) {
            stream.shutdown().await?;
        }
        match self.ending {
            Ending::HalfClose => stream.read_to_end(&mut Vec::new()).await,
            Ending::Close | Ending::Reset => stream.flush().await.map(|()| 0),
            Ending::Cut => Ok(0),
        }
    }

    /// Returns what has arrived, how much it has said, and whether any call has failed.
    async fn read(self, mut stream: TcpStream) -> (Vec<u8>, usize, bool) {
        let mut arrived = Vec::new();
        let mut said = self.greeting;
        let mut is_told = stream.write_all(&vec![0; said]).await.is_err();
        sleep(self.first_pause).await;
        loop {
            match (&mut stream).take(16 << 10).read_buf(&mut arrived).await {
                Ok(0) => return (arrived, said, is_told),
                Ok(_) => sleep(self.pause).await,
                Err(_) => return (arrived, said, true),
            }
            if self.chatters {
                is_told |= stream.write_u8(0).await.is_err();
                said += 1;
            }
        }
    }
}

/// Holds each conversation on a connection that `open` makes to a port of this machine.
pub async fn compare(way: &str, open: impl AsyncFn(u16) -> TcpStream) {
    let hold = async |seed| {
        let listener = TcpListener::bind(([0, 0, 0, 0], 0).into()).unwrap();
        let application = open(listener.local_addr().unwrap().port()).await;
        Conversation::new(seed).hold(application, listener.accept().await.unwrap().0).await
    };
    let faults = Vec::from_iter(join_all((0..48).map(hold)).await.into_iter().flatten());
    assert!(faults.is_empty(), "{way}: {faults:#?}");
}

async fn compare_proxies(client: &Client) {
    compare("SOCKS", async |port| socks(client, port, b"").await.1).await;
    compare("CONNECT", async |port| {
        let mut stream = connect(client.addresses().http.unwrap()).await.unwrap();
        let request = format!("CONNECT localhost:{port} HTTP/1.1\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        read_head(&mut stream).await;
        stream
    })
    .await;
}

pub async fn client(world: &World, is_bypassed: bool) -> Client {
    let bypass = Vec::from_iter(is_bypassed.then(|| "localhost".parse().unwrap()));
    world.client(Config { bypass, ..world.config() }, 1).await
}

/// An application's socket, and its site's.
pub async fn pair(client: &Client) -> (TcpStream, TcpStream) {
    let listener = listen();
    let (_, application) = socks(client, listener.local_addr().unwrap().port(), b"").await;
    (application, listener.accept().await.unwrap().0)
}

#[simulated(and_real)]
async fn a_direct_connection_does_all_that_is_asked_of_the_others() {
    compare("direct", async |port| connect(([127, 0, 0, 1], port).into()).await.unwrap()).await;
}

#[simulated(and_real)]
async fn connections_through_an_exit_end_as_direct_ones_do() {
    let world = World::new(&[true]).await;
    compare_proxies(&client(&world, false).await).await;
}

#[simulated(and_real)]
async fn bypassed_connections_end_as_direct_ones_do() {
    let world = World::new(&[true]).await;
    compare_proxies(&client(&world, true).await).await;
}

/// Its writes fail as those of a socket that has timed out, whose reads then end as if all were well.
struct TimedOut;

impl AsyncWrite for TimedOut {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, _: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[simulated]
async fn an_error_that_a_write_has_taken_is_given_in_place_of_the_end() {
    let world = World::new(&[true]).await;
    let client = client(&world, false).await;
    let listener = listen();
    let port = listener.local_addr().unwrap().port();
    let connection = client.connect("localhost", port).await.unwrap();
    let mut site = listener.accept().await.unwrap().0;
    let (mut application, socket) = tokio::io::duplex(100);
    tokio::spawn(connection.carry(tokio::io::join(socket, TimedOut)));
    site.write_all(b"greeting").await.unwrap();
    sleep(SECOND).await;
    application.write_all(b"part").await.unwrap();
    drop(application);
    let mut arrived = Vec::new();
    site.read_to_end(&mut arrived).await.unwrap_err();
    assert_eq!(arrived, b"part");
}

#[simulated]
async fn a_message_arrives_though_its_application_resets_before_the_exit_has_connected() {
    let world = World::new(&[true]).await;
    let client = client(&world, false).await;
    let listener = listen();
    *world.relays[0].wire.hiccup.lock() = SECOND;
    let (_, mut application) = socks(&client, listener.local_addr().unwrap().port(), b"").await;
    application.reset_unless_shut_down().unwrap();
    application.write_all(&content(40_000)).await.unwrap();
    application.flush().await.unwrap();
    drop(application);
    let mut arrived = Vec::new();
    listener.accept().await.unwrap().0.read_to_end(&mut arrived).await.unwrap_err();
    assert!(arrived == content(40_000), "{} bytes", arrived.len());
}

#[simulated]
async fn a_site_that_answers_before_it_reads_gets_a_closed_upload_and_its_answer_is_not_paid_for() {
    for is_bypassed in [false, true] {
        let world = World::new(&[true]).await;
        let client = client(&world, is_bypassed).await;
        let (mut application, mut site) = pair(&client).await;
        let upload = content(700_000);
        application.reset_unless_shut_down().unwrap();
        application.write_all(&upload).await.unwrap();
        application.flush().await.unwrap();
        drop(application);
        sleep(SECOND).await;
        timeout(HANG, site.write_all(&[0; 900_000])).await.expect("the site is blocked").unwrap();
        let mut arrived = Vec::new();
        site.read_to_end(&mut arrived).await.unwrap_err();
        assert!(arrived == upload, "{} bytes, bypassed: {is_bypassed}", arrived.len());
        client.stop().await.unwrap();
        assert_eq!(signed(&client, None), if is_bypassed { 0 } else { 700_000 });
        assert_eq!(client.status().cut_uploads, 0);
    }
}

#[simulated]
async fn a_reader_that_pauses_for_minutes_gets_the_last_of_a_reset_answer() {
    for is_bypassed in [false, true] {
        let world = World::new(&[true]).await;
        let client = client(&world, is_bypassed).await;
        let (mut application, mut site) = pair(&client).await;
        site.reset_unless_shut_down().unwrap();
        site.write_all(&content(200_000)).await.unwrap();
        site.flush().await.unwrap();
        drop(site);
        sleep(SECOND).await;
        application.write_all(b"ping").await.unwrap();
        sleep(600 * SECOND).await;
        let mut arrived = Vec::new();
        application.read_to_end(&mut arrived).await.unwrap_err();
        assert_eq!(arrived.len(), 200_000, "bypassed: {is_bypassed}");
    }
}

#[simulated]
async fn a_hello_that_fills_its_record_reaches_its_site() {
    let world = World::new(&[true]).await;
    let client = client(&world, false).await;
    let (mut application, mut site) = pair(&client).await;
    let hello = [&b"\x16\x03\x01\x40\0\x01\0\x50\0"[..], &[0; (16 << 10) - 4]].concat();
    // The pause lets the proxy stop at exactly 16 KiB.
    for piece in hello.chunks(16 << 10) {
        application.write_all(piece).await.unwrap();
        sleep(SECOND / 10).await;
    }
    timeout(10 * SECOND, site.read_exact(&mut hello.clone())).await.expect("it hangs").unwrap();
}

#[simulated]
async fn a_sites_goodbyes_after_a_clean_close_are_not_held_against_the_exit() {
    let world = World::new(&[true, true]).await;
    let client = world.client(world.config(), 2).await;
    for _ in 0..12 {
        let (mut application, mut site) = pair(&client).await;
        site.write_all(b"page").await.unwrap();
        application.read_exact(&mut [0; 4]).await.unwrap();
        drop(application);
        assert_eq!(site.read(&mut [0]).await.unwrap(), 0);
        for _ in 0..3 {
            site.write_all(b"goodbye").await.ok();
            sleep(SECOND / 10).await;
        }
        world.assert_nobody_is_blamed(&client);
    }
}

#[simulated]
async fn closed_connections_to_a_bypassed_site_that_never_closes_give_way() {
    let world = World::new(&[true]).await;
    let client = client(&world, true).await;
    let (mut idle, mut idle_site) = pair(&client).await;
    let mut sites = Vec::new();
    for _ in 0..4200 {
        sites.push(timeout(30 * SECOND, pair(&client)).await.expect("the proxy is full").1);
    }
    idle_site.write_u8(1).await.unwrap();
    idle.read_u8().await.unwrap();
    assert_eq!(client.status().cut_uploads, 0);
}

/// Open: see `journal/bugs/bug-connectors-7-paused-downloads-starve-the-rest.md`.
#[simulated]
#[should_panic(expected = "it crawls")]
async fn three_hundred_paused_downloads_do_not_slow_another_tenfold() {
    let world = World::new(&[true]).await;
    let client = client(&world, false).await;
    let download = async || {
        let began = tokio::time::Instant::now();
        timeout(HANG, world.fetch(&client, 1_000_000)).await.expect("it crawls").unwrap();
        began.elapsed()
    };
    let alone = download().await;
    let mut paused = Vec::new();
    for _ in 0..300 {
        let (application, mut site) = pair(&client).await;
        tokio::spawn(async move { tokio::io::copy(&mut tokio::io::repeat(0), &mut site).await });
        paused.push(application);
    }
    sleep(10 * SECOND).await;
    assert!(download().await < 10 * alone, "it crawls");
}
