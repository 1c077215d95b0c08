# wallet 18: Stated bounds fail in plain use

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A wallet of 550 MB prepaid 24 to 28%, against a fifth (also record 4). With two hops, fees took 8.3% of a 60 MB gift, against 5%. During a large download, notes and purses reached 3.2 GB, against 540 MB.
- **Cause.** Sessions that started together each saw all the room. Two lanes each buy a pass and a channel. The stock of notes grew with the last two hours' spending, and a channel could take 16 notes at once.
- **Fix.** A channel that is being opened or renewed counts as prepaid. A two-hop wallet of under 105 MB buys a pass only when it needs a relay. The stock is 2 notes, and a client buys at most 256 MiB at once, building a larger reserve by renewals. The same script then gave 15%, 4.9% and 536 MB.
- **Tests.** `sessions_that_start_together_prepay_a_fifth_between_them`, `with_two_hops_too_fees_take_under_a_twentieth_of_a_small_gift`, `notes_and_purses_stay_under_the_limit_during_a_large_download`.
- **Cost.** A heavy user makes a withdrawal and a renewal for every 256 MiB, where it was every 1 to 4 GiB. The two are often close in time, as they already were for a first large channel. A small two-hop wallet knows only its invitation's relays until one fails.
- **Rejected, and wrong guesses.** Opening a channel for each 256 MiB would fill a relay's few places, and shorten the reserve that outlasts a halt. Capping only the stock leaves 4 GB in notes just before a large opening. A stock that was refilled while the purse was empty left no room for change, so the test failed now and then.
- **What is left.** A session may always have a channel of the least size, 4 MiB, even beyond the fifth, or a small wallet could not connect.
