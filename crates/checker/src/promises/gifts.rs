//! A batch of gifts only moves forward: its terms stay, a gift that was taken stays so, and nothing changes once
//! the rest have gone back to their giver. Any other reading means that a gift was paid for, or paid out, twice.

use super::Violations;
use crate::Breach;
use crate::history::History;

pub(super) fn check(history: &History, violations: &mut Violations) {
    for (id, heights) in &history.gift_batches {
        for (before, (height, after)) in heights.values().zip(heights.iter().skip(1)) {
            let Some(before) = before else { continue };
            let follows = after.as_ref().is_some_and(|after| {
                let mut taken = (0..before.count as usize).filter(|&place| before.is_taken(place));
                (before.terms, before.opened, before.count)
                    == (after.terms, after.opened, after.count)
                    && taken.all(|place| after.is_taken(place))
                    && (before.closed.is_none() || before == after)
            });
            if !follows {
                let detail =
                    format_args!("the batch of gifts {id:.12} went back at height {height}");
                violations.add(Breach::Unconserved, detail);
            }
        }
    }
}
