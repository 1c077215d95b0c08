# N104: A relay that is restored from its key has a secret that its users do not know

**Fixed.**

- **Found by** a tester of the fix for [N76](bug-n76-retired-secret-returns.md).
- **How it showed.** A relay that had never rotated lost its folder, and was set up again from its key. A prepaid user with no other relay got no page in 80 s.
- **Cause.** `relay init` drew `secret_generation`, and only the lost `relay.toml` had the old one.
- **Fix.** A relay may `Locate` itself, and validators keep its newest descriptor for as long as it is bonded. `init` asks them all, takes the newest descriptor that the relay itself signed, and tries each generation until one gives that secret. The default port follows from it too. It draws one only for a key that is not bonded, or if no validator has a descriptor, and then says so.
- **Tests.** `a_relay_that_is_restored_from_its_key_has_the_secret_that_its_users_know`, before and after a rotation; `a_bonded_relay_alone_is_shown_its_newest_descriptor…`; N76's test, unchanged; and the tester's case.
- **Cost.** Generations are drawn from 2^20, so a rotation repeats a given earlier one once in a million. A larger one that was set by hand is not found again. Validators hold a silent relay's last address until it unbonds, and their saved directory has a new format.
  The answer is as good as the directory. A rotation that no answering validator has heard of is undone by a restore, so `rotate` again after one that closely followed a rotation.
  The key alone cannot tell the two cases apart, and waiting for every validator would let one block all restores.
- **J101, read again; nothing was built.** `init` gets the same answers from three stale validators and a silent one as from three current ones and a dead one, and must succeed in the second case. Telling more validators does not help either: the relay tells all of them at its start, and its heartbeats are passed on, at most 2 minutes apart. So the disk must be lost before the next heartbeat gets through. What is left to try is a `rotate` that reports success only once a quorum has the new secret. It now works offline, so that is a new design.
- **J101, fixed.** `rotate` now edits the file, signs the relay's last descriptor again with the new secret, and fails unless a quorum takes it. Any quorum that a restore asks then has it.
  A running relay would outrank that with its next heartbeat, so it looks at its file each second and restarts itself. The other ways were to refuse while it runs, or to wait for the operator's restart; both break `rotate && systemctl restart`.
  Offline, the file still changes, and the command says what is not safe yet. `a_rotation_is_not_undone_though_only_a_silent_validator_heard_of_it` now tests that refusal, with 0 to 4 validators hearing.
- **Tries at breaking it.** The directory's test announces an old descriptor again after the relay has lapsed, and the newer is still the one shown. A tester had it take one quick validator's word: [N127](bug-n127-last-secret-from-one-validator.md).
