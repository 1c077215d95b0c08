# lanes 2, 3, 4: A start with fewer hops after two

**Partly fixed.**

An outside test found these in [the fix of J92](bug-j92-tun-switch-forgotten.md). That fix stays: without it, every such start ties the user's address to her past sites.

- **lanes 3: cut off beside funded channels.** The client dialled its exit, withheld the two-hop channel, and in a halt could open no other. Such a session now fails, and the pool turns to its first hop: `a_two_hop_user_who_starts_with_default_hops_in_a_halt_is_served`. The exit has seen a dial shortly before. The same test saw the last 10.7 MB of an empty wallet go unused. They are now spent behind the first hop: `a_user_who_has_given_up_two_hops_spends_her_two_hop_channels_when_all_else_is_gone`. The stream that drains the direct session is reset first, since moving it would show the exit both secrets. Expected to fail: `a_user_who_has_given_up_two_hops_loses_no_stream_until_all_her_credit_is_gone`.
- **lanes 2: a stream is reset when its only first hop dies.** A session that has shown a two-hop channel is not resumed directly, since that is the leak itself. `hops = "two"` ends such a stream too. So that fix costs the promise that a stream outlives its first hop, where there is no other. Expected to fail: `after_two_hops_a_stream_under_default_hops_outlives_its_only_first_hop`.
- **lanes 4: one session shows a two-hop channel, and one that was shown with the address.** It takes three runs: two hops, direct, and blocked. Withholding the first from every dialled relay cuts off a blocked user in a halt. Now every channel has one of the two secrets, and a session shows only channels of its own. A channel's lane gives its secret, unless the log of dials has a mark for it, which is written before it is shown. Tests: `a_two_hop_channel_is_not_used_beside_one_that_was_shown_with_the_address`, `a_channel_that_two_hops_took_over_is_never_shown_with_the_address`.
- **A wrong guess** was that the lane alone could say. It is wrong for the successor of a two-hop channel under `auto`, for a channel that `auto` opened behind a first hop and two hops then used, and for one that a direct session bought from a two-hop purse. The first two leaked, and the third was withheld for nothing.
- **Ways round lanes 3's reset, on paper.** A stream can use only one secret's credit, so one that is longer than either part must end. Leaving the direct session early strands its remainder, and resets a stream when that is used last. Spending the two-hop channels first avoids it, but every user who asks for fewer hops would go on paying twice for up to a channel. Releasing them needs a two-hop session and the ledger, and takes away what serves her in a halt. None was built.
