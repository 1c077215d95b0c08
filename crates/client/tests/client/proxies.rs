//! The two proxies, spoken to as applications speak to them.

use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tollgate_client::{Client, Config, Hops};
use tollgate_testkit::loopback::{TcpStream, connect, listen};
use tollgate_testkit::simulated;
use tollgate_wallet::Invitation;

use crate::world::{Act, World, content, signed, until};

/// Sends the greeting, the request and `early` in one piece, and returns the reply's code.
pub async fn socks(client: &Client, port: u16, early: &[u8]) -> (u8, TcpStream) {
    let mut stream = connect(client.addresses().socks.unwrap()).await.unwrap();
    let request = [b"\x05\x01\x00\x05\x01\x00\x03\x09localhost", &port.to_be_bytes()[..], early];
    stream.write_all(&request.concat()).await.unwrap();
    let mut replies = [0; 12];
    stream.read_exact(&mut replies).await.unwrap();
    (replies[3], stream)
}

pub async fn exchange(address: Option<SocketAddr>, request: &[u8]) -> Vec<u8> {
    let mut stream = connect(address.unwrap()).await.unwrap();
    let mut answer = Vec::new();
    stream.write_all(request).await.unwrap();
    stream.read_to_end(&mut answer).await.unwrap();
    answer
}

pub async fn get(address: Option<SocketAddr>, what: &str) -> String {
    let request = format!("GET {what} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    String::from_utf8(exchange(address, request.as_bytes()).await).unwrap()
}

#[simulated(and_real)]
async fn both_proxies_carry_bytes_sent_before_their_answer_and_only_payload_is_paid_for() {
    for optimistic in [true, false] {
        let world = World::new(&[true]).await;
        let client = world.client(Config { optimistic, ..world.config() }, 1).await;
        let size = 3_000_000u64;
        let port = world.origin.port();
        let mut answer = Vec::new();
        let (code, mut stream) = socks(&client, port, &size.to_be_bytes()).await;
        stream.shutdown().await.unwrap();
        stream.read_to_end(&mut answer).await.unwrap();
        assert!(code == 0 && answer == content(size));

        let request = format!("CONNECT localhost:{port} HTTP/1.1\r\n\r\n");
        let answer =
            exchange(client.addresses().http, &[request.as_bytes(), &size.to_be_bytes()].concat())
                .await;
        assert!(answer.strip_prefix(b"HTTP/1.1 200 OK\r\n\r\n") == Some(&content(size)));

        for destination in [&b"\x7f\0\0\x01user\0"[..], b"\0\0\0\x01\0localhost\0"] {
            let socks4 = [&[4, 1], &port.to_be_bytes(), destination, &size.to_be_bytes()].concat();
            let answer = exchange(client.addresses().socks, &socks4).await;
            assert!(answer.strip_prefix(&[0, 90, 0, 0, 0, 0, 0, 0]) == Some(&content(size)));
        }
        client.stop().await.unwrap();
        assert_eq!(signed(&client, None), 4 * (size + 8));
    }
}

#[simulated]
async fn a_plain_request_reaches_its_site_without_the_proxys_headers_and_none_follows_it_there() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let site = listen();
    let address = site.local_addr().unwrap();
    let request = format!(
        "GET http://{address}/first?q HTTP/1.1\r\nHost: elsewhere\r\nProxy-Authorization: secret\r\nConnection: keep-alive\r\n\r\n\
         GET http://{}/ HTTP/1.1\r\nCookie: secret\r\n\r\n",
        world.origin
    );
    let serving = async {
        let mut stream = site.accept().await.unwrap().0;
        let mut heard = read_head(&mut stream).await;
        let answer = "HTTP/1.1 200 OK\r\nConnection: keep-alive\r\ncontent-length: 2\r\n\r\nok";
        stream.write_all(answer.as_bytes()).await.unwrap();
        stream.read_to_string(&mut heard).await.unwrap();
        heard
    };
    let (answer, heard) =
        tokio::join!(exchange(client.addresses().http, request.as_bytes()), serving);
    assert_eq!(
        heard,
        format!("GET /first?q HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n")
    );
    assert_eq!(answer, OK);
    assert!(get(client.addresses().http, "/").await.starts_with("HTTP/1.1 400"));
}

#[simulated]
async fn proxies_with_a_password_serve_nobody_who_lacks_it() {
    let world = World::new(&[true]).await;
    let proxy_password = Some("a:ü".to_owned().try_into().unwrap());
    let client = world.client(Config { proxy_password, ..world.config() }, 1).await;
    let addresses = client.addresses();
    let port = world.origin.port().to_be_bytes();
    let size = 1u64.to_be_bytes();
    let by_socks = async |greeting: &[u8]| {
        exchange(
            addresses.socks,
            &[greeting, b"\x05\x01\x00\x03\x09localhost", &port, &size].concat(),
        )
        .await
    };
    let by_http = async |header: &str| {
        let head = format!("CONNECT {} HTTP/1.1\r\n{header}\r\n", world.origin);
        exchange(addresses.http, &[head.as_bytes(), &size].concat()).await
    };
    assert_eq!(by_socks(b"\x05\x01\x00").await, [5, 0xff]);
    assert_eq!(by_socks(b"\x05\x02\x00\x02\x01\x01u\x02a:").await, [5, 2, 1, 1]);
    let socks4 = [&[4, 1][..], &port, b"\x7f\0\0\x01\0"].concat();
    assert_eq!(exchange(addresses.socks, &socks4).await[1], 91);
    for wrong in
        ["", "Proxy-Authorization: Basic dTph\r\n", "Proxy-Authorization: Other dTphOsO8\r\n"]
    {
        assert!(by_http(wrong).await.starts_with(
            b"HTTP/1.1 407 Proxy Authentication Required\r\nProxy-Authenticate: Basic"
        ));
    }
    assert_eq!(*world.relays[0].conduct.targets.lock(), []);

    let right = by_socks("\x05\x02\x00\x02\x01\x01u\x04a:ü".as_bytes()).await;
    assert!(right.starts_with(&[5, 2, 1, 0, 5, 0]) && right.ends_with(&content(1)));
    let right = by_http("Proxy-Authorization: basic dTphOsO8\r\n").await;
    assert_eq!(right, [b"HTTP/1.1 200 OK\r\n\r\n", &content(1)[..]].concat());
}

#[simulated]
async fn interim_answers_are_the_sites_own() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let headers = "Expect: 100-continue\r\nContent-Length: 1\r\n";
    let (mut application, mut site, head) = ask(&client, "PUT", headers).await;
    assert!(head.contains(headers), "{head}");
    timeout(Duration::from_secs(10), application.read_u8()).await.unwrap_err();
    for interim in
        ["HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n", "HTTP/1.1 100 Continue\r\n\r\n"]
    {
        site.write_all(interim.as_bytes()).await.unwrap();
        assert_eq!(read_head(&mut application).await, interim);
    }
    application.write_u8(7).await.unwrap();
    assert_eq!(site.read_u8().await.unwrap(), 7);
    drop(site);
    let answer = read_head(&mut application).await;
    assert!(answer.starts_with("HTTP/1.1 502"), "{answer}");
}

