//! A payer and a relay's sessions, joined with no network and driven on virtual time.

mod leases;
mod offers;

use std::time::Duration;

use proptest::prelude::*;
use tollgate_protocol::{
    ChannelState, ChannelTerms, Checkpoint, Digest, Epoch, NetworkId, Params, Rate, Receipt,
    RelayId, SecretKey, Timestamp, Version,
};

use super::*;
use crate::{Payer, SessionError};

const NETWORK: NetworkId = NetworkId([1; 32]);
const RELAY: RelayId = RelayId([2; 32]);
const FIRST_WINDOW: u64 = 1 << 20;
const CHECKPOINT: Checkpoint = Checkpoint {
    height: 2,
    time: Timestamp(0),
    epoch: Epoch(0),
    epoch_ends: Timestamp(60_000),
    settled: None,
    outcomes: Digest([0; 32]),
    version: Version::SECOND,
    upgrade_at: None,
};
const TIME: LedgerTime =
    LedgerTime { now: CHECKPOINT.time, epoch: CHECKPOINT.epoch, epoch_ends: CHECKPOINT.epoch_ends };

fn relay(stored: Vec<StoredChannel>) -> Sessions {
    let params = Params::for_epoch_ms(60_000);
    let claims = PendingClaims::new(RELAY, &params, Vec::new());
    Sessions::new(claims, CreditRule::new(&params, Rate::mbps(50)), stored)
}

fn terms(id: ChannelId, deposit: u64) -> ChannelTerms {
    ChannelTerms { id, relay: RELAY, deposit: ByteCount(deposit), expires: Epoch(9) }
}

fn as_opened(terms: ChannelTerms) -> Credentials {
    let state = ChannelState { terms, saved: ByteCount::ZERO, closed: false };
    Credentials { state, checkpoint: CHECKPOINT, receipt: None, is_retired: false }
}

struct Pair {
    payer: Payer,
    relay: Sessions,
    id: SessionId,
    now: Instant,
    carried: u64,
}

impl Pair {
    fn new() -> Self {
        let mut relay = relay(Vec::new());
        let now = Instant::now();
        Self { payer: Payer::default(), id: relay.open(now), relay, now, carried: 0 }
    }

    fn attach(&mut self, deposit: u64) -> SecretKey {
        let key = SecretKey::generate();
        let terms = terms(key.id(), deposit);
        self.payer.attach(NETWORK, key.clone(), terms, ByteCount::ZERO);
        self.relay.handle_attach(self.id, Ok(&as_opened(terms)), TIME, self.now).unwrap();
        key
    }

    /// The relay sends as much of `wanted` as it may.
    fn send(&mut self, stream: u32, wanted: u64) -> u64 {
        let bytes = self.relay.room(self.id, Direction::Down(stream)).0.min(wanted);
        self.relay.handle_carried(self.id, Direction::Down(stream), ByteCount(bytes));
        self.carried += bytes;
        bytes
    }

    fn send_all(&mut self) {
        for stream in 0..100 {
            self.send(stream, u64::MAX);
        }
    }

    fn reconnect(&mut self, terms: ChannelTerms) {
        self.relay.close(self.id);
        self.id = self.relay.open(self.now);
        self.relay.handle_attach(self.id, Ok(&as_opened(terms)), TIME, self.now).unwrap();
    }

    fn take(&mut self, stream: u32, bytes: u64) {
        self.payer.handle_taken(stream, ByteCount(bytes), self.now);
    }

