//! A blackout: a crowd of newcomers arrives at once, and each needs the mint before its first byte.
//!
//! Each is the real wallet. It takes a gift, opens channels and buys a pass, in sealed requests that a relay
//! forwards. Meanwhile regular users' wallets go on replacing channels. Each old one's relay claims
//! one receipt and closes it, and its wallet reads its change.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::future::{join_all, try_join};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tollgate_protocol::{
    AddressTag, Allocation, Amount, ByteCount, Claims, Digest, Network, Params, Rate, Receipt,
    SecretKey, Signed, Transaction,
};
use tollgate_uplink::Uplink;
use tollgate_wallet::{Gift, WalletError};

use crate::coordinator::Hosts;
use crate::generator::{
    Announcer, Cluster, Hop, Runtimes, Spawner, Strain, StrainMeter, UserWallet,
};
use crate::libc_shim::true_time;
use crate::measures::{quantile, ratio};
use crate::report::Report;
use crate::rig::{Connections, GenesisSpec, Keys, Meter, Paths, Placement, Rig, RoundTrip, retry};
use crate::scenario::Targets;

const EPOCH: Duration = Duration::from_secs(600);
/// How long after the last arrival the run goes on.
const LEAD_OUT: Duration = Duration::from_secs(20);
const GIFT: Amount = Amount(1 << 30);
/// As many as the directory weighs for one pass.
const RELAYS: usize = 256;
/// A regular's wallet replaces a channel this often. Driftway's users do so every half hour, so it stands
/// for many of them.
const REPLACEMENT_S: u32 = 5;
const USERS_TO_A_WALLET: NonZeroU32 = NonZeroU32::new(1800 / REPLACEMENT_S).expect("it is not 0");
/// How long a relay gathers what it will claim.
const CLAIM_PAUSE: Duration = Duration::from_secs(2);
/// Those of a first byte that do not involve the ledger: reaching the first relay, and then the origin.
const OTHER_ROUND_TRIPS: u32 = 10;

/// Who arrives.
#[derive(Clone, Debug, clap::Args)]
pub struct Crowd {
    #[command(flatten)]
    size: Size,
    /// Where the report and the logs go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    hosts: Hosts,
    #[command(flatten)]
    placement: Placement,
}

#[derive(Clone, Copy, Debug, clap::Args)]
struct Size {
    /// Newcomers a second.
    #[arg(long, default_value_t = 5000)]
    newcomers_per_s: u32,
    /// For how long they arrive.
    #[arg(long, default_value_t = 100)]
    seconds: u32,
    /// Channels that regular users replace in a second. The default is Driftway's.
    #[arg(long, default_value_t = 1400)]
    regulars_per_s: u32,
    /// For how long they do so before anything is measured. A new wallet buys its stock of notes.
    #[arg(long, default_value_t = 60)]
    warm_up_s: u32,
    /// How many validators there are.
    #[arg(long, default_value_t = 4)]
    validators: usize,
    /// How many witnesses cosign their log.
    #[arg(long, default_value_t = 0)]
    witnesses: usize,
    /// Validators' `all_work_us_per_s`, beyond which requests need a proof of work.
    #[arg(long)]
    allowance_us_per_s: Option<NonZeroU32>,
    /// The round trip from a user to a validator, by way of its relay.
    #[arg(long, default_value_t = 200)]
    user_rtt_ms: u64,
    /// The round trip between validators.
    #[arg(long, default_value_t = 140)]
    validator_rtt_ms: u64,
    /// The round trip between a witness and a validator. The default is that between validators.
    #[arg(long)]
    witness_rtt_ms: Option<u64>,
}

/// What this host's users share.
struct Load {
    size: Size,
    cluster: Cluster,
    keys: Keys,
    network: Network,
    spawner: Spawner,
    relays: Vec<Relay>,
    /// When the warm-up ends, and the first newcomer arrives.
    start: Instant,
    findings: Mutex<Findings>,
}

struct Relay {
    key: SecretKey,
    uplink: Uplink,
    /// The last receipt of each channel that it is to close, and the wallet to tell when it has.
    released: Mutex<Vec<(Receipt, Arc<UserWallet>)>>,
}

/// How one host's users fared. The waits are of those who finished.
#[derive(Default, Serialize, Deserialize)]
struct Findings {
    first_byte_s: Vec<f64>,
    /// How many got that far in the second half of the arrivals.
    served: usize,
    /// Until a newcomer had learnt of relays from its pass, and opened its second path.
    stocked_s: Vec<f64>,
    regular_s: Vec<f64>,
    /// How many of the last there should be.
    regulars: usize,
    failures: Vec<String>,
    strain: Strain,
}

