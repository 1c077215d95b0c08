# An exit's UDP ports across restarts

**The problem.** A server goes on sending to a flow after its user has gone. If the exit gives that port to another user of the
same server, she gets those datagrams. A quarantine of 2 minutes prevents that within a run. Across runs a99c1319 relied on an
unsynced file in `data`. An outside test killed an exit, emptied `data`, and had 2 flows of 120 get another user's datagrams.
A power cut or an old copy of `data` loses entries in the same way ([device 10](bugs/bug-device-10-restart-forgets-ports.md)).

A run is safe only if it knows every port of the last 2 minutes, or waits that long. So the question is how a run can know that a list is complete.

| Option | Verdict (reasoned, unless it has numbers) |
| --- | --- |
| Prefer ports from 61,000 up in a run's first 2 minutes (a99c1319) | Two short runs share that small range: 6 clashes in 200 flows. Removed. |
| Wait 2 minutes after every start | Safe, but a new network has no UDP, and every crash costs calls and DNS. |
| Wait, unless a clean stop left a synced list | A kill still costs 2 minutes. And a copy of `data` that was taken while the exit was stopped brings back a list that looks whole. |
| Sync each port to `data` | Puts a sync before each DNS query, and an old copy still looks whole. |
| A list in `data`, and the run's number in shared memory | A copy taken during the last run has the right number and lacks the later ports. This was our first idea. |
| Count runs by the account's nonce | Has the same hole, and fails while the ledger is halted. |
| **The list itself in shared memory** | Chosen. No backup has it, a kill keeps it, and it is off the disk, which may hang. |

**The rule.** An exit serves UDP once one of these holds:

1. It has run for 2 minutes.
2. It found its last run's list, that list was complete, and that run was alive under 2 minutes ago.
3. The ledger shows that its key has no bond, so it has had no users. A new network therefore carries UDP at once.

The age limit in 2 is for a standby machine, or a container, that takes the same key and address in between. It leaves no trace
in this machine's memory. But it would have had to wait 2 minutes itself. To show that it is alive, a run rewrites its list every 10 s.

**The refusal** is `Forbidden`. a99c1319's clients try their other exits after it, and blame nobody; after `Busy` or `Refused`
they would mark the exit down. It is given before the limit on failed dials, which would turn the 301st into `Busy`.

**On the programs.** After a kill and an emptied `data`, all 360 new flows were served within 4 s, and none got another user's datagrams.
With the list deleted too, an a99c1319 client with a second exit had 400 of 400 flows answered, and avoided neither exit. With both exits refusing, UDP came back when the first one's 2 minutes ended.

**What it costs.** An exit has no UDP for 2 minutes after a reboot, a new container, a move, a stop of over 2 minutes, the upgrade from
a99c1319, and any restart on a system other than Linux. TCP is not affected. A user with only that exit has no UDP meanwhile.

## Several exits on one machine

Exits with different keys shared no list. So two on one address, or a new key within 2 minutes, could meet each other's ports.

| Option | Verdict (reasoned) |
| --- | --- |
| Keep each socket open through its quarantine | 120,000 descriptors at 1,000 flows a second, a port is then taken for every destination, and a kill frees them all. |
| Lease blocks of ports, by keeping one bound | It reaches containers on the host's network, but a kill ends the leases, and a busy exit takes them all. |
| Read the other exits' lists | The shipped unit gives each service its own user and folder. |
| **One table in `/dev/shm`, which every user may write** | Chosen. Binding the port is the lock, and it outlives a kill. |

A slot has 4 bytes for each port and each of 64 checksums of a destination. So it takes up to 7 MB with Linux's usual ports, and a flow costs one read and two writes. Exits on one machine now share each destination's ports, even with different addresses. Any local user can read those ports and checksums, as she could read the open sockets.

**What is left.** Exits that share an address and no `/dev/shm`, such as containers on the host's network or machines behind one NAT, and a neighbour of an earlier release. systemd deletes the table when its maker's service stops, which loses that exit's ports, and the others' for up to 10 s.
A virtual machine that is restored with its memory goes on with an old quarantine.
