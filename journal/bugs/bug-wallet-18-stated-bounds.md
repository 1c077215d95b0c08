# wallet 18: Stated bounds fail in plain use

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** A wallet of 550 MB prepaid 24 to 28%, against a fifth (also record 4). With two hops, fees took 8.3% of a 60 MB gift, against 5%. During a large download, notes and purses reached 3.2 GB, against 540 MB.
- **Cause.** Sessions that started together each saw all the room. Two lanes each buy a pass and a channel. The stock of notes grows with the last two hours' spending.
- **Fix.** A channel that is being opened counts as prepaid.
- **Tests.** `sessions_that_start_together_prepay_a_fifth_between_them`. `notes_and_purses_stay_under_the_limit_during_a_large_download` is expected to fail.
- **What is left.** A session may always have a channel of the least size, even beyond the fifth. In a later outside run one user of six reached 22.8%, which was not traced. The other two bounds, and the passes of J52, were not worked on.
