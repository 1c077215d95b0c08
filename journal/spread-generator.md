# A generator on many hosts, with real wallets

## The problem

[The full form](full-form.md) could not judge Driftway on 31 validators, or five times Driftway. Its generator was one process. It bought notes in bulk from a bank of its own, so the mint had about a tenth of its real work,
and there were no passes, sealed requests or announcements. `crowd` had a second copy of the wallet, which had drifted: with no other load, the real wallet takes 6.7 s to a first byte, where the copy took 5.3 s at 2,000 newcomers a second.

Every figure here is from 3 cores of an EPYC machine whose other cores were overloaded, with the programs at opt-level 2. Each is one run unless more are given. Nothing ran on separate machines, or at full size.

## Sharing the load

A host has some relays and the users who pay them, so no user's receipt crosses hosts. Probes must, since the draw ignores hosts.

| Probers | Verdict |
| --- | --- |
| Each is played on every host, for that host's relays | No. With 40 hosts a prober's 9 batches of reports become up to 360, just before the epoch's end that we want to time. |
| **Each is on one host, and sends its receipt to the relay's host** | Chosen. Hosts also tell each other how full their links are, 20 times an epoch. |

| The checker's record | Verdict |
| --- | --- |
| Merged on the first host, as in the live form | No. `fivefold` has about 34 million channels, or over 20 GB. |
| Probers' entries exchanged at the end | No. About 13 GB through the first host. |
| **Each host checks its own relays, and is sent their entries as they arise** | Chosen. A receipt that stays on the wrong host is reported as lost, so a mistake in sorting cannot pass in silence. |

The rejected options were computed, and not built.

Each host was a network namespace on one bridge:

| Run | Outcome |
| --- | --- |
| `small-spread`, 3 generators and 4 validators, with and without 4 witnesses | No violation, not void |
| `corners` and `nuisances`, whose attackers open channels to other hosts' relays, both at once | No violation. `nuisances` was void, with 14 hosts on 3 cores. |
| One generator stopped for 4 s | Void, and the report names the host |
| One generator killed | Every host ends with an error, and there is no report |
| `crowd` with 31 validators, in one namespace | It runs, but 31 validators fill 3 cores, so its times mean nothing |

## Wallets

| Founders' wallets | Verdict |
| --- | --- |
| A new one for each | No. A user opens 1.4 channels in 4 epochs, so the run would show only first channels: a stock bought, and change taken as 7 notes or more. |
| One for each, filled with notes that the lab signs | No. About 19 signatures a wallet, and the lab would have to know the wallet's record, which is about to be redesigned. |
| **One for 32 users, with its upkeep 32 times as often** | Chosen. It reaches its own steady stock in the warm-up: 3.8 notes a channel in `crowd`, against 3.2 to 3.6 in [the model](fewer-notes.md). |

A design that links one user's channels, such as a purse, would see 32 users as one here. Whoever builds it must check that this does not flatter it.

A wallet's keys depend on the network's id, and so on the genesis. So no wallet can own a channel in the genesis, and in a short run most closed channels are those. `Wallet::give_back_inherited` hands one over.
Even so, users gave back only 43% as many channels as they opened, since half of them leave silently and those channels outlast the run. `crowd` collects one change for each opening, and is the measure of a channel's cost.

## Proofs of work

| Honest members' proofs | Verdict |
| --- | --- |
| Solved by the generator | No. Showing a pass takes 37 ms of hashing, so `surge`'s crowd would need about 700 cores (computed). |
| Validators' allowances lifted by `--no-proofs-of-work` (15980d26) | Built and removed. It hid a real limit and its delay, and could not be used beside a flood. |
| **Waited out, with a marked nonce that the rig's validators take** | Chosen. With no free allowance at all, a first byte took 8.5 s in an unoptimised build. |

## What the generator costs

Each row is a run with that load alone, less the 0.04 to 0.09 cores that an idle generator uses.

| Load | Cores | For each |
| --- | --- | --- |
| 7,000 receipts a second, 21% claimed, all signed and verified (e217baac) | 0.43, 0.47, 0.48 | 50 to 57 µs |
| The same, signed when claimed, run beside it | 0.24, 0.27, 0.27 | 22 to 27 µs |
| 500,000 idle users | 1.6 GiB, as before | 3 kB |
| 50 channels a second, each with its change | 0.64 | 12 ms, nearly half of it BLS |
| Newcomers, with 4 validators and with 13 | | 27 and 36 ms, so 0.45 ms a sealed request |
| 112 probes a second | 0.28 | 2.5 ms |
| 630 announcements to a validator a second | 0.26 | 0.41 ms |
| The same, 550 of them on new connections | 0.66 | 0.73 ms more |
| Founding `driftway-31` | 120 core-seconds, 1.4 GiB | A genesis of 350 MB |

| Cores, computed | `driftway` | `driftway-31` | `fivefold` |
| --- | ---: | ---: | ---: |
| Users' channels, as if all had change | 14 | 14 | 70 |
| Receipts, probes and showing passes | 4 | 4 | 23 |
| Announcements | 1 | 5 | 60 |
| The crowd, at 27 ms or, extrapolated to 31 validators, 55 ms | 113 | 230 | 275 |
| **Hosts of 8 cores at 80%; without the crowd** | **21; 3** | **40; 4** | **67; 24** |

