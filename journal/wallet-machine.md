# The wallet as one state machine

This replaces [the first wallet](wallet.md) and [its rounding of change](fewer-notes.md). [The client](../docs/client.md#the-wallet) says how it is now.

## The problem

A note's state was its membership of 12 collections, under four async locks. 25 bugs came from that, and [N227](bugs/bug-n227-two-devices-count-change-twice.md) was the last.
A restore searched every week of the network's life. Fees took 19% of a 60 MB gift, and a 2 GB wallet had 855 MB at relays after 140 MB of use.

## The choice

`Machine::handle(event, now)` returns actions. After each event it looks at its record afresh and starts whatever is due, so a crash needs no code of its own. The outbox stays in the driver:
it is sound, has its own file, and meets the machine only at the account's nonce.

One rule keeps a balance right. Credit moves from the account to notes, to purses, and for probers back. When one place differs from the record, its neighbours are doubted, and no balance is given until nothing is.

## The options

Those that lost were reasoned, and not built.

| Question | Lost | Why | Chosen |
| --- | --- | --- | --- |
| A purse's key | A count for each lane | Emptied purses leave gaps, so a restore needs a gap limit, and shows purses that are yet to be used | The index of its first note |
| When may the memo forget a purse? | When it is seen empty | A device with an old file may refill it, and the phrase would never find that note | `oldest` trails `floor`, and moves once the notes bought under the last floor are spent |
| The same | A purse takes only the next 16 notes | Every restore would show a light user's last 200 days, and a download of over 4 GiB would chain two purses | The same |
| Whose withdrawal was that? | Compare ranges | Two devices order the very same notes | The memo's random nonce |
| The stock | 16 notes when credit arrives | A 2 GB wallet could give nothing to a friend, since only the account can be sent | 2, and up to 16 by recent use; never over a third |
| A note in a refused payment | Leave it for whoever is next | A relay could link a user's two lanes by leaving | Its purse buys a pass with it, if the other lane is waiting |
| The same, when its era has ended | Reclaim it to the account | Each era's end would link the purses of all who paid just after it | Reclaim it into that purse |
| A remainder under 2 fees | Move it to the next purse, or to the account | Either is a link, and a transfer that a second device counts twice | The purse serves a second term |
| A download that outlasts its purse | Refill that purse | A user who always has a connection open would keep one purse for life | The next purse pays that one relay, and new connections go elsewhere |
| Small wallets | Smaller channels | A fifth of 60 MB means 5 openings and a pass: 10.5% | Renewals, for 64 KiB each |
| The sweep of format 1 | Trust the file where it seems whole | It would show less, but one wrong guess sets `is_swept` over credit that is then lost for good | Search everything once |

## Numbers

All are from tests, with a real ledger on simulated time.

| | Before | Now | Test |
| --- | --- | --- | --- |
| Fees, of a 60 MB gift that is used in a day | 19% | 4.7% | `fees_take_under_a_twentieth_of_a_small_gift…` |
| The most of it at relays, while it is over 20 MiB | | 15.5% | The same |
| Ledger requests before a newcomer has a channel | | 2 | `a_newcomer_has_her_first_channel_after_two_requests` |
| Days on which a daily user's purse is active | | 2 to 11, over 30 purses; no two share a relay | `in_half_a_year_no_two_purses_share_a_relay…` |

## Wrong guesses

- **That a newcomer's gift could stay in the outbox.** Her first withdrawal pulls it, and after a kill the gift only looks spent. The memo now names it, which outlasts the ledger's memory of the transaction.
- **That a start need not ask about a note.** An old file would then count a note that a later run had put into a new purse. So the first look at the balance asks, and a client that nobody looks at asks nothing.
- **That 12 seeds were enough.** Three wrong balances beside a second device showed at seeds 4, 39 and 53, and 89 was like 53. Each was a doubt that was not passed on: to the notes of an earlier run's withdrawal,
  from an emptied purse to the account, and from a changed purse to the memo when no note was left. Only about 160 seeds have been tried, so run thousands, with `SEEDS=`.
- **That the code would shrink by 2,000 lines.** The crate's `src` grew from about 5,970 lines to 6,725. The machine is 2,195, and 615 in all read and sweep format 1.
- **That a spent purse's relay would be left once its channel ran out.** When all channels expired together, the last session was the only path, and was paid. The pool now first tries a relay that links nothing.

## What is left

- That first look, and a newcomer's first purse, can be linked to the account by timing. Reads that went to one validator with a proof, and not through the log, would leave only that one able to.
- A purse that serves a second term joins two pseudonyms, and one relay that is paid to keep a connection alive is a weak link between two.
- The sweep shows all of a wallet's old notes together, as a restore did, also when it has its file.
- A fifth cannot be kept under 20 MiB, or beside relays that have vanished with it, since a channel needs 4 MiB.
- A gift that is used over several days pays 1 MiB for each, since a renewal does not put off a channel's expiry.
