//! Who may claim a probe's priority.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_protocol::*;
use tollgate_relay::Relay;
use tollgate_testkit::simulated;
use tollgate_transport::Funding;

use crate::world::*;

/// Bonds five probers, which are then every relay's committee, and runs on to their first draw.
pub fn draw_committee(world: &World) -> (Vec<SecretKey>, Epoch) {
    let network = world.network();
    let stake = network.params().prober_stake;
    let act = |signer: &SecretKey, nonce, action| {
        let tx = AccountTx { nonce, valid_through: Epoch(2), action };
        world.chain.submit(Transaction::Account(Signed::new(network.id(), signer, tx)));
    };
    let probers: Vec<_> = (10..15).map(key).collect();
    for (nonce, prober) in (0..).zip(&probers) {
        act(&key(2), nonce, Action::Transfer { to: prober.id(), amount: stake });
        act(prober, 0, Action::Prober { stake, link: Rate::mbps(100) });
    }
    world.chain.run_until(|tip| tip.settled.is_some());
    let settled = world.chain.submit(Transaction::query(Query::Accounts(Vec::new())));
    let Checkpoint { height, epoch, .. } = *settled.checkpoint().unverified();
    world.chain.run_until(|tip| tip.height > height + 1);
    (probers, epoch)
}

/// How many bytes a greedy user gets while a connection that shows this claim downloads 2 MB.
async fn rivals_bytes(
    world: &World,
    relay: &Relay,
    claim: impl FnOnce(ChannelId) -> Signed<PriorityClaim>,
) -> u64 {
    rivals_bytes_on(world, relay, &world.channel(relay.id(), 63 * MB), None, claim).await
}

/// The same, on this channel and any that is `added`.
async fn rivals_bytes_on(
    world: &World,
    relay: &Relay,
    funding: &Funding,
    added: Option<Funding>,
    claim: impl FnOnce(ChannelId) -> Signed<PriorityClaim>,
) -> u64 {
    let (rival, _) = world.user(relay, 63 * MB).await;
    let (claimant, _) = world.attach(relay, funding).await.unwrap();
    if let Some(added) = added {
        claimant.attach(world.network(), added).await.unwrap();
    }
    let mut stream = rival.open(&world.target()).await.unwrap();
    stream.write_u64(16 * MB).await.unwrap();
    let mut received = 0;
    let reading = async {
        let mut piece = vec![0; 1 << 16];
        loop {
            received += stream.read(&mut piece).await.unwrap() as u64;
        }
    };
    let downloading = async {
        let mut stream = claimant.open(&world.target()).await.unwrap();
        claimant.claim_priority(claim(funding.key.id())).unwrap();
        // A prober whose origin the relay denies opens its stream after its claim.
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        let _later = claimant.open(&world.target()).await.unwrap();
        stream.write_u64(2 * MB).await.unwrap();
        stream.read_exact(&mut vec![0; 2 * MB as usize]).await.unwrap();
    };
    tokio::select! {
        () = reading => {}
        () = downloading => {}
    }
    received
}

#[simulated]
async fn only_a_member_of_this_epochs_committee_goes_first_and_only_on_its_own_channel() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.claim_mbps = 24.0).await;
    let (probers, epoch) = draw_committee(&world);
    let claim = |signer, epoch, channel| {
        Signed::new(world.network().id(), signer, PriorityClaim { epoch, channel })
    };
    let outsider = key(20);
    let true_claim = rivals_bytes(&world, &relay, |own| claim(&probers[0], epoch, own)).await;
    let false_claims = [
        rivals_bytes(&world, &relay, |own| claim(&outsider, epoch, own)).await,
        rivals_bytes(&world, &relay, |own| claim(&probers[1], Epoch(0), own)).await,
        rivals_bytes(&world, &relay, |_| claim(&probers[2], epoch, ChannelId([7; 32]))).await,
    ];
    assert!(true_claim < MB, "{true_claim}");
    assert!(false_claims.iter().all(|&bytes| bytes > MB), "{false_claims:?}");
}

#[simulated]
async fn a_claim_is_good_for_one_connection_and_its_prober_has_more_for_its_other_channels() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.claim_mbps = 24.0).await;
    let (probers, epoch) = draw_committee(&world);
    let claim =
        |channel| Signed::new(world.network().id(), &probers[0], PriorityClaim { epoch, channel });
    let partners = world.channel(relay.id(), 63 * MB);
    let first = rivals_bytes_on(&world, &relay, &partners, None, claim).await;
    let again = rivals_bytes_on(&world, &relay, &partners, None, claim).await;
    let leads = rivals_bytes(&world, &relay, claim).await;
    assert!(first < MB && again > MB && leads < MB, "{first}, {again}, {leads}");
}

/// Teams 6.
#[simulated]
#[should_panic(expected = "its own download went first")]
async fn a_partner_has_no_priority_for_what_it_pays_for_itself() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.claim_mbps = 24.0).await;
    let (probers, epoch) = draw_committee(&world);
    let claim =
        |channel| Signed::new(world.network().id(), &probers[0], PriorityClaim { epoch, channel });
    let leads = world.channel(relay.id(), MB / 4);
    let own = world.channel(relay.id(), 63 * MB);
    let rivals = rivals_bytes_on(&world, &relay, &leads, Some(own), claim).await;
    assert!(rivals > MB, "its own download went first, and a user got {rivals} bytes");
}

#[simulated]
async fn a_full_relay_makes_room_for_its_committee_and_for_nobody_else() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.max_clients = 1).await;
    let (probers, epoch) = draw_committee(&world);
    let (user, _) = world.user(&relay, 63 * MB).await;
    for (signer, is_member) in [(&key(20), false), (&probers[0], true), (&probers[1], true)] {
        let funding = world.channel(relay.id(), 63 * MB);
        let tunnel = tollgate_transport::Tunnel::connect(&relay.contact(), &Default::default())
            .await
            .unwrap();
        assert!(tunnel.attach(world.network(), funding.clone()).await.is_err());
        let claim = PriorityClaim { epoch, channel: funding.key.id() };
        tunnel.claim_priority(Signed::new(world.network().id(), signer, claim)).unwrap();
        assert_eq!(tunnel.attach(world.network(), funding).await.is_ok(), is_member);
        if is_member {
            world.download(&tunnel, MB).await;
        }
        world.download(&user, MB).await;
    }
}

#[simulated]
async fn being_let_into_a_full_relay_does_not_use_up_a_probers_priority() {
    let world = World::new().await;
    let relay =
        world.relay_with(0, |config| (config.max_clients, config.claim_mbps) = (2, 24.0)).await;
    let (probers, epoch) = draw_committee(&world);
    let claim =
        |channel| Signed::new(world.network().id(), &probers[0], PriorityClaim { epoch, channel });
    let users = [world.user(&relay, 63 * MB).await.0, world.user(&relay, 63 * MB).await.0];
    let funding = world.channel(relay.id(), 63 * MB);
    let early =
        tollgate_transport::Tunnel::connect(&relay.contact(), &Default::default()).await.unwrap();
    early.claim_priority(claim(funding.key.id())).unwrap();
    early.attach(world.network(), funding).await.unwrap();
    for tunnel in users.into_iter().chain([early]) {
        tunnel.close().await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    let rivals = rivals_bytes(&world, &relay, claim).await;
    assert!(rivals < MB, "{rivals}");
}
