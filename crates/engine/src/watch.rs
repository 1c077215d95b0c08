//! A value that tasks can wait on. Waiters wake in the order they came, so simulations replay.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A shared value, and a way to wait until it is as you want it.
#[derive(Debug, Default)]
pub struct Watch<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watch<T> {
    /// Starts with this value.
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// Looks at the value, under a lock.
    pub fn read<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&self.value.lock())
    }

    /// A copy of the value.
    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.read(T::clone)
    }

    /// Changes the value, and wakes every waiter.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Replaces the value, and wakes every waiter.
    pub fn set(&self, value: T) {
        self.update(|old| *old = value);
    }

    /// Waits until `look` finds something. It may miss values that were replaced in between.
    pub async fn find<R>(&self, mut look: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = self.read(&mut look) {
                return found;
            }
            changed.await;
        }
    }

    /// Waits until the condition holds.
    pub async fn until(&self, mut holds: impl FnMut(&T) -> bool) {
        self.find(|value| holds(value).then_some(())).await;
    }
}
