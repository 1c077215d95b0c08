//! The scheduler in front of a modelled link.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep};
use tollgate_protocol::Rate;
use tollgate_transport::Transport;
use tollgate_transport::monitor::{CongestionSignal, Sample, Socket, SocketTotals};

use super::model::{Outcome, USER, User, World};
use super::{Flow, Limits, Scheduler};

/// A relay with greedy users, after it has had time to learn its link.
fn busy(limit_mbps: u64, link_mbps: f64, buffer_ms: u64, users: u64) -> World {
    let mut world = World::new(limit_mbps, link_mbps, buffer_ms);
    world.add_regulars(users, USER);
    world.run(10.0);
    world
}

/// Connects with a new channel, shakes hands with a host, pauses, and then asks for all it can get.
fn probe(world: &mut World, user: User, pause_seconds: f64) -> usize {
    let probe = world.connect(user, true);
    world.connections[probe].demand = 12_000.0;
    world.run(pause_seconds);
    world.connections[probe].demand = f64::INFINITY;
    probe
}

/// Each limit, link, modem buffer and number of users.
const LINKS: [(u64, f64, u64, u64); 6] = [
    (20, 20.0, 40, 8),
    (250, 5.0, 50, 1),
    (80, 20.0, 40, 4),
    (80, 20.0, 600, 30),
    (5, 5.0, 400, 40),
    (48, 12.0, 10, 20),
];

#[test]
fn users_share_the_limit_equally_and_never_exceed_it() {
    let outcome = busy(50, 1000.0, 40, 5).run(5.0);
    assert!(outcome.mbps.iter().all(|mbps| (9.8..=10.1).contains(mbps)), "{outcome:?}");
}

#[test]
fn an_overloaded_link_is_kept_full_with_a_short_queue_and_little_loss() {
    for (limit, link, buffer_ms, users) in LINKS.into_iter().filter(|link| link.3 > 1) {
        let outcome = busy(limit, link, buffer_ms, users).run(30.0);
        assert!(outcome.link_use > 0.95, "{outcome:?}");
        assert!(
            outcome.queue_ms < 70.0 && (outcome.dropped < 0.12 || buffer_ms < 40),
            "{outcome:?}"
        );
        assert!(outcome.longest_stall < Duration::from_millis(350), "{outcome:?}");
    }
}

/// The relays that broke promise 5 in `stampede`. No connection there sends enough to judge the link
/// by, and none is old enough to have seen it without a queue.
#[test]
fn a_crowd_of_short_lived_connections_does_not_overflow_a_small_link() {
    const USERS: usize = 400;
    for buffer_ms in [20, 40, 600] {
        let mut world = World::new(24, 6.0, buffer_ms);
        world.overhead = 0.2;
        world.add_regulars(USERS as u64, User { rtt_ms: 200, ..USER });
        world.connections.iter_mut().for_each(|connection| connection.demand = 0.0);
        let mut outcomes = Vec::new();
        for second in 0..60 {
            for arrival in 0..16 {
                let demand = if arrival % 2 == 0 { f64::INFINITY } else { 8000.0 };
                world.replace((16 * second + arrival) % USERS, demand);
            }
            outcomes.push(world.run(1.0));
        }
        let mean = |of: fn(&Outcome) -> f64| outcomes[30..].iter().map(of).sum::<f64>() / 30.0;
        let dropped = mean(|outcome| outcome.dropped);
        let queue_ms = mean(|outcome| outcome.queue_ms);
        let link_use = mean(|outcome| outcome.link_use);
        assert!(
            dropped < 0.15 && queue_ms < 150.0 && link_use > 0.88,
            "{dropped} {queue_ms} {link_use}"
        );
    }
}

#[test]
fn a_long_probes_own_losses_are_not_learnt_as_the_users() {
    let mut world = busy(48, 12.0, 20, 20);
    let probe = probe(&mut world, USER, 3.0);
    world.run(34.0);
    world.connections[probe].demand = 0.0;
    world.run(5.0);
    let outcome = world.run(20.0);
    assert!(outcome.link_use > 0.93 && outcome.dropped < 0.12, "{outcome:?}");
}

