//! The acts of [`crate::one_liar`], drawn from the seed and in any combination, for use in a storm.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_engine::Subject;
use tollgate_engine::simulation::Simulation;
use tollgate_engine::wire::{Interceptor, Topic, Transport, block_request, is_well_formed};
use tollgate_protocol::{
    BlindedMessage, Denomination, Digest, Epoch, EraNumber, NoteRequest, ValidatorId, codec,
};
use tollgate_validator::wire::{Batch, Entry, Fetch, PeerMessage, Span};

use crate::cluster::{Cluster, Site, key};
use crate::one_liar::{
    Dripper, Echo, LIAR, Plan, SlowAnswers, Supplier, batch_of, junk, lead_by, ms, read,
};

pub struct Schemer {
    simulation: Simulation,
    plan: Plan,
    echo: Echo,
    supplier: Supplier,
    dripper: Dripper,
    slow: SlowAnswers,
    is_slow: AtomicBool,
    nags: AtomicBool,
    /// Where its validator was when it last looked.
    height: AtomicU64,
    /// Its last batches, of which many have been executed.
    made: Mutex<Vec<Entry>>,
}

impl Schemer {
    /// Boots the first of so many founders as the liar.
    pub fn add(cluster: &mut Cluster, founders: usize) -> Arc<Self> {
        let simulation = cluster.simulation.clone();
        simulation.excuse(key(LIAR).id());
        let schemer = Arc::new(Self {
            plan: lead_by(cluster),
            echo: Echo::default(),
            supplier: Supplier::default(),
            dripper: Dripper::new(&simulation, simulation.roll(1..founders)),
            slow: SlowAnswers(simulation.clone(), 16),
            is_slow: false.into(),
            nags: false.into(),
            height: 0.into(),
            made: Mutex::default(),
            simulation,
        });
        cluster.interceptor = Some(schemer.clone());
        cluster.add(LIAR, false);
        (cluster.wrapper, cluster.interceptor) = (None, None);
        schemer
    }

    /// Draws new acts every few seconds, each with even odds.
    pub async fn scheme(self: &Arc<Self>, liar: &Site) -> Infallible {
        let simulation = &self.simulation;
        loop {
            for act in [&self.echo.is_on, &self.dripper.is_on, &self.is_slow, &self.nags] {
                act.store(self.coin(), Relaxed);
            }
            let height = liar.status().height;
            self.height.store(height, Relaxed);
            let this = self.clone();
            *self.plan.lock() = self.coin().then(|| Box::new(move || this.propose(height)) as _);
            let feeds = self.coin();
            let chatters = self.coin();
            let begs = self.coin();
            let dumps = self.coin();
            for _ in 0..simulation.roll(1..40) {
                if feeds {
                    self.feed(liar);
                }
                if chatters {
                    self.chatter(liar);
                }
                if begs {
                    self.beg(liar);
                }
                if dumps {
                    self.dump(liar);
                }
                simulation.wait(ms(250)).await;
            }
        }
    }

    /// Lets go of the simulation, and of itself.
    pub fn retire(&self) {
        self.echo.is_on.store(false, Relaxed);
        self.echo.wire.lock().take();
        self.plan.lock().take();
    }

    /// Nothing; old batches, perhaps twice; or new ones that only it has, perhaps with false sizes.
    fn propose(&self, height: u64) -> Vec<Entry> {
        let made = self.made.lock().clone();
        let fresh = || Vec::from_iter((0..20).map(|_| self.make(height).entry()));
        match self.simulation.roll(0..6) {
            0 => Vec::new(),
            1 => made,
            2 => made.repeat(2),
            3 => fresh().into_iter().map(|entry| Entry { size: 1, ..entry }).collect(),
            _ => fresh(),
        }
    }

    /// Gives some of the others batches that the rest lack.
    fn feed(&self, liar: &Site) {
        let status = liar.status();
        let to = Vec::from_iter(status.committee.into_iter().filter(|_| self.coin()));
        let eager = self.coin();
        for _ in 0..self.simulation.roll(0..40) {
            let batch = self.make(status.height);
            liar.send(&to, &PeerMessage::held(vec![batch.digest]));
            liar.send(&to, &PeerMessage::Batch { eager, bytes: batch.bytes.into() });
        }
    }

    fn chatter(&self, liar: &Site) {
        let status = liar.status();
        let digests = Vec::from_iter(self.made.lock().iter().map(|entry| entry.digest));
        let message = match self.simulation.roll(0..4) {
            0 => PeerMessage::Offer(digests),
            1 => PeerMessage::Missing(digests),
            2 => PeerMessage::held(digests),
            _ => PeerMessage::Needs(self.simulation.roll(0..=status.height)),
        };
        liar.send(&status.committee, &message);
    }

