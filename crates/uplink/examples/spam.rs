//! Tries to make a network on this machine work for nothing, and says how much got into its log.
//!
//!     spam NETWORK_FILE KEY_FILE SECONDS ADDRESSES ATTACK
//!
//! The key's account pays for the set-up, and needs 2 GB. No proof of work is done for the flood.
//!
//! - `copies`: claims of 1,024 copies of one receipt, which raises a total by one unit.
//! - `ghosts`: a bonded relay's claims for a channel that does not exist.
//! - `accounts`: 1,024 single units, each passed from one new account to the next.
//! - `rebond`: a bonded relay changes its entry again and again.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::*;
use tollgate_runtime::Instant;
use tollgate_uplink::{Direct, Route, Uplink};

const USAGE: &str =
    "usage: spam NETWORK_FILE KEY_FILE SECONDS ADDRESSES copies|ghosts|accounts|rebond";
const CLAIMS_AT_ONCE: usize = 64;
const CHAINS_OF_ACCOUNTS: u64 = 1024;

struct Attacker {
    uplink: Uplink,
    key: SecretKey,
    routes: Vec<Direct>,
    duration: Duration,
    epoch: Epoch,
    sent: AtomicU64,
    logged: AtomicU64,
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [network, key, seconds, addresses, attack] = &arguments[..] else { panic!("{USAGE}") };
    let (network, endpoints) = tollgate_config::load_network(Path::new(network)).expect(USAGE);
    let mut routes = Vec::new();
    for address in 0..addresses.parse().expect(USAGE) {
        let source = Ipv4Addr::from_bits(Ipv4Addr::new(127, 9, 0, 1).to_bits() + address).into();
        routes.extend(endpoints.iter().map(|to| Direct::new(network.id(), to, Some(source))));
    }
    let uplink = Uplink::direct(network, &endpoints, None);
    let attacker = Arc::new(Attacker {
        epoch: uplink.tip().await.expect("the network is up").epoch,
        uplink,
        key: tollgate_platform::files::read_key(Path::new(key)).expect(USAGE),
        routes,
        duration: Duration::from_secs(seconds.parse().expect(USAGE)),
        sent: AtomicU64::new(0),
        logged: AtomicU64::new(0),
    });
    match attack.as_str() {
        "copies" => attacker.claim(&attacker.open_channel().await, SecretKey::generate).await,
        "ghosts" => {
            attacker.order(attacker.bond(0)).await;
            attacker.claim(&SecretKey::generate(), || attacker.key.clone()).await;
        }
        "accounts" => attacker.pass_units_on().await,
        "rebond" => attacker.rebond().await,
        _ => panic!("{USAGE}"),
    }
    println!("{} sent, {} ran", attacker.sent.load(Relaxed), attacker.logged.load(Relaxed));
}

impl Attacker {
    async fn claim(&self, channel: &SecretKey, sender: impl Fn() -> SecretKey) {
        let network = self.uplink.network().id();
        let ends = Instant::now() + self.duration;
        let total = AtomicU64::new(1);
        let flood = async |_| {
            while Instant::now() < ends {
                let receipt =
                    Receipt::sign(network, channel, ByteCount(total.fetch_add(1, Relaxed)));
                let claims =
                    Claims { receipts: vec![*receipt; Transaction::MAX_ITEMS], close: Vec::new() };
                self.send(Transaction::Claims(Signed::new(network, &sender(), claims))).await;
            }
        };
        join_all((0..CLAIMS_AT_ONCE).map(flood)).await;
    }

    async fn pass_units_on(self: &Arc<Self>) {
        let pay = |to: &SecretKey| Action::Transfer { to: to.id(), amount: Amount(1) };
        let mut holders = Vec::new();
        for _ in 0..CHAINS_OF_ACCOUNTS {
            holders.push(SecretKey::generate());
        }
        let first = self.uplink.account(self.key.id()).await.expect("an answer").next_nonce;
        for (nonce, holder) in (first..).zip(&holders) {
            self.uplink
                .submit(self.sign(&self.key, nonce, pay(holder)))
                .await
                .expect("it has credit");
        }
        let ends = Instant::now() + self.duration;
        let chain = |mut holder: SecretKey| {
            let this = self.clone();
            tokio::spawn(async move {
                let mut next = SecretKey::generate();
                while Instant::now() < ends {
                    if this.send(this.sign(&holder, 0, pay(&next))).await {
                        holder = std::mem::replace(&mut next, SecretKey::generate());
                    }
                }
            })
        };
        join_all(holders.into_iter().map(chain)).await;
    }

    async fn rebond(&self) {
        let ends = Instant::now() + self.duration;
        while Instant::now() < ends {
            let next = self.uplink.account(self.key.id()).await.expect("an answer").next_nonce;
            let route = &self.routes[next as usize % self.routes.len()];
            let orders =
                (next..next + 256).map(|nonce| self.sign(&self.key, nonce, self.bond(nonce)));
            join_all(orders.map(|order| self.send_by(route, order))).await;
        }
    }

    async fn open_channel(&self) -> SecretKey {
        let network = self.uplink.network();
        let relay = self.uplink.draw(self.epoch).await.expect("a draw").roster.relays[0].id;
        let purchase = Purchase::Channel { relay, deposit: ByteCount(3 << 20) };
        let pay =
            Pay::new(network.id(), self.key.id(), self.epoch.next(), rand::random(), &[], purchase);
        let (payment, key) = pay.sign(network.id(), &self.key);
        self.uplink.submit(payment).await.expect("the account has credit");
        key
    }

    fn bond(&self, claim: u64) -> Action {
        let stake = self.uplink.network().params().relay_stake;
        Action::Relay { stake, claim: Rate(1 + claim), tag: AddressTag([9; 16]) }
    }

    fn sign(&self, key: &SecretKey, nonce: u64, action: Action) -> Transaction {
        let order =
            AccountTx { nonce, valid_through: self.epoch.plus(AccountTx::LIFE_EPOCHS), action };
        Transaction::Account(Signed::new(self.uplink.network().id(), key, order))
    }

    async fn order(&self, action: Action) {
        let order = self.uplink.sign_order(&self.key, action).await.expect("an answer");
        self.uplink.submit(order).await.expect("the key has credit");
    }

    async fn send(&self, transaction: Transaction) -> bool {
        self.send_by(
            &self.routes[self.sent.load(Relaxed) as usize % self.routes.len()],
            transaction,
        )
        .await
    }

    /// Whether it ran. If not, this pauses, so that refusals do not use up the address's connections.
    async fn send_by(&self, route: &Direct, transaction: Transaction) -> bool {
        self.sent.fetch_add(1, Relaxed);
        let reply = route.exchange(rpc::encode(&Request::Submit(transaction)).into()).await;
        let ran = match reply.map(|reply| rpc::decode_reply(&reply)) {
            Ok(Ok(Ok(Response::Proof(proof)))) => {
                !matches!(proof.unverified().result, TxResult::Refused(_))
            }
            _ => false,
        };
        self.logged.fetch_add(ran.into(), Relaxed);
        if !ran {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        ran
    }
}
