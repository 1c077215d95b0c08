# pay leads 5, 11 and 12: Sinks take users' places, a stop is lost, and a halt empties the directory

**Fixed.**

An outside test read all three from the code.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| 5. A census shuts users out of a small relay, and users evict its sinks | A sink was counted as a client, to keep it out of a flood's reach | It is in neither count until its census ends. A census admits one for each of at most 48 probers. | `a_sink_takes_no_users_place_and_is_unpaid_again_after_its_census` |
| 11. A node that is told to stop while it winds up for a restart of the network starts again | Each run listened only while it served. The lead named the relay, which alone did check again. | `run_across` listens for the whole process | `a_node_that_is_told_to_stop_while_it_winds_up_for_a_restart_does_not_start_again` |
| 12. The first settlement after a halt of 12 epochs drops every relay that has not announced since | Announcements are dated by the ledger's time, which stands still in a halt | Silence is counted only to where the epoch was due to end | `a_long_halt_does_not_count_as_every_relays_silence` |

None costs anything.