impl Crowd {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let size = self.size;
        ensure!(size.seconds > 0, "a crowd arrives for at least a second");
        let job = format!("{size:?}");
        ensure!(self.hosts.witness_hosts == 0, "only the full form takes --witness-hosts");
        let cluster = Cluster::join(&self.hosts, &self.placement, size.validators, &job)?;
        let keys = cluster.placement.keys();
        let params = Params::for_epoch_ms(EPOCH.as_millis() as u64);
        let spec = GenesisSpec { params, validators: size.validators, accounts: Vec::new() };
        let mut rig = Rig::found(&self.out, &cluster.placement, &keys, spec, |preload| {
            for relay in 0..RELAYS {
                let tag = AddressTag((relay as u128).to_be_bytes());
                preload.relay(keys.of("relay", relay).id(), Rate::mbps(100), tag);
            }
            for Allocation { account, amount } in size.allocations(&keys) {
                preload.account(account, amount);
            }
        })?;
        size.allowance_us_per_s.map(|us_per_s| rig.set_allowance(us_per_s)).transpose()?;
        rig.appoint(&keys.witnesses(size.witnesses))?;
        let mut report = Report::default();
        let runtime = tokio::runtime::Runtime::new()?;
        let outcome = runtime.block_on(act(size, &cluster, keys, &mut rig, &mut report));
        runtime.shutdown_background();
        outcome?;
        if !cluster.is_first() {
            return Ok(ExitCode::SUCCESS);
        }
        report.conclude(&Targets::default(), &self.out)
    }
}

async fn act(
    size: Size,
    cluster: &Cluster,
    keys: Keys,
    rig: &mut Rig,
    report: &mut Report,
) -> anyhow::Result<()> {
    cluster.meet("founded").await?;
    let paths = Paths::uniform(&rig.endpoints, Duration::from_millis(size.validator_rtt_ms), None);
    for place in 0..rig.endpoints.len() {
        rig.start(place, &paths)?;
    }
    if cluster.placement.serve.is_none() {
        let runtimes = Runtimes::new()?;
        let load = Load::prepare(size, cluster, keys, rig, runtimes.spawner()).await?;
        load.generate(&rig.meter, report).await?;
    }
    let mut over = pin!(cluster.finish());
    loop {
        rig.check()?;
        rig.correct_clocks();
        if let Ok(lost) = timeout(Duration::from_secs(1), &mut over).await {
            report.note_lost_hosts(&lost?);
            return Ok(());
        }
    }
}

impl Size {
    fn newcomers(&self) -> usize {
        self.newcomers_per_s as usize * self.seconds as usize
    }

    fn warm_up_s(&self) -> u32 {
        if self.regulars_per_s > 0 { self.warm_up_s } else { 0 }
    }

    fn regular_wallets(&self) -> usize {
        self.regulars_per_s as usize * REPLACEMENT_S as usize
    }

    fn replacements(&self) -> usize {
        self.regulars_per_s as usize * (self.warm_up_s() as usize + self.seconds as usize)
    }

    /// The gifts, and regular users' credit.
    fn allocations(&self, keys: &Keys) -> Vec<Allocation> {
        let gifts = (0..self.newcomers()).into_par_iter().map(|user| gift(keys, user));
        let gifts = gifts.map(|gift| Allocation { account: gift.account(), amount: gift.amount() });
        let credit = (0..self.regular_wallets()).into_par_iter().map(|wallet| Allocation {
            account: keys.of("regular", wallet).id(),
            amount: Amount(1 << 40),
        });
        gifts.chain(credit).collect()
    }
}

fn gift(keys: &Keys, user: usize) -> Gift {
    Gift::from_secret(Digest(keys.of("gift", user).seed()).prefix(), GIFT)
}

impl Load {
    /// Starts any witnesses, lists the relays in the directory, and agrees with the other hosts on when to begin.
    async fn prepare(
        size: Size,
        cluster: &Cluster,
        keys: Keys,
        rig: &mut Rig,
        spawner: Spawner,
    ) -> anyhow::Result<Arc<Self>> {
        let connections = Connections::unrecorded(rig);
        if cluster.is_first() {
            let rtt_ms = size.witness_rtt_ms.unwrap_or(size.validator_rtt_ms);
            let reach: RoundTrip = Arc::new(move |_| Some(Duration::from_millis(rtt_ms)));
            let witnesses = keys.witnesses(size.witnesses);
            let uplink = |_| connections.own_uplink(&reach);
            spawner.run_witnesses(|| witnesses.start(&rig.network_file(), uplink))?;
        }
        rig.ready().await?;
        let relays: Vec<_> =
            (0..RELAYS).map(|relay| (keys.of("relay", relay), connections.uplink(relay))).collect();
        let announce_all = async {
            let announcer = Announcer::default();
            let uplink = connections.uplink(0);
            let announce = async |(key, _): &_| {
                retry(|| async {
                    announcer.announce(&uplink, key, &mut Default::default(), true).await
                })
                .await
            };
            join_all(relays.iter().map(announce)).await;
            Ok(true_time().plus_ms(1_000))
        };
        let begins = cluster.agree("start", announce_all).await?;
        let start = begins.plus_ms(1_000 * u64::from(size.warm_up_s()));
        Ok(Arc::new(Self {
            size,
            cluster: cluster.clone(),
            keys,
            network: rig.network.clone(),
            spawner,
            relays: relays
                .into_iter()
                .map(|(key, uplink)| Relay { key, uplink, released: Mutex::default() })
                .collect(),
            start: Instant::now() + Duration::from_millis(start.ms_since(true_time())),
            findings: Mutex::default(),
        }))
    }

