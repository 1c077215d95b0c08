# tools5 1: After a loss that undoes a change of era, undone payments are called done

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** The backup was from era 0, and a payment of 5 GB ran in era 1. After the restart `history` showed it as done, `send --id` said "Sent once", and the payee had nothing.
- **Cause.** A confirmation kept its era's number, and looked for a restart among later numbers. The restart had been given that same number.
- **Fix.** A confirmation names its log, by the id and the number of the era that began it. Revocations, caps and reclaims use the same type. For a payment that 30d6a837 recorded, the log follows from its nonce.
- **Tests.** `a_payment_and_a_revocation_are_known_to_be_lost_though_the_restart_reuses_their_eras_number`.
- **Format.** A confirmation in `.history` and `.campaigns` gains `log`. 30d6a837 reads the new lines, and judges them rightly too.
- **A wrong guess.** Any other digest at the log's number was first taken for a loss. A network that was restarted in format 1 has one, and lost nothing.
- **What is left.** A decision that 30d6a837 saved has no nonce, so it is judged as before. If a restart goes back past an earlier restart, and gets a lower number than that had, the loss shows only when the eras reach that number: until then it looks like a network file that is out of date.
