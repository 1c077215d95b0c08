# N167: A channel that closes near the end of its claim window is forgotten early

**Fixed.**

- **Found by** a tester of the core, on reading.
- **How it showed.** In the ledger's tests, a channel that was closed in its last epoch could not be looked up in the next, where [`closed_epochs`](../../docs/spec/ledger.md) promises an hour.
- **Cause.** Closing could only bring a channel's deadline forward.
- **Fix.** It sets the deadline.
- **Tests.** `a_channel_that_is_closed_at_the_end_of_its_window_can_be_looked_up_as_long_as_any`. The ledger's model had the same rule, and now has the new one.
- **Cost.** Such a channel is kept for up to an hour longer. A rule of the ledger changed, and no encoding.
- **Tries at breaking it.** A tester closed six channels across their window's last three epochs, while validators were killed and wiped. Each stayed for `closed_epochs`, and its change was exact.
