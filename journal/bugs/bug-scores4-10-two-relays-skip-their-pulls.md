# scores4 10: Two relays that slow down together skip their pulls

**Fixed**, by undoing the fix of [scores4 4](bug-scores4-4-a-slow-upload.md). No release had it.

- **Found by** an outside test of the fix of scores4 4.
- **How it showed.** Two relays of 40 Mbps gave each connection 18 for 5 MB, and 3 after that. Probers took that for their own *plateau*, and dropped the pulls. Six epochs later one still scored 15.6. Under 30d6a837 both were at 2.9 in the second epoch.
- **Cause.** The plateau's witness was a relay that gave far less than its expected rate. Only pulls lower that rate, so the excuse kept itself alive. More deeply, all that a prober reads has come through relays, so relays can forge any pattern in it.
- **Fix.** The plateau is gone: from pulls, from short probes' status, and from what a partner offers, by which relays could have made a team too slow to count.
- **Test.** `relays_that_slow_down_together_are_still_pulled`.
- **Cost.** scores4 4 is open again, as in 30d6a837.

These milder rules were worked out, and not built:

| Rule | How a pair still skips pulls |
| --- | --- |
| Report a pull that is under 4/5 of its own short probe | It throttles both alike whenever pulls are ordered, which is public, and bursts in other epochs |
| The witness must have scored high in the last epoch | That ends the excuse after an epoch. But the witness recovers, and slows again when its friend's pulls are ordered. |
| Both | The same, and each dropped pull uses up the prefix's budget |
