# known 1: With four witnesses, a restore after a bulk gift loses confirmed transfers

**Fixed.** It is also J2.

- **Found by** an outside test.
- **How it showed.** All four validators were backed up, 1,000 gifts and a transfer were confirmed, and all were restored. They stayed `rolled_back`, and the only way on was to declare the transfer lost.
- **Cause.** Every validator sent every witness its own copy of each block, so copies were limited to 64 KiB, and one larger block cut off all that followed. Three more gaps had the same effect. A witness kept 16 MiB, in memory. It was sent only the last 64 blocks, even if nobody had cosigned those before. And it kept the copy of whichever validator it had chosen, which might lie.
- **Fix.**
  - A large block is sealed in parts of about 256 KiB, with a nonce derived from the content. Validators send the parts' digests with the head. Once over a third name the same, the witness fetches each part from one of them, and cosigns only when all are on its disk.
  - A small block, or a large one's votes, differs between validators. The witness keeps it from more validators than may lie, and the engine picks out what is proved.
  - Validators offer every block that no quorum has cosigned. They offer a head without its own finalization only when cosignatures are late.
  - The journal's full files are renamed instead of overwritten, up to `max_copy_bytes`. A start still reads only two.
  - Copies go back in pieces, since a request holds 512 KiB.
- **Options that were dropped.** Raising the limit would send a witness each block 31 times in a committee of 31. Fetching after the head was accepted leaves a witness with a head that it cannot give back, if the validators die in between. Fetching from the first validator that offers lets one liar spoil every witness's copy, or fill its disk.
- **What failed.** The first fix halved the limit for a small block, to leave room for its votes. An outside test found that witnesses of the last release, which fetch no parts, then lost blocks of 500 gifts that they used to keep. The limit is as it was again. Only that test's script checks this. Larger blocks are safe only once the witnesses are upgraded.
- **Tests.** `witnesses_give_back_large_blocks_even_from_while_they_were_away`, `a_liar_that_comes_first_can_neither_spoil_a_copy_nor_leave_it_out`, `the_files_take_turns_and_stay_bounded_and_every_copy_in_them_is_given_back`.
- **What remains.** A backup from before the oldest copy halts the ledger until a loss is declared. A validator that names the parts and then withholds them adds 1 s to each round of 12 parts.
- **Cost.** A witness downloads and syncs the whole log, so the third slowest of four bounds the log's rate. It needs up to 4 GB of disk, where it needed 32 MiB. An answer from a large block waits for one more round trip and the transfer. Each validator reads and seals every block once more.
- **A longer restore.** With 12 orders of 40,000 gifts over 25 epochs, and the witnesses killed too, 1,100 blocks and 47 MB came back in 34 s.

## Under the flood

`tollgate-lab flood --channels 200000 --relays 2000 --witnesses N`, in turns. Everything shared 5 cores of a busy machine, in a lightly optimised build with its files in memory, so the runs are noisy and count no sync. They compare with no witnesses at all, since the flood had none before.

| | No witnesses | Four |
| --- | --- | --- |
| Receipts a second | 67,000; 93,000; 74,000 | 78,000; 51,000; 62,000 |
| A validator's CPU for a receipt, in µs | 13.4; 11.9; 13.7 | 14.3; 17.0; 17.1 |
| The longest wait for a payout, in s | 3.0; 2.2; 2.8 | 2.6; 3.9; 3.2 |

Each witness stored 27 MiB, or about 140 bytes a receipt. So 200,000 receipts a second need about 220 Mbit/s at each witness, and 4 GB holds 28 million receipts. The full flood was not run.
