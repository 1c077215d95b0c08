//! Probers that run out of channel or time, and must not report that as the relay's speed.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::time::sleep;
use tollgate_relay::CensusPlan;

use super::*;

/// An origin that takes its time over each fetch and sends nothing, so that a test can afford any speed.
#[derive(Clone, Copy)]
struct Paced(Rate);

#[async_trait]
impl Origin for Paced {
    async fn connect(&self, _: &Tunnel, _: ByteCount) -> Result<Box<dyn Download>, ProbeStatus> {
        Ok(Box::new(*self))
    }
}

#[async_trait]
impl Download for Paced {
    async fn fetch(
        &mut self,
        ByteCount(mut left): ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), ProbeStatus> {
        const TICK_MS: u64 = 10;
        while left > 0 {
            sleep(Duration::from_millis(TICK_MS)).await;
            let piece = left.min(self.0.over_ms(TICK_MS).0);
            arrived(piece as usize);
            left -= piece;
        }
        Ok(())
    }
}

fn world(epoch_s: u64, pull_s: u64) -> World {
    let params = Params::for_epoch_ms(1_000 * epoch_s);
    World::with_params(Params { committee_size: 3, pull_ms: 1_000 * pull_s, ..params })
}

impl World {
    pub async fn relay_from(&self, id: u8, config: tollgate_relay::Config) -> Relay {
        // The folder of one that has just stopped stays locked until its last task has ended.
        sleep(Duration::from_millis(200)).await;
        // A census would send real bytes at these speeds.
        let slowly = |plan: &mut CensusPlan| plan.link = Rate::mbps(1);
        let hooks = RelayHooks { census: Some(Arc::new(slowly)), ..RelayHooks::default() };
        let relay = tollgate_relay::start_with(config, key(id), self.uplink(), hooks).unwrap();
        relay.listed().await;
        relay
    }

    pub fn exit_config(&self, id: u8, claim_mbps: f64) -> tollgate_relay::Config {
        let mut config = tollgate_relay::Config { claim_mbps, ..self.relay_config(id) };
        config.exit.enabled = true;
        config
    }

    fn prober_with(&self, id: u8, link_mbps: f64, origin: impl Origin, said: &Arc<Said>) -> Prober {
        let mut config = alone();
        config.measurer.link_mbps = link_mbps;
        let hooks =
            Hooks { origin: Some(Arc::new(origin)), conduct: Some(said.clone()), signed: None };
        self.prober(id, config, hooks).unwrap()
    }

    /// The rows of an epoch, however long it takes.
    async fn rows_of(&self, epoch: u64) -> Vec<Measurement> {
        until(|| self.tip().settled >= Some(Epoch(epoch))).await;
        self.uplink().measurements(Epoch(epoch)).await.unwrap().0
    }

    fn tip(&self) -> Checkpoint {
        self.chain.ledger(|ledger| ledger.checkpoint()).unwrap()
    }
}

async fn until(is_so: impl Fn() -> bool) {
    let waiting = async {
        while !is_so() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(1_800), waiting).await.expect("it never happened");
}

fn pulled_mbps(rows: &[Measurement]) -> Vec<u64> {
    let reports = rows.iter().flat_map(|row| &row.reports);
    reports.filter_map(|report| Some(report.pull_bps?.0 / 1_000_000)).collect()
}

#[simulated]
async fn a_relay_of_ten_gigabits_scores_them_on_no_more_channels_than_are_refunded() {
    let world = world(272, 34);
    let _relay = world.relay_from(10, world.exit_config(10, 10_000.0)).await;
    let said = [(); 3].map(|()| Arc::new(Said::default()));
    let start = |(id, said)| world.prober_with(id, 20_000.0, Paced(Rate::mbps(10_000)), said);
    let _probers = Vec::from_iter((20..).zip(&said).map(start));
    // Short probes find 4 times the score, and the next epoch's pulls 4 times that.
    for (epoch, mbps) in [(1, 200), (3, 3_200), (5, 10_000)] {
        let pulls = pulled_mbps(&world.rows_of(epoch).await);
        assert!(pulls.len() > 1 && pulls.iter().all(|pull| *pull > mbps / 20 * 19), "{pulls:?}");
    }
    assert!(world.rows_of(5).await[0].capacity_bps > Some(Rate::mbps(9_500)));
    let channels = said.iter().filter_map(|said| said.0.lock().iter().map(|it| it.0).max());
    assert_eq!(channels.max(), Some(8));
}