#[test]
fn traffic_that_is_not_scheduled_does_not_keep_the_modems_queue_full() {
    let mut world = busy(80, 20.0, 600, 30);
    world.overhead = 0.3;
    world.run(10.0);
    let outcome = world.run(30.0);
    assert!(outcome.link_use > 0.9 && outcome.queue_ms < 150.0, "{outcome:?}");
}

#[test]
fn a_link_with_next_to_no_queue_is_learnt_from_its_losses() {
    let outcome = busy(48, 12.0, 15, 8).run(30.0);
    assert!(outcome.link_use > 0.95 && outcome.dropped < 0.3, "{outcome:?}");
}

#[test]
fn a_crowded_link_that_slows_a_little_is_learnt_too() {
    let mut world = busy(48, 12.0, 600, 60);
    world.link_mbps = 10.3;
    world.run(20.0);
    let outcome = world.run(20.0);
    assert!(outcome.link_use > 0.93 && outcome.queue_ms < 100.0, "{outcome:?}");
}

#[test]
fn a_link_that_other_traffic_squeezes_to_a_third_of_a_megabit_is_not_overflowed() {
    let mut world = busy(3, 3.0, 400, 12);
    world.link_mbps = 0.3;
    world.run(60.0);
    let outcome = world.run(20.0);
    assert!(outcome.dropped < 0.1 && outcome.link_use > 0.8, "{outcome:?}");
}

#[test]
fn a_link_that_slows_is_learnt_and_so_is_its_recovery() {
    let mut world = busy(16, 16.0, 1000, 8);
    world.link_mbps = 4.0;
    world.run(20.0);
    let slow = world.run(20.0);
    assert!(slow.link_use > 0.93 && slow.queue_ms < 120.0, "{slow:?}");
    world.link_mbps = 16.0;
    world.run(4.0);
    assert!(world.run(3.0).link_use > 0.93);
}

#[test]
fn ordinary_jitter_and_loss_are_not_taken_for_congestion() {
    for user in [User { own_delay_ms: 15, ..USER }, User { loss: 0.05, ..USER }] {
        let mut world = World::new(100, 100.0, 40);
        world.add_regulars(12, User { mbps: 0.3, ..user });
        for _ in 0..60 {
            world.run(0.5);
            assert!(!world.is_congested());
        }
    }
}

#[test]
fn a_minority_with_congested_paths_cannot_slow_the_rest() {
    let mut world = World::new(100, 100.0, 40);
    world.add_regulars(4, User { mbps: 1.0, own_delay_ms: 500, loss: 0.3, ..USER });
    world.add_regulars(6, User { mbps: 1.0, ..USER });
    for _ in 0..20 {
        world.run(0.5);
        assert!(!world.is_congested());
    }
}

#[test]
fn congestion_that_all_users_have_elsewhere_costs_little() {
    for user in [User { own_delay_ms: 100, ..USER }, User { loss: 0.2, ..USER }] {
        for seconds in [30.0, 32.0, 34.0] {
            let mut world = World::new(100, 50.0, 40);
            world.add_regulars(8, User { mbps: 1.0, ..user });
            world.run(seconds);
            for connection in &mut world.connections {
                connection.user.mbps = f64::INFINITY;
            }
            world.run(8.0);
            let outcome = world.run(20.0);
            assert!(outcome.link_use > 0.88, "{outcome:?}");
        }
    }
}

#[test]
fn such_congestion_does_not_wear_the_estimate_down_over_time() {
    let user = User { own_delay_ms: 100, ..USER };
    let mut world = World::new(100, 20.0, 40);
    world.add_regulars(8, user);
    world.add_regulars(8, User { mbps: 0.3, ..user });
    world.run(20.0);
    probe(&mut world, User { mbps: 0.2, ..user }, 3.0);
    world.run(40.0);
    let outcome = world.run(20.0);
    assert!(outcome.link_use > 0.8, "{outcome:?}");
}

