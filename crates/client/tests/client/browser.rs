//! A real browser, through two hops, the first of which has to be reached by punching a hole.

use std::convert::Infallible;
use std::process::Stdio;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tollgate_client::{Config, Hops};
use tollgate_testkit::loopback::listen;
use tollgate_transport::{Denial, Target};

use crate::world::{Act, World, signed};

const SCRIPT_BYTES: usize = 2_000_000;

#[tokio::test(flavor = "multi_thread")]
async fn chromium_loads_an_https_page_through_two_hops_by_either_proxy() {
    let mut world = World::new(&[false]).await;
    let port = site().await;
    world.add_hidden().await;
    // A rendezvous sees the user's address, so the exit is a third relay. Only the hidden one leads there.
    world.add_wired(2, true).await;
    *world.relays[0].conduct.act.lock() = Act::Deny(Denial::Forbidden);
    let mut config = Config { hops: Hops::Two, ..world.config() };
    config.invite.as_mut().unwrap().relays.remove(0);
    let client = world.client(config, 1).await;
    let addresses = client.addresses();
    for proxy in [
        format!("socks5://{}", addresses.socks.unwrap()),
        format!("http://{}", addresses.http.unwrap()),
    ] {
        let profile = tempfile::tempdir().unwrap();
        let browser = tokio::process::Command::new("chromium")
            .args([
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-background-networking",
            ])
            .args(["--ignore-certificate-errors", "--dump-dom", "--proxy-bypass-list=<-loopback>"])
            // The browser can resolve nothing, so the exit must.
            .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .arg(format!("--proxy-server={proxy}"))
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .arg(format!("https://localhost:{port}/"))
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .output();
        let output = tokio::time::timeout(Duration::from_secs(120), browser).await.unwrap();
        let page = output
            .expect("this test needs chromium; scripts/install-test-tools installs it")
            .stdout;
        let page = String::from_utf8_lossy(&page);
        assert!(
            page.contains(&format!("<p>{SCRIPT_BYTES} over https:</p>")),
            "by {proxy}: {page:.300}"
        );
    }
    client.stop().await.unwrap();
    let [first, exit] = [1, 2].map(|place| signed(&client, Some(world.relays[place].id())));
    assert!(first > exit && exit > 2 * SCRIPT_BYTES as u64, "{first} and {exit}");
    assert!(
        world.relays[1]
            .conduct
            .targets
            .lock()
            .iter()
            .all(|target| matches!(target, Target::Relay(_)))
    );
    assert_eq!(*world.departures.lock(), [], "real TLS must not be taken for junk");
}

pub fn http_2_acceptor() -> (tokio_rustls::TlsAcceptor, rustls::pki_types::CertificateDer<'static>)
{
    let site = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let mut config = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth()
    .with_single_cert(vec![site.cert.der().clone()], site.signing_key.into())
    .unwrap();
    config.alpn_protocols = vec![b"h2".to_vec()];
    (std::sync::Arc::new(config).into(), site.cert.der().clone())
}

/// Serves a page that only a whole, long script can complete.
async fn site() -> u16 {
    let listener = listen();
    let (tls, _) = http_2_acceptor();
    let port = listener.local_addr().unwrap().port();
    let answer = async |request: Request<Incoming>| {
        let (kind, body) = match request.uri().path() {
            "/" => ("text/html", "<p></p><script src=/long.js></script>".to_owned()),
            _ => {
                let text =
                    format!("'{}'.length + ' over ' + location.protocol", "x".repeat(SCRIPT_BYTES));
                ("text/javascript", format!("document.querySelector('p').textContent = {text}"))
            }
        };
        let response = Response::builder().header("content-type", kind);
        Ok::<_, Infallible>(response.body(Full::new(Bytes::from(body))).unwrap())
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let handshake = tls.accept(stream);
            tokio::spawn(async move {
                let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
                let stream = TokioIo::new(handshake.await?);
                let service = hyper::service::service_fn(answer);
                server.serve_connection(stream, service).await.map_err(std::io::Error::other)
            });
        }
    });
    port
}
