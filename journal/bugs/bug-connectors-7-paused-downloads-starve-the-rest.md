# connectors 7: Paused downloads slow the other downloads at their exit

**Open.**

- **Found by** an outside test.
- **How it showed.** Another site's download was 10 to 38 times slower beside 120 to 200 paused ones, and 3 kB/s beside 300, at a round trip of 100 ms.
- **Cause.** By reading, it is not the multiplexer's buffer, which is 128 MiB at a client. What a paused application has not taken is unpaid, and takes up the relay's credit window.
- **Fix.** None was tried. A wider window raises what a client can run off with. Paying for what the client holds and its application has not taken would break the promise that she signs only for what was taken.
- **Tests.** Expected to fail: `three_hundred_paused_downloads_do_not_slow_another_tenfold`.
