# clocks: with two of seven validators down and one clock behind, the log crawls

**Open.**

- **Found by** a simulated test, once [the branch went inside the report](bug-tools-8-dropped-branch.md). That changed the order of its messages. It had passed before.
- **How it showed.** With one clock 10 s behind, the log made 7 blocks in a minute, and its time advanced by 33 s, where the test wants 40. Every leader made a block, and the log was never ahead.
- **Cause.** Not traced. Every vote is needed, also that of the validator with the wrong clock. We expect that other seeds show it at 30d6a837 too, but have not tried that.
- **Tests.** Expected to fail: `with_two_of_seven_down_and_one_clock_10_s_behind_the_log_keeps_its_pace`. It is the old test's fourth case, with the same seed and assertions.
