# N44: An exit is paid for junk, and for uploads that it drops

**Open.** An exit that contacts no site is still paid for junk that an application reads before it hangs up, and for an upload that the exit acknowledges and drops.

- **Found by.** The check of the promises, row 56. The documents had admitted it.
- **How it showed.** A client signed for junk, and for an upload, at an exit that contacted no site. In the lab such a cheat was paid [1.003 to 1.016 times](../lab-fairness.md) what it delivered.
- **Cause.** The client is a proxy. It lacks the keys of the application's TLS, and only the exit hears the site's TCP acknowledgements, which are not signed.
- **Fix.** None beyond what was there: the client [follows TLS framing](../relay-choice.md#junk), pays only for what the application takes, and leaves a relay after three quick hang-ups.
  No rule can do the rest. Take an honest exit whose user hangs up after the first answer, or whose site reads an upload and says nothing. A cheat that sends random records of the same sizes, or drops the upload, shows the client the same.
  A client that paid neither would leave the honest exit unpaid, and that debt [wears the credit window](bug-s1-cancelled-downloads.md) until the channel stalls. Telling them apart takes the application's keys, or a site that signs what it receives.
- **Tests.** Expected to fail: `junk_that_an_application_reads_is_not_paid_for`, `an_upload_that_an_exit_acknowledges_and_drops_is_not_paid_for`. Of the bound: `junk_earns_an_exit_only_what_the_application_reads_of_it`, `a_dropped_upload_earns_an_exit_no_more_than_was_sent_and_acknowledged`.
- **Cost.** None.
- **Tries at breaking it.** By reading only. Paying for an upload only once an answer comes does not help, since the exit can make the answer up.
  A tester checked the argument, and found it sound.
  A later reader found one gap, and tried no code. The argument leaves out what the client could ask for itself: with a TLS handshake of its own, it could catch an exit that contacts no site at all.
  That would not stop the pay. The cheat would then pass each handshake on, and forge or drop only the records after it. The client sees only the lengths and times of those, and the cheat can make them an honest exit's.
  To check those records too, the client would need requests of its own that an exit cannot tell from the application's, to the same sites. It knows neither the application's requests nor its handshake's secrets, and a cheat can serve in full whatever looks different.

## Leaving an exit that keeps doing it

The share of failures has a half-life of 3 connections. Junk on every third peaks at 0.41, under the limit of 0.5, so such an exit was never left.
The client now keeps an account for each exit (`crates/session/src/paths/waste.rs`), and avoids it for a day once spoiled connections pass 1 MiB plus 2% of the rest.

| Option | Trouble |
| --- | --- |
| Count failed connections for longer | It counts those that cost nothing too. |
| Count every byte of a spoiled connection | One cancelled download of 2 MB condemns an honest exit, and one site can chase a visitor from exit to exit. |
| **The same, up to 128 KiB for each site** | Chosen. It takes 9 sites. The 2% is of counted bytes, so junk that an application reads for longer is undercounted. |
| Ban the exit outright | Breaks promise 5 when it is the only one with a channel. It is a last resort instead. |

On the simulated network, an exit that spoiled every third page of 100 kB was poor after 12 of them. It went on serving while it was alone, and got none of the next 36 once another exit was there.
An honest exit kept its place through 20 dead sites and 20 junk answers from one site. Both tests are in `crates/client/tests/client/exits.rs`.

Still open: dropped uploads; junk that fits in the application's socket, so that no write fails; junk for 8 sites or fewer; and plain HTTP through the HTTP proxy, which reports no hang-ups.
A restart clears the account. A user who cancels downloads from 9 sites and completes little, or a page with 9 hostile domains, moves the client off an honest exit. How often real users do that was not measured.
