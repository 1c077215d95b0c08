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
| [census](census.md) | How does one link count once, however many IP prefixes it is in? |
| [census-attacks](census-attacks.md) | What can a ring do to the census as it was built, and what does an outage do? |
| [score-attacks](score-attacks.md) | What did an attacker who had not written that get past it, and what was done about it? |
| [partial-census](partial-census.md) | Can a census work with less than the peak rate? ([The model](subsets_model.py)) |
| [reading-a-link](reading-a-link.md) | Why did distant probes miss a link's fall and rise, and what did a long pull lose? |
| [honest-tail](honest-tail.md) | Why did honest relays read low behind NAT, far away and when busy? |
| [first-scores](first-scores.md) | How is a whole network scored at its launch? |
| [probing](probing.md) | How is a link probed, and how little of it is enough? **Largely superseded** by [sustained-scores](sustained-scores.md): short probes no longer raise a score. |
| [scoring](scoring.md) | How do nine reports become a score? ([The model](scoring_model.py)) **Largely superseded** by [sustained-scores](sustained-scores.md). The majority and the count of failures remain. |
| [probe-money](probe-money.md) | How does a prober get back what its probes paid? **Partly superseded** by [prober-pay](prober-pay.md), which narrowed the allowances. |
| [prober-pay](prober-pay.md) | What is a prober paid for, and why can it not buy the draw with its pay? |
| [witnesses](witnesses.md) | Could users measure a relay that favours probes? **Built, and removed.** |
| [covert-audits](covert-audits.md) | Could audits pass for users' sessions? **Built, and removed.** |
| [hosting-list](hosting-list.md) | What holds a ring of rented addresses down with no census, and which caps are best? |
| [votes-on-policy](votes-on-policy.md) | How do validators change the list, the census, and who may probe? |
| [entry-through-volunteers](entry-through-volunteers.md) | How does a relay that is no exit earn, and what does that cost users? |
| [address-blocks](address-blocks.md) | How much may one IPv4 /16 or IPv6 /29 weigh, and what does that cost crowded homes? |
| [probing-in-teams](probing-in-teams.md) | How can probers measure a relay that is faster than they are? ([The model](teams_model.py)) |
| [scores-in-a-crowd](scores-in-a-crowd.md) | Why do scores fall in a stampede, how soon do they come back, and how long does a launch take? |
| [lying-partners](lying-partners.md) | What can a lying lead or partner do to a team? |
| [attacking-teams](attacking-teams.md) | What did a second attack on teams find, and what does the finished design score? |
| [scoring-crate](scoring-crate.md) | Where does the scoring rule live, and how can it change without changing a public format? |
| [probers-own-limits](probers-own-limits.md) | How is a prober's own limit told from the relay's? |

## Money and the ledger

| Entry | The question |
| --- | --- |
| [ed25519](ed25519.md) | Can validators on different processors disagree about a signature? |
| [channel-ids](channel-ids.md) | How can a channel's id be a key, and still never be reused? |
| [credit-window](credit-window.md) | How do strangers trade bytes for money with no referee? |
| [epochs-and-caps](epochs-and-caps.md) | When does an epoch settle, and what becomes of a backlog? **Partly superseded:** its rules for outages and the grace by [catch-up](catch-up.md), and then [end-of-an-epoch](end-of-an-epoch.md). |
| [catch-up](catch-up.md) | How soon after outages, one or many, is the backlog paid? **Partly superseded:** its rules by [end-of-an-epoch](end-of-an-epoch.md). |
| [end-of-an-epoch](end-of-an-epoch.md) | Can fewer rules end an epoch, and can a flood delay it? **Partly superseded:** who ends a grace by [quorum-grace](quorum-grace.md). |
| [graces-and-views](graces-and-views.md) | Can forgeries, replays or colluders delay a payout, and why were views lost? |
| [quorum-grace](quorum-grace.md) | How can 31 validators pay as soon as 4, and 200,000 relays be scored beside the log? |
| [thirty-one-machines](thirty-one-machines.md) | What binds at Driftway, and at five times that, with a machine for each of 31 validators? **Partly superseded:** its figures by [whole-runs](whole-runs.md). |
| [where-the-time-goes](where-the-time-goes.md) | On 31 machines with witnesses, which stage takes a payout's time, and are validators busy or waiting? |
| [halt-at-full-size](halt-at-full-size.md) | Where does the time go when Driftway returns from a halt of 13 minutes? |
| [whole-runs](whole-runs.md) | Does Driftway pass when it runs whole, and how many times Driftway do 31 validators carry? |
| [against-the-release](against-the-release.md) | What did the flood and the crowd gain since e217baac? |
| [measured-again](measured-again.md) | What does version 4 give, beside a99c1319, and what did the last checks find? |
| [late-pay](late-pay.md) | Why had a fast relay no score, and were payouts really late when a validator was paused? |
| [certified-outcomes](certified-outcomes.md) | How does anyone outside learn what the ledger did? **Partly superseded:** a channel's name by [channel-ids](channel-ids.md). |
| [homes](homes.md) | How do 200,000 relays stay listed, and a pass get an honest deal, without calling every validator? |
| [tables-in-pieces](tables-in-pieces.md) | How are an epoch's tables and its draw stored and sent when they outgrow a message? |
| [idle-channels](idle-channels.md) | How do 265 million channels fit in 8 GiB, with snapshots that do not rewrite them? |
| [channel-state](channel-state.md) | Where are millions of channels kept? |
| [archive](archive.md) | What makes a validator's memory grow, what moves to disk, and who pays for the permanent record? |
| [bounded-state](bounded-state.md) | How does a validator's memory stay flat? **Partly superseded:** its files and figures by [years-of-notes](years-of-notes.md). |
| [purses](purses.md) | How does a channel cost a tenth, and what does that reveal? ([The model](linkage_model.py)) |
| [crowds](crowds.md) | Where do a newcomer's five seconds go, and why did a crowd multiply its own requests? |
| [years-of-notes](years-of-notes.md) | Why is a validator's disk not under 300 GB, and how does a wiped one come back? |
| [held-pay](held-pay.md) | What becomes of a leaver's pay, if it is never burned? |
| [old-payments](old-payments.md) | One confirmation in the history, in place of guesses from nonces |
| [handing-in](handing-in.md) | How does a wallet hand in the receipts that its relay has lost? |
| [following-the-ledger](following-the-ledger.md) | How is a wallet brought up to date, whichever way it is opened? |
| [returned-gifts](returned-gifts.md) | How is a gift that came back told from one that its holder kept? |

## Validators

| Entry | The question |
| --- | --- |
| [engine](engine.md) | What did we take from Commonware, and what did we leave? **Partly superseded:** its handling of panics by [scrub](scrub.md). |
| [model-check](model-check.md) | Do the pledge and the amnesia guard hold in every interleaving? |
| [scrub](scrub.md) | When may a validator set its log aside? |
| [amnesia-guard](amnesia-guard.md) | How does a validator with an old disk avoid voting twice? |
| [cosigned-heads](cosigned-heads.md) | What keeps a whole quorum with old disks from forking the ledger? |
| [keys](keys.md) | How are the threshold keys made and handed on, with no dealer? |
| [eras](eras.md) | How does each committee get keys of its own, and how do nodes follow them? |
| [restart](restart.md) | How does a network go on when its quorum is lost for good? **Partly superseded:** how nodes learn of it, by [eras](eras.md). |
| [upgrades](upgrades.md) | How do the rules change while the network runs? |
| [format-2](format-2.md) | How does a validator's disk from e217baac come through, when the rules, the wire and the state all change? |
| [epochs-by-root](epochs-by-root.md) | How does a validator, or an auditor, know that an old epoch's file is the right one, or is gone? |
| [totals-on-the-ledger](totals-on-the-ledger.md) | How does a relay get its statement and its quota back, when old rows are pruned or denied? |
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
| [rounds-and-backups](rounds-and-backups.md) | How do 31 validators check, write and log each receipt about once? |
| [old-network-files](old-network-files.md) | Finding validators when all those in a network file have left |
| [first-version](first-version.md) | The version at which a network begins |
| [backups](backups.md) | A certified snapshot and its files, whole or absent, as the base for the witnesses' copies. |
| [retiring-version-2](retiring-version-2.md) | Export, convert and restart; migrations go from bytes to bytes |
| [recovery](recovery.md) | A validator heals only the plain case. Every other halt ends in an export from a backup and the witnesses' copies. |
| [blackouts](blackouts.md) | Relays report their users' traffic and countries beside the log, since receipts come too late for an alert. |
| [forgetful-witnesses](forgetful-witnesses.md) | Only a witness that knows what it has cosigned shows where the log ends, and a restart waits for the last witnesses. |
| [torn-disks](torn-disks.md) | A validator passes over a snapshot whose files no member has, or halts. |
| [witnesses-by-default](witnesses-by-default.md) | Why a plan must name witnesses, how an older network is refused, and what replaced the guards |
| [bounded-decoding](bounded-decoding.md) | How much memory may a message take once it is decoded? |
| [pulling-what-is-lacking](pulling-what-is-lacking.md) | How does a witness or a validator that is behind catch up over any link? |
| [witness-retention](witness-retention.md) | What does a witness keep, on whose word, and what goes when its disk is full? |
| [best-base](best-base.md) | Which snapshot does an export begin at, and how does it stay small? |

## Relays and clients

| Entry | The question |
| --- | --- |
| [scheduler](scheduler.md) | How does a busy relay share its link, and still get its score? **Partly superseded:** its estimator by [crowded-links](crowded-links.md). |
| [overload](overload.md) | Why did funded channels go silent on an overloaded relay? **Superseded:** the relay's part by [scheduler](scheduler.md) and [crowded-links](crowded-links.md), and the client's by [paths](paths.md). |
| [crowded-links](crowded-links.md) | Why did a small, popular relay drop half of its packets? |
| [full-links](full-links.md) | How much of a link does a burst need, and what fills the third of an overloaded link that is not payload? |
| [stalls](stalls.md) | Why did users give up on relays that were not overloaded? **Partly superseded:** its rules for leaving a relay by [paths](paths.md). |
| [relay-speed](relay-speed.md) | Can a paid relay cost a volunteer no more than an unpaid one? |
| [session-cpu](session-cpu.md) | What does the new session cost a relay, with one stream and with 200 users? |
| [cost-call-by-call](cost-call-by-call.md) | Where do a relay and a client spend more than shadowsocks-rust, and did the first byte get slower? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the bug fixes cost in speed? |
| [nat](nat.md) | How is a volunteer behind NAT reached, with no central server? |
| [port-mapping](port-mapping.md) | How does a home relay keep one outside port through restarts? |
| [directory](directory.md) | Who learns a relay's address? **Partly superseded:** picking by score by [dealing](dealing.md). |
| [knee](knee.md) | Up to what capacity is a relay dealt more users, now that a census counts each link once? |
| [dealing](dealing.md) | How is a false score kept from buying users, and what does that cost? **Partly superseded:** its model and live figures by [market-attacks](market-attacks.md), and its rule by [knee](knee.md). |
| [swaps](swaps.md) | How does credit go round, when either side may vanish and the ledger may halt? |
| [campaigns](campaigns.md) | How does a founder make 100,000 invitations, and lend a volunteer her stake? |
| [allowances](allowances.md) | How does a service keep two million users funded, when those who run out cannot be reached? |
| [invitations](invitations.md) | How does a newcomer get in, and look like a browser? **Partly superseded:** the hello by [cover](cover.md), and two hops by [paths](paths.md). |
| [cover](cover.md) | How does a relay pass for a web site, with no TLS stack of our own? |
| [censor-attacks](censor-attacks.md) | What can a censor with no credit still block, probe or classify? |
| [relay-choice](relay-choice.md) | How did the first client choose relays, and when did it leave one? **Superseded** by [paths](paths.md). |
| [shortfall](shortfall.md) | When does a client remember a relay that fell short of its score, and how do small honest relays keep their traffic? |
| [market-attacks](market-attacks.md) | What does a relay gain by reading the client's rule, or by splitting its link? |
| [paths](paths.md) | How do traffic and fees follow what each relay delivers? |
| [spare-paths](spare-paths.md) | Why did a download stall without a spare first hop, how does a first batch find three paths, and what does a standby cost? **Partly superseded:** its sum of all fees by [spare-contacts](spare-contacts.md). |
| [spare-contacts](spare-contacts.md) | Can a light user pay 3 MB a day, passes included, and still find its way back after two days? |
| [striping](striping.md) | Should one connection be striped over several first hops? |
| [cheap-steps](cheap-steps.md) | How much do two constants give the old session? |
| [failover](failover.md) | How is a dead exit told from a lossy path, and where does a first byte wait? **Partly superseded:** which connections are reset, by [lossy-links](lossy-links.md). |
| [when-two-hops](when-two-hops.md) | When is a second hop worth its price, and what do first hops lose? |
| [multipath](multipath.md) | Our own multiplexer or multipath QUIC, and what is left of putting it in? |
| [firewall-rules](firewall-rules.md) | How does a client get past a freeze after 16 kB, what do paced dials cost, and which connections can leave a silent exit? |
| [idle-client](idle-client.md) | How does an idle client let a phone's radio sleep? |
| [udp-lanes](udp-lanes.md) | What does a lane on UDP gain, and how does it pass for HTTP/3? |
| [tcp-beside-udp](tcp-beside-udp.md) | Why did a slow link fill with tiny packets, and what makes room on it? |
| [lossy-links](lossy-links.md) | Why were uploads, pages and calls slow without UDP, and which connections should outlast an exit's outage? |
| [link-targets](link-targets.md) | Which of the 84 targets on emulated links are met? |
| [plain-http](plain-http.md) | Can plain HTTP share the pipe that SOCKS uses, and which UDP flow gives way? |
| [whole-device](whole-device.md) | How is every program on a machine covered, with no leak? |
| [walk-through](walk-through.md) | Can a newcomer do everything from the guides, and what does the TUN cost? |
| [blocking](blocking.md) | Who notices that a relay is blocked, and what are mirrors trusted for? |
| [resumption](resumption.md) | How does a stream outlive its first hop? |
| [one-owner](one-owner.md) | How do commands, the page and a running client share one wallet? |
| [wallet](wallet.md) | How does bearer money survive kills, old backups and lying relays? |
| [wallet-machine](wallet-machine.md) | How does one state machine keep purses safe on two devices, and keep them from chaining? |
| [refunds](refunds.md) | How does a purse pay its owner back without naming her? |
| [fewer-notes](fewer-notes.md) | How does change come back as three notes and not eleven, and what does that reveal? |
| [newcomers](newcomers.md) | How large a crowd can the mint serve? |
| [relay-sessions](relay-sessions.md) | Where does a relay keep a channel's total, and how does it take a channel back? |
| [clones](clones.md) | What if one wallet runs on two devices? **Partly superseded:** how a channel changes hands by [relay-sessions](relay-sessions.md). |
| [exit-policies](exit-policies.md) | Routing by exits' policies, scoring narrow exits, and guarding the operator's own network |
| [bypass-in-proxies](bypass-in-proxies.md) | One bypass list for the proxies, the PAC file and the TUN, with no name resolved to test a range |
| [client-page](client-page.md) | Who may act on a page that can spend money, and how does a link survive a messenger? |
| [udp](udp.md) | How are datagrams carried and paid for, without making an exit a weapon? |
| [prepaid-paths](prepaid-paths.md) | Why two-hop clients were stuck without a quorum. **Superseded** by [paths](paths.md). |
| [tun-tcp](tun-tcp.md) | The TUN's own TCP, and what a hotspot's guests need of it |
| [android](android.md) | How does a phone run the client, what can be tested without one, and how did the program get under 15 MB? |
| [forms](forms.md) | Repeats, outdated settings, and zero for unknown |
| [receipt-log](receipt-log.md) | A relay's log of receipts, and the cost of syncing it |
| [routes-fail-closed](routes-fail-closed.md) | Staying offline after a crash and a firewall's reload |
| [udp-ports-across-restarts](udp-ports-across-restarts.md) | How a restarted exit knows which UDP ports are safe, and when it waits |
| [how-a-connection-ends](how-a-connection-ends.md) | What does a connection deliver before it ends, and who is told of a cut upload? |
| [showing-eras-to-relays](showing-eras-to-relays.md) | How does a relay that is cut off learn the validators' new keys? |
| [open-tabs](open-tabs.md) | How does an open tab know its node? |
| [fake-ips-and-guests](fake-ips-and-guests.md) | How are a TUN's guests kept from its user's lookups? |

