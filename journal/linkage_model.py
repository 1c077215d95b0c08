#!/usr/bin/env python3
"""What each way of funding channels costs, and what a validator with a tenth of the relays can link.

The users are those of scenarios/driftway.toml, online for part of each day. Every design sees the same sessions.
A *pseudonym* is whatever the log shows as one party: a channel, or a purse. See purses.md.

    journal/linkage_model.py [SEED]
"""

import math
import random
import statistics
import sys
from dataclasses import dataclass, field
from itertools import pairwise

MIB = 1 << 20
HOUR = 3600.0
DAY = 24 * HOUR
USERS = 1500
DAYS = 42
ONLINE = 2_000_000
COLLUDING = 0.1
PASS_RELAYS = 8
RELAY_LIFE = 20 * HOUR
NOTE = 256 * MIB
# Collecting a channel's change takes this many notes, as measured in fewer-notes.md.
CHANGE_NOTES = 2.5
RECORD_BYTES = 12.3


@dataclass(frozen=True)
class Design:
    name: str
    has_purses: bool
    renews: bool
    has_lanes: bool = True
    keeps_to_own_relays: bool = True


DESIGNS = [
    Design("A note for each channel", has_purses=False, renews=False),
    Design("Renewals", has_purses=False, renews=True),
    Design("Purses", has_purses=True, renews=False),
    Design("Both", has_purses=True, renews=True),
    Design("Both, one purse for both hops", has_purses=True, renews=True, has_lanes=False),
    Design("Both, any known relay", has_purses=True, renews=True, keeps_to_own_relays=False),
]


@dataclass(eq=False)
class Relay:
    colludes: bool
    leaves: float


@dataclass(eq=False)
class Pseudonym:
    first: float
    last: float
    balance: float = 0
    taken: float = 0
    relays: set[Relay] = field(default_factory=set)
    met_address: bool = False
    bytes: float = 0
    bytes_at_colluding_exits: float = 0


@dataclass
class Channel:
    payer: Pseudonym
    left: float
    size: float
    opened: float


@dataclass
class Totals:
    online_s: float = 0
    notes: float = 0
    payments: int = 0
    openings: int = 0
    pseudonyms: list[Pseudonym] = field(default_factory=list)
    successions: int = 0
    chained: int = 0


class Hop:
    """One user's relays and money for first hops, or for exits."""

    def __init__(self, design: Design, totals: Totals, dice: random.Random, purses: list[Pseudonym]):
        self.design = design
        self.totals = totals
        self.dice = dice
        self.purses = purses
        self.known: list[Relay] = []
        self.known_by: Pseudonym | None = None
        self.channels: dict[Relay, Channel] = {}

    def payer(self, now: float) -> Pseudonym:
        """A purse takes notes for a day and at least one whole note, and is then spent to its end."""
        last = self.purses[-1] if self.purses else None
        if self.design.has_purses and last and (now < last.first + DAY or last.balance >= 2 * MIB):
            return last
        self.purses.append(Pseudonym(now, now))
        self.totals.pseudonyms.append(self.purses[-1])
        return self.purses[-1]

    def pay(self, payer: Pseudonym, price: float, now: float) -> float:
        """Returns how much of the price it could pay."""
        self.totals.payments += 1
        payer.last = now
        if not self.design.has_purses:
            self.totals.notes += math.ceil(price / NOTE)
            return price
        while payer.balance < price and now < payer.first + DAY:
            payer.balance += NOTE
            self.totals.notes += 1
        paid = min(price, payer.balance)
        payer.balance -= paid
        return paid

    def close(self, relay: Relay) -> None:
        channel = self.channels.pop(relay)
        channel.payer.balance += channel.left
        if not self.design.has_purses and channel.left > 0:
            self.totals.notes += CHANGE_NOTES

    def choose(self, now: float, count: int) -> list[Relay]:
        """Keeps each relay with chance 0.7, and buys a pass when it knows too few."""
        for relay, channel in list(self.channels.items()):
            is_extended = self.design.renews and not self.design.has_purses
            has_expired = now > channel.opened + DAY and not is_extended
            if relay.leaves < now or has_expired or self.dice.random() > 0.7:
                self.close(relay)
        self.known = [relay for relay in self.known if relay.leaves > now]
        if len(self.known) < 3:
            self.buy_pass(now)
        spare = [relay for relay in self.known if relay not in self.channels]
        self.dice.shuffle(spare)
        return [*self.channels, *spare][:count]

    def buy_pass(self, now: float) -> None:
        self.known_by = self.payer(now)
        self.pay(self.known_by, MIB, now)
        for _ in range(PASS_RELAYS):
            leaves = now + self.dice.expovariate(1 / RELAY_LIFE)
            self.known.append(Relay(self.dice.random() < COLLUDING, leaves))

    def carry(self, relay: Relay, size: float, now: float, sees_address: bool, is_exit: bool) -> None:
        while size > 0:
            relay = self.fund(relay, now)
            channel = self.channels[relay]
            part = min(size, channel.left)
            channel.left -= part
            size -= part
            payer = channel.payer
            payer.last = now
            payer.relays.add(relay)
            payer.bytes += part
            payer.met_address |= relay.colludes and sees_address
            payer.bytes_at_colluding_exits += part * (relay.colludes and is_exit)

    def fund(self, relay: Relay, now: float) -> Relay:
        """Returns a relay whose channel has something left. It is another only if a new purse takes over."""
        channel = self.channels.get(relay)
        if channel and channel.left > 0:
            return relay
        size = min(4 * channel.size, 1024 * MIB) if channel else 64 * MIB
        if channel and self.design.renews:
            payer = channel.payer
            if not self.design.has_purses or payer.balance > 0 or now < payer.first + DAY:
                channel.left = self.pay(payer, size, now)
                channel.size = size
                return relay
        if channel:
            self.close(relay)
        payer = self.payer(now)
        if self.design.has_purses and self.design.keeps_to_own_relays and self.known_by is not payer:
            self.known = []
            self.buy_pass(now)
            relay = self.known[0]
        elif self.design.has_purses and self.design.keeps_to_own_relays and relay not in self.known:
            relay = self.dice.choice(self.known)
            if relay in self.channels:
                return self.fund(relay, now)
        self.totals.openings += 1
        self.channels[relay] = Channel(payer, self.pay(payer, size, now), size, now)
        return relay


