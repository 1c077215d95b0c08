//! Which notes to spend, and which to withdraw. Pure arithmetic over denominations.

use std::collections::BTreeMap;

use tollgate_protocol::{Amount, Denomination, Note, Spend};

use crate::record::{KeySlot, MAX_NOTES, Parity};
use crate::size::ChannelSize;

/// The fewest notes that add up to exactly this size, oldest first within a denomination. With powers
/// of four, greed finds them.
pub(crate) fn pick(held: &[(KeySlot, Denomination)], size: ChannelSize) -> Option<Vec<KeySlot>> {
    let mut notes = held.to_vec();
    notes.sort_by_key(|&(slot, denomination)| (std::cmp::Reverse(denomination), slot));
    let mut missing = size.value();
    let mut chosen = Vec::new();
    for (slot, denomination) in notes {
        if denomination.value() <= missing && chosen.len() < Spend::MAX_NOTES {
            missing -= denomination.value();
            chosen.push(slot);
        }
    }
    (missing == Amount::ZERO).then_some(chosen)
}

/// Puts a note of this parity first among those `chosen`, if one that is as large as the first is held.
pub(crate) fn lead_with(
    parity: Parity,
    held: &[(KeySlot, Denomination)],
    mut chosen: Vec<KeySlot>,
) -> Option<Vec<KeySlot>> {
    let &(_, largest) = held.iter().find(|(slot, _)| *slot == chosen[0])?;
    let &(lead, _) =
        held.iter().find(|(slot, note)| *note == largest && slot.parity() == parity)?;
    match chosen.iter().position(|&slot| slot == lead) {
        Some(place) => chosen.swap(0, place),
        None => chosen[0] = lead,
    }
    Some(chosen)
}