    async fn generate(self: Arc<Self>, meter: &Meter, report: &mut Report) -> anyhow::Result<()> {
        self.start_regulars();
        tokio::spawn(self.clone().start_newcomers());
        let length = Duration::from_secs(self.size.seconds.into());
        sleep_until(self.start).await;
        let strain = StrainMeter::start(&self.spawner);
        let before = meter.read().await;
        sleep_until(self.start + length).await;
        let after = meter.read().await;
        sleep_until(self.start + length + LEAD_OUT).await;
        let last = meter.read().await;
        let own =
            Findings { strain: strain.read(&[]), ..std::mem::take(&mut *self.findings.lock()) };
        let hosts = self.cluster.gather("findings", own).await?;

        Strain::report(&Vec::from_iter(hosts.iter().map(|host| host.strain)), report);
        report.violations.extend(hosts.iter().flat_map(|host| &host.failures).take(10).cloned());
        let measures = &mut report.measures;
        let regulars = hosts.iter().map(|host| host.regulars).sum();
        let mut time = |name: &str, count: usize, waits_s: fn(&Findings) -> &[f64]| {
            let mut waits_s: Vec<_> = hosts.iter().flat_map(waits_s).copied().collect();
            let finished = waits_s.len() as f64;
            measures.set(&format!("{name}_share"), ratio(finished, count as f64));
            // Those that never finished count as having waited for the whole run.
            waits_s.resize(count, (length + LEAD_OUT).as_secs_f64());
            for (label, share) in [("p50", 0.5), ("p95", 0.95), ("p99", 0.99)] {
                measures.set(&format!("{name}_{label}_s"), quantile(&waits_s, share));
            }
            finished
        };
        time("first_byte", self.size.newcomers(), |host| &host.first_byte_s);
        let joined = time("stocked", self.size.newcomers(), |host| &host.stocked_s);
        let replaced = time("regular", regulars, |host| &host.regular_s);

        let served: usize = hosts.iter().map(|host| host.served).sum();
        measures.set("newcomers_served_per_s", 2.0 * served as f64 / length.as_secs_f64());
        after.report(&before, measures);
        measures
            .set("notes_per_s", after.count_since(&before, "minted_total") / length.as_secs_f64());
        let per_s = |counter| after.count_since(&before, counter) / length.as_secs_f64();
        measures
            .set("transactions_per_s", per_s("transactions_total") / self.size.validators as f64);
        measures.set("mint_rounds_per_s", per_s("mint_rounds_total"));
        measures
            .set("validator_mean_cores", after.mean_cpu_s_since(&before) / length.as_secs_f64());
        // Regulars have work under way at both ends of the span, and newcomers only at the last.
        let (unit, count, after) = match (self.size.newcomers_per_s, self.size.regulars_per_s) {
            (0, _) => ("channel", replaced, after),
            (_, 0) => ("newcomer", joined, last),
            _ => return Ok(()),
        };
        for (name, total) in [
            ("validator_cpu_ms", 1e3 * after.mean_cpu_s_since(&before)),
            ("notes", after.count_since(&before, "minted_total")),
            ("nullifiers", after.nullifiers() - before.nullifiers()),
            ("requests", after.count_since(&before, "replies_total")),
        ] {
            measures.set(&format!("{name}_per_{unit}"), ratio(total, count));
        }
        Ok(())
    }

    /// Those of so many users or wallets that are on this host.
    fn own(&self, count: usize) -> impl Iterator<Item = usize> + use<> {
        (self.cluster.here..count).step_by(self.cluster.generators)
    }

    async fn start_newcomers(self: Arc<Self>) {
        for (place, user) in self.own(self.size.newcomers()).enumerate() {
            let arrives = self.start + Duration::from_secs(user as u64) / self.size.newcomers_per_s;
            sleep_until(arrives).await;
            let load = self.clone();
            self.spawner.spawn(place, async move { load.note(load.join(user, arrives).await) });
        }
    }

    fn start_regulars(self: &Arc<Self>) {
        for place in 0..RELAYS {
            self.spawner.spawn(place, self.clone().close_channels(place));
        }
        for (place, wallet) in self.own(self.size.regular_wallets()).enumerate() {
            self.spawner.spawn(place, self.clone().replace_channels(wallet));
        }
    }

