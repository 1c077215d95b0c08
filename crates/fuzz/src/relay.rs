//! A whole running relay, cut off from the ledger, reached by two connections that hold real channels
//! and make no sense. It must not panic, and afterwards must still answer a newcomer.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use async_trait::async_trait;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tollgate_protocol::{ByteCount, ChannelTerms, Epoch, Receipt, SecretKey};
use tollgate_relay::{Config, Dial, PayingClient, Relay, RelayHooks};
use tollgate_transport::wire::{self, Attach, FromClient, Payment, Request};
use tollgate_transport::{Denial, RelayConnection, Target, Transport, Tunnel, TunnelOptions};
use tollgate_uplink::Uplink;

use crate::world::*;

static RELAY: LazyLock<(Runtime, Relay, tempfile::TempDir)> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("a runtime");
    let data = tempfile::tempdir().expect("a folder");
    let listen = ([127, 0, 0, 1], 0).into();
    let config = Config { data: data.path().into(), listen, claim_mbps: 1e4, ..Config::default() };
    let hooks = RelayHooks { dial: Some(Arc::new(Nowhere)), ..RelayHooks::default() };
    let uplink = Uplink::new(network().clone(), Vec::new());
    let start = async { tollgate_relay::start_with(config, key(0).clone(), uplink, hooks) };
    let relay = runtime.block_on(start).expect("the relay starts");
    (runtime, relay, data)
});

pub fn connections(bytes: &[u8]) {
    let (runtime, relay, _) = &*RELAY;
    runtime.block_on(async {
        _ = misbehave(relay, Unstructured::new(bytes)).await;
        let newcomer = async {
            Tunnel::connect(&relay.contact(), &TunnelOptions::default()).await?.ping().await
        };
        newcomer.await.expect("the relay should still answer");
    });
}

async fn misbehave(relay: &Relay, mut input: Unstructured<'_>) -> Result<()> {
    static RUNS: AtomicU64 = AtomicU64::new(0);
    let id = network().id();
    let run = RUNS.fetch_add(1, Relaxed);
    let keys = [0u8, 1, 2].map(|index| SecretKey::from_seed(key(index).derive("run", &run)));
    let mut ends = Vec::new();
    let mut streams = Vec::new();
    for _ in 0..2 {
        let link = RelayConnection::connect(&relay.contact(), None)
            .await
            .expect("the relay should listen");
        ends.push((link.session(), link));
    }
    for _ in 0..24 {
        let (control, link) = &mut ends[input.choose_index(2)?];
        let key = input.choose(&keys)?;
        let total = ByteCount(number(&mut input)?);
        let channel = key.id();
        let receipt = *Receipt::sign(id, key, total);
        let message = match input.int_in_range(0..=8)? {
            0 | 1 => {
                let deposit = ByteCount(1 << (16 + key.public().0[0] % 40));
                let proof = proof_of(ChannelTerms {
                    id: channel,
                    deposit,
                    expires: Epoch(u64::MAX),
                    ..terms(0)
                });
                let signature = key.sign(id, &link.binding());
                let receipt = input.arbitrary::<bool>()?.then_some(receipt);
                wire::frame(&FromClient::Attach(Box::new(Attach {
                    channel,
                    proof,
                    signature,
                    receipt,
                })))
            }
            2 | 3 => {
                let taken = vec![(input.int_in_range(0..=9)?, ByteCount(number(&mut input)?))];
                wire::frame(&FromClient::Payment(Payment { receipts: vec![receipt], taken }))
            }
            4 => wire::frame(&FromClient::Release(channel)),
            5 => input.arbitrary::<Vec<u8>>()?.into(),
            6 => {
                let requests = [
                    Request::Ledger,
                    Request::Census,
                    Request::Standby,
                    Request::Call,
                    Request::Callback,
                ];
                let exchange = link.exchange(
                    input.choose(&requests)?.clone(),
                    input.arbitrary::<Vec<u8>>()?.into(),
                );
                drop(timeout(Duration::from_millis(1), exchange).await);
                continue;
            }
            _ => {
                let host = input.arbitrary::<Option<String>>()?.unwrap_or("example.org".into());
                if let Ok(stream) = link.stream(&Target::Host { host, port: 443 }).await {
                    stream.write(vec![0; total.0 as usize % 70_000].into());
                    if input.arbitrary()? {
                        stream.finish();
                    }
                    streams.push(stream);
                }
                streams.truncate(input.int_in_range(0..=8)?);
                continue;
            }
        };
        control.write(message);
        tokio::time::sleep(Duration::ZERO).await;
    }
    Ok(())
}

/// A destination that takes anything and never stops sending, so that nothing leaves this machine.
struct Nowhere;

#[async_trait]
impl Dial for Nowhere {
    async fn dial(
        &self,
        _: PayingClient,
        _: &Target,
    ) -> std::result::Result<Box<dyn Transport>, Denial> {
        Ok(Box::new(tokio::io::join(tokio::io::repeat(7), tokio::io::sink())))
    }
}