/// The notes to withdraw so that the stock covers what is expected, as far as `budget` goes.
///
/// A denomination is restocked once half of it is gone, and by a power of two, so that the sum
/// withdrawn says nothing about the channels opened before or after.
pub(crate) fn restock(
    held: &[(KeySlot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    mut budget: Amount,
) -> Vec<Denomination> {
    let mut order = Vec::new();
    for Level { denomination, stocked, wanted } in levels(held, expected) {
        if stocked < wanted && 2 * stocked <= wanted {
            let value = denomination.value().0;
            let count = (wanted - stocked).next_power_of_two().min(budget.0 / value);
            let count = count.min((MAX_NOTES - order.len()) as u64);
            budget -= Amount(count * value);
            order.extend((0..count).map(|_| denomination));
        }
    }
    order
}

/// The notes to withdraw after a gift: the part of the stock that a newcomer needs to connect, which a
/// busy mint signs first. That is one of each size in turn, the largest first. The rest follows later.
pub(crate) fn starter(
    held: &[(KeySlot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    budget: Amount,
) -> Vec<Denomination> {
    let stock = restock(held, expected, budget);
    let sizes = stock.chunk_by(PartialEq::eq).rev();
    let in_turn = (0..Note::URGENT_COUNT)
        .flat_map(|turn| sizes.clone().filter_map(move |notes| notes.get(turn)));
    in_turn.take(Note::URGENT_COUNT).copied().collect()
}

/// The notes to turn a one-time account's balance into: those for a size that is `needed` now, then
/// what the stock lacks, and then the fewest that make up the rest.
pub(crate) fn refill(
    held: &[(KeySlot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    needed: Option<ChannelSize>,
    balance: Amount,
) -> Vec<Denomination> {
    let mut order: Vec<_> = lacking(held, expected, needed, balance).collect();
    order.extend(Denomination::split(balance - order.iter().map(|note| note.value()).sum()));
    order.truncate(MAX_NOTES);
    order
}

/// The notes for a size that is `needed` now, and then those that the stock lacks, as far as `budget` goes.
fn lacking(
    held: &[(KeySlot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    needed: Option<ChannelSize>,
    mut budget: Amount,
) -> impl Iterator<Item = Denomination> {
    let needed = needed.filter(|size| size.value() <= budget);
    let missing = levels(held, expected).into_iter().flat_map(|level| {
        std::iter::repeat_n(level.denomination, (level.wanted - level.stocked) as usize)
    });
    let wanted = needed.into_iter().flat_map(ChannelSize::notes).chain(missing);
    wanted.filter(move |note| budget.checked_sub(note.value()).map(|left| budget = left).is_some())
}

/// The small notes to pay into a closed channel's account, so that its change comes out as fewer.
///
/// A shopper does the same: for 61 MiB of change, which is seven notes, she hands over 3 and takes one of 64.
/// Each base-4 digit is rounded up, from the lowest, if there are enough spare notes of its size.
pub(crate) fn round_up(
    held: &[(KeySlot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    change: Amount,
) -> Vec<KeySlot> {
    /// For each digit, the spare notes that it takes to round it up. A 1 costs three notes and saves one, so
    /// it waits for a surplus. The slack also makes the choice depend more on the digit, which is public,
    /// and less on what the wallet holds.
    const LEAST_SPARE: [usize; 4] = [usize::MAX, 7, 4, 1];
    let mut rest = change - lacking(held, expected, None, change).map(Denomination::value).sum();
    let mut paid = Vec::new();
    for Level { denomination, wanted, .. } in levels(held, expected) {
        let value = denomination.value();
        let digit = (rest.0 / value.0 % 4) as usize;
        let alike = held.iter().filter(|(_, note)| *note == denomination);
        let spare = alike.clone().count().saturating_sub(wanted as usize);
        if value < ChannelSize::FIRST.value() && spare >= LEAST_SPARE[digit] {
            for (slot, _) in alike.take(4 - digit) {
                paid.push(*slot);
                rest += value;
            }
        }
    }
    paid
}

/// The notes to pay back into the account, where credit can be sent and never expires.
///
/// They bring what is held down to twice the stock, which [`restock`] never exceeds. The largest go
/// first, so that the sum is a round one, and of one size the oldest, as in every spend.
pub(crate) fn surplus(
    held: &[(KeySlot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
) -> Vec<KeySlot> {
    let stock: u64 = expected.iter().map(|(size, count)| size.value().0 * *count as u64).sum();
    let mut worth: u64 = held.iter().map(|(_, denomination)| denomination.value().0).sum();
    let levels_before = levels(held, expected);
    let mut kept = held.to_vec();
    kept.sort_by_key(|&(slot, denomination)| (denomination, std::cmp::Reverse(slot)));
    let mut spare = Vec::new();
    for place in (0..kept.len()).rev() {
        if stock == 0 || worth <= 2 * stock || spare.len() == Spend::MAX_NOTES {
            break;
        }
        let (slot, denomination) = kept.remove(place);
        if levels(&kept, expected) == levels_before {
            worth -= denomination.value().0;
            spare.push(slot);
        } else {
            kept.insert(place, (slot, denomination));
        }
    }
    spare
}

/// How well one denomination is stocked.
#[derive(PartialEq)]
struct Level {
    denomination: Denomination,
    /// At most `wanted`. Smaller notes that are left over count towards it.
    stocked: u64,
    wanted: u64,
}

fn levels(held: &[(KeySlot, Denomination)], expected: &BTreeMap<ChannelSize, usize>) -> Vec<Level> {
    let mut levels = Vec::new();
    let mut left_over = 0;
    for denomination in Denomination::all() {
        let value = denomination.value().0;
        let each = |size: &ChannelSize| size.notes().filter(|note| *note == denomination).count();
        let wanted = expected.iter().map(|(size, count)| (each(size) * count) as u64).sum();
        left_over += value * held.iter().filter(|(_, note)| *note == denomination).count() as u64;
        let stocked = (left_over / value).min(wanted);
        left_over -= stocked * value;
        levels.push(Level { denomination, stocked, wanted });
    }
    levels
}

/// The notes to withdraw when one size is needed now: those for it, then the usual stock. If the
/// budget cannot buy it whole, this is all of the budget, to be put with the change in hand.
pub(crate) fn cover(
    held: &[(KeySlot, Denomination)],
    expected: &BTreeMap<ChannelSize, usize>,
    size: ChannelSize,
    budget: Amount,
) -> Vec<Denomination> {
    let Some(rest) = budget.checked_sub(size.value()) else {
        return Denomination::split(budget).collect();
    };
    size.notes().chain(restock(held, expected, rest)).take(MAX_NOTES).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tollgate_protocol::Generation;

    use super::*;
    use crate::record::KeyChain;

    const FIRST_SLOT: KeySlot =
        KeySlot { generation: Generation(0), chain: KeyChain::Account, index: 0 };

    fn hand(sizes: impl IntoIterator<Item = Denomination>) -> Vec<(KeySlot, Denomination)> {
        FIRST_SLOT.onwards().zip(sizes).collect()
    }

    fn worth(held: &[(KeySlot, Denomination)], slots: &[KeySlot]) -> Amount {
        held.iter().filter(|(slot, _)| slots.contains(slot)).map(|(_, note)| note.value()).sum()
    }

    #[test]
    fn change_does_not_pile_up_over_a_thousand_channels() {
        let mut held = Vec::new();
        let mut next = 0..;
        let mut add = |held: &mut Vec<_>, sizes: Vec<Denomination>| {
            let slots = next.by_ref().map(|index| KeySlot { index, ..FIRST_SLOT });
            held.extend(slots.zip(sizes));
        };
        for opened in 0..1000 {
            add(&mut held, ChannelSize::FIRST.notes().collect());
            let spent = pick(&held, ChannelSize::FIRST).unwrap();
            held.retain(|(slot, _)| !spent.contains(slot));
            let change = Amount(opened * 7_654_321 % (63 << 20));
            let paid = round_up(&held, &BTreeMap::new(), change);
            let change = change + worth(&held, &paid);
            held.retain(|(slot, _)| !paid.contains(slot));
            add(&mut held, Denomination::split(change).collect());
            let small = held.iter().filter(|(_, note)| note.value() < ChannelSize::FIRST.value());
            assert!(small.count() < 60, "after {opened} channels");
        }
    }

    #[test]
    fn stock_is_bought_in_round_numbers_once_half_is_gone() {
        let size = ChannelSize::FIRST;
        let rich = Amount(1 << 40);
        let order = |count| {
            let held = hand((0..count).flat_map(|_| size.notes()));
            restock(&held, &[(size, 6)].into(), rich).len()
        };
        assert_eq!([0, 1, 3, 4, 6].map(order), [8, 8, 4, 0, 0]);
    }

    #[test]
    fn a_newcomer_starts_with_notes_for_two_channels_and_a_pass() {
        let [channel, pass] = [ChannelSize::FIRST, ChannelSize::SMALLEST];
        let notes = starter(&[], &[(channel, 4), (pass, 2)].into(), Amount(1 << 30));
        assert_eq!(
            notes,
            Vec::from_iter([channel, pass, channel].into_iter().flat_map(ChannelSize::notes))
        );
    }

    proptest! {
        #[test]
        fn a_surplus_is_never_withdrawn_again_and_restocking_never_makes_one(
            sizes in prop::collection::vec(0..Denomination::COUNT, 0..80),
            size in 0..7usize,
            count in 1..50usize,
        ) {
            let expected = [(ChannelSize::all().nth(size).unwrap(), count)].into();
            let order = |held: &[_]| restock(held, &expected, Amount(1 << 50));
            let mut held = hand(sizes.into_iter().filter_map(|size| Denomination::all().nth(size)));
            let before = order(&held);
            let spare = surplus(&held, &expected);
            held.retain(|(slot, _)| !spare.contains(slot));
            prop_assert_eq!(order(&held), before);
            prop_assert!(surplus(&hand(order(&[])), &expected).is_empty());
        }

        #[test]
        fn a_pick_is_exact_and_an_order_is_within_its_budget(
            sizes in prop::collection::vec(0..Denomination::COUNT, 0..80),
            size in 0..7usize,
            budget in 0..1u64 << 34,
        ) {
            let held = hand(sizes.into_iter().filter_map(|size| Denomination::all().nth(size)));
            let size = ChannelSize::all().nth(size).unwrap();
            if let Some(slots) = pick(&held, size) {
                prop_assert!(slots.len() <= Spend::MAX_NOTES);
                prop_assert_eq!(worth(&held, &slots), size.value());
            }
            let order = cover(&held, &[(ChannelSize::FIRST, 100)].into(), size, Amount(budget));
            prop_assert!(order.len() <= MAX_NOTES);
            prop_assert!(order.iter().map(|note| note.value().0).sum::<u64>() <= budget);
            prop_assert_eq!(pick(&hand(order), size).is_some(), budget >= size.value().0);
        }
    }
}
