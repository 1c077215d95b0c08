#!/usr/bin/env python3
"""The model behind journal/partial-census.md: censuses in which only some relays send at once.

The beacon deals all relays into waves, each as large as probers can take in. A ring shows one link in
several IP prefixes, and picks the claim that serves it best. All rates are in units of that link.
"""
import random
from collections.abc import Callable
from math import exp
from statistics import NormalDist, fmean

# What a ring with a tenth of the stake shows of a link in one wave (docs/threat-model.md).
GAIN = 1.44
CENSUSES_A_DAY = 9
DAYS = 200
KNEE_MBPS = 150.0
HONEST_MBPS = [
    min(1000.0, max(20.0, 70 * exp(0.9 * NormalDist().inv_cdf((n + 0.5) / 1000))))
    for n in range(1000)
]

# For each census of a day and each identity: how many identities that the ring prefers are in its wave.
Day = list[list[int]]
Rule = Callable[[Day, float], list[float]]


def draw_day(rng: random.Random, identities: int, waves: int) -> Day:
    day = []
    for _ in range(CENSUSES_A_DAY):
        filled = [0] * waves
        ahead = []
        for _ in range(identities):
            wave = rng.randrange(waves)
            ahead.append(filled[wave])
            filled[wave] += 1
        day.append(ahead)
    return day


def shown(ahead: int, claim: float) -> float:
    return max(0.0, min(claim, GAIN - ahead * claim))


def newest(day: Day, claim: float) -> list[float]:
    """Each identity is dealt by its last wave."""
    return [shown(ahead, claim) for ahead in day[-1]]


def worst_of_a_day(day: Day, claim: float) -> list[float]:
    """Each is dealt by the worst of its last 9."""
    return [shown(max(ahead), claim) for ahead in zip(*day)]


def oracle(day: Day, claim: float) -> list[float]:
    """One shortfall gives all of a link's identities away. No suspicion can do better."""
    identities = len(day[0])
    is_caught = shown(max(map(max, day)), claim) < claim * 7 / 8
    return [min(claim, GAIN / identities)] * identities if is_caught else newest(day, claim)


def best(days: list[Day], rule: Rule, knee: float) -> float:
    """The ring's weight with its best claim. That is the knee, or a whole part of what it can show."""
    fullest = max(max(map(max, day)) for day in days) + 1
    claims = {min(knee, GAIN / parts) for parts in range(1, fullest + 1)}
    return max(fmean(sum(rule(day, claim)) for day in days) for claim in claims)


def main() -> None:
    honest_weight = 0.9 * fmean(min(KNEE_MBPS, link) for link in HONEST_MBPS) / fmean(HONEST_MBPS)
    print("waves  link  prefixes  dealt over the link (% of all weight): newest, worst of 9, oracle")
    for waves in (1, 16, 44):
        for link_mbps, identities in ((1000, 10), (1000, 70), (10_000, 100)):
            rng = random.Random(identities)
            days = [draw_day(rng, identities, waves) for _ in range(DAYS if waves > 1 else 1)]
            cells = []
            for rule in (newest, worst_of_a_day, oracle):
                weight = 0.1 * best(days, rule, KNEE_MBPS / link_mbps)
                share = 100 * weight / (weight + honest_weight)
                cells.append(f"{best(days, rule, 1000 / link_mbps):5.1f} ({share:.0f})")
            print(f"{waves:5} {link_mbps:6} {identities:8}", *cells)


if __name__ == "__main__":
    main()
