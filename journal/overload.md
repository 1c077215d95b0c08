# An overloaded relay

Funded channels went silent on relays that were asked for more than their links carry, which breaks promise 5 whenever
the ledger is away too. `scenarios/crush.toml` reproduces it. The relay's sockets showed why: they were sending a quarter
to a half of their segments twice, and some had backed off for seconds.