#[simulated]
async fn bytes_behind_a_request_for_an_upgrade_reach_the_site_only_if_it_agrees() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let upgrade = "Upgrade: websocket\r\nConnection: Upgrade\r\n";
    let agreed = format!("HTTP/1.1 101 Switching Protocols\r\n{upgrade}\r\nfrom the site");
    for (answer, expected) in [(agreed.as_bytes(), "early and late"), (OK, "")] {
        let (mut application, mut site, head) = ask(&client, "GET", upgrade).await;
        assert!(head.contains(upgrade), "{head}");
        application.write_all(b"early").await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        site.write_all(answer).await.unwrap();
        let mut got = vec![0; answer.len()];
        application.read_exact(&mut got).await.unwrap();
        assert_eq!(got, answer);
        application.write_all(b" and late").await.unwrap();
        application.shutdown().await.unwrap();
        let mut heard = String::new();
        site.read_to_string(&mut heard).await.unwrap();
        assert_eq!(heard, expected);
    }
}

#[simulated]
async fn an_answer_that_is_not_http_passes_as_it_would_through_socks() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site, _) = ask(&client, "GET", "").await;
    site.write_all(b"ICY 200 OK\r\n").await.unwrap();
    let mut got = [0; 12];
    application.read_exact(&mut got).await.unwrap();
    assert_eq!(&got, b"ICY 200 OK\r\n");
}

#[simulated]
async fn an_endless_head_and_another_protocols_greeting_are_refused_at_once() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    for (sent, status) in
        [(&vec![b'a'; 300_000][..], "HTTP/1.1 431"), (b"\x05\x01\x00", "HTTP/1.1 400")]
    {
        let answer = timeout(Duration::from_secs(1), exchange(client.addresses().http, sent));
        assert!(answer.await.unwrap().starts_with(status.as_bytes()));
    }
}

#[simulated(and_real)]
async fn a_refused_destination_is_a_reset_to_an_optimist_and_a_code_otherwise() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (code, mut stream) = socks(&client, 1, b"").await;
    assert_eq!(
        (code, stream.read_u8().await.unwrap_err().kind()),
        (0, std::io::ErrorKind::ConnectionReset)
    );
    client.stop().await.unwrap();
    drop(client);
    let client = world.client(Config { optimistic: false, ..world.config() }, 1).await;
    assert_eq!(socks(&client, 1, b"").await.0, 5);
    assert!(get(client.addresses().http, "http://localhost:25/").await.starts_with("HTTP/1.1 403"));
}

#[simulated]
async fn padding_inside_tls_is_neither_delivered_nor_paid_for() {
    let world = World::new(&[true, true]).await;
    let client = world.client(world.config(), 2).await;
    let cheat = world.exit_of(&client);
    let hello = [22, 3, 1, 0, 1, 1];
    *cheat.conduct.act.lock() = Act::Send([&[22, 3, 3, 0, 1, 2][..], &[0xaa; 500_000]].concat());
    for _ in 0..2 {
        let mut delivered = Vec::new();
        socks(&client, 443, &hello).await.1.read_to_end(&mut delivered).await.unwrap_err();
        assert!(!delivered.contains(&0xaa));
    }
    world.until_poor(&client, cheat).await;
    world.fetch(&client, 1000).await.unwrap();
    client.stop().await.unwrap();
    assert!(signed(&client, Some(cheat.id())) <= 2 * 12);
}

#[simulated]
async fn an_empty_wallet_is_named_by_both_proxies_and_the_status() {
    let world = World::new(&[true]).await;
    let invite = world.config().invite.map(|invitation| Invitation { gift: None, ..invitation });
    let client = world.client(Config { invite, ..world.config() }, 0).await;
    let answer = get(client.addresses().http, "http://localhost/").await;
    assert!(answer.starts_with("HTTP/1.1 402") && answer.contains("empty wallet"), "{answer}");
    assert_eq!(socks(&client, 80, b"").await.0, 2);
    assert!(client.status().is_out_of_credit);
}

#[simulated]
async fn a_wallet_that_is_topped_up_while_its_exit_is_down_is_not_called_empty() {
    let mut world = World::new(&[true, false]).await;
    let invite = world.config().invite.map(|invitation| Invitation { gift: None, ..invitation });
    let client = world.client(Config { invite, hops: Hops::One, ..world.config() }, 0).await;
    until("an empty wallet", || client.status().is_out_of_credit).await;
    world.kill(0).await;
    client.wallet().redeem(world.gift).await.unwrap();
    let status = client.status();
    assert!(!status.is_out_of_credit, "{:?} with {:?}", status.trouble, status.balance);
}

#[simulated]
async fn a_port_in_use_is_named_before_the_gift_is_touched() {
    let world = World::new(&[true]).await;
    let taken = listen();
    let error = world
        .try_client(Config { socks: taken.local_addr().ok(), ..world.config() })
        .await
        .err()
        .unwrap();
    assert!(error.to_string().starts_with("port in use"), "{error}");
    assert_eq!(
        world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance,
        world.gift.amount()
    );
}

pub async fn read_head(stream: &mut (impl AsyncRead + Unpin)) -> String {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    String::from_utf8(head).unwrap()
}

/// Sends the head of a plain request. Returns the application's socket, the site's, and the head that came there.
async fn ask(client: &Client, method: &str, headers: &str) -> (TcpStream, TcpStream, String) {
    let site = listen();
    let address = site.local_addr().unwrap();
    let mut application = connect(client.addresses().http.unwrap()).await.unwrap();
    let request = format!("{method} http://{address}/ HTTP/1.1\r\n{headers}\r\n");
    application.write_all(request.as_bytes()).await.unwrap();
    let mut site = site.accept().await.unwrap().0;
    let head = read_head(&mut site).await;
    (application, site, head)
}

const OK: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\nConnection: close\r\n\r\nok";

#[simulated(and_real)]
async fn a_plain_upload_arrives_whole_at_a_site_that_has_answered_already() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let upload = content(3_000_000);
    for site_ends in [true, false] {
        let (mut application, mut site, _) =
            ask(&client, "POST", "Content-Length: 3000000\r\n").await;
        site.write_all(OK).await.unwrap();
        if site_ends {
            site.shutdown().await.unwrap();
        }
        assert!(read_head(&mut application).await.starts_with("HTTP/1.1 200"));
        let mut arrived = Vec::new();
        let (sent, read) = tokio::join!(application.write_all(&upload), async {
            while site.read_buf(&mut arrived).await? > 0 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            std::io::Result::Ok(())
        });
        assert!(arrived == upload, "{} bytes, {read:?}, site ends: {site_ends}", arrived.len());
        sent.and(read).unwrap();
    }
}

