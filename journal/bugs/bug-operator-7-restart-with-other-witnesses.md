# operator 7: a restart that replaces a witness certifies nothing

**Partly fixed.**

- **Found by** an outside test.
- **Cause.** The survivors' old setting outranked the plan.
- **Fix.** A restart's first start refuses a `witnesses` setting that differs from the plan, and says so.
- **Tests.** None yet.
- **Cost.** The operator deletes a line.