#[test]
fn a_long_probe_gets_a_full_link_whatever_was_claimed_and_nobody_stalls() {
    for (limit, link, buffer_ms, users) in LINKS {
        let mut world = busy(limit, link, buffer_ms, users);
        let probe = probe(&mut world, USER, 12.0);
        let start = world.run(2.0);
        let pull = world.run(32.0);
        let least = if link / (users as f64) < 0.2 { 0.8 } else { 0.9 };
        assert!(pull.shares[probe] > least, "{limit} {link}: {pull:?}");
        assert!(start.longest_stall.max(pull.longest_stall) < Duration::from_secs(1), "{pull:?}");
    }
}

#[test]
fn users_who_stage_loss_do_not_get_a_probe_held() {
    let mut world = World::new(100, 50.0, 40);
    world.add_regulars(8, User { mbps: 0.5, ..USER });
    let probe = probe(&mut world, USER, 10.0);
    world.connections[..8].iter_mut().for_each(|connection| connection.user.loss = 0.5);
    world.run(1.5);
    assert!(world.run(1.0).shares[probe] > 0.85);
}

#[test]
fn small_quanta_waste_little_of_a_slow_link_with_many_users() {
    let outcome = busy(8, 2.0, 200, 120).run(30.0);
    assert!(outcome.link_use > 0.87, "{outcome:?}");
}

#[test]
fn a_probe_gets_what_a_link_sustains_once_its_token_bucket_is_empty() {
    let mut world = busy(250, 40.0, 50, 2);
    let probe = probe(&mut world, USER, 4.0);
    world.run(2.0);
    world.link_mbps = 5.0;
    world.run(6.0);
    let outcome = world.run(10.0);
    assert!(outcome.shares[probe] > 0.88, "{outcome:?}");
}

#[test]
fn a_probe_whose_socket_takes_its_quanta_in_lumps_keeps_the_link_between_them() {
    let mut world = busy(250, 20.0, 50, 1);
    let probe = probe(&mut world, User { lump_ms: 200.0, ..USER }, 4.0);
    world.run(3.0);
    let outcome = world.run(10.0);
    assert!(outcome.shares[probe] > 0.92, "{outcome:?}");
}

#[test]
fn a_probe_is_not_held_down_by_a_low_estimate() {
    let mut world = World::new(100, 50.0, 40);
    world.add_regulars(8, User { mbps: 0.5, own_delay_ms: 500, ..USER });
    let probe = probe(&mut world, USER, 30.0);
    world.run(1.5);
    assert!(world.run(1.0).shares[probe] > 0.85);
}

#[test]
fn a_probe_goes_before_earlier_bursts_and_any_number_of_newcomers() {
    let mut world = busy(48, 12.0, 40, 10);
    probe(&mut world, USER, 20.0);
    let probe_index = probe(&mut world, USER, 3.0);
    world.run(2.0);
    for _ in 0..10 {
        probe(&mut world, USER, 1.0);
    }
    world.run(1.0);
    let outcome = world.run(3.0);
    assert!(outcome.shares[probe_index] > 0.85, "{outcome:?}");
}

#[test]
fn slow_probes_together_fill_a_link_that_has_never_been_full() {
    let mut world = World::new(100, 50.0, 40);
    let probes = [(); 3].map(|()| world.connect(User { mbps: 20.0, ..USER }, true));
    for probe in probes {
        world.connections[probe].demand = 5000.0;
    }
    world.run(10.0);
    for probe in probes {
        world.connections[probe].demand = f64::INFINITY;
    }
    world.run(2.0);
    assert!(world.run(10.0).link_use > 0.95);
}

#[test]
fn a_slow_burst_leaves_the_link_full() {
    let mut world = busy(200, 50.0, 40, 8);
    probe(&mut world, User { mbps: 10.0, ..USER }, 10.0);
    let outcome = world.run(10.0);
    assert!(outcome.link_use > 0.93, "{outcome:?}");
}

