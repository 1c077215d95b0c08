//! What a wiretap near a validator sees, and requests sealed to the validators' shared key.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{AccountId, Endpoint, GatewayKey, Query, Transaction};
use tollgate_uplink::{Direct, GatewayKeys, Uplink};

use crate::rig::{Rig, eventually};

/// Passes connections on to `api`, and records what goes that way.
async fn wiretap(api: String, heard: Arc<Mutex<Vec<u8>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            let (mut requests, mut to_caller) = caller.into_split();
            let (mut answers, mut onward) = TcpStream::connect(&api).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut to_caller).await });
            let heard = heard.clone();
            tokio::spawn(async move {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = requests.read(&mut buffer).await {
                    heard.lock().extend(&buffer[..length]);
                    onward.write_all(&buffer[..length]).await.ok();
                }
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiretap_reads_nothing_and_another_validator_cannot_answer_in_ones_place() {
    let rig = Rig::started(600_000).await;
    let heard = Arc::new(Mutex::new(Vec::new()));
    let api = wiretap(rig.endpoints[0].api.clone(), heard.clone()).await;
    let through_wiretap = |validator: &Endpoint| {
        let endpoint = Endpoint { api: api.clone(), ..validator.clone() };
        Uplink::direct(rig.network.clone(), &[endpoint], None)
    };
    let uplink = through_wiretap(&rig.endpoints[0]);
    let account = AccountId([7; 32]);
    eventually("an answer", async || uplink.account(account).await.ok()).await;
    assert!(!heard.lock().is_empty() && !heard.lock().windows(32).any(|bytes| bytes == account.0));
    assert_eq!(through_wiretap(&rig.endpoints[1]).tip().await, Err(RpcError::Unreachable.into()));

    let (status, body) = rig.http(0, "POST /v1/rpc", &rpc::encode(&Request::Tip)).await;
    assert!(status == 400 && matches!(rpc::decode_reply(&body), Ok(Err(RpcError::Malformed(_)))));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_validator_opens_sealed_requests_as_the_key_changes_and_after_a_wipe() {
    let mut rig = Rig::started(1_000).await;
    let keys = GatewayKeys::new(rig.network.clone());
    let read = async |rig: &Rig, validator: usize| {
        let route = keys.through(Direct::new(rig.network.id(), &rig.endpoints[validator], None));
        let uplink = Uplink::new(rig.network.clone(), vec![Arc::new(route)]);
        eventually("a sealed answer", async || uplink.account(rig.user.id()).await.ok()).await
    };
    let key = async || match rig.uplink.ask(&Request::GatewayKey, Some).await {
        Ok(Response::GatewayKey(key)) => Some(key.verify(&rig.network).unwrap().clone()),
        _ => None,
    };
    let first = eventually("a key", key).await;
    for validator in 0..4 {
        read(&rig, validator).await;
    }

    rig.settle(0, 2 * GatewayKey::EPOCHS + 1).await;
    let query = Request::Submit(Transaction::query(Query::Accounts(Vec::new())));
    let (sealed, _) = first.seal(&rpc::encode(&query), 0).unwrap();
    assert_eq!(rig.through(0).forward(sealed).await, Err(RpcError::StaleKey.into()));
    read(&rig, 0).await;

    rig.stop(3).await;
    std::fs::remove_dir_all(rig.data(3)).unwrap();
    rig.start(3);
    read(&rig, 3).await;
    rig.finish().await;
}
