# N25: A flood from 3 addresses holds up a slow relay's newcomers and probers

**Fixed.**

- **How it showed.** A reviewer ran [R11](bug-r11-stranger-exceeds-the-limit.md)'s limiter alone, on a virtual clock, under floods from 3, 20 and 80 addresses. Up to half of the newcomers waited 4 s for their first answers on a relay of 4 or 8 Mbps, and up to 3 in 10 waited 13 to 15 s at 1 Mbps. At 20 Mbps none waited.
- **Cause.** While the total is used up, a byte costs 100 times as much. The handshake alone then overdrew the newcomer's address, and HTTP/2's first frames waited for that debt.
- **Fix.** The handshake's charge includes 1,600 bytes for the first answers, which then wait for nothing. Once a channel is attached, it has a limit of its own.
- **Tests.** `a_flood_does_not_hold_up_a_newcomers_first_answers_on_a_slow_relay`, in which the wait was 12.6 s. No flood was run against a whole relay.
- **Cost.** 1,600 more bytes count against the quota for each connection. In such a flood, a second handshake or a ledger reply for the same address still waits for the debt, which is now about 6 s at 8 Mbps and 18 s at 1 Mbps.
- **Tries at breaking it.** By reading only. The 1,600 bytes are charged before they are granted, and once for each handshake, so a flood gets nothing free. Nothing was found.
