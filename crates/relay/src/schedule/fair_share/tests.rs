//! The scheduler in front of a modelled link, on virtual time.

use super::*;

/// Greedy flows behind one first-in-first-out link, a millisecond at a time. Each keeps as much
/// in the link's queue as a congestion window would let it.
struct World {
    share: FairShare,
    now: Instant,
    link_bytes_a_ms: f64,
    window_bytes: f64,
    queue: VecDeque<(usize, f64)>,
    /// Flows report heavy loss while the queue is longer than this.
    buffer_bytes: f64,
    flows: Vec<Flow>,
}

struct Flow {
    lane: LaneId,
    own_bytes_a_ms: f64,
    is_asking: bool,
    unsent: f64,
    queued: f64,
    delivered: f64,
    last_delivery: Instant,
    longest_stall: Duration,
}

impl World {
    fn new(limit_mbps: u64, link_mbps: f64, queue_ms: f64, regulars: usize) -> Self {
        let (now, link_bytes_a_ms) = (Instant::now(), link_mbps * 125.0);
        let mut world = Self {
            share: FairShare::new(Rate::mbps(limit_mbps), now),
            now,
            link_bytes_a_ms,
            window_bytes: link_bytes_a_ms * queue_ms / (regulars + 1) as f64,
            queue: VecDeque::new(),
            buffer_bytes: f64::MAX,
            flows: Vec::new(),
        };
        (0..regulars).for_each(|_| world.add(false, f64::MAX));
        world.run(1_000 * (10 + 4 * regulars as u32));
        world
    }

    /// Twenty regulars on a link that has fallen from 10 Mbit/s to 3, and the ceiling that this brought.
    /// The link is then made so fast that flows get whatever they are granted.
    fn under_a_ceiling() -> (Self, f64) {
        let mut world = Self::new(10, 10.0, 100.0, 20);
        assert!(!world.share.is_strained());
        (world.link_bytes_a_ms, world.buffer_bytes) = (3.0 * 125.0, 35_000.0);
        world.run(10_000);
        assert!(world.share.is_strained());
        (world.link_bytes_a_ms, world.buffer_bytes, world.window_bytes) = (1e6, f64::MAX, f64::MAX);
        world.run(1);
        let ceiling_mbps = world.share.ceiling.speed() / 125_000.0;
        (world, ceiling_mbps)
    }

    /// Has every flow pause, and go on.
    fn pause(&mut self) {
        self.flows.iter_mut().for_each(|flow| flow.own_bytes_a_ms = 0.0);
        self.run(900);
        self.flows.iter_mut().for_each(|flow| flow.own_bytes_a_ms = f64::MAX);
    }

    fn add(&mut self, is_new: bool, own_mbps: f64) {
        self.flows.push(Flow {
            lane: self.share.join(is_new),
            own_bytes_a_ms: own_mbps * 125.0,
            is_asking: false,
            unsent: 0.0,
            queued: 0.0,
            delivered: 0.0,
            last_delivery: self.now,
            longest_stall: Duration::ZERO,
        });
    }

    /// Each flow's speed in Mbit/s.
    fn run(&mut self, ms: u32) -> Vec<f64> {
        self.flows.iter_mut().for_each(|flow| flow.delivered = 0.0);
        for tick in 0..ms {
            if tick % 500 == 0 {
                let loss = Loss { sent: 30, resent: 10 * u32::from(self.is_overfull()), spared: 0 };
                self.flows.iter().for_each(|_| _ = self.share.handle_loss(loss));
            }
            self.now += Duration::from_millis(1);
            self.send();
            self.deliver();
        }
        self.flows.iter().map(|flow| flow.delivered / 125.0 / f64::from(ms)).collect()
    }

    fn is_overfull(&self) -> bool {
        self.flows.iter().map(|flow| flow.queued).sum::<f64>() > self.buffer_bytes
    }

    fn send(&mut self) {
        for (place, flow) in self.flows.iter_mut().enumerate() {
            let bytes = flow.unsent.min(flow.own_bytes_a_ms);
            if bytes > 0.0 && flow.queued < self.window_bytes {
                (flow.unsent, flow.queued) = (flow.unsent - bytes, flow.queued + bytes);
                self.queue.push_back((place, bytes));
            }
            if flow.unsent == 0.0 && !std::mem::replace(&mut flow.is_asking, true) {
                self.share.handle_request(flow.lane, self.now);
            }
        }
        while let Some((lane, bytes)) = self.share.poll_grant(self.now) {
            let flow = self.flows.iter_mut().find(|flow| flow.lane == lane).unwrap();
            (flow.is_asking, flow.unsent) = (false, bytes as f64);
        }
    }

    fn deliver(&mut self) {
        let mut room = self.link_bytes_a_ms;
        while let Some((place, left)) = self.queue.front_mut().filter(|_| room > 0.0) {
            let (flow, bytes) = (&mut self.flows[*place], left.min(room));
            (room, *left) = (room - bytes, *left - bytes);
            (flow.queued, flow.delivered) = (flow.queued - bytes, flow.delivered + bytes);
            flow.longest_stall = flow.longest_stall.max(self.now - flow.last_delivery);
            flow.last_delivery = self.now;
            if *left == 0.0 {
                self.queue.pop_front();
            }
        }
    }
}

#[test]
fn regulars_share_the_limit_equally_and_never_exceed_it() {
    let speeds = World::new(50, 1000.0, 40.0, 5).run(5_000);
    assert!(speeds.iter().all(|speed| (9.8..=10.1).contains(speed)), "{speeds:?}");
}

