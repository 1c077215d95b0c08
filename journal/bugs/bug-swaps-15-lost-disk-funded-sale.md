# swaps 15: an exchange that loses its disk forgets a vault that it has filled

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** Its tokens were still in the vault after 8 hours.
- **Cause.** A seller stopped posting her order once the vault was full.
- **Fix.** She posts for as long as her credit is locked and the vault holds the payment.
- **Tests.** `on_anvil_an_exchange_that_lost_its_disk_and_mailbox_gets_back_what_it_paid_for_a_sale`.
- **Cost.** A letter a minute meanwhile.
