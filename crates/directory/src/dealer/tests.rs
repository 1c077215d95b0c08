//! What share of passes' picks each kind of relay gets.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use tollgate_protocol::testing::payout;

use super::*;

const EPOCH_MS: u64 = 600_000;

/// Relays are numbered. The first 1,000 are honest: half of 20 Mbps, and half of 200.
struct Network {
    dealer: Dealer,
    rows: Vec<Payout>,
}

const SMALL: Range<u32> = 0..500;
const LARGE: Range<u32> = 500..1_000;

fn id(number: u32) -> RelayId {
    let mut id = [0; 32];
    id[..4].copy_from_slice(&number.to_be_bytes());
    RelayId(id)
}

/// In a block of its own, too.
fn own_prefix(number: u32) -> RoutedPrefix {
    RoutedPrefix::of(Ipv4Addr::from_bits(number << 16).into())
}

/// Spread over the eight /32s of one /29.
fn in_one_ipv6_block(number: u32) -> RoutedPrefix {
    RoutedPrefix::of(Ipv6Addr::new(0x2a00, number as u16 % 8, number as u16, 0, 0, 0, 0, 1).into())
}

fn in_one_ipv4_block(number: u32) -> RoutedPrefix {
    RoutedPrefix::of(Ipv4Addr::new(200, 1, number as u8, 1).into())
}

