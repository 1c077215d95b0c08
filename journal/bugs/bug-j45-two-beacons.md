# J45: An era's last leader chooses between two beacons

**Open.**

- **Found by** a reading of [the journal](../eras.md).
- **Cause.** A leader that holds a beacon back until the era ends gets another, from the new key. That is one choice between two draws, once in an era.
- **Fixes considered.** Taking only the old key's beacon leaves the leader a choice between that draw and none, which withholds every score. An era that cannot end while a beacon is awaited would close it, but then old keys that can no longer sign could never be replaced. Neither was built.
- **Tests.** Expected to fail: `a_beacon_that_is_held_back_until_the_next_era_gives_the_same_draw`.
