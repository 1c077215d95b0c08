# device 9: A leak test fails now and then with no leak

**Fixed.**

- **Found by** a run of the tests.
- **How it showed.** `no_application_follows_the_client_round_the_tun_to_a_mirror` failed once, at `nft list counter`.
- **Cause.** `grep -q` ends at its first match, `nft` then dies of `SIGPIPE`, and the scripts set `pipefail`. In a loop, 308 of 4,000 such pipes failed though the counter was 0.
- **Fix.** The scripts' pipes read all their input. No pattern has changed.
