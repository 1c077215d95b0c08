# Entering through volunteers

In an outside trial, a relay that was no exit earned 5 kB while exits earned 139 to 651 MB, since [a client took two hops only for a reason](when-two-hops.md). With `entry = "any_relay"`, a path begins at a relay that is no exit. Approved exits take only second hops.
