# The version at which a network begins

Every log began at protocol version 2, and rose by one after two epochs of signals. So a network founded today would have run for 20 minutes under the rules that version 3 corrects.

| Option | Why not |
| --- | --- |
| The first block's signal takes effect at once | Founders with two releases would execute that block differently, and never agree. |
| A genesis snapshot at version 3 | Every validator would need one more file. |
| **The genesis names the version** | Chosen. |

A genesis of version 2 keeps its bytes, and so its hash. Any later one begins with a tag that no name's length can be. The cost is that c20f3a7e's programs cannot join a network that a later release has founded.

We did not expect a test's result to change. But the test network's id seeds the draws, and [one test failed under the new ones](bugs/bug-draws-1-contested-score-withheld-twice.md).
