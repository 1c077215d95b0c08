#!/usr/bin/env python3
"""Trains boosted trees to tell a recording's relay flows from Chromium's, and searches for single rules.

Every figure is from five-fold cross-validation, so each flow is judged by a model that has not seen it.
Flows of under 30 packets, such as Chromium's unused spare connections, are left out.
"""
import argparse
import collections
import itertools
import json

import numpy
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.metrics import roc_auc_score, roc_curve
from sklearn.model_selection import StratifiedKFold, cross_val_predict

from tap import RST
from world import SITE

FALSE_POSITIVES = 0.001
FIRST_PACKETS = 30
SIZE_CLASSES = [0, 27, 60, 100, 200, 400, 800, 1600, 4000, 16_000, 17_000]
SIDES = {1: "user", -1: "server"}


def sequence(name, values, length):
    return {f"{name} {place + 1}": value for place, value in enumerate((values + [0] * length)[:length])}


def handshake_sizes(flow):
    """Up to the user's Finished."""
    finished = next(place for place, (_, direction, kind, _) in enumerate(flow["records"]) if (direction, kind) == (1, 23))
    until = flow["records"][finished][0]
    records = [direction * size for _, direction, _, size in flow["records"][: finished + 1]]
    packets = [direction * size for at, direction, size, _, _ in flow["packets"] if size and at <= until]
    return sequence("record", records, 10) | sequence("packet", packets, 8)


def handshake_times(flow):
    round_trip = flow["packets"][1][0]
    first = lambda direction, kind: next(record[0] for record in flow["records"] if record[1:3] == [direction, kind])
    return handshake_sizes(flow) | {
        "wait for the user's hello": first(1, 22) - round_trip,
        "wait for the server's hello": first(-1, 22) - first(1, 22) - round_trip,
        "wait for the user's Finished": first(1, 23) - first(-1, 22),
    }


def first_packets(flow):
    """Sizes and directions alone, acknowledgements included."""
    return sequence("packet", [direction * size for _, direction, size, _, _ in flow["packets"]], FIRST_PACKETS)


def whole_flow(flow):
    """Statistics of the records after the first 14, so that the start of a flow plays no part. It uses no times."""
    found = {}
    for direction, side in SIDES.items():
        sizes = [size for _, way, _, size in flow["records"][14:] if way == direction] or [0]
        shares = numpy.histogram(sizes, SIZE_CLASSES)[0] / len(sizes)
        found |= {f"{side}'s share of records from {least} bytes": share for least, share in zip(SIZE_CLASSES, shares)}
        found |= {f"{side}'s {statistic.__name__} of record sizes": statistic(sizes) for statistic in [len, sum, min, max, numpy.median]}
    return found


def quic_handshake_sizes(flow: dict) -> dict[str, float]:
    """The datagrams before the user's first with a short header."""
    is_early = lambda packet: packet[1] == -1 or packet[4] >= "8"
    return sequence("datagram", [direction * size for _, direction, size, _, _ in itertools.takewhile(is_early, flow["packets"])], 8)


def quic_whole_flow(flow: dict) -> dict[str, float]:
    return whole_flow({"records": [(at, direction, 0, size) for at, direction, size, _, _ in flow["packets"]]})


def caught(is_relay, scores):
    false_positives, true_positives, _ = roc_curve(is_relay, scores)
    return true_positives[false_positives <= FALSE_POSITIVES].max()


def train(view, flows, is_relay):
    rows = [view(flow) for flow in flows]
    table = numpy.array([list(row.values()) for row in rows], dtype=float)
    folds = StratifiedKFold(5, shuffle=True, random_state=0)
    model = HistGradientBoostingClassifier(l2_regularization=1, random_state=0)
    scores = cross_val_predict(model, table, is_relay, cv=folds, method="decision_function")
    print(f"{view.__name__}: {caught(is_relay, scores):.1%} caught at {FALSE_POSITIVES:.1%} false positives, AUC {roc_auc_score(is_relay, scores):.4f}")
    alone = {name: roc_auc_score(is_relay, column) for name, column in zip(rows[0], table.T)}
    for name in sorted(alone, key=lambda name: -abs(alone[name] - 0.5))[:4]:
        column = table[:, list(alone).index(name)]
        medians = f"{numpy.median(column[is_relay]):.4g} against {numpy.median(column[~is_relay]):.4g}"
        print(f"    {name}: AUC {max(alone[name], 1 - alone[name]):.3f} alone, median {medians}")


def rules_of(packet):
    """What a stateless rule could match in one packet."""
    _, direction, size, flags, start = packet
    yield f"{SIDES[direction]}: {size} bytes with flags {flags:#04x}"
    if start.startswith("170303") and len(start) == 10:
        yield f"{SIDES[direction]}: begins a record of {int(start[6:], 16)} bytes"


