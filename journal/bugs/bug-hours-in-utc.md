# A relay keeps its hours in UTC when its time zone cannot be loaded

**Fixed.**

- **Found by** an outside test, with `TZ=Asia/Tokyo` and no zone database, as in a small container.
- **How it showed.** The relay rested inside its hours, and worked 9 hours later than its owner had asked. It named no zone. The quota's month began at the wrong time too.
- **Cause.** jiff's system zone falls back on UTC without a word.
- **Fix.** The relay has a database of its own, for a name in `TZ` or a dangling `/etc/localtime`. With a name that does not exist, `hours` is refused. With no zone at all it uses UTC, and its status says so.
- **Rejected.** jiff's `tzdb-bundle-always` feature would also reach the users' program in a workspace build. Refusing a machine with no zone would stop containers whose owners mean UTC.
- **Tests.** `a_zone_is_found_without_the_machines_database_and_a_mistyped_one_is_named`.
