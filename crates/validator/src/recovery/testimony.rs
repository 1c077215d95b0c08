//! Which witnesses know how far the log has come, and whether they are enough to show where it ends.
//!
//! A running validator and an export both judge by this.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{Testimony, WitnessId, Witnesses};

/// What a witness says of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Memory {
    /// It is empty, and the witness may have cosigned anything.
    Lost,
    /// It has cosigned nothing above this height.
    UpTo(u64),
}

/// The members of one list that have testified, by whether their word counts.
pub struct Tally<'a> {
    list: &'a Witnesses,
    /// With the height of each one's head.
    pub knowing: BTreeMap<WitnessId, u64>,
    /// Their disks are empty, or can be shown to be old.
    pub forgetful: BTreeSet<WitnessId>,
}

impl Memory {
    pub fn of(testimony: &Testimony) -> Self {
        match testimony.cosignature {
            Some(_) => Self::UpTo(testimony.remembered.height()),
            None => Self::Lost,
        }
    }
}

impl<'a> Tally<'a> {
    /// A quorum of this list is known to have cosigned the block `cosigned`, which may be 0.
    ///
    /// Only the rest can have stayed behind that block. If more say so, some have old disks, and it cannot be told which.
    pub fn new(list: &'a Witnesses, said: &BTreeMap<WitnessId, Memory>, cosigned: u64) -> Self {
        let said = || list.iter().filter_map(|witness| Some((witness, *said.get(&witness)?)));
        let behind = said().filter(|(_, it)| matches!(*it, Memory::UpTo(at) if at < cosigned));
        let has_old_disks = behind.count() > list.max_faults();
        let mut tally = Self { list, knowing: BTreeMap::new(), forgetful: BTreeSet::new() };
        for (witness, memory) in said() {
            match memory {
                Memory::UpTo(height) if height >= cosigned || !has_old_disks => {
                    tally.knowing.insert(witness, height);
                }
                _ => {
                    tally.forgetful.insert(witness);
                }
            }
        }
        tally
    }

    /// Whether every confirmed block was cosigned by one of so many of the knowing witnesses.
    ///
    /// A quorum shares an honest witness with any other. Fewer prove nothing, even if all the rest are empty: the bound on
    /// faults is then exceeded already, and one old disk beside witnesses that lagged would pass for the end of the log.
    pub fn suffices(&self, count: usize) -> bool {
        count >= self.list.quorum().max(1)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::SecretKey;

    use super::Memory::{Lost, UpTo};
    use super::*;

    /// Whether the first witnesses of a list show where a log ends that was cosigned up to block 10.
    fn is_enough(size: u8, said: &[Memory]) -> bool {
        let ids = (0..size).map(|number| SecretKey::from_seed([number; 32]).id());
        let list = Witnesses::try_from(Vec::from_iter(ids)).unwrap();
        let tally = Tally::new(&list, &list.iter().zip(said.iter().copied()).collect(), 10);
        tally.suffices(tally.knowing.len())
    }

    #[test]
    fn only_a_quorum_that_knows_is_enough_even_if_all_the_rest_say_that_they_are_empty() {
        assert!(is_enough(4, &[UpTo(12); 3]));
        assert!(!is_enough(4, &[UpTo(12), UpTo(12), Lost]));
        assert!(is_enough(4, &[UpTo(12), UpTo(12), UpTo(12), Lost]));
        assert!(!is_enough(4, &[UpTo(12), UpTo(12), Lost, Lost]));
        assert!(!is_enough(4, &[UpTo(12), Lost, Lost, Lost]));
        assert!(!is_enough(1, &[Lost]));
        assert!(is_enough(7, &[[UpTo(12); 5].as_slice(), &[Lost; 2]].concat()));
        assert!(!is_enough(7, &[[UpTo(12); 4].as_slice(), &[Lost; 3]].concat()));
    }

    #[test]
    fn more_witnesses_than_could_have_lagged_have_old_disks_and_do_not_count() {
        assert!(is_enough(4, &[UpTo(12), UpTo(10), UpTo(3)]));
        assert!(!is_enough(4, &[UpTo(12), UpTo(0), UpTo(3)]));
        assert!(!is_enough(4, &[UpTo(12), UpTo(12), UpTo(0), UpTo(3)]));
    }
}
