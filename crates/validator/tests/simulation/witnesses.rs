//! Witnesses beside simulated validators: the real rule, with a record in memory for a disk.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use tollgate_engine::Watch;
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{
    Ancestry, Approval, Certified, Digest, Era, Extension, Head, Network, NetworkId, Remembered,
    SecretKey, Signed, Testimony, Witnesses,
};
use tollgate_transfer::Clock;
use tollgate_witness::{
    Entry, KeptLog, Prefetcher, Record, WAITING_REQUESTS, copies_from, give_back, write_copies,
};

use crate::cluster::{Cluster, Site, key};
use crate::payout_wait::one_way;

const PAUSE: Duration = Duration::from_millis(500);
/// As in the uplink.
const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Witness {
    key: SecretKey,
    pub record: RefCell<Record>,
    pub journal: RefCell<Vec<Entry>>,
    offered: Watch<bool>,
    prefetcher: Prefetcher,
    /// One way, to every validator.
    pub delay: Cell<Duration>,
    /// Its place among Driftway's regions, which adds to that.
    pub region: Cell<Option<usize>>,
    /// The rate of the link that all answers to it queue for, if that is slow.
    pub mbps: Cell<Option<u64>>,
    busy_until: Cell<Duration>,
    pub received_bytes: Cell<usize>,
    pub was_asked_for_copies: Cell<bool>,
    saved: Watch<()>,
    pub is_down: Cell<bool>,
    /// It cosigns other chains, and claims heads that were never certified.
    pub lies: Cell<bool>,
    /// It answers, and cosigns nothing more.
    pub accepts_nothing: Cell<bool>,
    /// What it had of each log that a restart has ended, the newest last.
    ended: RefCell<Vec<(NetworkId, Record, Vec<Entry>)>>,
    /// The ended log that it has stayed on, if a restart has dropped it.
    stayed_on: RefCell<Option<Network>>,
}

/// Witnesses with these numbers, all up and empty.
pub fn witnesses<const N: usize>(numbers: [usize; N]) -> [Witness; N] {
    numbers.map(|number| Witness {
        key: key(50 + number),
        record: RefCell::default(),
        journal: RefCell::default(),
        offered: Watch::default(),
        prefetcher: Prefetcher::default(),
        delay: Cell::default(),
        region: Cell::default(),
        was_asked_for_copies: Cell::default(),
        saved: Watch::default(),
        is_down: Cell::default(),
        lies: Cell::default(),
        mbps: Cell::default(),
        busy_until: Cell::default(),
        received_bytes: Cell::default(),
        accepts_nothing: Cell::default(),
        ended: RefCell::default(),
        stayed_on: RefCell::default(),
    })
}

pub fn ids(witnesses: &[Witness]) -> Witnesses {
    Vec::from_iter(witnesses.iter().map(|witness| witness.key.id())).try_into().unwrap()
}

fn max_liars(cluster: &Cluster) -> usize {
    (cluster.network.genesis().validators.len() - 1) / 3
}

/// Tells a story while these witnesses attend every machine.
pub async fn witnessed<T>(cluster: &Cluster, all: &[Witness], story: impl Future<Output = T>) -> T {
    let mut requests = Vec::new();
    for witness in all {
        for site in &cluster.hosts {
            requests.extend(
                (0..WAITING_REQUESTS).map(|place| witness.attend(cluster, site, place == 0)),
            );
        }
    }
    tokio::select! {
        biased;
        end = Box::pin(story) => end,
        _ = join_all(all.iter().map(|witness| witness.accept_heads(cluster))) => unreachable!("witnesses never stop"),
        _ = join_all(requests) => unreachable!("witnesses never stop"),
    }
}

impl Witness {
    pub fn height(&self) -> u64 {
        self.record.borrow().head().map_or(0, Head::height)
    }

    /// It keeps only its key.
    pub fn lose_disk(&self) {
        self.record.replace(Record::forgotten());
        self.journal.take();
        self.ended.take();
    }

    /// Stops it, and returns its file of copies.
    pub fn export_copies(&self, network: &Network) -> Vec<u8> {
        self.is_down.set(true);
        let network = self.stayed_on.borrow_mut().get_or_insert_with(|| network.detached()).clone();
        let present = (network.log(), self.record.borrow().clone(), self.journal.borrow().clone());
        let logs = [present].into_iter().chain(self.ended.borrow().clone().into_iter().rev());
        let kept = |(log, record, entries): (_, _, Vec<_>)| KeptLog {
            log,
            record,
            entries: entries.into_iter(),
        };
        let mut file = Vec::new();
        write_copies(&network, &self.key, logs.map(kept).collect(), &mut file).unwrap();
        file
    }

    /// Starts it again after an export, on the same log.
    pub fn resume(&self) {
        self.stayed_on.take();
        self.is_down.set(false);
    }

    /// Starts it on a restart's log, and returns its approval, unless it has cosigned beyond the handover.
    pub fn follow_restart(&self, ended: &Network, era: &Era) -> Option<Approval> {
        let approves = self.height() <= era.start.height;
        let is_empty = self.record.borrow().has_forgotten();
        let record =
            self.record.replace(if is_empty { Record::forgotten() } else { Record::default() });
        self.ended.borrow_mut().push((ended.log(), record, self.journal.take()));
        self.resume();
        approves.then(|| era.approve(ended.id(), &self.key))
    }

