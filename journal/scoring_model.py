#!/usr/bin/env python3
"""The model behind journal/scoring.md: nine votes an epoch, a tenth of them the ring's.

An honest turn finds 0.90-0.96 of the link, and one in twenty-five finds 0.3-0.8. Attacks begin in
epoch 4 and are judged from epoch 7, as the lab judges them.
"""
import random
from statistics import mean

RUNS, EPOCHS, START = 3000, 12, 4


def forgive(count, shortfalls):
    return mean(shortfalls[: len(shortfalls) - count])


def lately(epochs, history):
    return max(0, mean(history[:epochs]) - 0.1)


RULES = {
    "majority alone": lambda now, history: 0,
    "mean": lambda now, history: forgive(0, now),
    "mean, worst forgiven": lambda now, history: forgive(1, now),
    "mean, worst two forgiven": lambda now, history: forgive(2, now),
    "that, or six epochs less a tenth": lambda now, history: max(forgive(2, now), lately(6, history)),
    "that, or four epochs less a tenth": lambda now, history: max(forgive(2, now), lately(4, history)),
}


def vote(case, epoch):
    ring = random.random() < 0.1
    found = random.uniform(0.9, 0.96) if random.random() > 0.04 else random.uniform(0.3, 0.8)
    if case == "smeared":
        return 0 if ring else found
    if case == "honest" or epoch < START:
        return found
    if ring:
        return 10
    chance, pace = {"spoiler": (0.3, 0), "part-timer": (0.4, 0.3)}[case]
    return found * pace if random.random() < chance else found


def scores(rule, case):
    confirmed, history = [1, 1], [0] * 6
    for epoch in range(EPOCHS):
        votes = sorted((vote(case, epoch) for _ in range(9)), reverse=True)
        figure = min(votes[4], 1)
        if figure:
            now = sorted(1 - it / figure if it < figure * 5 / 6 else 0 for it in votes)
            history.insert(0, mean(now))
            figure *= 1 - rule(now, history)
        yield min(figure, max(confirmed))
        confirmed = [figure, confirmed[0]] if figure else confirmed


random.seed(1)
for name, rule in RULES.items():
    level = lambda case: mean(mean(list(scores(rule, case))[3:]) for _ in range(RUNS))
    cells = [name, f"{level('smeared') / level('honest'):.3f}"]
    for case, offered in ("spoiler", 0.7), ("part-timer", 0.72):
        pair = lambda: [(a + b) / 2 / offered for a, b in zip(scores(rule, case), scores(rule, case))]
        runs = [pair()[START + 3 :] for _ in range(RUNS)]
        cells.append(f"{mean(map(mean, runs)):.2f} ({mean(max(run) > 1.25 for run in runs):.0%})")
    print("|", " | ".join(cells), "|")
