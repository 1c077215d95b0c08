# K3: The client stays on a dead path beside a funded one that works

**Fixed.**

- **How it showed.** After 25 cancellations, connections got no byte for 120 s. With that relay killed, 1 MB came in 0.2 s.
- **Cause.** A path with no credit was merely unreliable, and a site stays on an unreliable exit if the other is unreliable too.
- **Fix.** A credit-blocked path ranks as `Unfunded`, below every poor one, and no site is kept on it.
- **Tests.** `a_site_leaves_an_exit_that_gives_no_credit_even_for_one_with_a_bad_record`. The first case, run again, is served until both relays have carried their whole deposits, at the 35th of its 60 cancellations.
- **Cost.** A site may change its exit while the old one is short of credit only for a moment.
- **Tries at breaking it.** Only read, with nothing found. The outside check's 40 cancellations were run again, and pass.