/// It takes 40 s.
#[tokio::test(flavor = "multi_thread")]
async fn an_early_answer_that_overflows_its_socket_outlasts_the_wait_for_the_next_request() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let missing = async |size: usize| {
        let (mut application, mut site, _) = ask(&client, "POST", "Content-Length: 1\r\n").await;
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {size}\r\n\r\n");
        let answer = [head.into_bytes(), vec![0; size]].concat();
        let reading = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            application.write_u8(0).await.unwrap();
            tokio::time::sleep(Duration::from_secs(33)).await;
            read_head(&mut application).await;
            size - application.take(size as u64).read_to_end(&mut Vec::new()).await.unwrap()
        };
        let (sent, missing) = tokio::join!(site.write_all(&answer), reading);
        sent.unwrap();
        missing
    };
    // The sockets hold about 4 MB, so some of these end in the proxy's own buffer.
    let sizes = (2_400_000..4_800_000).step_by(150_000);
    let missing = futures::future::join_all(sizes.map(missing)).await;
    assert!(missing.iter().all(|&bytes| bytes == 0), "{missing:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn bytes_behind_a_request_do_not_cut_an_early_answer_that_has_overflowed_its_socket() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let is_whole = async |size: usize| {
        let (mut application, mut site, _) = ask(&client, "POST", "Content-Length: 1\r\n").await;
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {size}\r\n\r\n");
        let answering = async {
            site.write_all(&[head.into_bytes(), vec![0; size]].concat()).await.unwrap();
            let mut heard = Vec::new();
            site.read_to_end(&mut heard).await.unwrap();
            assert_eq!(heard, b"!");
            drop(site);
        };
        let reading = async {
            for sent in ["!\"}\r\n", &format!("CONNECT {} HTTP/1.1\r\n\r\n", world.origin)] {
                tokio::time::sleep(Duration::from_secs(3)).await;
                application.write_all(sent.as_bytes()).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
            assert!(read_head(&mut application).await.contains("Connection: close"));
            let mut body = Vec::new();
            application.read_to_end(&mut body).await.unwrap();
            assert!(body == vec![0; size], "an answer of {size} bytes was changed");
        };
        tokio::join!(answering, reading);
    };
    futures::future::join_all((2_400_000..4_800_000).step_by(150_000).map(is_whole)).await;
}

/// It takes 130 s.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_device_that_is_away_for_100_s_keeps_its_idle_connection() {
    if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
        return;
    }
    tollgate_testkit::ip("link set lo up");
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let site = listen();
    let device = tokio::net::TcpSocket::new_v4().unwrap();
    device.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let mut device = device.connect(client.addresses().http.unwrap()).await.unwrap();
    let request = format!("CONNECT {} HTTP/1.1\r\n\r\n!", site.local_addr().unwrap());
    device.write_all(request.as_bytes()).await.unwrap();
    read_head(&mut device).await;
    let mut site = site.accept().await.unwrap().0;
    site.read_u8().await.unwrap();
    // No probe is sent until all has been acknowledged.
    tokio::time::sleep(Duration::from_secs(1)).await;

    tollgate_testkit::ip("route add blackhole 127.0.0.2 table local");
    tokio::time::sleep(Duration::from_secs(100)).await;
    tollgate_testkit::ip("route del blackhole 127.0.0.2 table local");
    tokio::time::sleep(Duration::from_secs(29)).await;
    device.write_u8(7).await.unwrap();
    assert_eq!(site.read_u8().await.unwrap(), 7);
}

#[simulated(and_real)]
async fn a_chunked_upload_keeps_its_codings_and_trailers_and_one_that_is_cut_resets_its_site() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let headers = "Transfer-Encoding: gzip, chunked\r\ntrailer: sum\r\n";
    let (mut application, mut site, head) = ask(&client, "PUT", headers).await;
    assert_eq!(head.matches("Transfer-Encoding: gzip, chunked\r\n").count(), 1, "{head}");
    site.write_all(OK).await.unwrap();
    read_head(&mut application).await;
    let body = "1\r\na\r\n0\r\nsum: 97\r\n\r\n";
    application.write_all(body.as_bytes()).await.unwrap();
    assert_eq!(read_head(&mut site).await, body);

    let (application, mut site, head) = ask(&client, "PUT", "Content-Length: 5\r\n").await;
    assert!(head.contains("Content-Length: 5\r\n"), "{head}");
    drop(application);
    site.read_u8().await.unwrap_err();
}

#[simulated]
async fn a_half_close_after_a_plain_request_reaches_the_site_and_the_answer_still_comes() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site, _) = ask(&client, "GET", "").await;
    application.shutdown().await.unwrap();
    assert_eq!(site.read(&mut [0]).await.unwrap(), 0);
    site.write_all(OK).await.unwrap();
    let mut answer = Vec::new();
    application.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer, OK);
}

async fn assert_close_reaches_the_site(pipelined_requests: usize, within: Duration) {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site, _) = ask(&client, "GET", "").await;
    let request = format!("GET http://{}/ HTTP/1.1\r\n\r\n", world.origin);
    application.write_all(request.repeat(pipelined_requests).as_bytes()).await.unwrap();
    drop(application);
    let end = timeout(within, site.read(&mut [0])).await;
    assert_eq!(end.expect("the site was not told").unwrap(), 0);
}

#[simulated]
async fn a_close_behind_a_pipelined_request_reaches_a_site_that_has_not_answered() {
    assert_close_reaches_the_site(1, Duration::from_secs(30)).await;
}

#[simulated]
async fn a_close_behind_many_pipelined_requests_reaches_a_site_that_has_not_answered() {
    assert_close_reaches_the_site(1000, Duration::from_secs(3)).await;
}

#[simulated]
async fn a_port_out_of_range_is_not_taken_for_port_80() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let answer = get(client.addresses().http, "http://localhost:80800/").await;
    assert!(answer.starts_with("HTTP/1.1 400"), "{answer}");
    assert_eq!(*world.relays[0].conduct.targets.lock(), []);
}

#[simulated]
async fn a_connect_with_content_is_refused() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let mut application = connect(client.addresses().http.unwrap()).await.unwrap();
    let request = format!("CONNECT {} HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello", world.origin);
    application.write_all(request.as_bytes()).await.unwrap();
    let answer = read_head(&mut application).await;
    assert!(answer.starts_with("HTTP/1.1 400"), "{answer}");
}

