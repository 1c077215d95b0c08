# R2: A client makes a relay exit, by using up its files

**Fixed.**

- **How it showed.** With 20,000 files allowed, dials that never ended took them all. The next write of `receipts` failed, and the relay stopped.
- **Cause.** Limits counted streams and connections, not sockets, and did not follow from the process's limit. Calls back had no limit in all. Any failed write was taken for a dead disk.
- **Fix.** `Budget` divides the real limit among unpaid connections, clients, dials, streams, calls and calls back, beside a reserve. Dials are shared fairly among channels. A write that fails for want of files is tried again each second.
  The relay's list of its own addresses is not believed if a file could not be opened for it.
- **Tests.** `a_client_that_uses_up_a_relays_files_does_not_make_it_exit` passes, though [R1](bug-r1-one-fee-takes-a-relay.md)'s fix alone would stop its one channel. So there are also `a_user_is_served_while_many_channels_dial_what_never_answers`, `a_relay_that_has_no_file_to_spare_writes_its_receipts_once_it_has` and `the_parts_fit_in_any_limit…`.
- **Cost.** Under 65,536 files a relay takes fewer streams: about 8,000 with 20,000 files. Under about 13,500 it takes fewer users, and warns of that.
- **Tries at breaking it.** Only read. With a hard limit of 1,024 files a relay makes 17 dials at once, so a large page can be told `Busy`. With 4,096 it makes about 100. The first test is as strict as before.
