# pay 10: Lifting a quota does not raise the score

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The claim rose from 6 to 20 Mbps. The score stayed at 5.9, with the reason `burst`.
- **Cause.** A rise is seen by comparing short probes with those at the time of the pulls. Those had read 20 all along, though the pulls had asked for only 6.
- **Fix.** From version 3 a pull's `probe_bps` is held to the claim. That alone still missed a rise of under a quarter, so a claim over 20/19 of the old one also orders pulls, if short probes reach it.
- **Tests.** `a_score_follows_a_raised_claim_though_short_probes_were_always_that_fast`.
- **Cost.** Three pulls for each rise. Pulls from before the switch keep their old figure until they are replaced.
