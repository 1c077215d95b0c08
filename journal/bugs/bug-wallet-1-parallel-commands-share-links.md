# wallet 1: Commands that run in parallel print the same link, or share one run of a list

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 16 equal `gift --invite` commands printed 12 links. Equal lists underpaid.
- **Cause.** An owner took any unreported order for that of a dead command. Its command could be alive, and between two owners.
- **Fix.** Lists and unnamed gifts take turns by a file lock that the command itself holds. Whoever has it knows that an unreported order's command is dead. The owner's lock for lists is gone.
- **Tests.** `equal_commands_whose_owner_is_killed_share_neither_links_nor_a_run`.
- **Cost.** Two more lock files beside a key. A suspended command holds up the others of its kind, which give up after 10 minutes.
- **What failed, and wrong guesses.** Recording which command had adopted an order, and sending the first one off to make another, fails if the first has already printed the links.
