# Cosigned heads: no restore forks the ledger

[The manual](../docs/design/validators.md#witnesses) has the design. These witnesses are not [the users' reviews](witnesses.md) that once had that name.

## The problem

Three or four of four validators were given old copies of their folders, on a devnet with traffic. At e217baac a saved receipt was lost and a settled payout changed, 14 times in 14, while `/health` was 200 and `verify` passed ([N81](bugs/bug-n81-founders-begin-a-second-log.md)).

That entry argued that no rule can tell this from a power cut. The argument holds only if validators hear from nobody else. In those runs every relay, prober and client had been given certificates from the lost log.

## The options

| Option | Verdict |
| --- | --- |
| Wait for every member | Halts a power cut with one dead, and still forks when all are restored |
| Ask relays and probers at a cold start | **Kept**, since it needs nobody's action. It is not enough. The newest certificate may be with one wallet that is off, and an image of memory never starts. The wait must also end, since anyone can bond. |
| Halt whenever anyone shows a later certificate | Gives any retired quorum ([K13](bugs/bug-k13-past-keys.md)) a switch that stops the network |
| Compare heights only | A fork outruns the lost log. So a head has a hash chain, and validators can certify that an old head is not theirs. |
| Witnesses cosign before anything is certified | **Kept** |
| Let witnesses take a head without a threshold certificate, to save one trip | Not built. A head that only one honest validator has on disk could then halt a power cut in which that one dies. |

Witnesses are appointed by signals in blocks, and not in the genesis or by a transaction. So an old genesis keeps its hash, and replacing dead witnesses needs no certified answer, of which there is none just then.

## What failed, and wrong guesses

- **"One true disk survives" is rarely so.** The validator that was not restored usually went down first, if only by 0.3 s, and the rest went on certifying. Witnesses that know only the head would then halt the ledger for good, and rightly.
  Waiting for every member that is in touch, as Kafka does with in-sync replicas, would cover a fraction of a second, and let one slow member delay every answer. Instead witnesses keep encrypted copies of small blocks.
  On a quiet network that also heals a restore of every disk. A busy one's blocks, from 31 validators at once, would swamp a witness, so there the last moments must be declared lost.
- **Copies are not taken back at once.** A member that is away may have one more final block than was ever cosigned, and would return to find itself on a dead branch. So they wait for every member, for up to 10 minutes.
- **The first witness believed any certified head** (e53cc797). One lying member with a retired quorum's keys could have sent every witness a forged one, or a forged list of validators, and so halted a running ledger. Both now need more validators than may lie.
  A list that a stranger showed could likewise hold up the one restarted member that a log needed. It now counts only at a cold start.
- **Cosignatures were at first kept only in memory.** A tester had one witness miss 20 s, cut all power, and left another witness down. Nobody could then lead the first forward, and the ledger stayed halted with every disk intact.
  Validators now save them with each snapshot. Letting a witness jump on `g + 1` cosignatures would be unsafe: a liar and one witness that is behind can both sign a fork.
- **A limit of 64 uncosigned blocks** is 1.6 s under load and 32 s at rest. The limit is 5 s instead.
- **Making the mint wait for the tip** would have delayed each round twice, though a wallet asks only once its payment is certified. It waits only for the blocks that ordered those very notes.
- **A flag to go on in place after a loss** would leave two certified versions of an epoch under one key, and notes that nobody had paid for. A declared loss is a restart, which changes the keys.

## What it costs

Four validators and four witnesses. The runs alternate between none and four.

| | No witnesses | Four | Added |
| --- | --- | --- | --- |
| A receipt's acknowledgement, with 140 ms round trips everywhere (simulated; median of 21 for each of three seeds) | 446, 462, 449 ms | 706, 660, 674 ms | 0.23 s |
| From an epoch's end to its payouts, likewise (median of 5) | 1.45, 1.55, 1.33 s | 1.62, 1.67, 1.73 s | 0.23 s |
| `/v1/supply` on a devnet (median of about 110) | 23, 22, 36 ms | 34, 36, 51 ms | 13 ms |
| From an epoch's end to its payouts there (median of 3) | 1,070, 1,076, 1,081 ms | 1,087, 1,097, 1,094 ms | 17 ms |
| A validator's CPU time for each block there | 13.0, 13.3, 14.8 ms | 19.9, 19.7, 17.8 ms | 5.4 ms |
| A witness's | | 3.0, 3.0, 2.8 ms | |

The devnets had two relays, five probers and 8 s epochs, on five cores of a busy AMD EPYC. The simulated rows are printed by `witnesses_add_under_five_one_way_trips_to_an_answer_and_to_a_payout`.

The floor of this design is three one-way trips, or 210 ms: one to certify the head, and two to cosign it. A witness keeps four requests waiting at each validator, so that a head does not wait for the answer to the last.
The CPU cost is for each block, and not for each receipt. Nothing was measured with 31 validators, or under a flood.

## Smaller limits

- If over `g` witnesses lose their disks together with a quorum of validators, only relays and probers are left to object.
- A past quorum's keys can lead away a witness that has been off since their time, if no sitting validator answers it.
- A witness cannot check the copies, so a lying validator that reaches it first can spoil them. That costs only the chance to heal without a disk.
- A client shows its last head to a validator about every six epochs, which tells that validator when it last asked.

## The checks

The outside check that had failed 5 of its 8 trials passed all 8, with whole folders restored and with only `data`. In all of them the devnet had its four witnesses.
With `--witnesses 0` nothing went back either, but 2 of the 8 trials stayed halted when the fourth validator returned, as did 5 of 5 shorter runs of such trials. In the two whose heights were read, the other three had
certified 1 or 2 blocks after the fourth went down. Those were then on no disk, and only witnesses keep copies.
`restores.rs` in the validator's simulation has the other cases, and a storm runs with a witness that lies, dies and forgets.
