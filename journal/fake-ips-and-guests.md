# Fake IPs and guests

**The problem.** A fake IP stands for a name that someone looked up. There are 65,536, so a guest can try them all ([clients4 7](bugs/bug-clients4-7-guest-reads-lookups.md)). All options were reasoned, and only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Answer no reverse lookups | Needed, but a connection to the address names the site as well. |
| Give addresses out in a secret order | A scan of 65,536 still takes seconds. It would also break the saved turn, which keeps an old address from leading to another site. |
| Shut a guest out after some misses | It can look up all free addresses itself, and then never misses. A stale address after a restart is an honest miss. |
| A table for each source address | A guest may ask by IPv6 and connect by IPv4, and a cluster's resolver asks for its other containers. |
| **One table for the user, and one for all guests** | Chosen. |
| The same, with no exception | A hotspot's dnsmasq, and Docker's resolver, ask as the machine. No site would load on their guests. |
| Send a guest's connection where its TLS or HTTP header says | It would close the rest for the web, but not for SSH or UDP. Not tried. |

**Who is a guest.** We first meant to look each connection up in `/proc/net`, as the check for loopback does, since a masquerade gives a guest the TUN's own address. That reads the whole table for each packet that opens a flow, and misses unconnected UDP sockets. Instead the filter has a NAT chain that comes first and changes nothing. No later masquerade then applies, and the source address tells.

**The exception** holds only while some socket on the machine has UDP port 53, and only for 30 s after a lookup. So a guest cannot scan the past, but one that keeps scanning sees the present.
