# R13: A receipt that is on disk is never claimed

**Fixed.**

- **How it showed.** After a kill between two renames, a channel was closed at 1.0 MB though the relay had a receipt for 2.1.
- **Cause.** `channels` was written before `receipts`. It then had the newer total, so the client's copy was no news, and nothing claimed it.
- **Fix.** Each write has a serial number, and `channels` holds a copy of `receipts`. A start takes the newer of the two.
- **Tests.** `a_receipt_that_reached_only_the_file_of_channels_is_claimed_when_its_client_returns`.
- **Cost.** A relay's files have a new format, and older ones are refused.
- **Tries at breaking it.** Only read, for a kill between any two of the three writes and for a failed write. Nothing was found.
