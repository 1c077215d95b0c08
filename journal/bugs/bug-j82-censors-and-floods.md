# J82: What a censor or a flooder can still do (also J83, J87, J90, J95)

**Open.**

This journal admitted each of these. One sign of J87 is fixed. For the rest no fix was built.

| Bug | Cause | Fixes that were considered | Test |
| --- | --- | --- | --- |
| J82: sizes mark a user's connection | Padding is random, and [imitates nothing](../censor-attacks.md). | Avoiding one range moves a classifier to the next. It takes a browser's own HTTP/2 stack. | `a_user_sends_no_record_of_a_size_that_chromium_never_sent` |
| J83: a censor lists most relays | Passes are anonymous, and [sold to anyone](../directory.md). | A higher price costs users as much. | `a_censor_with_fewer_passes_than_there_are_relays_lists_under_half` |
| J87: probing tells a relay from its site | It answers a little later, and slows its site after 8 MB. It also forgot at each start which hellos it had seen. | The hellos are now kept on disk, 8 bytes each, written just after the answer. A timestamp would shut out wrong clocks. An unthrottled site would let strangers use up the link for free. | Passes: `a_hello_that_is_replayed_after_a_restart_gets_a_strangers_answer`. Expected to fail: `a_long_download_from_the_site_is_no_slower_through_the_relay` |
| J90: a flooder shuts out newcomers at its address | Until she has a channel, [only her IP prefix](../floods.md) tells her from it. | A demand for proof of work before the handshake would mark the relay. | `a_flood_from_a_newcomers_own_address_does_not_push_her_out` |
| J95: 256 unanswered datagrams a second | Consent is kept for each flow. | One allowance for a channel lets a torrent's dead peers starve its DNS. One for each host name is evaded by aliases. One for each resolved address would drop honest traffic: a burst of queries before a resolver's first answer, and one-way reports from a new socket each. | `more_flows_send_no_more_to_a_host_that_never_answers` |
