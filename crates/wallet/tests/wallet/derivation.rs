//! A wallet's keys are those of `docs/protocol.md`, so that another implementation can restore it.

use tollgate_protocol::{Generation, SecretKey};

use crate::accounting::{FUNDS, World};

#[tokio::test(start_paused = true)]
async fn a_first_channel_has_a_key_that_the_specification_derives() {
    const ACCOUNT_CHAIN: u8 = 0;
    let world = World::new(FUNDS).await;
    let channel = world.open(&world.wallet().await).await.unwrap();
    let purchase_key = |index: u32| {
        let path = (world.chain.network().id(), Generation(0), ACCOUNT_CHAIN, index);
        let note_key = SecretKey::from_seed(world.key.derive("tollgate/wallet/2", &path));
        note_key.bind(Generation(0)).public()
    };
    assert!((0..64).map(purchase_key).any(|key| key == channel.key.public()));
}