#[simulated(and_real)]
async fn an_application_that_only_writes_learns_that_its_site_has_gone() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let endless = "Content-Length: 1000000000000\r\n";
    let (plain, mut plain_site, _) = ask(&client, "POST", endless).await;
    plain_site.write_all(format!("HTTP/1.1 200 OK\r\n{endless}\r\n").as_bytes()).await.unwrap();
    let listener = listen();
    let (_, tunnel) = socks(&client, listener.local_addr().unwrap().port(), b"").await;
    let tunnel_site = listener.accept().await.unwrap().0;
    let flood = async |stream: &mut TcpStream| {
        while stream.write_all(&[0; 16 << 10]).await.is_ok() {}
    };
    let is_told = async |mut application: TcpStream, mut site: TcpStream| {
        let block = [0; 16 << 10];
        while timeout(Duration::from_secs(3), site.write_all(&block)).await.is_ok() {}
        site.set_zero_linger().unwrap();
        drop(site);
        timeout(Duration::from_secs(150), flood(&mut application)).await.is_ok()
    };
    let told = tokio::join!(is_told(plain, plain_site), is_told(tunnel, tunnel_site));
    assert_eq!(told, (true, true));
}

#[simulated]
async fn plain_text_after_the_end_of_tls_is_delivered() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let site = listen();
    let hello = [22, 3, 1, 0, 1, 1];
    let (_, mut application) = socks(&client, site.local_addr().unwrap().port(), &hello).await;
    let mut site = site.accept().await.unwrap().0;
    site.read_exact(&mut [0; 6]).await.unwrap();
    let said = [&[22, 3, 3, 0, 1, 2, 23, 3, 3, 0, 19][..], &[0xaa; 19], b"200 plain\r\n"].concat();
    site.write_all(&said).await.unwrap();
    drop(site);
    let mut heard = Vec::new();
    application.read_to_end(&mut heard).await.unwrap();
    assert_eq!(heard, said);
}

#[simulated]
async fn connections_to_one_site_beyond_a_sessions_streams_take_another_path() {
    let world = World::new(&[true, true]).await;
    let client = world.client(world.config(), 2).await;
    let mut held = Vec::new();
    for _ in 0..tollgate_session::wire::MAX_STREAMS {
        let (_, mut stream) = socks(&client, world.origin.port(), &1u64.to_be_bytes()).await;
        stream.read_u8().await.unwrap();
        held.push(stream);
    }
}

#[simulated]
async fn connections_that_only_their_sites_keep_open_give_way_and_no_others_do() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let listener = listen();
    let port = listener.local_addr().unwrap().port();
    let (_, mut idle) = socks(&client, port, b"").await;
    let mut idle_site = listener.accept().await.unwrap().0;
    // Its application has gone too, but the exit has yet to pass the end of its upload on.
    *world.relays[0].conduct.act.lock() = Act::Ponder(Duration::from_secs(600));
    let mut upload = client.connect("localhost", 80).await.unwrap();
    *world.relays[0].conduct.act.lock() = Act::Honest;
    upload.write_all(&vec![0; 100_000]).await.unwrap();
    upload.shutdown().await.unwrap();
    let upload = tokio::spawn(async move { upload.read_u8().await });
    let mut sites = Vec::new();
    while client.status().paths[0].streams < 240 {
        let _closed = socks(&client, port, b"request").await;
        sites.push(listener.accept().await.unwrap().0);
    }
    world.fetch(&client, 1000).await.unwrap();
    assert!(!upload.is_finished());
    idle_site.write_u8(1).await.unwrap();
    idle.read_u8().await.unwrap();
}

#[cfg(unix)]
#[tokio::test(flavor = "multi_thread")]
async fn a_connection_that_only_its_site_keeps_open_gives_way_when_no_file_is_left() {
    if tollgate_testkit::ran_apart(&[]) {
        return;
    }
    let world = World::new(&[true]).await;
    let files = rlimit::Resource::NOFILE;
    files.set(256, 512).unwrap();
    let client = world.client(world.config(), 1).await;
    let listener = listen();
    let port = listener.local_addr().unwrap().port();
    let (_, mut idle) = socks(&client, port, b"").await;
    let mut idle_site = listener.accept().await.unwrap().0;
    assert_eq!(files.get().unwrap().0, 512, "the proxies take all the files that they may");
    let (_, mut abandoned) = socks(&client, port, b"request").await;
    let _hung_site = listener.accept().await.unwrap().0;
    abandoned.shutdown().await.unwrap();

    let next = tokio::net::TcpSocket::new_v4().unwrap();
    files.set(0, 512).unwrap();
    let _waiting = next.connect(client.addresses().socks.unwrap()).await.unwrap();
    let end = timeout(Duration::from_secs(60), abandoned.read(&mut [0])).await;
    assert!(end.expect("it kept its socket").is_err());
    files.set(512, 512).unwrap();
    idle_site.write_u8(1).await.unwrap();
    idle.read_u8().await.unwrap();
}

#[cfg(unix)]
#[tokio::test(flavor = "multi_thread")]
async fn a_pipelined_request_does_not_keep_a_socket_that_has_to_give_way() {
    if tollgate_testkit::ran_apart(&[]) {
        return;
    }
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut abandoned, hung_site, _) = ask(&client, "GET", "").await;
    let request = format!("GET http://{}/ HTTP/1.1\r\n\r\n", hung_site.local_addr().unwrap());
    abandoned.write_all(request.as_bytes()).await.unwrap();
    abandoned.shutdown().await.unwrap();

    let next = tokio::net::TcpSocket::new_v4().unwrap();
    let files = rlimit::Resource::NOFILE;
    files.set(0, 512).unwrap();
    let _waiting = next.connect(client.addresses().http.unwrap()).await.unwrap();
    let mut answers = String::new();
    let end = timeout(Duration::from_secs(60), abandoned.read_to_string(&mut answers)).await;
    files.set(512, 512).unwrap();
    end.expect("it kept its socket").unwrap();
    assert_eq!(answers.matches("HTTP/1.1 502").count(), 1, "{answers}");
}

#[simulated]
async fn untidy_headers_that_browsers_take_pass_the_http_proxy() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let cookies = "Set-Cookie: a=1\r\n".repeat(110);
    for (sent, passed) in [
        ("X-Frame-Options : DENY\r\n", "X-Frame-Options: DENY\r\n"),
        ("Vary: a,\r\n b\r\n", "Vary: a, b\r\n"),
        ("Cache Control: no-cache\r\n", ""),
        (&cookies, &cookies),
    ] {
        let answer = |lines| {
            format!("HTTP/1.1 200 OK\r\n{lines}Content-Length: 2\r\nConnection: close\r\n\r\nok")
        };
        let (mut application, mut site, _) = ask(&client, "GET", "").await;
        site.write_all(answer(sent).as_bytes()).await.unwrap();
        application.shutdown().await.unwrap();
        let mut got = String::new();
        application.read_to_string(&mut got).await.unwrap();
        assert_eq!(got, answer(passed));
    }
}

/// More than an exit's socket takes in for a site that is not reading.
const LATE_UPLOAD_BYTES: u64 = 1_500_000;

