//! When a seat takes its turns: known to it alone beforehand, and to anyone afterwards.
//!
//! A seat's secrets form a hash chain that runs backwards, each epoch's being the hash of the
//! next's. Its reports give up the previous epoch's secret, which binds it to the coming ones before
//! their beacons exist. A moment hashes the secret with the beacon, so the seat cannot choose it,
//! and a colluder can give away only its own.

use crate::{AddressTag, Digest, Epoch, NetworkId, SecretKey};

byte_string! {
    /// Fixes all of one seat's moments in one epoch.
    TurnSecret, 32
}

document! {
    /// The secret of an epoch that is over.
    #[derive(Copy)]
    pub struct Revealed {
        /// Which epoch.
        pub epoch: Epoch,
        /// Its secret.
        pub secret: TurnSecret,
    }
}

impl TurnSecret {
    /// A new chain starts this often, which bounds the hashing on both sides.
    const CHAIN_EPOCHS: u64 = 1024;

    /// A seat's secret. It follows from the key alone, so a seat that loses its disk keeps its word.
    pub fn of(network: NetworkId, seat: &SecretKey, epoch: Epoch) -> Self {
        let chain = epoch.0 / Self::CHAIN_EPOCHS;
        let last = Self(seat.derive("tollgate/turns/1", &(network, chain)));
        last.back(Self::CHAIN_EPOCHS - 1 - epoch.0 % Self::CHAIN_EPOCHS)
    }

    /// How far into the epoch's span of turns the seat visits this address, in millionths.
    pub fn moment_ppm(self, randomness: Digest, tag: AddressTag) -> u64 {
        let digest = Digest::of("tollgate/moment/1", &(self, randomness, tag));
        u64::from_le_bytes(digest.prefix()) % 1_000_000
    }

    fn back(self, epochs: u64) -> Self {
        (0..epochs).fold(self, |secret, _| Self(Digest::of("tollgate/chain/1", &secret).0))
    }
}

impl Revealed {
    /// The secret of this epoch or an earlier one, if it is on the same chain.
    pub fn secret_of(self, epoch: Epoch) -> Option<TurnSecret> {
        let same_chain =
            self.epoch.0 / TurnSecret::CHAIN_EPOCHS == epoch.0 / TurnSecret::CHAIN_EPOCHS;
        let back = self.epoch.0.checked_sub(epoch.0).filter(|_| same_chain)?;
        Some(self.secret.back(back))
    }

    /// Whether this shows an earlier word to have been false.
    pub fn contradicts(self, earlier: Self) -> bool {
        self.secret_of(earlier.epoch).is_some_and(|secret| secret != earlier.secret)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn revealed(seat: &SecretKey, epoch: u64) -> Revealed {
        let epoch = Epoch(epoch);
        Revealed { epoch, secret: TurnSecret::of(NetworkId([1; 32]), seat, epoch) }
    }

    #[test]
    fn an_honest_seat_never_contradicts_itself_across_gaps_or_chains() {
        let seat = SecretKey::generate();
        for (earlier, later) in [(0, 0), (0, 1), (5, 900), (1023, 1024), (3, u64::MAX)] {
            assert!(!revealed(&seat, later).contradicts(revealed(&seat, earlier)));
        }
    }

    #[test]
    fn a_secret_gives_away_the_past_and_a_swapped_one_is_caught() {
        let (seat, other) = (SecretKey::generate(), SecretKey::generate());
        assert_eq!(revealed(&seat, 9).secret_of(Epoch(4)), Some(revealed(&seat, 4).secret));
        assert_eq!(revealed(&seat, 9).secret_of(Epoch(10)), None);
        assert!(revealed(&other, 9).contradicts(revealed(&seat, 8)));
    }
}
