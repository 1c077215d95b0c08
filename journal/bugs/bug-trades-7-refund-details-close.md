# trades 7: The page's refund transaction closes itself

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** It folded up within 2 s of being opened.
- **Cause.** A refresh replaces each section that differs from the fresh one, and an open `<details>` differs.
- **Fix.** The fresh page is first given what is open, by id.
- **Cost.** None.
- **Tests.** `on_anvil_a_user_with_no_credit_buys_some_through_the_page_and_gets_online`.