#[simulated]
async fn a_relay_that_misses_the_first_dial_is_pulled_in_full() {
    assert_pulled_in_full_after_a_reboot(&world(120, 15)).await;
}

#[simulated]
async fn a_relay_that_misses_the_first_dial_is_pulled_in_full_though_its_neighbour_answered() {
    let world = world(120, 15);
    let _neighbour = world.relay_from(11, world.exit_config(11, 120.0)).await;
    assert_pulled_in_full_after_a_reboot(&world).await;
}

async fn assert_pulled_in_full_after_a_reboot(world: &World) {
    let config = world.exit_config(10, 120.0);
    let relay = world.relay_from(10, config.clone()).await;
    let config = tollgate_relay::Config { listen: relay.contact().address, ..config };
    let said = Arc::new(Said::default());
    let start = |id| world.prober_with(id, 600.0, Paced(Rate::mbps(120)), &said);
    let _probers = [20, 21, 22].map(start);
    until(|| world.tip().epoch == Epoch(1)).await;
    drop(relay);
    until(|| !said.1.lock().is_empty()).await;
    let relay = world.relay_from(10, config).await;
    let mut rows = world.rows_of(1).await;
    rows.retain(|row| row.relay == relay.id());
    let pulls = pulled_mbps(&rows);
    assert!(pulls.len() == 3 && pulls.iter().all(|pull| *pull > 110), "{pulls:?}");
}

#[simulated]
async fn a_probe_that_a_full_relay_evicts_just_before_it_fetches_dials_again() {
    /// Has a user come to the relay whenever a probe has opened its stream.
    struct Crowded(Arc<teams::SlowSite>, Arc<tokio::sync::Notify>);
    #[async_trait]
    impl Origin for Crowded {
        async fn connect(
            &self,
            tunnel: &Tunnel,
            largest: ByteCount,
        ) -> Result<Box<dyn Download>, ProbeStatus> {
            self.0.connect(tunnel, largest).await.inspect(|_| self.1.notify_one())
        }
    }

    let world = world(240, 2);
    let config = tollgate_relay::Config { max_clients: 1, ..world.exit_config(10, 3.0) };
    let relay = world.relay_from(10, config).await;
    let opened = Arc::new(tokio::sync::Notify::new());
    let said = Arc::new(Said::default());
    let crowded = || Crowded(teams::SlowSite::start(), opened.clone());
    let _probers = [20, 21].map(|id| world.prober_with(id, 100.0, crowded(), &said));
    let wallet = Wallet::open(key(15), &world.folder.path().join("15"), world.uplink()).unwrap();
    let evictions = AtomicUsize::new(0);
    let visit = async {
        loop {
            let funding = wallet.open_channel(relay.id(), ChannelSize::FIRST).await.unwrap();
            opened.notified().await;
            let tunnel = Tunnel::connect(&relay.contact(), &Default::default()).await.unwrap();
            let is_in = tunnel.attach(&world.network, funding).await.is_ok();
            evictions.fetch_add(is_in.into(), Relaxed);
        }
    };
    tokio::select! {
        _ = world.rows_of(3) => {}
        never = visit => never,
    }
    let reports = said.0.lock().clone();
    assert!(evictions.into_inner() > 0, "no user got in");
    assert!(reports.len() == 6 && reports.iter().all(|it| it.1.bps > Rate::mbps(2)), "{reports:?}");
}

