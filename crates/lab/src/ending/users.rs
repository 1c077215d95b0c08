//! Users' work: real wallets that replace channels, in sealed requests that the relays forward.
//!
//! These channels carry no bytes, so that what each relay is owed is known from the start.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tollgate_protocol::{ByteCount, SecretKey, Timestamp};

use super::relay::Relay;
use super::sleep_until;
use crate::generator::{Hop, UserWallet};
use crate::libc_shim::true_time;

/// A wallet replaces a channel this often. Driftway's users do so every half hour, so it stands for many of them.
pub const REPLACEMENT_MS: u64 = 5_000;
const USERS_TO_A_WALLET: NonZeroU32 =
    NonZeroU32::new(1_800_000 / REPLACEMENT_MS as u32).expect("it is not 0");
/// From a user to its relay.
const ROUND_TRIP: Duration = Duration::from_millis(60);

pub struct Users {
    relays: Arc<[Arc<Relay>]>,
    /// When each opening under load began, and when it was done, if it is.
    openings: Mutex<Vec<(Timestamp, Option<Timestamp>)>>,
}

impl Users {
    pub fn new(relays: Arc<[Arc<Relay>]>) -> Arc<Self> {
        Arc::new(Self { relays, openings: Mutex::default() })
    }

    /// Runs one wallet. It buys its stock of notes with a first channel at once, and then waits for the load.
    pub async fn run_wallet(self: Arc<Self>, key: SecretKey, load_begins: Timestamp) {
        let uplinks = [(); UserWallet::ROUTES].map(|()| self.relay().uplink.clone());
        let network = uplinks[0].network().clone();
        let hop = move |route: usize| {
            Some(Hop { uplink: uplinks[route].clone(), round_trip: ROUND_TRIP })
        };
        let wallet = Arc::new(UserWallet::new(&network, key, USERS_TO_A_WALLET, hop, |all| all));
        wallet.resume();
        Box::pin(wallet.open_channel(self.relay().key.id(), None)).await.ok();
        let mut due = load_begins.plus_ms(rand::random_range(0..REPLACEMENT_MS));
        loop {
            sleep_until(due).await;
            tokio::spawn(self.clone().replace_channel(wallet.clone()));
            due = due.plus_ms(REPLACEMENT_MS);
        }
    }

    /// How long each opening took, or has taken so far.
    pub fn waits_s(&self) -> Vec<f64> {
        let now = true_time();
        let wait_s = |&(began, done): &(Timestamp, Option<Timestamp>)| {
            done.unwrap_or(now).ms_since(began) as f64 / 1e3
        };
        self.openings.lock().iter().map(wait_s).collect()
    }

    async fn replace_channel(self: Arc<Self>, wallet: Arc<UserWallet>) {
        let place = {
            let mut openings = self.openings.lock();
            openings.push((true_time(), None));
            openings.len() - 1
        };
        let relay = self.relay();
        let Ok((_, terms)) = wallet.open_channel(relay.key.id(), None).await else { return };
        self.openings.lock()[place].1 = Some(true_time());
        relay.close(terms.id);
        while relay.holds(terms.id) {
            sleep(Duration::from_secs(1)).await;
        }
        wallet.wallet().resume(terms.id, ByteCount::ZERO);
        wallet.wallet().give_back(terms.id);
    }

    fn relay(&self) -> &Relay {
        self.relays.choose(&mut rand::rng()).expect("there are relays")
    }
}