/// Opens a connection whose site has answered in full and ended its side, and whose application has read
/// that. Returns the application's socket and the site's.
async fn answered_early(client: &Client, is_plain: bool) -> (TcpStream, TcpStream) {
    let (mut application, mut site) = if is_plain {
        let length = format!("Content-Length: {LATE_UPLOAD_BYTES}\r\n");
        let (application, site, _) = ask(client, "POST", &length).await;
        (application, site)
    } else {
        let listener = listen();
        let (_, application) = socks(client, listener.local_addr().unwrap().port(), b"").await;
        (application, listener.accept().await.unwrap().0)
    };
    site.write_all(OK).await.unwrap();
    site.shutdown().await.unwrap();
    application.read_exact(&mut [0; OK.len()]).await.unwrap();
    if !is_plain {
        assert_eq!(application.read(&mut [0]).await.unwrap(), 0);
    }
    (application, site)
}

#[simulated(and_real)]
async fn a_stop_waits_for_an_upload_whose_application_has_had_a_whole_answer() {
    for is_plain in [false, true] {
        let world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let (mut application, mut site) = answered_early(&client, is_plain).await;
        let upload = content(LATE_UPLOAD_BYTES);
        let (first, rest) = upload.split_at(20_000);
        let mut arrived = vec![0; first.len()];
        // Once the second piece has arrived, the proxy has done all that it does about the first.
        for (piece, space) in first.chunks(10_000).zip(arrived.chunks_mut(10_000)) {
            application.write_all(piece).await.unwrap();
            site.read_exact(space).await.unwrap();
        }
        let sending = async {
            application.write_all(rest).await?;
            application.shutdown().await
        };
        let reading = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            site.read_to_end(&mut arrived).await
        };
        let (stopped, sent, read) = tokio::join!(client.stop(), sending, reading);
        assert!(arrived == upload, "{} bytes, {read:?}, plain: {is_plain}", arrived.len());
        stopped.unwrap();
        sent.and(read).unwrap();
    }
}

#[simulated(and_real)]
async fn a_stop_waits_for_an_answered_upload_whose_site_has_paused() {
    let arrives = async |size: u64| {
        let world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let (mut application, mut site) = answered_early(&client, false).await;
        let upload = content(size);
        let sending = async {
            application.write_all(&upload).await?;
            application.shutdown().await
        };
        let stopping = async {
            tokio::time::sleep(Duration::from_secs(12)).await;
            client.stop().await.unwrap();
        };
        let mut arrived = Vec::new();
        let reading = async {
            tokio::time::sleep(Duration::from_secs(14)).await;
            site.read_to_end(&mut arrived).await
        };
        let (sent, (), read) = tokio::join!(sending, stopping, reading);
        sent.and(read).is_ok() && arrived == upload
    };
    // Some of these have left the proxy, and are too long for the exit's socket.
    let whole = futures::future::join_all([300_000, 500_000, 700_000].map(arrives)).await;
    assert_eq!(whole, [true; 3]);
}

#[simulated]
async fn a_stop_delivers_the_upload_of_an_application_that_has_closed() {
    // The site takes 100 s to read the longest.
    for size in [2_000, 300_000, 2_000_000] {
        for site_ends in [false, true] {
            let world = World::new(&[true]).await;
            let client = world.client(world.config(), 1).await;
            let listener = listen();
            let port = listener.local_addr().unwrap().port();
            let (_, mut application) = socks(&client, port, b"").await;
            let mut site = listener.accept().await.unwrap().0;
            let upload = content(size);
            let sending = async {
                application.write_all(&upload).await.unwrap();
                application.read_exact(&mut [0; OK.len()]).await.unwrap();
                drop(application);
                tokio::time::sleep(Duration::from_millis(10)).await;
                client.stop().await.unwrap();
            };
            let reading = async {
                tokio::time::sleep(Duration::from_secs(2)).await;
                site.write_all(OK).await?;
                if site_ends {
                    site.shutdown().await?;
                }
                let mut arrived = Vec::new();
                while (&mut site).take(20_000).read_to_end(&mut arrived).await? > 0 {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                std::io::Result::Ok(arrived == upload)
            };
            let ((), is_whole) = tokio::join!(sending, reading);
            assert!(matches!(is_whole, Ok(true)), "{size}, site ends: {site_ends}: {is_whole:?}");
        }
    }
}

#[simulated(and_real)]
async fn a_stop_delivers_an_upload_that_the_proxy_has_yet_to_read() {
    let arrives = async |way: &str, size: u64| {
        let world = World::new(&[true]).await;
        let client = world.client(Config { optimistic: true, ..world.config() }, 1).await;
        let listener = listen();
        let port = listener.local_addr().unwrap().port();
        if way != "open" {
            // The exit's answer comes well after the stop has begun.
            *world.relays[0].wire.hiccup.lock() = Duration::from_secs(1);
        }
        let mut application = match way {
            "open" | "socks" => socks(&client, port, b"").await.1,
            _ => connect(client.addresses().http.unwrap()).await.unwrap(),
        };
        match way {
            "open" => tokio::time::sleep(Duration::from_secs(2)).await,
            "connect" => {
                let head = format!("CONNECT localhost:{port} HTTP/1.1\r\n\r\n");
                application.write_all(head.as_bytes()).await.unwrap();
                application.read_exact(&mut [0; b"HTTP/1.1 200 OK\r\n\r\n".len()]).await.unwrap();
            }
            "plain" => {
                let line = format!("PUT http://localhost:{port}/ HTTP/1.1");
                let head = format!("{line}\r\nContent-Length: {size}\r\n\r\n");
                application.write_all(head.as_bytes()).await.unwrap();
            }
            _ => {}
        }
        let upload = content(size);
        application.write_all(&upload).await.unwrap();
        drop(application);
        client.stop().await.unwrap();
        let mut arrived = Vec::new();
        let reading = async { listener.accept().await?.0.read_to_end(&mut arrived).await };
        let read = timeout(Duration::from_secs(10), reading).await;
        let is_whole = matches!(read, Ok(Ok(_))) && arrived.ends_with(&upload);
        (!is_whole).then(|| format!("{way}: {} of {size} bytes, {read:?}", arrived.len()))
    };
    let mut faults = Vec::new();
    for way in ["open", "socks", "connect", "plain"] {
        let (short, long) = tokio::join!(arrives(way, 1000), arrives(way, 40_000));
        faults.extend(short.into_iter().chain(long));
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[simulated]
async fn a_reset_upload_does_not_slow_a_stop_that_follows_another() {
    for has_closed in [false, true] {
        let world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let listener = listen();
        let port = listener.local_addr().unwrap().port();
        let (_, mut application) = socks(&client, port, b"").await;
        let site = listener.accept().await.unwrap().0;
        timeout(Duration::from_secs(3), application.write_all(&content(50_000_000)))
            .await
            .unwrap_err();
        site.set_zero_linger().unwrap();
        drop((site, application));

        let (_, mut application) = socks(&client, port, b"").await;
        let mut site = listener.accept().await.unwrap().0;
        let upload = content(300_000);
        let mut arrived = vec![0; upload.len()];
        let (sent, read) =
            tokio::join!(application.write_all(&upload), site.read_exact(&mut arrived));
        sent.and(read).unwrap();
        if has_closed {
            application.shutdown().await.unwrap();
        }
        timeout(Duration::from_secs(5), client.stop()).await.unwrap().unwrap();
    }
}

#[simulated]
async fn an_endless_upload_does_not_hold_a_stop_and_both_its_ends_see_an_error() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site) = answered_early(&client, false).await;
    let mut endless = tokio::io::repeat(0);
    let mut nowhere = tokio::io::sink();
    application.write_all(&[0; 40_000]).await.unwrap();
    site.read_exact(&mut [0; 40_000]).await.unwrap();
    let (stopped, sent, read) = tokio::join!(
        timeout(Duration::from_secs(30), client.stop()),
        tokio::io::copy(&mut endless, &mut application),
        tokio::io::copy(&mut site, &mut nowhere),
    );
    stopped.unwrap().unwrap();
    assert!(sent.is_err() && read.is_err(), "{sent:?}, {read:?}");
}

/// Open: see `journal/bugs/bug-n202-a-stop-cuts-an-answered-upload.md`.
#[simulated]
#[should_panic(expected = "the application was not told")]
async fn an_application_that_has_had_a_whole_answer_learns_that_a_kill_has_cut_its_upload() {
    let mut world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site) = answered_early(&client, false).await;
    world.relays[0].wire.is_deaf.send_replace(true);
    application.write_all(&content(100_000)).await.unwrap();
    application.shutdown().await.unwrap();
    drop(client);
    world.kill(0).await;
    site.read_to_end(&mut Vec::new()).await.unwrap_err();
    assert!(application.read(&mut [0]).await.is_err(), "the application was not told");
}

