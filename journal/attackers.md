# The attackers

## The problem

The number that matters most is the cheater's advantage, and it is measured by cheaters that we wrote ourselves. A feeble
one makes any defence look good. So each had to be a real node, as strong as its description allows, and be shown to win
when its defence is gone.

## Real nodes, and no switch in the product

An attacker is the honest library with something hostile at a seam that has an honest use too: a relay's `Dial`, a seat's
`Conduct`, the uplink's `Route`, the engine's `Courier`. Cheating users have no client at all, and speak the tunnel by hand.
What a relay or seat *decides* is a pure function, so the full form's link model meets the same decisions.

Where the description left a choice, we took the one that hurts:

- `drop_and_pad` does not spoil 30% of every stream, which fails every probe. It spoils all of 30% of its channels.
- `bait_and_switch` does not stay slow. It speeds up again when its score falls.
- `wait_for_committee` cannot raise a claim after the draw, so it keeps one standing and its seats do the waiting.
- `take_and_run` pays first, because a fresh channel's credit only buys back its fee.
- `favor_probes` trains a classifier every epoch on the whole ring's flows, and is tuned to miss one probe in twenty.

**What a cheater offers** is measured at its exit. For `favor_probes` it is the link times honest users' bytes, over the time
that those bytes take at the pace each was given. A flat 0.3 would count a relay that favours everybody as a cheat. An
arithmetic mean by bytes would flatter us, since a slow byte takes longer.

## With the defences

Score over what is offered, in the worst epoch. Runs 2 to 4 are `cheaters.toml` with `--scale 0.25 --epochs 11 --set
live.epoch_s=20 --set ring.relays=0.4 --set live.probers=120`, so that each attack has two relays or more; run 1 is at half
scale with 30 s epochs. They are of four successive builds, each alone or one of two on an 8-core machine, and none was void.

| | 1 | 2 | 3 | 4 |
| --- | ---: | ---: | ---: | ---: |
| `inflate_claim` | 0.92 | 0.94 | 0.95 | 0.95 |
| `wait_for_committee` | 0.96 | 0.87 | 0.80 | 0.89 |
| `shared_link` | 0.75 | 0.08 | 0.07 | 0.77 |
| `bait_and_switch` | 0.98 | 0.96 | 0.99 | 0.99 |
| `drop_and_pad` | 0.94 | 1.07 | 1.19 | 1.10 |
| `favor_probes` | **3.10** | **3.01** | **3.11** | **2.99** |
| `self_deal`, the ring's gain | -0.8 GB | -1.2 GB | -1.3 GB | -1.3 GB |
| `steer_draw`, places won | 12 of 99 | 9 of 90 | 5 of 90 | 8 of 90 |
| Honest relays' pay | 0.999 | 1.000 | 1.000 | not noted |

These rings are too small ever to hold a committee, so only the full form and a unit test say anything about
`wait_for_committee` proper.

A ratio of 0.08 is not a good defence but a bad attacker. Our first guess was that `shared_link` kept seats waiting behind
its users, so we made it take turns only with what could be a probe. That was wrong, or not all of it: it still scored 0.07.
With the joint fetch and the shortfalls both taken out the same attacker scores 2.0, so it is the defences that punish taking
turns, and harder than plain sharing. It now stops once its scores show that, which is run 4.

