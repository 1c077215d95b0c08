# J67: Repeated cuts wear out a funded channel's window

**No fix possible** for random cuts. The argument does not cover periodic ones, such as the test's.

- **Found by** the work on [N45](bug-n45-credit-window-discount.md).
- **How it shows.** With no ledger, a channel whose sessions keep dying with a window in flight ends up with no credit.
- **Cause.** Those bytes are never paid for, and a relay cannot tell them from bytes that a cheat took.
- **Why it has no fix.** Either the relay goes on serving, and a cheat takes a window at each cut, or the user pays for bytes that never came. Each breaks another promise, and N45 has the numbers.
- **Two more ideas, by arithmetic alone.** Sending less at a time does not help: a cut every 5 round trips loses a sixth of what is sent, at any speed. A floor of 64 KiB for each new session, up to 9/32 of all that was paid, would keep that channel going. But a cheat who had paid for 1 GB could then take 280 MB, where the window allows about 40.
- **Tests.** Expected to fail: `a_channel_that_is_cut_every_five_round_trips_keeps_serving`.

## The argument, checked

Only a cut that ends the session counts, since a resumed session resends what was lost and is paid for it. Let such a cut come in each round trip with probability `p`, whatever came before.

1. A byte is unpaid for at least a round trip after it is sent, so it is lost with probability `p` or more, however the relay paces it. By the time a client has paid `P`, about `P x p / (1 - p)` is lost.
2. A cheat who reads her last flight and hangs up at the same random moments sends the relay exactly the same messages. So a relay that goes on serving the one gives that much to the other.
3. A relay is promised that unpaid bytes stay under a constant plus `P / 32`. For `p > 1/33` the loss outgrows that, so it must stop, or be paid for bytes that never came.

Sending ciphertext first and its key after the receipt only moves the loss: a cut between the two leaves the user paying for a stream that is gone. Keeping sessions for longer does not help a client that was killed.
One gap: the test's cuts are periodic, so a relay that sent nearly all in a session's first round trip would pass it. That would help no real user. With the ledger up she opens another channel, whose fee covers the loss.
