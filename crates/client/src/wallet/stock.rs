//! Which notes to spend, and which to withdraw. Pure arithmetic over denominations.

use std::collections::BTreeMap;

use tollgate_protocol::{Amount, Denomination, Spend};

use super::book::Slot;
use crate::ChannelSize;

/// The most notes in one withdrawal.
pub(super) const MAX_NOTES: usize = 64;

/// Notes that add up to exactly this size, oldest first within a denomination.
///
/// Small change is spent where it can stand in for a larger note. Otherwise every channel that is
/// given back would leave a handful of notes that nothing ever uses.
pub(super) fn pick(held: &[(Slot, Denomination)], size: ChannelSize) -> Option<Vec<Slot>> {
    let mut spare = held.to_vec();
    spare.sort_by_key(|&(slot, denomination)| (std::cmp::Reverse(denomination), slot));
    let mut chosen = take(&mut spare, size.value(), Spend::MAX_NOTES)?;
    while let Some(&(_, smallest)) = chosen.last() {
        spare.retain(|(_, denomination)| *denomination < smallest);
        let room = Spend::MAX_NOTES + 1 - chosen.len();
        let Some(change) = take(&mut spare, smallest.value(), room) else { break };
        chosen.pop();
        chosen.extend(change);
    }
    Some(chosen.into_iter().map(|(slot, _)| slot).collect())
}

/// The notes to withdraw so that the stock covers what is expected, as far as `budget` goes.
///
/// A denomination is restocked once half of it is gone, and by a power of two, so that the sum
/// withdrawn says nothing about the channels opened before or after.
pub(super) fn restock(
    held: &[(Slot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    mut budget: Amount,
) -> Vec<Denomination> {
    let (mut order, mut change) = (Vec::new(), 0);
    for denomination in Denomination::all() {
        let value = denomination.value().0;
        let each = |size: &ChannelSize| size.notes().filter(|it| *it == denomination).count();
        let wanted: u64 = expected.iter().map(|(size, count)| (each(size) * count) as u64).sum();
        change += value * held.iter().filter(|(_, it)| *it == denomination).count() as u64;
        let stocked = (change / value).min(wanted);
        change -= stocked * value;
        if stocked < wanted && 2 * stocked <= wanted {
            let count = (wanted - stocked).next_power_of_two().min(budget.0 / value);
            let count = count.min((MAX_NOTES - order.len()) as u64);
            budget -= Amount(count * value);
            order.extend((0..count).map(|_| denomination));
        }
    }
    order
}

/// The notes to withdraw when one size is needed now: those for it, then the usual stock. If the
/// budget cannot buy it whole, this is all of the budget, to be put with the change in hand.
pub(super) fn cover(
    held: &[(Slot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    size: ChannelSize,
    budget: Amount,
) -> Vec<Denomination> {
    let Some(rest) = budget.checked_sub(size.value()) else {
        return Denomination::split(budget).collect();
    };
    size.notes().chain(restock(held, expected, rest)).take(MAX_NOTES).collect()
}

/// Takes notes worth `amount` from a list that has the largest first. With powers of four, greed
/// finds the fewest.
fn take(
    notes: &mut Vec<(Slot, Denomination)>,
    mut amount: Amount,
    most: usize,
) -> Option<Vec<(Slot, Denomination)>> {
    let mut fits = |value| amount.checked_sub(value).map(|left| amount = left).is_some();
    let taken: Vec<_> = notes.extract_if(.., |(_, it)| fits(it.value())).take(most).collect();
    (amount == Amount::ZERO).then_some(taken)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tollgate_protocol::Generation;

    use super::*;

    fn hand(sizes: impl IntoIterator<Item = Denomination>) -> Vec<(Slot, Denomination)> {
        (0..).map(|index| Slot { generation: Generation(0), index }).zip(sizes).collect()
    }

    fn worth(held: &[(Slot, Denomination)], slots: &[Slot]) -> Amount {
        held.iter().filter(|(slot, _)| slots.contains(slot)).map(|(_, it)| it.value()).sum()
    }

    #[test]
    fn change_does_not_pile_up_over_a_thousand_channels() {
        let (mut held, mut next) = (Vec::new(), 0..);
        let mut add = |held: &mut Vec<_>, sizes: Vec<Denomination>| {
            let slots = next.by_ref().map(|index| Slot { generation: Generation(0), index });
            held.extend(slots.zip(sizes));
        };
        for turn in 0..1000 {
            add(&mut held, ChannelSize::FIRST.notes().collect());
            let spent = pick(&held, ChannelSize::FIRST).unwrap();
            held.retain(|(slot, _)| !spent.contains(slot));
            add(&mut held, Denomination::split(Amount(turn * 7_654_321 % (63 << 20))).collect());
            let small = held.iter().filter(|(_, it)| it.value() < ChannelSize::FIRST.value());
            assert!(small.count() < 60, "after {turn} channels");
        }
    }

    #[test]
    fn stock_is_bought_in_round_numbers_once_half_is_gone() {
        let (size, rich) = (ChannelSize::FIRST, Amount(1 << 40));
        let order = |count| {
            let held = hand((0..count).flat_map(|_| size.notes()));
            restock(&held, &[(size, 6)].into(), rich).len()
        };
        assert_eq!([0, 1, 3, 4, 6].map(order), [8, 8, 4, 0, 0]);
    }

    proptest! {
        #[test]
        fn a_pick_is_exact_and_an_order_is_within_its_budget(
            sizes in prop::collection::vec(0..Denomination::COUNT, 0..80),
            size in 0..7usize,
            budget in 0..1u64 << 34,
        ) {
            let held = hand(sizes.into_iter().filter_map(|it| Denomination::all().nth(it)));
            let size = ChannelSize::all().nth(size).unwrap();
            if let Some(slots) = pick(&held, size) {
                prop_assert!(slots.len() <= Spend::MAX_NOTES);
                prop_assert_eq!(worth(&held, &slots), size.value());
            }
            let order = cover(&held, &[(ChannelSize::FIRST, 100)].into(), size, Amount(budget));
            prop_assert!(order.len() <= MAX_NOTES);
            prop_assert!(order.iter().map(|it| it.value().0).sum::<u64>() <= budget);
            prop_assert_eq!(pick(&hand(order), size).is_some(), budget >= size.value().0);
        }
    }
}
