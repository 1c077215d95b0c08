//! A blackout: a crowd of newcomers arrives at once, and each needs the mint before its first byte.
//!
//! Every wallet is modelled by itself, with the requests that the real one makes in its first minute.
//! Meanwhile regular users go on replacing channels, each with its change in notes. Every transaction is
//! really signed and every proof is verified. Notes are [not blinded](testing::unblinded) and requests are not
//! sealed, and there are no receipts. The validators' free allowances are lifted, since the load could
//! not do a million users' proofs of work.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tollgate_checker::Recorder;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    AccountId, AccountTx, Action, AddressTag, Amount, Denomination, Discover, Epoch, Generation,
    Note, NoteRequest, Params, Purpose, Query, Rate, Refusal, SecretKey, Signed, Spend,
    Transaction, testing,
};
use tollgate_uplink::{Answer, Uplink};
use tollgate_wallet::ChannelSize;

use crate::measures::quantile;
use crate::report::Report;
use crate::rig::{Connections, GenesisSpec, Keys, Paths, Placement, Rig, RoundTrip, retry};
use crate::scenario::Targets;
use crate::usage::GIB;

const EPOCH: Duration = Duration::from_secs(600);
/// From the first block until the first newcomer, by when every host is ready.
const LEAD_IN: Duration = Duration::from_secs(12);
/// How long after the last arrival the run goes on.
const LEAD_OUT: Duration = Duration::from_secs(20);
const GIFT: Amount = Amount(1 << 30);
/// A channel's change once it is rounded up: a whole note, and three small ones.
const CHANGE: Amount = Amount((64 << 20) + (1 << 20) + (256 << 10) + (64 << 10));
/// Those of a first byte that do not involve the ledger: reaching the first relay, and then the origin.
const OTHER_ROUND_TRIPS: u32 = 10;

/// Who arrives.
#[derive(Clone, Debug, clap::Args)]
pub struct Crowd {
    /// Newcomers a second.
    #[arg(long, default_value_t = 5000)]
    newcomers_per_s: u32,
    /// For how long they arrive.
    #[arg(long, default_value_t = 100)]
    seconds: u32,
    /// Channels that regular users replace in a second. The default is Driftway's.
    #[arg(long, default_value_t = 1400)]
    regulars_per_s: u32,
    /// Take the whole stock of six notes from the gift, where a wallet takes the three that it needs first.
    // Off by default, since wallets no longer do this and it is slower: at 2,000 newcomers a
    // second, 95% had a first byte in 24.7 s, against 6.7 s. It gains only that comparison, so turn
    // it on to repeat it. See journal/newcomers.md.
    #[arg(long)]
    whole_stock: bool,
    /// The round trip from a user to a validator, by way of its relay.
    #[arg(long, default_value_t = 200)]
    user_rtt_ms: u64,
    /// The round trip between validators.
    #[arg(long, default_value_t = 140)]
    validator_rtt_ms: u64,
    /// How many hosts share the load. Each reports on its own users.
    #[arg(long, default_value_t = 1)]
    load_hosts: usize,
    /// Which of them this is, counted from 0.
    #[arg(long, default_value_t = 0)]
    load_index: usize,
    /// Where the report and the logs go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    placement: Placement,
}

/// What this host's users share.
struct Load {
    crowd: Crowd,
    keys: Keys,
    connections: Connections,
    /// Any bonded relay will do.
    relay: Purpose,
    first_byte_s: Mutex<Vec<f64>>,
    /// Until a newcomer had its second path and its whole stock.
    stocked_s: Mutex<Vec<f64>>,
    regular_s: Mutex<Vec<f64>>,
    notes: AtomicU64,
}

/// One user's wallet, as far as validators see it.
struct Wallet {
    load: Arc<Load>,
    uplink: Uplink,
}

type Cash = (Note, SecretKey);

