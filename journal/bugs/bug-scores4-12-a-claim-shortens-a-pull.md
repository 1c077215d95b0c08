# scores4 12: A relay shortens its pull by its claim

**Fixed.** No release had it.

- **Found by** an outside test of the fix of [scores4 2](bug-scores4-2-no-score-over-a-gigabit.md), by reading.
- **How it showed.** A team's pull of a relay of 2.5 Gbps that claimed 10 lasted 12 s, which flatters a token bucket.
- **Cause.** The length was cut whenever the channels could not pay for the claim, up to 4 times the expected rate.
- **Fix.** The size is cut first. The length is cut only as far as it takes to ask for `min(claim, 7/5 × expected)`.
- **A wrong guess.** Going by the roster's rate alone cut a routine pull of a relay that had risen to 10 Gbps to 7.1, and so held its score down, which `a_relay_of_ten_gigabits_scores_them_on_no_more_channels_than_are_refunded` caught. So a pull expects at least what its own short probe read.
- **Test.** `a_relay_cannot_shorten_its_pull_by_its_claim`, which covers the length. None covers the smaller size.
- **What remains.** A relay that really sends 10 Gbps in short probes still has short pulls, and so do its neighbours. That is the price of scoring such relays at all.
