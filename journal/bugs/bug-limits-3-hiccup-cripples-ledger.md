# limits 3: after one short pause of two witnesses, the ledger crawls

**Fixed.**

- **Found by** an outside test. A witness downloaded 12 times as much as was saved, which kept it behind.
- **Cause.** Blocks of up to 64 kB came whole from every validator, with every head since the last that the witness had reported.
- **Fix.** Only a block with up to 1 kB of batches comes whole, among four validators. Any other is named, and [pulled](../pulling-what-is-lacking.md) once, from one validator.
- **Test.** `witnesses_with_links_of_twice_the_logs_rate_make_up_for_a_pause`.
- **Cost.** One more request from each witness for each block of 1 to 64 kB. It is made when the block is proposed. Heads and votes still come from every validator, so a nearly empty log is downloaded several times, at a few kB a block.
- **Changed test.** `witnesses_that_fetch_no_parts_give_back_a_block_of_50_kb` stood for witnesses from before protocol 3. It now uses ordinary ones.
