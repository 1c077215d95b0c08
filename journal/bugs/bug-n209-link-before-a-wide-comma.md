# N209: A whole link is called damaged in an ordinary Chinese message

**Fixed.**

- **Found by** a tester of the client.
- **How it showed.** A link that was followed by `，里面有2GB`, or by a no-break space and a Latin word, gave `damaged link`.
- **Cause.** Everything but ASCII was deleted first, which joined the next word to the link.
- **Fix.** If that finds no link, the text is searched again with such characters as spaces.
- **Tests.** Two more cases in `a_link_is_found_whatever_a_messenger_put_around_it`. The tester's three messages were redeemed.
- **Cost.** Text with no link is searched twice.
- **Tries at breaking it.** It held for a tester, except after 4,200 Chinese characters, or with an invisible character in the prefix as well.
