//! A prober's measurers, and how much of each one's link is in use.
//!
//! The [`Plan`](crate::Plan) books the link ahead, but fetches overrun. So each also takes its room
//! here before it starts, and waits if there is none.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Duration, Instant};
use tollgate_protocol::{Rate, Reports};

use crate::measurer::Measurer;

/// All the machines of one prober.
pub struct Fleet(Vec<Machine>);

/// One measurer and its link.
pub struct Machine {
    pub name: String,
    pub link: Rate,
    pub measurer: Arc<dyn Measurer>,
    /// In kilobits a second.
    free: Semaphore,
    lost: Mutex<Option<Instant>>,
}

/// The machines that make one probe, in the fleet's order.
pub struct Crew<'a>(pub Vec<&'a Machine>);

/// A crew's room on its links, until this is dropped.
pub struct Room<'a> {
    /// What the crew could have taken in when it began: its room, and all that nobody else had.
    pub ceiling: Rate,
    _permits: Vec<SemaphorePermit<'a>>,
}

impl Fleet {
    pub fn new(mut machines: Vec<Machine>) -> Self {
        machines.retain(|machine| kbps(machine.link) > 0);
        Self(machines)
    }

    pub fn machines(&self) -> &[Machine] {
        &self.0
    }

    /// What they can pull together.
    pub fn link(&self) -> Rate {
        self.0.iter().map(|machine| machine.link).fold(Rate::ZERO, Rate::saturating_add)
    }

    /// One machine if any has the `room`, since each leg costs a channel; or else the fastest few.
    pub fn crew(&self, room: Rate) -> Crew<'_> {
        let mut places: Vec<_> = (0..self.0.len()).filter(|&it| self.0[it].is_up()).collect();
        places.shuffle(&mut tollgate_runtime::rng());
        places.sort_by_key(|&place| std::cmp::Reverse(self.0[place].link.min(room)));
        let mut together = Rate::ZERO;
        places.truncate(Reports::CHANNELS_PER_PROBE);
        places.retain(|&place| {
            let needed = together < room;
            together =
                together.saturating_add(if needed { self.0[place].link } else { Rate::ZERO });
            needed
        });
        places.sort_unstable();
        Crew(places.into_iter().map(|place| &self.0[place]).collect())
    }
}

impl Machine {
    /// How long a machine that did not answer is left alone.
    const REST: Duration = Duration::from_secs(10);

    pub fn new(name: String, link: Rate, measurer: Arc<dyn Measurer>) -> Self {
        let free = Semaphore::new(kbps(link) as usize);
        Self { name, link, measurer, free, lost: Mutex::new(None) }
    }

    pub fn is_up(&self) -> bool {
        self.lost.lock().is_none_or(|lost| lost.elapsed() > Self::REST)
    }

    pub fn note_lost(&self) {
        *self.lost.lock() = Some(Instant::now());
    }

    /// What fetches have taken of its link just now.
    pub fn busy(&self) -> Rate {
        Rate((u64::from(kbps(self.link)) - self.free.available_permits() as u64) * 1000)
    }
}

impl<'a> Crew<'a> {
    /// What its machines can pull together.
    pub fn link(&self) -> Rate {
        self.0.iter().map(|machine| machine.link).fold(Rate::ZERO, Rate::saturating_add)
    }

    /// Waits for so much room, or for all that it has, shared among its machines by their links.
    /// Every crew takes machines in the same order, so none can deadlock.
    pub async fn room(&self, wanted: Rate) -> Room<'a> {
        let taken = wanted.min(self.link());
        let mut permits = Vec::new();
        for machine in &self.0 {
            let share = machine.link.part(taken, self.link());
            permits.extend(machine.free.acquire_many(kbps(share)).await);
        }
        let spare = self.0.iter().map(|machine| machine.link - machine.busy());
        Room { ceiling: taken + spare.sum(), _permits: permits }
    }
}

fn kbps(rate: Rate) -> u32 {
    u32::try_from(rate.0 / 1000).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::measurer::{Errand, Leg, Lost};

    struct Absent;

    #[async_trait::async_trait]
    impl Measurer for Absent {
        async fn begin(&self, _: Errand) -> Result<Box<dyn Leg>, Lost> {
            Err(Lost)
        }
    }

    fn fleet(links: &[u64]) -> Fleet {
        let machine = |&mbps| Machine::new(String::new(), Rate::mbps(mbps), Arc::new(Absent));
        Fleet::new(links.iter().map(machine).collect())
    }

    fn shares(fleet: &Fleet, mbps: u64) -> Vec<u64> {
        let crew = fleet.crew(Rate::mbps(mbps));
        let _room = crew.room(Rate::mbps(mbps)).now_or_never().unwrap();
        crew.0.iter().map(|machine| machine.busy().0 / 1_000_000).collect()
    }

    #[test]
    fn one_machine_goes_alone_when_it_can_and_several_share_by_their_links() {
        let fleet = fleet(&[20, 60, 10]);
        assert_eq!(shares(&fleet, 50), [50]);
        assert_eq!(shares(&fleet, 72), [18, 54]);
        assert_eq!(shares(&fleet, 500), [20, 60, 10]);
        fleet.machines()[1].note_lost();
        assert_eq!(shares(&fleet, 50), [20, 10]);
    }

    #[tokio::test]
    async fn a_fetch_waits_until_the_link_has_room_for_it() {
        let fleet = fleet(&[100]);
        let crew = fleet.crew(Rate::mbps(60));
        let wanted = Rate::mbps(60);
        let room = crew.room(wanted).await;
        assert_eq!(room.ceiling, Rate::mbps(100));
        assert!(crew.room(wanted).now_or_never().is_none());
        drop(room);
        assert!(crew.room(wanted).now_or_never().is_some());
    }
}
