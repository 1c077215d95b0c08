//! Floods a network on this machine with reads, and says how many got into its log.
//!
//!     freeload NETWORK_FILE SECONDS ADDRESSES ITEMS [pay]
//!
//! Each read asks for so many accounts. With `pay` it makes a stamp whenever it is asked for one.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::{Duration, Instant};

use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{AccountId, Query, Stamp, Transaction};
use tollgate_uplink::{Direct, Route};

const AT_ONCE: usize = 2_000;
const USAGE: &str = "usage: freeload NETWORK_FILE SECONDS ADDRESSES ITEMS [pay]";

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |place: usize| arguments.get(place).and_then(|it| it.parse().ok()).expect(USAGE);
    let [seconds, addresses, items]: [u32; 3] = [1, 2, 3].map(number);
    let (_, endpoints) =
        tollgate_node::config::load_network(Path::new(&arguments[0])).expect(USAGE);
    let source = |line| Ipv4Addr::from_bits(Ipv4Addr::new(127, 9, 0, 1).to_bits() + line).into();
    let routes: Vec<_> = (0..addresses)
        .flat_map(|line| endpoints.iter().map(move |it| Direct::new(&it.api, Some(source(line)))))
        .map(std::sync::Arc::new)
        .collect();
    let (ends, pays) = (Instant::now() + Duration::from_secs(seconds.into()), arguments.len() > 4);
    let mut flooders = tokio::task::JoinSet::new();
    for place in 0..AT_ONCE.max(routes.len()) {
        let route = routes[place % routes.len()].clone();
        flooders.spawn(async move { flood(&route, items as usize, pays, ends).await });
    }
    let (sent, logged): (Vec<_>, Vec<_>) = flooders.join_all().await.into_iter().unzip();
    println!("{} sent, {} logged", sent.iter().sum::<u64>(), logged.iter().sum::<u64>());
}

async fn flood(route: &Direct, items: usize, pays: bool, ends: Instant) -> (u64, u64) {
    let (mut sent, mut logged, mut tolled) = (0, 0, false);
    while Instant::now() < ends {
        let read = Transaction::query(Query::Accounts(vec![AccountId(rand::random()); items]));
        let stamp = (pays && tolled).then(|| Stamp::make(&read, tollgate_node::clock::now()));
        let request = match stamp {
            Some(stamp) => Request::Stamped(read, stamp),
            None => Request::Submit(read),
        };
        let reply = ask(route, &request).await;
        tolled |= matches!(reply, Err(RpcError::Toll));
        sent += 1;
        logged += u64::from(matches!(reply, Ok(Response::Proof(_))));
    }
    (sent, logged)
}

async fn ask(route: &Direct, request: &Request) -> Reply {
    let reply = route.exchange(rpc::encode(request).into()).await?;
    rpc::decode_reply(&reply).unwrap_or(Err(RpcError::Unreachable))
}
