#!/usr/bin/env python3
"""The model behind journal/probing-in-teams.md: probers that are slower than the relays they measure.

One relay at a time goes through version 3's rule (crates/scoring/src/v3): its last five pulls, ordered
pulls and their budget, scrutiny, the majority of nine short probes, and failures. The options differ only
in who is drawn, and in how one report comes about. Rates are in Mbps, and results are over the relay's link.

    teams_model.py [SEED [WORD]]    only the options whose names have that word

A cheat keeps its IP prefix for a week, or for as many epochs as LIFE_EPOCHS says.
"""
import os
import random
import sys
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from enum import Enum, auto
from math import exp, inf, log
from multiprocessing import Pool
from statistics import NormalDist, fmean

PLACES = 9
RING = 0.1
PAYLOAD = 0.955  # What packet headers leave of a link.
READING, NOISE = 0.92, 0.02  # What one fast prober reads of an honest relay's link.
PULL_S, PROBE_S = 34.0, 0.4
UNSIGNED_S = 1.1  # For how long a partner is fed without signing, as in the census.
PULL_EPOCHS = 24
HEADROOM = 1.125  # A team's links add up to this much of the expected rate.
CLAIMS = (1.5, 3.0, 8.0)  # A cheat tries each, in units of its link.
WEEK = 7 * 144
LIFE_EPOCHS = int(os.environ.get("LIFE_EPOCHS", WEEK))
KEPT_EPOCHS = 1000  # So many epochs of short probes are drawn for each expected rate, and then reused.


def lognormal(median: float, least: float, most: float, count: int) -> list[float]:
    normal = [NormalDist().inv_cdf((n + 0.5) / count) for n in range(count)]
    return [min(most, max(least, median * exp(0.9 * z))) for z in normal]


@dataclass(frozen=True)
class World:
    name: str
    relays: list[float]
    probers: list[float]  # Honest ones with equal stakes, slowest first.
    cheats: list[float]  # The links that a cheat tries.


DRIFTWAYS_RELAYS = lognormal(70, 20, 1000, 100)
WORLDS = [
    World("fast-relays", [8, 8, 8, 16, 16, 16, 32, 32, 48, 48] * 10, [20.0] * 80 + [80.0] * 20, [8, 20, 32, 48]),
    World("Driftway", DRIFTWAYS_RELAYS, [300.0] * 50 + [1000.0] * 50, [70, 300, 500, 1000]),
    World("Driftway, slow probers", DRIFTWAYS_RELAYS, lognormal(100, 20, 1000, 100), [30, 70, 150, 300]),
]


@dataclass(frozen=True)
class Option:
    name: str
    passed_over: float = 1 / 3  # The most stake that is passed over for being slow.
    members: int = 1  # The most in a team, with its lead and without spares.
    spares: int = 0
    shifts: int = 1  # A pull is cut into so many, each with other partners, and the lowest counts.
    is_built: bool = False  # The rules of crates/prober/src/team, in place of the first design's.
    excused: float = 2 / 3  # The share of short-handed pulls that are not reported.
    free: float = 1  # The chance that an honest partner has room. A liar always has.
    starves: bool = False  # A cheat starves an honest partner whenever that gains it something.
    drops: bool = False  # A full lead leaves a partner that lags out of the team.
    takes_over: bool = False  # The others fetch what a partner leaves of its share of a pull.
    forgives: bool = False  # Version 4's charge for failures.
    hogs: bool = False  # A smearing partner takes its share of the link all through a pull, and counts none of it.
    baseline: str = "routine"  # Scrutiny compares with the last routine pull, or the "first" or "least" sustained rate.


