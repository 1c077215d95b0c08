# J28, J40 and J41: What a minority of probers can do

**Open.** All three come from a reading of the journal, and each needs a new design. No fix was built.

| Bug | Cause | Why the obvious fix fails | Expected to fail |
| --- | --- | --- | --- |
| J28. A quarter of the stake voids every census | A census needs 3/4 of the stake to [have had room](../census-attacks.md) | A lower turnout needs a figure from fewer places, and each lying place then gains a ring more | `probers_with_under_a_third_of_the_stake_cannot_void_every_census` |
| J40. A ring keeps a prefix contested | Holding one score down [narrows its committees](bug-l1-committee-places.md) for 144 epochs | Without narrowing, the ring holds scores down far more often | `a_ring_of_a_tenth_cannot_leave_one_prober_to_set_a_score_alone` |
| J41. Nothing keeps a ring under a tenth | Anyone may bond, and [nothing is slashed](../committee.md) | A false report cannot be proved, and a list of probers gives up open membership | `two_friends_among_nine_probers_cannot_pass_a_newcomers_burst_off_as_sustained` |