#[simulated]
async fn an_answered_upload_that_a_kill_cuts_is_an_error_to_its_site_and_to_any_further_write() {
    for has_finished in [true, false] {
        let mut world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let (mut application, mut site) = answered_early(&client, false).await;
        world.relays[0].wire.is_deaf.send_replace(true);
        application.write_all(&content(100_000)).await.unwrap();
        if has_finished {
            application.shutdown().await.unwrap();
        }
        drop(client);
        world.kill(0).await;
        site.read_to_end(&mut Vec::new()).await.unwrap_err();
        if !has_finished {
            application.write_all(&content(10_000_000)).await.unwrap_err();
        }
    }
}

#[simulated]
async fn many_small_writes_wait_for_a_site_that_is_not_reading() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    *world.relays[0].conduct.act.lock() = Act::Ponder(Duration::from_secs(5));
    let mut connection = client.connect("localhost", 80).await.unwrap();
    // The first write fills the site's buffer.
    connection.write_all(&[0; 66_000]).await.unwrap();
    for _ in 0..30_000 {
        connection.write_u8(0).await.unwrap();
    }
    connection.shutdown().await.unwrap();
    let mut answer = Vec::new();
    connection.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer, [1]);
    until("all of it to be passed on", || signed(&client, None) == 96_001).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_small_writes_wait_for_a_site_that_is_being_dialled() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let mut bystander = client.connect("localhost", world.origin.port()).await.unwrap();
    *world.relays[0].conduct.act.lock() = Act::Hesitate;
    let (_, mut application) = socks(&client, 80, b"").await;
    for _ in 0..16_000 {
        // On a busy machine the dial may time out first.
        if application.write_u8(0).await.is_err() {
            break;
        }
        // Each byte is to be a frame, and tokio's timer is too coarse.
        std::thread::sleep(Duration::from_micros(150));
    }
    bystander.write_u64(1).await.unwrap();
    bystander.read_u8().await.unwrap();
}

/// Open: see `journal/bugs/bug-blames-4-site-that-drops-packets.md`.
#[simulated]
#[should_panic(expected = "a healthy exit was dropped")]
async fn no_exit_is_dropped_for_retries_of_a_site_that_drops_packets() {
    let world = World::new(&[true; 4]).await;
    let client = world.client(world.config(), 2).await;
    world.relays.iter().for_each(|relay| *relay.conduct.act.lock() = Act::Hesitate);
    let mut tries = Vec::new();
    for _ in 0..180 {
        tries.push(socks(&client, 80, b"hi").await);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let departures = world.departures.lock();
        assert!(departures.is_empty(), "a healthy exit was dropped: {departures:?}");
    }
}

#[simulated(and_real)]
async fn stray_bytes_after_an_early_answer_do_not_cut_the_upload() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let upload = content(1_500_000);
    let (mut application, mut site, _) = ask(&client, "POST", "Content-Length: 1500000\r\n").await;
    site.write_all(OK).await.unwrap();
    read_head(&mut application).await;
    application.read_exact(&mut [0; 2]).await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    site.write_all(b"\r\n").await.unwrap();
    let mut arrived = Vec::new();
    let (sent, read) = tokio::join!(application.write_all(&upload), async {
        while (&mut site).take(16 << 10).read_buf(&mut arrived).await? > 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        std::io::Result::Ok(())
    });
    assert!(arrived == upload, "{} bytes, {read:?}", arrived.len());
    sent.and(read).unwrap();
}

/// An application's socket, whose site echoes all that it is sent.
async fn to_an_echo(client: &Client) -> TcpStream {
    let listener = listen();
    let (_, application) = socks(client, listener.local_addr().unwrap().port(), b"").await;
    let (mut heard, mut echoed) = tokio::io::split(listener.accept().await.unwrap().0);
    tokio::spawn(async move { tokio::io::copy(&mut heard, &mut echoed).await });
    application
}

/// Reads up to so many bytes after each pause, until the connection is reset. One that `uploads` does so
/// meanwhile, as fast as it can.
async fn sip(mut application: TcpStream, bytes: usize, pause: Duration, uploads: bool) {
    // A reset socket has no peer, though it may still have bytes to read.
    while application.peer_addr().is_ok() {
        application.read(&mut vec![0; bytes]).now_or_never();
        let upload = async {
            while uploads && application.write(&[0; 8 << 10]).await.is_ok() {}
            std::future::pending::<()>().await;
        };
        timeout(pause, upload).await.ok();
    }
}

#[simulated(and_real)]
async fn an_application_that_reads_slowly_is_not_taken_for_deadlocked() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let tunnel = to_an_echo(&client).await;

    // A path of its own, which the echo does not fill.
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut plain, mut site, _) = ask(&client, "GET", "").await;
    site.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000000000\r\n\r\n").await.unwrap();
    read_head(&mut plain).await;
    plain.write_all(b"\r\n").await.unwrap();
    tokio::spawn(async move { tokio::io::copy(&mut tokio::io::repeat(0), &mut site).await });

    let lasts = async |application, bytes, uploads| {
        let reading = sip(application, bytes, Duration::from_millis(250), uploads);
        timeout(Duration::from_secs(95), reading).await.is_err()
    };
    assert_eq!(tokio::join!(lasts(tunnel, 2000, true), lasts(plain, 25, false)), (true, true));
}

