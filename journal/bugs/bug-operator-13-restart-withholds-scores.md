# operator 13: A restart makes every relay count as moved

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After the interrupted epoch, every relay had another with the reason `no_pulls`.
- **Cause.** A restart changes the key from which tags follow. A new tag is a move, which needs a pull. By reading, none was ordered because probers had just reported `wrong_address` against the old roster, so the relay counted as not answering.
- **Fix.** From version 3, a new tag in the two epochs after a restart renames the relay's prefix. Under any version, a prober keeps silent about a relay that it cannot place in the epoch that straddles a restart.
- **Tests.** `a_new_tag_is_no_move_just_after_a_restart_and_is_one_later`. The prober's half has no test of its own.
- **Cost.** A relay that really moves in those epochs keeps its sustained rate until it is next pulled.
- **What is left.** Census figures are still dropped with the old tags, until the extra census that this brings on.
