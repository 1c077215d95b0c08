# device 6: The TUN's upkeep misses routes, addresses and chains

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After `tollgate0` went down and up, or lost its address or a table, connections were refused. After the chain `prerouting` was flushed, a guest reached sites directly.
- **Cause.** Upkeep looked only at the rules' priorities and at one chain. It also began only once the client had joined, so a firewall's reload during a join left the machine open.
- **Fix.** It runs from the moment that the filter is set, compares the whole table with its listing, and checks the link, its addresses and both routing tables. The direct ranges are now part of the rules, so no set can be emptied unseen.
- **Tests.** `each_of_the_tuns_chains_routes_and_addresses_comes_back`, `the_tuns_filter_comes_back_while_the_client_joins`.
- **Cost.** 5 short processes a second, where there were 3.
- **Rejected, and wrong guesses.** Loading the filter every second, which fills audit logs. Trusting one listing, which another program may already have damaged: two loads must agree.
- **What is left.** After a flush, guests and sockets that name their own address can leave directly until the next check, for up to 1 s.
