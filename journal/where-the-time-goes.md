# Where the time goes

## The questions

No run with 31 validators has had witnesses, and none has timed every validator's stages. One machine cannot run 31 ledgers under a real load, so only a cluster can say:

1. At Driftway's size with 7 witnesses, how long does a payout take beside its floor, and in which stage is the rest spent?
2. Are validators busy then, or waiting, and for what? Why are the last ones last?
3. What breaks first at five times that?