    fn wait(&mut self, ms: u64) {
        self.now += Duration::from_millis(ms);
        let Some(payment) = self.payer.poll_payment(self.now) else { return };
        for receipt in payment.receipts {
            self.relay.handle_receipt(self.id, &receipt.verify(NETWORK).unwrap(), TIME).unwrap();
        }
        self.relay.handle_taken(self.id, &payment.taken);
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
fn a_download_that_is_cancelled_or_paused_is_not_taken_for_a_queue() {
    for is_cancelled in [true, false] {
        let mut pair = Pair::new();
        pair.attach(1 << 30);
        pair.send(1, 200_000);
        pair.take(1, 10_000);
        pair.wait(100);
        if is_cancelled {
            pair.relay.handle_stream_end(pair.id, 1);
        }
        pair.wait(10_000);
        pair.send(3, 1000);
        pair.take(3, 1000);
        pair.wait(100);
        assert!(pair.send(3, u64::MAX) > FIRST_WINDOW / 2);
    }
}

#[test]
fn a_download_that_goes_on_after_a_pause_keeps_its_window() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    for _ in 0..3 {
        pair.send(1, 200_000);
        pair.take(1, 10_000);
        pair.wait(100);
        pair.wait(10_000);
        pair.take(1, 10_000);
        pair.wait(100);
        assert!(pair.relay.room(pair.id, Direction::Down(1)).0 > 200_000);
        pair.take(1, 180_000);
        pair.wait(100);
    }
}

#[test]
fn a_client_that_never_signs_gets_no_more_than_its_opening_fee_bought() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    let terms = pair.payer.channels().next().unwrap().terms;
    for _ in 0..20 {
        pair.send_all();
        pair.reconnect(terms);
    }
    assert_eq!(pair.carried, FIRST_WINDOW);
}

#[test]
fn what_a_dead_connection_lost_on_two_channels_does_not_block_the_second_once_the_first_is_spent() {
    let mut pair = Pair::new();
    pair.attach(3 << 20);
    pair.attach(3 << 20);
    pair.send_all();
    let lost = pair.carried;
    assert!(lost > FIRST_WINDOW);
    let channels: Vec<_> = pair.payer.channels().collect();
    pair.reconnect(channels[0].terms);
    let second = as_opened(channels[1].terms);
    pair.relay.handle_attach(pair.id, Ok(&second), TIME, pair.now).unwrap();
    while pair.round(1) > 0 {}
    assert!(pair.signed() > 4 << 20, "it stopped at {}", pair.signed());
    assert!(pair.carried - pair.signed() <= 2 * FIRST_WINDOW, "more than the fees was lost");
}

/// The cheat runs up all the debt that it can, reconnects so that the debt looks lost, and spends a tiny
/// channel to have it written off. It also offers each spent channel, and its last receipt, again.
#[test]
fn a_chain_of_spent_channels_has_no_more_written_off_than_their_fees() {
    const TINY: u64 = 1000;
    let mut pair = Pair::new();
    let large = terms(pair.attach(1 << 30).id(), 1 << 30);
    for spent in 1..=20 {
        let key = pair.attach(TINY);
        let tiny = as_opened(terms(key.id(), TINY));
        let last_receipt = Receipt::sign(NETWORK, &key, ByteCount(TINY));
        for attempt in 0..3 {
            pair.send_all();
            pair.reconnect(large);
            let is_taken = pair.relay.handle_attach(pair.id, Ok(&tiny), TIME, pair.now).is_some();
            pair.send_all();
            let is_paid = pair.relay.handle_receipt(pair.id, &last_receipt, TIME).is_ok();
            assert_eq!([is_taken, is_paid], [attempt == 0; 2]);
        }
        pair.reconnect(large);
        pair.send_all();
        let unpaid = pair.carried - spent * TINY;
        let fees = (spent + 1) * FIRST_WINDOW;
        // Paying has grown the window by a thirty-second of itself.
        assert!(unpaid <= fees + spent * TINY / 32, "{unpaid} unpaid after {spent} channels");
        assert!(unpaid > fees - FIRST_WINDOW / 2, "nothing was written off");
    }
}

#[test]
fn a_connection_that_dies_with_all_its_credit_in_flight_leaves_some_to_the_next() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    pair.send_all();
    let terms = pair.payer.channels().next().unwrap().terms;
    pair.reconnect(terms);
    assert!(pair.send(1, u64::MAX) > FIRST_WINDOW / 20);
}

