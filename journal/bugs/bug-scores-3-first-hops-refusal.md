# scores 3: A prober blames a relay when its own first hop refuses to forward

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Three probers of five used a first hop whose `deny_hosts` covered a healthy relay, and reported that relay `unreachable`. c20f3a7e does the same.
- **Cause.** The prober only checked that the hop answered a ping, which one that refuses does.
- **Fix.** A denial that is about the hop (its policy, its load, its hours) is `Fault::NotForwarded`. The prober closes that channel and tries its other hops. If all refuse, it reports nothing. "Refused" and "timed out" are still the relay's.
- **Not chosen.** Counting it as the hop's failure rests that hop for 10 minutes, so two hops with different lists would take each other out. Going directly would let a relay learn a hidden prober's address, by naming a rendezvous that hops deny.
- **Tests.** `a_relay_is_not_blamed_when_the_probers_first_hop_refuses_to_forward`.
- **Cost.** A missing report still counts as 0 towards the majority. A prober whose every hop denies a relay cannot help to score it.
