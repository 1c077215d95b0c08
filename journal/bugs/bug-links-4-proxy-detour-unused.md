# links 4: Two kinds of newcomer never use their proxy

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With her invitation's relay blocked, a newcomer's client made no call to her `--detour` proxy, and exited. She had `--hops two` and an invitation with only exits, or else one with only relays behind NAT.
- **Cause.** The detour had a rule of its own for sparing exits, stricter than the greeting's. And it dropped relays behind NAT, since a proxy cannot punch a hole.
- **Fix.** With two hops the proxy calls just the relays that the greeting has dialled, and is tried again after the greeting's last dial. For a relay behind NAT it calls the rendezvous, which forwards the same requests. That serves users who have joined, too.
- **Tests.** `a_newcomer_with_two_hops_joins_by_her_proxy_though_her_invitation_names_only_an_exit`, `a_newcomers_proxy_calls_her_only_exit_once_her_first_hop_has_proved_dead`, `a_newcomer_whose_only_relay_is_behind_nat_joins_by_her_proxy_and_its_rendezvous`.
- **Cost.** With two hops and a detour, a join that nothing answers can take 20 s longer to fail.
- **Rejected.** Giving the proxy every exit. It may dial from the user's own address, which would leave her none: see `a_newcomers_proxy_does_not_call_the_exit_that_her_greeting_spares`.
