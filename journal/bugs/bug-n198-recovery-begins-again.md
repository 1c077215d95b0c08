# N198: A recovery that is slower than generations pass begins again for ever

**Fixed** by [the wallet's state machine](../wallet-machine.md). A memo says where to look, so the questions of a recovery do not grow with the network's age, and no note expires. `a_recovery_that_is_slower_than_eras_pass_finishes` has the scenario, with eras of 5 questions.
Eras of 2 questions were [J56](bug-j56-overtaken-answers.md).

The rest tells how it stood before. Where founders limit `redeem_generations` and make generations only seconds long, a wallet whose recovery outlasts a note's life can go on searching, and show no balance; no credit was lost.

- **Found by** a tester of the fix for [N187](bug-n187-recovery-across-generations.md). It was so before that fix too.
- **How it showed.** With generations of 8 s and `redeem_generations = 2`, on a network about 22 generations old, eight clients searched through relays again and again, at intervals of 25, 35 and 50 s. None showed a balance.
- **Cause.** A search vouches only for the generation in which it began. If that is void by its end, another must cover those that have passed.
  These searches shrink and end if one generation is searched in less time than it lasts, and grow if not. With generations of a week, it would take a week to ask a few questions.
- **Why it is not fixed.** To vouch for the generation in which a search ends would miss what a copy did meanwhile, which is N187.
  We tried searching void generations side by side. With 4 at once, the test below settled at 8 s for each question, which it does not otherwise. It still failed at 10 s and 20 s, and at 20 s with 64 at once.
  The rest of a search is about ten questions in a row, and by our reading those alone then outlast a note's life. Nor would it help under a relay's rate limit, so it was not kept.
- **Tests.** Expected to fail: `a_recovery_that_is_slower_than_generations_pass_finishes`, with generations of 40 s and 20 s for each question. With 5 s it settles.
  With generations of 400 s, and networks 24 and 48 generations old, the balance was known after 6 to 14 generations.
- **Cost.** None.
