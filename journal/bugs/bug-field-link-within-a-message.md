# field: A link within a message is misread

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A whole invitation was called damaged below a chat that had `Tollgate:` a few times. A second link that was cut short, or had an invisible mark in its prefix, was ignored (J55).
- **Cause.** Only the first three prefixes in the first 4,096 characters were tried, and only links that decoded were counted.
- **Fix.** Prefixes that are followed by 20 digits of Base58 are tried first, and count as links. The bound on length applies from each prefix.
- **Tests.** `a_link_is_found_whatever_a_messenger_put_around_it`, `a_second_link_is_noticed_though_it_is_cut_short_or_has_a_mark_in_its_prefix`.
- **What is left.** Invitations to one network begin alike, so one that is cut short beside a whole one passes for its preview.
