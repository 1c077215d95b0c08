//! Probers that are each far slower than their relay. A slow origin stands for each one's link.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tollgate_prober::{TeamNotice, Trace};
use tollgate_testkit::loopback::TcpListener;

use super::*;

const LINK: Rate = Rate(3_200_000);
const PROBERS: [u8; 6] = [17, 18, 19, 20, 21, 22];

/// A site that sends each stream what it asks for, at [`LINK`].
pub struct SlowSite(Target);

struct SlowDownload(tollgate_transport::Stream);

impl SlowSite {
    pub fn start() -> Arc<Self> {
        let site = listen();
        let target = Target::from(site.local_addr().unwrap());
        tokio::spawn(Self::serve(site));
        Arc::new(Self(target))
    }

    async fn serve(site: TcpListener) {
        const TICK_MS: u64 = 10;
        while let Ok((mut stream, _)) = site.accept().await {
            tokio::spawn(async move {
                while let Ok(mut left) = stream.read_u64().await {
                    while left > 0 {
                        let piece = left.min(LINK.over_ms(TICK_MS).0);
                        tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
                        stream.write_all(&vec![0; piece as usize]).await.ok()?;
                        left -= piece;
                    }
                }
                Some(())
            });
        }
    }
}

#[async_trait]
impl Origin for SlowSite {
    async fn connect(
        &self,
        tunnel: &Tunnel,
        _: ByteCount,
    ) -> Result<Box<dyn Download>, ProbeStatus> {
        Ok(Box::new(SlowDownload(tunnel.open(&self.0).await.or(Err(ProbeStatus::Refused))?)))
    }
}

#[async_trait]
impl Download for SlowDownload {
    async fn fetch(
        &mut self,
        ByteCount(mut left): ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), ProbeStatus> {
        self.0.write_u64(left).await.or(Err(ProbeStatus::Stalled))?;
        self.0.flush().await.or(Err(ProbeStatus::Stalled))?;
        while left > 0 {
            let count = self.0.read(&mut [0; 4096]).await.ok().filter(|&count| count > 0);
            let count = count.ok_or(ProbeStatus::Stalled)?;
            arrived(count);
            left = left.saturating_sub(count as u64);
        }
        Ok(())
    }
}

/// As a partner, it fetches so many times its share, and counts so many times it.
struct Liar {
    fetches: u64,
    counts: usize,
    teams: AtomicUsize,
}

impl Liar {
    fn new(fetches: u64, counts: usize) -> Arc<Self> {
        Arc::new(Self { fetches, counts, teams: AtomicUsize::new(0) })
    }
}

impl Conduct for Liar {
    fn before_partnering(&self, _: &TeamNotice) {
        self.teams.fetch_add(1, Relaxed);
    }

    fn partner_fetch(&self, _: Epoch, _: RelayId, asked: ByteCount) -> ByteCount {
        ByteCount(asked.0 * self.fetches)
    }

    fn partner_count(&self, _: Epoch, _: RelayId, asked: ByteCount, _: Trace) -> Trace {
        let mut told = Trace::default();
        for piece in 1..=100 {
            told.push(Duration::from_millis(10 * piece), asked.0 as usize * self.counts / 100);
        }
        told
    }
}

/// Its epochs have room for three pulls by whole teams.
fn world() -> World {
    World::with_params(Params { committee_size: 3, pull_ms: 3_000, ..Params::for_epoch_ms(60_000) })
}

/// Starts the slow probers. So many of them, from the first, are liars.
fn start(world: &World, liars: usize, liar: Option<Arc<Liar>>) -> Vec<Prober> {
    let start = |(place, id)| {
        let mut config = alone();
        config.measurer.link_mbps = LINK.0 as f64 / 1e6;
        let conduct = liar.clone().filter(|_| place < liars).map(|liar| liar as Arc<dyn Conduct>);
        let hooks = Hooks { origin: Some(SlowSite::start()), conduct, ..Hooks::default() };
        world.prober(id, config, hooks).unwrap()
    };
    PROBERS.into_iter().enumerate().map(start).collect()
}