## How we test it

| Entry | The question |
| --- | --- |
| [checker](checker.md) | How is a run held to the promises, by a judge that knows only the wire? |
| [live-lab](live-lab.md) | How are thousands of real links made on one machine? |
| [full-form](full-form.md) | How are two million users played against real validators? **Partly superseded** by [spread-generator](spread-generator.md). |
| [spread-generator](spread-generator.md) | How is that load shared among hosts and given real wallets, and how many hosts does it need? |
| [attackers](attackers.md) | Are our cheats strong enough to prove anything? Its scores are from before [sustained-scores](sustained-scores.md). |
| [lab-fairness](lab-fairness.md) | What did the lab pass over, and what did it flatter? |
| [quick-tests](quick-tests.md) | Why did the tests take half an hour, and what runs them now? |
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
| [cheaper-notes-and-joins](cheaper-notes-and-joins.md) | What can a validator save on a note and on an announcement, and why were joining relays sent away? |
| [retry-budget](retry-budget.md) | Why was a halted validator busier than a working one, and what keeps callers quiet now? |
| [overload-and-halts](overload-and-halts.md) | Where does the time go now, after a halt and at three times Driftway? |
| [each-change-against-overload](each-change-against-overload.md) | What does each of those changes gain by itself, and beside 30d6a837? |
| [port-apart](port-apart.md) | How does the log keep its pace among callers who ask again, and why do they not get a lower priority? |
| [waiting-out-the-rush](waiting-out-the-rush.md) | What gives way to an epoch's last claims? |
| [overload-by-waiting](overload-by-waiting.md) | Why did validators collapse at twice their capacity, and what replaced shedding? |
| [shedding-and-witnesses](shedding-and-witnesses.md) | What is shed in overload, when do reports close, how do distant witnesses keep up, and how fast may relays join? |
| [payout-path](payout-path.md) | What did a payout wait for among 31 validators, and can witnesses cosign during execution? |
| [late-payouts](late-payouts.md) | Why did late payouts get later, and how can a grace end without a starved validator? |
| [settlement-on-one-machine](settlement-on-one-machine.md) | How can one machine show whether settlement keeps up? **Partly superseded:** `solo` by [ending-rig](ending-rig.md). |
| [ending-rig](ending-rig.md) | How can one machine show a whole committee's overload, and why do 21 validators still check each batch? |
| [real-load](real-load.md) | How many more receipts and handshakes do real clients and relays bring than the lab's? |
| [executor-pipeline](executor-pipeline.md) | What must the ledger's own thread do, and what can others? |
| [full-blocks](full-blocks.md) | What held one validator below five times Driftway? |
| [cost-of-a-newcomer](cost-of-a-newcomer.md) | Why did a crowd's first byte take 85 s, what did witnesses cost the flood, and do fewer batches help? |
| [baseline-of-version-4](baseline-of-version-4.md) | What do the tests compare with since 30d6a837, and what code for older programs went? |

## What the runs showed

