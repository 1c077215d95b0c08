# N227: with two devices at once, a balance can count change twice

**Open.** While two devices use one phrase at once, one can rarely count a closed channel's change twice in its "at most" balance; no credit is lost.

- **Found by** `every_unit_is_found_after_any_history`, seed 5, at fdf5f9cf. With two wallets running, one gave 9,704,046,592. The ledger had 9,627,500,544, and at most 9,648,996,352 since that wallet's start.
  Without its `returning` part, 55,574,528, the figure would have been right.
- **How often.** That seed then passed 60 times of 60, with the same program. It fixes the faults, but not the keys or the wallet's own random choices. The test is unchanged.
- **The cause is a guess:** the other device had moved that change to the account, and this one read the account before it learnt so. `known_balance` is as in e217baac, where we did not look for the fault.
- **Next.** A wallet with one state for each note cannot count one twice. Its tests should draw every random choice from the seed.