    /// Asks one validator for more at once than it serves, whether or not there is such a thing.
    fn beg(&self, liar: &Site) {
        let simulation = &self.simulation;
        let status = liar.status();
        let to = status.committee[simulation.roll(..status.committee.len())];
        let digests = Vec::from_iter(self.made.lock().iter().take(4).map(|entry| entry.digest));
        for serial in 0..simulation.roll(0..64) {
            let place = [0, 1, u64::MAX][simulation.roll(0..3_usize)];
            let epoch = Epoch(simulation.roll(0..=status.settled_epoch.unwrap_or_default().0));
            let span = Span { start: epoch, end: Epoch(place) };
            let height = simulation.roll(0..=status.height);
            let want = match simulation.roll(0..7) {
                0 => Fetch::Batches(digests.clone()),
                1 if serial < 4 => Fetch::Backlog(digests.last().copied().unwrap_or(Digest::ZERO)),
                2 => Fetch::Snapshot { height, chunk: place as u32 },
                3 => Fetch::Epoch { epoch, chunk: place as u32 },
                4 => Fetch::Nullifiers { span, offset: place },
                5 => Fetch::NullifierPage { span, page: place },
                _ => Fetch::Manifest,
            };
            liar.send(&[to], &PeerMessage::Ask(serial, want));
        }
    }

    /// Sends everyone a batch that only a validator that is catching up would keep.
    fn dump(&self, liar: &Site) {
        let status = liar.status();
        let expires = status.height + 2 * Batch::LIFE_BLOCKS;
        let bytes = junk(&self.simulation, 50_000, expires).bytes.into();
        liar.send(&status.committee, &PeerMessage::Batch { eager: false, bytes });
    }

    /// Asks an engine for old blocks, and to sign notes that it must wait for or look for.
    fn nag(&self, to: &[ValidatorId], wire: &Arc<dyn Transport>) {
        let simulation = &self.simulation;
        let height = self.height.load(Relaxed);
        for _ in 0..simulation.roll(0..6) {
            wire.send(Topic::Backfill, to, block_request(simulation.roll(0..=height)));
            let blinded = BlindedMessage([simulation.roll(..=u8::MAX); _]);
            let notes = vec![NoteRequest { denomination: Denomination::SMALLEST, blinded }];
            let evidence = codec::encode(&simulation.roll(0..=2 * height));
            let ask = codec::encode(&(0_u8, Subject::Notes(EraNumber::GENESIS, notes), evidence));
            assert!(is_well_formed(Topic::Signing, &ask));
            wire.send(Topic::Signing, to, ask.into());
        }
    }

    /// A valid batch, which it will supply if asked. A few expire too late for any block to name.
    fn make(&self, height: u64) -> Batch {
        let simulation = &self.simulation;
        let expires = match simulation.roll(0..100) {
            0 => u64::MAX,
            1..20 => height + simulation.roll(1..4),
            _ => height + Batch::LIFE_BLOCKS,
        };
        let batch = batch_of(&read(simulation, simulation.roll(0..200)), expires);
        self.supplier.batches.lock().insert(batch.digest, batch.bytes.clone());
        let mut made = self.made.lock();
        made.insert(0, batch.entry());
        made.truncate(64);
        batch
    }

    fn coin(&self) -> bool {
        self.simulation.roll(0..2) == 0
    }
}

impl Interceptor for Schemer {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        *self.echo.wire.lock() = self.echo.is_on.load(Relaxed).then(|| wire.clone());
        match topic {
            Topic::Gossip if self.nags.load(Relaxed) => self.nag(to, wire),
            Topic::Dealing if self.nags.load(Relaxed) => {
                (0..7).for_each(|_| wire.send(topic, to, body.clone()));
            }
            _ => {}
        }
        match topic {
            Topic::Application if self.is_slow.load(Relaxed) => {
                self.slow.outgoing(topic, to, body, wire);
            }
            Topic::Application => self.supplier.outgoing(topic, to, body, wire),
            _ if self.dripper.is_on.load(Relaxed) => self.dripper.outgoing(topic, to, body, wire),
            _ => wire.send(topic, to, body),
        }
    }

    fn incoming(&self, topic: Topic, from: ValidatorId, body: &Bytes) -> bool {
        self.echo.incoming(topic, from, body);
        self.supplier.incoming(topic, from, body);
        self.dripper.incoming(topic, from, body) || !self.dripper.is_on.load(Relaxed)
    }
}
