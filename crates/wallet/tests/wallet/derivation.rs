//! A wallet's keys are those of `docs/protocol.md`, so that another implementation can restore it.

use tollgate_protocol::{Pay, SecretKey, Transaction};

use crate::accounting::{FUNDS, World};

#[tokio::test(start_paused = true)]
async fn a_first_note_purse_and_channel_have_the_keys_that_the_specification_derives() {
    const DIRECT: u8 = 0;
    let world = World::new(FUNDS).await;
    let channel = world.open(&world.wallet().await).await.unwrap();
    let network = world.chain.network().id();
    let note = world.key.derive("tollgate/wallet/note/1", &(network, 0u64, 1u32));
    let purse = world.key.derive("tollgate/wallet/purse/1", &(network, DIRECT, 1u32));
    let [note, purse] = [note, purse].map(SecretKey::from_seed);
    let Some(Transaction::Pay(pay)) = world.chain.log().pop() else { panic!("no payment") };
    assert_eq!((pay.signer(), pay.unverified().notes[0].0.key), (purse.public(), note.public()));
    assert_eq!(
        Pay::key_for(&purse, pay.unverified().valid_through, 0).public(),
        channel.key.public()
    );
}
