# Quick tests

**Problem.** The tests took 20 to 30 minutes on 32 cores, with most cores idle. Cargo runs test programs in turn, so the slowest
test of each added up.

**Choice.** `cargo-nextest` runs each test in a process of its own, all programs at once, and the longest first. The statics that
limited tests within a program became its test groups.