def search_rules(flows, is_relay):
    """Rules are chosen on one half of the flows, and judged on the other."""
    matches = [{rule for packet in flow["packets"] for rule in rules_of(packet)} for flow in flows]

    def shares(half, wanted):
        chosen = [rules for rules, label in zip(matches[half::2], is_relay[half::2]) if label == wanted]
        counts = collections.Counter(rule for rules in chosen for rule in rules)
        return collections.Counter({rule: count / len(chosen) for rule, count in counts.items()})

    relay, browser, held_relay, held_browser = shares(0, True), shares(0, False), shares(1, True), shares(1, False)
    print("single rules, and the flows that they match:")
    for rule in [rule for rule, _ in relay.most_common() if browser[rule] <= FALSE_POSITIVES][:10]:
        print(f"    {rule}: {held_relay[rule]:.1%} of Tollgate's, {held_browser[rule]:.2%} of Chromium's")


def search_ranges(flows, is_relay, sizes_of, what):
    """Finds the range of sizes that catches most on one half of the flows, and judges it on the other."""
    for direction, side in SIDES.items():
        sizes = [numpy.array(sorted(set(sizes_of(flow, direction)))) for flow in flows]

        def share(half, wanted, least, most):
            chosen = [own for own, label in zip(sizes[half::2], is_relay[half::2]) if label == wanted]
            return numpy.mean([own.searchsorted(most, "right") > own.searchsorted(least) for own in chosen])

        # The candidates are the gaps between the sizes that browsers show.
        shown = sorted({size for own, label in zip(sizes[::2], is_relay[::2]) if not label for size in own})
        gaps = [(low + 1, high - 1) for low, high in zip([0, *shown], [*shown, 2**16]) if high - low > 1]
        for gap in sorted(gaps, key=lambda gap: -share(0, True, *gap))[:2]:
            print(f"    {side}: {what} of {gap[0]} to {gap[1]} bytes: {share(1, True, *gap):.1%} of Tollgate's, {share(1, False, *gap):.2%} of Chromium's")


def records_that_begin_packets(flow, direction):
    starts = (start for _, way, _, _, start in flow["packets"] if way == direction)
    return [int(start[6:], 16) for start in starts if start.startswith("170303") and len(start) == 10]


def all_records(flow, direction):
    return [size for _, way, kind, size in flow["records"] if (way, kind) == (direction, 23)]


def try_rules(flows, is_relay):
    """Rules that were written by hand."""
    begins = lambda least, most: lambda size, flags, start: f"170303{least:04x}" <= start <= f"170303{most:04x}"
    rules = {
        "user: begins a record of 155 bytes, as every receipt once did": (1, begins(155, 155)),
        "user: begins a record of 2,140 to 2,720 bytes, as a ledger request once did": (1, begins(2140, 2720)),
        "user: begins a record of 26 bytes, as a browser's SETTINGS acknowledgement does": (1, begins(26, 26)),
        "server: begins a record of 26 bytes": (-1, begins(26, 26)),
        "user: a reset": (1, lambda size, flags, start: flags & RST),
    }
    for name, (direction, matches) in rules.items():
        sent = [[packet[2:] for packet in flow["packets"] if packet[1] == direction] for flow in flows]
        hits = numpy.array([sum(bool(matches(*packet)) for packet in packets) for packets in sent])
        totals = numpy.array([sum(size > 0 for size, _, _ in packets) for packets in sent])
        rate = lambda chosen: f"{(hits[chosen] > 0).mean():.1%} of flows, {1000 * hits[chosen].sum() / totals[chosen].sum():.1f} for 1,000 packets of data"
        print(f"{name}\n    Tollgate: {rate(is_relay)}\n    Chromium: {rate(~is_relay)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flows", type=open, help="a file that record.py wrote")
    parser.add_argument("--udp", action="store_true", help="judge the UDP flows of a recording made with --http3")
    options = parser.parse_args()
    flows = [flow for flow in map(json.loads, options.flows) if (flow["protocol"] == "udp") == options.udp]
    flows = [flow for flow in flows if len(flow["packets"]) >= FIRST_PACKETS and (options.udp or len(flow["records"]) > 10)]
    is_relay = numpy.array([flow["server"] != SITE for flow in flows])
    print(f"{is_relay.sum()} flows of Tollgate's, and {(~is_relay).sum()} of Chromium's")
    for view in [quic_handshake_sizes, first_packets, quic_whole_flow] if options.udp else [handshake_sizes, handshake_times, first_packets, whole_flow]:
        train(view, flows, is_relay)
    search_rules(flows, is_relay)
    if options.udp:
        return
    print("the best ranges of sizes:")
    search_ranges(flows, is_relay, records_that_begin_packets, "begins a packet with a record")
    search_ranges(flows, is_relay, all_records, "sends a record")
    try_rules(flows, is_relay)


if __name__ == "__main__":
    main()
