# wallet 10: a transfer of `pass-on` is in no log

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** The link went down before the answer. 3 GB left, and the log said that earnings were not passed on.
- **Cause.** The transfer was logged only after its answer, and did not go through the wallet's outbox.
- **Fix.** It is logged before it is sent, and is made as `wallet send` makes one, so the history has it. With no answer it is called unconfirmed, and the same request is repeated while the order names its payee.
- **Tests.** `a_transfer_whose_answer_is_lost_is_called_unconfirmed_and_is_then_in_the_history`, `commands_and_a_relay_that_cannot_write_beside_its_key_share_one_standing_order`.
- **Cost.** A relay whose disk is full passes nothing on. Only a relay carries out a standing order, and no longer a client that has its key.
