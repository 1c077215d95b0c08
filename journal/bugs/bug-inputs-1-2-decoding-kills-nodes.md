# inputs 1, 2: a few megabytes of messages kill a node

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One lying validator answered every call with 16 MiB, and all other validators, witnesses and relays ran out of memory within 2 s. A stranger with no key did the same to a validator with 150 requests of 512 KiB.
- **Cause.** Three. A decoded byte could take 184. Any reply might have 128 MiB. And a request was charged only until it was decoded, so sealed bodies also waited for a key uncharged.
- **Fix.** `codec::decode` [bounds the memory that it produces](../bounded-decoding.md), on every port and in links. A caller reads no more of a reply than its request can need. A request is charged for what it holds until it is answered, and a sealed one for its plain text as well. An overlong descriptor is refused before it waits to be verified, since its sender's charge ends when he hangs up.
- **Tests.** `no_list_in_a_message_takes_more_memory_than_its_length_allows` makes each place of each fuzz seed a long list, under an allocator that counts. Every fuzz target now asserts the bound. Also `a_long_list_of_absent_items_is_refused_though_a_querys_answer_is_not`, `only_a_request_for_a_table_may_get_a_long_reply` and `a_sealed_request_is_charged_for_its_body_while_it_waits_for_a_key`.
- **Cost.** Waiting claims now count against the 768 MiB for requests, so a validator with that much waiting answers `Busy`. A vote of several thousand motions is called malformed, and not oversized.
