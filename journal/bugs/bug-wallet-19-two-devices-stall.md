# wallet 19: Two busy devices with one phrase stall each other

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** After about 40 channels in one epoch, a download got nothing for 25 s.
- **Cause.** Each of the other device's channels began a search from nonce 0, at 4 nonces a round with pauses of up to 4 s. Nothing is bought meanwhile.
- **Fix.** Each round also reads up to 64 nonces after the last known one, in the epochs whose tickets are still valid.
- **Tests.** `two_devices_that_open_many_channels_in_one_epoch_do_not_hold_each_other_up`.
- **What failed, and wrong guesses.** Moving the search's start, and not adding to it, would miss the gaps that refused orders leave.
- **Result.** In one run of 10 GB on busy cores, the longest stall was 11 s. It was not traced.
- **What is left.** On a heavily loaded machine, a later outside run still left one device 20 s without a byte. That was not traced, and has no test.
