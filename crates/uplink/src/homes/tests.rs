//! One relay among 31 validators, 10 of which fail or lie.

use std::net::Ipv4Addr;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_protocol::rpc::{Reply, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{BridgeSecret, Contact, Digest, SecretKey};

use super::*;

const HERE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const THERE: Ipv4Addr = Ipv4Addr::new(198, 51, 100, 1);

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    Silent,
    Down,
    Sees(Ipv4Addr),
}

struct Validator {
    key: SecretKey,
    conduct: Conduct,
    world: Arc<Mutex<World>>,
}

struct World {
    address: Ipv4Addr,
    requests: usize,
    passed_on: usize,
}

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Ok(Request::Heartbeat(descriptor)) = rpc::decode_request(&request) else { panic!() };
        self.world.lock().requests += 1;
        let address = match self.conduct {
            Conduct::Silent => std::future::pending().await,
            Conduct::Down => return Err(RpcError::Unreachable),
            Conduct::Sees(address) => address,
            Conduct::Honest => {
                let mut world = self.world.lock();
                world.passed_on += 1;
                world.address
            }
        };
        let sighting = Sighting { relay: descriptor.signer(), address: prefix(address) };
        let signed = Signed::new(Authority::default().network().id(), &self.key, sighting);
        Ok(rpc::encode(&Reply::Ok(Response::Sighting(signed, Timestamp(0)))).into())
    }

    fn validator(&self) -> Option<ValidatorId> {
        Some(self.key.id())
    }
}

struct Relay {
    key: SecretKey,
    uplink: Uplink,
    homes: Homes,
    descriptor: Descriptor,
    world: Arc<Mutex<World>>,
}

fn prefix(address: Ipv4Addr) -> IpPrefix {
    IpPrefix::of(address.into())
}

impl Relay {
    /// It has told everyone. The faulty validators are its next 10 homes, which is the worst case.
    fn among(faulty: Conduct) -> Self {
        let authority = Authority::default();
        let key = SecretKey::from_seed([99; 32]);
        let keys = Vec::from_iter((0..31).map(|seed| SecretKey::from_seed([seed; 32])));
        let order = homes(key.id(), 1, &Vec::from_iter(keys.iter().map(SecretKey::id)));
        let world = Arc::new(Mutex::new(World { address: HERE, requests: 0, passed_on: 0 }));
        let route = |key: SecretKey| {
            let conduct = if order[..10].contains(&key.id()) { faulty } else { Conduct::Honest };
            Arc::new(Validator { key, conduct, world: world.clone() }) as _
        };
        let uplink =
            Uplink::new(authority.network().clone(), keys.into_iter().map(route).collect());
        let contact = Contact {
            relay: key.id(),
            address: (HERE, 443).into(),
            pin: Digest::ZERO,
            bridge_secret: BridgeSecret([0; 16]),
            disguise: Default::default(),
            via: None,
        };
        let certificate = Some(authority.certify(prefix(HERE).routed()));
        let descriptor = Descriptor { contact, exit: None, prefix: certificate, serial: 1 };
        let mut homes = Homes::default();
        homes.told_all(&uplink, descriptor.clone(), prefix(HERE));
        Self { key, uplink, homes, descriptor, world }
    }

    /// Whether a heartbeat was enough.
    async fn beat(&mut self) -> bool {
        self.descriptor.serial += 1;
        let signed = Signed::new(self.uplink.network().id(), &self.key, self.descriptor.clone());
        self.homes.heartbeat(&self.uplink, signed).await.is_some()
    }
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_takes_two_requests_and_any_change_goes_to_everyone() {
    let mut relay = Relay::among(Conduct::Honest);
    assert!(relay.beat().await && relay.beat().await);
    assert_eq!(relay.world.lock().requests, 2 * HOMES);

    relay.descriptor.contact.address.set_port(8443);
    assert!(!relay.beat().await);
    relay.homes.told_all(&relay.uplink, relay.descriptor.clone(), prefix(HERE));
    assert!(relay.beat().await);
    relay.uplink.set_validators([ValidatorId([1; 32])]);
    assert!(!relay.beat().await);
}

#[tokio::test(start_paused = true)]
async fn dead_homes_cost_no_heartbeat() {
    for faulty in [Conduct::Down, Conduct::Silent] {
        let mut relay = Relay::among(faulty);
        for beats in 1..=20 {
            assert!(relay.beat().await);
            assert_eq!(relay.world.lock().passed_on, beats * HOMES);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lying_homes_hide_a_relay_or_its_move_for_five_heartbeats_at_most() {
    let mut relay = Relay::among(Conduct::Sees(HERE));
    relay.world.lock().address = THERE;
    for _ in 0..5 {
        assert!(relay.beat().await);
    }
    assert!(!relay.beat().await && relay.world.lock().passed_on > 0);
}

#[tokio::test(start_paused = true)]
async fn each_liar_can_raise_one_false_alarm_and_a_real_move_is_still_noticed() {
    let mut relay = Relay::among(Conduct::Sees(THERE));
    let mut alarms = 0;
    for _ in 0..124 {
        if !relay.beat().await {
            alarms += 1;
            relay.homes.told_all(&relay.uplink, relay.descriptor.clone(), prefix(HERE));
        }
    }
    assert_eq!(alarms, 10);
    relay.world.lock().address = THERE;
    let mut unnoticed = 0;
    while relay.beat().await {
        unnoticed += 1;
        assert!(unnoticed <= 5);
    }
}

#[test]
fn relays_tell_a_committee_with_one_new_member_over_five_heartbeats_and_a_mostly_new_one_at_once() {
    let committee = |first: u8| Vec::from_iter((first..first + 31).map(|id| ValidatorId([id; 32])));
    let descriptor = Relay::among(Conduct::Honest).descriptor;
    let heartbeats_after = |changed, relay| {
        let mut told = Told {
            descriptor: descriptor.clone(),
            address: prefix(HERE),
            validators: committee(0),
            turns_outdated: 0,
        };
        (0..99).take_while(|_| told.will_do(RelayId([relay; 32]), &committee(changed))).count()
    };
    assert_eq!([0, 1, 2, 3, 4].map(|relay| heartbeats_after(1, relay)), [0, 1, 2, 3, 4]);
    assert_eq!([heartbeats_after(0, 4), heartbeats_after(10, 4)], [99, 0]);
}
