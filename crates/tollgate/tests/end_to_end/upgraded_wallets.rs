//! Wallets that e217baac left in every state come through whole, though their sweep is killed at each of its
//! transactions. `tests/archives/write_wallets.py` says what the archive holds.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tollgate_platform::files::{self, FolderLock};
use tollgate_protocol::rpc::{self, Reply, RpcError};
use tollgate_protocol::{Amount, Claims, SecretKey, Signed, Transaction};
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::{Wallet, retry};

use crate::devnet::{Devnet, Node, total};
use crate::upgrade::{PROGRAM, in_own_network, json, unpack, upgrade};

/// What each user was founded with.
const CREDIT: u64 = 2_000_000_000;
/// More than her passes, channels and downloads can have cost.
const MOST_SPENT: u64 = 12 << 20;

/// Has each transaction run, and then kills the wallet before it hears of that.
struct Killer(Uplink, Arc<Notify>);

#[async_trait]
impl Route for Killer {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let request = rpc::decode_request(&request).unwrap();
        let response = self.0.ask(&request, Some).await.or(Err(RpcError::Unreachable))?;
        if request.transaction().is_some_and(|it| !matches!(it, Transaction::Query { .. })) {
            self.1.notify_one();
            std::future::pending::<()>().await;
        }
        Ok(rpc::encode(&Reply::Ok(response)).into())
    }
}

/// Returns the wallet once it knows its balance, and how often it was killed first.
async fn sweep(user: &Node, ledger: &Uplink, has_file: bool) -> (Wallet, usize) {
    let key = files::read_key(&user.data.with_file_name("wallet.key")).unwrap();
    for kills in 0..100 {
        let kill = Arc::new(Notify::new());
        let route = Arc::new(Killer(ledger.clone(), kill.clone()));
        let wallet =
            open(&key, &user.data, Uplink::new(ledger.network().clone(), vec![route]), has_file)
                .await;
        tokio::select! {
            caught_up = retry(|| wallet.catch_up()) => caught_up.unwrap(),
            () = kill.notified() => continue,
        }
        drop(wallet);
        return (open(&key, &user.data, ledger.clone(), true).await, kills);
    }
    panic!("the sweep of {} never ends", user.name);
}

async fn open(key: &SecretKey, folder: &Path, uplink: Uplink, has_file: bool) -> Wallet {
    while FolderLock::take(folder).is_err() {
        sleep(Duration::from_millis(10)).await;
    }
    if !has_file {
        fs::remove_file(folder.join("wallet")).ok();
    }
    Wallet::open(key.clone(), folder, uplink).unwrap()
}

/// Checks that the wallets have all that the ledger holds outside the relay's account.
async fn assert_whole(net: &Devnet, wallets: &[Wallet], relay: &SecretKey) {
    let mut found = 0;
    for wallet in wallets {
        retry(|| wallet.catch_up()).await.unwrap();
        let balance = wallet.balance().total().0;
        assert!((CREDIT - MOST_SPENT..=CREDIT).contains(&balance), "{:?}", wallet.balance());
        found += balance;
    }
    let earned = wallets[0].uplink().account(relay.id()).await.unwrap().balance.0;
    let places = net.all("validator")[0].read("/v1/supply")["where"].take();
    let [accounts, notes, escrow] = ["accounts", "notes", "escrow"].map(|it| total([&places], it));
    assert_eq!((notes, found), (0, accounts + escrow - earned));
}

fn comes_through(has_file: bool) {
    let mut net = Devnet::stopped(unpack("wallets"));
    for validator in net.all("validator") {
        json(upgrade(Command::new(PROGRAM), &net.path(&validator.name)));
        net.restart(&validator);
    }
    net.all("validator")[0].read("/v1/supply");
    let (network, endpoints) = tollgate_config::load_network(&net.path("network.toml")).unwrap();
    let relay = files::read_key(&net.path("relay/relay.key")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let ledger = Uplink::direct(network.clone(), &endpoints, None);
        let users = net.all("client");
        let swept = join_all(users.iter().map(|user| sweep(user, &ledger, has_file))).await;
        let (wallets, kills): (Vec<_>, Vec<_>) = swept.into_iter().unzip();
        assert!(kills.iter().sum::<usize>() >= users.len(), "{kills:?}");

        let open = wallets.iter().flat_map(Wallet::channels).filter(|channel| channel.open);
        let close = Vec::from_iter(open.map(|channel| channel.id));
        for wallet in &wallets {
            close.iter().for_each(|id| wallet.give_back(*id));
        }
        let claims = Signed::new(network.id(), &relay, Claims { receipts: Vec::new(), close });
        ledger.submit(Transaction::Claims(claims)).await.unwrap();
        let is_out = |wallet: &Wallet| wallet.balance().total() > wallet.balance().free();
        let change_is_back = async {
            while wallets.iter().any(is_out) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(Duration::from_secs(120), change_is_back).await.unwrap();
        assert_whole(&net, &wallets, &relay).await;
        assert!(wallets.iter().any(|wallet| wallet.balance().notes > Amount::ZERO));

        // The phrase finds it in its new places too.
        drop(wallets);
        let swept = join_all(users.iter().map(|user| sweep(user, &ledger, false))).await;
        assert!(swept.iter().all(|(_, kills)| *kills == 0));
        assert_whole(&net, &Vec::from_iter(swept.into_iter().map(|it| it.0)), &relay).await;
    });
}

#[test]
fn every_old_wallet_comes_through_from_its_file() {
    in_own_network(|| comes_through(true));
}

#[test]
fn every_old_wallet_comes_through_from_its_phrase() {
    in_own_network(|| comes_through(false));
}
