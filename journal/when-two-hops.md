# When a user pays for two hops

## The problem

With `hops = "auto"` a new path began at any relay, so that relays which are not exits would earn too. A user who could reach every exit was measured paying 429 MB for 300, and gained nothing by it.

## Options

These are from the pool's model (`paths/tests/length.rs`): 4 exits and 8 other relays of 20 Mbps, and 300 MB in downloads of 5 MB from 30 sites, three at a time. The user's own link has no limit.
Each cell is her bill in MB, and her seconds of waiting. They are means of 20 seeds, or of 8 in the last row. Fees are left out.

| Exits blocked, of 4 | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| Any relay first | 441; 44 | 456; 44 | 480; 44 | 528; 45 | 600; 48 |
| Exits first, and two hops only when no direct path is good (not kept) | 300; 43 | 300; 50 | 303; 83 | 309; **123** | 600; 48 |
| **Exits first, and two hops for 2.5 times the expected speed** | 300; 43 | 300; 44 | 300; 83 | 405; 84 | 600; 48 |

The second row made three downloads share one exit beside two idle paths. The third lets the last of them take two hops, but only if a typical download takes over 1 s on every direct path, so pages stay cheap.
It still waits twice as long as the first where two exits are blocked. With all blocked, the first byte comes after 3.4 s and not 3.0, since two exits are tried before any first hop.

## What first hops lose

Their pay is the bill less 300. From a user with no blocked exit it falls from 141 MB to nothing, with three blocked from 228 to 105, and with all blocked, or with `hops = "two"`, it stays 300.
So a volunteer who is no exit earns where a censor makes her useful. Exits' pay does not change. Their load does not either, but more users dial them, so each is seen from more places.

## Two traps

- **A path that stays long.** After a minute offline every exit has failed, so the client may come back over two hops. A good path was never replaced, and she would have paid twice for days.
  Now its exit is dialled again, and the session is resumed there. That needs no fee, and sites keep their address.
- **Exits that answer and are useless.** A censor may throttle connections to them, or freeze each after a few kilobytes. The old draw found two hops by luck. Now one such path is built when every direct one is hindered.
  At first it looked as slow as the rest, since a speed is kept for each relay and not for each way to it. So the trial forgets its exit's speed. On a line that is simply slow, it is timed once and then left.

## What is left

- A direct path of 2 Mbps is never compared with two hops that might give 50.
- The client cannot tell a full exit from its own full line, so in the second case it may pay for two hops in vain, while some exits are blocked.
- A trial needs an exit that has no session, so a user who knows only 3 may get none.
- The lab's scenarios were not run again, so these are a model's figures.
