//! How a witness is doing.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use serde::Serialize;
use tollgate_protocol::{BadExtension, Head, Timestamp, ValidatorId, WitnessId};

use crate::record::Record;

/// Longer than a validator holds a request.
const LATELY: Duration = Duration::from_secs(10);
const CHARTED_MINUTES: usize = 60;

pub struct Status {
    events: Mutex<Events>,
    height: Gauge,
    oldest_copy: Gauge,
    dropped_uncovered: Gauge,
    heads: Counter,
    refused_heads: Counter,
    unanswered_requests: Counter,
    sync_seconds: Histogram,
}

#[derive(Default)]
struct Events {
    cosigned: Option<Instant>,
    /// What each validator last said, and when.
    answers: BTreeMap<ValidatorId, (Answer, Instant)>,
    by_minute: VecDeque<(Timestamp, u64)>,
}

/// The gist of a validator's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Fine,
    NotAppointed,
    /// It has not reached this witness's head yet, and asks for no copies.
    Replaying,
    /// Its log ends before this witness's head.
    Behind,
    /// The same, and this witness has no copy of the block that it asks for.
    BeforeCopies,
    Refused(BadExtension),
}

/// The status at one moment, as `/v1/status` gives it.
#[derive(Serialize)]
pub struct View {
    pub id: WitnessId,
    pub problem: Option<String>,
    pub height: Option<u64>,
    pub time_ms: Option<Timestamp>,
    pub restorable_blocks: u64,
    /// How many have lately answered.
    pub validators: usize,
}

impl Default for Status {
    fn default() -> Self {
        Self {
            events: Mutex::default(),
            height: Gauge::default(),
            oldest_copy: Gauge::default(),
            dropped_uncovered: Gauge::default(),
            heads: Counter::default(),
            refused_heads: Counter::default(),
            unanswered_requests: Counter::default(),
            sync_seconds: Histogram::new(exponential_buckets(0.000_25, 4.0, 7)),
        }
    }
}

impl Status {
    pub fn metrics(&self) -> Registry {
        let mut all = Registry::with_prefix("tollgate_witness");
        all.register("height", "The last block cosigned", self.height.clone());
        all.register(
            "oldest_copy",
            "The first block that it could give back",
            self.oldest_copy.clone(),
        );
        all.register(
            "dropped_uncovered",
            "1 if it has deleted copies that too few validators have backed up",
            self.dropped_uncovered.clone(),
        );
        all.register("heads", "Heads cosigned", self.heads.clone());
        all.register("refused_heads", "Heads that were refused", self.refused_heads.clone());
        all.register(
            "unanswered_requests",
            "Requests that failed",
            self.unanswered_requests.clone(),
        );
        all.register("sync_seconds", "Writing a head", self.sync_seconds.clone());
        all
    }

    /// Takes note of what its journal has: so many blocks, up to this height.
    pub fn keeps(&self, restorable_blocks: u64, height: u64) {
        self.oldest_copy.set((height + 1).saturating_sub(restorable_blocks).cast_signed());
    }

    pub fn has_dropped_uncovered(&self, has: bool) {
        self.dropped_uncovered.set(has.into());
    }

    /// What to make of a validator that lacks this witness's head, and asks for the copies from this height on.
    pub fn behind(&self, wanted: Option<u64>) -> Answer {
        match wanted {
            None => Answer::Replaying,
            Some(first) if first.cast_signed() < self.oldest_copy.get() => Answer::BeforeCopies,
            Some(_) => Answer::Behind,
        }
    }

    pub fn cosigned(&self, head: &Head, sync: Duration) {
        self.height.set(head.height().cast_signed());
        self.heads.inc();
        self.sync_seconds.observe(sync.as_secs_f64());
        let minute = Timestamp(head.time.0 / 60_000 * 60_000);
        let mut events = self.events.lock();
        events.cosigned = Some(Instant::now());
        match events.by_minute.back_mut() {
            Some((last, count)) if *last == minute => *count += 1,
            _ => events.by_minute.push_back((minute, 1)),
        }
        if events.by_minute.len() > CHARTED_MINUTES {
            events.by_minute.pop_front();
        }
    }

    pub fn answered(&self, validator: ValidatorId, answer: Answer) {
        self.refused_heads.inc_by(matches!(answer, Answer::Refused(_)).into());
        self.events.lock().answers.insert(validator, (answer, Instant::now()));
    }

    /// Whether it has cosigned a head within this long.
    pub fn has_cosigned_within(&self, time: Duration) -> bool {
        self.events.lock().cosigned.is_some_and(|at| at.elapsed() < time)
    }

    pub fn unanswered(&self) {
        self.unanswered_requests.inc();
    }

    /// How many heads it has cosigned in each of the last minutes.
    pub fn by_minute(&self) -> (Vec<Timestamp>, Vec<u64>) {
        self.events.lock().by_minute.iter().copied().unzip()
    }

    pub fn view(&self, id: WitnessId, record: &Record, restorable_blocks: u64) -> View {
        let mut events = self.events.lock();
        events.answers.retain(|_, (_, at)| at.elapsed() < LATELY);
        let is_idle = events.cosigned.is_none_or(|at| at.elapsed() > LATELY);
        View {
            id,
            problem: is_idle.then(|| events.why_idle(record).into()),
            height: record.head().map(Head::height),
            time_ms: record.head().map(|head| head.time),
            restorable_blocks,
            validators: events.answers.len(),
        }
    }
}

impl Events {
    fn why_idle(&self, record: &Record) -> &'static str {
        let most_say = |said| {
            2 * self.answers.values().filter(|(answer, _)| *answer == said).count()
                > self.answers.len()
        };
        if self.answers.is_empty() {
            "No validator answers."
        } else if most_say(Answer::NotAppointed) {
            "The validators have not appointed this witness."
        } else if most_say(Answer::Replaying) {
            "The validators are starting, and have not reached this witness's head yet."
        } else if most_say(Answer::BeforeCopies) {
            "The validators' disks have gone back to before this witness's oldest copy: they need a later backup."
        } else if most_say(Answer::Behind) {
            "The validators' log ends before a block that they certified: their disks have gone back."
        } else if most_say(Answer::Refused(BadExtension::Unlinked)) {
            "The validators' log does not lead on from this witness's head, so it refuses to cosign."
        } else if record.has_forgotten {
            "This witness's data is empty, so it vouches for nothing until the others have shown where the log ends."
        } else {
            "No new head has come lately."
        }
    }
}
