//! The mirrors that this validator lists, and the relays that have told any validator that they are blocked.
//!
//! Reports are not on the log. So before it shows them, a validator asks its peers for those that they have had since.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    Blocked, BlockingReport, Mirror, MirrorList, RelayId, Role, Signed, ValidatorId, codec,
};

use crate::context::Context;
use crate::sync::peers::Peers;
use crate::wire::message::{Fetch, ReportNumber};

/// Relays repeat their reports only after several epochs.
const FILE: &str = "committee/blocked";
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// About 130 kB.
const REPORTS_PER_ANSWER: usize = 1000;
/// A read waits this long for a slow peer.
const PEERS_WITHIN: Duration = Duration::from_secs(1);

pub struct Blocking {
    context: Arc<Context>,
    peers: Arc<Peers>,
    mirrors: Vec<Mirror>,
    reports: Mutex<Reports>,
    has_changed: Notify,
    /// The last report that each peer has passed on.
    fetched: Mutex<BTreeMap<ValidatorId, ReportNumber>>,
    /// When peers were last asked. Reads that come together share one round.
    asked_at: tokio::sync::Mutex<Duration>,
}

struct Reports {
    by_relay: BTreeMap<RelayId, (u64, Signed<BlockingReport>)>,
    last: ReportNumber,
}

/// A row of the table of blocked relays.
#[derive(Clone, Copy, Serialize)]
pub struct BlockedRelay {
    pub relay: RelayId,
    #[serde(flatten)]
    pub blocked: Blocked,
}

impl Blocking {
    /// It blocks.
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, mirrors: Vec<Mirror>) -> Arc<Self> {
        let saved = context.disk.read(FILE, 0, usize::MAX).unwrap_or_default();
        let saved: Vec<_> = codec::decode(&saved, saved.len()).unwrap_or_default();
        let last = ReportNumber { run: context.random(), count: 0 };
        let mut reports = Reports { by_relay: BTreeMap::new(), last };
        saved.into_iter().for_each(|report| reports.add(report));
        let this = Arc::new(Self {
            context,
            peers,
            mirrors,
            reports: Mutex::new(reports),
            has_changed: Notify::new(),
            fetched: Mutex::default(),
            asked_at: Default::default(),
        });
        this.context.spawn(this.clone().save());
        this
    }

    pub fn mirrors(&self) -> Signed<MirrorList> {
        let list = MirrorList { epoch: self.context.tip().epoch, mirrors: self.mirrors.clone() };
        Signed::new(self.context.network.id(), &self.context.key, list)
    }

    /// Takes the report of a relay that is bonded.
    pub fn hear(&self, signed: &Signed<BlockingReport>) -> Result<(), RpcError> {
        if self.reports.lock().by_relay.get(&signed.signer()).is_some_and(|(_, it)| it == signed) {
            return Ok(());
        }
        signed.verify(self.context.network.id()).or(Err(RpcError::Forbidden))?;
        let mut reports = self.reports.lock();
        if !reports.by_relay.contains_key(&signed.signer())
            && reports.by_relay.len().is_power_of_two()
        {
            self.forget_old(&mut reports);
        }
        reports.add(signed.clone());
        self.has_changed.notify_one();
        Ok(())
    }

    /// Takes every report that a peer within reach had when this was called.
    pub async fn catch_up(&self) {
        let called = self.context.now();
        let mut asked_at = self.asked_at.lock().await;
        if *asked_at > called {
            return;
        }
        let began = self.context.now();
        let peers = self.peers.shuffled();
        self.fetched.lock().retain(|peer, _| peers.contains(peer));
        let round = join_all(peers.into_iter().map(|peer| self.fetch_from(peer)));
        self.context.host.within(PEERS_WITHIN, round).await;
        *asked_at = began;
    }

    /// Answers [`Fetch::Blocked`].
    pub fn serve(&self, after: ReportNumber) -> Vec<u8> {
        let Reports { by_relay, last } = &*self.reports.lock();
        let known = if after.run == last.run { after.count } else { 0 };
        let mut news = Vec::from_iter(by_relay.values().filter(|(count, _)| *count > known));
        news.sort_by_key(|(count, _)| count);
        news.truncate(REPORTS_PER_ANSWER);
        let count = news.last().map_or(known, |(count, _)| *count);
        let news = Vec::from_iter(news.into_iter().map(|(_, report)| report));
        codec::encode(&(ReportNumber { count, ..*last }, news))
    }

    async fn fetch_from(&self, peer: ValidatorId) -> Option<()> {
        loop {
            let after = self.fetched.lock().get(&peer).copied().unwrap_or_default();
            let answer = self.peers.ask(peer, Fetch::Blocked(after)).await?;
            let (last, mut news): (_, Vec<Signed<BlockingReport>>) =
                codec::decode(&answer, answer.len()).ok()?;
            let has_more = news.len() == REPORTS_PER_ANSWER;
            news.truncate(REPORTS_PER_ANSWER);
            let ledger = self.context.ledger.read().await;
            news.retain(|report| ledger.stake(report.signer(), Role::Relay).is_some());
            drop(ledger);
            news.iter().try_for_each(|report| self.hear(report)).ok()?;
            self.fetched.lock().insert(peer, last);
            if !has_more {
                return Some(());
            }
        }
    }

    /// The most rows that the table can have.
    pub fn reports(&self) -> usize {
        self.reports.lock().by_relay.len()
    }

    /// The most lately blocked come first.
    pub fn table(&self) -> Vec<BlockedRelay> {
        let mut reports = self.reports.lock();
        self.forget_old(&mut reports);
        let rows = reports.by_relay.iter().filter_map(|(&relay, (_, report))| {
            Some(BlockedRelay { relay, blocked: report.unverified().blocked? })
        });
        let mut rows = Vec::from_iter(rows);
        drop(reports);
        rows.sort_by_key(|row| std::cmp::Reverse(row.blocked.since));
        rows
    }

    async fn save(self: Arc<Self>) {
        loop {
            self.has_changed.notified().await;
            let bytes = codec::encode(&Vec::from_iter(
                self.reports.lock().by_relay.values().map(|(_, report)| report),
            ));
            let disk = self.context.disk.clone();
            self.context.host.compute(move || disk.write(FILE, &bytes)).await;
            self.context.host.sleep(SAVE_EVERY).await;
        }
    }

    fn forget_old(&self, reports: &mut Reports) {
        let life_ms = BlockingReport::LIFE_EPOCHS * self.context.network.params().epoch_ms;
        let now = self.context.tip().time;
        reports
            .by_relay
            .retain(|_, (_, report)| report.unverified().time.0.abs_diff(now.0) < life_ms);
    }
}

impl Reports {
    /// Keeps a report, unless its relay has made a later one.
    fn add(&mut self, report: Signed<BlockingReport>) {
        let known = self.by_relay.get(&report.signer());
        if known.is_none_or(|(_, known)| known.unverified().time < report.unverified().time) {
            self.last.count += 1;
            self.by_relay.insert(report.signer(), (self.last.count, report));
        }
    }
}
