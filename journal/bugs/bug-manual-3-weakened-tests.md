# manual 3.3, 3.7, 3.8, 3.9 and 3.14: Tests were weakened while their bugs stayed

**Fixed.** That is said of the tests. The bugs behind the expected failures are open.

- **Found by** an outside reading of the tests' history since e217baac.
- **Cause.** When an argument said that a bug could not be fixed, we called it a limit and turned its test round. The suite then passed, and the known issues got shorter, with nothing better for users.

| Row | What had changed | Now |
| --- | --- | --- |
| 3.3 | Expected failures became tests of the bad behaviour. | Those of [N193](bug-n193-a-running-copy-counts-spent-credit.md), [N202](bug-n202-a-stop-cuts-an-answered-upload.md), [N67](bug-n67-quota-after-a-lost-disk.md), [N44](bug-n44-junk-and-dropped-uploads.md), [N168](bug-n168-notes-are-kept-for-ever.md) and [N142](bug-n142-quota-is-never-paid.md) are back, and each still fails. The tests of their bounds stay, so that they get no worse. N152's case is fixed, and [its remainder](bug-known-5-lost-notes-file.md) has one. |
| 3.7 | Every relay might be paid for a download that no exit was seen to answer. | All relays share that allowance, so it is paid once. The record cannot say which exit it was. |
| 3.8 | Three tests of wallets were deleted. | `a_key_that_is_moved_and_leaves_a_link_keeps_its_history` and `a_running_client_does_not_show_credit_that_a_killed_command_pays_late` are rewritten for one owner of a key. The third had been replaced, by `no_other_client_can_use_a_key_that_a_failing_join_will_set_aside`. |
| 3.9 | A payout among hasty leaders might take 3 s, in as little as one epoch. | Three epochs within the first 2 s, and at least three on slow disks within the promised 2.5 s. They take up to 1.5 and 2.1 s. |
| 3.14 | 16 shards might grow in one step. | 9, which is the peak. |

We expected the tighter bounds of 3.7 and 3.9 to uncover faults, and neither did. [That of 3.4](bug-manual-3.4-stall-hides-others.md) found one.

These were not put back:

- **3.15.** We guessed that the census's record had pushed a piece over half of its rows' size. Without it the piece is still 50.2%. Half needs a new format, so the bound is now 51%, down from 60%.
- **3.10.** The floor of 1.1 shows only that the attack was strong. It was asked of one link, and is now asked of the mean of three, so at least one still meets it, and all three are held to the cap. The sister test's ring now scores over 2.5 links, where it scored over 1.5, under the same cap.
- **3.11.** The test tries again only if its own search took 9 s, so a timely proof that is refused still fails it. No test has a device that is always that slow, which is 150 times a desktop's time.
- **3.12.** The three waits stay. A slow restart now has `users_still_find_a_relay_after_a_restart_so_slow_that_it_counts_as_a_halt`, which we expected to fail and which passed.
  A halt before a validator has the directory's secret is [N105](bug-n105-restart-in-a-halt.md)'s empty disk, and has its expected failure. An idle client saw none of the lost blocks, so it has nothing to notice.
- **3.13** stays open. Most tests still sync to memory, and most commands meet only a stand-in for the validators.
