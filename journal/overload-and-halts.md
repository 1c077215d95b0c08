# Overload, halts and the peak: what each change gains

## The questions for one large machine

`ending` needs about 24 busy cores for its validators, or else a clock so slow that a run takes 6 minutes. So 32 cores are borrowed to ask:

1. Where does a validator's time go at an epoch's end, with users, witnesses and relays' own handshakes?
2. What does each change to the callers and to the validator's port gain by itself, at an end, in a halt and after one?

## The questions for many machines

On 32 cores the rig came back from a halt of 90 s in 15 s, and paid three times Driftway after 3.8 s. But it has a fifth of the load, counts each validator's fixed costs five times, and has no probers, mint or links. Only a cluster can say:

1. Does Driftway at its full size come back from 13 minutes' halt within 60 s, with validators no busier than when they run? That takes the same 25 hosts as [before](halt-at-full-size.md).
2. Do 31 validators and 7 witnesses pay three times Driftway within 2.5 s: in calm, with the next leader killed, with ten cut off, and with one wiped? That takes 58 hosts, which are given back as soon as that run ends.
