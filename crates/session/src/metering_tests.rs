//! A payer and a tab, joined with no network and driven on virtual time.

use std::time::Duration;

use proptest::prelude::*;
use tollgate_protocol::{
    ByteCount, Epoch, NetworkId, Params, Rate, Receipt, RelayId, SecretKey, Terms,
};
use tollgate_runtime::Instant;

use crate::{Account, CreditRule, Ending, Payer, SessionError, Tab};

const NETWORK: NetworkId = NetworkId([1; 32]);
const FIRST_WINDOW: u64 = 1 << 20;

struct Pair {
    payer: Payer,
    tab: Tab,
    now: Instant,
    carried: u64,
}

impl Pair {
    fn new() -> Self {
        let rule = CreditRule::new(&Params::for_epoch_ms(60_000), Rate::mbps(50));
        Self { payer: Payer::default(), tab: Tab::new(rule), now: Instant::now(), carried: 0 }
    }

    fn attach(&mut self, deposit: u64) -> SecretKey {
        let key = SecretKey::generate();
        let (relay, deposit) = (RelayId([2; 32]), ByteCount(deposit));
        let terms = Terms { id: key.id(), relay, deposit, expires: Epoch(9) };
        self.payer.attach(NETWORK, key.clone(), terms, ByteCount::ZERO);
        self.tab.attach(Account::new(terms, ByteCount::ZERO));
        key
    }

    /// The relay sends as much of `wanted` as it may.
    fn send(&mut self, stream: u32, wanted: u64) -> u64 {
        let bytes = self.tab.room_to_send(stream).0.min(wanted);
        self.tab.handle_sent(stream, ByteCount(bytes));
        self.carried += bytes;
        bytes
    }

    fn take(&mut self, stream: u32, bytes: u64) {
        self.payer.handle_taken(stream, ByteCount(bytes), self.now);
    }

    fn wait(&mut self, ms: u64) {
        self.now += Duration::from_millis(ms);
        let Some(payment) = self.payer.poll_payment(self.now) else { return };
        for receipt in payment.receipts {
            self.tab.handle_receipt(&receipt.verify(NETWORK).unwrap()).unwrap();
        }
        for (stream, bytes) in payment.taken {
            self.tab.handle_taken(stream, bytes);
        }
    }

    /// What one round trip moves.
    fn round(&mut self, stream: u32) -> u64 {
        let bytes = self.send(stream, u64::MAX);
        self.take(stream, bytes);
        self.wait(100);
        bytes
    }

    fn signed(&self) -> u64 {
        self.payer.channels().map(|channel| channel.signed.0).sum()
    }
}

#[test]
fn a_client_that_never_signs_gets_no_more_than_its_opening_fee_bought() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    for stream in 0..100 {
        pair.send(stream, u64::MAX);
    }
    assert_eq!(pair.carried, FIRST_WINDOW);
}

#[test]
fn reconnecting_brings_no_new_credit_even_to_a_channel_that_only_lent_its_window() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    pair.attach(1 << 30);
    for stream in 0..100 {
        pair.send(stream, u64::MAX);
    }
    for account in pair.tab.settle() {
        let mut again = Pair::new();
        again.tab.attach(account);
        assert_eq!(again.send(1, u64::MAX), 0);
    }
}

#[test]
fn a_stream_crosses_to_a_successor_without_starting_over() {
    let mut pair = Pair::new();
    pair.attach(20 << 20);
    pair.attach(1 << 30);
    let mut before = 0;
    while pair.signed() < 40 << 20 {
        let moved = pair.round(1);
        assert!(moved + FIRST_WINDOW >= before, "{moved} after {before}");
        before = moved;
    }
    assert_eq!(pair.payer.channels().next().unwrap().signed.0, 20 << 20);
    assert_eq!(pair.signed(), pair.carried);
}

