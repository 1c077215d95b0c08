//! The few sizes that channels come in. An odd deposit would follow its owner from relay to relay.

use tollgate_protocol::{Amount, ByteCount};

/// What a channel costs: a mebibyte times a power of four, up to 4 GiB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChannelSize(u8);

impl ChannelSize {
    /// One mebibyte. It buys a channel only where the opening fee is much less.
    pub const SMALLEST: Self = Self(0);
    /// 64 MiB: the first channel to a relay, for anyone who can afford it, and so the commonest.
    pub const FIRST: Self = Self(3);
    /// Sixteen of the largest notes.
    pub const LARGEST: Self = Self(6);

    /// Every size, smallest first.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> {
        (Self::SMALLEST.0..=Self::LARGEST.0).map(Self)
    }

    /// The smallest that costs this many bytes, or else the largest.
    pub fn covering(bytes: ByteCount) -> Self {
        Self::all().find(|size| size.value() >= bytes.price()).unwrap_or(Self::LARGEST)
    }

    /// The largest that costs no more than this.
    pub fn within(budget: Amount) -> Option<Self> {
        Self::all().rfind(|size| size.value() <= budget)
    }

    /// What it costs. The deposit is this less the network's opening fee.
    pub const fn value(self) -> Amount {
        Amount((1 << 20) << (2 * self.0))
    }

    /// The next size up, if there is one.
    pub fn grown(self) -> Self {
        Self(self.0 + 1).min(Self::LARGEST)
    }
}