#[test]
fn a_slow_probe_that_claims_priority_leaves_most_of_the_link_in_use() {
    let mut world = busy(200, 50.0, 40, 8);
    let probe = probe(&mut world, User { mbps: 10.0, ..USER }, 10.0);
    world.claim(probe, 51.0);
    // It has the link to itself for its slow start.
    world.run(2.0);
    let outcome = world.run(10.0);
    assert!(outcome.link_use > 0.75, "{outcome:?}");
}

#[test]
fn a_probe_that_has_ended_gives_the_link_back_at_once() {
    for users in [1, 8] {
        let mut world = busy(20, 50.0, 40, users);
        let probe = world.connect(USER, true);
        world.open_stream(probe);
        world.claim(probe, 51.0);
        world.connections[probe].demand = 50_000.0;
        world.run(0.5);
        assert!(world.connections[probe].demand <= 0.0);
        world.close_stream(probe);
        world.run(0.4);
        let outcome = world.run(1.0);
        assert!(outcome.mbps.iter().sum::<f64>() > 17.0, "{users}: {outcome:?}");
    }
}

#[test]
fn a_newcomers_first_page_comes_at_once_on_a_crowded_link() {
    let mut world = busy(20, 5.0, 400, 40);
    let newcomer = world.connect(USER, true);
    world.connections[newcomer].demand = 30_000.0;
    assert!(world.run(1.0).mbps[newcomer] * 125_000.0 > 29_900.0);
}

#[test]
fn a_burst_lasts_at_most_a_minute() {
    let mut world = busy(5, 50.0, 40, 3);
    let probe = probe(&mut world, USER, 3.0);
    world.run(58.0);
    assert!(world.run(1.0).mbps[probe] > 4.5);
    world.run(3.0);
    assert!(world.run(1.0).mbps[probe] < 1.5);
}

#[test]
fn a_download_from_a_distant_server_has_no_burst() {
    let mut world = busy(5, 50.0, 40, 3);
    let user = probe(&mut world, USER, 1.2);
    assert!(world.run(2.0).mbps[user] < 1.5);
}

#[test]
fn a_standby_connection_that_downloads_on_a_new_stream_has_no_burst() {
    let mut world = busy(5, 50.0, 40, 3);
    let user = probe(&mut world, USER, 30.0);
    world.open_stream(user);
    assert!(world.run(2.0).mbps[user] < 1.5);
}

#[test]
fn a_burst_outlasts_a_stall_but_not_another_stream() {
    for changes_streams in [false, true] {
        let mut world = busy(5, 50.0, 40, 3);
        let probe = probe(&mut world, USER, 10.0);
        world.run(1.0);
        world.connections[probe].demand = 0.0;
        world.run(5.0);
        if changes_streams {
            world.open_stream(probe);
        }
        world.connections[probe].demand = f64::INFINITY;
        assert_eq!(world.run(2.0).mbps[probe] < 3.0, changes_streams);
    }
}

#[test]
fn a_channel_that_has_downloaded_before_has_no_burst() {
    for (is_new_channel, downloaded) in [(false, 0.0), (true, 64_000.0)] {
        let mut world = busy(5, 50.0, 40, 3);
        let user = world.connect(USER, is_new_channel);
        world.connections[user].demand = downloaded;
        world.run(20.0);
        world.connections[user].demand = f64::INFINITY;
        assert!(world.run(2.0).mbps[user] < 1.5);
    }
}

#[test]
fn a_relay_that_is_over_its_cap_slows_to_its_score_and_is_still_measured_in_full() {
    let mut world = busy(50, 100.0, 40, 3);
    let score = Some(Rate::mbps(20));
    world.scheduler.set_limits(Limits {
        limit: Rate::mbps(50),
        score,
        is_over_cap: true,
        paying_off: None,
    });
    world.run(1.0);
    assert!((16.0..19.0).contains(&world.run(3.0).mbps.iter().sum::<f64>()));
    let probe = probe(&mut world, USER, 5.0);
    world.run(2.0);
    assert!(world.run(3.0).mbps[probe] > 46.0);
}

