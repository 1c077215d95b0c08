# W7: One invitation evicts every relay that a client knows

**Fixed.**

- **How it showed.** A link with 32 dead relays left a client with no others.
- **Cause.** A link could have any number of relays, and they outranked all others.
- **Fix.** A link has at most 8. In a full table, relays known only from invitations displace each other once they are 8, however many links come. A prepaid relay is dropped last.
- **Tests.** `one_invitation_cannot_replace_every_relay_that_a_client_knows`, which is the first case, and whose long link is now refused; and `any_number_of_invitations_displace_few_relays_and_none_that_is_prepaid`.
- **Cost.** A link with over 8 relays is called damaged. The program makes them with 3.
- **Tries at breaking it.** The first case had come to stop at the refused link, and so tested no table. A reviewer made it send the same 32 dead relays in four links, and it passes. The table's unit tests changed only with its interface.
  Another reviewer read that change, and finds it stricter: it requires the refusal, and always reaches its last assertion.
