//! How likely a contact is to work still, for a user who comes back after days away.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Timestamp;

const HOUR_MS: u64 = 3_600_000;
/// How long a contact that has just been learnt lasts, on average, if 5% change each hour.
const MEAN_LIFE_MS: u64 = 20 * HOUR_MS;
/// The absence that a client prepares for.
pub(crate) const ABSENCE_MS: u64 = 48 * HOUR_MS;

/// When a relay is known to have had its present contact, by this client's own record.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sightings {
    pub first: Timestamp,
    pub last: Timestamp,
}

impl Sightings {
    /// The chance that the contact works at `then`. One that has lasted is expected to last as much
    /// longer, as is usual for peers' uptimes (Maymounkov and Mazières, "Kademlia", 2002).
    pub fn survival(self, then: Timestamp) -> f64 {
        let mean_life = MEAN_LIFE_MS + self.last.ms_since(self.first);
        (-(then.ms_since(self.last) as f64) / mean_life as f64).exp()
    }
}
