# J99: A relay needs more memory than its guide said, and its benchmark fails

**Fixed.**

- **Found by** a reading of [the journal](../session-cpu.md).
- **How it showed.** The relay refused every handshake of `scripts/relay-bench`. The guide had already been corrected to 30 MB, so an idle relay still misses the target of 20.
- **Cause.** The benchmark derived the relay's secret from its key alone, and the relay from its address too. We first blamed the limit on one address's handshakes, and giving each client its own changed nothing. Then the relay hung up on part of the crowd, which came faster than it showed its channels.
- **Fix.** The benchmark derives the secret as the relay does, and each client waits for its channel.
- **Tests.** None: the benchmark needs root and half a minute. In three runs of a lightly optimised build, 2,000 clients took at most 182, 172 and 172 MiB. Its `lossy` half was not run.