#[simulated(and_real)]
async fn an_application_that_reads_too_slowly_to_open_its_window_is_not_reset() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let reading = sip(to_an_echo(&client).await, 1, Duration::from_secs(1), true);
    let lasted = timeout(Duration::from_secs(300), reading).await.is_err();
    assert!(lasted, "it was reset while it was reading");
}

#[simulated]
async fn a_refusal_arrives_whole_at_an_application_that_stops_its_upload_and_half_closes() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site, _) = ask(&client, "POST", "Content-Length: 1000\r\n").await;
    let (head, content) = OK.split_at(OK.len() - 2);
    site.write_all(head).await.unwrap();
    read_head(&mut application).await;
    application.shutdown().await.unwrap();
    assert_eq!(site.read(&mut [0]).await.unwrap(), 0);
    site.write_all(content).await.unwrap();
    let mut answer = Vec::new();
    drop(site);
    application.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer, content);
}

#[simulated]
async fn a_stop_delivers_an_upload_whose_site_pauses_for_two_minutes() {
    stop_while_a_site_pauses(Duration::from_secs(120)).await;
}

async fn stop_while_a_site_pauses(pause: Duration) {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site) = answered_early(&client, false).await;
    let upload = content(700_000);
    timeout(Duration::from_secs(10), application.write_all(&upload)).await.unwrap().unwrap();
    application.shutdown().await.unwrap();
    let mut arrived = Vec::new();
    let reading = async {
        tokio::time::sleep(pause).await;
        site.read_to_end(&mut arrived).await
    };
    let (stopped, read) = tokio::join!(client.stop(), reading);
    assert!(
        arrived == upload,
        "the upload was given up at {} bytes: {stopped:?}, {read:?}",
        arrived.len()
    );
    client.check_uploads().unwrap();
}

#[simulated]
async fn a_stop_delivers_an_upload_whose_site_reads_a_hundred_bytes_a_second() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site) = answered_early(&client, false).await;
    for _ in 0..10 {
        application.write_all(&[0; 40_000]).await.unwrap();
        site.read_exact(&mut vec![0; 40_000]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(600)).await;
    }
    let upload = content(700_000);
    timeout(Duration::from_secs(10), application.write_all(&upload)).await.unwrap().unwrap();
    application.shutdown().await.unwrap();
    let reading = async {
        for (pieces, expected) in upload.chunks(1000).enumerate() {
            if pieces < 200 {
                tokio::time::sleep(Duration::from_secs(10)).await;
            }
            let mut piece = [0; 1000];
            let read = site.read_exact(&mut piece).await;
            assert!(read.is_ok() && piece == expected, "it was given up at {pieces} kB");
        }
        assert_eq!(site.read(&mut [0]).await.unwrap(), 0);
    };
    tokio::join!(client.stop(), reading).0.unwrap();
}

#[simulated]
async fn other_traffic_does_not_make_a_stop_wait_for_a_stuck_upload() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let listener = listen();
    let port = listener.local_addr().unwrap().port();
    let connect = async || (socks(&client, port, b"").await.1, listener.accept().await.unwrap().0);
    let (mut application, mut site) = connect().await;
    let (mut caller, _callee) = connect().await;
    timeout(Duration::from_secs(10), application.write_all(&content(30_000_000)))
        .await
        .unwrap_err();
    tokio::spawn(async move {
        while site.write_u8(0).await.is_ok() && caller.write_u8(0).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(237)).await;
        }
    });
    timeout(Duration::from_secs(330), client.stop()).await.expect("it still waits").unwrap();
}

/// Its application has written it all and closed, and its site has read none.
async fn unread_upload(client: &Client, upload: &[u8]) -> TcpStream {
    let (mut application, site) = answered_early(client, false).await;
    timeout(Duration::from_secs(10), application.write_all(upload)).await.unwrap().unwrap();
    application.shutdown().await.unwrap();
    site
}

#[simulated(and_real)]
async fn a_stopping_relay_delivers_an_upload_that_outlasts_its_drain() {
    stop_a_relay_while_a_site_pauses(Duration::from_secs(60)).await;
}

/// Open: see `journal/bugs/bug-n202-a-stop-cuts-an-answered-upload.md`.
#[simulated]
#[should_panic(expected = "the relay's stop has cut it")]
async fn a_stopping_relay_delivers_an_upload_whose_site_pauses_for_ten_minutes() {
    stop_a_relay_while_a_site_pauses(Duration::from_secs(600)).await;
}

#[simulated]
async fn a_relay_that_waits_for_an_upload_ends_other_streams_after_its_drain() {
    let mut world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let _site = unread_upload(&client, &content(700_000)).await;
    let listener = listen();
    let (_, mut bystander) = socks(&client, listener.local_addr().unwrap().port(), b"").await;
    let _other_site = listener.accept().await.unwrap();
    let exit = world.relays.remove(0);
    let ended = timeout(Duration::from_secs(15), bystander.read_u8());
    let (stopped, ended) = tokio::join!(exit.relay.stop(), ended);
    stopped.unwrap();
    let error = ended.expect("it has outlasted the drain").unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

async fn stop_a_relay_while_a_site_pauses(pause: Duration) {
    let mut world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let upload = content(700_000);
    let mut site = unread_upload(&client, &upload).await;
    let mut arrived = Vec::new();
    let reading = async {
        tokio::time::sleep(pause).await;
        site.read_to_end(&mut arrived).await
    };
    let exit = world.relays.remove(0);
    tokio::join!(exit.relay.stop(), reading).0.unwrap();
    assert!(arrived == upload, "the relay's stop has cut it");
}

#[simulated]
async fn a_stop_delivers_an_upload_whose_site_pauses_for_ten_minutes() {
    stop_while_a_site_pauses(Duration::from_secs(600)).await;
}

#[simulated]
async fn a_stop_delivers_a_paused_upload_whose_close_is_queued_behind_it() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, mut site) = answered_early(&client, false).await;
    let mut written = 0;
    while let Ok(wrote) = timeout(Duration::from_secs(5), application.write(&[7; 10_000])).await {
        written += wrote.unwrap();
    }
    drop(application);
    let mut arrived = Vec::new();
    let reading = async {
        tokio::time::sleep(Duration::from_secs(600)).await;
        site.read_to_end(&mut arrived).await
    };
    let (stopped, read) = tokio::join!(client.stop(), reading);
    assert_eq!(read.ok(), Some(written));
    stopped.unwrap();
    client.check_uploads().unwrap();
}