#[test]
fn a_channel_is_served_to_its_last_byte_and_no_further() {
    let mut pair = Pair::new();
    pair.attach(3_000_001);
    while pair.round(1) > 0 {}
    assert_eq!((pair.carried, pair.signed()), (3_000_001, 3_000_001));
}

#[test]
fn a_stream_that_nobody_reads_does_not_block_the_others() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    for _ in 0..10 {
        pair.send(1, u64::MAX);
        assert!(pair.round(3) >= FIRST_WINDOW / 16);
    }
}

#[test]
fn a_window_is_worn_out_by_streams_that_were_cancelled_and_not_by_those_that_are_slow() {
    let mut pair = Pair::new();
    pair.attach(64 << 20);
    for stream in 0..3 {
        pair.send(stream, u64::MAX);
    }
    assert!(pair.tab.is_short() && !pair.tab.is_worn_out());
    (0..3).for_each(|stream| pair.tab.handle_end(stream));
    assert!(pair.tab.is_worn_out());
}

#[test]
fn a_small_transfer_is_signed_for_as_soon_as_it_pauses() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    pair.send(1, 900);
    pair.take(1, 900);
    pair.wait(10);
    assert_eq!(pair.signed(), 0);
    pair.wait(30);
    assert_eq!(pair.signed(), 900);
}

#[test]
fn a_trickle_that_never_pauses_is_still_signed_for() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    for _ in 0..25 {
        pair.send(1, 10);
        pair.take(1, 10);
        pair.wait(10);
    }
    assert_eq!(pair.signed(), 250);
}

#[test]
fn an_upload_is_paid_for_once_it_is_forwarded_and_never_beyond_what_was_sent() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    pair.payer.handle_sent(ByteCount(500));
    pair.wait(1_000);
    assert_eq!(pair.signed(), 0);
    let overstated = pair.payer.handle_forwarded(ByteCount(501), pair.now);
    assert_eq!(overstated, Err(SessionError::FalseAcknowledgement));
    pair.payer.handle_forwarded(ByteCount(300), pair.now).unwrap();
    pair.wait(0);
    assert_eq!(pair.signed(), 300);
}

#[test]
fn each_bad_receipt_has_its_own_name() {
    let mut pair = Pair::new();
    let key = pair.attach(1_000);
    let mut offer = |key, total| {
        pair.tab.handle_receipt(&Receipt::sign(NETWORK, key, ByteCount(total))).map(|it| it.paid.0)
    };
    let stranger = SecretKey::generate();
    assert_eq!(offer(&key, 500), Ok(500));
    assert_eq!(offer(&key, 500), Err(Ending::ReplayedReceipt));
    assert_eq!(offer(&key, 499), Err(Ending::FallingReceipt));
    assert_eq!(offer(&key, u64::MAX), Err(Ending::OverflowingReceipt));
    assert_eq!(offer(&stranger, 600), Err(Ending::MisdirectedReceipt));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whatever_is_reset_the_payer_signs_for_exactly_what_was_taken(
        deposits in prop::collection::vec(1..4_000_000u64, 1..4),
        steps in prop::collection::vec((0..4u32, 0..600_000u64, 0..=100u64, 0..80u64), 0..120),
    ) {
        let (mut pair, mut taken) = (Pair::new(), 0);
        deposits.iter().for_each(|deposit| drop(pair.attach(*deposit)));
        for (stream, wanted, percent_read, pause_ms) in steps {
            let read = pair.send(stream, wanted) * (percent_read * 4).min(100) / 100;
            pair.take(stream, read);
            taken += read;
            if percent_read < 25 {
                pair.tab.handle_end(stream);
            }
            pair.wait(pause_ms);
            prop_assert!(pair.signed() <= taken);
            prop_assert!(pair.carried <= deposits.iter().sum());
            let windows = deposits.len() as u64 * FIRST_WINDOW + pair.signed() * 9 / 32;
            prop_assert!(pair.carried <= pair.signed() + windows);
        }
        pair.wait(250);
        prop_assert_eq!(pair.signed(), taken);
    }
}