#[test]
fn a_relay_that_is_paying_off_slows_its_users_and_is_still_measured_at_its_score() {
    let mut world = busy(50, 100.0, 40, 3);
    let score = Some(Rate::mbps(4));
    let limits = Limits { limit: Rate::mbps(50), score, is_over_cap: false, paying_off: score };
    world.scheduler.set_limits(limits);
    world.run(3.0);
    assert!((0.4..0.6).contains(&world.run(10.0).mbps.iter().sum::<f64>()));
    let probe = probe(&mut world, USER, 5.0);
    world.run(2.0);
    assert!(world.run(3.0).mbps[probe] > 4.0);
}

/// Runs for 30 s while a user starts a burst on a new channel every 5 s. Returns one connection's share.
fn share_under_staged_bursts(world: &mut World, connection: usize) -> f64 {
    let mut sum = 0.0;
    for _ in 0..6 {
        let attacker = world.connect(USER, true);
        world.connections[attacker].demand = 12_000.0;
        sum += world.run(5.0).shares[connection];
        world.connections[attacker].demand = f64::INFINITY;
    }
    sum / 6.0
}

#[test]
fn staged_bursts_displace_a_pull_unless_it_claims_priority() {
    for (limit, link, buffer_ms, users) in LINKS {
        let [silent, claiming] = [false, true].map(|claims| {
            let mut world = busy(limit, link, buffer_ms, users);
            let pull = probe(&mut world, USER, 4.0);
            if claims {
                world.claim(pull, 51.0);
            }
            share_under_staged_bursts(&mut world, pull)
        });
        assert!(claiming > 0.8, "{limit} {link}: {claiming}");
        // With next to no queue, the attacker's own slow start does not get far.
        assert!(silent < 0.5 || buffer_ms < 40, "{limit} {link}: {silent}");
    }
}

#[test]
fn a_claim_needs_no_pause_and_ends_with_its_window() {
    let mut world = busy(5, 50.0, 40, 3);
    let pull = probe(&mut world, USER, 0.0);
    assert!(world.run(2.0).mbps[pull] < 1.5);
    world.claim(pull, 5.0);
    world.run(2.0);
    assert!(world.run(3.0).mbps[pull] > 4.5);
    world.run(1.0);
    assert!(world.run(2.0).mbps[pull] < 1.5);
}

#[test]
fn a_later_claim_interrupts_a_pull_only_for_as_long_as_a_short_probe_takes() {
    let mut world = busy(5, 50.0, 40, 3);
    let [pull, later] = [(); 2].map(|()| probe(&mut world, USER, 0.0));
    world.claim(pull, 51.0);
    world.run(5.0);
    world.claim(later, 51.0);
    world.run(1.0);
    assert!(world.run(1.0).mbps[later] > 4.0);
    world.run(1.0);
    assert!(world.run(10.0).mbps[pull] > 4.5);
}

#[test]
fn newcomers_leave_a_short_probe_room_to_grow_but_take_what_a_pull_leaves() {
    let mut world = busy(20, 6.4, 40, 40);
    let probe = probe(&mut world, User { mbps: 3.0, ..USER }, 0.0);
    world.claim(probe, 51.0);
    let mut first_second = || {
        let newcomer = world.connect(USER, true);
        world.connections[newcomer].demand = 30_000.0;
        let bytes = world.run(1.0).mbps[newcomer] * 125_000.0;
        world.run(3.0);
        bytes
    };
    let [beside_probe, beside_pull] = [first_second(), first_second()];
    assert!(beside_probe < 3_000.0 && beside_pull > 29_900.0, "{beside_probe} {beside_pull}");
}

#[test]
fn a_claim_that_only_trickles_leaves_the_link_to_a_later_one() {
    let mut world = busy(48, 12.0, 40, 10);
    let trickle = probe(&mut world, User { mbps: 0.1, ..USER }, 0.0);
    world.claim(trickle, 51.0);
    world.run(3.0);
    let pull = probe(&mut world, USER, 0.0);
    world.claim(pull, 51.0);
    let share = share_under_staged_bursts(&mut world, pull);
    assert!(share > 0.75, "{share}");
}

