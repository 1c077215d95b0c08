# J91: An application can follow the client round the TUN to a mirror

**Partly fixed.**

- **Found by** reading.
- **How it showed.** While the client dialled a mirror, any program's traffic to that name and port left directly. Validators' names were always bypassed.
- **Cause.** The client's own lookups got fake IPs, so its dials entered the TUN and had to be let out by name.
- **Fix.** The client looks its own hosts up at the network's resolvers, and both exceptions are gone. What is left: a mirror is public, sees the user's address, and is called with rustls's own hello.
- **Tests.** `no_application_follows_the_client_round_the_tun_to_a_mirror`.
- **Cost.** Under the TUN, the client's own names come from the hosts file and DNS alone.
- **A second fix.** That hello named no protocol, unlike nearly every web client's. It now offers `h2` and `http/1.1`, and the client speaks either: `a_hello_to_a_mirror_offers_http_as_a_browsers_does`, `a_newcomer_joins_by_a_mirror_whose_front_speaks_only_http_2`. It still looks like rustls, and like no browser.
- **Why the hello stays open.** A relay's disguise rewrites the hello at both ends. A mirror may be any web server, whose transcript covers the hello on the wire, so this needs a TLS library that can send a browser's. Expected to fail: `a_hello_to_a_mirror_offers_the_old_ciphers_that_browsers_do`.
