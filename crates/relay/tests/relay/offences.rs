//! Users who speak the wire by hand, and badly.

use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{ByteCount, Params, Receipt, SecretKey};
use tollgate_relay::Relay;
use tollgate_testkit::loopback::listen;
use tollgate_testkit::simulated;
use tollgate_transport::wire::{self, Attach, Deframer, FromClient, FromRelay, Highest, Payment};
use tollgate_transport::{Ending, Funding, RawStream, Rejection, RelayConnection};

use crate::world::*;

struct Cheater {
    link: RelayConnection,
    control: RawStream,
    messages: Deframer<FromRelay>,
}

impl Cheater {
    async fn connect(relay: &Relay) -> Self {
        let link = RelayConnection::connect(&relay.contact(), None).await.unwrap();
        let control = link.session();
        control.granted().await.unwrap();
        Self { link, control, messages: Deframer::default() }
    }

    fn offer(&self, world: &World, Funding { key, proof, .. }: &Funding) -> Attach {
        let signature = key.sign(world.network().id(), &self.link.binding());
        Attach { channel: key.id(), proof: proof.clone(), signature, receipt: None }
    }

    async fn attach(&mut self, offer: Attach) -> Result<Highest, Rejection> {
        self.say(wire::frame(&FromClient::Attach(Box::new(offer))));
        match self.hear().await {
            FromRelay::Attached(verdict) => verdict,
            other => panic!("{other:?}"),
        }
    }

    fn say(&mut self, bytes: Bytes) {
        self.control.write(bytes);
    }

    async fn hear(&mut self) -> FromRelay {
        loop {
            match self.messages.pop().unwrap() {
                Some(FromRelay::Forwarded(_)) => {}
                Some(message) => return message,
                None => self.messages.push(&self.control.data().await.unwrap().unwrap()),
            }
        }
    }

    /// Asks for far more than it may have, on many streams, until the relay says it is starved.
    async fn grab(&mut self, world: &World) {
        let mut streams = Vec::new();
        for _ in 0..10 {
            let stream = self.link.stream(&world.target()).await.unwrap();
            stream.write((2 * MB).to_be_bytes().to_vec().into());
            streams.push(stream);
        }
        assert_eq!(self.hear().await, FromRelay::CreditBlocked(true));
    }
}

/// Behind a slow first hop, a client's receipts wait behind a minute of its own upload.
#[simulated]
async fn an_upload_goes_on_while_its_bytes_arrive_though_no_receipt_does() {
    let world = World::new().await;
    let relay = world.relay().await;
    let mut user = Cheater::connect(&relay).await;
    user.attach(user.offer(&world, &world.channel(relay.id(), 3 * MB))).await.unwrap();
    let sink = listen();
    let upload = user.link.stream(&sink.local_addr().unwrap().into()).await.unwrap();
    let (mut arriving, _) = sink.accept().await.unwrap();
    for _ in 0..3 {
        upload.write(pattern(1000).into());
        let forwarded = timeout(Duration::from_secs(10), arriving.read_exact(&mut [0; 1000])).await;
        forwarded.expect("the upload is paused").unwrap();
        sleep(Duration::from_millis(800)).await;
    }
}

#[simulated]
async fn each_bad_message_ends_its_own_session_by_name_and_moves_no_money() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (bystander, _) = world.user(&relay, 3 * MB).await;
    let funding = world.channel(relay.id(), 3 * MB);
    let sign = |key: &SecretKey, total| *Receipt::sign(world.network().id(), key, ByteCount(total));
    let pay = |receipt| {
        wire::frame(&FromClient::Payment(Payment { receipts: vec![receipt], taken: Vec::new() }))
    };
    let honest = sign(&funding.key, 500);
    for (message, ending) in [
        (pay(Receipt { total: ByteCount(900), ..honest }), Ending::ForgedReceipt),
        (pay(honest), Ending::ReplayedReceipt),
        (pay(sign(&funding.key, 499)), Ending::FallingReceipt),
        (pay(sign(&funding.key, u64::MAX)), Ending::OverflowingReceipt),
        (pay(sign(&SecretKey::generate(), 900)), Ending::MisdirectedReceipt),
        (wire::frame(&99u8), Ending::MalformedMessage),
        (vec![255; 4].into(), Ending::OversizedMessage),
    ] {
        let mut cheater = Cheater::connect(&relay).await;
        let offer = Attach { receipt: Some(honest), ..cheater.offer(&world, &funding) };
        assert_eq!(cheater.attach(offer).await, Ok(Highest::AsOffered));
        cheater.say(message);
        assert_eq!(cheater.hear().await, FromRelay::Ended(ending));
    }
    world.download(&bystander, 1000).await;
    relay.stop().await.unwrap();
    assert_eq!(world.on_ledger(&funding).saved.0, 500);
}

