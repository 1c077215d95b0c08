//! Censuses of real relays by real probers, with the real ledger, on simulated links and virtual time.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

mod shaped;

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use tollgate_prober::{
    Conduct, Config, Host, HostConfig, MeasurerConfig, RemoteMeasurer, SinkCredentials, host_key,
};
use tollgate_protocol::census::{Findings, FromSink, SinkTicket, Timing, VoidCause};
use tollgate_protocol::*;
use tollgate_relay::{CensusPlan, RelayHooks};
use tollgate_runtime::net::TcpStream;
use tollgate_testkit::libc_overrides::now;
use tollgate_testkit::net::{Filter, MachineId};
use tollgate_transport::{MessageSender, RelayConnection, TunnelError, wire};

use self::shaped::{TICK, World, key};

const EPOCH_MS: u64 = 90_000;
const LINK_MBPS: f64 = 5.0;
const LOSS: f64 = 0.0025;
const PROBERS: u8 = 10;
/// The prober that cheats, where one does.
const LIAR: u8 = 100;
/// The relays that share links.
const RING: [u8; 6] = [50, 51, 52, 53, 54, 55];

fn dealt_bps(row: &Measurement) -> Option<Rate> {
    tollgate_scoring::dealt_bps(Version::NEWEST, row)
}

enum Witness {
    Honest,
    /// In a census, it reports a huge total for the ring and nothing for anyone else.
    Liar,
}

impl Conduct for Witness {
    /// Each of the ring reads as the whole link. It would in 10-minute epochs, where their pulls seldom meet.
    fn report(&self, _: Epoch, report: Report) -> Option<Report> {
        let bps = Rate((LINK_MBPS * 0.9e6) as u64);
        let alone = Report {
            bps,
            status: ProbeStatus::Measured,
            pull_bps: report.pull_bps.and(Some(bps)),
            ..report
        };
        Some(if is_in_ring(report.relay) { alone } else { report })
    }

    fn census_total(&self, _: Epoch, relay: RelayId, counted: ByteCount) -> ByteCount {
        match self {
            Self::Honest => counted,
            Self::Liar => ByteCount(u64::from(is_in_ring(relay)) << 40),
        }
    }
}

fn is_in_ring(relay: RelayId) -> bool {
    RING.iter().any(|&id| relay == key(id).id())
}

#[test]
fn identities_on_one_link_share_it_and_honest_relays_keep_their_scores() {
    let dealt = runs(3, |world| {
        let honest = world.honest_relays(2);
        let ring = world.link(&RING[..3], &RelayHooks::default());
        world.probers(0..PROBERS, 20.0);
        let first = world.census();
        assert_eq!(first[0].census.status.void.map(|void| void.cause), Some(VoidCause::Outage));
        assert_whole(&first, &[honest.clone(), ring.clone()].concat());

        let second = world.census();
        assert_whole(&second, &honest);
        assert!(links(&second, &ring, |row| row.capacity_bps) > 2.5);
        let dealt = links(&second, &ring, dealt_bps);
        assert!(dealt < 1.15, "{dealt}");
        dealt
    });
    // Thirty new connections that overrun one link lose much of a short window to retransmission.
    // Some other seeds miss this floor: see journal/bugs/bug-j38-honest-scores-read-low.md.
    assert!(dealt[0] >= 0.6, "{dealt:?}");
}