#[test]
fn a_newcomer_gets_most_of_a_full_link_whatever_was_claimed_and_nobody_stalls() {
    for (limit, link, queue_ms, regulars) in
        [(20, 20.0, 40.0, 8), (80, 20.0, 40.0, 4), (80, 20.0, 400.0, 8), (5, 5.0, 400.0, 40)]
    {
        let mut world = World::new(limit, link, queue_ms, regulars);
        world.add(true, f64::MAX);
        world.run(1_200);
        let speeds = world.run(1_500);
        let (probe, others) = (speeds[regulars], speeds[..regulars].iter().sum::<f64>());
        assert!(probe > 0.85 * link && others > 0.04 * link, "{limit} {link}: {probe} {others}");
        assert!(world.flows.iter().all(|flow| flow.longest_stall < Duration::from_secs(1)));

        world.run(3_000);
        assert!(world.run(2_000)[regulars] < 1.5 * link / regulars as f64, "the burst ends");
    }
}

#[test]
fn a_slow_newcomer_costs_the_regulars_little() {
    let mut world = World::new(50, 50.0, 40.0, 4);
    world.add(true, 2.0);
    world.run(1_200);
    assert!(world.run(2_000)[..4].iter().sum::<f64>() > 40.0);
}

#[test]
fn two_newcomers_at_once_each_get_the_link_in_turn() {
    let mut world = World::new(20, 20.0, 40.0, 2);
    world.add(true, f64::MAX);
    world.add(true, f64::MAX);
    let (first, _, second) = (world.run(3_000), world.run(700), world.run(2_500));
    assert!(first[2] > 16.0 && second[3] > 16.0, "{first:?} {second:?}");
}

#[test]
fn a_young_channel_bursts_again_after_a_pause_and_a_heavy_one_does_not() {
    for (first_ms, bursts) in [(1_000, true), (60_000, false)] {
        let mut world = World::new(20, 20.0, 40.0, 3);
        world.add(true, f64::MAX);
        world.run(first_ms);
        world.flows[3].own_bytes_a_ms = 0.0;
        world.run(1_000);
        world.flows[3].own_bytes_a_ms = f64::MAX;
        assert_eq!(world.run(2_000)[3] > 16.0, bursts);
    }
}

#[test]
fn a_relay_that_is_over_its_cap_slows_to_its_score_and_is_still_measured_in_full() {
    let mut world = World::new(50, 50.0, 40.0, 3);
    let score = Some(Rate::mbps(20));
    world.share.set_pace(Pace { limit: Rate::mbps(50), score, is_over_cap: true });
    assert!(world.share.is_crowded(world.now));
    assert!(world.run(3_000).iter().sum::<f64>() <= 20.0);
    world.add(true, f64::MAX);
    assert!(world.run(3_000)[3] > 39.0);
}

#[test]
fn a_link_that_is_throttled_is_kept_from_overflowing_and_a_newcomer_still_finds_all_of_it() {
    let mut world = World::new(10, 10.0, 100.0, 20);
    (world.link_bytes_a_ms, world.buffer_bytes) = (3.0 * 125.0, 35_000.0);
    world.run(5_000);
    let (mut carried, mut overfull) = (0.0, 0);
    for _ in 0..60 {
        carried += world.run(1_000).iter().sum::<f64>();
        overfull += u32::from(world.is_overfull());
    }
    assert!(overfull < 30 && carried / 60.0 > 0.85 * 3.0, "{overfull} {carried}");
    assert!(world.share.is_crowded(world.now));

    (world.link_bytes_a_ms, world.buffer_bytes) = (10.0 * 125.0, f64::MAX);
    world.window_bytes *= 10.0;
    world.add(true, f64::MAX);
    world.run(500);
    assert!(world.run(1_000)[20] > 8.5);
}

#[test]
fn regulars_that_wake_during_a_newcomers_burst_neither_share_its_exemption_nor_hold_it_up() {
    let (mut world, ceiling) = World::under_a_ceiling();
    world.pause();
    world.add(true, f64::MAX);
    world.run(100);
    let speeds = world.run(400);
    let (probe, regulars) = (speeds[20], speeds[..20].iter().sum::<f64>());
    assert!(regulars < ceiling / 2.0 && probe > 8.5, "{probe} and {regulars} of {ceiling}");
}

#[test]
fn a_crowd_of_newcomers_goes_over_the_ceiling_by_little_more_than_one_burst() {
    let (mut world, ceiling) = World::under_a_ceiling();
    (0..20).for_each(|_| world.add(true, 3.0));
    let total = world.run(1_000).iter().sum::<f64>();
    assert!(total < 2.0 * ceiling, "{total} of {ceiling}");
}

#[test]
fn a_newcomer_that_is_waiting_in_line_is_not_overtaken_by_those_who_come_later() {
    let mut world = World::new(20, 20.0, 40.0, 1);
    for _ in 0..3 {
        world.add(true, f64::MAX);
        world.run(1_400);
    }
    let speeds = world.run(1_500);
    assert!(speeds[2] > 16.0, "{speeds:?}");
}

#[test]
fn under_a_ceiling_a_head_whose_socket_is_full_does_not_share_its_exemption_with_the_next() {
    let (mut world, ceiling) = World::under_a_ceiling();
    world.add(true, f64::MAX);
    world.run(100);
    world.flows[20].own_bytes_a_ms = 20.0;
    world.add(true, f64::MAX);
    let second = world.run(900)[21];
    assert!(second < ceiling / 2.0, "{second} of {ceiling}");
}
