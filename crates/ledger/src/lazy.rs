//! Values that a block defines, and any thread may work out later.
//!
//! Each is a pure function of what its block knew. Whoever reads it first does the work, or waits for a thread that
//! has begun, and a snapshot holds the result. So when the work is done changes no outcome and no byte of state.

use std::fmt;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};

type Recipe<T> = Box<dyn FnOnce() -> Arc<T> + Send>;

/// A value that is worked out when it is first read. Clones share it.
pub struct Lazy<T>(Arc<LazyLock<Arc<T>, Recipe<T>>>);

impl<T: Send + Sync + 'static> Lazy<T> {
    pub(crate) fn new(work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(|| Arc::new(work())))))
    }

    /// Works it out now, unless that is done.
    pub fn force(&self) {
        LazyLock::force(&self.0);
    }
}

impl<T: Clone + Send + Sync + 'static> Lazy<T> {
    /// Puts off a change. The last one is made now, if it still waits, so that they cannot pile up.
    pub(crate) fn change(&mut self, change: impl FnOnce(&mut T) + Send + 'static) {
        let mut value = Arc::clone(LazyLock::force(&self.0));
        self.0 = Arc::new(LazyLock::new(Box::new(move || {
            change(Arc::make_mut(&mut value));
            value
        })));
    }
}

impl<T: Send + Sync + 'static> From<T> for Lazy<T> {
    fn from(value: T) -> Self {
        Self::new(|| value)
    }
}

impl<T: Default + Send + Sync + 'static> Default for Lazy<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T> Clone for Lazy<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Lazy<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: fmt::Debug> fmt::Debug for Lazy<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        T::fmt(self, f)
    }
}

impl<T: BorshSerialize> BorshSerialize for Lazy<T> {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        T::serialize(self, to)
    }
}

impl<T: BorshDeserialize + Send + Sync + 'static> BorshDeserialize for Lazy<T> {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        T::deserialize_reader(from).map(Self::from)
    }
}
