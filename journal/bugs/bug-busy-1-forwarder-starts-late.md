# busy 1: A test asks its resolver before that has started

**Fixed.** The test was wrong.

- **Found by** running the tests on the real clock again and again, beside other work.
- **How it showed.** `a_bypassed_site_is_reached_though_the_machine_is_its_own_resolver` failed once, with "Temporary failure in name resolution". It then passed 40 times of 40.
- **Cause.** The script started its forwarder in the background, and relied on the client's start to take longer. With the forwarder delayed by 8 s, it fails in the same way every time.
- **Wrong guess.** That the client's own query went round through the forwarder, as in [apps 5](bug-apps-5-own-resolver.md). A query for an address needs no resolver, since the answer is a fake IP.
- **Fix.** The scripts wait until the forwarder, both resolvers, the machine's own server and the stand-in for a detour are listening. With the same delay, the test passes.
- **Not changed.** At a load of over 600 on 32 cores, 13 other tests ran out of time, or found pay still held because the probes had been starved.
