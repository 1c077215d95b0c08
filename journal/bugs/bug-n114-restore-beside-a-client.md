# N114: After `wallet restore` beside a running client, `wallet balance` fails until a restart

**Fixed.**

- **Found by** a tester of the fix for [P11](bug-p11-stale-balance.md).
- **How it showed.** The restore failed, since the folder was in use. `wallet balance` then waited 30 s and failed, saying that the client would catch up by itself.
- **Cause.** The request to restore stays in the folder for the next start, and was taken to mean that the running wallet's file was behind.
- **Fix.** It counts only while no wallet is running.
- **Tests.** `a_running_wallets_balance_is_given_though_its_next_start_is_to_restore`.
- **Cost.** None. The next start still restores, as was asked.
- **Tries at breaking it.** The tester's cases, run again by its fixer.
  A tester read it.
