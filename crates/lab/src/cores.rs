//! Keeping threads, and the processes that they start, to some of the machine's cores.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// Some cores, by the kernel's numbers. They are written as for `taskset`: `0-3,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(pub BTreeSet<usize>);

impl Cores {
    /// Those that this thread may use.
    pub fn allowed() -> anyhow::Result<Self> {
        let allowed = sched_getaffinity(THIS_THREAD)?;
        Ok(Self((0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect()))
    }

    /// What is left when some of these are set aside.
    pub fn without<'a>(&self, taken: impl Iterator<Item = &'a Self>) -> anyhow::Result<Self> {
        let taken = BTreeSet::from_iter(taken.flat_map(|cores| cores.0.iter().copied()));
        ensure!(taken.is_subset(&self.0), "the lab may use only the cores {:?}", self.0);
        ensure!(taken != self.0, "no core would be left for the lab itself");
        Ok(Self(&self.0 - &taken))
    }

    /// Keeps this thread, and those that it starts, to them.
    pub fn enter(&self) -> anyhow::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().try_for_each(|&core| set.set(core))?;
        sched_setaffinity(THIS_THREAD, &set).context("there are too few cores")
    }

    /// A runtime with a thread on each. On a busy machine the kernel may leave two on one core for minutes.
    pub fn runtime(&self) -> std::io::Result<tokio::runtime::Runtime> {
        let turns = parking_lot::Mutex::new(Vec::from_iter(self.0.clone()).into_iter().cycle());
        let pin = move || _ = Self(turns.lock().next().into_iter().collect()).enter();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(self.0.len()).on_thread_start(pin).enable_all().build()
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let mut cores = BTreeSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let range = first.parse::<usize>()?..=last.parse()?;
            ensure!(
                !range.is_empty() && *range.end() < CpuSet::count(),
                "there are no cores {first}-{last}"
            );
            cores.extend(range);
        }
        Ok(Self(cores))
    }
}

/// Does something on these cores, if any are given. A process that it starts stays on them.
pub fn with<T>(cores: Option<&Cores>, act: impl FnOnce() -> T) -> anyhow::Result<T> {
    let before = Cores::allowed()?;
    cores.map(Cores::enter).transpose()?;
    let outcome = act();
    before.enter().map(|()| outcome)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_that_the_lab_lacks_or_needs_cannot_be_set_aside() {
        let cores = |text: &str| text.parse::<Cores>();
        let left = |text| cores("0-3,8").unwrap().without([&cores(text).unwrap()].into_iter()).ok();
        assert_eq!(left("1-3"), cores("0,8").ok());
        assert_eq!([left("3-4"), left("0-3,8")], [None, None]);
        assert!(["", "3-1", "a", "0-99999"].into_iter().all(|text| cores(text).is_err()));
    }
}
