# Allowances: gifts that renew

## The problem

A trial of a99c1319 as a circumvention service found that a user with no credit has no internet, and so no way to ask for more. A monthly top-up meant getting two million new links to people
who are offline. And the founding guide copied the treasury's key into a running client.

## Where the money waits

Only the last option was built. The others' figures are arithmetic, for two million users with 2 GB a month.

| Option | Cost | Why not |
| --- | --- | --- |
| The giver sends transfers each month | Two million transfers, and a key that is online | It must learn every account, and pays those who have left |
| The ledger pays when a period falls due | Two million writes a month, most to accounts on disk | It pays those who have left, and their credit piles up |
| A link holds twelve gifts, each locked until its month | 48 PB paid in advance, and 24 million accounts | It ends, and unused months pile up |
| **The holder collects from the giver's account** | One query and one named payment for each period that is used | |

An allowance holds no money, so the supply has no new part, and `verify` and the checker conserve it as they are. The giver's balance caps all its allowances together.
A treasury gives its office an allowance in the same way, and then needs no key online.

## One way to give, and one to take

An allowance is a [campaign's](campaigns.md) gift with terms attached, also when there is only one. So links did not change, a newcomer still needs two requests, and an a99c1319 client can take the first period
and find the rest after an upgrade. The terms are a second transaction, since a batch's encoding is released. A listing shows no link until both have run.

The allowance belongs to the account that took the gift, and not to the link. A link stays in a chat for ever, and a restore from the phrase has no link. We first meant to bind it on any transfer out of the gift.
But the payee does not sign that, so anyone could have filled an account's 16 slots for about 50 MB. So a withdrawal binds it at once, and after a transfer the wallet accepts it.

A period is one more named payment in the outbox. Its request id and its name follow from the period, and the ledger alone says whether it ran. It needed no new field in `Entry`, and no way to guess at repeats.

## Not all at once

| Option | Result |
| --- | --- |
| Periods count from the taking | A crowd that joins in a blackout returns together, each month |
| A fixed grid with a random phase for each | Even, but some get a second period seconds after the first, and the giver pays half a period more on average |
| Clients wait a random time | Those who have run out cannot wait, and who does not wait tells the giver so |
| **The first period is shorter by up to a quarter** | Two million who join together fall due over 7.5 days, at 3 a second. It costs an eighth of a period, once. |

## What a client does

It collects every period, even while it rests. Collecting only when credit is low would save the giver's money, but the count of periods would then measure her traffic. So credit that she collects and does not use stays hers,
and a cap is the giver's bound on that. The giver learns in which periods she was online.

The next due time is in a file beside the key, so a start names no account. Other questions wait until the account has been used anyway: after a gift, once a day, and once an epoch while it is empty.
It reads the giver's balance before it signs, since each refusal would add to her history for as long as the giver is short.

## Memory

`cargo run --release -p tollgate-ledger --example allowances` made 2,000,896 in full batches, once. They added 117 MB of resident memory, or 58 bytes each, and 102 MB to a snapshot.
The records are 56 bytes and the index about 10 by arithmetic, so the run probably reused some freed memory. Expect up to 132 MB. The speed of collecting was not measured.

No account is stored: a pointer's key is 16 bytes of a hash of the holder and her slot. Each allowance pays a transfer's fee for this, as an account that is kept for ever does. Each period pays another, for two names in the archive.
A batch adds about 170 bytes, which matters only for allowances that are given one at a time. One that has ended keeps its 32 bytes, so that its giver's list stays whole.

## On the real programs

This was run once, on a devnet with 60 MB every 25 s. The user spent all she had three times, was refused until the next period, and was then online with no action of hers. She fetched 203 MB from four periods.
Her client was killed for two periods, two validators were killed, and a restore from the phrase then collected exactly one. A cap and a revocation each showed on her page.

## Wrong guesses

- That a capped allowance needs no polling. A running client then missed periods after the cap was raised. It now asks twice in a period.
- That a campaign's name was enough to revoke it. A giver that lost its files, with a name that it had not chosen, would have paid for ever. The ledger now lists a giver's batches.
- That a plain order need not ask about allowances. An outside test lost the files and repeated a name without `--every`, and the wallet then listed plain gifts and could not revoke them. Every order now asks, and a name keeps its period.
- That an allowance with no room could just be refused. The refusal held up the other 16.

## What is left

- **One `Intent` for every payment was not built.** Serials, lists' takeovers and `owner/turn.rs` are as they were. That design needs every list to have a name, which breaks the released `send-list FILE`, and about 80 tests of interruptions
  state today's answers. A way in: add `send-list --name` with line ids of `(name, payee, amount, occurrence)` over `Origin::KeepsId`, warn for one release, and then delete `outbox/list.rs`. The false entries (`serial`, the confirmation) can become their own records first.
- An allowance cannot move to another giver's account. After a theft of the office's key, its users need new links.
- An office collects by `wallet allowances` or a running client. The ledger could collect for it when a user finds it short.
- While a giver is short, each of its holders asks once an epoch: 3,300 pairs of queries a second if all two million are due. That was not tried under load.
- The translations of the page's new sentences are by a model, and unreviewed.
