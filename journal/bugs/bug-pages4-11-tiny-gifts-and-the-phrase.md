# pages4 11: A tiny invitation shows as taken, and Back shows the seed phrase

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** An invitation of 100 bytes was later listed as taken, though nobody took it. Going back to the backup page showed the phrase with no click.
- **Cause.** A single gift is a plain account, and the ledger forgets one with under 64 KiB. The phrase was shown for as long as its form's success was remembered.
- **Fix.** A single gift of under 64 KiB is refused. One that 30d6a837 made is listed as `empty` once it has gone. A batch's gifts are kept at any size. Each click shows the phrase once.
- **Tests.** `a_single_gift_that_the_ledger_would_forget_is_refused`, `a_paying_form_that_is_sent_from_its_own_result_page_shows_its_new_result_after_a_reload`.
