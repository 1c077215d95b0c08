# A validator that cannot know that it is behind

## The problem

The JSON API answers from one validator's own ledger, and must never show less than was saved. After a
restart, a wipe or a rollback the engine knows when it has caught up: a number that it drew at its start
has been in a final block. After SIGSTOP or a partition nothing inside the process has changed. For a
moment it believes itself caught up, and then it runs through old blocks, each of which looks like the tip.

## Options

1. **A timer**: answer only if a block was executed lately. It lets the replay of old blocks through.
2. **Compare the block's time with the clock.** Validators' clocks may be wrong or jump, and a read could
   still be behind by whatever margin is allowed.
3. **Ask a quorum for their heights.** One round trip, and no block. It covers whatever was acknowledged,
   but not what another validator's API showed before its certificate was made, and validators that are
   all replaying after a power cut report heights that are too low. Each hole needs a rule of its own.
4. **Send an empty query through the log, then read.** Chosen. The query did not exist before the read
   began, so every block that was final by then comes before it. It is forty lines, and has no rule to
   get wrong.

Reads that overlap share a query, so any number of readers cost one small transaction a block. A read takes a
block's time. Without a quorum it is 503 after 2.5 s, or at once when no block has come for five seconds.

Settled epochs never change, so they are served with no query, even without a quorum. But "no such epoch" and
"no such note" are claims about the present, and wait for one. The second matters: a wallet that is restored
from its seed, and wrongly told that a note was never paid for, gives that money up.
