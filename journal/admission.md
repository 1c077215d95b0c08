# Who gets into the log when everybody wants to

## The problem

The public port is open to anyone, a forged signature costs its sender nothing, and one in a batch makes the
whole batch fail: 2,500 signatures that cost about 17 ms together cost about 60 ms singly. The worst moment for that is
an epoch's end, which is also the easiest to predict. At the same time, an address says little. One relay forwards
for hundreds of users behind a firewall, and a carrier's NAT for thousands.

## What we chose, and against what

- **Fees for everything** would price floods out, but a read or a forgery has no account to charge.
- **A fixed rate for each address** is either too low for a NAT or too high for a botnet, and refuses work while the
  validator is idle.
- **Fair queues with no fixed cap.** Chosen. Turns go by estimated microseconds, and a sender may hold as much room as
  is still free. That one rule needs no eviction and no tuning: one sender gets half, and `k` greedy ones always leave
  a `k + 1`th. Connections and the memory of requests in flight are shared the same way.

Payouts have a lane of their own, shared by staked key instead of by address, and lanes never share a batch. So
strangers cannot delay a relay's claims or spoil their batch verification, whatever they send. A sender that forges
moves to a lane with a fifth of one core, and what it had already queued is dropped unchecked.

## What we got wrong first

- **One forgery made an address suspect for a minute.** A review pointed out that a censor could then send one forged
  note a minute through every relay it knew, and put all their users in the slow lane. An address is now forgiven one
  forgery a second (ten a second for all addresses together), and each kind of transaction is counted apart. A
  staked key is forgiven nothing: it signed what it sent.
- **We checked a relay's own signature on arrival**, so that nobody could use up its turn in its name. In the flood
  that is a single verification for every copy of every transaction, most of which another validator is already
  carrying. Now the name is trusted until its batch is checked. The first forged name costs one spoiled batch, blames
  nobody, and turns the check on arrival back on for an hour.

## When may an epoch close?

A leader tells the ledger whether claims are still waiting. "Is anything waiting?" is always true at Driftway's
load, and would stretch every grace to its limit; "has anything waited long?" lets one flooding relay do the same,
since a fair queue makes exactly the flooder's own transactions old. So there is a cutoff, and only claims that came
before it count. It moves only while a sender's *first* transaction waits over 250 ms, which takes a crowd.

A validator that says "I am behind" may be lying, and one that is honestly behind alone looks the same. Its word
holds the epoch open for two seconds past the last moment when more validators than may lie agreed. By then relays
have sent the same claims to another validator.

### The backlog that no validator could see

In floods on one machine the last claims often waited 32 s, for the next epoch. We had blamed slow follow-ups by big relays. Polling
the validators through a flood showed their lanes nearly empty for most of it, with two fifths of the claims still to come at 2.5 s: the
queue was in sockets and in the senders. A first transaction waited 250 ms only by luck, and without that luck the cutoff stayed at one second.

So the cutoff now also moves while a *crowd* is being executed: a fiftieth of the roster within 800 ms, each relay counted once in
a grace. Counting receipts would have let one relay hold every epoch open. A tenth of the relays, timing themselves, can now hold one
for about seven seconds.

| A million receipts from 20,000 relays, all on 8 cores | Longest payout wait, each run |
| --- | --- |
| Before | 32.8, 32.6, 32.3, 7.2 s |
| After | 7.5, 9.6, 7.8, 7.9 s |

What is not defended: thousands of staked relays sending valid claims at once *are* a crowd, and stretch the grace
up to `max_grace_ms`.
