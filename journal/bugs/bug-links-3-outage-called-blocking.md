# links 3: A short outage gets a relay listed as blocked

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A relay's line was down for 40 s, for everyone. Afterwards 2 or 3 of its 8 users had complained, and it told its operator to get a new address.
- **Cause.** A client dialled directly, and then had a first hop complain. The complaint was also the only test that the relay was up, so one that came back between the two looked blocked.
- **Fix.** The hop first only shakes hands with the relay, on the new `CheckRelay`. The client then dials afresh, and complains only if that fails too. So the failure lies between two signs of life.
- **Also.** Any check put the next off for an hour, even if the hop had failed or the relay had answered. Those two are now repeated after 10 minutes. A dead relay still waits an hour, so that a client does not keep dialling all of those.
- **Tests.** `a_relay_that_is_down_for_everyone_is_not_called_blocked_whenever_it_returns`, `a_relay_that_is_blocked_soon_after_an_outage_is_told_within_minutes`.
- **Cost.** A complaint comes up to 10 s later, and takes two unpaid handshakes. So a hop makes 32 of them for a paying session, and then two a minute.
- **Rejected.** Dialling again once the hop gets through, with no new request: by then the complaint has been made. Asking the hop first, which would show it relays that are not blocked.
- **What failed.** The first version was too late for `a_mirror_is_used_only_once_every_relay_is_blocked_and_those_relays_are_then_told`. The guess was that the check held on to a dying hop. A trace showed that where TCP connects and TLS is dropped, each of the two dials took 30 s. Each now gets the 15 s that the hop allows itself, and the second gets more if the hop's answer was slow.