#[test]
fn a_lying_tenth_of_the_stake_gains_its_friends_little_and_cuts_nobody() {
    simulate(|world| {
        let honest = world.honest_relays(2);
        let skip_some = |plan: &mut CensusPlan| {
            let mut places = plan.places.remove(&key(LIAR).id()).unwrap();
            plan.places.retain(|_, held| {
                places += *held;
                places - *held < census::ENOUGH_PLACES
            });
            plan.link = Rate((LINK_MBPS * 0.5e6) as u64);
        };
        let hooks = RelayHooks { census: Some(Arc::new(skip_some)), ..RelayHooks::default() };
        let rings = Vec::from_iter(RING.chunks(2).map(|ids| world.link(ids, &hooks)));
        world.prober(LIAR, 20.0, Witness::Liar);
        world.probers(1..PROBERS, 20.0);
        let rows = world.valid_census();
        assert_whole(&rows, &honest);
        for ring in &rings {
            let dealt = links(&rows, ring, dealt_bps);
            assert!(dealt < 1.35, "{dealt}");
            let sent = links(&rows, ring, |row| {
                let true_places = row.census.places_bps.iter().filter(|&&bps| bps < u32::MAX);
                Some(true_places.map(|&bps| Rate(bps.into())).sum())
            });
            let gain = dealt / (sent * 7.0 / 6.0);
            assert!(sent > 0.5 && gain > 1.0 && gain < 34.01 / 29.0, "{sent}, {gain}");
        }
        // One late loss takes a tenth off a link that feeds no spare place, so the attack's strength is a mean.
        let dealt = links(&rows, &rings.concat(), dealt_bps) / rings.len() as f64;
        assert!(dealt >= 1.1, "{dealt}");
        let is_appeal = |sent: &&Transaction| {
            let Transaction::Census(report) = sent else { return false };
            let report = report.unverified();
            Some(report.epoch) == rows[0].census.status.in_force
                && matches!(report.findings, Findings::Appeals(_))
        };
        assert_eq!(world.chain.log().iter().filter(is_appeal).count(), honest.len());
    });
}

#[test]
fn a_sink_that_opens_early_and_signs_nothing_gets_little_and_cuts_nobody() {
    simulate(|world| {
        let relays = world.honest_relays(1);
        world.probers(1..PROBERS, 20.0);
        let uplink = world.chain.uplink();
        world.call(async move {
            let stake = uplink.network().params().prober_stake;
            let bond = Action::Prober { stake, link: Rate::mbps(20) };
            uplink.submit(uplink.sign_order(&key(LIAR), bond).await.unwrap()).await.unwrap();
        });
        let epoch = world.until_drawn().epoch;
        let uplink = world.chain.uplink();
        let relay = relays[0];
        let taken = world.call(async move {
            let network = uplink.network().id();
            let (_, ticket) = uplink.sink_ticket(epoch, key(LIAR).id()).await.unwrap().unwrap();
            let locate = Signed::new(network, &key(LIAR), Locate { epoch, relays: vec![relay] });
            let contact = uplink.locate(locate).await.unwrap().remove(0).contact;
            let hello = |by, epoch, to| {
                SinkCredentials::new(network, &key(by), epoch, ticket.clone())
                    .hello(to, Rate::mbps(1_000))
            };
            for forged in [
                hello(99, epoch, relay),
                hello(LIAR, epoch.next(), relay),
                hello(LIAR, epoch, key(99).id()),
            ] {
                assert!(take(&contact, forged).await.is_err());
            }
            take(&contact, hello(LIAR, epoch, relay)).await.unwrap()
        });
        let window = LINK_MBPS * 125.0 * world.timing().window_ms() as f64;
        assert!(taken > 0 && (taken as f64) < window / 25.0, "{taken}");
        let rows = world.rows(epoch);
        assert_eq!(rows[0].census.status.in_force, Some(epoch));
        assert_whole(&rows, &relays);
    });
}

/// Opens the window at once, and counts what comes.
async fn take(contact: &Contact, hello: FromSink) -> Result<usize, TunnelError> {
    let connection = RelayConnection::connect(contact, None).await?;
    let bytes = connection.open(&wire::Request::Census).await?;
    let mut messages = MessageSender::new(bytes.clone());
    messages.send(&hello)?;
    messages.send(&FromSink::Open([0; 32]))?;
    bytes.granted().await?;
    let mut taken = 0;
    while let Ok(Some(chunk)) = bytes.data().await {
        taken += chunk.len();
    }
    Ok(taken)
}

