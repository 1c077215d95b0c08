//! Floods a network on this machine with reads, and says how many got into its log.
//!
//!     freeload NETWORK_FILE SECONDS ADDRESSES ITEMS blurt|enter|pay
//!
//! Each read asks for so many accounts. The last word is what it does about paying:
//!
//! - `blurt` pays nothing, and writes one request over and over without waiting;
//! - `enter` pays for its connections, and for no read;
//! - `pay` pays whatever it is asked.

use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::{self, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tollgate_protocol::rpc::{self, Request};
use tollgate_protocol::{AccountId, Endpoint, Network, NetworkId, Query, Transaction};
use tollgate_uplink::{Direct, Route, Uplink, tls};

const AT_ONCE: usize = 2_000;
const BLURTERS: usize = 64;
const USAGE: &str = "usage: freeload NETWORK_FILE SECONDS ADDRESSES ITEMS blurt|enter|pay";

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |place: usize| {
        arguments.get(place).and_then(|argument| argument.parse().ok()).expect(USAGE)
    };
    let [seconds, addresses, items]: [u32; 3] = [1, 2, 3].map(number);
    let manner = arguments.get(4).expect(USAGE).as_str();
    let items = items as usize;
    let (network, endpoints) =
        tollgate_config::load_network(Path::new(&arguments[0])).expect(USAGE);
    let source =
        |prefix| Ipv4Addr::from_bits(Ipv4Addr::new(127, 9, 0, 1).to_bits() + prefix).into();
    let pairs: Vec<(Endpoint, IpAddr)> = (0..addresses)
        .flat_map(|prefix| endpoints.iter().map(move |endpoint| (endpoint.clone(), source(prefix))))
        .collect();
    let ends = Instant::now() + Duration::from_secs(seconds.into());
    let mut flooders = JoinSet::new();
    if manner == "blurt" {
        for (to, source) in pairs.iter().cycle().take(BLURTERS.max(pairs.len())) {
            flooders.spawn(blurt(network.id(), to.clone(), *source, items, ends));
        }
    } else {
        let route = |(to, source): &(Endpoint, IpAddr)| {
            Arc::new(Direct::new(network.id(), to, Some(*source)))
        };
        let routes: Vec<_> = pairs.iter().map(route).collect();
        for route in routes.iter().cycle().take(AT_ONCE.max(routes.len())) {
            flooders.spawn(flood(network.clone(), route.clone(), items, manner == "pay", ends));
        }
    }
    let (sent, logged): (Vec<_>, Vec<_>) = flooders.join_all().await.into_iter().unzip();
    println!("{} sent, {} logged", sent.iter().sum::<u64>(), logged.iter().sum::<u64>());
}

fn read(items: usize) -> Transaction {
    Transaction::query(Query::Accounts(vec![AccountId(tollgate_runtime::random()); items]))
}

async fn flood(
    network: Network,
    route: Arc<dyn Route>,
    items: usize,
    pays: bool,
    ends: Instant,
) -> (u64, u64) {
    let uplink = Uplink::new(network, vec![route.clone()]);
    let mut sent = 0;
    let mut logged = 0;
    while Instant::now() < ends {
        let request = Request::Submit(read(items));
        let is_logged = if pays {
            uplink.ask(&request, Some).await.is_ok()
        } else {
            let reply = route.exchange(rpc::encode(&request).into()).await;
            reply.is_ok_and(|reply| matches!(rpc::decode_reply(&reply), Ok(Ok(_))))
        };
        sent += 1;
        logged += u64::from(is_logged);
    }
    (sent, logged)
}

/// It reads no answer, so it cannot say what was logged.
async fn blurt(
    network: NetworkId,
    to: Endpoint,
    source: IpAddr,
    items: usize,
    ends: Instant,
) -> (u64, u64) {
    let body = rpc::encode(&Request::Submit(read(items)));
    let head = format!("POST {} HTTP/1.1\r\nContent-Length: {}\r\n\r\n", rpc::PATH, body.len());
    let copies = 1 + 16_384 / (head.len() + body.len());
    let mut sent = 0;
    let volley = [head.as_bytes(), &body].concat().repeat(copies);
    let mut call = async || -> io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((source, 0).into())?;
        let stream = socket.connect(to.api.parse().expect("an address, and no name")).await?;
        let stream = tls::connector(network, to.id).connect(tls::server_name(), stream).await?;
        let (mut answers, mut requests) = io::split(stream);
        let write = async {
            loop {
                requests.write_all(&volley).await?;
                sent += copies as u64;
            }
        };
        let mut nowhere = io::sink();
        tokio::select! {
            ended = write => ended,
            ended = io::copy(&mut answers, &mut nowhere) => ended.map(drop),
        }
    };
    while Instant::now() < ends {
        let _ = tokio::time::timeout_at(ends.into(), call()).await;
    }
    (sent, 0)
}