def sessions(dice: random.Random) -> list[tuple[float, float, float]]:
    """Each session's start, length and bytes. Seven users in ten chat, and the rest move 95% of the bytes."""
    mean_bps, sigma = (200_000 * 0.05 / 0.7, 0.8) if dice.random() < 0.7 else (200_000 * 0.95 / 0.3, 1.0)
    bps = mean_bps * dice.lognormvariate(-(sigma**2) / 2, sigma)
    hours_online = min(dice.lognormvariate(math.log(3), 0.8), 20)
    found = []
    now = 0.0
    while now < DAYS * DAY:
        length = dice.lognormvariate(math.log(900), 1.0)
        found.append((now, length, length * bps / 8))
        now += length + dice.expovariate(1 / (length * (24 / hours_online - 1)))
    return found


def run(design: Design, hops: int, seed: int) -> Totals:
    totals = Totals()
    for user in range(USERS):
        dice = random.Random(f"{seed} {user}")
        planned = sessions(dice)
        lanes: list[list[Pseudonym]] = [[], []]
        path = [Hop(design, totals, dice, lanes[hop * design.has_lanes]) for hop in range(hops)]
        for now, length, size in planned:
            totals.online_s += length
            count = 1 if dice.random() < 0.6 else 2
            for place, hop in enumerate(path):
                for relay in hop.choose(now, count):
                    hop.carry(relay, size / count / hops, now, place == 0, place == hops - 1)
        for lane in lanes if design.has_purses else []:
            for earlier, later in pairwise(lane):
                totals.successions += 1
                totals.chained += len(earlier.relays & later.relays) >= 2
    return totals


def row(design: Design, hops: int, seed: int) -> str:
    totals = run(design, hops, seed)
    scale = ONLINE / totals.online_s
    used = [each for each in totals.pseudonyms if each.bytes > 0]
    tied = [each for each in used if each.met_address]
    carried = sum(each.bytes for each in used)
    hours = statistics.quantiles([(each.last - each.first) / HOUR for each in used], n=20)
    cells = [
        design.name,
        f"{hops}",
        f"{totals.openings * scale:,.0f}",
        f"{totals.payments * scale:,.0f}",
        f"{totals.notes * scale:,.0f}",
        f"{totals.notes * scale * 2 * RECORD_BYTES * 365 * DAY / 1e9:,.0f}",
        f"{hours[9]:.1f}; {hours[18]:.0f}",
        f"{sum(each.bytes for each in tied) / carried:.1%}",
        f"{sum(each.bytes_at_colluding_exits for each in tied) * hops / carried:.1%}",
        f"{totals.chained / max(totals.successions, 1):.1%}",
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    seed = int(sys.argv[1]) if len(sys.argv) > 1 else 1
    print(
        "| Design | Hops | Openings a second | Payments | Notes | GB a year | A pseudonym's hours: median; 95% "
        "| Bytes tied to an address | Destinations tied | Purses that chain |"
    )
    for hops in (1, 2):
        for design in DESIGNS:
            if design.has_lanes or hops == 2:
                print(row(design, hops, seed), flush=True)


if __name__ == "__main__":
    main()
