# N50: Without the ledger, a download begins on a path that is nearly spent

**Fixed.**

- **Found by** the check of the promises.
- **How it showed.** In a long halt, a download began on a path with 0.6 MB left, beside two with 66 MB each, and timed out.
- **Cause.** The choice of a path asked only whether it had any money, and a site stayed on its exit to the last byte. A connection cannot change its exit, so it then waited for the ledger.
- **Fix.** A path that is waiting for a channel takes no new connection while another has 4 times its money, if it has under 8 MiB or the last opening failed. Its sites move. The rule is relative, so every path is still spent to its end.
  What each path has left is read when a connection is placed. With the figures of the last plan, the test still failed.
- **Tests.** `without_the_ledger_a_download_does_not_begin_on_a_path_that_is_nearly_spent`.
- **Cost.** In a halt a site may change its exit while the old one still has money, which can end a login. So may one that connects in the second or so that a path's last 8 MiB wait for a successor.
- **Tries at breaking it.** A download that is longer than its own path's money still stops there, since its length is not known beforehand.
  A tester ran downloads, uploads and cancellations in a halt. None stalled until every path was nearly spent; before the fix one stalled beside 66 MB.

## J73: why a longer download cannot be saved

Its exit holds the socket to the site, so it cannot move. The other paths' deposits are payable only to their own relays, and only the ledger can move them. So it goes on only if its exit works unpaid, which any client could claim. It waits, and resumes when the ledger does.
