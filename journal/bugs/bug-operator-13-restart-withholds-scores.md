# operator 13: A restart makes every relay count as moved

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After the interrupted epoch, every relay had another with the reason `no_pulls`.
- **Cause.** A restart changes the key from which tags follow. A new tag is a move, which needs a pull. By reading, none was ordered because probers had just reported `wrong_address` against the old roster, so the relay counted as not answering.
- **Fix.** From version 3, a new tag in the two epochs after a restart renames the relay's prefix. Under any version, a prober keeps silent about a relay that it cannot place in the epoch that straddles a restart.
- **Tests.** `a_new_tag_is_no_move_just_after_a_restart_and_is_one_later`. The prober's half had no test, and worked only for a restart with a new genesis. A later outside test still saw healthy relays reported `failed`. It now has `a_restart_that_keeps_the_genesis_counts_as_a_restart`.
- **Cost.** A relay that really moves in those epochs keeps its sustained rate until it is next pulled.
- **What is left.** A relay that rests through those two epochs counts as moved, and is pulled again before it is scored. Census figures were [owners 7](bug-owners-7-restart-drops-census-figures.md).
