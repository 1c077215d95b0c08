//! Homes that pass heartbeats on, and deals that several validators sign.

use futures::future::join_all;
use serde_json::json;
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{
    Action, AddressTag, Blocked, BlockingReport, BridgeSecret, Contact, Descriptor, Digest,
    Discover, ExitPolicy, Motion, Rate, SecretKey, Signed,
};

use crate::rig::{Rig, eventually};

/// The bonded relay's descriptor on any port, and a pass.
async fn relay_and_pass(
    rig: &Rig,
) -> (impl Fn(u16) -> Signed<Descriptor> + use<>, Signed<Discover>) {
    let id = rig.network.id();
    let key = rig.relay.clone();
    let prefix = eventually("a prefix", async || rig.uplink.prefix(None).await.ok()).await;
    let descriptor = move |port| {
        let contact = Contact {
            relay: key.id(),
            address: ([127, 0, 0, 1], port).into(),
            pin: Digest::ZERO,
            bridge_secret: BridgeSecret([0; 16]),
            disguise: Default::default(),
            via: None,
        };
        let serial = tollgate_platform::clock::now().0;
        Signed::new(
            id,
            &key,
            Descriptor { contact, exit: None, prefix: Some(prefix.clone()), serial },
        )
    };
    let (owner, pass) = rig.buy_pass().await;
    (descriptor, Signed::new(id, &owner, Discover { pass: pass.proof }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_heartbeat_to_one_home_reaches_every_validator_and_cannot_be_repeated_at_once() {
    let rig = Rig::started(600_000).await;
    let (descriptor, pass) = relay_and_pass(&rig).await;
    let descriptor = descriptor(443);
    let heartbeat = Request::Heartbeat(descriptor.clone().into());
    let answer = eventually("a home", async || rig.through(0).ask_all(&heartbeat).await.ok()).await;
    assert!(matches!(answer[..], [Response::Sighting(..)]));
    // One of the two repeats may begin a new period.
    let mut repeats = Vec::new();
    for _ in 0..2 {
        repeats.push(rig.through(0).ask_all(&heartbeat).await.err());
    }
    assert!(repeats.contains(&Some(RpcError::Busy.into())));

    let request = Request::Discover(pass);
    for validator in 0..4 {
        let listed = async || rig.through(validator).listings(&request).await.ok()?.pop();
        assert_eq!(eventually("the listing", listed).await.descriptor, descriptor);
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deal_takes_one_request_and_two_validators_that_agree_even_in_a_halt() {
    let mut rig = Rig::started(600_000).await;
    let (descriptor, pass) = relay_and_pass(&rig).await;
    let old = descriptor(443);
    for validator in 0..4 {
        let told = async || rig.through(validator).announce(old.clone()).await.ok();
        eventually("an announcement", told).await;
    }
    let deal = async |rig: &Rig, validator| rig.through(validator).deal(pass.clone()).await;
    let dealt = eventually("a deal", async || deal(&rig, 0).await.ok()).await;
    assert_eq!(dealt[0].descriptor, old);

    let new = descriptor(8443);
    rig.through(0).announce(new.clone()).await.unwrap();
    assert_eq!(deal(&rig, 0).await, Err(RpcError::NotYet.into()));
    rig.through(1).announce(new.clone()).await.unwrap();
    // The second may not have the directory's secret yet, which takes a quorum.
    eventually("both", async || deal(&rig, 0).await.ok()).await;
    rig.stop(2).await;
    rig.stop(3).await;
    assert_eq!(deal(&rig, 0).await.unwrap()[0].descriptor, new);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_validator_gets_a_deal_signed_though_each_heard_of_the_relays_in_another_order() {
    // The last two to come are too few for the dealer to weigh of its own accord.
    const RELAYS: usize = 46;
    let mut rig = Rig::new(600_000, RELAYS);
    (0..4).for_each(|validator| rig.start(validator));
    let (id, stake) = (rig.network.id(), rig.network.params().relay_stake);
    let bond = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
    let relays = &rig.keys[4..];
    join_all(relays.iter().map(|key| rig.order(key, bond.clone()))).await;
    let (descriptor, first_pass) = relay_and_pass(&rig).await;
    let pattern = descriptor(443).unverified().clone();
    let mut descriptors = Vec::from_iter(relays.iter().map(|key| {
        let contact = Contact { relay: key.id(), ..pattern.contact.clone() };
        Signed::new(id, key, Descriptor { contact, ..pattern.clone() })
    }));
    for validator in 0..4 {
        let uplink = rig.through(validator);
        for descriptor in &descriptors {
            let told = async || uplink.announce(descriptor.clone()).await.ok();
            eventually("an announcement", told).await;
        }
        descriptors.rotate_left(RELAYS / 4);
    }
    let mut passes = vec![first_pass];
    for _ in 0..7 {
        let (owner, pass) = rig.buy_pass().await;
        passes.push(Signed::new(id, &owner, Discover { pass: pass.proof }));
    }
    for uplink in (0..4).map(|validator| rig.through(validator)) {
        for pass in &passes {
            let dealt = eventually("a deal", async || uplink.deal(pass.clone()).await.ok()).await;
            assert_eq!(dealt.len(), Discover::RELAYS);
        }
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_that_missed_a_vote_and_lost_its_disk_deals_by_it_like_the_rest() {
    let mut rig = Rig::started(2_000).await;
    let (descriptor, pass) = relay_and_pass(&rig).await;
    rig.stop(3).await;
    let longest = (0..59_999_u32).map(|number| std::net::Ipv4Addr::from_bits(number << 9));
    let longest = String::from_iter(longest.map(|address| format!("{address}/24\n")));
    let list = Motion::HostingList((longest + "127.0.0.0/8").parse().unwrap());
    let vote = Action::Vote(vec![list, Motion::Exit(rig.relay.id(), true)]);
    let outsiders = rig.uplink.sign_order(&rig.relay, vote.clone()).await.unwrap();
    let refusal = RpcError::NotAdmitted(tollgate_protocol::Refusal::NotInCommittee);
    assert_eq!(rig.through(0).submit(outsiders).await.err(), Some(refusal.into()));
    join_all(rig.keys[..3].iter().map(|key| rig.order(key, vote.clone()))).await;
    std::fs::remove_dir_all(rig.data(3)).unwrap();
    rig.start(3);

    let exit = Some(ExitPolicy::default().with_second_hop_only(true));
    let prospects = Request::Prospects(rig.relay.id());
    for uplink in (0..4).map(|validator| rig.through(validator)) {
        let dealt = async || {
            let second_hop =
                Descriptor { exit: exit.clone(), ..descriptor(443).unverified().clone() };
            rig.uplink
                .announce(Signed::new(rig.network.id(), &rig.relay, second_hop))
                .await
                .ok()?;
            uplink.deal(pass.clone()).await.ok()?.pop()
        };
        eventually("the approved exit", dealt).await;
        let said = eventually("prospects", async || uplink.ask(&prospects, Some).await.ok()).await;
        assert!(matches!(said, Response::Prospects(it) if it.is_hosted && it.is_approved));
    }
    let policy = eventually("the policy", async || rig.get(3, "/v1/policy").await).await;
    assert_eq!(policy["in_force"]["hosting_list"]["ranges"], 60_000);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn users_are_told_only_of_mirrors_that_more_validators_list_than_can_lie() {
    let mut rig = Rig::new(600_000, 0);
    for (validator, host) in ["liar", "shared", "shared", "shared"].into_iter().enumerate() {
        let path = rig.config(validator).network;
        let file = std::fs::read_to_string(&path).unwrap();
        let file = format!("mirrors = ['https://{host}.example/']\n{file}");
        std::fs::write(path, file).unwrap();
        rig.start(validator);
    }
    let listed = async || rig.uplink.mirrors(&[].into()).await.ok().filter(|it| !it.is_empty());
    let shared = "https://shared.example/".parse().unwrap();
    assert_eq!(eventually("mirrors", listed).await, [shared].into());
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_table_of_blocked_relays_has_the_last_word_of_each_bonded_one() {
    let rig = Rig::started(600_000).await;
    rig.bond_relay().await;
    let since = tollgate_platform::clock::now();
    let report = async |key: &SecretKey, later_ms, is_blocked: bool| {
        let blocked = is_blocked.then_some(Blocked { since, complaints: 3 });
        let report = BlockingReport { time: since.plus_ms(later_ms), blocked };
        let request = Request::ReportBlocking(Signed::new(rig.network.id(), key, report));
        rig.through(0).ask_all(&request).await
    };
    eventually("the bond", async || report(&rig.relay, 0, true).await.ok()).await;
    assert_eq!(report(&SecretKey::generate(), 0, true).await, Err(RpcError::Forbidden.into()));
    let row = json!({ "relay": rig.relay.public(), "since_ms": since, "complaints": 3 });
    assert_eq!(rig.get(0, "/v1/blocked").await, Some(json!([row])));
    report(&rig.relay, 1, false).await.unwrap();
    report(&rig.relay, 0, true).await.unwrap();
    assert_eq!(rig.get(0, "/v1/blocked").await, Some(json!([])));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bonded_relays_usage_is_shown_by_every_validator_until_it_stops_reporting() {
    use tollgate_protocol::{Country, Rate, UsageReport};

    let mut rig = Rig::started(40_000).await;
    rig.bond_relay().await;
    let report = async |key: &SecretKey| {
        let users = vec![(Country::parse("IR").unwrap(), 8)];
        let report = UsageReport { traffic: Rate(7_000), users };
        let request = Request::ReportUsage(Signed::new(rig.network.id(), key, report));
        rig.through(0).ask_all(&request).await
    };
    let shows = async |totals| (rig.get(1, "/v1/usage").await? == totals).then_some(());
    let is_passed_on = async || {
        report(&rig.relay).await.ok()?;
        shows(json!({ "traffic_bps": 7_000, "relays_with_users": 1, "users": { "IR": 8 } })).await
    };
    eventually("another validator to show it", is_passed_on).await;
    assert_eq!(report(&SecretKey::generate()).await, Err(RpcError::Forbidden.into()));
    let nothing = json!({ "traffic_bps": 0, "relays_with_users": 0, "users": {} });
    eventually("it to lapse", async || shows(nothing.clone()).await).await;

    rig.stop(2).await;
    rig.stop(3).await;
    let is_unknown = async || (rig.http(1, "GET /v1/usage", &[]).await.0 == 503).then_some(());
    eventually("a validator that hears no quorum to say that it does not know", is_unknown).await;
    let (_, metrics) = rig.http(1, "GET /metrics", &[]).await;
    assert!(!String::from_utf8(metrics).unwrap().contains("user_traffic_bps"));
    rig.finish().await;
}
