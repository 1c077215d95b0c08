# field: A fake IP that is kept through a restart leads to another site

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With 500 names on each side of a restart, about 4 addresses changed hands. A proxy also refused the fake IPs.
- **Cause.** An address was 16 bits of the name's hash, in a table that belonged to one run of the device.
- **Fix.** The client owns the table, and translates at each dial. Addresses are given in turn, and `data/stand-ins` keeps the turn. Saving the table would have kept old addresses working, but would put a history of sites on disk.
- **Tests.** `a_fake_ip_of_an_earlier_run_is_given_to_no_other_name`, `no_address_of_an_earlier_run_is_given_to_another_name`, `the_proxy_takes_the_tuns_fake_ips`.
- **Cost.** One synced write for 128 names. A name has a new address after a restart. Addresses are still used again after 65,536, or sooner if the data folder is lost or restored.
