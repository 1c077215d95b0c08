# N63: A ceremony is held for a handover from which no validator can start

**Fixed.**

- **Found by** following the restart's procedure with a lying survivor.
- **How it showed.** `found` went to the ceremony with a file whose head was true, and whose ledger was changed or cut short.
- **Cause.** It read only the head.
- **Fix.** It loads the whole file as a validator will.
- **Tests.** `no_ceremony_is_held_for_a_handover_with_a_true_head_and_a_false_or_short_ledger`.
- **Cost.** `found` needs the memory and the time to load the ledger once.
- **Tries at breaking it.** A survivor's `found` refused all of a tester's 100 flipped, cut and extended handovers. A newcomer's was not run.
