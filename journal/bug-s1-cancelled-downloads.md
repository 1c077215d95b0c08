# S1: Cancelled downloads make a funded channel unusable

**Fixed.**

- **How it showed.** After 20 cancellations no page came in 60 s, with 131 MB prepaid. With the ledger up it took 40. Also reported as K2.
- **Cause.** What was on its way at a cancellation was never paid for, and took up the credit window for good. The only cure was a new channel, which needs the ledger and is rationed.
- **Fix.** The client counts the payload that reaches it on cancelled streams (`transport/src/arrivals.rs`). Once a relay has said `CreditBlocked` and no channel has come in 0.5 s, it signs for that,
  up to 1/8 of the first window for each stream that was dropped before its end (`session/src/cancelled.rs`). Bytes that were rejected, or garbled, never count. The relay is unchanged, so a client that takes and runs gains no more.
- **Tests.** Both `without_the_ledger_cancelled_downloads_…`, and the unit tests of those two files. Run again, 100 kB comes at once after each of 40 cancellations.
  The simulation's `cancels` world bounds what is paid. It passes without the fix too, since its users read what comes and so wear the window less.
- **A reviewer's verdict on `Metering`,** by reading. It is unchanged for a user who cancels nothing, so no earlier seed is judged more kindly. For one who cancels it is loose: it allows the most for every cancellation, whatever arrived,
  and with two hops it sums both, so the first hop's 1 MiB could hide an overpaid exit. That only what arrived is signed for is checked by this fix's other tests, and not by the simulation.
- **Cost.** A user pays up to 128 KiB for each cancelled download, while the window is worn. A relay that sends junk can have as much, since junk and a cancellation look alike. It must really send it,
  and declare a shortage, which makes it the last choice for new connections only for as long as it keeps saying so. Debt from connections that broke is still never paid, since the client cannot count it.
  Unpaid debt counts against the deposit, so a channel ends with up to one credit window carried, unsigned, and still shown as prepaid.
- **Tries at breaking it.** A hostile relay was run, and earned by denying streams: [N13](bug-n13-junk-on-denied-streams.md), which is fixed. By reading, only unpadded payload that has arrived is counted, once and above replays, and the relay's credit rule is unchanged. A relay can still have up to 128 KiB more than before from each stream that the client drops before its end, and one brief shortage is enough for that until a new channel comes.
