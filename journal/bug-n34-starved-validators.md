# N34: Six validators on a twelfth of a core pay over 30 s late

**Open.** When six validators share 8% of one core and the leader is killed, relays wait 36 to 105 s for their pay; nothing is lost. No test in this repository shows it yet.

- **How it showed.** In the outside check's trial `starved`, seed 27203 at 9db95d9: 105 s, against its bound of 30, on 32 cores at a load of 150 to 330. With four validators on 15% of a core, the other two seeds took 5 and 6 s.
- **Cause.** Not traced beyond this: each validator had under 2% of a core, in turns of 16 ms. Views took up to 15 s, and epochs were late before the kill. All was well 6 s after the ration ended.
  It is no regression. The same trial alone, three times on each program side by side, took 48, 36 and 57 s at 9db95d9, and 78 s or over 120 s before the fixes. The validators got their whole ration in those runs, so the machine's load does not explain it.
- **Fix.** Not tried yet. Some ration will always be too small. The lead is to profile what a block and a settlement cost each validator, and what is done again when a view times out.
- **Tests.** None. The simulation gives work no cost, and real processes come too near the bound to fail every time.
- **Cost.** None.
- **Tries at breaking it.** None yet.
