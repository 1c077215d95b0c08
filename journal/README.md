# The journal

One entry for each decision: the problem and how we knew, the options with their numbers, the choice, and what we
guessed wrong. An entry tells how things stood when it was written, so its commits, paths and figures may be old.
[The documents](../docs/README.md) say how they stand now. No entry is ever removed: this index marks what has been superseded, and
[its last section](#old-words) translates the old words.

With an hour to spare, read [sustained scores](sustained-scores.md), [paths](paths.md),
[certified outcomes](certified-outcomes.md), [covert audits](covert-audits.md) and [the check of the promises](promise-check.md).

## Measuring relays

| Entry | The question |
| --- | --- |
| [sustained-scores](sustained-scores.md) | How is a link's lasting rate told from a burst? ([The model](sustained_scores.py)) |
| [score-attacks](score-attacks.md) | What did an attacker who had not written that get past it, and what was done about it? |
| [probing](probing.md) | How is a link probed, and how little of it is enough? **Largely superseded** by [sustained-scores](sustained-scores.md): short probes no longer raise a score. |
| [scoring](scoring.md) | How do nine reports become a score? ([The model](scoring_model.py)) **Largely superseded** by [sustained-scores](sustained-scores.md). The majority and the count of failures remain. |
| [probe-money](probe-money.md) | How does a prober get back what its probes paid? **Partly superseded** by [prober-pay](prober-pay.md), which narrowed the allowances. |
| [prober-pay](prober-pay.md) | What is a prober paid for, and why can it not buy the draw with its pay? |
| [witnesses](witnesses.md) | Could users measure a relay that favours probes? **Built, and removed.** |
| [covert-audits](covert-audits.md) | Could audits pass for users' sessions? **Built, and removed.** |

## Money and the ledger

| Entry | The question |
| --- | --- |
| [ed25519](ed25519.md) | Can validators on different processors disagree about a signature? |
| [channel-ids](channel-ids.md) | How can a channel's id be a key, and still never be reused? |
| [credit-window](credit-window.md) | How do strangers trade bytes for money with no referee? |
| [epochs-and-caps](epochs-and-caps.md) | When does an epoch settle, and what becomes of a backlog? **Partly superseded:** its rules for outages and the grace by [catch-up](catch-up.md), and then [end-of-an-epoch](end-of-an-epoch.md). |
| [catch-up](catch-up.md) | How soon after outages, one or many, is the backlog paid? **Partly superseded:** its rules by [end-of-an-epoch](end-of-an-epoch.md). |
| [end-of-an-epoch](end-of-an-epoch.md) | Can fewer rules end an epoch, and can a flood delay it? |
| [graces-and-views](graces-and-views.md) | Can forgeries, replays or colluders delay a payout, and why were views lost? |
| [late-pay](late-pay.md) | Why had a fast relay no score, and were payouts really late when a validator was paused? |
| [certified-outcomes](certified-outcomes.md) | How does anyone outside learn what the ledger did? **Partly superseded:** a channel's name by [channel-ids](channel-ids.md). |
| [channel-state](channel-state.md) | Where are millions of channels kept? |
| [bounded-state](bounded-state.md) | How does a validator's memory stay flat? **Partly superseded:** its files and figures by [years-of-notes](years-of-notes.md). |
| [years-of-notes](years-of-notes.md) | Why is a validator's disk not under 300 GB, and how does a wiped one come back? |

## Validators

| Entry | The question |
| --- | --- |
| [engine](engine.md) | What did we take from Commonware, and what did we leave? **Partly superseded:** its handling of panics by [scrub](scrub.md). |
| [model-check](model-check.md) | Do the pledge and the amnesia guard hold in every interleaving? |
| [scrub](scrub.md) | When may a validator set its log aside? |
| [amnesia-guard](amnesia-guard.md) | How does a validator with an old disk avoid voting twice? |
| [keys](keys.md) | How are the threshold keys made and handed on, with no dealer? |
| [restart](restart.md) | How does a network go on when its quorum is lost for good? |
| [upgrades](upgrades.md) | How do the rules change while the network runs? |
| [committee](committee.md) | Who becomes a validator, and what does a third of the votes cost? |
| [spreading](spreading.md) | Should receipts travel in the leader's blocks, or in everyone's batches? |
| [admission](admission.md) | Who gets into the log when everybody wants to? **Partly superseded:** when an epoch may close by [end-of-an-epoch](end-of-an-epoch.md), and who pays by [fees](fees.md). |
| [toll](toll.md) | How is a flood of reads made to cost its sender? **Superseded** by [fees](fees.md). |
| [floods](floods.md) | What can a stranger who never pays still make us do, on each port? **Partly superseded:** its proof of work by [fees](fees.md). |
| [fees](fees.md) | How does whatever takes validators' memory or CPU cost its sender, with no new fee on traffic? |
| [encrypted-requests](encrypted-requests.md) | How are requests to validators hidden from wiretaps, and from the relays that forward them? |
| [snapshots](snapshots.md) | How is the log pruned without losing an epoch? |
| [stale-reads](stale-reads.md) | What does a validator answer when it cannot know that it is behind? |
| [peak](peak.md) | What went wrong at the end of an epoch, at full size? |
| [allocator](allocator.md) | Which allocator? |
| [earlier-performance](earlier-performance.md) | What did earlier builds measure, run by run? |
| [flood-cost](flood-cost.md) | Where does a receipt's cost go? |
| [old-network-files](old-network-files.md) | Finding validators when all those in a network file have left |

## Relays and clients

| Entry | The question |
| --- | --- |
| [scheduler](scheduler.md) | How does a busy relay share its link, and still get its score? **Partly superseded:** its estimator by [crowded-links](crowded-links.md). |
| [overload](overload.md) | Why did funded channels go silent on an overloaded relay? **Superseded:** the relay's part by [scheduler](scheduler.md) and [crowded-links](crowded-links.md), and the client's by [paths](paths.md). |
| [crowded-links](crowded-links.md) | Why did a small, popular relay drop half of its packets? |
| [full-links](full-links.md) | How much of a link does a burst need, and what fills the third of an overloaded link that is not payload? |
| [stalls](stalls.md) | Why did users give up on relays that were not overloaded? **Partly superseded:** its rules for leaving a relay by [paths](paths.md). |
| [relay-speed](relay-speed.md) | Can a paid relay cost a volunteer no more than an unpaid one? |
| [nat](nat.md) | How is a volunteer behind NAT reached, with no central server? |
| [directory](directory.md) | Who learns a relay's address? **Partly superseded:** picking by score by [dealing](dealing.md). |
| [dealing](dealing.md) | How is a false score kept from buying users, and what does that cost? **Partly superseded:** its model and live figures by [market-attacks](market-attacks.md). |
| [invitations](invitations.md) | How does a newcomer get in, and look like a browser? **Partly superseded:** the hello by [cover](cover.md), and two hops by [paths](paths.md). |
| [cover](cover.md) | How does a relay pass for a web site, with no TLS stack of our own? |
| [censor-attacks](censor-attacks.md) | What can a censor with no credit still block, probe or classify? |
| [relay-choice](relay-choice.md) | How did the first client choose relays, and when did it leave one? **Superseded** by [paths](paths.md). |
| [market-attacks](market-attacks.md) | What does a relay gain by reading the client's rule, or by splitting its link? |
| [paths](paths.md) | How do traffic and fees follow what each relay delivers? |
| [spare-paths](spare-paths.md) | Why did a download stall without a spare first hop, how does a first batch find three paths, and what does a standby cost? **Partly superseded:** its sum of all fees by [spare-contacts](spare-contacts.md). |
| [spare-contacts](spare-contacts.md) | Can a light user pay 3 MB a day, passes included, and still find its way back after two days? |
| [striping](striping.md) | Should one connection be striped over several first hops? |
| [resumption](resumption.md) | How does a stream outlive its first hop? |
| [wallet](wallet.md) | How does bearer money survive kills, old backups and lying relays? |
| [fewer-notes](fewer-notes.md) | How does change come back as three notes and not eleven, and what does that reveal? |
| [newcomers](newcomers.md) | How large a crowd can the mint serve? |
| [relay-sessions](relay-sessions.md) | Where does a relay keep a channel's total, and how does it take a channel back? |
| [clones](clones.md) | What if one wallet runs on two devices? **Partly superseded:** how a channel changes hands by [relay-sessions](relay-sessions.md). |
| [exit-policies](exit-policies.md) | Routing by exits' policies, scoring narrow exits, and guarding the operator's own network |
| [client-page](client-page.md) | Who may act on a page that can spend money, and how does a link survive a messenger? |
| [udp](udp.md) | How are datagrams carried and paid for, without making an exit a weapon? |
| [prepaid-paths](prepaid-paths.md) | Why two-hop clients were stuck without a quorum. **Superseded** by [paths](paths.md). |

## How we test it

| Entry | The question |
| --- | --- |
| [checker](checker.md) | How is a run held to the promises, by a judge that knows only the wire? |
| [live-lab](live-lab.md) | How are thousands of real links made on one machine? |
| [full-form](full-form.md) | How are two million users played against real validators? |
| [attackers](attackers.md) | Are our cheats strong enough to prove anything? Its scores are from before [sustained-scores](sustained-scores.md). |
| [lab-fairness](lab-fairness.md) | What did the lab pass over, and what did it flatter? |
| [simulation](simulation.md) | What did the validators' seeded simulation find? |
| [data-plane-simulation](data-plane-simulation.md) | How do the real client and relay run from a seed, and what did that find? **Partly superseded:** what it left failing by [last-failing-seeds](last-failing-seeds.md). |
| [last-failing-seeds](last-failing-seeds.md) | Why did 26 seeds in 10,000 fail, and how did two hops leak? |
| [slow-first-hops](slow-first-hops.md) | Why did users starve behind a slow first hop, and which seeds still fail? |
| [fuzzing](fuzzing.md) | How does a fuzzer get past the signatures? |
| [mutants](mutants.md) | Which changes to the ledger and the metering would no test notice? |
| [specification](specification.md) | How is the specification kept true, and could a second client be written from it? |
| [first-reading](first-reading.md) | Can a newcomer answer ten questions and make a change from the documents alone? |
| [crooked-links](crooked-links.md) | Attackers who change their link and not their code, and the truthful control |
| [ledger-attacks](ledger-attacks.md) | What did a fresh attack on admission, fees, encryption and probers' pay find? |

## What the runs showed

| Entry | What is in it |
| --- | --- |
| [baseline](baseline.md) | The first commit that did the main job, and its figures |
| [closing-runs](closing-runs.md) | Every scenario at full size, the misses included. From before [sustained-scores](sustained-scores.md) and [paths](paths.md). |
| [joining](joining.md) | Why did validators that a crowd of joining relays had overloaded not recover, and what do 40,000 cost them? |
| [forty-thousand](forty-thousand.md) | What each relay costs at 40,000, scoring a whole network at its launch, retries, the rehearsals, and the full run |
| [final-check](final-check.md) | A check of the promises under faults, with what did not hold. **Superseded** by [promise-check](promise-check.md). |
| [promise-check](promise-check.md) | The promises checked again from outside, and a verdict on each fault test that was changed |
| [live-scenarios](live-scenarios.md) | Eight live scenarios at full size, with every target beside its figure. Four are missed. |
| [bugs-found](bugs-found.md) | Bugs found from outside each part, and what became of them |
| [following-the-guides](following-the-guides.md) | What stopped someone who had read only the guides, and what was done about it |

## Old words

Earlier entries use words that the code and the documents have since dropped. [The glossary](../docs/glossary.md) has today's.

| Subject | An old word, and today's |
| --- | --- |
| Money | *blank*: blinded note. *mark*: nullifier. *register*, *volume*: nullifier store, segment. *order*: account transaction. *fact*: a transaction's result. *named* channel: disclosed channel. *parking*: depositing notes in one-time accounts. |
| A relay's meter | *tab*: credit meter. *desk*: channel table. *book*: pending claims. *standing*: a channel's paid total. *recall*: revoke. *starved*: credit-blocked. |
| Measurement | *seat*: prober. *visit*: probe. *vote*, *figure*, *ballot*: a prober's report. *finding*: probe status. *track*: score history. *crew*, *fleet*: measurers. |
| Floods | *toll*, *stamp*, *fare*: proof of work. *line*: an address or IP prefix. *stranger*: unauthenticated peer. *guest*: unpaid connection. *turnstile*: CPU limit. *ration*: rate limit. *knock*: bridge secret. *suspect*: penalised sender. |
| Validators | *era*: term. *greeting*: recovery nonce. *greeted*, *vouched*, *reminded*: recovered, confirmed by peers, restored from peers. *leash*: voting limits. *bookmark*: engine state. *intake*: admission. *seal*, *spread*: batch, disseminate. *lane*: queue. *overtime*: an epoch's postponement. |
| The scheduler | *lane*: connection. *turn*: quantum. *head*: the burst being served. *ceiling*: estimated link rate. *strained*: overloaded. |
| The client | *patience*: timeout. *departure*: the reason for leaving a relay. *meeting* relay: rendezvous relay. *scout*, *carrier*: routes to the ledger. |
| The lab | *rogue*: attacker. *quarry*: target. *weather*: network faults. *storm*: a random schedule of faults. *settlement node*: validator. |
