# W11: A restored client serves nothing for four minutes when it starts in an outage

**Fixed.**

- **How it showed.** `new folder: works=True after 257 s`, where the old folder worked at once.
- **Cause.** The invitation is remembered and its spent gift was not, so each start asked the ledger about it 10 times before serving.
- **Fix.** The wallet remembers every gift that it has tried, and goes on with an unanswered one by itself. A client that has credit does not wait for a gift
  that it knows, and waits at most 5 s for a new one.
- **Tests.** `a_client_with_credit_starts_without_the_ledger_whatever_gift_its_invitation_has`.
  Run again: `new folder: works=True after 0 s`.
- **Cost.** None.
- **Tries at breaking it.** Read only: a known gift, a new one and an unanswered one, with and without credit. No fault was found.
