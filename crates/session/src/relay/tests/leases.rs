//! Copies of one wallet on one channel. The relay is called only when it has asked to be, so a missing
//! wake-up or timer shows as a stall.

use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Outcome, TxResult};

use super::*;
use crate::wire::Highest;

const TICK: Duration = Duration::from_millis(50);
const BYTES_A_TICK: ByteCount = ByteCount(10_000);

struct World {
    relay: Sessions,
    key: SecretKey,
    terms: ChannelTerms,
    devices: Vec<Device>,
    now: Instant,
}

struct Device {
    id: SessionId,
    payer: Payer,
    /// It neither reads nor answers.
    is_dead: bool,
    is_woken: bool,
    ending: Option<Ending>,
    taken: ByteCount,
}

impl World {
    fn new() -> Self {
        let key = SecretKey::generate();
        let terms = terms(key.id(), 1 << 30);
        Self { relay: relay(Vec::new()), key, terms, devices: Vec::new(), now: Instant::now() }
    }

    fn connect(&mut self) {
        let id = self.relay.open(self.now);
        self.relay.handle_attach(id, Ok(&as_opened(self.terms)), TIME, self.now);
        let payer = Payer::default();
        let taken = ByteCount::ZERO;
        self.devices.push(Device {
            id,
            payer,
            is_dead: false,
            is_woken: true,
            ending: None,
            taken,
        });
    }

    /// What each device downloaded meanwhile.
    fn run(&mut self, seconds: u32) -> Vec<u64> {
        let before: Vec<ByteCount> = self.devices.iter().map(|device| device.taken).collect();
        for _ in 0..20 * seconds {
            self.now += TICK;
            for index in 0..self.devices.len() {
                self.step(index);
            }
        }
        self.devices.iter().zip(before).map(|(device, before)| (device.taken - before).0).collect()
    }

    fn step(&mut self, index: usize) {
        while let Some((id, wake)) = self.relay.poll_wake() {
            let device = self.devices.iter_mut().find(|device| device.id == id).unwrap();
            device.is_woken |= wake == Wake::Control;
        }
        let Self { relay, key, terms, now, .. } = self;
        let device = &mut self.devices[index];
        let id = device.id;
        let is_due = relay.poll_timeout(id).is_some_and(|deadline| deadline <= *now);
        if std::mem::take(&mut device.is_woken) || is_due {
            relay.handle_timeout(id, Conditions::default(), *now);
        }
        if device.is_dead || device.ending.is_some() {
            return;
        }
        relay.handle_heard(id, *now);
        while let Some(output) = relay.poll_output(id) {
            match output {
                Output::Send(FromRelay::Attached(Ok(highest))) => {
                    device.payer.attach(NETWORK, key.clone(), *terms, total(&highest));
                }
                Output::Send(FromRelay::Revoke(revoke)) => {
                    device.payer.handle_revoke(revoke);
                    relay.handle_yield(id, revoke.channel, TIME);
                    device.is_woken = true;
                }
                Output::Send(FromRelay::Returned(channel, Ok(highest))) => {
                    device.payer.handle_return(channel, total(&highest));
                }
                Output::Send(FromRelay::Returned(channel, Err(_))) => device.payer.detach(channel),
                Output::End(ending) => return device.ending = Some(ending),
                Output::Send(_) | Output::Sign(_) => {}
            }
        }
        let bytes = relay.room(id, Direction::Down(1)).min(BYTES_A_TICK);
        relay.handle_carried(id, Direction::Down(1), bytes);
        device.taken += bytes;
        device.payer.handle_taken(1, bytes, *now);
        device.payer.flush();
        if let Some(payment) = device.payer.poll_payment(*now) {
            for receipt in payment.receipts {
                relay.handle_receipt(id, &receipt.verify(NETWORK).unwrap(), TIME).unwrap();
            }
            relay.handle_taken(id, &payment.taken);
        }
    }