#[test]
fn reconnecting_brings_no_new_credit_even_to_a_channel_that_only_lent_its_window() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    pair.attach(1 << 30);
    pair.send_all();
    for usage in pair.payer.channels().collect::<Vec<_>>().repeat(20) {
        pair.reconnect(usage.terms);
        pair.send_all();
    }
    assert_eq!(pair.carried, 2 * FIRST_WINDOW);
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
fn credit_that_paused_downloads_hold_is_declared_short_and_new_credit_is_not_for_them() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    for stream in 0..4 {
        pair.send(stream, u64::MAX);
    }
    for _ in 0..40 {
        let trickle = pair.send(9, u64::MAX);
        assert_eq!(pair.send(9, u64::MAX), 0);
        pair.relay.handle_timeout(pair.id, Conditions::default(), pair.now);
        pair.take(9, trickle);
        pair.wait(100);
    }
    let mut outputs = std::iter::from_fn(|| pair.relay.poll_output(pair.id));
    assert!(outputs.any(|output| output == Output::Send(FromRelay::CreditBlocked(true))));

    pair.attach(1 << 30);
    assert_eq!(pair.send(3, u64::MAX), 0);
    assert!(pair.round(9) > FIRST_WINDOW / 2);
    pair.take(3, 1);
    pair.wait(100);
    assert!(pair.send(3, u64::MAX) > FIRST_WINDOW / 2);
}

#[test]
fn a_window_is_worn_out_by_streams_that_were_cancelled_and_not_by_those_that_are_slow() {
    let mut pair = Pair::new();
    pair.attach(64 << 20);
    for stream in 0..3 {
        pair.send(stream, u64::MAX);
    }
    let credit = pair.relay.credit(pair.id);
    let meter = &mut pair.relay.sessions.get_mut(&pair.id).unwrap().meter;
    assert!(meter.is_short(credit) && !meter.is_worn_out(credit));
    (0..3).for_each(|stream| meter.handle_end(stream));
    assert!(meter.is_worn_out(credit));
}

#[test]
fn bytes_that_a_broken_connection_lost_leave_the_whole_deposit_to_spend() {
    const DEPOSIT: u64 = 3 << 20;
    let mut pair = Pair::new();
    let channel = pair.attach(DEPOSIT).id();
    pair.send(1, 800_000);
    pair.reconnect(terms(channel, DEPOSIT));
    for _ in 0..200 {
        pair.round(3);
        pair.relay.handle_timeout(pair.id, Conditions::default(), pair.now);
        assert!(pair.carried <= pair.signed() + FIRST_WINDOW);
    }
    assert_eq!((pair.signed(), pair.carried), (DEPOSIT, DEPOSIT + 800_000));
}

#[test]
fn a_channel_that_is_spent_does_not_shut_the_next_with_what_cancelled_streams_left() {
    let mut pair = Pair::new();
    pair.attach(100_000);
    pair.attach(1 << 30);
    let paid = pair.send(100, 100_000);
    pair.send_all();
    (0..100).for_each(|stream| pair.relay.handle_stream_end(pair.id, stream));
    pair.take(100, paid);
    for _ in 0..100 {
        pair.round(101);
        pair.relay.handle_timeout(pair.id, Conditions::default(), pair.now);
        assert!(pair.carried <= pair.signed() + 2 * FIRST_WINDOW + pair.signed() / 4);
    }
    assert!(pair.signed() > FIRST_WINDOW, "only {} bytes were served", pair.signed());
}