/// How much of 2 s a burst gets beside a regular flow, if it uploads in so many of its first quanta.
async fn share_of_burst(uploads: usize, bytes: usize) -> f64 {
    async fn quantum(flow: &mut Flow) -> f64 {
        poll_fn(|cx| flow.poll_quantum(cx.waker())).await as f64
    }
    let scheduler = Scheduler::new(Rate::mbps(5));
    tokio::spawn(scheduler.clone().run());
    let mut flows = [scheduler.join(true), scheduler.join(false)];
    quantum(&mut flows[0]).await;
    sleep(Duration::from_secs(3)).await;
    for _ in 0..uploads {
        flows[0].handle_uploaded(bytes);
        quantum(&mut flows[0]).await;
    }
    let end = Instant::now() + Duration::from_secs(2);
    let carried = join_all(flows.iter_mut().map(async |flow| {
        let mut bytes = 0.0;
        while Instant::now() < end {
            bytes += quantum(flow).await;
        }
        bytes
    }))
    .await;
    carried[0] / (carried[0] + carried[1])
}

#[tokio::test(start_paused = true)]
async fn a_second_hops_session_that_once_paused_is_not_taken_for_a_probe_for_long() {
    assert!(share_of_burst(8, 150).await > 0.8);
    assert!(share_of_burst(24, 150).await < 0.6);
    assert!(share_of_burst(8, 3000).await < 0.6);
}

/// A connection that loses half of what it sends.
struct LossySocket(DuplexStream, Instant);

impl Socket for LossySocket {
    fn stream(&mut self) -> Pin<&mut impl Transport> {
        Pin::new(&mut self.0)
    }

    fn totals(&self) -> Option<SocketTotals> {
        let sent = self.1.elapsed().as_millis() as u32;
        Some(SocketTotals { delivered: sent.into(), sent, lost: sent / 2, ..Default::default() })
    }

    fn limit_unsent(&self, _: u32) {}
}

