//! The challenges that this validator has set, and the proofs of work that it has taken for them.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_protocol::{Challenge, Digest, ProofOfWork, ValidatorId};

/// A seed is handed out for this long, and accepted for at least as long again. That is a slow
/// telephone's time for the largest withdrawal.
const SEED_LIFE: Duration = Duration::from_secs(60);
/// A seed is retired early after this many proofs: five seconds of all that the port can take in.
const PROOFS_PER_SEED: usize = 1 << 18;

pub struct Challenges {
    me: ValidatorId,
    secret: [u8; 32],
    /// The seed that is handed out, and the one before it.
    seeds: Mutex<[Option<Seed>; 2]>,
    /// Set only by a load test: the proofs that need not solve their challenge.
    pub is_excused: OnceLock<fn(&ProofOfWork) -> bool>,
}

struct Seed {
    value: u128,
    made: Duration,
    /// The difficulty and nonce of each proof taken.
    taken: BTreeSet<(u64, u64)>,
}

impl Challenges {
    /// The secret must be new at each start, since the proofs taken before it are forgotten.
    pub fn new(me: ValidatorId, secret: [u8; 32]) -> Self {
        Self { me, secret, seeds: Mutex::default(), is_excused: OnceLock::new() }
    }

    pub fn issue(&self, hashes: u64, now: Duration) -> Challenge {
        let [newest, older] = &mut *self.seeds.lock();
        let is_due =
            |seed: &mut Seed| now > seed.made + SEED_LIFE || seed.taken.len() >= PROOFS_PER_SEED;
        if let Some(retired) = newest.take_if(is_due) {
            *older = Some(retired);
        }
        let seed = newest.get_or_insert_with(|| {
            let previous = older.as_ref().map(|seed| seed.value);
            let mut digest = Digest::of("tollgate/challenge/1", &(self.secret, previous));
            digest.0[..4].copy_from_slice(&self.me.0[..4]);
            Seed { value: u128::from_le_bytes(digest.prefix()), made: now, taken: BTreeSet::new() }
        });
        Challenge { seed: seed.value, hashes }
    }

    /// Takes a proof, if it is worth so many hashes, and is fresh and unused.
    pub fn redeem(&self, proof: ProofOfWork, hashes: u64, now: Duration) -> bool {
        let ProofOfWork { challenge, nonce } = proof;
        let is_excused = || self.is_excused.get().is_some_and(|is_excused| is_excused(&proof));
        if challenge.hashes < hashes || !(proof.is_valid() || is_excused()) {
            return false;
        }
        self.seeds.lock().iter_mut().flatten().any(|seed| {
            seed.value == challenge.seed
                && now <= seed.made + 2 * SEED_LIFE
                && seed.taken.len() < 2 * PROOFS_PER_SEED
                && seed.taken.insert((challenge.hashes, nonce))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_is_taken_once_for_its_own_price_by_its_own_validator_while_it_is_fresh() {
        let [ours, theirs] = [[1; 32], [2; 32]].map(|it| Challenges::new(ValidatorId(it), it));
        let [start, later, too_late] = [0, 100, 130].map(Duration::from_secs);
        let mut nonces = 0..;
        let mut solve = || ours.issue(100, start).search(&mut nonces).unwrap();
        let [first, second, third] = [solve(), solve(), solve()];
        assert_eq!(theirs.issue(100, start).setter(), [2; 4]);
        assert!(!ours.redeem(first, 101, start) && !theirs.redeem(first, 100, start));
        assert!(ours.redeem(first, 100, start) && !ours.redeem(first, 100, start));
        assert_ne!(ours.issue(100, later).seed, first.challenge.seed);
        assert!(ours.redeem(second, 100, later) && !ours.redeem(first, 100, later));
        assert!(!ours.redeem(third, 100, too_late));
    }
}
