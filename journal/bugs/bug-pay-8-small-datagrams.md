# pay 8: Small datagrams take an exit over its speed limit

**Fixed.**

- **Found by** an outside test. It is also traffic 12.
- **How it showed.** With 8-byte datagrams, a relay of 1 Mbps sent 3.84.
- **Cause.** IP and UDP headers were charged to neither the scheduler nor the quota.
- **Fix.** Both are charged for each forwarded datagram. The user is not.
- **Tests.** `the_headers_of_small_datagrams_count_against_the_speed_limit`.
- **Cost.** Headers count at IPv6's size, so an IPv4 datagram counts 20 bytes too many.