impl Network {
    fn carrying(small_mbps: u64, large_mbps: u64) -> Self {
        let mut network = Self { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
        network.add(SMALL, own_prefix, Some(20), small_mbps);
        network.add(LARGE, own_prefix, Some(200), large_mbps);
        network
    }

    fn add(
        &mut self,
        numbers: Range<u32>,
        prefix: fn(u32) -> RoutedPrefix,
        score: Option<u64>,
        mbps: u64,
    ) {
        for number in numbers {
            self.dealer.insert(id(number), prefix(number), false);
            let bytes = Rate::mbps(mbps).over_ms(EPOCH_MS);
            self.rows.push(payout(id(number), score.map(Rate::mbps), bytes));
        }
        self.dealer.settle(&self.rows, EPOCH_MS, |_| true);
    }

    /// In percent of all picks.
    fn share(&self, numbers: Range<u32>) -> usize {
        let pass = |number: u32| PublicKey(Digest::of("pass", &number).0);
        let picks: Vec<_> = (0..1_500).flat_map(|n| self.dealer.deal(pass(n), |_| true)).collect();
        let ids = id(numbers.start)..id(numbers.end);
        (100 * picks.iter().filter(|relay| ids.contains(relay)).count() + 50) / picks.len()
    }

    fn knee_mbps(&self) -> u64 {
        self.dealer.knee().0 / 1_000_000
    }
}

#[test]
fn a_score_counts_only_as_far_as_traffic_tests_it() {
    let quiet = Network::carrying(5, 5);
    assert_eq!(quiet.knee_mbps(), 10);
    assert!((47..=53).contains(&quiet.share(LARGE)));

    let busy = Network::carrying(15, 140);
    assert!(busy.knee_mbps() >= 200);
    assert!((88..=93).contains(&busy.share(LARGE)));
}

#[test]
fn the_knee_rises_in_one_epoch_and_halves_in_four() {
    let mut network = Network::carrying(1, 1);
    network.dealer.settle(&Network::carrying(8, 8).rows, EPOCH_MS, |_| true);
    assert_eq!(network.knee_mbps(), 16);
    for _ in 0..4 {
        network.dealer.settle(&Network::carrying(0, 0).rows, EPOCH_MS, |_| true);
    }
    assert_eq!(network.knee_mbps(), 8);
}

#[test]
fn probes_are_not_traffic_and_a_slow_relay_is_dealt_less_even_when_there_is_none() {
    let mut network = Network::carrying(0, 0);
    let probed = |row: Payout| Payout { probe_bytes: row.signed_bytes, ..row };
    network.rows = Network::carrying(15, 140).rows.into_iter().map(probed).collect();
    network.add(1_000..2_000, own_prefix, Some(1), 0);
    for row in &mut network.rows[1_000..] {
        row.dealt_bps = Some(Rate(100_000));
    }
    network.dealer.settle(&network.rows, EPOCH_MS, |_| true);
    assert_eq!(network.knee_mbps(), 1);
    assert!((7..=11).contains(&network.share(1_000..2_000)));
}

#[test]
fn a_ring_that_pays_itself_for_gigabits_barely_lifts_the_knee() {
    let mut network = Network::carrying(5, 5);
    network.add(1_000..1_111, own_prefix, Some(1_000), 1_000);
    assert_eq!(network.knee_mbps(), 11);
    assert!((9..=11).contains(&network.share(1_000..1_111)));
}

#[test]
fn a_thousand_relays_in_one_prefix_are_dealt_as_one() {
    let mut network = Network::carrying(5, 5);
    network.add(1_000..2_000, |_| own_prefix(5_000), Some(1_000), 0);
    assert_eq!(network.share(1_000..2_000), 0);
}

#[test]
fn unscored_neighbours_take_nothing_from_a_scored_relay() {
    let mut network = Network::carrying(5, 5);
    network.add(1_000..1_100, |_| own_prefix(0), None, 0);
    let weight = |number| network.dealer.relays[&id(number)].weight;
    assert_eq!(weight(0), weight(1));
}

#[test]
fn newcomers_get_a_quarter_share_and_a_crowd_of_them_a_sixteenth_in_all() {
    let mut network = Network::carrying(5, 5);
    network.add(1_000..1_125, own_prefix, None, 0);
    assert!((2..=4).contains(&network.share(1_000..1_125)));
    network.add(1_125..5_000, own_prefix, None, 0);
    assert!((5..=7).contains(&network.share(1_000..5_000)));
}

#[test]
fn the_first_relay_to_be_scored_is_not_given_every_user() {
    let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
    network.add(0..200, own_prefix, None, 0);
    network.add(200..201, own_prefix, Some(50), 0);
    assert!((4..=7).contains(&network.share(200..201)));
}

/// 200 honest relays of 100 Mbps that carry `mbps` each, and a ring of `identities` that pay themselves.
fn beside_a_ring(
    mbps: u64,
    identities: u32,
    prefix: fn(u32) -> RoutedPrefix,
    score: Option<u64>,
) -> Network {
    let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
    network.add(0..200, own_prefix, Some(100), mbps);
    network.add(1_000..1_000 + identities, prefix, score, score.unwrap_or(0));
    network
}

#[test]
fn one_block_is_dealt_as_two_relays_however_many_identities_it_has_and_whatever_they_pay() {
    for prefix in [in_one_ipv6_block, in_one_ipv4_block] {
        for (identities, score) in [(140, Some(1_000)), (8_000, Some(1_000)), (8_000, None)] {
            let network = beside_a_ring(10, identities, prefix, score);
            let share = network.share(1_000..1_000 + identities);
            assert!(share <= 1, "{identities} identities with {score:?} got {share}%");
            assert_eq!(network.knee_mbps(), 20);
        }
    }
}

#[test]
fn in_a_full_network_one_block_is_dealt_as_two_of_its_fastest_relays() {
    let network = beside_a_ring(90, 2_000, in_one_ipv6_block, Some(200));
    assert!((1..=2).contains(&network.share(1_000..3_000)));
}

#[test]
fn at_a_launch_one_block_is_dealt_as_two_relays() {
    let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
    network.add(0..200, own_prefix, None, 0);
    network.add(1_000..3_000, in_one_ipv6_block, None, 0);
    assert!(network.share(1_000..3_000) <= 1);
}

#[test]
fn slow_relays_in_one_block_do_not_lower_what_newcomers_get() {
    let mut network = beside_a_ring(10, 2_000, in_one_ipv6_block, Some(1));
    network.add(3_000..3_040, own_prefix, None, 0);
    assert!((4..=6).contains(&network.share(3_000..3_040)));
}

#[test]
fn a_crowded_block_of_slow_volunteers_keeps_its_weight_when_the_network_is_busy() {
    let mut network = Network::carrying(15, 140);
    network.add(1_000..1_016, in_one_ipv4_block, Some(20), 15);
    let weight = |number| network.dealer.relays[&id(number)].weight;
    assert_eq!(weight(1_000), weight(0));
}

#[test]
fn scarce_exits_are_dealt_by_score_while_the_rest_of_the_network_is_quiet() {
    let mut network = Network::carrying(2, 2);
    network.add(1_000..1_050, own_prefix, Some(20), 15);
    network.add(1_050..1_100, own_prefix, Some(200), 140);
    (1_000..1_100).for_each(|number| network.dealer.insert(id(number), own_prefix(number), true));
    network.dealer.settle(&network.rows, EPOCH_MS, |_| true);
    assert!(network.share(1_050..1_100) > 5 * network.share(1_000..1_050));
    assert!(network.share(SMALL).abs_diff(network.share(LARGE)) <= 3);
}

#[test]
fn relays_that_announce_after_a_settlement_are_dealt_before_the_next() {
    let rows = Network::carrying(5, 5).rows;
    let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows };
    network.add(0..10, own_prefix, Some(20), 5);
    (10..1_000).for_each(|number| network.dealer.insert(id(number), own_prefix(number), false));
    assert!((44..=53).contains(&network.share(LARGE)));
}

