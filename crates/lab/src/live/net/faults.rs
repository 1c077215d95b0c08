//! Who cannot reach whom just now.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::population::Member;

/// The cuts in force, each under the name of whatever made it.
#[derive(Clone, Debug, Default)]
pub struct NetworkFaults(BTreeMap<Cause, Cut>);

/// Why there is a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The event in this place of the scenario.
    Event(usize),
    /// Churn.
    Departure(usize),
}

/// One way for packets to be lost.
#[derive(Clone, Debug)]
pub enum Cut {
    /// Nothing reaches these members or leaves them.
    Offline(HashSet<Member>),
    /// Nothing passes between these members and validators.
    FromValidators(HashSet<Member>),
    /// Nothing passes between sides, except on a user's way to the internet.
    Partition {
        /// Whoever is on no side reaches all.
        sides: HashMap<Member, usize>,
        /// Whether a side still reaches the sides before it.
        one_way: bool,
    },
}

impl NetworkFaults {
    /// Makes a cut, or with `None`, mends it.
    pub fn set(&mut self, cause: Cause, cut: Option<Cut>) {
        match cut {
            Some(cut) => self.0.insert(cause, cut),
            None => self.0.remove(&cause),
        };
    }

    /// Whether a packet gets through. `None` is a destination, or the lab itself.
    pub fn passes(&self, from: Option<Member>, to: Option<Member>) -> bool {
        !self.0.values().any(|cut| cut.stops(from, to))
    }
}

impl Cut {
    fn stops(&self, from: Option<Member>, to: Option<Member>) -> bool {
        use Member::{Relay, User, Validator};
        match (self, from, to) {
            (Self::Offline(gone), ..) => from.iter().chain(&to).any(|owner| gone.contains(owner)),
            (Self::FromValidators(cut), Some(from), Some(to)) => [(from, to), (to, from)]
                .iter()
                .any(|(one, other)| matches!(other, Validator(_)) && cut.contains(one)),
            (Self::Partition { .. }, Some(User(_) | Relay(_)), Some(User(_) | Relay(_))) => false,
            (Self::Partition { sides, one_way }, Some(from), Some(to)) => {
                let pair = sides.get(&from).zip(sides.get(&to));
                pair.is_some_and(|(from, to)| if *one_way { from < to } else { from != to })
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Member::*;

    #[test]
    fn a_partition_spares_the_way_from_users_to_the_internet() {
        let sides = HashMap::from([(User(0), 0), (Validator(0), 0), (Prober(0), 0), (Relay(0), 1)]);
        let mut faults = NetworkFaults::default();
        faults.set(Cause::Event(0), Some(Cut::Partition { sides, one_way: true }));
        let relay = Some(Relay(0));
        assert!(faults.passes(Some(User(0)), relay) && faults.passes(None, relay));
        assert!(
            !faults.passes(Some(Validator(0)), relay) && !faults.passes(Some(Prober(0)), relay)
        );
        assert!(faults.passes(relay, Some(Validator(0))), "it is one way only");
        faults.set(Cause::Event(0), None);
        assert!(faults.passes(Some(Validator(0)), relay));
    }
}