#[tokio::test(start_paused = true)]
async fn only_paying_connections_can_make_the_link_look_congested() {
    for (is_paying, are_one_session) in [(false, false), (true, false), (true, true)] {
        let scheduler = Scheduler::new(Rate::mbps(10));
        let mut connections = [0, 1, 2, 3].map(|lane| {
            let (near, far) = tokio::io::duplex(100);
            let is_extra = move || are_one_session && lane > 0;
            let socket = LossySocket(near, Instant::now());
            (scheduler.monitor(socket, move || is_paying, || false, is_extra), far)
        });
        for _ in 0..30 {
            for (connection, _) in &mut connections {
                connection.write_u8(0).await.unwrap();
            }
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(scheduler.is_congested(), is_paying && !are_one_session);
    }
}

#[tokio::test(start_paused = true)]
async fn the_sockets_of_an_overrun_link_are_held_to_equal_parts_of_it() {
    /// A lossy connection that always has bytes on their way. It tells the rate that it is held to.
    struct HeldSocket(LossySocket, Arc<AtomicU32>);

    impl Socket for HeldSocket {
        const CAN_LIMIT_RATE: bool = true;

        fn stream(&mut self) -> Pin<&mut impl Transport> {
            self.0.stream()
        }

        fn totals(&self) -> Option<SocketTotals> {
            self.0.totals()
        }

        fn limit_unsent(&self, _: u32) {}

        fn limit_rate(&self, bytes_per_second: Option<u32>) {
            self.1.store(bytes_per_second.unwrap_or(0), Relaxed);
        }
    }

    let scheduler = Scheduler::new(Rate::mbps(10));
    let mut connections = [(); 4].map(|()| {
        let (near, far) = tokio::io::duplex(1 << 20);
        let rate = Arc::new(AtomicU32::new(0));
        let socket = HeldSocket(LossySocket(near, Instant::now()), rate.clone());
        (scheduler.monitor(socket, || true, || false, || false), rate, far)
    });
    for _ in 0..40 {
        for (connection, ..) in &mut connections {
            connection.write_all(&[0; 200]).await.unwrap();
        }
        sleep(Duration::from_millis(100)).await;
    }
    let rates = connections.map(|(_, rate, _)| u64::from(rate.load(Relaxed)));
    let link = scheduler.crawling_rate().unwrap().0 / 8;
    for rate in rates {
        assert!(rate == rates[0] && (2000..=link / 4).contains(&rate), "{rates:?} of {link}");
    }
}

/// A connection that loses a packet twice a second, and delivers none.
struct StuckSocket {
    stream: DuplexStream,
    began: Instant,
    /// Its packets never leave the machine.
    is_held_back: bool,
}

impl Socket for StuckSocket {
    fn stream(&mut self) -> Pin<&mut impl Transport> {
        Pin::new(&mut self.stream)
    }

    fn totals(&self) -> Option<SocketTotals> {
        let sent = self.began.elapsed().as_millis() as u32 / 500;
        Some(SocketTotals {
            sent,
            lost: sent,
            is_held_back: self.is_held_back,
            ..Default::default()
        })
    }

    fn limit_unsent(&self, _: u32) {}
}

/// The seconds in which a UDP user of a 30 Mbps relay gets under 3, while a handshake is stuck.
async fn slowed_seconds(is_held_back: bool, udp_loss: f64) -> Vec<usize> {
    let scheduler = Scheduler::new(Rate::mbps(30));
    tokio::spawn(scheduler.clone().run());
    let (stream, _far) = tokio::io::duplex(5000);
    let began = Instant::now();
    let mut newcomer =
        scheduler.monitor(StuckSocket { stream, began, is_held_back }, || false, || true, || false);
    newcomer.write_all(&[0; 4000]).await.unwrap();
    tokio::spawn(async move { newcomer.read_u8().await });

    let mut flow = scheduler.join(false);
    let mut bits = [0; 21];
    while began.elapsed() < Duration::from_secs(20) {
        let bytes = poll_fn(|cx| flow.poll_quantum(cx.waker())).await as u64;
        bits[began.elapsed().as_secs() as usize] += 8 * bytes;
        let signal =
            CongestionSignal { packets: bytes as u32 / 1200, loss: udp_loss, ..Default::default() };
        let sample = Sample { written: bytes, delivered: bytes, ..Sample::default() };
        scheduler.handle_sample(Sample { signal: Some(signal), ..sample });
    }
    (0..20).filter(|&second| bits[second] < 3_000_000).collect()
}

#[tokio::test(start_paused = true)]
async fn udp_makes_room_for_a_while_when_the_machines_own_queue_starves_a_handshake() {
    assert_eq!(slowed_seconds(true, 0.0).await, Vec::from_iter(1..15));
}

#[tokio::test(start_paused = true)]
async fn neither_a_silent_peer_nor_a_queue_that_udp_shares_slows_udp_so() {
    assert_eq!(slowed_seconds(false, 0.0).await, [0; 0]);
    assert_eq!(slowed_seconds(true, 0.05).await, [0; 0]);
}

/// Open: journal/bugs/bug-j11-j12-late-claims.md. Claims share the modem's queue, and three packets must cross it.
#[test]
#[should_panic(expected = "of claims lose a packet")]
fn claims_cross_a_crowded_link_that_has_just_shrunk() {
    let mut world = busy(48, 12.0, 40, 20);
    world.link_mbps = 3.0;
    let hit = 1.0 - (1.0 - world.run(1.0).dropped).powi(3);
    assert!(hit < 0.15, "{hit} of claims lose a packet");
}

#[test]
fn a_fast_relay_that_begins_to_pay_off_does_not_repay_its_last_quantum_at_the_slow_rate() {
    let now = Duration::ZERO;
    let mut scheduler = super::round_robin::RoundRobin::new(Rate::mbps(150), now);
    let flow = scheduler.join(false);
    scheduler.handle_request(flow, now);
    assert!(scheduler.poll_grant(now).is_some());
    scheduler.set_limits(Limits { paying_off: Some(Rate(30_000)), ..scheduler.limits() });
    scheduler.handle_request(flow, now);
    scheduler.poll_grant(now);
    assert!(scheduler.poll_timeout(now) < Some(Duration::from_secs(2)));
}
