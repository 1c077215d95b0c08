//! A prober's measurers, and how much of each one's link is in use.
//!
//! The [`Plan`](crate::Plan) books the link ahead, but fetches overrun. So each also takes its room
//! here before it starts, and waits if there is none. A fetch for another prober's team holds no room. It counts only
//! for the bytes that are arriving, and is stopped if it keeps one of this prober's own waiting.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};
use tokio::time::{sleep, timeout};
use tollgate_protocol::{ByteCount, Rate, Reports};

use crate::measurer::Measurer;
use crate::timers;

/// All the machines of one prober.
pub struct MeasurerPool(Vec<Machine>);

/// One measurer and its link.
pub struct Machine {
    pub name: String,
    pub link: Rate,
    pub measurer: Arc<dyn Measurer>,
    /// In kilobits a second.
    free: Semaphore,
    /// What is arriving for other probers' teams.
    lent: watch::Sender<Rate>,
    /// Stops their fetches.
    recall: Notify,
    is_up: AtomicBool,
}

/// One fetch's part of [`Machine::lent`].
struct Loan<'a> {
    lent: &'a watch::Sender<Rate>,
    rate: Rate,
}

impl Loan<'_> {
    fn set(&mut self, rate: Rate) {
        self.lent.send_modify(|lent| *lent = *lent - self.rate + rate);
        self.rate = rate;
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.set(Rate::ZERO);
    }
}

/// The machines that make one probe, in the pool's order.
pub struct SelectedMeasurers<'a>(pub Vec<&'a Machine>);

/// A selection's room on its links, until this is dropped.
pub struct Reservation<'a> {
    /// What the selection could have taken in when it began: its room, and all that nobody else had.
    pub ceiling: Rate,
    _permits: Vec<SemaphorePermit<'a>>,
}

impl MeasurerPool {
    pub fn new(mut machines: Vec<Machine>) -> Self {
        machines.retain(|machine| kbps(machine.link) > 0);
        Self(machines)
    }

    pub fn machines(&self) -> &[Machine] {
        &self.0
    }

    /// This process, if it measures.
    pub fn own(&self) -> Option<&Machine> {
        self.0.first().filter(|machine| machine.name == Machine::OWN)
    }

    /// What they can pull together.
    pub fn link(&self) -> Rate {
        self.0.iter().map(|machine| machine.link).fold(Rate::ZERO, Rate::saturating_add)
    }

    /// Keeps trying the machines that are lost, so that no probe has to.
    pub async fn watch(&self) {
        loop {
            sleep(timers::MEASURER_RETRY).await;
            join_all(self.0.iter().filter(|machine| !machine.is_up()).map(Machine::check)).await;
        }
    }

    /// The machines that are not known to be lost.
    pub fn up(&self) -> Vec<&Machine> {
        self.0.iter().filter(|machine| machine.is_up()).collect()
    }

    /// The machines that answer now.
    pub async fn answering(&self) -> Vec<&Machine> {
        join_all(self.up().into_iter().map(Machine::check)).await;
        self.up()
    }

    /// Chooses machines for a probe that needs so much room. All of them have just answered.
    pub async fn select(&self, room: Rate) -> SelectedMeasurers<'_> {
        loop {
            let selection = self.choose(room);
            if !join_all(selection.0.iter().map(|machine| machine.check())).await.contains(&false) {
                return selection;
            }
        }
    }

    /// One machine if any has the `room`, since each flow costs a channel; or else the fastest few.
    fn choose(&self, room: Rate) -> SelectedMeasurers<'_> {
        let mut places: Vec<_> = (0..self.0.len()).filter(|&place| self.0[place].is_up()).collect();
        places.shuffle(&mut tollgate_runtime::rng());
        places.sort_by_key(|&place| std::cmp::Reverse(self.0[place].link.min(room)));
        let mut together = Rate::ZERO;
        places.truncate(Reports::CHANNELS_PER_PROBE);
        let mut needed = 0;
        while needed < places.len() && together < room {
            together = together.saturating_add(self.0[places[needed]].link);
            needed += 1;
        }
        places.truncate(needed);
        places.sort_unstable();
        SelectedMeasurers(places.into_iter().map(|place| &self.0[place]).collect())
    }
}

impl Machine {
    /// The name of this process.
    pub const OWN: &str = "this host";

    pub fn new(name: String, link: Rate, measurer: Arc<dyn Measurer>) -> Self {
        let free = Semaphore::new(kbps(link) as usize);
        let lent = watch::Sender::new(Rate::ZERO);
        Self {
            name,
            link,
            measurer,
            free,
            lent,
            recall: Notify::new(),
            is_up: AtomicBool::new(true),
        }
    }

    pub fn is_up(&self) -> bool {
        self.is_up.load(Relaxed)
    }

    pub fn note_lost(&self) {
        self.is_up.store(false, Relaxed);
    }

    /// Asks whether it is up, and remembers the answer.
    async fn check(&self) -> bool {
        let answers = self.measurer.answers().await;
        self.is_up.store(answers, Relaxed);
        answers
    }

    /// Takes so much of the link, for as long as it is polled.
    pub async fn occupy(&self, room: Rate) {
        let _room = self.free.acquire_many(kbps(room.min(self.link))).await;
        std::future::pending().await
    }