/// The only relay's row in each of the first epochs in which it was probed. It must have earned nothing in any.
async fn rows(world: &World, epochs: usize) -> Vec<Measurement> {
    let mut all = Vec::new();
    while all.len() < epochs {
        let is_probed = |rows: &[Measurement]| rows.iter().any(|row| !row.reports.is_empty());
        let (rows, payouts) = world.epoch_when(|rows, _| is_probed(rows)).await;
        assert!(payouts.iter().all(|row| row.signed_bytes == row.probe_bytes), "{payouts:?}");
        all.extend(rows);
    }
    all
}

fn pulls(rows: &[Measurement]) -> Vec<Rate> {
    rows.iter().flat_map(|row| &row.reports).filter_map(|report| report.pull_bps).collect()
}

#[simulated]
async fn probers_that_are_each_too_slow_score_a_relay_in_full_and_get_all_their_money_back() {
    let world = world();
    let _relay = world.relay(10, true).await;
    let _probers = start(&world, 0, None);
    let rows = rows(&world, 3).await;
    let is_whole = |row: &Measurement| row.capacity_bps > Some(Rate(RELAY.0 / 10 * 9));
    assert!(rows.iter().all(is_whole), "{rows:#?}");
}

#[simulated]
async fn a_partner_that_hides_its_bytes_takes_nothing_off_a_pull() {
    let world = world();
    let _relay = world.relay(10, true).await;
    let _probers = start(&world, PROBERS.len(), Some(Liar::new(1, 0)));
    let pulls = pulls(&rows(&world, 1).await);
    assert!(pulls.len() == 3 && pulls.iter().all(|&pull| pull > Rate::mbps(7)), "{pulls:?}");
}

#[simulated]
async fn the_rest_of_a_team_fill_their_links_in_place_of_a_partner_that_fetches_nothing() {
    let world = world();
    let _relay = world.relay(10, true).await;
    let _probers = start(&world, 1, Some(Liar::new(0, 0)));
    let pulls = pulls(&rows(&world, 1).await);
    assert!(pulls.iter().any(|&pull| pull < Rate::mbps(7)), "nobody lied in {pulls:?}");
    assert!(pulls.len() == 3 && pulls.iter().all(|pull| pull.0 > LINK.0 / 10 * 18), "{pulls:?}");
}

#[simulated]
async fn partners_that_take_all_they_can_cost_their_lead_no_money_and_fail_no_probe() {
    let world = world();
    let _relay = world.relay(10, true).await;
    let _probers = start(&world, PROBERS.len(), Some(Liar::new(100, 0)));
    let rows = rows(&world, 2).await;
    let reports = Vec::from_iter(rows.iter().flat_map(|row| &row.reports));
    assert!(reports.len() == 6 && reports.iter().all(|it| it.bps > Rate::mbps(2)), "{reports:?}");
}

#[simulated]
async fn a_partner_that_makes_up_its_count_lifts_no_report_beyond_its_share() {
    const REAL: Rate = Rate::mbps(2);
    let world = world();
    let relay = world.relay(10, true).await;
    relay.set_limit(REAL);
    let liar = Liar::new(0, 1_000);
    let _probers = start(&world, 1, Some(liar.clone()));
    let pulls = pulls(&rows(&world, 1).await);
    assert!(liar.teams.load(Relaxed) > 0);
    assert!(pulls.iter().any(|pull| pull.0 > REAL.0 * 5 / 4), "nobody lied in {pulls:?}");
    assert!(pulls.iter().all(|pull| pull.0 < REAL.0 * 7 / 4), "{pulls:?}");
}

#[simulated]
async fn a_lead_replaces_partners_that_have_died_since_they_announced() {
    let world = world();
    let _relay = world.relay(10, true).await;
    let mut probers = start(&world, 0, None);
    rows(&world, 1).await;
    probers.truncate(4);
    let rows = rows(&world, 2).await;
    let reports = Vec::from_iter(rows.iter().flat_map(|row| &row.reports));
    assert!(reports.len() > 1 && reports.iter().all(|it| it.bps > Rate::mbps(7)), "{reports:?}");
}

