//! Wallets for load tests, which have more users than a process has files or memory for.

use std::num::NonZeroU32;

use parking_lot::Mutex;
use tollgate_protocol::{ByteCount, ChannelTerms, Generation, SecretKey};
use tollgate_uplink::Uplink;

use crate::Wallet;
use crate::record::{ChangeTo, Channel, ChannelStage, KeyChain, KeySlot};

/// How such a wallet differs from any other.
pub(crate) struct LoadTest {
    /// How many it stands for. Its maintenance runs that many times as often.
    pub users: NonZeroU32,
    /// The keys of channels that it did not open.
    inherited: Mutex<Vec<SecretKey>>,
}

impl Default for LoadTest {
    fn default() -> Self {
        Self { users: NonZeroU32::MIN, inherited: Mutex::default() }
    }
}

impl LoadTest {
    /// Inherited channels take the slots from here on, which no sequence of notes reaches.
    const FIRST_SLOT: u32 = 1 << 31;

    pub fn key_of(&self, slot: KeySlot) -> Option<SecretKey> {
        let place = slot.index.checked_sub(Self::FIRST_SLOT)?;
        self.inherited.lock().get(place as usize).cloned()
    }
}

impl Wallet {
    /// A wallet for a load test. It saves nothing, and does the upkeep of so many users' wallets.
    pub fn for_load_test(key: SecretKey, uplink: Uplink, users: NonZeroU32) -> Self {
        let load_test = LoadTest { users, ..LoadTest::default() };
        let wallet = Self::new(key, None, None, uplink.clone(), uplink, load_test).start();
        wallet.assume_new_key();
        wallet
    }

    /// Like [`Self::give_back`], for a channel that a load test put in the genesis. No wallet can have opened
    /// that, since its keys depend on the genesis.
    pub fn give_back_inherited(&self, key: SecretKey, terms: ChannelTerms, signed: ByteCount) {
        let index = {
            let mut inherited = self.core.load_test.inherited.lock();
            inherited.push(key);
            LoadTest::FIRST_SLOT + inherited.len() as u32 - 1
        };
        let slot = KeySlot { generation: Generation(0), chain: KeyChain::Change, index };
        let stage = ChannelStage::Returning(ChangeTo::Notes);
        let channel = Channel { slot, terms, signed, stage };
        self.core.state.lock().record.channels.insert(terms.id, channel);
        self.core.wake_maintenance.notify_one();
    }
}