    /// Counts a fetch for another's team at the rate at which its `total` grows, up to the `room` that it was lent. It
    /// returns when that fetch must stop.
    pub async fn lend(&self, room: Rate, total: impl Fn() -> ByteCount) {
        const TICK_MS: u64 = 200;
        let mut loan = Loan { lent: &self.lent, rate: Rate::ZERO };
        let count = async {
            loop {
                let before = total();
                sleep(Duration::from_millis(TICK_MS)).await;
                loan.set(Rate((total() - before).0.saturating_mul(8_000) / TICK_MS).min(room));
            }
        };
        tokio::select! {
            biased;
            () = self.recall.notified() => {}
            () = count => {}
        }
    }

    /// Waits a little for loans to fit beside the prober's own fetches, and then stops them.
    async fn clear_loans(&self) {
        let mut lent = self.lent.subscribe();
        // A trickle takes too little to be worth a wait.
        let fits = |lent: &Rate| *lent <= self.unreserved() + Rate(self.link.0 / 32);
        if !fits(&lent.borrow())
            && timeout(timers::PARTNER_LATE, lent.wait_for(fits)).await.is_err()
        {
            self.recall.notify_waiters();
            timeout(timers::STALL, lent.wait_for(fits)).await.ok();
        }
    }

    fn unreserved(&self) -> Rate {
        Rate(self.free.available_permits() as u64 * 1000)
    }

    /// What fetches have taken of its link just now.
    pub fn busy(&self) -> Rate {
        let free = self.unreserved().saturating_sub(*self.lent.borrow());
        Rate(u64::from(kbps(self.link)) * 1000) - free
    }
}

impl<'a> SelectedMeasurers<'a> {
    /// What its machines can pull together.
    pub fn link(&self) -> Rate {
        self.0.iter().map(|machine| machine.link).fold(Rate::ZERO, Rate::saturating_add)
    }

    /// Waits for so much room, or for all that it has, shared among its machines by their links.
    /// Every selection takes machines in the same order, so none can deadlock.
    pub async fn reserve(&self, wanted: Rate) -> Reservation<'a> {
        let taken = wanted.min(self.link());
        let mut permits = Vec::new();
        for machine in &self.0 {
            let share = machine.link.part(taken, self.link());
            permits.extend(machine.free.acquire_many(kbps(share)).await);
            machine.clear_loans().await;
        }
        let spare = self.0.iter().map(|machine| machine.link - machine.busy());
        Reservation { ceiling: taken + spare.sum(), _permits: permits }
    }
}

fn kbps(rate: Rate) -> u32 {
    u32::try_from(rate.0 / 1000).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::fault::MeasurerLost;
    use crate::measurer::{Flow, ProbeJob};

    struct Absent;

    #[async_trait::async_trait]
    impl Measurer for Absent {
        async fn answers(&self) -> bool {
            false
        }

        async fn sink(&self, _: crate::SinkJob) -> Result<crate::SinkOutcome, MeasurerLost> {
            Err(MeasurerLost)
        }

        async fn begin(&self, _: ProbeJob) -> Result<Box<dyn Flow>, MeasurerLost> {
            Err(MeasurerLost)
        }
    }

    fn pool(links: &[u64]) -> MeasurerPool {
        let machine = |&mbps| Machine::new(String::new(), Rate::mbps(mbps), Arc::new(Absent));
        MeasurerPool::new(links.iter().map(machine).collect())
    }

    fn shares(pool: &MeasurerPool, mbps: u64) -> Vec<u64> {
        let selection = pool.choose(Rate::mbps(mbps));
        let _reserved = selection.reserve(Rate::mbps(mbps)).now_or_never().unwrap();
        selection.0.iter().map(|machine| machine.busy().0 / 1_000_000).collect()
    }

    #[test]
    fn one_machine_goes_alone_when_it_can_and_several_share_by_their_links() {
        let pool = pool(&[20, 60, 10]);
        assert_eq!(shares(&pool, 50), [50]);
        assert_eq!(shares(&pool, 72), [18, 54]);
        assert_eq!(shares(&pool, 500), [20, 60, 10]);
        pool.machines()[1].note_lost();
        assert_eq!(shares(&pool, 50), [20, 10]);
    }

    #[tokio::test]
    async fn a_fetch_waits_until_the_link_has_room_for_it() {
        let pool = pool(&[100]);
        let selection = pool.choose(Rate::mbps(60));
        let wanted = Rate::mbps(60);
        let room = selection.reserve(wanted).await;
        assert_eq!(room.ceiling, Rate::mbps(100));
        assert!(selection.reserve(wanted).now_or_never().is_none());
        drop(room);
        assert!(selection.reserve(wanted).now_or_never().is_some());
    }

    /// How long a probe that needs the whole link waits beside a loan at this rate, and whether the loan was stopped.
    async fn wait_beside(arriving: Rate) -> (Duration, bool) {
        let pool = pool(&[100]);
        let link = pool.link();
        let began = tokio::time::Instant::now();
        let total = || arriving.over_ms(began.elapsed().as_millis() as u64);
        let loan = timeout(Duration::from_secs(60), pool.machines()[0].lend(link, total));
        let probe = async {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(pool.choose(link).reserve(link).await.ceiling, link);
            began.elapsed() - Duration::from_secs(1)
        };
        let (loan, waited) = tokio::join!(loan, probe);
        (waited, loan.is_ok())
    }

    #[tokio::test(start_paused = true)]
    async fn a_loan_holds_room_only_while_bytes_arrive_and_gives_way_to_the_probers_own_probe() {
        assert_eq!(wait_beside(Rate::ZERO).await, (Duration::ZERO, false));
        assert_eq!(wait_beside(Rate::mbps(1)).await, (Duration::ZERO, false));
        assert_eq!(wait_beside(Rate::mbps(50)).await, (timers::PARTNER_LATE, true));
    }
}
