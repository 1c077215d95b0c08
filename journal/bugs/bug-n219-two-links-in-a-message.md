# N219: Of two links in one message, one was silently ignored

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A message with an invitation and a gift, pasted under "Add credit", gave "Done" and took only the gift. With two gifts, each later paste said "spent gift" while the second was untouched. No credit was lost.
- **Cause.** The parser returned the first link that it found.
- **Fix.** "Add credit" and `wallet redeem` refuse a text with two different links, and say to give them one at a time. A join still takes the first invitation.
- **Tests.** `a_message_with_two_links_is_refused_unless_they_are_the_same`.
- **Cost.** Such a message must be pasted in parts.
- **Tries at breaking it.** A tester parted the links by Chinese punctuation, or by nothing, and the first was ignored. Each is now read only as far as the next prefix, and the test has those cases. A link that is cut short is still ignored beside a whole one.
  A tester's eight separators were then all refused. A link with an invisible character inside its prefix is ignored too.