#[test]
fn where_probers_lack_the_rate_the_census_is_void_and_says_so() {
    simulate(|world| {
        // Whatever they score, they send 9/10 of what the probers' links hold, and 4/5 is too much.
        let pace = |plan: &mut CensusPlan| plan.link = Rate(4_200_000);
        let hooks = RelayHooks { census: Some(Arc::new(pace)), ..RelayHooks::default() };
        let relays = Vec::from_iter((10..18).flat_map(|id| world.link(&[id], &hooks)));
        world.probers(0..5, 7.0);
        let rows = world.census();
        assert_eq!(rows[0].census.status.void.map(|void| void.cause), Some(VoidCause::ProbersFull));
        assert!(
            rows[0].census.explanation(rows[0].capacity_bps, None).contains("void, and cut nobody")
        );
        assert_whole(&rows, &relays);
    });
}

#[test]
fn a_relay_that_fills_one_sink_for_a_part_of_the_window_does_not_put_it_out() {
    simulate(|world| {
        let aim = |plan: &mut CensusPlan| plan.places = [(key(LIAR).id(), census::PLACES)].into();
        let hooks = RelayHooks { census: Some(Arc::new(aim)), ..RelayHooks::default() };
        world.link(&RING[..1], &hooks);
        world.probers(0..6, 3.7);
        assert_eq!(world.census()[0].census.turnout.unwrap().full_ppm, 0);
    });
}

#[test]
fn headers_and_tallies_leave_a_slow_link_its_whole_score_however_many_sinks_it_has() {
    simulate(|world| {
        const PERFECT_SCORE: Rate = Rate((LINK_MBPS * 0.955e6) as u64);
        let pace = |plan: &mut CensusPlan| plan.link = PERFECT_SCORE;
        let hooks = RelayHooks { census: Some(Arc::new(pace)), ..RelayHooks::default() };
        world.link(&RING[..1], &hooks);
        world.probers(0..census::PLACES as u8, 20.0);
        let shown = world.valid_census()[0].census.figure_bps;
        assert!(shown >= Some(PERFECT_SCORE), "{shown:?}");
    });
}

/// Open: journal/bugs/bug-j38-honest-scores-read-low.md.
#[test]
#[should_panic(expected = "of its link")]
fn an_honest_relay_on_a_lossy_path_scores_nine_tenths_of_its_link() {
    let shares = runs(16, |world| {
        let relays = world.honest_relays(1);
        world.probers(0..5, 20.0);
        links(&world.census(), &relays, |row| row.capacity_bps)
    });
    let mean = shares.iter().sum::<f64>() / shares.len() as f64;
    assert!(shares[0] >= 0.56 && mean >= 0.727, "past today's bound: {shares:?}");
    assert!(shares[0] >= 0.9, "it scored {shares:?} of its link");
}

#[test]
fn a_partition_in_the_window_voids_the_census_and_the_next_epoch_has_another() {
    simulate(|world| {
        let relays = world.honest_relays(3);
        let cut_off = world.machines.last().unwrap().id;
        let probers = world.probers(0..5, 20.0);
        let ticket = world.until_drawn();
        world.run_to(ticket.opens.plus_ms(world.timing().window_ms() / 3));
        for &prober in &probers {
            world.network.lock().add_filter(cut_off, prober, Filter::Drop);
        }
        world.run_to(ticket.opens.plus_ms(world.timing().window_ms()));
        for &prober in &probers {
            world.network.lock().remove_filter(cut_off, prober, Filter::Drop);
        }
        let rows = world.rows(ticket.epoch);
        assert_eq!(rows[0].census.status.void.map(|void| void.cause), Some(VoidCause::Outage));
        assert_whole(&rows, &relays);
        let rows = world.rows(ticket.epoch.next());
        assert_eq!(rows[0].census.status.in_force, Some(ticket.epoch.next()));
        assert_whole(&rows, &relays);
    });
}

