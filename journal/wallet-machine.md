# The wallet as one state machine

This replaces [the first wallet](wallet.md) and [its rounding of change](fewer-notes.md). [The client](../docs/design/payments.md#the-wallet) says how it is now.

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

## The rules that keep purchases unlinked

Validators see each purse as one pseudonym, with its relays, times and bytes. The wallet keeps that from leading to the account, or to the next purse.

- **Stock.** Notes are bought ahead, of 256 MiB or at most a third of the wallet. Notes and purses together hold at most 2 notes' worth (3 with two lanes), or what was spent in the last 2 hours, up to 16. When half the notes are gone and there is room, it buys more: at a random moment in the next 3 hours, or the next 1/4 epoch if it is busy or nearly out.
- **Surplus.** What is over that limit goes back to the account. A purse first withdraws it as whole blind notes. Each step waits up to an hour.
- **A purse's life.** It takes notes for a day, or until it has had 256 MiB, and is then spent to its end. Its last channel takes all that is left. One whose remainder can buy nothing takes notes for a second term.
- **Its relays.** A purse pays only the relays that its own passes have shown, and those of an invitation that no other has paid. The next purse buys its first pass when the last has under 64 MiB. The client then leaves the old one's relays as their channels run out.
  Another purse pays such a relay only if nothing else works, or to keep an open connection alive.
- **Lanes.** With `hops = "two"`, first hops and exits have separate purses and passes. Each probe's purse buys at most 4 channels, and is emptied into the account after its epoch.
- **Refusals.** A note that was shown in a refused payment goes into no other purse, and is reclaimed only into that one.
- The account is read only when somebody looks at the balance, or credit is running out. Requests that name it go last through the relays that hold its channels.

## The wallet's smaller limits

Money:

- Payments come from the account. A running client adds its notes as needed. Purses, or a stopped client's notes, take a `wallet collect` first.
- What others pay into the account, or another machine pays from it, shows within 10 s while the page or `/v1/status` is being read, and otherwise when credit runs low. This machine's commands show at once.
- The balance is an upper bound. It can lack the last 20 s of traffic before a kill, and what another device of the same key has spent. That device is noticed when it signs on one of this one's channels, writes the memo, or has a payment of this one's refused. While the balance is being read, their shared purses are then read every 10 s, and twice a second for a minute after it spends.
- Junk with valid TLS framing is paid for until the application hangs up. Junk in other protocols is paid for unless a library caller rejects it. So is an upload that a relay acknowledges and drops.

Privacy:

- A newcomer's first withdrawal comes just before its first channels, so timing links them. Later, a relay that compares addresses with a validator or another relay can link an account to a channel.
- The first look at the balance in a run asks about the account, each purse and the next note within 4 s, so timing can link them. A start prints the balance, unless it has `--json`.
- A recovery shows a lane's live purses together, and one unspent note. A copy that is running [may put that note](bugs/bug-n130-restore-shows-live-notes.md) into a new purse. The sweep of format 1 shows all of the old notes and channels.
- `wallet collect` neither waits nor rounds, so times and amounts can link the purses to the account. A surplus shows only its number of notes, unless its deposit is on its way just as an era ends.
- With two hops, a client that is offline or blocked while a user waits dials all but one of its exits, and needs a new pass for more. If [both copies of its log of dials](bugs/bug-p8-forgotten-dials.md) are lost or old, it knows only of the relays at which it still has channels.
- A new relay is taken only from a deal that `f + 1` validators have signed. So a client whose only routes are relays that lie can be shown nothing, until it has another route, but not their friends.
- A client that has been off tells a halted ledger from a replay of old checkpoints only by the word of `f + 1` validators. So that many who have left since then, and run its only relay, can [read its passes](bugs/bug-k16-old-keys-and-lists.md), though no other request.
- Only the handshake imitates a browser (what is still visible).

## What is left

- That first look, and a newcomer's first purse, can be linked to the account by timing. Reads that went to one validator with a proof, and not through the log, would leave only that one able to.
- A purse that serves a second term joins two pseudonyms, and one relay that is paid to keep a connection alive is a weak link between two.
- The sweep shows all of a wallet's old notes together, as a restore did, also when it has its file.
- A fifth cannot be kept under 20 MiB, or beside relays that have vanished with it, since a channel needs 4 MiB.
- A gift that is used over several days pays 1 MiB for each, since a renewal does not put off a channel's expiry.
