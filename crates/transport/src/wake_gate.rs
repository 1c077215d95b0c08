//! Lets a task skip those of its parts that nothing has woken.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::AcqRel, Ordering::Acquire};
use std::task::{Context, Poll, Wake, Waker};

const IDLE: u8 = 0;
const WOKEN: u8 = 1;
const POLLING: u8 = 2;

/// Stands between a task and one part of its work, and gives that part a waker of its own.
#[derive(Default)]
pub struct WakeGate(Option<(Arc<Flag>, Waker)>);

struct Flag {
    state: AtomicU8,
    task: Waker,
}

impl WakeGate {
    /// Calls `poll`, unless it was last pending and has not been woken since.
    ///
    /// A part that wakes itself is polled once more at once, which spares its task a turn.
    pub fn poll<T>(
        &mut self,
        cx: &Context<'_>,
        mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        self.0.take_if(|(flag, _)| !flag.task.will_wake(cx.waker()));
        let (flag, waker) = self.0.get_or_insert_with(|| {
            let flag = Arc::new(Flag { state: WOKEN.into(), task: cx.waker().clone() });
            (flag.clone(), flag.into())
        });
        if flag.state.load(Acquire) == IDLE {
            return Poll::Pending;
        }
        for _ in 0..2 {
            flag.state.swap(POLLING, AcqRel);
            let polled = poll(&mut Context::from_waker(waker));
            if polled.is_ready()
                || flag.state.compare_exchange(POLLING, IDLE, AcqRel, Acquire).is_ok()
            {
                return polled;
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// Has the next [`Self::poll`] reach the part. It does not wake the task.
    pub fn open(&self) {
        if let Some((flag, _)) = &self.0 {
            flag.state.swap(WOKEN, AcqRel);
        }
    }

    /// The part's waker, for calls to it that do not pass the gate.
    pub(crate) fn waker<'a>(&'a self, cx: &'a Context<'_>) -> &'a Waker {
        self.0.as_ref().map_or(cx.waker(), |(_, waker)| waker)
    }
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, AcqRel) == IDLE {
            self.task.wake_by_ref();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Count(AtomicU8);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, AcqRel);
        }
    }

    #[test]
    fn a_part_is_polled_after_every_waking_and_not_otherwise() {
        let task = Arc::new(Count(0.into()));
        let task_waker = Waker::from(task.clone());
        let mut gate = WakeGate::default();
        // Returns the part's waker, how often it was polled, and how often the task has been woken.
        let mut turn = |own_wakings| {
            let mut wakers = Vec::new();
            let _: Poll<()> = gate.poll(&Context::from_waker(&task_waker), |cx| {
                wakers.push(cx.waker().clone());
                if wakers.len() <= own_wakings {
                    cx.waker().wake_by_ref();
                }
                Poll::Pending
            });
            (wakers.first().cloned(), (wakers.len(), task.0.swap(0, AcqRel)))
        };
        let (part, counts) = turn(0);
        assert_eq!(counts, (1, 0));
        assert_eq!(turn(0).1, (0, 0));
        let part = part.unwrap();
        part.wake_by_ref();
        assert_eq!(turn(1).1, (2, 1));
        assert_eq!(turn(0).1, (0, 0));
        part.wake_by_ref();
        assert_eq!(turn(2).1, (2, 2));
        assert_eq!(turn(0).1, (1, 0));
    }
}
