# N139: The lab can report its own memory as a validator's

**Fixed.**

- **Found by** a reading of the lab, after a validator [seemed to peak at 2.6 GiB](../graces-and-views.md#26-gib-in-bad-night) in `bad-night`.
- **How it showed.** That run's record is gone, so this is an inference. In a new run at full size no validator passed 0.33 GiB, by a watch from outside, and each of the lab's two processes had about 2.9 GiB at the end of epoch 16.
- **Cause.** `spawn` can return while the child still shares its parent's memory: a small program read its own peak as its child's in 5 tries of 2,000. The lab restarts dead nodes, and then at once reads every node's peak if an epoch has ended.
  In `bad-night` a validator with a full disk is restarted every second or two across the end of epoch 16.
- **Fix.** A process that still has the lab's own command line has no figures.
- **Tests.** `our_own_memory_is_not_counted_as_anothers`.
- **Cost.** None.
- **Tries at breaking it.** None.