#[test]
fn a_client_that_never_pays_gets_one_window_however_long_it_waits() {
    let mut pair = Pair::new();
    pair.attach(FIRST_WINDOW / 2);
    for stream in 0..200 {
        pair.send(stream, u64::MAX);
        pair.relay.handle_stream_end(pair.id, stream);
        pair.wait(300);
        pair.relay.handle_timeout(pair.id, Conditions::default(), pair.now);
    }
    assert!(pair.carried <= FIRST_WINDOW, "{}", pair.carried);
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
fn each_bad_receipt_has_its_own_name_and_ends_the_session() {
    for (is_owner, total, offence) in [
        (true, 500, Ending::ReplayedReceipt),
        (true, 499, Ending::FallingReceipt),
        (true, u64::MAX, Ending::OverflowingReceipt),
        (false, 600, Ending::MisdirectedReceipt),
    ] {
        let mut pair = Pair::new();
        let owner = pair.attach(1_000);
        let mut offer = |key: &SecretKey, total| {
            pair.relay.handle_receipt(pair.id, &Receipt::sign(NETWORK, key, ByteCount(total)), TIME)
        };
        assert_eq!(offer(&owner, 500), Ok(Some(ByteCount(500))));
        assert_eq!(
            offer(&if is_owner { owner } else { SecretKey::generate() }, total),
            Err(offence)
        );
        assert_eq!(pair.send(1, 1), 0);
    }
}

#[test]
fn an_upload_pauses_while_its_client_does_not_answer_an_acknowledgement() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    let Pair { mut relay, id, now, .. } = pair;
    relay.handle_carried(id, Direction::Up, ByteCount(100_000));
    relay.handle_timeout(id, Conditions::default(), now);
    assert!(relay.room(id, Direction::Up).0 > 0);

    let later = relay.poll_timeout(id).unwrap();
    assert!(later < now + Duration::from_secs(1));
    relay.handle_timeout(id, Conditions::default(), later);
    assert_eq!(relay.room(id, Direction::Up).0, 0);
    assert!(relay.room(id, Direction::Down(1)).0 > 0);

    while relay.poll_wake().is_some() {}
    relay.handle_heard(id, later);
    assert_eq!(relay.poll_wake(), Some((id, Wake::Streams)));
    assert!(relay.room(id, Direction::Up).0 > 0);
}

#[test]
fn a_session_is_told_of_starvation_and_uploads_on_time_and_is_ended_when_idle() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    pair.relay.poll_output(pair.id);
    pair.relay.handle_carried(pair.id, Direction::Up, ByteCount(100));
    for stream in 0..100 {
        pair.send(stream, u64::MAX);
    }
    let mut now = pair.now;
    for (at_ms, output) in [
        (2, Some(Output::Send(FromRelay::Forwarded(ByteCount(100))))),
        (502, None),
        (1_500, Some(Output::Send(FromRelay::CreditBlocked(true)))),
        (75_000, Some(Output::End(Ending::Idle))),
    ] {
        pair.relay.handle_timeout(pair.id, Conditions::default(), now);
        assert_eq!(pair.relay.poll_output(pair.id), None);
        now = pair.relay.poll_timeout(pair.id).unwrap();
        pair.relay.handle_timeout(pair.id, Conditions::default(), now);
        assert_eq!(now - pair.now, Duration::from_millis(at_ms));
        assert_eq!(pair.relay.poll_output(pair.id), output);
    }
}

#[test]
fn a_client_that_does_not_yield_an_expired_channel_has_no_credit_and_is_ended_in_time() {
    let mut pair = Pair::new();
    let channel = pair.attach(1 << 20).id();
    pair.relay.expire(Epoch(9), 2, TIME);
    pair.relay.expire(Epoch(10), 2, TIME);
    assert_eq!(pair.relay.sessions[&pair.id].ending, None);
    assert_eq!(pair.relay.room(pair.id, Direction::Up), ByteCount::ZERO);
    pair.relay.expire(Epoch(11), 2, TIME);
    assert_eq!(pair.relay.sessions[&pair.id].ending, Some(Ending::Expired(channel)));
    assert!(pair.relay.claims.get(channel).is_some_and(|unsaved| unsaved.close));
}

#[test]
fn a_channel_from_the_disk_is_not_closed_until_its_wallet_has_had_time_to_hand_in_lost_receipts() {
    let mut pair = Pair::new();
    let channel = pair.attach(1 << 20).id();
    let mut restarted = relay(pair.relay.stored());
    // An old disk's epoch.
    restarted.expire(Epoch(1), 2, TIME);
    restarted.handle_height(7);
    let closed_in = (8..20).find(|&epoch| {
        restarted.expire(Epoch(epoch), 2, TIME);
        restarted.claims.get(channel).is_some_and(|unsaved| unsaved.close)
    });
    assert_eq!(closed_in, Some(12));
}

#[test]
fn a_relay_that_learns_late_of_an_expiry_still_gives_the_holder_its_grace() {
    let mut pair = Pair::new();
    let channel = pair.attach(1 << 20).id();
    for epoch in [20, 21] {
        pair.relay.expire(Epoch(epoch), 2, TIME);
        assert_eq!(pair.relay.sessions[&pair.id].ending, None);
        assert_eq!(pair.relay.room(pair.id, Direction::Up), ByteCount::ZERO);
    }
    pair.relay.expire(Epoch(22), 2, TIME);
    assert_eq!(pair.relay.sessions[&pair.id].ending, Some(Ending::Expired(channel)));
}