impl Crowd {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        ensure!(self.load_index < self.load_hosts, "there is no such load host");
        let keys = self.placement.keys();
        let params = Params::for_epoch_ms(EPOCH.as_millis() as u64);
        let spec = GenesisSpec { params, validators: 4, accounts: Vec::new() };
        let mut rig = Rig::found(&self.out, &self.placement, &keys, spec, |preload| {
            preload.relay(keys.of("relay", 0).id(), Rate::mbps(100), AddressTag([0; 16]));
            for (kind, per_s, amount) in
                [("gift", self.newcomers_per_s, GIFT), ("change", self.regulars_per_s, CHANGE)]
            {
                let users = (0..(per_s * self.seconds) as usize).into_par_iter();
                for account in
                    users.map(|user| keys.of(kind, user).id()).collect::<Vec<AccountId>>()
                {
                    preload.account(account, amount);
                }
            }
        })?;
        rig.lift_allowances()?;
        let paths =
            Paths::uniform(&rig.endpoints, Duration::from_millis(self.validator_rtt_ms), None);
        for place in 0..rig.endpoints.len() {
            rig.start(place, &paths)?;
        }
        if self.placement.serve.is_some() {
            return rig.attend();
        }
        let mut report = Report::default();
        let runtime = tokio::runtime::Runtime::new()?;
        runtime.block_on(self.clone().act(&mut rig, keys, &mut report))?;
        runtime.shutdown_background();
        report.conclude(&Targets::default(), &self.out)
    }

    async fn act(self, rig: &mut Rig, keys: Keys, report: &mut Report) -> anyhow::Result<()> {
        let first_epoch_ends = rig.ready().await?.epoch_ends_ms;
        let left = Duration::from_millis(first_epoch_ends.ms_since(Recorder::in_memory().now()));
        let start =
            Instant::now() + (left + LEAD_IN).checked_sub(EPOCH).context("this host is late")?;
        let length = Duration::from_secs(self.seconds.into());
        let load = Arc::new(Load {
            connections: Connections::unrecorded(rig),
            relay: Purpose::Channel(keys.of("relay", 0).id()),
            crowd: self,
            keys,
            first_byte_s: Mutex::default(),
            stocked_s: Mutex::default(),
            regular_s: Mutex::default(),
            notes: AtomicU64::new(0),
        });
        let newcomers =
            tokio::spawn(load.clone().arrive(start, load.crowd.newcomers_per_s, Wallet::join));
        let regulars = tokio::spawn(load.clone().arrive(
            start,
            load.crowd.regulars_per_s,
            Wallet::replace_channel,
        ));
        sleep_until(start).await;
        let before = rig.usage().await;
        sleep_until(start + length).await;
        let after = rig.usage().await;
        let notes = load.notes.load(Relaxed) * load.crowd.load_hosts as u64;
        let (mut newcomers, lag) = newcomers.await?;
        let (mut regulars, _) = regulars.await?;
        let counts = [newcomers.len(), newcomers.len(), regulars.len()];
        sleep_until(start + length + LEAD_OUT).await;

        let ended =
            std::iter::from_fn(|| newcomers.try_join_next().or_else(|| regulars.try_join_next()));
        let refusals = ended.filter_map(|ended| ended.ok()?.err()).take(10);
        report
            .violations
            .extend(refusals.map(|refusal| format!("an honest wallet was refused: {refusal}")));
        if lag > Duration::from_secs(1) {
            report.void(format!("the load fell {lag:.1?} behind"));
        }
        let measures = &mut report.measures;
        let waits = [
            ("first_byte", &load.first_byte_s),
            ("stocked", &load.stocked_s),
            ("regular", &load.regular_s),
        ];
        for ((name, waits), count) in waits.into_iter().zip(counts) {
            let mut waits = waits.lock().clone();
            measures.set(&format!("{name}_share"), waits.len() as f64 / count.max(1) as f64);
            // Those that never finished count as having waited for the whole run.
            waits.resize(count, (length + LEAD_OUT).as_secs_f64());
            for (label, share) in [("p50", 0.5), ("p95", 0.95), ("p99", 0.99)] {
                measures.set(&format!("{name}_{label}_s"), quantile(&waits, share));
            }
        }
        let cpu_s = before.iter().zip(&after).filter_map(|(a, b)| Some((*b)?.cpu_s - (*a)?.cpu_s));
        let peak = after.iter().flatten().map(|usage| usage.peak_bytes).max();
        measures.set("notes_per_s", notes as f64 / length.as_secs_f64());
        measures.set(
            "validator_cores",
            cpu_s.reduce(f64::max).map(|cpu_s| cpu_s / length.as_secs_f64()),
        );
        measures.set("validator_rss_gib", peak.map(|bytes| bytes as f64 / GIB));
        rig.check()
    }
}

