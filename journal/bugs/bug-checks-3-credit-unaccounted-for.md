# checks 3: one note is missing from the books after a restore

**Not a bug.** The check miscounted. No credit was lost, and no figure was wrong.

- **Found by** an outside check of the promises, on seeds 5613 and 5615.
- **How it showed.** `MONEY` and `SHOWN`, and `INVITE` on one: exactly 64 and 256 MiB had left the account of a wallet that had just been restored, and were in none of its notes.
- **Cause.** After `wallet restore`, the check runs a client until its balance has stood still for 6 s. It then kills the client, reads the account from the ledger, and adds that to the notes that the client last showed. A client restocks at a random moment, on that network within 11 s. These two did so as they were killed, so the note was in neither figure.
- **How we know.** Each killed client's file has an unanswered withdrawal of one note of just that size. We started copies of both networks again, on the same programs:

| Seed | The check's total | `wallet balance` on the killed client's folder | `wallet restore` from the phrase alone | Difference |
| --- | ---: | ---: | ---: | ---: |
| 5613 | 240,844,800 | 307,953,664 | 307,953,664 | 64 MiB |
| 5615 | 999,714,529,488 | 999,982,964,944 | 999,982,964,944 | 256 MiB |

- **Fix.** None in Tollgate. The check should read the account amid the equal balances too, and where that differs from the reading after the kill, ask the killed client's folder. We still run the original.
- **What failed.** A first copy read it twelve times, which gave a stale figure longer to heal. It also let `INVITE` allow a renewal's fee wherever a deposit fell short of a whole MiB, which would excuse real losses too. A second reader found both. A second copy read it only once, before the kill, and so could miss a later debit that was never shown.
- **Tests.** `a_note_whose_withdrawal_is_unanswered_at_a_kill_is_found_by_the_folder_and_the_phrase`. It passes with no change.
- **Wrong guesses.** We suspected b125dfd5, and a withdrawal under way as the restore ended. A restore buys no notes, and both had ended 6 s earlier.

## The same runs' other alarms about credit

| Alarm | Seed | Cause |
| --- | --- | --- |
| `INVITE`: a newcomer lacks 8 MiB and 64 KiB | 5613 | The 64 KiB is the fee for a renewal, which is in the log. The check allowed only whole opening fees. |
| `TRUST`: 68,026,368 bytes prepaid at a new relay, where the check allows 64 MiB | 5615 | By reading, a purse's last channel takes a remainder of under 2 MiB, which could buy no other. The check's limit is from a sentence that c20f3a7e's manual no longer had. |
| `STALE`: a balance is 1 MB too high | 5612, 5614 | A second device had bought a channel from the same purse. That is [N193](bug-n193-a-running-copy-counts-spent-credit.md#a-purchase-from-a-shared-purse), which is open. |

## Seed 9701

The check failed in the same way a third time, again with a total of 240,844,800, and was first listed as a possible loss. Its last status had the balance that had stood for 6 s. It killed the client at 1295.0 s and read the ledger by 1295.8 s.
The supply's notes rose by two withdrawals between 1294.7 and 1296.6 s, of which one was another wallet's. That run's folders were gone, so we made the case on purpose, on the real programs.

Each client was stopped or killed 0 to 500 ms after it had saved an order, while it restocked. In a second run, validators were paused, so that the order ran only when the client was gone. Each run was made once.

| | No halt | In a halt |
| --- | ---: | ---: |
| Clients that were signalled at the chosen point, half of them by each signal | 24 | 15 |
| Of those, withdrawals that ran | 24 | 4 |
| Units that no phrase found, by the whole network's supply | 0 | 0 |
| The same after a start from each folder | 0 | 0 |
| Statuses or folders that showed less than the phrase found | 0 | 0 |
| The most by which one showed more, which was the fee of channels that it went on to open | 2.06 MiB | 2.06 MiB |
| Wallets that lacked 64 MiB or more when added up as the check does | 12 | 4 |

Two earlier versions of that script called every case wrong, since they expected a wallet that had just been topped up to pay no fee. The third counts the fees from the supply.

A client could begin to restock while it waited for its relays in a stop. That lost nothing, and has no use. It now buys only what an upload needs: `a_client_that_is_stopping_buys_no_notes_for_its_stock`. The check kills, so this does not help it.