| Entry | What is in it |
| --- | --- |
| [baseline](baseline.md) | The first commit that did the main job, and its figures |
| [closing-runs](closing-runs.md) | Every scenario at full size, the misses included. From before [sustained-scores](sustained-scores.md) and [paths](paths.md). |
| [joining](joining.md) | Why did validators that a crowd of joining relays had overloaded not recover, and what do 40,000 cost them? **Partly superseded** by [port-apart](port-apart.md). |
| [forty-thousand](forty-thousand.md) | What each relay costs at 40,000, scoring a whole network at its launch, retries, the rehearsals, and the full run |
| [final-check](final-check.md) | A check of the promises under faults, with what did not hold. **Superseded** by [promise-check](promise-check.md). |
| [promise-check](promise-check.md) | The promises checked again from outside, and a verdict on each fault test that was changed |
| [live-scenarios](live-scenarios.md) | Eight live scenarios at full size, with every target beside its figure. Four are missed. |
| [bugs-found](bugs-found.md) | Bugs found from outside each part, and what became of them |
| [following-the-guides](following-the-guides.md) | What stopped someone who had read only the guides, and what was done about it |
| [What version 3's fixes cost](cost-of-version-3.md) | The flood was up to 12% slower by its median, and the relay the same |
| [first-fixes-under-load](first-fixes-under-load.md) | The outside scripts on 32 cores, after the first fixes to 30d6a837 |

## Bugs

[The promise list](bugs/promise-list.md) has each promise's verdict, and [the table of verdicts](bugs/verdicts.md) each bug's. [The contradictions](bugs/contradictions.md) between documents have their own.

One entry for each bug that the reviews for correctness found: how it showed, its cause, its fix and cost, and its tests. Those numbered N were found while fixing the rest.

| Entry | The bug | State |
| --- | --- | --- |
| [W21](bugs/bug-w21-false-invitation.md) | A false invitation spends a wallet's real credit | Fixed |
| [hangup 1](bugs/bug-hangup-1-lost-terminal-opens-the-machine.md) | A lost terminal sends a covered machine's traffic directly | Fixed |
| [W1](bugs/bug-w1-gift-of-a-whole-account.md) | A gift of a whole account cannot be taken, and locks the wallet that tries | Fixed |
| [W3](bugs/bug-w3-hidden-notes.md) | One lying validator makes a restore succeed without the wallet's notes | Fixed |
| [W4](bugs/bug-w4-list-pays-twice.md) | `send-list`, interrupted and resumed as it advises, pays a line twice | Fixed |
| [W15](bugs/bug-w15-nothing-was-changed.md) | "Nothing was changed" is said of a transfer that ran, or that still can | Fixed |
| [W10](bugs/bug-w10-gift-shown-before-it-is-taken.md) | A gift is shown as taken while its giver can still take it back | Fixed |
| [W5](bugs/bug-w5-cut-streams.md) | A cut download or upload ends as if whole | Fixed |
| [W19](bugs/bug-w19-second-devices-notes.md) | A running wallet never finds the notes that a second device withdrew | Fixed |
| [W14](bugs/bug-w14-notes-expire.md) | Notes expire after a clean stop, and after a kill | Fixed |
| [W12](bugs/bug-w12-void-generation.md) | A restore misses what a busy wallet parked, once that generation is void | Fixed |
| [W13](bugs/bug-w13-change-of-a-pass.md) | The change of every pass is left behind | Fixed |
| [W16](bugs/bug-w16-two-sends-at-once.md) | Two equal sends at once both say "Sent", and one is paid | Fixed |
| [W17](bugs/bug-w17-gift-without-its-link.md) | A gift whose answer is lost is paid for, and its link never shown | Fixed |
| [W18](bugs/bug-w18-backup-to-a-full-disk.md) | `wallet backup` exits with 0 when it could not write the phrase | Fixed |
| [K21](bugs/bug-k21-stranded-deposit.md) | A lost copy's deposit stays in an account that the survivor has finished with | Fixed |
| [P11](bugs/bug-p11-stale-balance.md) | An old or empty disk, or a second copy, gives a wrong balance as a fact | Fixed |
| [C3](bugs/bug-c3-empty-wallet-with-credit.md) | A client with credit goes on saying "empty wallet" | Fixed |
| [C4](bugs/bug-c4-status-of-another-relay.md) | `relay status` shows another relay's state and account | Fixed |
| [W20](bugs/bug-w20-key-in-the-way.md) | A key whose gift got no answer blocks restoring a phrase on the page | Fixed |
| [K15b](bugs/bug-k15b-empty-directory.md) | An honest, empty directory is reported as forgery | Fixed |
| [K1](bugs/bug-k1-probe-money.md) | Any relay can keep the money of every probe, and its score | Fixed |
| [L1](bugs/bug-l1-committee-places.md) | A tenth of the stake can hold every committee, and have honest pay burned | Fixed |
| [R9](bugs/bug-r9-spent-channels-served-again.md) | After a long halt, spent channels are served again for nothing | Fixed |
| [L6](bugs/bug-l6-late-routine-pull.md) | A routine pull that is disclosed late is not refunded | Fixed |
| [P9](bugs/bug-p9-prober-loses-its-disk.md) | A relay is paid for probes when their prober loses its disk | Fixed |
| [O2](bugs/bug-o2-probe-channel-opens-late.md) | A probe's channel that opens late loses its fee, and is locked for two days | Fixed |
| [R13](bugs/bug-r13-receipt-on-disk-never-claimed.md) | A receipt that is on disk is never claimed | Fixed |
| [L9](bugs/bug-l9-debt-behind-held-pay.md) | A relay that always has pay held never repays a late probe | Fixed |
| [L7](bugs/bug-l7-neighbours-take-turns.md) | A neighbour cuts an honest score to a third, for as long as it likes | **Partly fixed** |
| [L3](bugs/bug-l3-borrowed-prefixes.md) | One address is dealt users as ten prefixes, with borrowed certificates | Fixed |
| [L8](bugs/bug-l8-strangers-order-pulls.md) | A stranger spends any prefix's budget of pulls | Fixed |
| [L5](bugs/bug-l5-verify-passes-false-books.md) | `tollgate verify` passes books that rob or overpay a relay | Fixed |
| [L4](bugs/bug-l4-verify-after-pruning.md) | `tollgate verify` fails for good once rows are pruned | Fixed |
| [P10](bugs/bug-p10-false-losses.md) | A statement reports losses and receipts that never were | Fixed |
| [R14](bugs/bug-r14-statement-and-quota.md) | The statement is wrong after a day off, and a wrong clock resets the quota | Fixed |
| [L10](bugs/bug-l10-genesis-rules.md) | A genesis may have rules that wedge the network or rob a relay | Fixed |
| [V1](bugs/bug-v1-private-batches.md) | One validator of four stops all receipts and settlement | Fixed |
| [V2](bugs/bug-v2-echoed-batches.md) | One validator makes the honest ones drop their answers | Fixed |
| [V3](bugs/bug-v3-batches-kept-for-ever.md) | A lying leader fills every honest disk, for ever | Fixed |
| [O1](bugs/bug-o1-retries-keep-validators-overloaded.md) | After a short stall, relays' retries keep validators overloaded | Fixed |
| [T1](bugs/bug-t1-reads-never-recover.md) | After a short pause, a validator that is read steadily goes on answering 503 | Fixed |
| [V4](bugs/bug-v4-dripped-blocks.md) | A liar that drips old blocks keeps a returning validator out | Fixed |
| [V6](bugs/bug-v6-repeated-batch.md) | A leader has one small batch executed without end | Fixed |
| [V5](bugs/bug-v5-log-cut-short.md) | A log file that is cut short stops the validator at every start | Fixed |
| [K9](bugs/bug-k9-clocks-ahead.md) | Clocks that were briefly ahead stop all epochs for up to a day | Fixed |
| [L2](bugs/bug-l2-leaving-lowers-f.md) | Leaving can lower `f`, and a nominee that never joins blocks leaving | Fixed |
| [K11](bugs/bug-k11-approvals-never-expire.md) | Approvals never expire, so waiting nominees can become a third | Fixed |
| [K14](bugs/bug-k14-restart-trusts-one-file.md) | A restart of the network trusts one survivor's file | Fixed |
| [K17](bugs/bug-k17-snapshot-overtaken.md) | A wiped validator may never finish a large snapshot | Fixed |
| [K12](bugs/bug-k12-free-accounts.md) | Accounts that validators keep for ever cost nothing | Fixed |
| [V7](bugs/bug-v7-slow-backfill.md) | A slow liar stalls the backfill of old epochs | Fixed |
| [O3](bugs/bug-o3-copies-are-charged.md) | Each copy of a good payment is charged | Fixed |
| [V8](bugs/bug-v8-explorer-skips-the-barrier.md) | The explorer's front page skips the read barrier | Fixed |
| [C6](bugs/bug-c6-false-snapshot-panics.md) | A false snapshot panics `Ledger::restore` | Fixed |
| [C7](bugs/bug-c7-founder-crashes-late.md) | A founder that crashes late waits an hour, with false advice | Fixed |
| [K13](bugs/bug-k13-past-keys.md) | A quorum of any past committee's keys yields the network's keys | Fixed |
| [S1](bugs/bug-s1-cancelled-downloads.md) | Cancelled downloads make a funded channel unusable | Fixed |
| [K3](bugs/bug-k3-dead-path.md) | The client stays on a dead path beside a funded one that works | Fixed |
| [S2](bugs/bug-s2-unreachable-without-the-ledger.md) | With no ledger, a relay behind NAT that restarts, or any that moves, cannot be reached | Fixed |
| [K4](bugs/bug-k4-long-halt.md) | 12 to 36 hours into a halt, relays close funded channels | Fixed |
| [S4](bugs/bug-s4-hiccup-ends-session.md) | A hiccup during a page load ends the whole session | Fixed |
| [S5](bugs/bug-s5-shrinking-link.md) | When a crowded link shrinks, users get nothing for up to 75 s | Partly fixed |
| [S6](bugs/bug-s6-bursts-starve-users.md) | Probes, and users who are taken for probes, starve everyone else | Fixed |
| [R6](bugs/bug-r6-one-validator-moves-a-relay.md) | One lying validator, or an honest split, changes a relay's secret | Fixed |
| [W2](bugs/bug-w2-no-pass-after-a-restart.md) | After a restart of the network, a client never buys another pass | Fixed |
| [S7](bugs/bug-s7-blocked-uploads.md) | Two blocked uploads freeze every connection on the path | Fixed |
| [S8](bugs/bug-s8-prepaid-exits-given-up.md) | A two-hop client gives up prepaid channels in a partition | Fixed |
| [W11](bugs/bug-w11-start-in-an-outage.md) | A restored client serves nothing for four minutes when it starts in an outage | Fixed |
| [W7](bugs/bug-w7-invitation-evicts-relays.md) | One invitation evicts every relay that a client knows | Fixed |
| [W6](bugs/bug-w6-invitation-with-a-new-address.md) | A new invitation cannot update a known relay's address | Fixed |
| [C2](bugs/bug-c2-rotate-as-root.md) | `relay rotate` stops a relay that runs as a service from starting | Fixed |
| [K18](bugs/bug-k18-vanished-site-off-linux.md) | Off Linux, a stream whose site has vanished hangs | Fixed |
| [R1](bugs/bug-r1-one-fee-takes-a-relay.md) | One opening fee takes all of a relay's places and streams | Fixed |
| [R2](bugs/bug-r2-files-run-out.md) | A client makes a relay exit, by using up its files | Fixed |
| [R3](bugs/bug-r3-next-hop-fills-memory.md) | A next hop behind NAT fills its first hop's memory | Fixed |
| [R8](bugs/bug-r8-relay-fills-client-memory.md) | A relay fills its client's or prober's memory | Fixed |
| [W9](bugs/bug-w9-page-key.md) | Another user of the machine can get the seed phrase | Fixed |
| [W8](bugs/bug-w8-commands-dial-exits.md) | With two hops, wallet commands show the user's address to her exits | Fixed |
| [R7](bugs/bug-r7-next-hop-reaches-home.md) | A next hop reaches the relay's own machine, its LAN and third parties | **Partly fixed** |
| [K10](bugs/bug-k10-rendezvous-as-exit.md) | A two-hop exit can be the rendezvous that saw the user's address | Fixed |
| [P8](bugs/bug-p8-forgotten-dials.md) | A two-hop client that lost its `data` exits through relays that saw its address | **Partly fixed** |
| [C1](bugs/bug-c1-call-holds-a-socket.md) | A caller holds a hidden relay's socket for 49 s | Fixed |
| [K15](bugs/bug-k15-one-validator-deals.md) | One lying validator deals a newcomer only its friend | **Partly fixed** |
| [K16](bugs/bug-k16-old-keys-and-lists.md) | After a start, old gateway keys and old lists of validators are believed | **Partly fixed** |
| [R11](bugs/bug-r11-stranger-exceeds-the-limit.md) | A stranger pushes a relay over its speed limit, outside its quota | Fixed |
| [C5](bugs/bug-c5-forged-check-reflected.md) | One forged datagram is reflected 47-fold | Fixed |
| [R12](bugs/bug-r12-via-leads-home.md) | A descriptor's `via` leads callers into their own networks | Fixed |
| [K19](bugs/bug-k19-padding-and-cover-site.md) | Padding can be turned off from the path, and an impostor can be the cover site | **Partly fixed** |
| [T4](bugs/bug-t4-checker-passes-planted-violations.md) | The lab's checker passes 11 planted violations | Fixed |
| [T3](bugs/bug-t3-lost-receipt-rule.md) | The rewritten `LostReceipt` rule misses two losses that the old one caught | Fixed |
| [T7](bugs/bug-t7-tests-that-fail-under-load.md) | Seven tests fail on a loaded machine, through their own fault | Fixed |
| [T6](bugs/bug-t6-tests-on-two-cores.md) | The README's test command fails on two cores | Fixed |
| [T8](bugs/bug-t8-guards-that-said-less.md) | One guard was deleted, and three tests assert less than they are said to | Fixed |
| [T5](bugs/bug-t5-false-alarm-at-a-windows-end.md) | A false alarm at the end of a claim window | Fixed |
| [N1](bugs/bug-n1-rejoin-measure.md) | The lab times a node's recovery while churn still holds it down | Fixed |
| [N2](bugs/bug-n2-offers-amplified.md) | One validator's offers are passed on to everyone, at any rate | Fixed |
| [N3](bugs/bug-n3-late-claim-on-a-large-roster.md) | On a large roster, a lone late claim is not waited for in congestion | Fixed |
| [N4](bugs/bug-n4-cancelled-queue.md) | A cancelled download's queue silences a two-hop session behind a crawling first hop | Fixed |
| [N5](bugs/bug-n5-blames-a-relay-too-soon.md) | A client says that no relay could be reached while its first dial is under way | Fixed |
| [N6](bugs/bug-n6-marker-charged-away.md) | A poor wallet's marker is charged away, or never placed | Fixed |
| [N7](bugs/bug-n7-lost-order-hides-a-copy.md) | A wallet takes another copy's order for its own lost one | Fixed |
| [N8](bugs/bug-n8-equal-lines.md) | `send-list` names equal lines as sent when only one was | Fixed |
| [N9](bugs/bug-n9-closed-probe-forgotten.md) | A relay that closes a probe's channel halves the time to disclose it | Fixed |
| [N10](bugs/bug-n10-empty-batches.md) | A liar's empty batches take every entry of every block | Fixed |
| [N11](bugs/bug-n11-flood-test-hangs.md) | A flood's test now and then stops its own validator | Fixed |
| [N12](bugs/bug-n12-slow-reader-loses-a-whole-answer.md) | The HTTP proxy resets a whole answer that its application reads slowly | Fixed |
| [N13](bugs/bug-n13-junk-on-denied-streams.md) | A relay is paid for junk on streams that it denies | Fixed |
| [N21](bugs/bug-n21-probe-of-a-first-hop.md) | A probe of a prober's own first hop is never disclosed late | Fixed |
| [N23](bugs/bug-n23-replays-hold-up-a-disclosure.md) | Replays of a prober's old reports hold up its late disclosures | Fixed |
| [N25](bugs/bug-n25-flood-holds-up-newcomers.md) | A flood from 3 addresses holds up a slow relay's newcomers and probers | Fixed |
| [N26](bugs/bug-n26-locked-out-beside-prepaid-exits.md) | A two-hop user who can reach only her prepaid exits is locked out for good | Fixed |
| [N27](bugs/bug-n27-last-exit-saw-the-address.md) | When every exit has been dialled, one is used that has seen the user's address | Fixed |
| [N28](bugs/bug-n28-checker-counts-any-pull.md) | The lab's checker counts a stranger's long pull, and one pull twice | Fixed |
| [N29](bugs/bug-n29-checker-misses-the-newest-epochs.md) | The lab's checker misses the loss of the newest epochs | Fixed |
| [N30](bugs/bug-n30-false-alarm-with-honest-relays-down.md) | A false alarm when only cheats are up in a partition | Fixed |
| [N31](bugs/bug-n31-receipt-shown-twice.md) | A statement counts a receipt twice while its acknowledgement is lost or late | Fixed |
| [N32](bugs/bug-n32-survivors-never-agree.md) | A validator that missed an epoch cannot get its certificate without a quorum | Fixed |
| [N33](bugs/bug-n33-channel-shown-before-saved.md) | A client lists a channel that its file does not have yet | Fixed |
| [N34](bugs/bug-n34-starved-validators.md) | Six validators on a twelfth of a core pay over 30 s late | Fixed |
| [N35](bugs/bug-n35-balance-between-readings.md) | A balance leaves out credit that is moving between the account and notes | Fixed |
| [N36](bugs/bug-n36-silent-beside-busy-streams.md) | One connection hangs behind an overloaded first hop while its user's others move | Fixed |
| [N37](bugs/bug-n37-border-loss-holds-fast-sockets.md) | Sudden loss at a border holds fast sockets to a crawl | Fixed |
| [N64](bugs/bug-n64-receipt-handed-over-late.md) | A receipt that a prober saves first, and hands over an epoch later, is shown twice | Fixed |
| [N73](bugs/bug-n73-first-hop-refuses-exits.md) | A first hop that refuses every next hop keeps a two-hop user from trying another | Fixed |
| [N76](bugs/bug-n76-retired-secret-returns.md) | A relay that is restored from its key answers to a secret that it had retired | Fixed |
| [N60](bugs/bug-n60-unbounded-reads.md) | One validator can keep another's disk, link and processor busy | Fixed |
| [N61](bugs/bug-n61-writes-while-behind.md) | A liar fills the disk of a validator that cannot catch up | Fixed |
| [N62](bugs/bug-n62-export-cut-off.md) | A survivor whose export was cut off takes another's handover on trust | Fixed |
| [N63](bugs/bug-n63-handover-with-a-false-body.md) | A ceremony is held for a handover from which no validator can start | Fixed |
| [N77](bugs/bug-n77-blocks-after-a-bad-one.md) | One flipped bit erases every later block, and a restart then loses confirmed transfers | Fixed |
| [N78](bugs/bug-n78-two-validators-move.md) | Two validators that come back at new addresses never end a halt | Fixed |
| [N79](bugs/bug-n79-stale-endpoints.md) | `/v1/endpoints` lists an old committee from an old or empty disk | Fixed |
| [N80](bugs/bug-n80-snapshots-deleted.md) | A typo in the network file, or a file's wrong owner, makes a validator delete its snapshots | Fixed |
| [N81](bugs/bug-n81-founders-begin-a-second-log.md) | A past committee that comes back with old or empty disks begins a second log | Fixed |
| [N43](bugs/bug-n43-inflated-scores.md) | A relay can score more than it offers users | Open |
| [N44](bugs/bug-n44-junk-and-dropped-uploads.md) | An exit is paid for junk, and for uploads that it drops | Open |
| [N45](bugs/bug-n45-credit-window-discount.md) | A client can run off with its credit window | **Open** |
| [N67](bugs/bug-n67-quota-after-a-lost-disk.md) | An old or empty data folder gives a relay a new monthly quota | Partly fixed |
| [N74](bugs/bug-n74-prober-that-leaves.md) | A prober that leaves cannot disclose its last probes | Fixed |
| [N50](bugs/bug-n50-nearly-spent-path.md) | Without the ledger, a download begins on a path that is nearly spent | Fixed |
| [N51](bugs/bug-n51-end-of-a-deposit.md) | Bytes lost in a broken connection keep the end of a deposit from being spent | Fixed |
| [N65](bugs/bug-n65-spent-channel-shuts-the-next.md) | A spent channel shuts the next with what cancelled downloads left | Fixed |
| [N66](bugs/bug-n66-requests-behind-uploads.md) | Requests wait behind uploads in a slow first hop | Fixed |
| [N68](bugs/bug-n68-session-closed-under-an-upload.md) | A client closes a session whose exit is still passing an upload on | Fixed |
| [N84](bugs/bug-n84-relay-stuck-at-a-pruned-epoch.md) | A relay that meets a pruned epoch stops following its pay, and is barred | Fixed |
| [N92](bugs/bug-n92-closed-socket-reset.md) | An exit's kernel resets the end of an upload to a slow site | Fixed |
| [N93](bugs/bug-n93-probed-twice-after-an-outage.md) | After an outage a prober probes twice on one allowance, and the relay is paid the excess | Fixed |
| [N69](bugs/bug-n69-repeat-after-another-command.md) | An interrupted `send` pays twice if another command runs before its repeat | Fixed |
| [N70](bugs/bug-n70-sent-but-not-recorded.md) | After a full disk, two sends succeed and one is paid | Fixed |
| [N71](bugs/bug-n71-equal-sends-from-two-copies.md) | Equal sends from two copies of a key both succeed, and one is paid | Fixed |
| [N72](bugs/bug-n72-probers-float-not-shown.md) | A prober's notes and channels are left out of its balance, and stranded when it leaves | Fixed |
| [N75](bugs/bug-n75-another-networks-payments.md) | `send-list` and `wallet history` count payments made on another network | Fixed |
| [N82](bugs/bug-n82-credit-given-away-is-shown.md) | A running client shows credit that a command has given away | Fixed |
| [N47](bugs/bug-n47-backlog-behind-later-outages.md) | A backlog can wait over an epoch when more outages follow | **Open** |
| [N83](bugs/bug-n83-ledger-time-falls-behind.md) | When the ledger's time falls behind, relays stop claiming and probers stop probing | Fixed |
| [N96](bugs/bug-n96-batches-after-a-bad-length.md) | One flipped bit hides every later batch in its file, and a restart then loses confirmed transfers | Fixed |
| [N85](bugs/bug-n85-early-answer-cuts-an-upload.md) | The HTTP proxy cuts an upload that its site has answered early | Fixed |
| [N86](bugs/bug-n86-half-close-after-a-plain-request.md) | The HTTP proxy resets an application that half-closes after its request | Fixed |
| [N87](bugs/bug-n87-port-out-of-range.md) | The HTTP proxy sends a request for a port out of range to port 80 | Fixed |
| [N88](bugs/bug-n88-blocked-writer.md) | An application that is blocked in a write is never told that its site has gone | Fixed |
| [N89](bugs/bug-n89-leaving-tls.md) | A connection that leaves TLS for plain text is reset | Fixed |
| [N90](bugs/bug-n90-paused-downloads.md) | A few paused downloads starve their path's other connections | Fixed |
| [N91](bugs/bug-n91-more-connections-than-streams.md) | A site's 256th connection waits for a stream while other paths are idle | Fixed |
| [N94](bugs/bug-n94-connect-with-content.md) | A `CONNECT` with a `Content-Length` loses the first bytes of its tunnel | Fixed |
| [N95](bugs/bug-n95-small-frames.md) | An upload in very small pieces ends its whole session | Fixed |
| [N101](bugs/bug-n101-dead-end-takes-the-exits-tries.md) | A first hop that refuses every exit keeps a slower one from ever being paid | Fixed |
| [N97](bugs/bug-n97-data-of-an-older-build.md) | A data folder of an older build is taken for damaged, or replayed by new rules | Fixed |
| [N98](bugs/bug-n98-founder-without-stake-cannot-move.md) | A restart's founder cannot publish a new address | Fixed |
| [N99](bugs/bug-n99-invitation-forgotten-in-a-halt.md) | A newcomer who is stopped while joining forgets the invitation | Fixed |
| [N102](bugs/bug-n102-rendezvous-with-a-new-key.md) | A rendezvous that saw a user's address becomes her exit once its TLS key has changed | Fixed |
| [N103](bugs/bug-n103-site-with-two-certificates.md) | A cover site with two certificates is taken for an impostor | Fixed |
| [N104](bugs/bug-n104-restored-relay-loses-its-secret.md) | A relay that is restored from its key has a secret that its users do not know | Fixed |
| [N105](bugs/bug-n105-restart-in-a-halt.md) | A validator that restarts during a halt cannot help a relay that moves | **Partly fixed** |
| [N106](bugs/bug-n106-many-dead-ends.md) | Each first hop that refuses the only exit costs a user up to 25 s | Fixed |
| [N108](bugs/bug-n108-dial-beside-a-running-client.md) | A running two-hop client exits through a relay that a wallet command dialled beside it | Fixed |
| [N116](bugs/bug-n116-export-without-a-recent-epoch.md) | A damaged epoch passes the export, and the restarted network waits for it | Fixed |
| [N110](bugs/bug-n110-reset-after-a-pause.md) | An exit's kernel resets the end of an upload to a site that had paused | Fixed |
| [N107](bugs/bug-n107-unstaked-prober-and-pruned-epoch.md) | A prober that has left cannot disclose the probes of a pruned epoch | Fixed |
| [N118](bugs/bug-n118-quota-on-one-validators-word.md) | One validator's denial of a row gives a relay a new quota | Fixed |
| [N119](bugs/bug-n119-serial-ahead-of-the-ledger.md) | After the ledger's time falls behind, a relay that moves with an empty disk is ignored | Fixed |
| [N109](bugs/bug-n109-refusal-that-leads-to-a-second-payment.md) | Following a list's refusal pays a line twice | Fixed |
| [N111](bugs/bug-n111-copy-shows-live-notes.md) | `wallet balance` on a copy of a folder links the account to later channels | Fixed |
| [N112](bugs/bug-n112-pending-payment-shown-as-credit.md) | A killed command's payment, or any in a prober's folder, is still shown as credit | Fixed |
| [N113](bugs/bug-n113-another-networks-channels.md) | `wallet history` lists another network's channels | Fixed |
| [N114](bugs/bug-n114-restore-beside-a-client.md) | After `wallet restore` beside a running client, `wallet balance` fails until a restart | Fixed |
| [N117](bugs/bug-n117-request-behind-many-uploads.md) | A request waits for a whole frame of each of many uploads | Fixed |
| [N120](bugs/bug-n120-crawling-exit.md) | A one-hop user gets nothing for a minute when a fast, crowded relay falls to a crawl | Fixed |
| [N121](bugs/bug-n121-slow-reader-taken-for-deadlocked.md) | An application that reads slowly is reset as if it were deadlocked | Fixed |
| [N122](bugs/bug-n122-stray-byte-cuts-an-upload.md) | A stray byte after an early answer cuts the upload | Fixed |
| [N123](bugs/bug-n123-tiny-writes-during-a-dial.md) | Very small writes end the whole session while the exit is dialling | Fixed |
| [N124](bugs/bug-n124-unread-downloads-in-tiny-pieces.md) | Unread downloads in very small pieces end their whole session | Fixed |
| [N125](bugs/bug-n125-full-paths-ask-for-no-other.md) | Connections wait on full paths when another could be built | Fixed |
| [N126](bugs/bug-n126-running-command-dials-the-exit.md) | A wallet command that is already running dials the client's exit, and the client goes on using it | Fixed |
| [N127](bugs/bug-n127-last-secret-from-one-validator.md) | `relay init` takes one validator's word for its last secret | Fixed |
| [N128](bugs/bug-n128-quota-after-two-have-pruned.md) | Two validators' "pruned" erases a month's count that the other two keep | Fixed |
| [N129](bugs/bug-n129-height-of-the-saved-list.md) | Old data forks the ledger though the list of validators beside it was never restored | Fixed |
| [N130](bugs/bug-n130-restore-shows-live-notes.md) | `wallet restore` on a copy of a running client's folder links the account to later channels | Fixed; one note is a limit |
| [N131](bugs/bug-n131-busy-liar-asked-first.md) | A liar's `Busy` still delays claims by a hedge delay, and a waiting request outgrew its charge | Fixed |
| [A halt's flood](bugs/bug-halts-relays-flood.md) | Relays and users flood a halted ledger | Fixed |
| [N137](bugs/bug-n137-leaving-prober-and-no-draw.md) | A prober that has left cannot disclose in an epoch that has no draw | Fixed |
| [N138](bugs/bug-n138-narrowed-committee-needs-one-prober.md) | One prober that is down stops a contested prefix's scores for a day | Fixed |
| [N139](bugs/bug-n139-labs-memory-as-a-validators.md) | The lab can report its own memory as a validator's | Fixed |
| [N142](bugs/bug-n142-quota-is-never-paid.md) | A monthly quota is carried and not paid, or slows users for nothing | Partly fixed |
| [N143](bugs/bug-n143-relays-folder-on-another-network.md) | A relay runs on the data folder of another network | Fixed |
| [N155](bugs/bug-n155-verify-takes-one-validators-word.md) | `verify` takes a cut-off validator's word for where the epochs end | Fixed |
| [N156](bugs/bug-n156-page-states-a-stale-balance.md) | The page's forms state a balance that the ledger has not borne out | Fixed |
| [N157](bugs/bug-n157-key-named-by-a-link.md) | `send-list` pays again if the key is named by a symbolic link | Fixed |
| [N158](bugs/bug-n158-history-of-another-key.md) | Keys with like names share a history | Fixed |
| [N159](bugs/bug-n159-late-gift-not-listed.md) | A gift that is pasted in an outage is missing from the history | Fixed |
| [N160](bugs/bug-n160-second-start-replaces-the-page-key.md) | A second start replaces the running client's `page.key` | Fixed |
| [N161](bugs/bug-n161-list-after-the-clock-is-set.md) | `send-list` pays again after the machine's clock is set | Fixed |
| [N162](bugs/bug-n162-two-exits-refuse-for-three.md) | A site is unreachable if two exits of three refuse it | Fixed |
| [N163](bugs/bug-n163-lock-left-by-root.md) | A wallet command that is run as root stops a service's page from giving credit | Fixed |
| [N133](bugs/bug-n133-end-of-an-upload-dies-with-its-first-hop.md) | The end of an upload is cut when its first hop dies | Fixed |
| [N134](bugs/bug-n134-streams-that-only-sites-keep-open.md) | Sites that never close use up a client's streams for good | Fixed |
| [N144](bugs/bug-n144-uplink-falls-beside-many-uploads.md) | When the uplink falls beside many uploads, a new connection waits for minutes | Fixed |
| [N149](bugs/bug-n149-slow-sites-taken-for-deaf.md) | An exit resets uploads to a site that reads slowly but never stops | Fixed |
| [N132](bugs/bug-n132-refused-export.md) | A refused export makes a survivor refuse its own handover | Fixed |
| [N135](bugs/bug-n135-export-overtaken.md) | A restart from an export that the survivors have overtaken loses confirmed transfers | Fixed |
| [N136](bugs/bug-n136-list-in-the-data-folder.md) | With a read-only network file, old data still forks the ledger | Fixed |
| [N148](bugs/bug-n148-fork-adopted.md) | The one validator with the real log takes a longer fork's snapshot | Fixed |
| [N165](bugs/bug-n165-dial-log-and-a-linked-key.md) | A command whose key is a symbolic link dials a two-hop client's exit | Fixed |
| [N145](bugs/bug-n145-pruned-before-a-restart.md) | After a restart of the network, nobody could fetch the epochs that its survivors had pruned | Fixed |
| [N146](bugs/bug-n146-probers-health.md) | A prober said "measuring" with no ledger, and "waiting" after it had left | Fixed |
| [N147](bugs/bug-n147-dead-destinations.md) | One application's dead destinations made the user's other connections fail or wait | Partly fixed |
| [N164](bugs/bug-n164-damaged-before-a-restart.md) | One damaged epoch kept a restarted network from ever admitting a validator | Fixed |
| [N140](bugs/bug-n140-return-in-an-outage.md) | An invited user's client exits if it starts in an outage with lost or damaged data | Fixed |
| [N141](bugs/bug-n141-commands-dial-dead-relays.md) | Wallet commands choose relays that are blocked or dead, beside a client that knows better | Fixed |
| [N150](bugs/bug-n150-a-copys-order-taken-for-its-own.md) | A wallet counts spent notes that a copy had ordered in the same slots | Fixed |
| [N151](bugs/bug-n151-recovery-starts-too-late.md) | An old file's recovery misses what a copy bought beyond a lost order | Fixed |
| [N152](bugs/bug-n152-damaged-nullifiers.md) | A damaged file of nullifiers passes the export, and the restarted ledger halts for good | Fixed |
| [N153](bugs/bug-n153-suspended-prober.md) | A prober that was suspended goes on with its old round, and relays keep what those probes cost | Fixed |
| [N154](bugs/bug-n154-reset-without-a-revocation.md) | After a partition, a relay resets a session whose channel expired meanwhile | Fixed |
| [N166](bugs/bug-n166-late-probe-loses-the-fee.md) | A probe that is disclosed late goes back less the 2% fee | Fixed |
| [N167](bugs/bug-n167-closed-channel-forgotten-early.md) | A channel that closes near the end of its claim window is forgotten early | Fixed |
| [N168](bugs/bug-n168-notes-are-kept-for-ever.md) | A validator's record of notes grows for ever | Partly fixed |
| [N174](bugs/bug-n174-forks-blocks-in-the-real-log.md) | A fork's blocks keep the only real log from being exported | Fixed |
| [N169](bugs/bug-n169-restore-on-an-old-network.md) | On an old network, a restore through relays never finishes | Fixed |
| [N170](bugs/bug-n170-gift-just-before-a-kill.md) | A gift that arrived just before a kill is not in the history, and is blamed on someone else | Fixed |
| [N173](bugs/bug-n173-relays-wait-for-a-lost-epoch.md) | Relays waited for ever for an epoch that a restart had lost | Fixed |
| [N171](bugs/bug-n171-uploads-to-sites-that-have-gone.md) | Uploads to sites that have gone freeze every connection on the path | Fixed |
| [N172](bugs/bug-n172-close-dies-with-its-first-hop.md) | The close of an upload dies with its first hop | Fixed |
| [N179](bugs/bug-n179-former-validators-crowd-out-an-honest-deal.md) | Former validators' answers crowd an honest one out of a newcomer's deal | Fixed |
| [N175](bugs/bug-n175-abandoned-connections-use-up-files.md) | A hung site uses up a client's open files for good | Fixed |
| [N176](bugs/bug-n176-prober-with-a-full-disk.md) | A prober with a full disk stays up | Fixed |
| [N177](bugs/bug-n177-restart-of-a-log-that-is-ahead.md) | After a restart, a ledger that is ahead of the clocks settles no epoch | Fixed |
| [N178](bugs/bug-n178-relay-behind-an-epoch-in-doubt.md) | A relay that waits for one past epoch is barred, and shows an old score | Fixed |
| [N180](bugs/bug-n180-failed-read-of-an-epoch.md) | One failed read costs the only rows of an epoch | Fixed |
| [N181](bugs/bug-n181-joined-client-with-a-spent-gift.md) | A client that joined in a halt never starts again, if its gift is then taken | Fixed |
| [N182](bugs/bug-n182-no-link-to-the-page.md) | A client that cannot connect never prints the link to its page | Fixed |
| [N183](bugs/bug-n183-root-beside-a-linked-key.md) | One command under `sudo` locks a service out, if its key is in a folder of root's | Fixed |
| [N184](bugs/bug-n184-gifts-of-a-linked-key.md) | For a key with a link, `wallet history` names a file of gifts that is not there | Fixed |
| [N185](bugs/bug-n185-close-behind-a-pipelined-request.md) | The HTTP proxy does not pass on a close that follows a pipelined request | Fixed |
| [N186](bugs/bug-n186-forked-epochs-after-a-restart.md) | After a restart, one forked folder spreads the fork's epochs | Fixed |
| [N187](bugs/bug-n187-recovery-across-generations.md) | A recovery that runs into a new generation throws away live notes | Fixed |
| [N188](bugs/bug-n188-late-join-form.md) | The join form is ignored if the client has joined meanwhile | Fixed |
| [N189](bugs/bug-n189-page-key-file.md) | The key in `data/page.key` does not open the page | Fixed |
| [N190](bugs/bug-n190-failure-not-saved-at-a-stop.md) | A stop can save a relay that has just failed as untried | Fixed |
| [N191](bugs/bug-n191-draw-of-a-lost-epoch.md) | Probers waited for a lost epoch's draw, and never disclosed its probes | Fixed |
| [N192](bugs/bug-n192-restore-begins-again.md) | `wallet restore` ends at one lost connection, and its next run begins again | Fixed |
| [N193](bugs/bug-n193-a-running-copy-counts-spent-credit.md) | A running wallet shows credit that a copy of it has spent | Open |
| [N194](bugs/bug-n194-key-set-aside-under-a-gift.md) | A key is set aside while a gift is on its way to it | Fixed |
| [N195](bugs/bug-n195-join-under-a-named-file.md) | A newcomer with `--config` who is killed while joining forgets the invitation | Fixed |
| [N196](bugs/bug-n196-gifts-across-a-restart.md) | A restart of the network erases a client's gifts from its history | Fixed |
| [N197](bugs/bug-n197-fork-beside-a-damaged-epoch.md) | A validator whose newest epoch is damaged takes a fork's snapshot | Fixed |
| [N198](bugs/bug-n198-recovery-begins-again.md) | A recovery that is slower than generations pass begins again for ever | Fixed |
| [N199](bugs/bug-n199-evicted-founder-is-healthy.md) | An evicted founder says that it is healthy | Fixed |
| [N200](bugs/bug-n200-redeem-refused-once.md) | After a `wallet redeem` that was killed before it sent, the next refuses the gift | Fixed |
| [N201](bugs/bug-n201-gift-on-a-full-disk.md) | A gift that arrives as the disk fills is reported as a failure | Fixed |
| [N202](bugs/bug-n202-a-stop-cuts-an-answered-upload.md) | A stop cuts an upload whose application has had a whole answer | Partly fixed |
| [N203](bugs/bug-n203-a-pipelined-request-keeps-its-socket.md) | A pipelined request keeps a socket that a full proxy needs | Fixed |
| [N204](bugs/bug-n204-a-signal-ends-a-client-in-silence.md) | A signal ends a client without a word | Fixed |
| [N205](bugs/bug-n205-void-search-begins-again.md) | The search of void generations begins again after each kill or outage | Fixed |
| [N206](bugs/bug-n206-page-blames-relays.md) | The page says "No relay is answering" when one is | Fixed |
| [N207](bugs/bug-n207-command-reads-an-old-file.md) | Beside a running client, `wallet balance` counts credit that has been spent | Fixed |
| [N208](bugs/bug-n208-invitation-not-saved.md) | A kill forgets an invitation that the page has confirmed | Fixed |
| [N209](bugs/bug-n209-link-before-a-wide-comma.md) | A whole link is called damaged in an ordinary Chinese message | Fixed |
| [N210](bugs/bug-n210-two-clicks-two-gifts.md) | Without scripts, a double click pays for two gifts and shows one | Fixed |
| [N211](bugs/bug-n211-an-early-answer-loses-its-end.md) | The HTTP proxy drops the end of an early answer, and closes in good order | Fixed |
| [N212](bugs/bug-n212-one-validator-hides-a-denial.md) | One validator that is catching up stops a relay from reading its quota back | Fixed |
| [N213](bugs/bug-n213-epochs-fetched-from-a-fork.md) | A validator repairs its epochs from a fork | Fixed |
| [N214](bugs/bug-n214-slow-clock-beside-a-dead-validator.md) | With one validator down and another's clock slow, no epoch settles | Fixed |
| [N215](bugs/bug-n215-burned-pay-shown-as-held.md) | A relay that returns long after its pay was burned shows it as held | Fixed |
| [N217](bugs/bug-n217-key-overwritten-by-a-join.md) | A client that was joining overwrote a key that had appeared meanwhile | Fixed |
| [N218](bugs/bug-n218-setting-erased-by-a-join.md) | A join erased settings that were made while it waited | Fixed |
| [N219](bugs/bug-n219-two-links-in-a-message.md) | Of two links in one message, one was silently ignored | Fixed |
| [N220](bugs/bug-n220-empty-wallet-and-a-spent-invitation.md) | A restored wallet with no credit could not join with a spent invitation | Fixed |
| [N221](bugs/bug-n221-history-beside-a-damaged-record.md) | `wallet history` failed if the wallet's record was damaged | Fixed |
| [N222](bugs/bug-n222-a-vanished-device.md) | The proxies never notice a device that has vanished | Fixed |
| [N223](bugs/bug-n223-second-fee-of-a-late-pull.md) | A prober that is killed after a long pull loses one opening fee | Fixed |
| [N224](bugs/bug-n224-verify-of-pruned-epochs.md) | Once rows are pruned, `verify` needs a current network file, and crawls beside a silent validator | Fixed |
| [N225](bugs/bug-n225-export-as-root.md) | An export by root leaves files that the validator cannot read | Fixed |
| [N226](bugs/bug-n226-bytes-behind-an-early-answer.md) | The HTTP proxy writes an error into an early answer | Fixed |
| [N227](bugs/bug-n227-two-devices-count-change-twice.md) | With two devices at once, a balance can count change twice | Fixed |
| [N228](bugs/bug-n228-slow-stop-after-a-reset.md) | A stop waits 80 s after an upload was reset | Fixed |
| [N229](bugs/bug-n229-credit-that-cannot-be-sent.md) | Credit in notes and purses never returns to the account | Fixed |
| [N230](bugs/bug-n230-a-validator-panicked.md) | A validator panicked under a crowd | Fixed |
| [N233](bugs/bug-n233-no-private-exit-after-a-recovery.md) | A two-hop user loses her last exit after her data is garbled | Fixed |
| [N234](bugs/bug-n234-a-session-short-of-credit-is-closed.md) | A client closes a session that still carries connections | Fixed |
| [N250](bugs/bug-n250-short-chunks-starve-downloads.md) | On a crawling link, a user's uploads and requests stop her downloads for good | Fixed |
| [N231](bugs/bug-n231-outbox-after-a-declared-loss.md) | After a declared loss, a wallet takes undone payments for done | Fixed |
| [N232](bugs/bug-n232-a-lost-renewal.md) | A declared loss that undoes a renewal leaves the channel's relay unpaid | Fixed |
| [N270](bugs/bug-n270-rented-figures-last.md) | A ring that rents links for one census keeps their figures by missing the next | **Open** |
| [N290](bugs/bug-n290-bulk-stops-with-the-other-first-hop.md) | A two-hop session's bulk stops when its other first hop leaves | Fixed |
| [N310](bugs/bug-n310-rolled-back-as-an-era-begins.md) | A quorum that is rolled back just after an era begins cannot use the one current disk | Fixed |
| [N340](bugs/bug-n340-departed-relays-wait-after-a-halt.md) | The lab counts relays that left during a halt as waiting for pay | Fixed |
| [N341](bugs/bug-n341-peak-cores-over-missed-readings.md) | The lab gives a validator more cores than its host has | Fixed |
| [N342](bugs/bug-n342-late-at-an-end-is-not-void.md) | The lab accepts a run whose load was late at an epoch's end | Fixed |
| [clients 1](bugs/bug-clients-1-detour-lost-during-a-join.md) | A detour that is posted during a join is erased | Fixed |
| [clients 2](bugs/bug-clients-2-mirror-called-in-a-halt.md) | In a halt, clients call a mirror though no relay is blocked | Partly fixed |
| [clients 3](bugs/bug-clients-3-no-page-line.md) | Under `--json`, a client that cannot connect prints no `page` line | Fixed |
| [clients 4](bugs/bug-clients-4-json-before-a-command.md) | `tollgate-client` misreads `--json` before a command | Fixed |
| [clients 5](bugs/bug-clients-5-rendezvous-reboot.md) | A rendezvous relay's reboot breaks the invitations to a relay behind NAT | Fixed |
| [draws 1](bugs/bug-draws-1-contested-score-withheld-twice.md) | One prober can stop a contested score for two epochs | Open |
| [known 6](bugs/bug-known-6-root-writes-through-a-link.md) | A command run as root writes through a planted link | Fixed |
| [known 7](bugs/bug-known-7-far-offsets-crash-a-relay.md) | Five unpaid links crash a relay | Fixed |
| [pay 1](bugs/bug-pay-1-first-hop-clawback.md) | A prober takes back a former first hop's pay | Fixed |
| [pay 2](bugs/bug-pay-2-sponsored-relay-keeps-probes.md) | A prober never gets its probes back from a sponsored relay that has left | Fixed |
| [pay 3](bugs/bug-pay-3-full-relay.md) | A full relay refuses its probers, and is paid nothing | Fixed |
| [pay 8](bugs/bug-pay-8-small-datagrams.md) | Small datagrams take an exit over its speed limit | Fixed |
| [record 1](bugs/bug-record-1-udp-to-another-user.md) | An exit hands one user's UDP answers to another | Fixed |
| [traffic 9](bugs/bug-traffic-9-dropped-datagrams-are-paid.md) | An exit is paid for the datagrams that it drops | Fixed |
| [field](bugs/bug-field-kept-fake-ip.md) | A fake IP that is kept through a restart leads to another site | Fixed |
| [field, review 9](bugs/bug-field-tun-guesses-what-is-local.md) | The TUN guesses what is local, and who resolves it, once | Fixed |
| [J91](bugs/bug-j91-mirror-round-the-tun.md) | An application can follow the client round the TUN to a mirror | Partly fixed |
| [J92](bugs/bug-j92-tun-switch-forgotten.md) | The TUN switch is forgotten at a restart | Partly fixed |
| [known 9](bugs/bug-known-9-tun-crash-goes-direct.md) | After a crash under the TUN, traffic goes directly | Fixed |
| [review 8](bugs/bug-review-8-tun-rules-deleted.md) | Other programs delete the TUN's rules | Fixed |
| [traffic 1](bugs/bug-traffic-1-tun-upload-loses-its-end.md) | Under the TUN, an upload loses its last bytes and ends cleanly | Fixed |
| [traffic 10](bugs/bug-traffic-10-tun-switch-cuts-an-upload.md) | Turning the TUN off cuts an acknowledged upload | Fixed |
| [traffic 11](bugs/bug-traffic-11-tun-leaks-from-listening-ports.md) | A dial from a listening port goes round the TUN | Fixed |
| [traffic 13](bugs/bug-traffic-13-bypass-loses-an-answer.md) | A bypassed site's early answer is lost | Fixed |
| [traffic 2](bugs/bug-traffic-2-tun-switch-loops.md) | The TUN switch loops the tunnel through itself | Fixed |
| [traffic 3](bugs/bug-traffic-3-tun-pays-for-a-closed-socket.md) | Under the TUN, a flow outlives its socket and is paid for | Fixed |
| [traffic 4](bugs/bug-traffic-4-tun-leaks-names.md) | A search list takes sites' names round the TUN | Fixed |
| [traffic 5](bugs/bug-traffic-5-tun-download-hangs.md) | Under the TUN, a download hangs after its reader pauses | Fixed |
| [core 1](bugs/bug-core-1-witness-outage.md) | An outage of the witnesses leaks files | Fixed |
| [core 2](bugs/bug-core-2-backup-before-witnesses.md) | Backups from before the witnesses' appointment fork the ledger | Fixed |
| [core 3](bugs/bug-core-3-absent-nominee.md) | A nominee that never starts blocks every new era | Fixed |
| [core 4](bugs/bug-core-4-reappointing-runs-on.md) | Deadlines run out while validators are reappointing | Fixed |
| [core 5](bugs/bug-core-5-stale-blocked.md) | `/v1/blocked` gives a wrong list | Fixed |
| [core 6](bugs/bug-core-6-lost-cache-folder.md) | A validator that has lost one folder of a cache exits at every start | Fixed |
| [core 7](bugs/bug-core-7-slow-table.md) | An answer that takes over 120 s to read is cut off | Fixed |
| [core 8](bugs/bug-core-8-early-leaver.md) | A leaver that stops when the manual allows halts the ledger | Fixed |
| [core leads](bugs/bug-core-leads-shrinking-committee.md) | Votes and departures while the committee changes | Fixed |
| [device 1](bugs/bug-device-1-gone-guest-leaks.md) | A removed guest's downloads leave by the uplink | Fixed |
| [device 2, 8](bugs/bug-device-2-stream-outlives-its-socket.md) | A UDP stream is paid for after its socket or address has gone | Fixed |
| [device 3](bugs/bug-device-3-tun-cuts-a-busy-login.md) | Turning the TUN on cuts a busy login on a high port | Partly fixed |
| [device 4](bugs/bug-device-4-quarantine-shuts-users-out.md) | One user's UDP flows use up an exit's ports for a resolver | Fixed |
| [device 5](bugs/bug-device-5-switch-cuts-a-trickle.md) | The switch cuts an upload in small pieces to a bypassed site | Fixed |
| [device 6](bugs/bug-device-6-upkeep-misses.md) | The TUN's upkeep misses routes, addresses and chains | Fixed |
| [device 7](bugs/bug-device-7-unlisted-domains.md) | Some sites' names reach the router through the search list | Partly fixed |
| [eras 1](bugs/bug-eras-1-epoch-certified-twice.md) | Settled epochs get another certificate after a restore | Fixed |
| [field](bugs/bug-field-link-within-a-message.md) | A link within a message is misread | Fixed |
| [field](bugs/bug-field-settings-dropped.md) | Settings are silently dropped | Fixed |
| [J6](bugs/bug-j6-first-snapshot-of-an-era.md) | A quorum that loses its disks in an era's first moments halts the log | Fixed |
| [J20 to J24](bugs/bug-j20-to-j24-halts-and-clocks.md) | Five limits that the journal had recorded | Partly fixed |
| [J33](bugs/bug-j33-paused-in-a-census.md) | A relay that is paused for a census is dealt no users until the next | Partly fixed |
| [J36](bugs/bug-j36-pay-beyond-the-caps.md) | An overloaded or unmeasured relay loses the pay that its caps never cover | Fixed |
| [J58](bugs/bug-j58-chain-halts-after-claim.md) | A halt of the token's chain gives a dishonest buyer both halves | No fix possible |
| [J59](bugs/bug-j59-orders-only-in-memory.md) | Other exchanges forget a buyer's order when they restart, or in a flood | Fixed |
| [J60](bugs/bug-j60-declined-sale-and-history.md) | A declined sale waits for 30 hours, and the history lacks swaps and passed-on earnings | Fixed |
| [J61](bugs/bug-j61-exchanges-extra-fees.md) | An exchange paid up to 4 MiB beyond its locks' fees | Not a bug |
| [J113](bugs/bug-j113-killed-client-shows-too-much.md) | A killed client's saved balance is too high | Partly fixed |
| [known 1](bugs/bug-known-1-large-blocks-not-copied.md) | With four witnesses, a restore after a bulk gift loses confirmed transfers | Fixed |
| [known 2](bugs/bug-known-2-no-witnesses-fork.md) | Without witnesses, restored validators fork after 60 s | Fixed |
| [known 3](bugs/bug-known-3-restored-wallet-pays-twice.md) | A restored wallet pays twice | Fixed |
| [known 4](bugs/bug-known-4-lone-survivor.md) | A restart from one survivor silently loses a confirmed transfer | Fixed |
| [known 5](bugs/bug-known-5-lost-notes-file.md) | One lost file of notes makes a restart impossible | Fixed |
| [known 8](bugs/bug-known-8-short-outage-resets.md) | An outage of 4 s resets a young download | Fixed |
| [manual 3.3, 3.4, 3.7, 3.8, 3.9 and 3.14](bugs/bug-manual-3-weakened-tests.md) | Tests were weakened while their bugs stayed | Fixed |
| [manual 3.5](bugs/bug-manual-3.5-udp-port-and-stun.md) | A relay loses UDP for good, or gives up on STUN after a second | Fixed |
| [manual 4.1](bugs/bug-manual-4.1-damaged-swap-file.md) | A swap whose file is damaged is skipped | Fixed |
| [manual 4.7](bugs/bug-manual-4.7-dust-not-refunded.md) | A payment of 1% or less is never refunded | Fixed |
| [operator 2](bugs/bug-operator-2-export-ignores-known-height.md) | A disk that is rolled back is exported | Fixed |
| [operator 4](bugs/bug-operator-4-restored-first-start.md) | Backups from before a restart's first start fork | Fixed |
| [operator 5](bugs/bug-operator-5-short-export.md) | One flipped bit gives a short export with status 0 | Fixed |
| [operator 6](bugs/bug-operator-6-restart-file-lacks-approvals.md) | A relay with a restart's own network file lets no invited user in | Fixed |
| [operator 7](bugs/bug-operator-7-restart-with-other-witnesses.md) | A restart that replaces a witness certifies nothing | Fixed |
| [operator 8](bugs/bug-operator-8-stale-witness-list.md) | A validator waits for the witnesses in its file | Fixed |
| [operator 9](bugs/bug-operator-9-dismissed-witnesses.md) | Dismissed witnesses halt the ledger when appointed again, and vouch for old disks | Fixed |
| [operator 11](bugs/bug-operator-11-probers-idle-after-restart.md) | After a restart some probers do nothing for six epochs | Fixed |
| [operator 12](bugs/bug-operator-12-undone-payouts.md) | After a declared loss a relay goes on showing the undone payouts | Fixed |
| [operator 13](bugs/bug-operator-13-restart-withholds-scores.md) | A restart makes every relay count as moved | Fixed |
| [pages 8 and 10](bugs/bug-pages-8-10-a-relays-page-in-a-halt.md) | A relay's page is wrong during a halt, and after it | Fixed |
| [pages 9](bugs/bug-pages-9-frozen-node-stays-green.md) | The open page of a frozen node stays green | Fixed |
| [pages 11](bugs/bug-pages-11-unchanged-limits-restart.md) | Saving unchanged limits restarts the relay | Fixed |
| [pay 4, 5 and 6](bugs/bug-pay-4-5-6-a-probers-own-faults.md) | A prober's own faults cost relays their scores | Fixed |
| [pay 7](bugs/bug-pay-7-endless-pulls.md) | A relay that is faster than its probers is pulled in every epoch | Fixed |
| [pay 9](bugs/bug-pay-9-deny-hosts.md) | `exit.deny_hosts` can take a relay's whole score | Fixed |
| [pay 10](bugs/bug-pay-10-raised-claim.md) | Lifting a quota does not raise the score | Fixed |
| [pay 11](bugs/bug-pay-11-small-quota.md) | Probes use far more than a tenth of a small quota | Fixed |
| [pay 12](bugs/bug-pay-12-census-outlives.md) | A census stays in force beyond its 48 epochs | Fixed |
| [pay 13](bugs/bug-pay-13-listen-port-zero.md) | `listen = "ADDRESS:0"` ignores `public_address` | Fixed |
| [pay 14](bugs/bug-pay-14-earned-overstated.md) | `relay status` counts pay that was taken back as earned | Fixed |
| [pay lead 1](bugs/bug-pay-lead-1-saving-limits-bonds-again.md) | Saving limits bonds a relay that has unstaked | Fixed |
| [record 2](bugs/bug-record-2-dead-main-lane.md) | One silent connection stops all uploads for a minute | Fixed |
| [record 5](bugs/bug-record-5-site-loses-its-exit.md) | A site changes its exit because others download | Fixed |
| [record 6](bugs/bug-record-6-lost-batches.md) | A restored quorum and its survivor wait for ever | Partly fixed |
| [review 10, 11 and walk 1, 4](bugs/bug-review-10-alerts.md) | What operators are told | Fixed |
| [review 10](bugs/bug-review-10-no-alert-for-an-exchange.md) | A stuck exchange raises no alert | Fixed |
| [review 13](bugs/bug-review-13-old-receipts.md) | An unreadable folder of old receipts passes for an empty one | Fixed |
| [review 13](bugs/bug-review-13-remembered.md) | An unreadable `committee/remembered` passes for none | Fixed |
| [review 14](bugs/bug-review-14-node-password.md) | A node's address with a password cannot work | Fixed |
| [swaps 1](bugs/bug-swaps-1-second-payment-stays.md) | A second payment of one purchase stays in the vault | Fixed |
| [swaps 2](bugs/bug-swaps-2-unpaid-order-dearer.md) | An unpaid order sends later purchases to a dearer exchange | Fixed |
| [swaps 3 and 24](bugs/bug-swaps-3-price-change-voids-orders.md) | A wallet asks for a payment that will not be honoured | Fixed |
| [swaps 4](bugs/bug-swaps-4-called-off-too-early.md) | A purchase is called off while the exchange may still take it | Fixed |
| [swaps 5](bugs/bug-swaps-5-sale-to-old-address.md) | `wallet sell` with a corrected `--to` pays the old address | Fixed |
| [swaps 6](bugs/bug-swaps-6-sells-twice.md) | The same `wallet sell` sells twice in a day | Fixed |
| [swaps 7 and review 3](bugs/bug-swaps-7-limited-node.md) | Swaps stall behind a node that limits its rate or prunes | Fixed |
| [swaps 8](bugs/bug-swaps-8-gas-ratchet.md) | Failed sends raise a claim's gas price beyond the balance | Fixed |
| [swaps 9](bugs/bug-swaps-9-gas-for-one-claim.md) | Any number of preimages are revealed with gas for one claim | Fixed |
| [swaps 10](bugs/bug-swaps-10-done-without-credit.md) | A dishonest exchange makes a wallet say "Done" with no credit | Fixed |
| [swaps 11](bugs/bug-swaps-11-secret-opens-only-first.md) | `swaps --secret` does nothing if the exchange has used the hash before | Fixed |
| [swaps 12 and 21](bugs/bug-swaps-12-unlock-before-final.md) | Credit is locked or unlocked for a block that is not final | Fixed |
| [swaps 13](bugs/bug-swaps-13-pass-on-sends-sold-credit.md) | `pass-on` sends away credit that has been sold | Fixed |
| [swaps 14 and review 7](bugs/bug-swaps-14-refunds-beyond-100.md) | Refunds beyond 100 a day are forgotten, and dust uses them up | Fixed |
| [swaps 15](bugs/bug-swaps-15-lost-disk-funded-sale.md) | An exchange that loses its disk forgets a vault that it has filled | Fixed |
| [swaps 16 and 23](bugs/bug-swaps-16-called-off-though-claimed.md) | A purchase whose tokens were claimed is shown as called off | Fixed |
| [swaps 17](bugs/bug-swaps-17-watcher-without-gas.md) | An exchange with no prices and no gas says that all is well | Fixed |
| [swaps 18](bugs/bug-swaps-18-short-log-range.md) | An exchange whose node serves few blocks of logs carries no claim | Fixed |
| [swaps 19](bugs/bug-swaps-19-late-first-reveal.md) | A preimage is first revealed 5 minutes before the deadline | Fixed |
| [swaps 20](bugs/bug-swaps-20-suspended-command.md) | A suspended `wallet sell` stops the relay's swaps | Fixed |
| [swaps 22](bugs/bug-swaps-22-stop-keeps-prices.md) | An exchange that stops just after listing leaves its prices up | Fixed |
| [swaps 25](bugs/bug-swaps-25-sale-without-contract.md) | A sale on a chain with no contract locks credit for weeks | Fixed |
| [T9](bugs/bug-t9-unseeded-reads.md) | The validators' simulation did not always replay | Fixed |
| [traffic 6](bugs/bug-traffic-6-change-of-network.md) | With one hop, a change of network resets connections | Fixed |
| [traffic 7](bugs/bug-traffic-7-small-datagrams.md) | Small datagrams end an honest session | Fixed |
| [traffic 8](bugs/bug-traffic-8-slow-answer-moves-sites.md) | A long poll moves sites, and has an honest exit blamed | Fixed |
| [traffic 15](bugs/bug-traffic-15-stall-after-a-fast-upload.md) | After a fast upload, the client signs nothing for seconds | Fixed |
| [traffic 16](bugs/bug-traffic-16-http-refusal-is-cut.md) | The HTTP proxy cuts a refusal of an upload | Fixed |
| [upgrade 1](bugs/bug-upgrade-1-verify-lacks-a-draw.md) | `verify` accuses honest validators after an epoch with no committee | Fixed |
| [upgrade 2](bugs/bug-upgrade-2-closed-parent.md) | A node cannot start below a folder that its user may not search | Fixed |
| [upgrade 3](bugs/bug-upgrade-3-rebuilt-witness.md) | A witness that knows one sitting validator does not cosign | Fixed |
| [wallet 1](bugs/bug-wallet-1-parallel-commands-share-links.md) | Commands that run in parallel print the same link, or share one run of a list | Fixed |
| [wallet 2](bugs/bug-wallet-2-resumed-list-pays-twice.md) | A list that is resumed late, or corrected, pays its finished lines twice | Fixed |
| [wallet 4](bugs/bug-wallet-4-pass-on-stop-ignored.md) | `pass-on --stop` does not stop a relay that cannot write beside its key | Fixed |
| [wallet 6](bugs/bug-wallet-6-killed-reclaim-says-taken.md) | After a killed reclaim, a gift that came back is listed as taken | Fixed |
| [wallet leads 2 and 4](bugs/bug-wallet-leads.md) | A restore is slow to show a balance, and the page understates what can be given | Fixed |
| [wallet 7](bugs/bug-wallet-7-no-relay-costs-credit.md) | Finding that no relay is listed costs credit | Fixed, and J54 partly |
| [wallet 8](bugs/bug-wallet-8-interrupted-gift-pays-twice.md) | An interrupted gift, or a reload of Invite a friend, pays twice | Fixed |
| [wallet 9](bugs/bug-wallet-9-notes-counted-twice.md) | After a new era, a stopped wallet counts its notes twice | Fixed |
| [wallet 10](bugs/bug-wallet-10-pass-on-unlogged.md) | A transfer of `pass-on` is in no log | Fixed |
| [wallet 11](bugs/bug-wallet-11-gifts-file-names-no-giver.md) | A reclaim takes another key's gifts | Fixed |
| [wallet 13](bugs/bug-wallet-13-name-paid-again.md) | A name is paid for again from a second machine | Fixed |
| [wallet 16](bugs/bug-wallet-16-spreadsheet-error-skipped.md) | A list skips a row whose account is a spreadsheet's error | Fixed |
| [wallet 17](bugs/bug-wallet-17-prepaid-stays-out.md) | Prepaid credit does not come back in minutes after a stop | Fixed |
| [wallet 18](bugs/bug-wallet-18-stated-bounds.md) | Stated bounds fail in plain use | Fixed |
| [wallet 19](bugs/bug-wallet-19-two-devices-stall.md) | Two busy devices with one phrase stall each other | Partly fixed |
| [device 9](bugs/bug-device-9-grep-breaks-its-pipe.md) | A leak test fails now and then with no leak | Fixed |
| [draws 2](bugs/bug-draws-2-cut-behind-a-crawl.md) | Behind a crawling first hop, a timeout cuts a connection after 5 s of silence | Fixed |
| [draws 3](bugs/bug-draws-3-moved-exit-sought-late.md) | A client looks for a moved exit only after its session has timed out | Fixed |
| [J1, J7](bugs/bug-j1-overload-and-memory.md) | Overload may outlast its cause, and memory may not level off | Open |
| [manual 3.4](bugs/bug-manual-3.4-stall-hides-others.md) | S5's expected stall could hide other violations | Fixed |
| [money 1, 4, 6, 7, 8, 9 and 10](bugs/bug-money-1-named-payments.md) | Holes in the first version of named payments | Fixed |
| [money 5](bugs/bug-money-5-second-device-pays-a-line.md) | A second device pays a list's line again | Fixed |
| [pages 4](bugs/bug-pages-4-the-page-misreports.md) | The page misreports what a form did | Fixed |
| [restores 1](bugs/bug-restores-1-old-witnesses-lose-blocks.md) | C20f3a7e's witnesses cosign blocks of which they keep no copy | Fixed |
| [scores 1 and 2](bugs/bug-scores-1-probes-lose-their-priority.md) | A busy relay that is full, or has `deny_hosts`, scores far too low | Fixed |
| [scores 3](bugs/bug-scores-3-first-hops-refusal.md) | A prober blames a relay when its own first hop refuses to forward | Fixed |
| [scores 4](bugs/bug-scores-4-host-without-its-source.md) | A prober's further host that has lost its source address drops its probes | Fixed |
| [T10](bugs/bug-t10-page-without-a-score.md) | The pages' test failed on a relay with no score | Fixed |
| [apps 1 to 4](bugs/bug-apps-1-cut-batches-and-lists.md) | Batches and lists that were cut short are paid twice, or not at all | Fixed |
| [apps 5](bugs/bug-apps-5-own-resolver.md) | Bypassed domains fail if the machine is its own resolver | Fixed |
| [apps 6](bugs/bug-apps-6-timeout-wakes-nobody.md) | Half of a vanished guest's connections keep their streams | Fixed |
| [apps 7](bugs/bug-apps-7-reload-forgets-guests.md) | A firewall reload deafens a guest's quiet connections | Fixed |
| [apps 8](bugs/bug-apps-8-forwarders-port.md) | A kept socket to a link-local resolver is deaf after a crash | Fixed |
| [apps 9](bugs/bug-apps-9-range-by-name.md) | A site in a bypassed range goes by the exit when it is visited by name | Not a bug |
| [apps 10](bugs/bug-apps-10-named-sale-made-twice.md) | `sell --id` sells again from a second copy of the key | Fixed |
| [device 10](bugs/bug-device-10-restart-forgets-ports.md) | A restarted exit forgets which UDP ports are in quarantine | Fixed |
| [device 12](bugs/bug-device-12-killed-holder.md) | The held filter goes unnoticed when its process is killed | Fixed |
| [ports 8](bugs/bug-ports-8-answer-blocks-an-upload.md) | A replaced TUN's upload is cut if its site answers at length while it reads | Partly fixed |
| [draws 4](bugs/bug-draws-4-lagging-stripe.md) | A first hop is paid for 2 MB that a lagging stripe keeps from being read | Fixed |
| [field 3](bugs/bug-field-3-tun-holds-a-detour.md) | The TUN cuts off a local detour | Open |
| [field 13](bugs/bug-field-13-quotation-mark.md) | The HTTP proxy refuses a query with a quotation mark | Fixed |
| [field 16](bugs/bug-field-16-empty-paths.md) | Label lists and empty paths are misread | Fixed |
| [J11 and J12](bugs/bug-j11-j12-late-claims.md) | Two liars, or a full link, make a relay's pay an epoch late | Partly fixed |
| [J28, J40 and J41](bugs/bug-j28-rings-of-probers.md) | What a minority of probers can do | Open |
| [J29 and J30](bugs/bug-j29-j30-cheap-identities.md) | Cheap identities are dealt too many users | Open |
| [J34 and J35](bugs/bug-j34-j35-unclaimed-receipts.md) | A relay loses receipts that it has not claimed | Partly fixed |
| [J37](bugs/bug-j37-tiny-quota.md) | A relay with a tiny quota is never paid in full | Partly fixed |
| [J38](bugs/bug-j38-honest-scores-read-low.md) | Honest relays score under 0.9 of their links | Open |
| [J39](bugs/bug-j39-neighbours-delay-a-newcomer.md) | Neighbours lower or delay a newcomer's score | Open |
| [J42 and J43](bugs/bug-j42-j43-probers-refunds.md) | A prober gets back too little, or too much | Partly fixed |
| [J44 and manual 1.19](bugs/bug-j44-cheap-exhaustion.md) | A stranger, or a few fees, can use up a relay's quota or its places | Open |
| [J45](bugs/bug-j45-two-beacons.md) | An era's last leader chooses between two beacons | Open |
| [J50, J51 and J118](bugs/bug-j50-purses-link.md) | What validators can link through a purse | Open |
| [J53](bugs/bug-j53-vanished-relays-stake.md) | A sponsor cannot call back a vanished relay's stake | Fixed |
| [J57](bugs/bug-j57-random-histories.md) | The wallet's random histories had run too few seeds | Fixed |
| [J67](bugs/bug-j67-cuts-wear-a-window.md) | Repeated cuts wear out a funded channel's window | No fix possible for random cuts |
| [J69](bugs/bug-j69-first-hops-lead-nowhere.md) | First hops that lead nowhere stall a user for a minute | Fixed |
| [J72](bugs/bug-j72-lost-pass.md) | A moved relay is lost after 8 passes, and one blocked rendezvous cuts a relay off | Partly fixed |
| [J82](bugs/bug-j82-censors-and-floods.md) | What a censor or a flooder can still do (also J83, J87, J90, J95) | Open |
| [J88](bugs/bug-j88-false-network-file.md) | A false network file takes a wallet's credit | Partly fixed |
| [J99](bugs/bug-j99-memory-benchmark.md) | A relay needs more memory than its guide said, and its benchmark fails | Fixed |
| [J100](bugs/bug-j100-closed-port.md) | A relay does not notice that a firewall has closed its port | Fixed |
| [J104](bugs/bug-j104-new-limits-cut-streams.md) | New limits restart a relay, and cut long streams | Fixed |
| [ledger 1](bugs/bug-ledger-1-absent-witness.md) | A witness that was away while the list changed never cosigns again | Fixed |
| [ledger 2](bugs/bug-ledger-2-killed-heal.md) | A restart during a heal gives settled epochs other certificates | Fixed |
| [ledger 3](bugs/bug-ledger-3-dead-branch.md) | A witness gives back blocks that an earlier restore had dropped | Fixed |
| [ledger 4](bugs/bug-ledger-4-mixed-backups.md) | Backups of different ages never bring back empty disks in a later era | Fixed |
| [ledger 5](bugs/bug-ledger-5-few-files.md) | A validator that is short of open files deletes its sound log | Fixed |
| [manual 1.16](bugs/bug-manual-1-16-uncertified-address.md) | A relay and one validator make a client dial any address | Open |
| [manual 1.29](bugs/bug-manual-1-29-open-proxy.md) | An open proxy with no password runs after a warning | Fixed |
| [manual 1.31](bugs/bug-manual-1.31-verify-passes-a-lost-epoch.md) | `verify` succeeds though an epoch was lost | Fixed |
| [manual 4.2](bugs/bug-manual-4-2-damaged-dial-log.md) | A two-hop client goes on with a damaged log of dials | Fixed |
| [manual 4.3](bugs/bug-manual-4.3-refused-payment-runs-later.md) | A refused payment can still run later | Fixed |
| [manual 4.6](bugs/bug-manual-4.6-eras-not-saved.md) | A node that could not save the validators' new keys never tried again | Fixed |
| [owners 1](bugs/bug-owners-1-lost-file-drops-blocks.md) | An export without a file of notes also drops whole blocks | Fixed |
| [owners 2](bugs/bug-owners-2-statement-after-a-loss.md) | After a declared loss a relay's statement is frozen, or wrong for good | Fixed |
| [owners 3](bugs/bug-owners-3-restart-bonds-a-leaver.md) | A restart of the network bonds a relay or prober that has left | Fixed |
| [owners 4](bugs/bug-owners-4-new-status-old-relay.md) | `relay status` says that a running relay of the last release has earned 0 B | Fixed |
| [owners 5, owners 6](bugs/bug-owners-5-runbook-discards-copies.md) | The runbook misleads operators after a restore | Partly fixed |
| [owners 7](bugs/bug-owners-7-restart-drops-census-figures.md) | A restart of the network drops every census figure | Fixed |
| [owners 9](bugs/bug-owners-9-disk-found-after-a-write-off.md) | A disk that turns up after a write-off executes that block whole | Fixed |
| [owners 10](bugs/bug-owners-10-sponsored-stake-called-own.md) | A sponsored relay that has left says that its stake is back in its account | Fixed |
| [pages 13, 14](bugs/bug-pages-13-14-a-relays-forms.md) | A relay's forms lose or mix up what was typed | Fixed |
| [pay leads 5, 11 and 12](bugs/bug-pay-leads-5-11-12.md) | Sinks take users' places, a stop is lost, and a halt empties the directory | Fixed |
| [record 3](bugs/bug-record-3-pays-for-complaints.md) | A client signs for bytes that no application moved | Fixed |
| [relays 3](bugs/bug-relays-3-lower-limit-freezes-users.md) | Saving a nearly spent quota freezes a busy relay's users | Fixed |
| [review 12](bugs/bug-review-12-replay-window.md) | The UDP replay window reopens | Fixed |
| [traffic 14](bugs/bug-traffic-14-udp-first-address.md) | UDP to a name goes only to its first address | Fixed |
| [J7, J9](bugs/bug-j7-j9-memory.md) | A validator's memory does not level off | Partly fixed |
| [J13](bugs/bug-j13-late-payouts.md) | Payouts are late under overload, liars or slow disks | Open |
| [J15, J16, manual 4.4](bugs/bug-j15-j16-restart-without-survivors.md) | What cannot be checked once the data is gone | Partly fixed |
| [J17 to J19](bugs/bug-j17-to-j19-what-attackers-can-waste.md) | What an attacker can still forge or waste | Partly fixed |
| [J24](bugs/bug-j24-start-reads-idle-channels.md) | A start reads every idle channel first | Fixed |
| [J84 to J86](bugs/bug-j84-to-j86-old-keys.md) | Founders and retired keys keep some power | Open |
| [J96 to J98](bugs/bug-j96-to-j98-format-1.md) | What the upgrade from format 1 leaves | Partly fixed |
| [J102](bugs/bug-j102-large-genesis.md) | A large genesis shuts invited users out | Partly fixed |
| [lanes 2, 3, 4](bugs/bug-lanes-2-fewer-hops-after-two.md) | A start with fewer hops after two | Partly fixed |
| [owners 6](bugs/bug-owners-6-backups-before-a-restart.md) | Backups from before a restart do not heal | Fixed |
| [owners 8](bugs/bug-owners-8-old-backup-unpaid-channels.md) | After a long declared loss, relays are not paid for channels that survive | Partly fixed |
| [owners leads 1, 2, 5 and 6](bugs/bug-owners-leads.md) | What commands say after a loss | Fixed |
| [audit 1](bugs/bug-audit-1-replaced-witnesses.md) | Restored validators refuse the blocks of the one witness that was not replaced | Fixed |
| [audit 2](bugs/bug-audit-2-stale-backups.md) | A backup that is too old blocks a heal that an empty disk allows | Fixed |
| [heals 1](bugs/bug-heals-1-export-undoes-an-epoch.md) | An export without a file of idle channels undoes a settled epoch | Fixed |
| [heals 3](bugs/bug-heals-3-lost-mark.md) | With no witnesses and a member down, restarts halt the ledger | Fixed |
| [J52](bugs/bug-j52-extra-passes.md) | A client buys more passes than it needs | Partly fixed |
| [J56](bugs/bug-j56-overtaken-answers.md) | A recovery never ends if an era lasts only two questions | Fixed |
| [keepers 2](bugs/bug-keepers-2-id-through-an-old-client.md) | A payment through an earlier release's running client has no name | Fixed |
| [keepers 3](bugs/bug-keepers-3-cut-off-relay-skips-rows.md) | A relay that is cut off drops settled epochs from its statement | Fixed |
| [keepers 4](bugs/bug-keepers-4-verify-calls-rows-pruned.md) | `verify` calls rows pruned if their only holder restarts during the run | Fixed |
| [keepers 5](bugs/bug-keepers-5-undone-rows-under-good-ones.md) | A relay that ran c20f3a7e through a declared loss keeps the undone payouts | Fixed |
| [links 1](bugs/bug-links-1-new-tun-cuts-upload.md) | The library cuts an acknowledged upload when its TUN is replaced | Fixed |
| [links 2](bugs/bug-links-2-resting-rendezvous-redialled.md) | A relay behind NAT redials a resting rendezvous every 2 s | Fixed |
| [orders 1](bugs/bug-orders-1-flood-fills-the-disk.md) | A flood of orders takes an exchange's disk without limit | Partly fixed |
| [pay lead 9](bugs/bug-pay-lead-9-slow-probe-unproved.md) | A short probe of a relay under 0.5 Mbps cannot be proved | Fixed |
| [purses leads](bugs/bug-purses-leads.md) | Leads from three tests of the wallet | Fixed |
| [relays lead 1](bugs/bug-relays-lead-1-score-stays-low.md) | A score stops rising before it reaches the link | Fixed |
| [replays 1](bugs/bug-replays-1-export-guesses-unasked.md) | An export with no declared loss undoes a certified transfer | Fixed |
| [stops 1](bugs/bug-stops-1-collect-locks-a-client-out.md) | `wallet collect` keeps a client from starting | Fixed |
| [stops 2](bugs/bug-stops-2-slow-upload-looks-stuck.md) | A stop cuts an upload whose site reads 250 bytes a second | Fixed |
| [stops 3](bugs/bug-stops-3-stopping-exit-beside-a-full-one.md) | New connections go to an exit that is stopping, if the other is full | Fixed |
| [upgrade lead 3](bugs/bug-upgrade-leads.md) | Root cannot read a key from a pipe | Fixed |
| [heals 6](bugs/bug-heals-6-roots-kill.md) | After root's validator is killed, the folder's owner cannot start it | Fixed |
| [keepers 1](bugs/bug-keepers-1-backfilling-too-early.md) | `backfilling` is false while a member that is away has the missing rows | Fixed |
| [handover 1](bugs/bug-handover-1-old-validators-do-not-heal.md) | Upgraded witnesses stop c20f3a7e's validators from healing | Fixed |
| [handover 4](bugs/bug-handover-4-mixed-committee-keeps-lost-witnesses.md) | With two of four validators upgraded, lost witnesses cannot be replaced | Fixed |
| [final 1](bugs/bug-final-1-exports-under-a-running-log.md) | Validators' tests fail now and then on an export, or on a founder's nonce | Fixed |
| [ledger lead 1](bugs/bug-ledger-lead-lagging-witness.md) | A distant witness never catches up with a busy log | Fixed |
| [links 3](bugs/bug-links-3-outage-called-blocking.md) | A short outage gets a relay listed as blocked | Fixed |
| [links 4](bugs/bug-links-4-proxy-detour-unused.md) | Two kinds of newcomer never use their proxy | Fixed |
| [links 5](bugs/bug-links-5-stopped-library-keeps-folder.md) | The library's `stop` does not free its folder while another call waits | Fixed |
| [datagrams 3](bugs/bug-datagrams-3-site-of-one-family.md) | A site of one family is never reached, though a known exit reaches it | Open |
| [datagrams 5](bugs/bug-datagrams-5-socket-closed-early.md) | A socket that closes before its first answer is paid for, for 2 minutes | Partly fixed |
| [datagrams 7](bugs/bug-datagrams-7-no-route-called-blocking.md) | Users without IPv6 get an IPv6 relay listed as blocked | Fixed |
| [datagrams 8](bugs/bug-datagrams-8-busy-after-failed-dials.md) | Datagrams to one dead destination make a client drop healthy exits | Fixed |
| [blames 2](bugs/bug-blames-2-burst-then-close.md) | A program that sends datagrams and closes loses all but the first | Fixed |
| [blames 3](bugs/bug-blames-3-nat-to-loopback.md) | Behind a NAT to loopback, a UDP flow ends at its first answer | Open |
| [blames 4](bugs/bug-blames-4-site-that-drops-packets.md) | Retries of a site that drops packets make a client drop healthy exits | Open |
| [links 6](bugs/bug-links-6-redeem-drops-relays.md) | `wallet redeem` with a stopped client drops the invitation's relays | Fixed |
| [links 7](bugs/bug-links-7-join-ignores-second-link.md) | A join silently ignores a second link | Fixed |
| [links 8](bugs/bug-links-8-invite-rewrites-settings.md) | `--invite` and `--network` rewrite a hand-kept `client.toml` | Fixed |
| [trades 1](bugs/bug-trades-1-exchange-with-a-full-disk.md) | An exchange with a full disk takes payments, and neither delivers nor refunds | Fixed |
| [trades 2](bugs/bug-trades-2-corrected-address.md) | A corrected address still pays the wrong one, on a relay's page and with `sell --every` | Fixed |
| [trades 3](bugs/bug-trades-3-relays-page-gives-twice.md) | A relay's page pays twice for one invitation | Fixed |
| [trades 4](bugs/bug-trades-4-new-command-old-relay.md) | The new `wallet swaps` stops the swaps of a running c20f3a7e relay | Fixed |
| [trades 5](bugs/bug-trades-5-absent-seller-blames-exchange.md) | A seller's own absence is held against the best exchange | Fixed |
| [trades 6](bugs/bug-trades-6-stuck-node.md) | A seller's stuck node gives no warning | Fixed |
| [trades 7](bugs/bug-trades-7-refund-details-close.md) | The page's refund transaction closes itself | Fixed |
| [trades 8](bugs/bug-trades-8-sale-of-credit-in-notes.md) | `wallet sell` cannot use credit that a running client has in notes | Fixed |
| [absences 1 to 3](bugs/bug-absences-1-to-3.md) | Three mistakes in the fixes of trades 2, 3 and 5 | Fixed |
| [trades leads 1 and 4](bugs/bug-trades-leads.md) | A standing order locks lot after lot, and a buyer's page hides what holds her up | Fixed |
| [absences leads 1 to 3, turns lead 1](bugs/bug-last-leads-on-pay.md) | A lost ticket, a stale disclosure, an old form and a lingering socket | Fixed |
| [copies 1 and 4](bugs/bug-copies-1-and-4-old-forms.md) | An old form calls off a corrected sale, or brings back a replaced node | Fixed |
| [links leads](bugs/bug-links-leads.md) | Detours during a join, paths and sizes in settings, and passes after a restart | Partly fixed |
| [relays lead 5](bugs/bug-relays-lead-5-drain-cut-short.md) | A pause cuts a download before `drain_seconds` are over | Fixed |
| [replays 2 and 3](bugs/bug-replays-2-3-dead-branch-again.md) | One witness's dead branch gets in before the others are heard | Fixed |
| [stakes 1 and 2](bugs/bug-stakes-1-2-running-relay-lapses.md) | A sponsored relay that is still running is unbonded | Fixed |
| [branches 2](bugs/bug-branches-2-rows-of-an-earlier-restart.md) | A relay keeps the payouts that an earlier restart undid | Fixed |
| [J10, J25, J103](bugs/bug-j10-j25-j103-not-reproduced.md) | A halt after a freeze, alarms on starved cores, and untried rate limits | Open |
| [joins 2](bugs/bug-joins-2-invitation-left-readable.md) | An invitation is saved in a file that others can read | Fixed |
| [late witness](bugs/bug-late-witness-at-first-vote.md) | One that is ahead returns just as restored validators first vote | Fixed |
| [seven 1](bugs/bug-seven-1-reverted-list.md) | A reverted list of witnesses leaves blocks with no copy | Fixed |
| [seven 2](bugs/bug-seven-2-middle-list.md) | After two changes of the witnesses, the middle list's copies are refused | Fixed |
| [seven 3](bugs/bug-seven-3-newcomer-awaits-witnesses.md) | A newcomer that restarts as it is seated waits for witnesses that never call it | Fixed |
| [runbook 1](bugs/bug-runbook-1-saved-witnesses.md) | A network file keeps the witnesses that a restart has dropped | Fixed |
| [runbook 5](bugs/bug-runbook-5-deleted-witness-keys.md) | Deleting replaced witnesses' keys leaves earlier backups with no way to heal | Fixed |
| [rebuild](bugs/bug-rebuild-dead-branch.md) | One witness's dropped blocks end the replay of the log before a restart | Fixed |
| [stakes 3](bugs/bug-stakes-3-restored-before-the-upgrade.md) | A client that was restored before the upgrade pays an id again | Fixed |
| [swaps leads 1, 3 and 6](bugs/bug-swaps-leads.md) | A late consent, a lost claim or an old claim is missed | Fixed |
| [runbook leads](bugs/bug-runbook-leads.md) | Few open files, and a relay that is started after it has unstaked | Open |
| [runbook 2 to 4](bugs/bug-runbook-2-4-torn-backups.md) | A backup that is not of one instant loses an epoch, or never heals | Fixed |
| [turns 2](bugs/bug-turns-2-restart-without-a-detour.md) | With no detour, a restart resets the backoff on passes | Fixed |
| [passes 1](bugs/bug-passes-1-bought-without-the-ledger.md) | A client that cannot reach the ledger orders a pass that it does not need | Fixed |
| [gifts 2](bugs/bug-gifts-2-loss-undoes-a-revocation.md) | A declared loss undoes a revocation, and nobody is told | Fixed |
| [halts 1](bugs/bug-halts-1-seed-9701.md) | Transfers fail in halts and outages, on seed 9701 | Partly fixed |
| [turns 4](bugs/bug-turns-4-repeated-orders.md) | Beside a second device, all connections are reset | Fixed |
| [checks 3, a halt](bugs/bug-checks-3-channel-given-back-in-a-halt.md) | A client gives back a channel during a halt | Fixed |
| [W14](bugs/bug-w14-renewals-past-a-fifth.md) | A client renews a channel past a fifth of its wallet | Fixed |
| [D13](bugs/bug-d13-sites-change-exit.md) | A site changes its exit though that path still works | Partly fixed |
| [checks 1](bugs/bug-checks-1-restored-probers-balance.md) | A prober's restored wallet does not know its balance | Fixed |
| [checks 2](bugs/bug-checks-2-slow-uploads.md) | Two uploads outlast their application's timeout | Open |
| [checks 3](bugs/bug-checks-3-credit-unaccounted-for.md) | One note is missing from the books after a restore | Not a bug |
| [handover 2](bugs/bug-handover-2-restart-hides-a-restore.md) | After a restart of the network, a restored wallet pays a version 2 id again | Fixed |
| [handover 3](bugs/bug-handover-3-old-device-pays-an-id.md) | An id that a device on c20f3a7e has paid is paid again | Fixed |
| [copies 3](bugs/bug-copies-3-restart-hides-an-old-device.md) | After a restart of the network, an id that a device on c20f3a7e paid is paid again | Fixed |
| [record5 1](bugs/bug-record5-1-reclaimed-gift-jams-its-taker.md) | A gift that is reclaimed while it is being redeemed jams its taker's commands | Fixed |
| [checks 3](bugs/bug-last-finds.md) | Five seeds of five break a promise | Partly fixed |
| [busy 1](bugs/bug-busy-1-forwarder-starts-late.md) | A test asks its resolver before that has started | Fixed |
| [busy 2](bugs/bug-busy-2-any-panic-passes.md) | An expected failure in its own process passes on any panic | Fixed |
| [record5 2](bugs/bug-record5-2-stalled-disk.md) | A disk that hangs freezes the whole relay or client | Partly fixed |
| [datagrams 9](bugs/bug-datagrams-9-rows-taken-for-comments.md) | `send-list` skips wrong rows in silence | Fixed |
| [datagrams 10](bugs/bug-datagrams-10-title-makes-a-second-phrase.md) | A sound phrase is refused under a title | Fixed |
| [trails 1](bugs/bug-trails-1-unlisted-witnesses-and-a-restart.md) | Witnesses that no list names cannot give back the log before a restart | Fixed |
| [trails 3](bugs/bug-trails-3-torn-backups-before-a-restart.md) | Torn backups from before a restart lose an epoch | Fixed |
| [trails 4](bugs/bug-trails-4-backups-across-the-first-snapshot.md) | A backup that spans a log's first snapshot does not heal | Fixed |
| [trails lead](bugs/bug-trails-lead-restore-just-after-a-restart.md) | A restore just after a restart does not heal | Fixed |
| [mends 1](bugs/bug-mends-1-epoch-before-the-first-snapshot.md) | A backup that spans a restarted log's first snapshot loses an epoch, or halts | Fixed |
| [mends 2](bugs/bug-mends-2-restore-before-the-first-cosignature.md) | A restore before a restarted log's first cosignature stays `rolled_back` | Open |
| [mends 3](bugs/bug-mends-3-late-witnesses-and-certificates.md) | With late witnesses, a healed epoch gets another certificate | Fixed |
| [release](bugs/bug-release-with-no-gap.md) | A dismissed witness brings old disks up to its release, and vouches for them | Fixed |
| [finals 3](bugs/bug-finals-3-torn-backup-and-a-second-restart.md) | Such a backup loses an epoch after one more restart | Fixed |
| [record5 lead](bugs/bug-record5-lead-retired-survivor.md) | Seven restored validators heal, vote, and stay halted | Open |
| [datagrams 1](bugs/bug-datagrams-1-helpers-of-another-family.md) | An IPv6 relay makes IPv4 relays unreachable | Fixed |
| [datagrams 2](bugs/bug-datagrams-2-flow-outlives-its-address.md) | A UDP flow stays dead, and paid for, after its exit's address changes | Fixed |
| [datagrams 4](bugs/bug-datagrams-4-renumbered-within-a-prefix.md) | An IPv6 relay announces an address that it has lost | Fixed |
| [datagrams 6](bugs/bug-datagrams-6-source-bypassed.md) | An exit's `source` is bypassed | Fixed |
| [bypass 1](bugs/bug-bypass-1-list-lost-at-a-restart.md) | A bypass list that was set on the page is lost at a restart | Fixed |
| [datagrams 11](bugs/bug-datagrams-11-nat66.md) | Behind NAT66, a relay announces the first address of its /56 | Fixed |
| [families 1 to 3](bugs/bug-families-1-3-new-ipv6-addresses.md) | A new IPv6 address costs a relay its invitations or its users | Partly fixed |
| [branches 1](bugs/bug-branches-1-kept-witness-down.md) | A restore waits for one witness of four | Fixed |
| [hours in utc](bugs/bug-hours-in-utc.md) | A relay keeps its hours in UTC when its time zone cannot be loaded | Fixed |
| [note taken for change](bugs/bug-note-taken-for-change.md) | A note that another device spent was counted twice | Fixed |
| [outside chain answers](bugs/bug-outside-chain-answers.md) | A chain's node was assumed to answer as geth does | Fixed |
| [record redeem twice](bugs/bug-record-redeem-twice.md) | `wallet redeem`, run again, called the wallet's own gift spent | Fixed |
| [redeem 2](bugs/bug-redeem-2-two-copies-report-one-gift.md) | Two copies of a key that redeem one gift together both report all of it | Fixed |
| [relay misreads its machine](bugs/bug-relay-misreads-its-machine.md) | A relay misses a lost address, a dead resolver, and a second address | Fixed |
| [users 2 status loses a node](bugs/bug-users-2-status-loses-a-node.md) | `status` lost a node whose port was given as a flag | Fixed |
| [users small wallet faults](bugs/bug-users-small-wallet-faults.md) | Three small faults of the wallet's commands | Fixed |
| [outside phrase restores another wallet](bugs/bug-outside-phrase-restores-another-wallet.md) | A sheet with a seed phrase restored another wallet | Fixed |
| [outside sale said to be beyond recall](bugs/bug-outside-sale-said-to-be-beyond-recall.md) | A sale was said to be beyond recall while it could be called off | Fixed |
| [bypass 2](bugs/bug-bypass-2-list-stored-twice.md) | A rule that is deleted from the settings stays direct while the switch is on | Fixed |
| [clients4 1](bugs/bug-clients4-1-last-message-is-lost.md) | A program that sends and closes loses its data, if it has left anything unread | Fixed |
| [clients4 10](bugs/bug-clients4-10-long-hello-hangs.md) | A TLS hello of over 16 kB hangs for ever | Fixed |
| [clients4 11](bugs/bug-clients4-11-closed-connections-fill-the-proxy.md) | Closed connections to a bypassed site fill the proxy for good | Fixed |
| [clients4 12](bugs/bug-clients4-12-app-flows-block-the-device.md) | With `--app`, one program's datagrams take the whole device offline | Fixed |
| [clients4 13](bugs/bug-clients4-13-tun-bypassed-connection-hangs.md) | Under the TUN, a connection to a bypassed domain outlives its site for ever | Fixed |
| [clients4 16](bugs/bug-clients4-16-resting-client-calls-out.md) | A resting client goes on calling out | Partly fixed |
| [clients4 2](bugs/bug-clients4-2-reset-drops-a-paid-tail.md) | The proxies drop the end of a whole answer, and the user pays for it | Fixed |
| [clients4 3](bugs/bug-clients4-3-moved-connection-loses-data.md) | A connection that is moved from a silent exit misses what its site had sent | Fixed |
| [clients4 4](bugs/bug-clients4-4-bypassed-cut-looks-whole.md) | A cut download from a bypassed site passes for a whole one | Fixed |
| [clients4 5](bugs/bug-clients4-5-stop-hides-a-cut-bypassed-upload.md) | A stop cuts an upload to a bypassed site, and exits with 0 | Fixed |
| [clients4 6](bugs/bug-clients4-6-guest-reaches-loopback.md) | Another device reaches this one's loopback | Fixed |
| [clients4 7](bugs/bug-clients4-7-guest-reads-lookups.md) | A guest of the TUN can list the sites that its user has looked up | Partly fixed |
| [clients4 9](bugs/bug-clients4-9-stop-leaves-machine-offline.md) | Ctrl-C leaves a TUN's machine offline | Fixed |
| [clients4 lead 4](bugs/bug-clients4-lead-4-goodbyes-blame-the-exit.md) | A site's goodbyes after a clean close count against the exit | Fixed |
| [clients5 2](bugs/bug-clients5-2-stale-purchase-asks-for-payment.md) | A purchase asks for payment hours after its deadline | Fixed |
| [code 4](bugs/bug-code-4-kept-receipts-dropped.md) | Three ways in which a relay dropped receipts that it had kept | Fixed |
| [connectors 1](bugs/bug-connectors-1-progress-lines-cut-a-closed-upload.md) | A finished upload is cut when its site speaks after the program's clean close | Fixed |
| [connectors 10](bugs/bug-connectors-10-bypassed-search-domain.md) | A bypassed domain's hosts go through an exit if it is also the search domain | Fixed |
| [connectors 3](bugs/bug-connectors-3-switch-brings-back-a-list.md) | `POST /v1/tun` brings back a bypass list that was just emptied | Fixed |
| [connectors 4](bugs/bug-connectors-4-bypassed-flow-tries-one-address.md) | A bypassed name is tried at one address only | Fixed |
| [connectors 4](bugs/bug-connectors-4-tun-looks-up-one-family.md) | The TUN looks a bypassed name up in one family only | Fixed |
| [connectors 5](bugs/bug-connectors-5-icmp-error-ends-a-bypassed-flow.md) | One ICMP error ends a bypassed UDP flow | Fixed |
| [connectors 6](bugs/bug-connectors-6-abandoned-uploads-starve-the-rest.md) | Abandoned uploads to one hung site starve every upload through that exit | Partly fixed |
| [connectors 7](bugs/bug-connectors-7-paused-downloads-starve-the-rest.md) | Paused downloads slow the other downloads at their exit | Open |
| [connectors 9](bugs/bug-connectors-9-tun-drops-a-paid-tail.md) | The TUN drops a paid tail if its program pauses for 10 s | Fixed |
| [delay 3](bugs/bug-delay-3-far-validators-never-connect.md) | Validators that are far apart cannot connect again | Fixed |
| [floors 1](bugs/bug-floors-1-committee-is-gone.md) | The engine panics with "floor finalization epoch unavailable" | Fixed |
| [inputs 1, 2](bugs/bug-inputs-1-2-decoding-kills-nodes.md) | A few megabytes of messages kill a node | Fixed |
| [inputs 3 and 4](bugs/bug-inputs-3-4-a-leads-orders.md) | A lead kills its partners, or has them dial their own loopback | Fixed |
| [inputs 5](bugs/bug-inputs-5-kept-gift-listed-as-returned.md) | A gift that its holder kept is listed as returned | Fixed |
| [J115](bugs/bug-j115-cut-upload-is-not-reported.md) | A kill or a lost exit cuts an upload, and nobody is told | Partly fixed |
| [J94](bugs/bug-j94-open-tab-trusts-its-port.md) | An open tab trusts whoever takes its port | Fixed |
| [limits 1](bugs/bug-limits-1-returning-witness.md) | A witness that was away cannot catch up after a power cut | Fixed |
| [limits 2](bugs/bug-limits-2-burst-halts-slow-witnesses.md) | One burst halts the ledger for good if two witnesses have slow links | Fixed |
| [limits 3](bugs/bug-limits-3-hiccup-cripples-ledger.md) | After one short pause of two witnesses, the ledger crawls | Fixed |
| [limits 4](bugs/bug-limits-4-wiped-validator.md) | A wiped validator on a slow link never returns, and calls for a restart of the network | Fixed |
| [limits 5](bugs/bug-limits-5-stale-usage.md) | A validator that is cut off reports no traffic | Fixed |
| [limits 6](bugs/bug-limits-6-false-rollback.md) | Witnesses report a rollback after a clean restart, if two of them start late | Fixed |
| [lists](bugs/bug-lists-backup-leftovers-and-alert.md) | A full backup disk keeps leftovers, and `BackupStale` blames a restored validator | Fixed |
| [lists](bugs/bug-lists-bypass-file-takes-words.md) | Each word of a bypass file becomes a domain | Fixed |
| [lists](bugs/bug-lists-long-lists-under-the-tun.md) | A country's list makes the TUN start slowly, and the page cannot turn it on | Partly fixed |
| [lists](bugs/bug-lists-mirror-serves-an-expired-certificate.md) | A mirror serves its old certificate after a renewal | Fixed |
| [lists](bugs/bug-lists-pac-goes-direct.md) | A browser with the PAC address goes directly once the client has died | Fixed |
| [money4 1](bugs/bug-money4-1-confirmed-history-blocks-swaps.md) | After `confirm-history`, a key can lock no credit | Fixed |
| [money4 10](bugs/bug-money4-10-single-reclaim-not-redone.md) | A lost `gifts reclaim single` is not made again | Fixed |
| [money4 2](bugs/bug-money4-2-restored-client-collects-nothing.md) | A restored client collects no allowance | Fixed |
| [money4 3](bugs/bug-money4-3-cap-misses-later-links.md) | A cap misses the links that are finished afterwards | Fixed |
| [money4 4](bugs/bug-money4-4-history-miscounts-returns.md) | A giver's history counts returned allowances twice, or not at all | Fixed |
| [money4 5](bugs/bug-money4-5-holder-of-two-is-not-told.md) | A holder of two allowances is not told of a revocation | Fixed |
| [money4 6](bugs/bug-money4-6-treasurys-balance-redoes-nothing.md) | A treasury's `wallet balance` does not make a lost revocation again | Fixed |
| [money4 7](bugs/bug-money4-7-first-gift-counts-other-credit.md) | A newcomer's first gift is reported as worth her whole account | Fixed |
| [money4 8](bugs/bug-money4-8-relay-api-sells-an-old-id.md) | A relay's `POST /v1/sell` sells an old id again | Fixed |
| [money4 9](bugs/bug-money4-9-retaken-allowance-never-renews.md) | An allowance that is redeemed again after a loss never renews | Fixed |
| [money4 leads](bugs/bug-money4-leads.md) | Five smaller faults of gifts and allowances | Fixed |
| [outside](bugs/bug-outside-prober-takes-a-listening-address.md) | `prober init` takes 0.0.0.0 as its origin | Fixed |
| [pages4 1](bugs/bug-pages4-1-second-invitation-pays-twice.md) | A second invitation pays twice | Fixed |
| [pages4 11](bugs/bug-pages4-11-tiny-gifts-and-the-phrase.md) | A tiny invitation shows as taken, and Back shows the seed phrase | Fixed |
| [pages4 2](bugs/bug-pages4-2-revoked-allowance-still-promised.md) | A revoked allowance is still promised | Fixed |
| [pages4 5](bugs/bug-pages4-5-saved-proxy-is-invisible.md) | The saved proxy is invisible, and Save deletes it | Fixed |
| [probers 1](bugs/bug-probers-1-no-probes-after-a-pause.md) | After a pause, no prober probed for five epochs | Partly fixed |
| [record2 1](bugs/bug-record2-1-full-disk-relay-works-unpaid.md) | A relay with a full disk works on, and loses those receipts | Fixed |
| [record2 2](bugs/bug-record2-2-cut-off-relay-and-a-new-era.md) | A relay that is cut off while an era begins refuses a channel that it has been serving | Fixed |
| [record2 3](bugs/bug-record2-3-restart-closes-the-proxies.md) | After a restart of the network, one call keeps a client's proxies closed | Fixed |
| [record2 4](bugs/bug-record2-4-volunteers-never-come-back.md) | Once its volunteers have been away, a client never enters through them again | Partly fixed |
| [record2 5](bugs/bug-record2-5-resting-client-says-ready.md) | A resting client says that it is connected when it is not | Fixed |
| [record6 1](bugs/bug-record6-1-hung-disk-freezes-a-relay.md) | A relay whose disk hangs still freezes | Fixed |
| [record6 2](bugs/bug-record6-2-statement-lacks-epochs.md) | After a partition, a relay's statement lacks epochs for ever | Fixed |
| [restores 2, 3](bugs/bug-restores-2-3-slow-links.md) | A restore over slow links starts again, or calls for an operator | Partly fixed |
| [scores4 1](bugs/bug-scores4-1-unused-channels-fill-the-allowance.md) | After an outage, probers lose whole pulls to relays | Fixed |
| [scores4 2](bugs/bug-scores4-2-no-score-over-a-gigabit.md) | No relay can score over 1.03 Gbps | Fixed |
| [scores4 3](bugs/bug-scores4-3-a-reboot-shrinks-pulls.md) | A relay that missed the first dial is pulled for one small channel | Fixed |
| [scores4 4](bugs/bug-scores4-4-a-slow-upload.md) | A prober reports its own upload as the relay's speed | Open |
| [scores4 5](bugs/bug-scores4-5-restart-forgets-partners.md) | After validators restart, no lead finds a partner | Fixed |
| [scores4 6](bugs/bug-scores4-6-partners-evict-their-lead.md) | At a full relay, partners evict their own lead | Fixed |
| [scores4 7](bugs/bug-scores4-7-an-idle-partner.md) | A slow lead with an idle partner reports its own limit as the relay's | Partly fixed |
| [scores4 8](bugs/bug-scores4-8-a-paused-prober.md) | A prober that stands still in a pull blames the relay | Fixed |
| [scores4 9](bugs/bug-scores4-9-census-voted-off.md) | With the census voted off, rows still deal by the last one | Partly fixed |
| [service 1](bugs/bug-service-1-blocked-user-misses-new-keys.md) | A blocked user with no credit does not follow new keys through her mirror | Fixed |
| [service 4](bugs/bug-service-4-empty-wallet-hangs.md) | With no credit, each new connection hangs for 20 s | Fixed |
| [stops 9](bugs/bug-stops-9-unconfirmed-upload-holds-a-stop.md) | An exit that never confirms an upload holds a stop for ever | Fixed |
| [tools 1](bugs/bug-tools-1-backup-before-new-witnesses.md) | A backup from before the sitting witnesses succeeds | Fixed |
| [tools 2](bugs/bug-tools-2-newest-copies-pruned-first.md) | After a restart, witnesses delete the ended log's newest copies first | Fixed |
| [tools 3](bugs/bug-tools-3-export-ignores-own-disk.md) | An export from an old backup ignores the survivors' disks | Fixed |
| [tools 4](bugs/bug-tools-4-witnesses-fill-their-disks.md) | Witnesses fill a disk of 4 GB, and halt the ledger | Fixed |
| [tools 5](bugs/bug-tools-5-rotten-epoch-dropped.md) | An export drops a backup's damaged old epoch | Fixed |
| [tools 6](bugs/bug-tools-6-failed-reads.md) | A failed read passes for an empty or missing file | Fixed |
| [tools 8](bugs/bug-tools-8-dropped-branch.md) | A validator that returns after a restore crashes the others, for good | Partly fixed |
| [tools 9](bugs/bug-tools-9-rotten-handover.md) | A damaged handover makes a whole backup unusable | Fixed |
| [tools](bugs/bug-tools-leads.md) | The leads | Fixed |
| [tools5 1](bugs/bug-tools5-1-lost-era-hides-undone-payments.md) | After a loss that undoes a change of era, undone payments are called done | Fixed |
| [tools5 5](bugs/bug-tools5-5-returning-relay-lacks-its-last-pay.md) | A relay that leaves and comes back never shows its last pay | Fixed |
| [tools5 6 and 7](bugs/bug-tools5-6-7-commands-miss-a-loss.md) | Commands miss a loss, and never take an undone gift again | Fixed |
| [endings 1](bugs/bug-endings-1-reset-uploads-fill-the-exit.md) | Reset uploads to a hung site fill the exit, or the proxy | Fixed |
| [endings 2](bugs/bug-endings-2-answered-upload-counted-as-cut.md) | A whole, answered upload is reported as cut | Partly fixed |
| [endings 3](bugs/bug-endings-3-timeout-taken-for-a-refusal.md) | A last message that timed out is taken for a refused goodbye | Fixed |
| [endings 4](bugs/bug-endings-4-own-sendto-taken-for-a-guests.md) | Under a TUN, this machine's `sendto` to a bypassed name for this machine is dropped | Open |
| [money4 11](bugs/bug-money4-11-a-repeat-turns-a-return-into-a-payment.md) | Repeating an old revocation turns a returned link into a paid one | Fixed |
| [scores4 10](bugs/bug-scores4-10-two-relays-skip-their-pulls.md) | Two relays that slow down together skip their pulls | Fixed |
| [scores4 11](bugs/bug-scores4-11-newcomers-widen-an-excuse.md) | New neighbours let a relay skip a team's pull | Fixed |
| [scores4 12](bugs/bug-scores4-12-a-claim-shortens-a-pull.md) | A relay shortens its pull by its claim | Fixed |
| [hand-in 1](bugs/bug-hand-in-1-short-runs.md) | A wallet that runs only briefly hands in nothing | Fixed |
| [halts 2](bugs/bug-halts-2-remembered-delay.md) | After a halt, one missing validator delays every payout by 8 s | Fixed |
| [halts 3](bugs/bug-halts-3-second-restore-shown-nothing.md) | Relays show nothing to validators that are restored twice in one halt | Fixed |
| [halts 4](bugs/bug-halts-4-payout-waits-for-silent-validators.md) | A relay learns its payout late if its validators go just after they have answered | Fixed |
| [a flaky test](bugs/bug-flake-status-behind-first-fetch.md) | A test read a client's paths before its status showed them | Fixed |
| [held requests](bugs/bug-held-requests-undercharged.md) | Waiting requests take over twice the memory that they are charged | Fixed |
| [clocks](bugs/bug-clocks-slow-log-with-f-down.md) | With two of seven validators down and one clock behind, the log crawls | Open |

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