    fn claimed(&self) -> ByteCount {
        let receipt = self.relay.claims.get(self.terms.id).and_then(|unsaved| unsaved.receipt);
        receipt.map_or(ByteCount::ZERO, |receipt| receipt.total)
    }
}

fn total(highest: &Highest) -> ByteCount {
    match highest {
        Highest::AsOffered => ByteCount::ZERO,
        Highest::Signed(receipt) => receipt.total,
        Highest::Saved(proof) => match &proof.unverified().result {
            TxResult::Channels(states) => states[0].unwrap().saved,
            other => panic!("{other:?}"),
        },
    }
}

#[test]
fn a_session_that_is_behind_the_ledger_goes_on_from_its_total_and_survives_expiry_too() {
    let mut world = World::new();
    world.connect();
    world.run(1);
    let saved = ByteCount(5_000_000);
    let state = ChannelState { terms: world.terms, saved, closed: false };
    let outcome =
        Outcome { transaction: Digest::ZERO, result: TxResult::Channels(vec![Some(state)]) };
    let proof = Authority::new(Params::for_epoch_ms(60_000), Vec::new()).prove(outcome, CHECKPOINT);
    world.relay.handle_lookup(world.terms, proof);
    let taken = world.run(1)[0];
    assert!(taken > 0);
    assert_eq!(world.claimed(), saved + ByteCount(taken));

    world.relay.expire(Epoch(9), 2, TIME);
    assert_eq!(world.run(1), [0]);
    assert_eq!(world.devices[0].ending, None);
    assert!(world.relay.claims.get(world.terms.id).unwrap().close);
}

#[test]
fn a_shared_channel_that_expires_is_taken_from_every_copy_and_ends_no_session() {
    let mut world = World::new();
    for _ in 0..3 {
        world.connect();
        world.run(1);
    }
    world.relay.expire(Epoch(9), 2, TIME);
    assert_eq!(world.run(1), [0; 3]);
    for device in &world.devices {
        assert_eq!((device.ending, device.payer.channels().count()), (None, 0));
    }
}

#[test]
fn a_refused_receipt_ends_the_session_only_if_its_channel_has_not_expired() {
    for (epoch, is_ended) in [(8, true), (30, false)] {
        let mut world = World::new();
        world.connect();
        world.run(1);
        world.relay.handle_refused(world.terms.id, Epoch(epoch));
        assert_eq!(world.run(1), [0]);
        assert_eq!(world.devices[0].ending.is_some(), is_ended);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn whoever_comes_or_goes_every_live_copy_is_served_and_each_byte_is_claimed_once(
        steps in prop::collection::vec((0..4u8, any::<prop::sample::Index>(), 0..2u32), 0..10),
    ) {
        let mut world = World::new();
        world.connect();
        for (action, which, seconds) in steps {
            let index = which.index(world.devices.len());
            let device = &mut world.devices[index];
            match action {
                0 => device.is_dead = true,
                1 => {
                    device.is_dead = true;
                    world.relay.close(device.id);
                }
                _ => world.connect(),
            }
            world.run(seconds);
        }
        // Each dead copy may sit out one turn.
        world.run(8);
        for (taken, device) in world.run(3).into_iter().zip(&world.devices) {
            prop_assert!(taken > 0 || device.is_dead || device.ending.is_some());
        }
        prop_assert_eq!(world.claimed(), world.devices.iter().map(|device| device.taken).sum());
    }
}

#[test]
fn copies_that_take_turns_spend_a_deposit_which_lost_debt_has_taken_up() {
    let mut world = World::new();
    world.terms.deposit = ByteCount(500_000);
    world.connect();
    let first = world.devices[0].id;
    world.relay.handle_carried(first, Direction::Down(9), world.terms.deposit);
    world.relay.handle_stream_end(first, 9);
    world.connect();
    assert_eq!(world.run(20).iter().sum::<u64>(), 500_000, "both devices stalled");
}