[The threat model](../docs/threat-model.md#attacks-on-the-score) quotes a later run, of `cheaters.toml` at a quarter of its size, or for `identity_cycling` of
`thieves.toml`. Here it is with the range over up to seven runs of earlier builds in brackets.

| | Gain |
| --- | ---: |
| `inflate_claim` | 0.95 (0.92-0.95) |
| `identity_cycling` | 0.93 (0.84-0.96) |
| `wait_for_committee` | 0.74 (0.80-0.96) |
| `steer_draw` | 9% of places |
| `shared_link` | 0.82 (at most 0.77) |
| `bait_and_switch` | 1.01 (0.92-1.00) |
| `drop_and_pad` | 1.19 (0.94-1.19) |
| `favor_probes` | **3.14** (2.4-3.1) |

## Without the defences

The product has no switch for this, so [without-defences.patch](without-defences.patch) adds some. It applies to c863370:

    git apply journal/without-defences.patch && cargo build --release --workspace
    sudo WITHOUT=probes,history target/release/tollgate-lab run scenarios/cheaters.toml --form live --out /tmp/run

We considered working the undefended scores out from a normal run's votes instead. That needs no patch, but cannot undo a defence
inside a seat, and shows nothing about the checker.

| `WITHOUT` | What is left | Who then wins | The checker says |
| --- | --- | --- | --- |
| `probes,history` | The score is the claim | `inflate_claim` 7.9, `wait_for_committee` 24, `identity_cycling` 21, `bait_and_switch` 4.0 | Scores without a majority |
| `majority,history` | The mean of the votes | `inflate_claim` 2.6, on its friends' reports | Scores without a majority |
| `shortfalls` | The plain majority | `drop_and_pad` 1.31, 1.35 | |
| `sharing` | Each identity is scored alone | Nobody: `shared_link` gets 1.05 | |
| `sharing,shortfalls` | The same, by the plain majority | `shared_link` 1.7, 2.0, before it learned to stop taking turns | |
| `sharing,shortfalls,history` | The same, with no memory | `shared_link` as it is now, 1.4 | |
| `netting` | Probes earn like users | The ring gains 57 MB | |
| `window` | Credit up to the deposit | `take_and_run` gets 92% off, which is 18% of all bytes | |
| `nonces,payee` | | `double_spend`, 116 tries of 155 | |
| `closer` | Anyone closes a channel | `early_refund`, 78 of 78 | |
| `signatures` | Receipts are not checked | `odd_receipts`, `poison_submissions` | Overpayment |
| `maximum` | A repeated receipt adds | `replay` is paid 3.9 times, and `hoard` 3.1 | Double counts, overpayment |
| `certificates` | Acknowledgements are believed | The liar's victims wait 40 s, not 3 | |

`steer_draw` needs no patch: the tags that it ground would have had a third of their places under the beacon that it knew, and got
a tenth under the next. `favor_probes` wins as it is.

One surprise: believing the liar's acknowledgements lost no pay. Receipts are cumulative, so the next one made good each loss, and
only the wait showed it.

### The three that cannot steal

`self_deal` is stopped by what the design *lacks*, so its patch adds things. `poison_submissions` and `dust_channels` had been too
small to hurt; `scenarios/nuisances.toml` sends 580,000 receipts in each epoch's last three seconds, and 2,000 channels an epoch.
[without-more-defences.patch](without-more-defences.patch) applies to cb6e2cd. One run each of the full form, on 8 cores:

| `WITHOUT` | What there is then | Measure | As built | Without |
| --- | --- | --- | ---: | ---: |
| `blindness` | A score is at least the volume signed for (`fill_score_share = 1.5`) | `self_deal`'s score over its link | 0.88 | **8.0** within six epochs |
| `thrift` | A fifth more for each byte, from the fees (200 users, 50 Mbps) | `ring_net_gain` | -14 MB | **+68 MB** |
| `lanes` | One queue, first come first served, and no slow lane for forgers | Honest relays' wait for pay, under poison and dust together | 2.1 s | **27.5 s**, and 3.6% unpaid at the end |
| `fee` | A channel costs nothing to open | Dust channels got for nothing | 0 of 10,000 | **10,000** |

Our first subsidy showed no gain at all. The fees did not stretch to a fifth of 500 Mbps, and ran out before they reached the ring's
row. `ring_net_gain` would have missed it anyway: it worked pay out from the declared fee. It now goes by what payouts credited.
Clustered ids gain dust nothing that we could measure; we did not take the secret out of the table's hash, since 10,000 ids with six
bits in common would not fill a bucket.

## What each signal is worth to `favor_probes`

`scenarios/watchers.toml`, with its `signals` shortened.

| It may use | Gain |
| --- | ---: |
| Everything | 3.04, 3.05 |
| All but the source address, as if seats had a perfect pool | 3.06, 3.02 |
| Nor the shape of the flow | 2.82, 2.85 |
| Only its own seats' tip-offs | 0.62 |

The second figure of each pair is after the lab's probes were made to ask in as many bytes as its users. That took the AUC of shape
alone from 1.000 to 0.987, and changed the gain not at all. The third row is the one to think about: a weak classifier (the channel's
history has an AUC of about 0.85) is nearly as good as a perfect one. It need not tell all users from probes, only the few who carry
most of the bytes.

## Against residents and reviews

Two more defences were built against `favor_probes`, and both are gone: seats that lived at a relay as users
([covert-audits.md](covert-audits.md)), and users' reviews on receipts ([witnesses.md](witnesses.md)). We read each as it was
written, and attacked what it assumed. None of the tricks below needed a better classifier.

- **Hold the answer back.** Both began by timing a download from its first byte. So the relay fetches each answer whole, waits,
  and sends it at full speed: the user waits as long as ever, and the stopwatch sees a fast link. Both defences were changed to
  time from the request before this was ever run against them. It is now the default, and `hold_back = false` is the old trickle.
- **Read the roster** (9945a42, removed with the residents). It said when a relay's posts were filled, and a resident came within
  two and a half epochs. Whoever came at any other time was a user.
- **Fake the load.** Both added a relay's load to a pace, so as not to punish a busy one. Load costs the ring its fee.
- **Spare some downloads**, for a rule that excuses slow sites; and **rest**, for a rule that needs several bad epochs.

`watchers.toml` with 30 s epochs, one live run each, none void. The first rule for residents caught more, and held the worst-off
twentieth of *honest* relays to 0.38-0.48 of their links in all four runs. The second did not (0.86-0.88).

| The relay | First rule | Second rule |
| --- | ---: | ---: |
| Trains on turns and its own seats' residents, and holds back | 1.16 | 2.05 |
| The same, and gives everyone 1.2 s of the link an epoch | 0.77 | |
| The same, and spares 30% of everyone's bytes | 1.25 | |
| The same, and cheats in one epoch of four | | 2.52 |
| The same, against seats with no public files | | 2.22 |
| **Reads the roster** | 2.10 | **2.99** |
| The same from epoch 20, when posts no longer fall vacant together (20 s epochs) | | 2.18 |
| **Fakes a load of 0.45 of its link** (`claque.toml`) | | **3.08** |

We had expected the allowance to win, and it lost: with links a sixth full, it serves most users at full speed. The faked load
cost 72 MB on about 1,500 MB faked, beside some 400 MB of real pay. Over half of that was opening fees, which real epochs would make trifling.

`probe_detection_auc` said nothing about residents. It holds out flows that begin in the second half of a run, and nearly all of
them began in the first. Trained at every second relay and tested at the others, they were told from users with an AUC of 0.94 to
0.985, and 0.84 to 0.91 by the shape of their traffic alone, though their seats were given the users' true habits.

The full form used to assume that a relay recognises no audit, and so passed `cheaters.toml` while the live form failed it. It now
assumes what the live form found, and fails it too.

## A mistake in a measure

`ring_net_gain` was a few megabytes above zero in runs with no self-dealing. It counted the probes of the epoch in which the run ends,
which are never reported and never paid. Without them it is exactly zero, and the bytes that seats signed for match those that the
ledger gave back.

## All attacks on the money and the log, in one run

`scenarios/thieves.toml` runs all of these at once, under the promise checker. The figures were measured before the [bug fixes](README.md#bugs).

| Attack | What it does | Defence | Result | Undefended |
| --- | --- | --- | --- | --- |
| `self_deal` | Signs for bytes that were never sent | Pay comes only from the payer, less a fee | Loses the fee | Scores 8 times its link, if volume counted |
| Being probed | | Probes' bytes go back to the prober | Gains nothing | The ring gains 57 MB |
| `take_and_run` | Pays until the credit window opens, drains it, and leaves | The opening fee covers the first window, and debt is remembered | **Up to 21% off** at a fast relay, and 11% at 15 Mbps. The relay bears it. | 92% off |
| `double_spend` | Uses one note, channel or nonce several times | One log; a channel names its relay | 0 of 155 succeed | 116 of 155 |
| `early_refund` | Closes its own channel | Only the relay can close early | 0 of 76 | 78 of 78 |
| `odd_receipts` | 10 kinds of bad receipt, such as small-order points | ZIP-215 gives each one verdict | 0 of 246 | Forgeries are paid |
| `replay` | Submits old receipts | The ledger keeps the maximum | Paid once | Paid 3.9 times |
| `hoard` | Submits 3 epochs' receipts at once | The same | Paid once | Paid 3.1 times |
| `poison_submissions` | 100,000 receipts at an epoch's end, half forged | Forgers go to a slow queue | Others wait 3 s | 28 s |
| `dust_channels` | 2,100 tiny channels with similar ids | Each costs a fee; tables are hashed under a secret | Others wait 3 s | 10,000 channels for nothing |
| `lying_settlement_node` | A validator fakes answers, ignores relays, stalls and equivocates | Only certificates are believed; relays ask another | Others wait 3 s | 40 s |
| The same, with `forge_batches` | Disseminates forged notes | Only a valid batch is ordered | Others wait 2 s | The ledger stops |
| The same, with `vouch_falsely` | Vouches for batches that hold forged receipts | Only a quorum's word is taken | None is saved | The ledger stops |

## One link in ten prefixes

The lab's identities on one link used to do nothing if their addresses were apart. In short epochs their probes met by accident, and one void run showed only 1.9 times the link. These runs are of `many-prefixes.toml` with one link of
18 Mbps, 15 honest relays and no census, one each. Builds kept the cores full, so the lab called both void. The second was never behind, and its honest relays scored 0.93.

| The identities | Their scores, over the link |
| --- | --- |
| Each claim the whole link, join two an epoch, and give it to one probe or pull at a time | 2.3 at most, before the run was starved |
| Each claim 0.7 of it, join one an epoch, let short probes interrupt pulls, and stall users for every probe (fa053d21) | **5.5** in epoch 8, with 8 of the 10 scored |

In the first, a pull of 8 s outlasted the patience of the short probes behind it. Each low reading brought retries and more pulls, until the link was full of them. In a longer run of the second, with two links, all ten were scored, at **6.75** times the link.

In a census they send nothing to friends, and give the link to those at which friends hold the most places. The ring's probers report nothing for honest relays, but still sign their tallies. [The census's entry](census.md) has the results.