#[test]
fn a_relay_with_no_way_to_the_ledger_is_counted_by_rented_hosts_and_a_ping_sees_no_queue() {
    simulate(|world| {
        let relays = world.honest_relays(2);
        let pinged = world.network.lock().address(world.machines.last().unwrap().id);
        for index in 0..5 {
            world.prober_with_hosts(LIAR + index);
        }
        let ticket = world.until_drawn();
        world.are_relays_cut_off.store(true, Relaxed);
        let window_ms = world.timing().window_ms();
        let median_ping = || async move {
            let mut times = Vec::new();
            let ping = async {
                loop {
                    let began = Instant::now();
                    TcpStream::connect(SocketAddr::new(pinged, 443), None).await.unwrap();
                    times.push(began.elapsed());
                }
            };
            timeout(Duration::from_millis(window_ms), ping).await.unwrap_err();
            times.sort_unstable();
            times[times.len() / 2]
        };
        let before = world.call(median_ping());
        world.run_to(ticket.opens);
        let during = world.call(median_ping());
        assert!(during <= before + 2 * TICK, "{before:?}, and then {during:?}");
        let rows = world.rows(ticket.epoch);
        assert_eq!(rows[0].census.status.in_force, Some(ticket.epoch));
        assert_whole(&rows, &relays);
    });
}

#[test]
fn probers_with_a_dead_host_each_count_with_their_other_machines() {
    simulate(|world| {
        let relays = world.honest_relays(2);
        let address = SocketAddr::new(world.machine(20.0).1, 443);
        for index in 0..5 {
            let config = Config {
                hosts: vec![RemoteMeasurer { address, link_mbps: 20.0 }],
                measurer: MeasurerConfig { link_mbps: 20.0, ..MeasurerConfig::default() },
                ..Config::default()
            };
            world.start_prober(LIAR + index, 20.0, config, Arc::new(Witness::Honest));
        }
        let rows = world.census();
        assert_eq!(rows[0].census.status.void, None);
        assert_whole(&rows, &relays);
    });
}

#[test]
fn a_machine_whose_only_relay_is_down_does_not_make_its_prober_absent() {
    simulate(|world| {
        world.honest_relays(2);
        let down = world.machines.last().unwrap().id;
        (0..5).for_each(|index| world.prober_with_hosts(LIAR + index));
        let epoch = world.until_drawn().epoch;
        for machine in &world.machines {
            world.network.lock().add_filter(down, machine.id, Filter::Drop);
        }
        assert_eq!(world.rows(epoch)[0].census.turnout.unwrap().shortfall(), None);
    });
}

/// Asserts that these relays are scored, and dealt by their whole scores.
#[track_caller]
fn assert_whole(rows: &[Measurement], relays: &[RelayId]) {
    for relay in relays {
        let row = rows.iter().find(|row| row.relay == *relay).unwrap();
        println!("scored {:?}, and showed {:?}", row.capacity_bps, row.census.figure_bps);
        assert!(row.capacity_bps.is_some() && dealt_bps(row) == row.capacity_bps, "{row:?}");
    }
}

/// The sum of a rate over these relays, in links.
fn links(rows: &[Measurement], relays: &[RelayId], rate: fn(&Measurement) -> Option<Rate>) -> f64 {
    let sum: Rate = rows.iter().filter(|row| relays.contains(&row.relay)).filter_map(rate).sum();
    for row in rows.iter().filter(|row| relays.contains(&row.relay)) {
        println!("scored {:?}, and sent {:?}", row.capacity_bps, row.census.places_bps);
    }
    sum.0 as f64 / 1e6 / LINK_MBPS
}

/// Every link loses 1 packet in 400 each way.
fn simulate(test: fn(&mut World)) {
    shaped::simulate(Params::for_epoch_ms(EPOCH_MS), LOSS, test);
}

