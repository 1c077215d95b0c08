# connectors 4: The TUN looks a bypassed name up in one family only

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A bypassed name had `A` and `AAAA` records, and only IPv6 worked. The TUN did not reach it.
- **Cause.** It asked for `AAAA` only if there was no `A`.
- **Fix.** It asks for both at once, as it did for mirrors.
- **Test.** `a_name_has_its_addresses_of_both_families_unless_one_answer_never_comes`.
- **Cost.** One more query for each connection, and 400 ms with a resolver that never answers for `AAAA`.
