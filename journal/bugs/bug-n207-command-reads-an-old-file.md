# N207: Beside a running client, `wallet balance` counts credit that has been spent

**Fixed** by [one owner for each key](../one-owner.md). The command now asks the running client, so it gives the page's figure, on a full disk too (`a_command_counts_what_a_running_wallet_has_just_signed_even_if_it_cannot_save`).

The rest tells how it stood before. Beside a running client, `wallet balance` can be too high by that client's last 20 s of traffic; its page is right, and no credit is lost.

- **Found by** a tester of the client.
- **How it showed.** With the disk full, the command said 993.7 MB for the 90 s that it was watched, while the page said 836.4 MB. With room on the disk it was 40 MB too high just after a download, and right 45 s later.
- **Cause.** The command reads the client's file, to which signed totals are saved every 10 to 20 s. The client went on vouching for that file after a save had failed.
- **Fix.** A failed save takes that word back until one succeeds, so the command gives no balance.
- **What is left.** The command has no way to ask the client for a save, and none was built. To wait for the next one would take up to 20 s, and to save every receipt would sync the disk all through a download.
- **Tests.** `a_command_gives_no_balance_while_a_running_wallet_cannot_save`. Expected to fail: `a_command_counts_what_a_running_wallet_has_just_signed`. In the tester's case the command gave no figure, 3 times of 3.
- **Cost.** On a full disk the command fails after 30 s.
- **Tries at breaking it.** A tester's command gave no figure on a full disk, and answered once there was room. The lag was 44 MB.
