//! Those who carry a wallet's requests cannot use them to undo its notes' blindness.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;
use tollgate_protocol::rpc::{self, Reply, Request, RpcError};
use tollgate_protocol::*;
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::{ChangeTo, Wallet};

use crate::accounting::{EPOCH, FUNDS, GENERATION_EPOCHS, SIZE, World};

/// A route that remembers what it has been shown, and may pay for a blinded point ahead of the wallet.
struct Snoop {
    ledger: Uplink,
    /// The account that pays for the next point that it sees.
    funds: Mutex<Option<SecretKey>>,
    asked: Mutex<BTreeSet<BlindedMessage>>,
    serials: Mutex<BTreeSet<PublicKey>>,
}

impl Snoop {
    fn new(world: &World) -> Arc<Self> {
        Arc::new(Self {
            ledger: world.chain.uplink(),
            funds: Mutex::default(),
            asked: Mutex::default(),
            serials: Mutex::default(),
        })
    }

    fn uplink(self: &Arc<Self>) -> Uplink {
        Uplink::new(self.ledger.network().clone(), vec![self.clone()])
    }

    async fn front_run(&self, blinded: BlindedMessage) {
        let Some(key) = self.funds.lock().take() else { return };
        let note = NoteRequest { denomination: Denomination::SMALLEST, blinded };
        let order = self.ledger.sign_order(&key, Action::Withdraw(vec![note])).await.unwrap();
        self.ledger.submit(order).await.unwrap();
    }
}

#[async_trait]
impl Route for Snoop {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let request = rpc::decode_request(&request).unwrap();
        if let Request::Mint(points)
        | Request::Submit(Transaction::Query { query: Query::Issued(points), .. }) = &request
        {
            self.asked.lock().extend(points.iter().map(|(_, point)| *point));
            self.front_run(points[0].1).await;
        }
        if let Some(&point) = request.transaction().map(points_of).unwrap_or_default().first() {
            self.front_run(point).await;
        }
        if let Some(Transaction::Query { query: Query::Notes(serials), .. }) = request.transaction()
        {
            self.serials.lock().extend(serials.iter().map(|(_, key)| *key));
        }
        let reply: Reply = self.ledger.ask(&request, Some).await.map_err(|_| RpcError::Busy);
        Ok(rpc::encode(&reply).into())
    }
}

fn points_of(transaction: &Transaction) -> Vec<BlindedMessage> {
    let Transaction::Account(order) = transaction else { return Vec::new() };
    let Action::Withdraw(notes) = &order.unverified().action else { return Vec::new() };
    notes.iter().map(|note| note.blinded).collect()
}

async fn open_through(world: &World, carrier: &Arc<Snoop>, bank: &Arc<Snoop>) -> Wallet {
    sleep(Duration::from_millis(1)).await;
    let folder = world.folder.path();
    let wallet = Wallet::open_as(
        &tollgate_platform::home::Home::within(world.folder.path()).take().unwrap(),
        world.key.clone(),
        folder,
        carrier.uplink(),
        bank.uplink(),
    );
    wallet.unwrap()
}

#[tokio::test(start_paused = true)]
async fn no_point_that_a_restart_asks_about_turns_up_in_a_channels_order() {
    for absence in [EPOCH, GENERATION_EPOCHS * EPOCH] {
        let world = World::new(FUNDS).await;
        let wallet = world.wallet().await;
        world.open(&wallet).await.unwrap();
        wallet.stop().await.unwrap();
        drop(wallet);
        sleep(absence).await;

        let snoop = Snoop::new(&world);
        let wallet = open_through(&world, &snoop, &snoop).await;
        wallet.catch_up().await.unwrap();
        let asked_at_start = snoop.asked.lock().clone();
        world.audit(&wallet).await;
        let mut in_change = Vec::new();
        for transaction in world.chain.log() {
            if matches!(&transaction, Transaction::Account(order) if order.signer::<AccountId>() != wallet.account())
            {
                in_change.extend(points_of(&transaction));
            }
        }
        assert!(!asked_at_start.is_empty() && !in_change.is_empty());
        assert!(in_change.iter().all(|point| !asked_at_start.contains(point)));
    }
}

#[tokio::test(start_paused = true)]
async fn paying_for_a_wallets_point_shows_the_payer_that_note_and_no_other() {
    for at_restart in [false, true] {
        let world = World::new(FUNDS).await;
        let carrier = Snoop::new(&world);
        let bank = Snoop::new(&world);
        let mut wallet = open_through(&world, &carrier, &bank).await;
        wallet.expect(SIZE, 8);
        sleep(EPOCH).await;
        let channel = world.open(&wallet).await.unwrap();
        // The opening has asked about its own note.
        assert_eq!(std::mem::take(&mut *carrier.serials.lock()).len(), 1);
        if at_restart {
            drop(wallet);
            *bank.funds.lock() = Some(world.gift.key());
            wallet = open_through(&world, &carrier, &bank).await;
        } else {
            *carrier.funds.lock() = Some(world.gift.key());
        }
        world.claim(&channel, 1 << 20, true).await;
        wallet.give_back(channel.key.id(), ChangeTo::Notes);
        sleep(2 * EPOCH).await;
        assert_eq!(carrier.serials.lock().len(), 1);
        assert!(carrier.asked.lock().len() < 16, "future change points were shown");
        assert_eq!(world.audit(&wallet).await, world.fee(1) + Amount(1 << 20));
    }
}

#[tokio::test(start_paused = true)]
async fn a_note_that_recovery_has_shown_opens_no_channel() {
    let world = World::new(FUNDS).await;
    let snoop = Snoop::new(&world);
    let wallet = open_through(&world, &snoop, &snoop).await;
    wallet.expect(SIZE, 8);
    sleep(EPOCH).await;
    wallet.restore().await.unwrap();
    world.open(&wallet).await.unwrap();
    assert_eq!(snoop.serials.lock().len(), 8);
    let opening = world.chain.log().into_iter().find_map(|transaction| match transaction {
        Transaction::Spend(Spend { notes, purpose: Purpose::Channel(_), .. }) => Some(notes),
        _ => None,
    });
    assert!(opening.unwrap().iter().all(|note| !snoop.serials.lock().contains(&note.key)));
}