    /// Takes a gift and opens two hops. Meanwhile it buys a pass, and then opens a second path of one hop.
    async fn join(&self, user: usize, arrived: Instant) -> Result<(), WalletError> {
        let wallet = self.wallet(SecretKey::generate(), NonZeroU32::MIN);
        wallet.take_gift(gift(&self.keys, user)).await?;
        let open = || wallet.open_channel(self.relay().key.id(), None);
        let first_path = async {
            try_join(open(), open()).await?;
            let elsewhere = Duration::from_millis(self.size.user_rtt_ms) * OTHER_ROUND_TRIPS;
            let length = Duration::from_secs(self.size.seconds.into());
            let mut findings = self.findings.lock();
            findings.first_byte_s.push((arrived.elapsed() + elsewhere).as_secs_f64());
            findings.served += usize::from((length / 2..length).contains(&self.start.elapsed()));
            Ok(())
        };
        let ((), (pass, listed)) = Box::pin(try_join(first_path, wallet.buy_pass())).await?;
        if listed == 0 {
            self.findings.lock().failures.push("a newcomer's pass showed no relay".to_owned());
        }
        open().await?;
        self.findings.lock().stocked_s.push(arrived.elapsed().as_secs_f64());
        wallet.survey(&pass).await;
        Ok(())
    }

    /// Makes the replacements that fall to one wallet, each on time whatever became of the last.
    /// Wallets start over the first half of the warm-up, since a start costs as much as several channels.
    async fn replace_channels(self: Arc<Self>, place: usize) {
        let wallets = self.size.regular_wallets();
        let warm_up_s = self.size.warm_up_s();
        let began = self.start - Duration::from_secs(warm_up_s.into());
        let skipped = rand::random_range(0..=warm_up_s / 2) / REPLACEMENT_S;
        let mut started = None;
        for replacement in (place..self.size.replacements()).step_by(wallets).skip(skipped as usize)
        {
            let due = began + Duration::from_secs(replacement as u64) / self.size.regulars_per_s;
            sleep_until(due).await;
            let wallet = started.get_or_insert_with(|| {
                let wallet = self.wallet(self.keys.of("regular", place), USERS_TO_A_WALLET);
                wallet.resume();
                Arc::new(wallet)
            });
            tokio::spawn(self.clone().use_channel(wallet.clone(), due));
        }
        // Its last change is still to be read.
        std::future::pending().await
    }

    /// Opens a channel, and releases it half spent on average.
    async fn use_channel(self: Arc<Self>, wallet: Arc<UserWallet>, due: Instant) {
        let is_measured = due >= self.start;
        self.findings.lock().regulars += usize::from(is_measured);
        let relay = self.relay();
        let (key, terms) = match wallet.open_channel(relay.key.id(), None).await {
            Ok(opened) => opened,
            Err(error) => return self.note(Err(error)),
        };
        if is_measured {
            self.findings.lock().regular_s.push(due.elapsed().as_secs_f64());
        }
        let paid = ByteCount(rand::random_range(1..terms.deposit.0));
        wallet.wallet().resume(terms.id, paid);
        relay.released.lock().push((*Receipt::sign(self.network.id(), &key, paid), wallet));
    }

    async fn close_channels(self: Arc<Self>, place: usize) {
        let relay = &self.relays[place];
        loop {
            sleep(CLAIM_PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
            let released = std::mem::take(&mut *relay.released.lock());
            for released in released.chunks(Transaction::MAX_ITEMS) {
                let receipts = Vec::from_iter(released.iter().map(|(receipt, _)| *receipt));
                let close = receipts.iter().map(|receipt| receipt.channel).collect();
                let claims = Signed::new(self.network.id(), &relay.key, Claims { receipts, close });
                retry(|| relay.uplink.submit(Transaction::Claims(claims.clone()))).await.ok();
                for (receipt, wallet) in released {
                    wallet.wallet().give_back(receipt.channel);
                }
            }
        }
    }

    fn wallet(&self, key: SecretKey, users: NonZeroU32) -> UserWallet {
        let round_trip = Duration::from_millis(self.size.user_rtt_ms);
        let uplinks = [(); UserWallet::ROUTES].map(|()| self.relay().uplink.clone());
        let hop = move |route: usize| Some(Hop { uplink: uplinks[route].clone(), round_trip });
        UserWallet::new(&self.network, key, users, hop, |routes| routes)
    }

    fn relay(&self) -> &Relay {
        self.relays.choose(&mut rand::rng()).expect("there are relays")
    }

    fn note(&self, outcome: Result<(), WalletError>) {
        let failure = outcome.err().map(|error| format!("an honest wallet was refused: {error}"));
        self.findings.lock().failures.extend(failure);
    }
}
