# busy 2: An expected failure in its own process passes on any panic

**Fixed.** The tests were too loose.

- **Found by** writing another such test.
- **Cause.** `ran_apart` put the other process's output into its own panic. That output quotes the expected text whenever a different panic came, so the outer test passed.
- **Fix.** The output is printed, and the panic has a fixed message.
- **Tests.** It concerns `a_stream_to_a_device_that_has_just_vanished_is_not_paid_for` and `a_stream_ends_at_once_if_a_socket_outside_loopback_closed_before_it_began`. Both do fail for their own reason.