#[simulated]
async fn teams_form_in_an_epoch_that_a_restart_of_all_validators_has_extended() {
    /// A validator that knows only the probers that have announced themselves since it started.
    struct Forgetful(Arc<Chain>, Mutex<BTreeSet<ProberId>>);
    #[async_trait]
    impl Route for Forgetful {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, rpc::RpcError> {
            let reply = self.0.exchange(request.clone()).await?;
            let request = rpc::decode_request(&request).unwrap();
            if let rpc::Request::AnnounceProber(contact) = &request {
                self.1.lock().insert(contact.signer());
            }
            if !matches!(request, rpc::Request::LocateProbers(_)) {
                return Ok(reply);
            }
            let mut reply = self.0.reply(request, ANY_PORT.ip()).await;
            if let Ok(rpc::Response::Probers(listed)) = &mut reply {
                listed.retain(|contact| self.1.lock().contains(&contact.signer()));
            }
            Ok(rpc::encode(&reply).into())
        }
    }

    let world = world();
    let _relay = world.relay(10, true).await;
    let validator = Arc::new(Forgetful(world.chain.clone(), Mutex::default()));
    let _probers = PROBERS.map(|id| {
        let mut config = Config { data: world.folder.path().join(id.to_string()), ..alone() };
        config.measurer.link_mbps = LINK.0 as f64 / 1e6;
        let hooks = Hooks { origin: Some(SlowSite::start()), ..Hooks::default() };
        let uplink = world.chain.uplink_over(vec![validator.clone()]);
        tollgate_prober::start(&config, key(id), uplink, hooks).unwrap()
    });
    rows(&world, 2).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    world.halt(Duration::from_secs(60)).await;
    validator.1.lock().clear();
    let row = rows(&world, 1).await.remove(0);
    assert!(row.capacity_bps > Some(Rate::mbps(7)), "{row:?}");
}

/// Open: journal/bugs/bug-scores4-7-an-idle-partner.md.
#[test]
#[should_panic(expected = "a slow lead reported a pull")]
fn a_lead_that_is_too_slow_even_with_partners_blames_no_relay_when_one_of_them_is_idle() {
    let clean = tollgate_testkit::count_seeds(8, slow_leads_report_no_pull_beside_an_idle_partner);
    assert!(clean >= 2, "past today's bound: {clean} runs had no such pull");
    assert_eq!(clean, 8, "a slow lead reported a pull");
}

async fn slow_leads_report_no_pull_beside_an_idle_partner() -> bool {
    let world = World::with_params(Params {
        committee_size: 5,
        pull_epochs: 1,
        ..world().network.params().clone()
    });
    let _relay = world.relay_from(10, world.exit_config(10, 16.0)).await;
    let idle = Liar::new(0, 0);
    let start = |id, link_mbps, hooks| {
        let mut config = alone();
        config.measurer.link_mbps = link_mbps;
        world.prober(id, config, hooks).unwrap()
    };
    let slow_site = || Hooks { origin: Some(SlowSite::start()), ..Hooks::default() };
    let slow = [18, 19].map(|id| start(id, LINK.0 as f64 / 1e6, slow_site()));
    let fast = || Hooks { conduct: Some(idle.clone()), ..Hooks::default() };
    let _fast = [20, 21, 22].map(|id| start(id, 100.0, fast()));
    let rows = rows(&world, 6).await;
    assert!(idle.teams.load(Relaxed) > 0);
    let mut has_pull = false;
    for row in &rows[1..] {
        for report in slow.iter().filter_map(|prober| row.report_by(prober.id())) {
            assert_eq!(report.status, ProbeStatus::ProberLimited, "{row:?}");
            has_pull |= report.pull_bps.is_some();
        }
    }
    !has_pull
}
