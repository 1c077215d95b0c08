# C4: `relay status` shows another relay's state and account

**Fixed.**

- **How it showed.** A relay that had never run read as relaying, with the account of another on the same machine.
- **Cause.** Whatever answered at `api` was believed, and `init` gives every relay the same port.
- **Fix.** `status`, `statement` and `explain` compare the answer's id with the key file. So does `tollgate status`, for every role.
- **Tests.** `the_status_of_a_node_that_is_not_running_is_not_that_of_another_at_its_address`.
- **Cost.** These commands must be able to read the key. A prober's status has a new field, `id`.
- **Tries at breaking it.** Only `tollgate status` was read. Nothing was found.
