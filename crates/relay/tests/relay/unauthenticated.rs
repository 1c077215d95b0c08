//! What a censor who connects can see.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tollgate_protocol::{BridgeSecret, Contact};
use tollgate_transport::{Tunnel, TunnelError, TunnelOptions, tls};

use crate::world::*;

#[tokio::test]
async fn without_the_knock_there_is_only_a_web_site() {
    let world = World::new().await;
    let relay = world.relay().await;
    let contact = relay.contact();
    let stream = TcpStream::connect(contact.address).await.unwrap();
    let (stream, _) = tls::connect(stream, contact.pin).await.unwrap();
    let (mut requests, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    for (method, target, status) in [
        ("GET", "https://a/", 200),
        ("POST", "https://a/v3/session", 404),
        ("POST", "https://a/anything", 404),
        ("CONNECT", "example.org:443", 405),
    ] {
        let request = http::Request::builder().method(method).uri(target).body(()).unwrap();
        let response = requests.send_request(request, true).unwrap().0.await.unwrap();
        assert_eq!(response.status(), status);
        assert_eq!(response.headers()["content-type"], "text/html");
    }

    let guess = Contact { bridge_secret: BridgeSecret([1; 16]), ..relay.contact() };
    let refused = Tunnel::connect(&guess, &TunnelOptions::default()).await;
    assert!(matches!(refused, Err(TunnelError::Handshake(_))));
}

#[tokio::test]
async fn a_recorded_session_shows_no_name_and_replaying_it_gets_no_service() {
    let world = World::new().await;
    let relay = world.relay().await;
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = relay.contact().address;
    let tapped = Contact { address: tap.local_addr().unwrap(), ..relay.contact() };
    let recording = tokio::spawn(async move {
        let user = tap.accept().await.unwrap().0;
        let far = TcpStream::connect(address).await.unwrap();
        let (mut from_user, mut to_user) = user.into_split();
        let (mut from_far, mut to_far) = far.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_far, &mut to_user).await });
        let mut recording = Vec::new();
        let mut seen = 0;
        while from_user.read_buf(&mut recording).await.is_ok_and(|bytes| bytes > 0) {
            to_far.write_all(&recording[seen..]).await.unwrap();
            seen = recording.len();
        }
        recording
    });
    let tunnel = Tunnel::connect(&tapped, &TunnelOptions::default()).await.unwrap();
    tunnel.attach(world.network(), world.channel(relay.id(), 3 * MB)).await.unwrap();
    let moved = world.download(&tunnel, 10_000).await;
    tunnel.close().await;
    let recording = recording.await.unwrap();
    assert!(!String::from_utf8_lossy(&recording).to_lowercase().contains("tollgate"));

    let mut replay = TcpStream::connect(address).await.unwrap();
    replay.write_all(&recording).await.unwrap();
    let _ = replay.read_to_end(&mut Vec::new()).await;
    assert_eq!(relay.overview().statement.carried_bytes.0, moved);
}

#[tokio::test]
async fn an_http_1_client_gets_the_operators_own_page() {
    let world = World::new().await;
    let page = world.folder.path().join("home.html");
    std::fs::write(&page, "<h1>Our allotment</h1>").unwrap();
    let relay = world.relay_with(0, |config| config.decoy_page = Some(page)).await;
    let mut curl = tokio::process::Command::new("curl");
    curl.args(["--silent", "--insecure", "--http1.1", "--noproxy", "*"]);
    let fetched = curl.arg(format!("https://{}/", relay.contact().address)).output().await.unwrap();
    assert_eq!(fetched.stdout, b"<h1>Our allotment</h1>");
}
