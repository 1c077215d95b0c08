# J84 to J86: founders and retired keys keep some power

**J84 is fixed for new networks, and the others are open.** All were found by reading [eras.md](../eras.md).

| | What happens | Expected to fail | What a fix would take |
| --- | --- | --- | --- |
| J84 | Era 0 names no witnesses, so two founders of four can declare a restart to a node that hears nobody else | `two_founders_cannot_restart_a_witnessed_network_on_its_first_day` | Witnesses in the genesis, for new networks. Ending era 0 early is not enough, since a node that has only the genesis still begins there. |
| J85 | On a network of format 1, the key that is handed on for tags is the one that certified era 1 | `the_key_that_a_network_of_format_1_hands_on_is_not_its_founders` | A new lasting key, which only a restart deals today. Committees that have held the old one cannot be made to forget it. |
| J86 | A retired quorum can compute the directory's secret and the prefixes' tags | `the_directorys_secret_changes_with_the_keys` | New ones in each era. Every relay's tag would then change, and so would what each pass reveals. |

We weighed J84's fix again, and did not build it. It takes over a third of the founders to lie. With witnesses in the genesis, a plan that names a wrong one could no longer be restarted on its first day without a new file for every node.

Released clients could not read such a genesis either: see [witnesses by default](../witnesses-by-default.md).

J84 was then fixed without a new field. A genesis of version 4 lists its witnesses among its accounts, with an amount of 0. Released programs read and hash that as before, and the ledger makes no account for it. They still follow such a restart without the witnesses, and older networks keep the gap until their era 1. The cost above stands: on its first day, a restart needs the founding witnesses' approval even if they were replaced.

That fix also did away with era 1, which used to begin after a day, since the appointed witnesses no longer differed from era 0's. Two older outside scripts waited for it in vain. It was a regression: released relays and clients learn the witnesses only from an era after the genesis, so their gap had grown from a day to 13 weeks. Era 0 now ends after a day again if it has witnesses, at the cost of one change of keys, as in a99c1319. The test is `an_era_lasts_thirteen_weeks_or_until_other_witnesses_are_appointed`.
