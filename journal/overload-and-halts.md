# Overload, halts and the peak: what each change gains

## The questions for one large machine

`ending` needs about 24 busy cores for its validators, or else a clock so slow that a run takes 6 minutes. So 32 cores are borrowed to ask:

1. Where does a validator's time go at an epoch's end, with users, witnesses and relays' own handshakes?
2. What does each change to the callers and to the validator's port gain by itself, at an end, in a halt and after one?
