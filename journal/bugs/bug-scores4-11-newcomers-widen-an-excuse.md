# scores4 11: New neighbours let a relay skip a team's pull

**Fixed.** No release had it.

- **Found by** an outside test of the fix of [scores4 7](bug-scores4-7-an-idle-partner.md), by reading.
- **How it showed.** A team of 42 Mbps dropped its pull of 14 at a relay of 40, once a new identity in the prefix claimed 40 and served a few bytes.
- **Cause.** A full lead is excused if its team is slower than the prefix's expected rate. That sum took in newcomers, whose expected rate can be their own word.
- **Fix.** It leaves them out.
- **Test.** `a_relay_cannot_skip_a_pull_by_the_claims_of_new_neighbours`.
- **Cost.** In a prefix of newcomers alone, a slow lead with an idle partner reports its pull, as in 30d6a837.