    async fn attend(&self, cluster: &Cluster, site: &Site, gives_back: bool) {
        let network = &cluster.network;
        let mut nonce = 0;
        let mut wanted = None;
        loop {
            let mut answer = None;
            if !self.is_down.get() {
                let to = (site.machine.id(), nonce);
                if let Some(first) = wanted.take().filter(|_| gives_back && !self.lies.get()) {
                    self.was_asked_for_copies.set(true);
                    let copies = copies_from(self.journal.borrow().iter().cloned(), first);
                    let ask = |request| self.ask(cluster, site, request);
                    give_back(network.id(), &self.key, to, &copies, ask).await;
                }
                let request = self.record.borrow().testify(network.id(), &self.key, to);
                answer = self.ask(cluster, site, request).await;
            }
            match answer {
                Some(Response::Extension(extension)) => {
                    let is_sound = self.cosign(cluster, site, *extension).await;
                    if is_sound && !self.lies.get() {
                        continue;
                    }
                }
                Some(Response::ComingParts(parts)) => {
                    self.prefetcher.hear(site.machine.id(), parts, max_liars(cluster));
                    continue;
                }
                Some(Response::Nonce(new)) => nonce = new,
                Some(Response::Behind(height)) => wanted = height,
                _ => {}
            }
            cluster.simulation.wait(PAUSE).await;
        }
    }

    async fn ask(&self, cluster: &Cluster, site: &Site, request: Request) -> Option<Response> {
        let place = cluster.hosts.iter().position(|other| std::ptr::eq(other, site));
        let distance = self.region.get().zip(place).map(|(region, place)| one_way(region, place));
        let delay = self.delay.get() + distance.unwrap_or_default();
        cluster.simulation.wait(delay).await;
        let answer = site.ask(self.distort(cluster, request)).await;
        cluster.simulation.wait(delay).await;
        self.receive(cluster, answer.filter(|_| !self.is_down.get())?).await
    }

    async fn receive(&self, cluster: &Cluster, answer: Response) -> Option<Response> {
        let bytes = rpc::encode(&answer).len();
        self.received_bytes.update(|received| received + bytes);
        let Some(mbps) = self.mbps.get() else { return Some(answer) };
        let host = cluster.simulation.host();
        let now = host.uptime();
        let due = self.busy_until.get().max(now) + Duration::from_micros(8 * bytes as u64 / mbps);
        self.busy_until.set(due);
        host.within(TIMEOUT, host.sleep(due - now)).await.map(|()| answer)
    }

    async fn accept_heads(&self, cluster: &Cluster) {
        let ask = |validator, request| async move {
            let site = cluster.hosts.iter().find(|site| site.machine.id() == validator)?;
            self.ask(cluster, site, request).await
        };
        let accept = async {
            loop {
                self.offered.until(|offered| *offered).await;
                self.offered.set(false);
                if self.accepts_nothing.get() {
                    continue;
                }
                let Some(backed) = self.record.borrow().backed(max_liars(cluster)) else {
                    continue;
                };
                let Some(entry) = backed.fetch(&self.prefetcher).await else { continue };
                self.saved.update(|()| self.record.borrow_mut().add(&entry));
                self.journal.borrow_mut().push(entry);
            }
        };
        let [reads, sleeps] = [(); 2].map(|()| cluster.simulation.host());
        let clock = Clock::new(move || reads.uptime(), move |length| sleeps.sleep(length));
        futures::future::join(accept, self.prefetcher.run(clock, ask)).await;
    }

    async fn cosign(&self, cluster: &Cluster, site: &Site, extension: Extension) -> bool {
        let height = extension.head.unverified().height();
        let from = site.machine.id();
        if self.record.borrow_mut().offer(&cluster.network, self.key.id(), from, extension).is_err()
        {
            return false;
        }
        self.prefetcher.hear(from, self.record.borrow().parts_offered_by(from), max_liars(cluster));
        self.offered.set(true);
        let saved = || self.saved.until(|()| self.height() >= height);
        while cluster.simulation.host().within(4 * PAUSE, saved()).await.is_none()
            && self.prefetcher.is_fetching_head()
        {}
        true
    }

    fn distort(&self, cluster: &Cluster, request: Request) -> Request {
        let (Request::Testify(signed), true) = (&request, self.lies.get()) else { return request };
        let network = cluster.network.id();
        let truth = signed.unverified().clone();
        let height = self.height() + cluster.simulation.roll(0..3);
        let ancestry = Ancestry { height, chain: Digest([7; 32]) };
        let invent = |head: Certified<Head>| {
            let far = Ancestry { height: 1 << 40, ..ancestry };
            Certified::new(Head { ancestry: far, ..head.unverified().clone() }, head.signature())
        };
        let lie = Testimony {
            remembered: Remembered { head: truth.remembered.head.map(invent), checkpoint: None },
            cosignature: Some(Signed::new(network, &self.key, ancestry)),
            copies: vec![vec![7; 500]],
            ..truth
        };
        Request::Testify(Signed::new(network, &self.key, lie).into())
    }
}
