# Driftway whole, and beyond it

## The questions

[The first runs on 31 machines](thirty-one-machines.md) were shortened, and 32 cores cannot run 31 validators under a real load. So only a cluster can say:

1. Does `driftway-31` meet every target when it runs whole? Memory is the one in doubt.
2. Does `fivefold` pass after the fixes that followed its failure? If not, what is the largest scale that does, and what binds there?
3. Does `bad-night` pass with the short grace? On 9 shared cores it was void from its first epoch.
4. Do a flood's receipts all read back, and do 5,000 newcomers a second get a first byte in 5 s?
