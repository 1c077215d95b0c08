# operator 7: a restart that replaces a witness certifies nothing

**Fixed.**

- **Found by** an outside test.
- **How it showed.** All four founders stayed `reappointing`, with every witness up.
- **Cause.** The two survivors' old `witnesses` setting outranked the plan, so neither list had a quorum.
- **Fix.** A restart's first start refuses a setting that differs from the plan, and names the line.
- **Tests.** `a_survivor_whose_old_setting_would_overrule_the_plans_witnesses_is_told_to_delete_it`.
- **Cost.** The operator deletes a line.
- **What failed, and wrong guesses.** Letting the plan win silently was rejected: three survivors' old lines would then vote the dead witness back in.
