# N234: a client closes a session that still carries connections

**Open.** Rarely, a two-hop client closes a session of her own accord while connections are moving on it, and they are reset.

- **Found by** the simulation, in 1 seed of 200: seed 99 at 4a047f07, as `CutOff`. Later changes redrew that seed, so no test shows it now.
- **Cause.** Not confirmed. By our reading, `ChannelFunder::carry_on_or` ends a session that is short of credit after one idle timeout.
- **Next.** Replay the seed at that commit, and make a directed test of it.