#[simulated]
async fn each_false_credential_is_rejected_by_name() {
    let world = World::new().await;
    let relay = world.relay().await;
    let other = world.relay_with(1, |_| {}).await;
    let mut cheater = Cheater::connect(&relay).await;
    let victim = Cheater::connect(&relay).await;
    let funding = world.channel(relay.id(), 3 * MB);
    let honest = cheater.offer(&world, &funding);
    let foreign = Authority::new(Params::for_epoch_ms(7_000), Vec::new());
    let (outcome, checkpoint) = funding.proof.verify(world.network()).unwrap();
    let excessive = *Receipt::sign(world.network().id(), &funding.key, ByteCount(4 * MB));
    for (offer, rejection) in [
        (
            Attach { proof: foreign.prove(outcome.clone(), *checkpoint), ..honest.clone() },
            Rejection::BadProof,
        ),
        (cheater.offer(&world, &world.channel(other.id(), 3 * MB)), Rejection::OtherRelay),
        (victim.offer(&world, &funding), Rejection::NotOwner),
        (Attach { receipt: Some(excessive), ..honest.clone() }, Rejection::BadReceipt),
    ] {
        assert_eq!(cheater.attach(offer).await, Err(rejection));
    }
    assert_eq!(cheater.attach(honest.clone()).await, Ok(Highest::AsOffered));
    assert_eq!(cheater.attach(honest).await, Err(Rejection::TooMany));
}

#[simulated]
async fn a_user_who_never_signs_takes_no_more_than_its_fee_however_often_it_connects() {
    let world = World::new().await;
    let relay = world.relay().await;
    let funding = world.channel(relay.id(), 63 * MB);
    for _ in 0..2 {
        let mut cheater = Cheater::connect(&relay).await;
        cheater.attach(cheater.offer(&world, &funding)).await.unwrap();
        cheater.grab(&world).await;
    }
    let carried = relay.overview().statement.carried_bytes;
    assert!(carried.0 > MB / 2 && carried <= world.network().params().open_fee.buys());
}

#[simulated]
async fn connections_that_share_a_channel_have_one_credit_window_between_them() {
    let world = World::new().await;
    let relay = world.relay().await;
    let funding = world.channel(relay.id(), 63 * MB);
    let mut rogues = Vec::new();
    for _ in 0..3 {
        let cheater = rogues.push_mut(Cheater::connect(&relay).await);
        cheater.attach(cheater.offer(&world, &funding)).await.unwrap();
        cheater.grab(&world).await;
    }
    // No holder yields, so each is given the channel by force.
    for cheater in &mut rogues[..2] {
        cheater.say(wire::frame(&FromClient::Yield(funding.key.id())));
        while !matches!(cheater.hear().await, FromRelay::Returned(_, Ok(_))) {}
        assert_eq!(cheater.hear().await, FromRelay::CreditBlocked(false));
        cheater.grab(&world).await;
    }
    let carried = relay.overview().statement.carried_bytes;
    assert!(carried.0 > MB / 2 && carried <= world.network().params().open_fee.buys());
}

#[simulated]
async fn a_user_who_runs_with_a_grown_window_gets_no_early_refund() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (honest, returned) = world.user(&relay, 63 * MB).await;
    let (tunnel, funding) = world.user(&relay, 63 * MB).await;
    tokio::join!(world.download(&honest, 12 * MB), world.download(&tunnel, 12 * MB));
    honest.release(returned.key.id()).await.unwrap();
    tunnel.close().await;

    let mut cheater = Cheater::connect(&relay).await;
    cheater.attach(cheater.offer(&world, &funding)).await.unwrap();
    cheater.grab(&world).await;
    cheater.say(wire::frame(&FromClient::Release(funding.key.id())));
    cheater.say(wire::frame(&FromClient::Ping));
    while cheater.hear().await != FromRelay::Pong {}
    relay.stop().await.unwrap();
    assert!(world.on_ledger(&returned).closed && !world.on_ledger(&funding).closed);
}