#[test]
fn a_spent_channel_stays_spent_when_its_own_return_makes_a_full_table_forget() {
    let numbered = |number: usize| terms(ChannelId(Digest::of("test", &number).0), 1 << 20);
    let spent = |terms: ChannelTerms| StoredChannel {
        terms,
        paid: terms.deposit,
        receipt: None,
        is_closed: true,
    };
    let mut relay = relay((0..channels::MAX_KNOWN_CHANNELS).map(numbered).map(spent).collect());
    relay.handle_height(1);
    let id = relay.open(Instant::now());
    relay.handle_attach(id, Ok(&as_opened(numbered(0))), TIME, Instant::now());
    let refusal = FromRelay::Attached(Err(crate::Rejection::Closed));
    assert_eq!(relay.poll_output(id), Some(Output::Send(refusal)));
    assert!(
        relay.is_in_doubt(&as_opened(numbered(1))),
        "one that was forgotten has to be looked up"
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whatever_is_reset_the_payer_signs_for_exactly_what_was_taken(
        deposits in prop::collection::vec(1..4_000_000u64, 1..4),
        steps in prop::collection::vec((0..4u32, 0..600_000u64, 0..=100u64, 0..80u64), 0..120),
    ) {
let mut pair = Pair::new();
let mut taken = 0;
        deposits.iter().for_each(|deposit| drop(pair.attach(*deposit)));
        for (stream, wanted, percent_read, pause_ms) in steps {
            let read = pair.send(stream, wanted) * (percent_read * 4).min(100) / 100;
            pair.take(stream, read);
            taken += read;
            if percent_read < 25 {
                pair.relay.handle_stream_end(pair.id, stream);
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

#[test]
fn a_proved_probe_has_a_second_of_the_link_on_credit_at_once() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    pair.send_all();
    assert!(pair.carried <= FIRST_WINDOW);
    pair.relay.handle_probe(pair.id);
    pair.send_all();
    assert!((5_800_000..=6_250_000).contains(&pair.carried), "{}", pair.carried);
}

/// Open: see `journal/bugs/bug-j67-cuts-wear-a-window.md`.
#[test]
#[should_panic(expected = "a funded channel stalled after 12 cuts")]
fn a_channel_that_is_cut_every_five_round_trips_keeps_serving() {
    let mut pair = Pair::new();
    let terms = terms(pair.attach(1 << 30).id(), 1 << 30);
    for dead in 0..200 {
        let served: u64 = (0..5).map(|_| pair.round(dead)).sum();
        assert!(served > 1000, "a funded channel stalled after {dead} cuts");
        pair.send(dead, 2_000_000);
        pair.reconnect(terms);
    }
}

/// Without the ledger there is no new channel, so promise 5 rests on this.
#[test]
fn a_channel_that_keeps_paying_outlasts_many_dead_connections() {
    let mut pair = Pair::new();
    let terms = terms(pair.attach(1 << 30).id(), 1 << 30);
    for dead in 0..8 {
        let goal = pair.signed() + 20_000_000;
        let is_served = (0..2_000).any(|_| pair.round(dead) > 0 && pair.signed() >= goal);
        assert!(is_served, "it stalled after {dead} dead connections");
        pair.send(dead, 500_000);
        pair.reconnect(terms);
    }
}

// An open bug: journal/bugs/bug-n45-credit-window-discount.md.
#[test]
#[should_panic(expected = "it paid for")]
fn a_client_that_widens_its_window_and_runs_has_paid_for_all_that_it_took() {
    let mut pair = Pair::new();
    pair.attach(1 << 30);
    while pair.signed() < 25_000_000 {
        pair.round(1);
    }
    pair.send_all();
    let paid = pair.signed() + Params::for_epoch_ms(60_000).open_fee.buys().0;
    assert!(100 * paid >= 84 * pair.carried, "past today's bound: {paid}");
    assert!(paid >= pair.carried, "with its fee, it paid for {paid} of {}", pair.carried);
}
