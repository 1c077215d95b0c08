#!/usr/bin/env python3
"""Draws the two figures of sustained-scores.md, and prints the numbers of its model.

The model is a fluid link with a token bucket, a relay that claims what suits it best, and probers of
whom a tenth collude. The points marked "measured" are copied from the runs that the entry lists.
"""
import math
import pathlib

HERE = pathlib.Path(__file__).parent
COLOURS = ["#1f6fb2", "#c8552b", "#3c8d4f"]
COLLUDING = 0.1

# Link-seconds for one measurement: (median, 5th percentile) of a first score over the link.
HONEST = {
    "three long pulls": {6: (0.92, 0.42), 12: (0.92, 0.51), 25: (0.93, 0.69)},
    "nine turns, end to end": {6: (0.58, 0.16), 12: (0.63, 0.12), 25: (0.74, 0.29)},
}
# Seconds of bucket: {claim in Mbps: score over link}, on a link that sustains 19.13 Mbps.
BUCKETS = {
    3: {21: 1.09, 22: 0.99, 30: 0.99},
    10: {22: 1.15, 24: 1.25, 25: 1.30, 26: 1.28, 27: 1.00, 28: 0.99, 40: 0.99},
    20: {28: 1.46, 31: 1.60, 34: 1.11, 40: 0.99},
}
LINK_MBPS = 19.13


def slack(length):
    return min(length / 12, 1)


def pull(bucket, claim, length=34):
    """What one pull reads, over the link, from a relay that sends at `claim` times the link."""
    def sent(time):
        return min(claim * time, time + bucket, claim * length)
    end = min(length + slack(length), max(length, claim * length - bucket))
    parts = sorted((sent(end * (6 + i) / 10) - sent(end * (5 + i) / 10)) / (end / 10) for i in range(5))
    return min(sent(end) / length, parts[-2] * 33 / 32)


def chance(liars, among):
    return math.comb(among, liars) * COLLUDING**liars * (1 - COLLUDING) ** (among - liars)


def gain_by_pulls(budget, bucket=10):
    """Liars change nothing, unless three in a row pull."""
    length = budget / 3
    return (length + slack(length) + bucket) / length


def gain_by_turns(budget, liars, bucket=10):
    """Colluders take nothing in their turns, so the bucket refills, and are counted at the median."""
    turn = budget / 9
    return (9 * (turn + slack(turn)) + bucket) / ((9 - liars) * turn)


def mean_gain_by_turns(budget):
    weights = [chance(liars, 9) for liars in range(5)]
    return sum(weight * gain_by_turns(budget, liars) for liars, weight in enumerate(weights)) / sum(weights)


def panel(left, title, x_label, x_ticks, y_ticks, lines):
    """Each line is (label, colour, style, points), and its style is solid, dashed or dots."""
    def place(x, y):
        across = (x - x_ticks[0]) / (x_ticks[-1] - x_ticks[0])
        up = (y - y_ticks[0]) / (y_ticks[-1] - y_ticks[0])
        return round(left + 45 + 330 * across, 1), round(260 - 220 * up, 1)
    parts = [f'<text x="{left + 45}" y="22" font-weight="bold">{title}</text>',
             f'<text x="{left + 210}" y="296" text-anchor="middle">{x_label}</text>']
    for y in y_ticks:
        x_px, y_px = place(x_ticks[0], y)
        parts.append(f'<path d="M{x_px} {y_px}h330" stroke="#ddd"/>')
        parts.append(f'<text x="{x_px - 6}" y="{y_px + 4}" text-anchor="end">{y}</text>')
    for x in x_ticks:
        parts.append(f'<text x="{place(x, 0)[0]}" y="277" text-anchor="middle">{x}</text>')
    labelled = 0
    for label, colour, style, points in lines:
        points = [place(x, y) for x, y in points if y <= y_ticks[-1] and x <= x_ticks[-1]]
        dashes = ' stroke-dasharray="5 4"' * (style == "dashed")
        stroke = f'fill="none" stroke="{colour}" stroke-width="2"{dashes}'
        if style == "dots":
            parts += [f'<circle cx="{x}" cy="{y}" r="3.5" fill="{colour}"/>' for x, y in points]
        else:
            parts.append(f'<polyline points="{" ".join(f"{x},{y}" for x, y in points)}" {stroke}/>')
        if label:
            y_px = 314 + 16 * labelled
            labelled += 1
            parts.append(f'<path d="M{left + 45} {y_px}h24" {stroke}/><text x="{left + 76}" y="{y_px + 4}">{label}</text>')
    return "\n".join(parts)


def save(name, *panels):
    head = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 380" font-family="sans-serif" font-size="12">'
    (HERE / name).write_text("\n".join([head, '<rect width="800" height="380" fill="white"/>', *panels, "</svg>\n"]))


def main():
    honest = []
    for colour, (design, runs) in zip(COLOURS, HONEST.items()):
        for column, (figure, style) in enumerate([("median", "solid"), ("5th percentile", "dashed")]):
            points = [(budget, 1 - scores[column]) for budget, scores in runs.items()]
            honest += [(f"{design}: {figure}", colour, style, points), ("", colour, "dots", points)]
    budgets = range(6, 121)
    cheats = [
        ("three long pulls", COLOURS[0], "solid", [(it, gain_by_pulls(it) - 1) for it in budgets]),
        ("nine turns: mean", COLOURS[1], "solid", [(it, mean_gain_by_turns(it) - 1) for it in budgets]),
        ("nine turns: 3 colluders (1 in 19)", COLOURS[1], "dashed", [(it, gain_by_turns(it, 3) - 1) for it in budgets]),
    ]
    x_label = "link-seconds for one measurement"
    save("sustained-budget.svg",
         panel(0, "Honest relays read low by (measured)", x_label, [0, 10, 20, 30], [0, 0.25, 0.5, 0.75, 1], honest),
         panel(400, "A 10 s bucket reads high by (model)", x_label, [0, 30, 60, 90, 120], [0, 0.5, 1, 1.5, 2], cheats))

    claims = [1 + step / 200 for step in range(1, 1400)]
    by_claim = []
    for colour, (bucket, runs) in zip(COLOURS, BUCKETS.items()):
        by_claim.append((f"bucket of {bucket} s (dots are measured)", colour, "solid", [(it, pull(bucket, it)) for it in claims]))
        by_claim.append(("", colour, "dots", [(mbps / LINK_MBPS, score) for mbps, score in runs.items()]))
    best = [(bucket, max(pull(bucket, claim) for claim in claims)) for bucket in range(61)]
    save("sustained-buckets.svg",
         panel(0, "Score over link, by claim", "claim over link", [1, 1.3, 1.6, 1.9, 2.2], [0.8, 1, 1.2, 1.4, 1.6, 1.8], by_claim),
         panel(400, "Score over link, with the best claim", "seconds of bucket", [0, 10, 20, 30, 40, 50, 60], [1, 1.5, 2, 2.5, 3],
               [("pulls of 34 s", COLOURS[0], "solid", best)]))

    print("bucket, best gain:", *(f"{bucket} s {gain:.2f};" for bucket, gain in best if bucket in (0, 1, 3, 5, 10, 20, 30, 60)))
    for budget in (25, 51, 102):
        print(f"{budget} link-seconds: pulls {gain_by_pulls(budget):.2f}; turns {mean_gain_by_turns(budget):.2f} on average,"
              f" {gain_by_turns(budget, 0):.2f} with no colluder, {gain_by_turns(budget, 3):.2f} with three")


if __name__ == "__main__":
    main()
