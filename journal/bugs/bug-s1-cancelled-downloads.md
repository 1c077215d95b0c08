# S1: Cancelled downloads make a funded channel unusable

**Fixed.**

- **How it showed.** After 20 cancellations no page came in 60 s, with 131 MB prepaid. With the ledger up it took 40. Also reported as K2.
- **Cause.** What was on its way at a cancellation was never paid for, and took up the credit window for good. The only cure was a new channel, which needs the ledger and is rationed.
- **Fix.** The client counts the payload that reaches it on cancelled streams (`transport/src/arrivals.rs`). Once a relay has said `CreditBlocked` and no channel has come in 0.5 s, it signs for that,
  up to 1/8 of the first window for each stream that was dropped before its end (`session/src/cancelled.rs`). Bytes that were rejected, or garbled, never count. The relay is unchanged, so a client that takes and runs gains no more.
- **Tests.** Both `without_the_ledger_cancelled_downloads_…`, and the unit tests of those two files. Run again, 100 kB comes at once after each of 40 cancellations.
  The simulation's `cancels` world bounds what is paid. It passes without the fix too, since its users read what comes and so wear the window less.
- **A reviewer's verdict on `Metering`,** by reading. It was loose for a user who cancels: it allowed the most for every cancellation, whatever arrived, and summed both hops.
  It now also holds each relay to what the site sent and the user's sockets read. One stream could use what was allowed for others that had brought nothing, and each now has its own 128 KiB (`a_cancelled_stream_cannot_use_up_what_is_allowed_for_others`).
- **Cost.** A user pays up to 128 KiB for each cancelled download, while the window is worn. A relay that sends junk can have as much, since junk and a cancellation look alike. It must really send it,
  and declare a shortage, which makes it the last choice for new connections only for as long as it keeps saying so. Debt from connections that broke is still never paid, since the client cannot count it.
- **Tries at breaking it.** A hostile relay was run, and earned by denying streams: [N13](bug-n13-junk-on-denied-streams.md), which is fixed. By reading, only unpadded payload that has arrived is counted, once and above replays, and the relay's credit rule is unchanged. A relay can still have up to 128 KiB more than before from each stream that the client drops before its end, and one brief shortage is enough for that until a new channel comes.

## Why junk cannot earn nothing more

Three things were asked for: cancelled downloads leave a channel usable with no ledger, a client that takes and runs gains no more, and a relay that sends junk gains no more. They cannot all hold.

1. Take an honest relay, no ledger, and a user who cancels download after download. Each leaves bytes that were sent and not taken, and the channel must go on serving.
2. The relay cannot tell those from bytes that a cheat took and denies. So it can leave only one window unpaid, and beyond that the client must pay for some of each cancelled download.
3. Now take a relay that replaces the untaken bytes with junk of the same lengths, and says the same things at the same times. No application reads them, and the client has no key to the site's TLS. So the client sees no difference, and pays the same.

Only the amount can be chosen. 128 KiB is twice what ends a shortage, and a smaller sum would leave a cancelling user a smaller window. The junk must really be sent, so no relay is paid for bandwidth that it did not spend.