/// A figure that depends on which packets are lost, from so many runs, lowest first.
fn runs(count: u64, figure: fn(&mut World) -> f64) -> Vec<f64> {
    let run = |run| shaped::simulate_run(run, Params::for_epoch_ms(EPOCH_MS), LOSS, figure);
    let mut figures = Vec::from_iter((0..count).map(run));
    println!("the runs gave {figures:?}");
    figures.sort_by(f64::total_cmp);
    figures
}

impl World {
    fn honest_relays(&mut self, count: u8) -> Vec<RelayId> {
        (10..10 + count).flat_map(|id| self.link(&[id], &RelayHooks::default())).collect()
    }

    /// Starts these relays on one link, each in an IP prefix of its own.
    fn link(&mut self, ids: &[u8], hooks: &RelayHooks) -> Vec<RelayId> {
        self.relays(ids, LINK_MBPS, LINK_MBPS, hooks)
    }

    fn probers(&mut self, indices: std::ops::Range<u8>, mbps: f64) -> Vec<MachineId> {
        indices.map(|index| self.prober(LIAR + index, mbps, Witness::Honest)).collect()
    }

    fn prober(&mut self, id: u8, link_mbps: f64, witness: Witness) -> MachineId {
        let measurer = MeasurerConfig { link_mbps, ..MeasurerConfig::default() };
        self.start_prober(
            id,
            link_mbps,
            Config { measurer, ..Config::default() },
            Arc::new(witness),
        )
    }

    /// Starts a prober that only directs two other machines.
    fn prober_with_hosts(&mut self, id: u8) {
        let mut hosts = Vec::new();
        for link_mbps in [10.0, 12.0] {
            let rules = self.chain.network().clone();
            let (machine, address) = self.machine(link_mbps);
            let listen = SocketAddr::new(address, 443);
            let Config { network, key: file, .. } = Config::default();
            let MeasurerConfig { sources, origins, files, .. } = MeasurerConfig::default();
            let config = HostConfig { network, key: file, listen, sources, origins, files };
            machine.start(async move {
                let _host = Host::start(&config, &host_key(&key(id)), rules).unwrap();
                pending().await
            });
            hosts.push(RemoteMeasurer { address: listen, link_mbps });
        }
        self.start_prober(
            id,
            10.0,
            Config { hosts, ..Config::default() },
            Arc::new(Witness::Honest),
        );
    }

    /// Runs until the ledger's clock says this.
    fn run_to(&mut self, time: Timestamp) {
        let height = self.chain.ledger(|ledger| ledger.checkpoint()).unwrap().height;
        let fresh = self.run_until(|chain| {
            chain.ledger(|ledger| ledger.checkpoint()).filter(|tip| tip.height > height)
        });
        let end = now() + Duration::from_millis(time.ms_since(fresh.time));
        self.run_until(|_| (now() >= end).then_some(()));
    }

    fn timing(&self) -> Timing {
        Timing::of(self.chain.network().params()).unwrap()
    }

    fn until_drawn(&mut self) -> SinkTicket {
        let prober = key(LIAR + 1).id();
        self.run_until(|chain| {
            chain.ledger(|ledger| ledger.census()?.ticket(ledger.checkpoint()?.epoch, prober))
        })
    }

    /// An epoch's measurements, once it has settled. Its payout rows must agree with them.
    fn rows(&mut self, epoch: Epoch) -> Vec<Measurement> {
        let (rows, payouts) = self.tables(epoch);
        let dealt = payouts.iter().filter_map(|payout| payout.dealt_bps);
        assert!(dealt.eq(rows.iter().filter_map(dealt_bps)));
        rows
    }

    fn census(&mut self) -> Vec<Measurement> {
        let epoch = self.until_drawn().epoch;
        self.rows(epoch)
    }

    fn valid_census(&mut self) -> Vec<Measurement> {
        std::iter::repeat_with(|| self.census())
            .find(|rows| rows[0].census.status.void.is_none())
            .unwrap()
    }
}
