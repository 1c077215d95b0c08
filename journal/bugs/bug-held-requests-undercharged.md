# Waiting requests take over twice the memory that they are charged

**Fixed.**

- **Found by** a halt of 13 minutes at full size, in which a validator reached 4.4 GiB. The limit is 4.
- **How it showed.** In a small halt, memory grew by about 11 KB for each waiting request. Each was charged 4,352 bytes, so the quota of 768 MiB allowed about 2 GB.
- **Cause.** Only the answer's future was counted. Its stream, its task and two layers of the guard against browsers were not.
- **Fix.** Nodes' requests do not pass through that guard. One now takes 8,640 bytes by the allocator's count, and is charged 8,960. A held refusal takes 2,480, and is charged 3,072, out of another 256 MiB.
- **Cost.** About 90,000 requests can wait at one validator, and not 180,000.
- **Tests.** `a_waiting_request_takes_no_more_memory_than_it_is_charged` covers only the future. The rest was measured once, and no test guards it. The halt was not run again at full size.
