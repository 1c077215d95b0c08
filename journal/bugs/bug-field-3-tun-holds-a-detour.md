# field 3: The TUN cuts off a local detour

**Open.**

- **Found by** an outside test.
- **How it shows.** With every relay blocked, `--detour socks5://127.0.0.1:9050` brings no new ones. The client warns, and names the cure: bypass that tool's server, or turn the TUN off.
- **Cause.** The tool's own connection enters the TUN, which waits for a relay.
- **Rejected.** Letting out the process that listens on that port. If it is a plain forwarder, or has rules that send some sites directly, every program that uses it would go round the tunnel. Doing so only while the client calls it narrows that leak to the very time when the censor is blocking her.
- **Tests.** Expected to fail: `a_detour_on_the_same_machine_reaches_its_server_under_the_tun`.
