# N26: A two-hop user who can reach only her prepaid exits is locked out for good

**Open.** A two-hop user whose first hops are all blocked, and whose other relays are all prepaid exits, has no path until a first hop returns or she gets a new invitation, though the ledger is up.

- **How it showed.** A reviewer ran the test that [S8](bug-s8-prepaid-exits-given-up.md) replaced. With one blocked first hop and two prepaid exits, a download that took 25 to 60 s had not come in an hour.
- **Cause.** S8's fix never dials a prepaid exit. A channel stays prepaid until a certified epoch ends it, and she can fetch none, so waiting does not help.
- **Fix.** Not tried yet. S8's fix stays: the old bug broke promise 5 in 18 seeds of 200, for users who were only offline, and this one breaks none of the five and loses no money.
  The best lead is to dial one prepaid exit, and keep another, after a wait far longer than 25 s or when the user says so. After a wait it is still a bet.
- **Tests.** Expected to fail: `with_two_hops_a_client_whose_first_hops_stay_blocked_is_served_within_an_hour`. The simulation's `Lockout` excuses this case, and should stop once it is fixed.
- **Cost.** None.
- **Tries at breaking it.** None yet.