#[simulated]
async fn a_probe_that_an_outage_kept_from_fetching_is_made_on_the_same_channels() {
    let world = world(120, 15);
    let config = world.exit_config(10, 200.0);
    let relay = world.relay_from(10, config.clone()).await;
    let config = tollgate_relay::Config { listen: relay.contact().address, ..config };
    let hosts = [(); 4].map(|()| world.host(20));
    let remote = |host: &Host| RemoteMeasurer { address: host.address(), link_mbps: 10.0 };
    let spread = Config { hosts: hosts.iter().map(remote).collect(), ..Config::default() };
    let said = Arc::new(Said::default());
    let hooks = Hooks { conduct: Some(said.clone()), ..Hooks::default() };
    let prober = world.prober(20, spread, hooks).unwrap();
    let other = Arc::new(Said::default());
    let _others = [21, 22].map(|id| world.prober_with(id, 300.0, Paced(RELAY), &other));

    until(|| said.1.lock().len() == 8).await;
    drop(relay);
    let left = Duration::from_millis(world.tip().epoch_ends.ms_since(world.tip().time));
    world.halt(left + Duration::from_secs(20)).await;
    let relay = world.relay_from(10, config).await;
    relay.set_limit(Rate::mbps(2));

    let rows = world.rows_of(1).await;
    let report = rows[0].report_by(prober.id());
    assert!(report.is_some_and(|it| it.bps > Rate::ZERO), "{rows:?}");
    let (payouts, _) = world.uplink().payouts(Epoch(1)).await.unwrap();
    assert_eq!(payouts[0].signed_bytes, payouts[0].probe_bytes, "the relay kept a probe's pay");
    let channels = prober.wallet().channels();
    let expires = world.network.params().expiry(Epoch(1));
    assert!(channels.iter().filter(|channel| channel.expires == expires).count() <= 8);
}

/// Open: journal/bugs/bug-probers-1-no-probes-after-a-pause.md.
#[test]
#[should_panic(expected = "it missed the next epoch")]
fn a_purchase_that_is_not_answered_does_not_stop_the_next_epochs_probes() {
    let probed = tollgate_testkit::count_seeds(16, async || {
        probes_beside_an_unanswered_purchase(1).await == 1
    });
    assert!(probed >= 5, "past today's bound: it probed in {probed} runs");
    assert_eq!(probed, 16, "it missed the next epoch");
}

/// Open: journal/bugs/bug-probers-1-no-probes-after-a-pause.md.
#[simulated]
#[should_panic(expected = "it stopped probing")]
async fn a_purchase_that_is_never_answered_never_stops_a_prober() {
    assert_eq!(probes_beside_an_unanswered_purchase(6).await, 6, "it stopped probing");
}

/// In how many of the next `epochs` a prober reports.
async fn probes_beside_an_unanswered_purchase(epochs: u64) -> usize {
    /// Sits on every order of a channel to one relay.
    struct Sits(Arc<Chain>, RelayId);
    #[async_trait]
    impl Route for Sits {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, rpc::RpcError> {
            if let Ok(rpc::Request::Submit(Transaction::Pay(pay))) = rpc::decode_request(&request)
                && let Purchase::Channel { relay, .. } = pay.unverified().purchase
                && relay == self.1
            {
                std::future::pending::<()>().await;
            }
            self.0.exchange(request).await
        }
    }

    let world = World::new();
    let relay = world.relay(10, true).await;
    let other = key(11).id();
    let _others = [21, 22].map(|id| world.prober(id, alone(), Hooks::default()).unwrap());
    let uplink = world.chain.uplink_over(vec![Arc::new(Sits(world.chain.clone(), other))]);
    let config = Config { data: world.folder.path().join("20"), ..alone() };
    let prober = tollgate_prober::start(&config, key(20), uplink, Hooks::default()).unwrap();
    world.rows_of(0).await;
    let wallet = prober.wallet().clone();
    tokio::spawn(
        async move { wallet.open_channel_in(Lane::Probe, other, ChannelSize::FIRST).await },
    );
    let mut probed = 0;
    for epoch in 2..2 + epochs {
        let rows = world.rows_of(epoch).await;
        let row = rows.iter().find(|row| row.relay == relay.id()).unwrap();
        probed += row.report_by(prober.id()).iter().count();
    }
    probed
}

#[simulated]
async fn a_prober_refuses_an_origin_that_can_only_be_listened_on() {
    let world = World::new();
    for origin in ["0.0.0.0:8444", "[::]:8444", "224.0.0.1:8444", "11.0.0.1:0"] {
        let mut config = alone();
        config.measurer.origins = vec![origin.parse().unwrap()];
        let refusal = world.prober(20, config, Hooks::default()).err().expect(origin);
        assert!(refusal.to_string().contains(origin), "{refusal}");
    }
}