/// 900 relays that a census has counted, with a mean of 104 Mbps, which carry so many tenths of that.
fn counted(load_tenths: u64) -> Network {
    const MBPS: [u64; 10] = [20, 28, 38, 49, 63, 78, 99, 128, 178, 370];
    let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
    network.dealer.set_has_census(true);
    for (first, mbps) in (0..).step_by(90).zip(MBPS) {
        network.add(first..first + 90, own_prefix, Some(mbps), mbps * load_tenths / 10);
    }
    network
}

#[test]
fn a_tenth_of_the_capacity_that_shows_half_as_much_again_gets_a_fifth_however_it_is_split() {
    for prefixes in [10, 100, 200, 400, 750, 3_000] {
        let mut network = counted(1);
        let ring = 1_000..1_000 + prefixes;
        network.add(ring.clone(), own_prefix, Some(15_000 / u64::from(prefixes)), 0);
        let share = network.share(ring);
        assert!(share <= 20, "{share}% in {prefixes} prefixes");
    }
}

#[test]
fn a_tenth_of_the_prefixes_that_show_a_gigabit_each_get_under_a_fifth() {
    let mut network = counted(1);
    network.add(1_000..1_100, own_prefix, Some(1_000), 1_000);
    assert!(network.share(1_000..1_100) < 20);
}

#[test]
fn a_network_of_slow_links_has_a_lower_knee_which_a_crowd_of_prefixes_does_not_move() {
    let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
    network.dealer.set_has_census(true);
    network.add(0..900, own_prefix, Some(12), 0);
    assert_eq!(network.knee_mbps(), 23);
    network.add(1_000..3_000, own_prefix, Some(1), 0);
    assert_eq!(network.knee_mbps(), 23);
}

#[test]
fn relays_that_no_census_has_counted_get_a_64th_until_the_rest_are_over_half_full() {
    for (load_tenths, dealt_bps, due) in [
        (4, None, 1..=2),
        (4, Some(Rate::ZERO), 1..=2),
        (9, None, 35..=50),
        (9, Some(Rate::ZERO), 1..=2),
    ] {
        let mut network = counted(load_tenths);
        network.add(1_000..2_000, own_prefix, Some(100), 0);
        for row in &mut network.rows[900..] {
            row.dealt_bps = dealt_bps;
        }
        network.dealer.settle(&network.rows, EPOCH_MS, |_| true);
        assert!(due.contains(&network.share(1_000..2_000)), "{load_tenths} tenths full");
    }
}

fn deals(dealer: &Dealer) -> Vec<Vec<RelayId>> {
    let pass = |number: u32| PublicKey(Digest::of("pass", &number).0);
    (0..300).map(|number| dealer.deal(pass(number), |_| true)).collect()
}

#[test]
fn dealers_that_heard_of_the_same_relays_in_any_order_come_to_deal_alike() {
    // At a launch, after a wiped disk, and for newcomers to a settled network.
    for (scored, known) in [(0, 0), (200, 0), (200, 200)] {
        let dealt = [1, 77, 155, 255].map(|stride| {
            let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
            network.add(0..scored, own_prefix, Some(20), 5);
            let Network { mut dealer, rows } = network;
            dealer.settle(&rows, EPOCH_MS, |relay| relay < id(known));
            for number in (0..256).map(|place| place * stride % 256) {
                dealer.insert(id(number), own_prefix(number), number % 3 == 0);
            }
            dealer.weigh_changes();
            assert!(dealer.is_weighed());
            deals(&dealer)
        });
        assert!(dealt.iter().all(|deals| *deals == dealt[0]), "{scored} scored, {known} known");
    }
}

