#!/usr/bin/env python3
"""Notes issued for each 64 MiB channel, by how a wallet takes its change. See fewer-notes.md.

Amounts are in units of 64 KiB, and `purse[d]` counts notes of 4**d units. "Bits" is the entropy of what the
log shows of the purse, beyond the change, which is public anyway: an upper bound on what a channel gives away.
"""
import collections
import math
import random

DIGITS = 5
WHOLE = 4**DIGITS
FEE = 16
MOST_IN_A_SPEND = 32


def split(amount):
    return [amount // 4**d % 4 for d in range(DIGITS)]


def split_and_spend(purse, change):
    """The old way: take every digit as notes, and open a channel with small notes whenever they add up."""
    taken = split(change)
    for d in range(DIGITS):
        purse[d] += taken[d]
    spent = [0] * DIGITS + [1]
    while True:
        smallest = next(d for d, count in enumerate(spent) if count)
        rest = 4**smallest
        swap = [0] * (DIGITS + 1)
        for d in reversed(range(smallest)):
            swap[d] = min(purse[d], rest // 4**d)
            rest -= swap[d] * 4**d
        if rest or sum(spent) + sum(swap) > MOST_IN_A_SPEND + 1:
            return sum(taken) + spent[DIGITS], (None, tuple(spent))
        spent[smallest] -= 1
        for d in range(smallest):
            spent[d] += swap[d]
            purse[d] -= swap[d]


def round_up(least):
    """Pays a digit up to the next note if the purse has `least[digit]` notes of that size."""

    def take(purse, change):
        amount = change
        paid = []
        for d in range(DIGITS):
            digit = amount // 4**d % 4
            count = 4 - digit if digit and purse[d] >= least[digit] else 0
            purse[d] -= count
            amount += count * 4**d
            paid.append(count)
        for d, count in enumerate(split(amount)):
            purse[d] += count
        return sum(split(amount)) + 1, (change, tuple(paid))

    return take


def conditional_entropy(seen):
    given = collections.Counter()
    for (public, _), count in seen.items():
        given[public] += count
    return sum(n * math.log2(given[public] / n) for (public, _), n in seen.items()) / seen.total()


USERS = {
    "light (1.2 MiB)": lambda: min(WHOLE - FEE, int(random.expovariate(1 / 19))),
    "any amount": lambda: random.randrange(WHOLE - FEE),
}
RULES = {
    "split and spend": split_and_spend,
    "pay whenever possible": round_up({1: 3, 2: 2, 3: 1}),
    "pay a 1 only from 6": round_up({1: 6, 2: 2, 3: 1}),
    "and a 2 only from 4": round_up({1: 7, 2: 4, 3: 1}),
    "and from 8 and 12": round_up({1: 12, 2: 8, 3: 1}),
}
CHANNELS = 400_000

random.seed(1)
for user, used in USERS.items():
    for name, rule in RULES.items():
        purse = [0] * DIGITS
        notes = 0
        held = 0
        seen = collections.Counter()
        for _ in range(CHANNELS):
            issued, shown = rule(purse, WHOLE - FEE - used())
            notes += issued
            held += sum(count * 4**d for d, count in enumerate(purse))
            seen[shown] += 1
        bits = conditional_entropy(seen)
        print(f"{user:16} {name:22} {notes / CHANNELS:5.2f} notes {bits:5.2f} bits {held / CHANNELS / 16:5.0f} MiB held")
