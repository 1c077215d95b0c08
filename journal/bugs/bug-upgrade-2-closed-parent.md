# upgrade 2: A node cannot start below a folder that its user may not search

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A relay that ran with c20f3a7e said `relay.key: Permission denied`. No release had this.
- **Cause.** The fix of [known 6](bug-known-6-root-writes-through-a-link.md) made every path absolute, for every user.
- **Fix.** A path that needs no pinning is used as it was given.
- **Tests.** `a_relative_path_is_not_opened_from_the_top`.
- **Cost.** None.