#[simulated]
async fn a_stop_counts_the_uploads_that_a_second_signal_or_a_lost_exit_has_cut() {
    for is_exit_lost in [false, true] {
        let mut world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let upload = content(700_000);
        let _sites = [unread_upload(&client, &upload).await, unread_upload(&client, &upload).await];
        timeout(Duration::from_secs(20), client.finish_uploads()).await.unwrap_err();
        if is_exit_lost {
            world.kill(0).await;
            tokio::time::sleep(Duration::from_secs(120)).await;
        }
        client.stop().await.unwrap();
        assert_eq!(client.check_uploads().unwrap_err().0, 2, "exit lost: {is_exit_lost}");
    }
}

#[simulated]
async fn a_second_signal_counts_the_upload_that_it_cuts_however_soon_it_comes() {
    for (gap_ms, size) in [(0, 700_000), (150, 700_000), (250, 700_000), (50, 9_000_000)] {
        let world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let (mut application, _site) = answered_early(&client, false).await;
        let writing = async move { application.write_all(&content(size)).await };
        let stopping = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            timeout(Duration::from_millis(gap_ms), client.finish_uploads()).await.unwrap_err();
            client.stop().await.unwrap();
        };
        let is_told = tokio::join!(writing, stopping).0.is_err();
        assert!(is_told || client.check_uploads().is_err(), "{size} bytes, after {gap_ms} ms");
    }
}

#[simulated]
async fn a_stop_counts_a_blocked_upload_that_it_lets_finish_just_after_its_exit_has_died() {
    let mut world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (mut application, _site) = answered_early(&client, false).await;
    let writing = async move {
        application.write_all(&content(9_000_000)).await?;
        // By now the stop is waiting for a pong.
        tokio::time::sleep(Duration::from_millis(500)).await;
        application.shutdown().await
    };
    let stopping = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        world.kill(0).await;
        client.stop().await.unwrap();
    };
    tokio::join!(writing, stopping).0.unwrap();
    assert_eq!(client.check_uploads().unwrap_err().0, 1);
}

#[simulated]
async fn a_stop_delivers_the_plain_requests_that_it_has_accepted_or_that_wait_in_its_backlog() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let listener = listen();
    let site = listener.local_addr().unwrap();
    let request = format!("POST http://{site}/ HTTP/1.1\r\nContent-Length: 4\r\n\r\npaid");
    let proxy = client.addresses().http.unwrap();
    let mut early = connect(proxy).await.unwrap();
    let _idle = connect(proxy).await.unwrap();
    let mut finishing = Box::pin(client.finish_uploads());
    assert!((&mut finishing).now_or_never().is_none());
    let mut late = connect(proxy).await.unwrap();
    drop(finishing);
    tokio::time::sleep(Duration::from_millis(50)).await;
    for application in [&mut early, &mut late] {
        application.write_all(request.as_bytes()).await.unwrap();
        application.shutdown().await.unwrap();
    }
    timeout(Duration::from_secs(2), client.stop()).await.unwrap().unwrap();
    for _ in 0..2 {
        let mut arrived = Vec::new();
        let accepted = timeout(Duration::from_secs(1), listener.accept()).await.unwrap();
        accepted.unwrap().0.read_to_end(&mut arrived).await.unwrap();
        assert!(arrived.ends_with(b"paid"));
    }
}

#[simulated]
async fn a_stop_counts_an_upload_that_its_site_resets_during_the_wait() {
    for is_plain in [false, true] {
        let world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let (mut application, site) = answered_early(&client, is_plain).await;
        application.write_all(&content(LATE_UPLOAD_BYTES)).await.unwrap();
        drop(application);
        let reset = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            site.set_zero_linger().unwrap();
            drop(site);
        };
        tokio::join!(client.stop(), reset).0.unwrap();
        assert_eq!(client.check_uploads().unwrap_err().0, 1, "plain: {is_plain}");
    }
}

#[simulated]
async fn a_stop_counts_only_the_unanswered_requests_at_an_exit_that_has_just_fallen_silent() {
    const HELLO: &[u8] = b"\x16\x03\x01\0\x04\x01\0\0\0";
    const CLOSE_NOTIFY: &[u8] = b"\x15\x03\x03\0\x02\x01\0";
    const DATA: &[u8] = b"\x17\x03\x03\0\x02hi";
    for (request, last_words, cut) in
        [(&b"GET /"[..], &b""[..], 0), (HELLO, CLOSE_NOTIFY, 0), (HELLO, DATA, 1)]
    {
        let world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        let listener = listen();
        let (_, mut application) =
            socks(&client, listener.local_addr().unwrap().port(), request).await;
        let mut site = listener.accept().await.unwrap().0;
        site.read_exact(&mut request.to_vec()).await.unwrap();
        site.write_all(request).await.unwrap();
        application.read_exact(&mut request.to_vec()).await.unwrap();
        world.relays[0].reachable.send_replace(false);
        application.write_all(last_words).await.unwrap();
        drop(application);
        client.stop().await.unwrap();
        let counted = client.check_uploads().map_or_else(|cut| cut.0, |()| 0);
        assert_eq!(counted, cut, "after {request:?} and {last_words:?}");
    }
}

#[simulated]
async fn a_stop_counts_a_closed_upload_whose_connection_never_opens() {
    for is_cut_short in [false, true] {
        let world = World::new(&[true]).await;
        let client = world.client(world.config(), 1).await;
        world.relays[0].reachable.send_replace(false);
        let port = world.origin.port();
        let (_, mut closed) = socks(&client, port, &content(40_000)).await;
        closed.shutdown().await.unwrap();
        let (_, mut empty) = socks(&client, port, b"").await;
        empty.shutdown().await.unwrap();
        let _open = socks(&client, port, &content(40_000)).await;
        let mut plain = connect(client.addresses().http.unwrap()).await.unwrap();
        let put = format!("PUT http://localhost:{port}/ HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi");
        plain.write_all(put.as_bytes()).await.unwrap();
        plain.shutdown().await.unwrap();
        if is_cut_short {
            timeout(Duration::from_secs(1), client.finish_uploads()).await.unwrap_err();
        }
        client.stop().await.unwrap();
        assert_eq!(client.check_uploads().unwrap_err().0, 2, "cut short: {is_cut_short}");
    }
}

#[simulated]
async fn a_proxy_that_other_devices_can_reach_needs_a_password() {
    let world = World::new(&[true]).await;
    let shared = Some(([0, 0, 0, 0], 0).into());
    let socks = Config { socks: shared, ..world.config() };
    for config in [socks.clone(), Config { http: shared, ..world.config() }] {
        let error = world.try_client(config).await.err().expect("anyone can spend her credit");
        assert!(error.to_string().contains("proxy_password"), "{error}");
    }
    let proxy_password = Some("secret".to_owned().try_into().unwrap());
    world.client(Config { proxy_password, ..socks }, 1).await;
}
