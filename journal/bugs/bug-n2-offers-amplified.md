# N2: One validator's offers are passed on to everyone, at any rate

**Fixed.**

- **How it showed.** By going through every peer message after V1. A member that offered batches which a peer already had could make it send their digests to every validator, as fast as it could ask: 31 times its own traffic in the largest committee.
- **Cause.** Each `Offer` was answered with a `Held` to all peers, with no limit on how many.
- **Fix.** An origin may offer 2,048 digests a second, four times what an honest one can.
- **Tests.** `a_flood_of_offers_is_not_passed_on_to_every_validator`.
- **Cost.** None.
- **Tries at breaking it.** Read only: an honest origin stays under the limit, even with 10 s of offers at once. `Ask` and `Missing` are limited only to 48 at a time for each member.
