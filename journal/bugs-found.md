# Bugs found by the checker, the attackers and hostile reading

Each part's own journal has the bugs that its own tests found. These were found from outside.

## By running

| What was wrong | How it showed | What became of it |
| --- | --- | --- |
| **One lying validator could stop the ledger for good.** It spread batches of forged notes. Honest validators stored them, honest leaders named them, and everyone then waited for about two pairings for every 150 bytes. | Suspected on reading, and confirmed by `scenarios/forger.toml`: 2 MB of forgeries each time the liar led, every core busy, no epoch settled, and honest pay of 0.35. The documents had called it a slowdown. | Nobody holds, names or votes for a batch before finding it sound, and a batch's cost is bounded. Run again, with 4,776 forged batches: pay 1.000, a wait of 2.1 s, and the cores 16% busy. |
| **A certified answer was wrong.** After `[a, b]` and `[c, d]` had each bought a channel, spending `[a, d]` was answered as a repeat of the first. | The checker, in `bad-night` with wallets rolled back: seven notes "spent twice". No money had moved. | Fixed in the ledger, `f64df5f`. Loosening the checker was the other way out, and would have been wrong: a wallet acts on that answer. |
| **A full relay starved its streams**, which in a partition broke promise 5. | The checker, in `bad-night`: four funded channels cut off, among 4,059 transfers that timed out. | Only young channels queue for bursts, `1899624`. |
| **A relay that spoils whole channels kept its score.** With 30% of channels spoilt, most of a committee sees a perfect relay, and the median says so. | Worked out while writing `drop_and_pad`. Against the plain majority it scores 1.31 to 1.35 times what it offers. | Shortfalls count, and are remembered for four epochs, `5e23980`. |
| **A relay can tell every probe from every user.** | `probe_detection_auc` was 1.000 in the first run, by three signals that each sufficed. | Open. See [attackers.md](attackers.md). |
| **An overloaded relay still stalls a stream now and then**, and **a wallet cloned in a partition** takes the first device's channels. | The checker, in `every-event` and `siege`. | Clones [take turns](clones.md). Overload is cured but for [the harshest case behind NAT](overload.md). |
| **Catch-up takes 1.7 epochs** if a partition begins between an epoch's end and its settlement. | `siege`, in all three runs. | The ended epoch is [stretched instead](epochs-and-caps.md#an-outage-in-a-grace), `f276ade`. |
| A full disk ended a validator with a panic. | Seen once; then by a sweep of free space. | It was [the node's own log](engine.md#wrong-guesses), `db04449`. |
| In floods the last claims waited for the next epoch. | Three runs in four on a small machine. | The grace waits for [a crowd](admission.md#the-backlog-that-no-validator-could-see), `e04f702`. |
| No epoch ended while every clock said 1970. | The checker's scenarios. | The log counts on by itself, `3440b3a`. |
| `tollgate wallet unstake` failed with an unexpected error, a moment after its client had started. | A test, once. It did not print the error. | Probably the client took the order's nonce. Such an order is now signed again, `ce8f3cc`, which a test now acts out. |
| **A slow liar that was the first to reconnect could keep a validator from catching up for 17 minutes.** The peers to ask for an epoch were listed once, when only the liar could be reached, so it got every doubled turn. | Its own fault test, once, on a machine with a load of 170: none of 20 epochs had come after two minutes. | The list is made afresh for each turn. A second test forces that order of connections, and never finishes without the fix. |
| One silent peer made every attempt to fetch a snapshot wait 5 s, which is longer than a wiped validator gives its shortcut. | By reading. | The rest get 0.3 s once enough have offered one, `92e37f5`. Our first test silenced a peer that was sometimes not yet connected, and passed without the fix two times in seven. |
| A user blamed a first hop for two dead exits, though it had carried for that user before. | Probably the one cut-off in [`corners`](final-check.md). The record does not say how many exits were tried. | Only open channels were looked at, and now closed ones are too, `48fc408`. |
| A foreign relay in an invitation could block a newcomer. | A test, in continuous integration. | A spare lane carries ledger requests while it waits for funds. |
| **An upload kept nearly every turn of a busy connection**, so that its user's other streams brought nothing. | Looking for the cause of a cut-off in `bad-night`, with origins that log their waits. | Fixed, with [five other ways to leave a good relay](stalls.md). |
| **A channel's expiry ended its whole connection**, whether or not a successor was there or on its way. | A test, once, on a starved machine; then 18 times in 24 when we froze it on purpose. | The channel is [recalled](stalls.md#expiry), and streams go on. |
| Honest relays warned that their payout was short, in runs where it was not. | Their logs, in every run. | A seat's report can save a probe's receipt an epoch before the relay claims it, so the warning was false, and is gone. |

## By reading

| What was wrong | What became of it |
| --- | --- |
| A relay that had lost its disk asked the ledger about a channel, and did not compare the terms. Once the ledger forgets a channel its key can open another, so the relay's work could be made to pay somebody else. | It compares them. |
| Four addresses sending junk could use up the validators' whole free allowance, so that no seat could fetch the draw and every score was withheld. | When it is scarce, each address keeps a hundredth of its own. |
| One guest's forged spend, forwarded by a relay, put all that relay's users in the slow lane for a minute. | Relays check before they forward, and an address is forgiven a few. |
| Anyone could register under another relay's address tag, and join its group. | A member that does not answer at the address takes no part, and no room, `67220b8`. |
| A relay that had moved kept its old address on one validator's word, and the certificate for it can be replayed. | It goes by the majority. |
| Anyone could keep a departed relay listed, by repeating its last announcement. | Only a new one counts, `994a2c3`. |
| A user could pay 14 MB, take 3.5 MB more, and have its change back at once: a standing discount of a fifth. | The window grows by less, and a debtor's change stays locked. |
| That lock could be dodged by leaving the debt with a second, tiny channel. | It goes by the debt at the moment of release. |
| Two validators' stakes bought a third of a new network's votes. | One newcomer an epoch, with at least the median stake. It is dearer, and still one vote each. |
| A relay waited for ever for its row of an epoch in which a repeated receipt was acknowledged and it had no row. It showed no later epoch. | It reads the whole table, which proves absence. |
| A relay that was stopped in its first epoch, and came back two later, left that epoch out of its statement. | Its accounts begin with the first epoch that it saved something for. |
| Purging a relay's full table could drop the record of the very channel being attached, whose old proof was then believed. | That record stays (`a_spent_channel_stays_spent_when_its_own_return_makes_a_full_table_forget`). |
| A relay whose file of receipts was damaged never claimed the copies in its record of channels. A client that came back offered the same total, which was no news. | It claims them at its start. |
| After a few cancelled downloads a channel crawled, and the trickle of receipts kept the relay from saying so. | [It says `Starved`](stalls.md#a-window-worn-out), and the client adds a channel. |
| A seat that was stopped kept its stock as notes, which expire. | It parks them, as a client does. |
| One download took every turn of a paced connection, and the same user's other streams waited for it to end. | [Streams take turns](scheduler.md#turns-inside-one-connection). |
| A rolled-back validator could contradict a vote that only absent peers held. | Votes to finalize are [pledged first](amnesia-guard.md#the-gap-that-we-first-called-unfixable), `79a122e`. Past `f` faults it is a stated limit. |
| Reads, orders and replays cost a flooder nothing. | [A toll](toll.md), `91d2a70`. |
| Strangers could hold a validator's handshakes, memory and threads, and a relay's streams, rations and calls. | [Each is now shared out or charged](floods.md). |
| A liar that answered slowly could keep a validator from catching up. | [Fixed, with four smaller ones](engine.md#read-again-as-an-enemy), `9d80d0a`. |
| A relay with its own TCP stack can make late bytes seem to arrive at once. | A stated limit. Not acted out. |

We also reported that one pass could be proved again and again to list the whole network. That was wrong: a comment said
that the certificate picks the relays, and the code already did otherwise.

## In our own tools

- `shared_link` scored 0.08 of its link, far worse than not cheating, and `ring_net_gain` counted probes that were never paid.
  [attackers.md](attackers.md) has both.
- The first `bait_and_switch` slowed down at its exit, which also took the probes' bursts away. In one run it scored 0.03 of
  what it offered. It now uses the relay's own limit.
- The checker times a retried read from the retry, and once took that for a lost receipt. It now
  [times it from the question](checker.md#when-a-read-begins).
- A paused node [could be hung up on](checker.md#a-pause-that-was-not-one), and catch-up [was miscounted](checker.md#what-catch-up-is-counted-from) in both forms.
- The lying validator picked its victims by hash, and in one run none of them ever used it. It now picks among those who do.
- The full form once listed a relay twice, so `double_spend` sent one spend twice and took the repeated answer for a win.

## Tests that failed only on a starved machine

Before trusting the suite we ran four of its programs over and over, at the lowest priority on a machine with a load of 160. Four
failures were races in the tests' own set-up, and were taken out (8875d26); the relay's tests then passed 60 times of 60, having
failed 5 of 50. One is unexplained: once in 18 runs, `a_download_crosses_from_channel_to_channel_and_the_ledger_saves_each_byte_once`
gave up waiting for every channel to be closed at its total after the client left. We have not seen it on a machine with processors to spare,
nor in about 200 runs since that were starved or frozen on purpose. Reading found one way to it: a client that left waited only 3 s for a successor that
was being opened, and a channel that its relay has never been shown stays open until it expires. It now waits 10 s, and a test with a slow
ledger fails without that. That this was the cause is a guess.