impl Load {
    /// Starts this host's share of some users, evenly. Returns them, and the most that it was late by.
    async fn arrive<Life: Future<Output = Result<(), Refusal>> + Send + 'static>(
        self: Arc<Self>,
        start: Instant,
        per_s: u32,
        live: fn(Wallet, usize, Instant) -> Life,
    ) -> (JoinSet<Result<(), Refusal>>, Duration) {
        let Crowd { seconds, load_hosts, load_index, user_rtt_ms, .. } = self.crowd;
        let reach: RoundTrip = Arc::new(move |_| Some(Duration::from_millis(user_rtt_ms)));
        let mut users = JoinSet::new();
        let mut lag = Duration::ZERO;
        for user in (load_index..(per_s * seconds) as usize).step_by(load_hosts) {
            let arrives = start + Duration::from_secs(user as u64) / per_s;
            if arrives > Instant::now() {
                sleep_until(arrives).await;
            }
            lag = lag.max(arrives.elapsed());
            let uplink = self.connections.distant_uplink(user / load_hosts, &reach);
            users.spawn(live(Wallet { load: self.clone(), uplink }, user, arrives));
        }
        (users, lag)
    }
}

impl Wallet {
    /// Takes a gift, opens two hops, and then does the rest of what a new client does.
    async fn join(self, user: usize, arrived: Instant) -> Result<(), Refusal> {
        let Load { crowd, keys, relay, .. } = &*self.load;
        let [channel, pass] = [ChannelSize::FIRST, ChannelSize::SMALLEST]
            .map(|size| size.notes().next().expect("each is one note"));
        let gift = keys.of("gift", user);
        let starter = [channel, pass, channel, channel, channel, pass];
        let starter =
            &starter[..if crowd.whole_stock { starter.len() } else { Note::URGENT_COUNT }];
        retry(|| self.uplink.tip()).await?;
        let cash = self.withdraw(&gift, 0, starter).await?;
        try_join_all([0, 2].map(|place| self.spend(&cash[place..=place], *relay))).await?;
        let elsewhere = Duration::from_millis(crowd.user_rtt_ms) * OTHER_ROUND_TRIPS;
        self.load.first_byte_s.lock().push((arrived.elapsed() + elsewhere).as_secs_f64());

        // The rest of the gift moves to its own account, and it looks for signs of an earlier copy.
        let account = SecretKey::generate();
        let amount = retry(|| self.uplink.account(gift.id())).await?.balance;
        self.act(&gift, 1, Action::Transfer { to: account.id(), amount }).await?;
        for _ in 0..2 {
            retry(|| self.uplink.account(account.id())).await?;
        }
        let unused = Query::Issued(vec![(Generation(0), self.request(&account, pass).blinded)]);
        retry(|| self.uplink.submit(Transaction::query(unused.clone()))).await?;

        let bought = self.spend(&cash[1..2], Purpose::Pass).await?.proof;
        let pass_key = cash[1].1.bind(Generation(0));
        let discover =
            Signed::new(self.uplink.network().id(), &pass_key, Discover { pass: bought });
        let discover = Request::Discover(discover);
        // No relay has announced itself, so the list is empty.
        let is_listing = |response| matches!(response, Response::Listings(_)).then_some(());
        retry(|| self.uplink.ask(&discover, is_listing)).await?;

        // A second path of one hop, and the stock for later ones.
        let mut spare = cash.get(3..4).map(<[Cash]>::to_vec);
        if spare.is_none() {
            let cash = self
                .withdraw(&account, 0, &[channel, channel, channel, channel, channel, pass, pass])
                .await?;
            spare = Some(cash[..1].to_vec());
        } else {
            self.withdraw(&account, 0, &[channel, channel, channel, channel, pass]).await?;
        }
        self.spend(&spare.unwrap_or_default(), *relay).await?;
        self.load.stocked_s.lock().push(arrived.elapsed().as_secs_f64());
        Ok(())
    }