OPTIONS = [
    Option("Today: pass over 1/3"),
    Option("Pass over 1/2", 1 / 2),
    Option("Pass over 2/3", 2 / 3),
    Option("Pass over all the slow", 1),
    Option("Teams of 3, and pass over 1/3", members=3),
    Option("Teams of 3", 0, members=3),
    Option("Teams of 4", 0, members=4),
    Option("Teams of 4, a spare", 0, members=4, spares=1),
    Option("Teams of 4, two shifts", 0, members=4, shifts=2),
    Option("Teams of 6", 0, members=6),
    Option("Teams of 16", 0, members=16),
    Option("Built", 0, members=3, is_built=True),
    Option("Built, no pull excused", 0, members=3, is_built=True, excused=0),
    Option("Built, every pull excused", 0, members=3, is_built=True, excused=1),
    Option("Built, 6 partners in 10 free", 0, members=3, is_built=True, free=0.6),
    FIRST := Option("Starving cheats: as first built", 0, members=3, is_built=True, starves=True),
    replace(FIRST, name="Starving cheats: every pull reported", excused=0),
    replace(FIRST, name="Starving cheats: a laggard left out", drops=True),
    replace(FIRST, name="Starving cheats: left out and taken over", drops=True, takes_over=True),
    replace(FIRST, name="Starving cheats: 4 failures forgiven", forgives=True),
    ALL := replace(FIRST, name="Starving cheats: all four", excused=0, drops=True, takes_over=True, forgives=True),
    replace(ALL, name="Starving cheats: all four, 6 in 10 free", free=0.6),
    replace(ALL, name="Partners that take their shares uncounted", hogs=True),
    replace(ALL, name="Scrutiny from the first sustained rate", baseline="first"),
    replace(ALL, name="Scrutiny from the least sustained rate", baseline="least"),
]


class Lie(Enum):
    NONE = auto()
    SMEAR = auto()  # Leads report 0. Partners take bytes, and sign for none.
    PARTNERS_SMEAR = auto()  # The same, but leads report truly.
    COUNTS = auto()  # Leads report the claim. Partners take no bytes, and sign for their whole shares.
    TIP_OFF = auto()  # Leads report the claim. At a partner's word, the relay is at once as fast as it claims.


SMEARING = (Lie.SMEAR, Lie.PARTNERS_SMEAR)
CHEATING = (Lie.COUNTS, Lie.TIP_OFF)


@dataclass(frozen=True)
class Reading:
    bps: float
    is_full: bool = False  # The probers' own links were.
    megabits: float = 0
    connections: int = 1


@dataclass(frozen=True)
class Probes:
    """One epoch's short probes."""

    leads: list[float]
    readings: list[Reading]
    majority: float