The sums give 0.50 cores for the baseline below, which used 0.45. `surge`'s 2,000 newcomers a second take 54 cores, so neither it nor `driftway` fits on one machine of 32 any more.

**Our wrong guess** was 6 to 8 hosts for `fivefold`, from signing less. Receipts are 2% of the cost. The crowd is most of it, and that is the real wallet's own work, so it falls only when a newcomer needs fewer notes and requests.

## The baseline

Four validators and the generator shared the 3 cores. At these rates batches are nearly empty and an idle validator's 0.1 core counts, so CPU for each unit is well above that of a loaded validator.

    tollgate-lab run scenarios/driftway-31.toml --form full --scale 0.02 --epochs 2 --set full.settlement_nodes=4 \
        --set 'events=[{kind="join",at=1.5,for_epochs=0.2,target="users",share=0.03},{kind="kill",at=2.0,offset_s=-1.0,for_epochs=0.02,target="settlement:next"}]' \
        --hosts … --host-index N --out DIR

| 40,000 users, 800 relays, epochs of 600 s, 2 generators. No violation, not void. | |
| --- | --- |
| Payout wait, 99%: calm; with the next leader killed | 3.6 s; 3.2 s |
| The settling block | 0.09 s, on shared cores |
| Receipts logged twice | Under 0.1% |
| A validator: mean and peak cores; memory | 0.41, 0.79; 0.28 GiB |
| Nullifiers for a channel, probes included | 4.4 |
| A newcomer's first byte, 95%, with no distance to its relay | 3.8 s |

| `crowd`, with users 200 ms and validators 140 ms away | Wait, median | A validator's CPU | Notes signed | Requests |
| --- | --- | --- | --- | --- |
| 50 regulars' channels a second | 1.7 s | 9.4 ms | 3.8 | 8.1 |
| 20 newcomers a second, counted until the last arrived | 6.9 s | 21 ms | 8.0 | 25 |
| 2 newcomers a second; with 4 witnesses | 7.0 s; 7.9 s | | | |

A flood of 100,000 receipts from 10,000 relays, with validators 200 ms apart, was paid in 10.1 s. It logged 4.4% twice, its settling block took 0.14 s, and a receipt took 2.7 times its bare verification.

`settlement:next` was predicted 1 s ahead 30 times, among 10 validators in a log under a minute old. It was exact 14 times, and within one turn 28 times. Most misses were a turn early, so a killed victim's timeout would still span the epoch's end.

## Running it on many hosts

List the hosts that generate the load, and then one host for each validator. Start the same command on all of them within 10 minutes, and give each its place:

    tollgate-lab run scenarios/driftway-31.toml --form full --out /var/tmp/run \
        --hosts "$(paste -sd, hosts.txt)" --host-index "$PLACE" > /var/tmp/run.log 2>&1 &

Every host founds the same network by itself, so only the program and the scenario have to be copied. The first host prints each epoch as it settles and writes the report, and then all of them end.
TCP ports 7400 to 7409 (`--port`) must be open among the hosts and to nobody else. They exchange data, never commands, and keep to the first host's clock.

To try it on one machine, give each process a loopback address:

    for place in 0 1 2 3 4 5 6; do
        tollgate-lab run scenarios/small-spread.toml --form full --out /tmp/run-$place \
            --hosts "$(seq -s, -f 127.0.0.%g 7)" --host-index $place &
    done; wait

Each generator has a share of the relays, the users who pay those, and some probers, and runs the promise checker on its own relays. Losing a generator ends the run with an error. Losing a validator's host voids it.

These are for hosts of 8 cores with IFMA, from [one run each](thirty-one-machines.md), of which the last two were shortened.

| Scenario | The load's cores: mean; in its crowd | Generator hosts to allow | Founding, on each host |
| --- | --- | --- | --- |
| `surge` | 5; under 17 | 4 | Seconds |
| `driftway-31` | 21; under 46 | 10 | 30 s |
| `fivefold` | 135 with no crowd, on hosts that were full | 30 or more | 150 s |

Validators can also be placed by hand, with the load on one machine. Run the same command everywhere with `--validators-at HOST,... --secret PHRASE`, and add `--serve PLACE` on each validator. Ports 7000 to 7005 must be open among them, and their clocks must agree.
Stop the servers when the report is written. The seed then picks the victim of `settlement:busiest` and `settlement:next`.

## What real wallets show

- **A newcomer misses a 5 s target on an idle network,** in `crowd`. It reads the gift, moves it, reads its account, withdraws, fetches its notes and opens, one after another.
- **A pass costs `f + 1 + 3 x (2f + 1)` directory requests,** which is 74 with 31 validators, since the cross-check goes by each of 3 routes. Each is charged 1.2 ms, so the 2 cores that a validator allows all addresses cover about 700 newcomers a second (computed).
- A wallet blinds each note twice, once for its order and once to fetch it.
