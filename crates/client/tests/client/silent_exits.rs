//! What becomes of a connection whose exit falls silent before its site has answered.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, Config, Hops};
use tollgate_testkit::loopback::{TcpListener, TcpStream, listen};
use tollgate_testkit::simulated;

use crate::proxies::socks;
use crate::world::{Member, World};

const HELLO: &[u8] = b"\x16\x03\x01\0\x04\x01\0\0\0";
const REQUEST: &[u8] = b"POST /pay";
const SECOND: Duration = Duration::from_secs(1);

async fn two_exits(optimistic: bool) -> (World, Client) {
    let world = World::new(&[true, true]).await;
    let client = world.client(Config { hops: Hops::One, optimistic, ..world.config() }, 2).await;
    (world, client)
}

/// An application's connection, and its site's once that has read what the application `said`.
async fn heard(client: &Client, listener: &TcpListener, said: &[u8]) -> (TcpStream, TcpStream) {
    let (_, application) = socks(client, listener.local_addr().unwrap().port(), said).await;
    (application, accept(listener, said).await)
}

async fn accept(listener: &TcpListener, expected: &[u8]) -> TcpStream {
    let mut site = listener.accept().await.unwrap().0;
    let mut read = vec![0; expected.len()];
    site.read_exact(&mut read).await.unwrap();
    assert_eq!(read, expected);
    site
}

fn exit_in_use(world: &World) -> &Member {
    world.relays.iter().find(|member| !member.conduct.targets.lock().is_empty()).unwrap()
}

#[simulated]
async fn a_connection_that_has_sent_only_a_hello_goes_to_another_exit() {
    for (early, optimistic) in [(HELLO, true), (HELLO, false), (b"", true)] {
        let (world, client) = two_exits(optimistic).await;
        let listener = listen();
        let (mut application, _first) = heard(&client, &listener, early).await;
        sleep(SECOND / 10).await;
        exit_in_use(&world).reachable.send_replace(false);
        // A browser may connect before it has anything to ask.
        application.write_all(&HELLO[early.len()..]).await.unwrap();
        let mut site = timeout(3 * SECOND, accept(&listener, HELLO)).await.unwrap();
        site.write_all(b"!").await.unwrap();
        assert_eq!(application.read_u8().await.unwrap(), b'!');
        application.write_all(b"?").await.unwrap();
        assert_eq!(site.read_u8().await.unwrap(), b'?');
    }
}

#[simulated]
async fn a_listener_misses_nothing_that_its_site_says_while_its_exit_is_silent() {
    for optimistic in [true, false] {
        let (world, client) = two_exits(optimistic).await;
        let listener = listen();
        let (mut application, mut site) = heard(&client, &listener, b"").await;
        sleep(SECOND / 10).await;
        let wire = &exit_in_use(&world).wire;
        *wire.hiccup.lock() = 8 * SECOND;
        wire.is_deaf.send_replace(true);
        site.write_all(b"!").await.unwrap();
        timeout(7 * SECOND, listener.accept()).await.map(drop).expect_err("it was moved");
        wire.is_deaf.send_replace(false);
        assert_eq!(application.read_u8().await.unwrap(), b'!');
    }
}

#[simulated]
async fn a_request_or_early_data_or_an_answered_hello_is_never_sent_twice() {
    let early_data = [HELLO, b"\x17\x03\x03\0\x01x"].concat();
    for (said, answer) in [(REQUEST, &b""[..]), (&early_data, b""), (HELLO, b"\x16")] {
        let (world, client) = two_exits(true).await;
        let listener = listen();
        let (mut application, mut site) = heard(&client, &listener, said).await;
        site.write_all(answer).await.unwrap();
        sleep(SECOND / 10).await;
        exit_in_use(&world).reachable.send_replace(false);
        timeout(120 * SECOND, application.read_to_end(&mut Vec::new())).await.unwrap().unwrap_err();
        timeout(SECOND, listener.accept()).await.map(drop).expect_err("it was sent again");
    }
}

#[simulated]
async fn a_quiet_clients_request_is_not_lost_to_an_exit_that_fell_silent_meanwhile() {
    for said in [HELLO, REQUEST] {
        let (world, client) = two_exits(true).await;
        let listener = listen();
        drop(heard(&client, &listener, said).await);
        sleep(3 * SECOND).await;
        exit_in_use(&world).reachable.send_replace(false);
        sleep(2 * SECOND).await;
        timeout(SECOND * 3 / 2, heard(&client, &listener, said)).await.unwrap();
    }
}