    /// Collects a closed channel's change, opens a channel, and pays small notes in to round change up. A
    /// real wallet does the last first, with notes from earlier channels. It averages 3.2 to 3.6 notes.
    async fn replace_channel(self, user: usize, arrived: Instant) -> Result<(), Refusal> {
        let closed = self.load.keys.of("change", user);
        let change = retry(|| self.uplink.account(closed.id())).await?.balance;
        let notes = Denomination::split(change).take(3 + user / self.load.crowd.load_hosts % 2);
        let cash = self.withdraw(&closed, 0, &Vec::from_iter(notes)).await?;
        self.spend(&cash[..1], self.load.relay).await?;
        self.spend(&cash[1..], Purpose::Deposit(closed.id())).await?;
        self.load.regular_s.lock().push(arrived.elapsed().as_secs_f64());
        Ok(())
    }

    async fn withdraw(
        &self,
        payer: &SecretKey,
        nonce: u64,
        sizes: &[Denomination],
    ) -> Result<Vec<Cash>, Refusal> {
        let generation = Generation(0);
        let keys: Vec<_> = sizes.iter().map(|_| SecretKey::generate()).collect();
        let requests: Vec<_> =
            keys.iter().zip(sizes).map(|(key, size)| self.request(key, *size)).collect();
        let mint =
            Request::Mint(requests.iter().map(|request| (generation, request.blinded)).collect());
        self.act(payer, nonce, Action::Withdraw(requests)).await?;
        // Validators check each note when it is spent, so the load need not.
        let all_signed = |response| match response {
            Response::Minted(signatures) => signatures.into_iter().collect::<Option<Vec<_>>>(),
            _ => None,
        };
        let signatures = retry(|| self.uplink.ask(&mint, all_signed)).await?;
        self.load.notes.fetch_add(signatures.len() as u64, Relaxed);
        let mut cash = Vec::new();
        for (key, signed) in keys.into_iter().zip(signatures) {
            let note = Note {
                key: key.public(),
                generation,
                denomination: signed.denomination,
                signature: signed.signature,
            };
            cash.push((note, key));
        }
        Ok(cash)
    }

    fn request(&self, key: &SecretKey, denomination: Denomination) -> NoteRequest {
        NoteRequest {
            denomination,
            blinded: testing::unblinded(self.uplink.network(), key, Generation(0)),
        }
    }

    async fn act(&self, key: &SecretKey, nonce: u64, action: Action) -> Result<Answer, Refusal> {
        let tx = AccountTx { nonce, valid_through: Epoch(AccountTx::LIFE_EPOCHS), action };
        self.submit(Transaction::Account(Signed::new(self.uplink.network().id(), key, tx))).await
    }

    async fn spend(&self, cash: &[Cash], purpose: Purpose) -> Result<Answer, Refusal> {
        self.submit(Transaction::Spend(Spend::new(self.uplink.network().id(), cash, purpose))).await
    }

    async fn submit(&self, transaction: Transaction) -> Result<Answer, Refusal> {
        retry(|| self.uplink.submit(transaction.clone())).await
    }
}