#[test]
fn a_relay_that_moves_stays_on_its_passes_and_frees_no_weight_until_the_epoch_settles() {
    let mut network = Network::carrying(5, 5);
    network.add(1_000..1_100, |number| own_prefix(number / 2 + 1_000), Some(20), 5);
    let before = deals(&network.dealer);
    for number in (1_000..1_100).step_by(2) {
        network.dealer.set_away(id(number), true);
        network.dealer.insert(id(number), own_prefix(number + 1_000), false);
    }
    assert!(!network.dealer.is_weighed());
    network.dealer.weigh_changes();
    assert_eq!(deals(&network.dealer), before);
    network.dealer.settle(&network.rows, EPOCH_MS, |_| true);
    assert_ne!(deals(&network.dealer), before);
}

/// Open: journal/bugs/bug-j29-j30-cheap-identities.md.
#[test]
#[should_panic(expected = "fresh identities got")]
fn fresh_identities_get_under_a_fifth_of_the_deals_in_a_full_network() {
    let mut network = counted(9);
    network.add(1_000..2_000, own_prefix, Some(100), 0);
    for row in &mut network.rows[900..] {
        row.dealt_bps = None;
    }
    network.dealer.settle(&network.rows, EPOCH_MS, |_| true);
    let share = network.share(1_000..2_000);
    assert!(share <= 48, "past today's bound: {share}%");
    assert!(share < 20, "fresh identities got {share}%");
}

fn empty() -> Network {
    Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() }
}

#[test]
fn unscored_identities_get_their_sixteenth_when_honest_relays_share_blocks() {
    fn crowded<const BLOCKS: u32>(n: u32) -> RoutedPrefix {
        RoutedPrefix::of(Ipv4Addr::new(200, (n % BLOCKS) as u8, (n / BLOCKS) as u8, 1).into())
    }
    let homes: [fn(u32) -> RoutedPrefix; 5] =
        [crowded::<200>, crowded::<75>, crowded::<25>, crowded::<10>, crowded::<4>];
    let shares = homes.map(|home| {
        let mut network = empty();
        network.add(0..200, home, Some(100), 10);
        network.add(1_000..1_064, own_prefix, None, 0);
        network.share(1_000..1_064)
    });
    assert!(shares.iter().all(|share| *share <= 9), "in 200, 75, 25, 10 and 4 blocks: {shares:?}");
}

#[test]
fn one_block_of_exits_is_dealt_as_two_exits() {
    let shares = [400, 200, 100, 60].map(|exits| {
        let mut network = empty();
        network.add(0..2_000, own_prefix, Some(100), 10);
        network.add(10_000..15_000, in_one_ipv6_block, None, 0);
        (0..exits).for_each(|n| network.dealer.insert(id(n), own_prefix(n), true));
        (10_000..15_000).for_each(|n| network.dealer.insert(id(n), in_one_ipv6_block(n), true));
        network.dealer.settle(&network.rows, EPOCH_MS, |_| true);
        network.share(10_000..15_000)
    });
    assert!(
        shares.iter().all(|share| *share <= 2),
        "beside 400, 200, 100 and 60 exits: {shares:?}"
    );
}

const HOSTED: Range<u32> = 1_000..6_000;

impl Network {
    /// Lists the /16s of [`HOSTED`].
    fn vote(&mut self, policy: Policy) {
        let list: String =
            HOSTED.map(|it| format!("{}/16\n", own_prefix(it).first_address())).collect();
        self.dealer.set_terms(policy.into(), Arc::new(list.parse().unwrap()));
        self.dealer.settle(&self.rows, EPOCH_MS, |_| true);
    }

    fn deals(&self) -> Vec<Vec<RelayId>> {
        let pass = |number: u32| PublicKey(Digest::of("pass", &number).0);
        (0..300).map(|number| self.dealer.deal(pass(number), |_| true)).collect()
    }
}