def majority(figures: Iterable[float], members: int) -> float:
    highest_first = sorted(figures, reverse=True)
    return highest_first[members // 2] if len(highest_first) > members // 2 else 0


@dataclass
class Probers:
    """Makes the reports on one relay. A liar is a prober with an infinite link, which is what it declares."""

    world: World
    option: Option
    lie: Lie
    link: float
    claim: float
    has_bucket: bool  # A token bucket lets the relay pass any short probe.
    rng: random.Random
    kept: dict[int, list[Probes]] = field(default_factory=dict)

    def probes(self, expected: float) -> Probes:
        kept = self.kept.setdefault(round(20 * log(expected)), [])
        if len(kept) == KEPT_EPOCHS:
            return self.rng.choice(kept)
        leads = self.committee(expected)
        readings = [self.probe(lead, expected) for lead in leads]
        kept.append(Probes(leads, readings, majority((read.bps for read in readings), PLACES)))
        return kept[-1]

    def committee(self, expected: float) -> list[float]:
        """Honest places are stratified by link, as pivotal sampling makes them. The ring's fall independently."""
        honest = self.world.probers
        ring = self.ring()
        fast = (1 - ring) * sum(link >= expected for link in honest) / len(honest)
        eligible = max(1 - self.option.passed_over, ring + fast, ring + 0.05)
        count = (eligible - ring) / (1 - ring) * len(honest)
        leads = []
        for place in range(PLACES):
            rank = int(count * (place + self.rng.random()) / PLACES)
            leads.append(inf if self.rng.random() < ring / eligible else honest[-1 - rank])
        self.rng.shuffle(leads)
        return leads

    def ring(self) -> float:
        return 0 if self.lie is Lie.NONE else RING

    def partner(self) -> float:
        return inf if self.rng.random() < self.ring() else self.rng.choice(self.world.probers)

    def team(self, lead: float, rate: float) -> tuple[list[float], float]:
        """Partners, drawn from all the stake, and the team's size in Mbps. None weighs more than its lead."""
        partners: list[float] = []
        size = lead
        while PAYLOAD * size < min(rate, PAYLOAD * self.claim) and len(partners) + 1 < self.option.members:
            partners.append(self.partner())
            size += min(lead, partners[-1])
        if partners:
            partners += [self.partner() for _ in range(self.option.spares)]
        return partners, size

    def fetch(self, lead: float, partners: list[float], size: float, speed: float, seconds: float) -> Reading:
        """The sum of the counts, in which no partner's is over its weight's share of the result."""
        liars = lead * partners.count(inf)
        honest = sum(min(lead, link) for link in partners if link < inf)
        if self.lie is Lie.TIP_OFF:
            honest, liars = honest + liars, 0
        is_cheat = self.lie in CHEATING
        noise = NOISE * (self.option.shifts**0.5 if partners and seconds > PROBE_S else 1)
        sent = speed * (PAYLOAD if is_cheat else min(PAYLOAD, self.rng.gauss(READING, noise)))
        room = PAYLOAD * (lead + honest)
        if self.lie in SMEARING:
            sent *= 1 - liars / (lead + honest + liars) * min(1, UNSIGNED_S / seconds)
            liars = 0
        got = min(sent, room)
        most = PAYLOAD * size * lead / max(lead, size - honest - liars)
        bps = min(most, got / (1 - liars / size)) if liars < size else most
        return Reading(bps, bps >= most, got * seconds, 1 + len(partners))

    def speed(self, partners: list[float]) -> float:
        return self.claim if self.lie is Lie.TIP_OFF and inf in partners else self.link

    def built_team(self, lead: float, expected: float) -> list[float]:
        """The first of five drawn partners that have room, as many as are needed."""
        partners: list[float] = []
        for _ in range(5):
            size = lead + sum(min(lead, link) for link in partners)
            if size < min(1.4 * expected, self.claim) and len(partners) + 1 < self.option.members:
                partner = self.partner()
                if partner == inf or self.rng.random() < self.option.free:
                    partners.append(partner)
        return partners

    def built_fetch(self, lead: float, expected: float, seconds: float) -> Reading:
        """Each member is asked for a fixed share. A smearing partner takes a credit window, and then nothing."""
        partners = self.built_team(lead, expected)
        size = lead + sum(min(lead, link) for link in partners)
        liars = lead * partners.count(inf) if self.lie is not Lie.TIP_OFF else 0
        is_pull = seconds > PROBE_S
        speed = self.claim if self.has_bucket and not is_pull else self.speed(partners)
        sent = speed * (PAYLOAD if self.lie in CHEATING else min(PAYLOAD, self.rng.gauss(READING, NOISE)))
        got = min(sent, PAYLOAD * (size - liars))
        if is_pull:
            takes_over = self.option.takes_over and self.lie in SMEARING
            got = min(got, min(self.claim, 4 * expected) * (1 if takes_over else 1 - liars / size))
        megabits, connections = got * seconds, 1 + len(partners)
        if self.lie in CHEATING:
            bps = min(got / max(0.01, 1 - 9 / 8 * liars / size), got + liars, self.claim)
            honest = [min(lead, link) for link in partners if link < inf]
            is_hidden = False
            if self.option.starves and honest:
                alone = min(got, PAYLOAD * lead)
                if self.option.drops and liars and alone > 0.8 * lead:
                    bps = max(bps, min(alone / (1 - 9 / 16), alone + lead, self.claim))
                confirms = got / (1 - max(honest) / size) >= 0.9 * expected
                is_hidden = is_pull and confirms and self.rng.random() < self.option.excused
            return Reading(bps, bps >= 0.8 * size or is_hidden, megabits, connections)
        if liars and (not is_pull or self.option.hogs):
            got = min(got, sent * (1 - liars / size))
        is_short_handed = partners.count(inf) == 1 and got / (1 - liars / size) >= 0.9 * expected
        is_excused = is_short_handed and (not is_pull or self.rng.random() < self.option.excused)
        is_left_out = self.option.drops and got > 0.8 * (size - liars)
        if liars and len(partners) > partners.count(inf) and not is_left_out:
            # The honest partner still counts for no more than its share of the figure.
            got = min(got, got * lead / (size - liars) / (1 - 9 / 8 * (size - liars - lead) / size))
        return Reading(got, got >= 0.8 * size or is_excused, megabits, connections)

    def honest_lead(self, lead: float) -> float:
        return self.rng.choice(self.world.probers) if lead == inf and self.lie is Lie.PARTNERS_SMEAR else lead

    def false_report(self) -> Reading:
        return Reading(0 if self.lie is Lie.SMEAR else self.claim)

    def probe(self, lead: float, expected: float) -> Reading:
        """A second try has new partners, and more of them if the first team was full. The better one counts."""
        lead = self.honest_lead(lead)
        if lead == inf:
            return self.false_report()
        if self.option.is_built:
            return self.built_fetch(lead, expected, PROBE_S)
        tries: list[Reading] = []
        for rate in (HEADROOM * expected, 4 * expected):
            partners, size = self.team(lead, rate if tries and tries[0].is_full else HEADROOM * expected)
            speed = self.claim if self.has_bucket else self.speed(partners)
            tries.append(self.fetch(lead, partners, size, speed, PROBE_S))
            may_be_faster = tries[0].is_full and self.option.members > 1 and size < self.claim
            if tries[0].bps >= 0.9 * expected and not may_be_faster:
                break
        best = max(tries, key=lambda read: read.bps)
        connections = 1 + sum(read.connections - 1 for read in tries)
        return Reading(best.bps, best.is_full, sum(read.megabits for read in tries), connections)

    def pull(self, lead: float, expected: float) -> Reading:
        """A tip-off from a later shift comes too late, since the lowest counts."""
        lead = self.honest_lead(lead)
        if lead == inf:
            return self.false_report()
        if self.option.is_built:
            return self.built_fetch(lead, expected, PULL_S)
        teams = [self.team(lead, HEADROOM * expected) for _ in range(self.option.shifts)]
        if not teams[0][0]:
            del teams[1:]
        speed = self.speed(teams[0][0])
        shifts = [self.fetch(lead, partners, size, speed, PULL_S / len(teams)) for partners, size in teams]
        lowest = min(shifts, key=lambda read: read.bps)
        return Reading(lowest.bps, lowest.is_full, sum(read.megabits for read in shifts))


@dataclass
class Record:
    """What the ledger remembers of one relay that has its prefix to itself."""

    claim: float
    forgives: bool
    baseline: str
    pulls: list[tuple[float, float]] = field(default_factory=list)  # With what short probes read then.
    probed: float = 0
    failures: tuple[int, int] = (0, 0)
    unpulled: int = 0
    budget: int = 0
    scrutiny: int = 0
    routine: float = inf
    sustained: float = 0
    probed_then: float = 0

    def ordered(self, has_carried_more: bool) -> int:
        now = min(self.probed, self.claim)
        before = max(self.probed_then, self.sustained)
        used = -(-self.budget // PULL_EPOCHS)
        if self.sustained == 0 or has_carried_more or 0.8 * now > before:
            return max(0, min(3, 15 - used))
        wanted = 3
        if not ((now == self.claim or self.probed_then == self.sustained) and 0.95 * now > before):
            for bps, _ in self.pulls[:3]:
                if not 0.8 * self.sustained <= bps <= 1.125 * self.sustained:
                    break
                wanted -= 1
        return max(0, min(max(wanted, self.unpulled >= 4 * PULL_EPOCHS), 9 - used))

    def expected(self, ordered: int) -> float:
        found = max(self.sustained, self.probed) if ordered or not self.sustained else self.sustained
        return min(max(found or 50, 2), self.claim)

    def note(self, bps: float, probe: float, is_routine: bool) -> None:
        if bps >= 0.8 * self.sustained:
            probe = max(probe, self.probed)
        self.pulls = [(bps, min(probe, self.claim)), *self.pulls[:4]]
        self.sustained = majority((bps for bps, _ in self.pulls), max(2, len(self.pulls)))
        self.probed_then = majority((probe for _, probe in self.pulls), max(2, len(self.pulls)))
        self.unpulled = 0
        if is_routine:
            self.routine = bps
            self.scrutiny = max(0, self.scrutiny - 1)

    def score(self, probes: Probes, ceiling: float) -> float:
        self.probed = min(probes.majority, ceiling)
        score = min(self.sustained, self.probed, self.claim)
        if score > 0:
            failed = sum(read.bps < score / 2 and not read.is_full for read in probes.readings)
            failures = failed + sum(self.failures)
            charged = min(failures - 2, 2 * (failures - 4)) if self.forgives else failures - 2
            score *= 1 - max(0, charged) / (3 * PLACES)
            self.failures = (failed, self.failures[0])
        if self.sustained and (self.baseline == "least" or self.baseline == "first" and self.routine == inf):
            self.routine = min(self.routine, self.sustained)
        if self.routine < 0.8 * score:
            self.scrutiny = 3
        return score


@dataclass
class Life:
    scores: list[float] = field(default_factory=list)  # From its fourth epoch on.
    megabits: float = 0
    connections: int = 0


def live(probers: Probers, epochs: int) -> Life:
    record = Record(probers.claim, probers.option.forgives, probers.option.baseline)
    life = Life()
    for epoch in range(epochs):
        # Until it is lifted, a cheat signs receipts to itself, and so has pulls ordered as often as it can.
        ordered = record.ordered(probers.lie in CHEATING and record.sustained <= probers.link)
        expected = record.expected(ordered)
        ceiling = 4 * expected
        probes = probers.probes(expected)
        record.unpulled += 1
        record.budget = max(0, record.budget - 2)
        is_picked = probers.rng.random() < 2**record.scrutiny / PULL_EPOCHS * (PLACES - ordered) / PLACES
        for place in range(ordered + is_picked):
            pull = probers.pull(probes.leads[place], expected)
            life.megabits += pull.megabits
            record.budget = min(15 * PULL_EPOCHS, record.budget + PULL_EPOCHS)
            if not (pull.is_full and pull.bps < 0.9 * expected):
                record.note(min(pull.bps, ceiling), min(probes.readings[place].bps, ceiling), place == ordered)
        score = record.score(probes, ceiling)
        if probers.lie is Lie.NONE:
            life.megabits += sum(read.megabits for read in probes.readings)
            life.connections += sum(read.connections for read in probes.readings)
        if epoch >= 3:
            life.scores.append(score / probers.link)
    return life


def honest_lives(world: World, option: Option, lie: Lie, rng: random.Random, links: list[float]) -> list[Life]:
    """Each lasts 20 hours, as Driftway's volunteers do."""
    return [live(Probers(world, option, lie, link, link, False, rng), 120) for link in links]


def worst_loss(world: World, option: Option, smear: Lie, rng: random.Random) -> float:
    """What smears take from the mean score, for the link that loses most."""
    losses = []
    for link in world.cheats:
        before, after = (
            fmean(fmean(live(probers, 120).scores) for _ in range(200))
            for probers in (Probers(world, option, lie, link, link, False, rng) for lie in (Lie.NONE, smear))
        )
        losses.append(1 - after / before)
    return max(losses)


def best_cheat(world: World, option: Option, lie: Lie, has_bucket: bool, rng: random.Random) -> float:
    """The mean score over 30 weeks of lives, for the link and claim that gain most."""
    means = []
    for link in world.cheats:
        for claim in CLAIMS:
            probers = Probers(world, option, lie, link, claim * link, has_bucket, rng)
            lives = (live(probers, LIFE_EPOCHS) for _ in range(30 * WEEK // LIFE_EPOCHS))
            means.append(fmean(fmean(life.scores) for life in lives))
    return max(means)


def row(case: tuple[World, Option, int]) -> str:
    world, option, seed = case
    rng = random.Random(seed)
    lives = honest_lives(world, option, Lie.NONE, rng, world.relays)
    scores = sorted(score for life in lives for score in life.scores)
    seen = sum(fmean(life.scores) * link for life, link in zip(lives, world.relays)) / sum(world.relays)
    link_seconds = sum(life.megabits for life in lives) / sum(world.relays) / 120
    connections = fmean(life.connections for life in lives) / 120
    cells = [option.name, f"{scores[len(scores) // 20]:.2f}", f"{seen:.2f}", f"{link_seconds:.1f}"]
    cells += [f"{connections:.1f}", *(f"{worst_loss(world, option, lie, rng):.1%}" for lie in SMEARING)]
    for lie in CHEATING:
        cells += [f"{best_cheat(world, option, lie, has_bucket, rng):.2f}" for has_bucket in (False, True)]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    seed = int(sys.argv[1]) if len(sys.argv) > 1 else 1
    options = [option for option in OPTIONS if "".join(sys.argv[2:]) in option.name]
    with Pool(len(os.sched_getaffinity(0))) as pool:
        for world in WORLDS:
            print(f"\n| {world.name} | 5th percentile | Of all capacity | Link-seconds | Connections | Smeared | "
                  "by partners alone | False counts | with a bucket | Tip-offs | with a bucket |")
            print("| --- |" + " ---: |" * 10)
            for line in pool.imap(row, [(world, option, seed) for option in options]):
                print(line, flush=True)


if __name__ == "__main__":
    main()