#[test]
fn the_hosting_list_is_not_blamed_where_every_relay_is_on_it() {
    let mut network = Network { dealer: Dealer::new(Digest::ZERO), rows: Vec::new() };
    network.vote(Policy::default());
    network.add(HOSTED, own_prefix, Some(100), 0);
    assert!(!network.dealer.prospects(id(1_000), own_prefix(1_000)).is_hosted);
}

#[test]
fn hosted_relays_share_one_part_in_32_however_many_they_are_and_whatever_they_pay_themselves() {
    for (score, mbps) in [(Some(1_000), 0), (Some(1_000), 1_000), (None, 0)] {
        let mut network = Network::carrying(5, 5);
        network.vote(Policy::default());
        network.add(HOSTED, own_prefix, score, mbps);
        assert!((2..=4).contains(&network.share(HOSTED)), "{score:?}, {mbps}");
        assert_eq!(network.knee_mbps(), 10);
        assert!(network.dealer.prospects(id(1_000), own_prefix(1_000)).is_hosted);
    }
}

#[test]
fn hosted_relays_get_more_while_homes_are_full_and_all_if_there_are_no_homes() {
    let mut network = Network::carrying(18, 180);
    network.vote(Policy::default());
    network.add(HOSTED, own_prefix, Some(1_000), 0);
    assert!(network.share(HOSTED) > 80);
    network.rows.splice(..1_000, Network::carrying(5, 5).rows);
    (0..48).for_each(|_| network.dealer.settle(&network.rows, EPOCH_MS, |_| true));
    assert!(network.share(HOSTED) <= 4);

    network.dealer.settle(&network.rows, EPOCH_MS, |relay| relay >= id(1_000));
    let with_list = network.deals();
    network.dealer.set_terms(Arc::default(), Arc::default());
    assert_eq!(network.deals(), with_list);
}

#[test]
fn validators_deal_alike_whether_the_list_came_before_the_relays_or_after() {
    let [early, late] = [true, false].map(|is_early| {
        let mut network = Network::carrying(5, 5);
        if is_early {
            network.vote(Policy::default());
        }
        network.add(HOSTED, own_prefix, Some(1_000), 0);
        network.vote(Policy::default());
        network.deals()
    });
    assert_eq!(early, late);
}

#[test]
fn a_census_that_is_voted_off_holds_nobody_back_though_the_rows_still_have_it() {
    let mut network = Network::carrying(5, 5);
    network.dealer.set_has_census(true);
    network.rows[500..].iter_mut().for_each(|row| row.dealt_bps = None);
    network.vote(Policy::default());
    assert!(network.share(LARGE) <= 2);
    network.vote(Policy { census: false, ..Policy::default() });
    assert!((47..=53).contains(&network.share(LARGE)));
}

#[test]
fn a_second_hop_is_dealt_only_while_approved_by_its_whole_score_and_takes_no_place() {
    let mut network = Network::carrying(5, 5);
    SMALL.for_each(|number| network.dealer.insert(id(number), own_prefix(number), true));
    network.vote(Policy::default());
    let without = network.deals();
    // Together they have what the other exits weigh, and both addresses are hosted.
    network.add(1_000..1_002, own_prefix, Some(2_500), 0);
    (1_000..1_002).for_each(|number| network.dealer.insert_second_hop(id(number)));
    network.vote(Policy::default());
    assert_eq!(network.deals(), without);

    network
        .vote(Policy { approved_exits: [id(1_000), id(1_001), id(7)].into(), ..Policy::default() });
    assert!((19..=21).contains(&network.share(1_000..1_002)), "one more relay for each four");
    for (with, without) in network.deals().iter().zip(&without) {
        assert_eq!(with[..Discover::RELAYS], **without);
    }
    assert!(!network.dealer.meeting_points(id(0).key(), |_| Some(true)).contains(&id(1_000)));
    network.vote(Policy::default());
    assert_eq!(network.deals(), without);
}

#[test]
fn a_relay_in_a_crowded_block_is_told_so() {
    let mut network = Network::carrying(5, 5);
    network.add(1_000..1_007, in_one_ipv4_block, Some(100), 0);
    assert!(network.dealer.prospects(id(1_000), in_one_ipv4_block(1_000)).is_crowded);
    assert!(!network.dealer.prospects(id(0), own_prefix(0)).is_crowded);
}
