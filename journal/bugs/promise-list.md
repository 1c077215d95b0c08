# Every promise, and its verdict

This page lists each promise about behaviour that the documents make, and says whether it was last seen to hold. [The promises](../../docs/promises.md) names the tests that guard them.

**The verdicts are of commit a16d66dd,** on which [the outside check ran five seeds](../promise-check.md#five-seeds-at-a16d66dd), with no witnesses. Four of them failed, each in its own way.
Rows 97, 100, 101, 105 and 111 to 115 were tried at 2ab81ff9 too, with witnesses. "By hand" means an earlier commit of this release, on real processes.

- **Promise.** Each is at full strength. An exception that the documents admit is named, and is still a breach. A source such as "relay" is the page of `docs/` that had that name when the row was written.
  The *standing rules* are these: killing, pausing, cutting off or restarting a node may cost time, but never a right answer; a node that comes back with an old or empty disk
  catches up before it votes or answers; and data that was confirmed as saved, or that cannot be replaced, is never lost.
- **Checked by.** Words in capitals are rules of [the outside check](../promise-check.md), and `long-halt` and the like are its trials. A reviewer keeps that check apart from this repository.
  It runs every node as its own process, records what clients send and get back while nodes fail under load, and judges the record. In it no node lies, and no unsynced write is dropped.
  `P1` to `P5` are its rules for the five promises, and not bugs.
- **Bugs found.** Every bug that has broken the row, fixed or not. [The journal](../README.md) has an entry for each id.
- **Verdict.** One of four. Neither of the first two says anything of an exception that the row names.
  - *Held*: the outside check covers the row, every run kept it, false alarms aside, and its bugs are fixed. The fix of a bug that takes a liar, NAT or a wrong clock still rests on its own tests.
  - *Fixed*: its bugs are fixed and have passing tests, and that is all. No outside check covers the row, or none has run since the last fix.
  - *Broken*: a run broke it, or one of its bugs is open or only partly fixed.
  - *Not checked* by anyone but its authors.

To bring it up to date, change the commit above and the last two cells of each row. Rows keep their numbers, so a new one goes at the end.

## Saved data and money

| # | Promise | Checked by | Bugs found | Verdict |
| --- | --- | --- | --- | --- |
| 1 | An acknowledged receipt is never lost or counted twice, across crashes, restarts and partitions (README). Exception: with no witnesses, a restored quorum that no relay or prober corrects. | `P1`: no read goes back; rows count what channels saved | N81 | Held |
| 2 | A relay is never paid more than its client signed (README). | `P2`, `CLAIMS` | | Held |
| 3 | No escrow goes negative (README). | `P2` | | Held |
| 4 | Money is conserved to the unit (README). | `MONEY`: keys and phrases find every unit | | Held |
| 5 | An honest party never loses stake, and a leaver or an evicted validator gets all of it back (README, ledger). | `STAKE` | | Held |
| 6 | Every receipt that a relay accepts is claimed (relay). Exception: a crash loses 1 s; a lost disk, all that is unclaimed. | `CLAIMS` | R13, N83 | **Broken**, as admitted |
| 7 | A halted ledger passes no deadline, so nothing is refunded that is still owed (ledger). | `CLAIMS` in `long-halt` | | Held |
| 8 | Pay over the cap is held and not lost, is never held while there is cap, and costs only the 2% fee (ledger). Exception: burned after a week. | `P2` | N142 | Held |
| 9 | Unused prepayment comes back (user guide). | `MONEY`: escrow drains | W13, K21, N72, N169, N187 | Held |
| 10 | The 24 words are the whole wallet (user guide). | `MONEY`, `RESTORE`, `INVITE` | W3, W10, W12, W20, N6, N151, N169, N187, N192, N198, N205, N220 | Held |
| 11 | Killing a client loses no credit (user guide). | `MONEY` | W14 | Held |
| 12 | A node's key is all that needs a backup, and restoring an old `data` is safe (operations). | Wiped, old and garbled disks on every role | P8, P9, P10, N67, N76, N80, N104, N119, N129, N136, N169, N183 | **Broken**: P8 |
| 13 | A transaction that is repeated runs once, and a note or a gift is spent once (ledger). | `ONCE`, `MONEY`: lost answers, kills, races | N69 | Held |
| 14 | `send-list` pays no line that this machine has sent in the last day (founding guide). | `ONCE` | W4, N8, N69, N75, N109, N157, N161 | Held |
| 15 | A user pays only for bytes that passed, and 1 MiB for each channel, pass or transfer (user guide). Exceptions: junk, uploads that a relay drops, and one more fee on a small balance that lies parked (ledger). | `P2`, `MONEY`, `FEES` | N13, N222 | Held |
| 16 | A relay is prepaid at most 16 times what it has carried, and notes stay near 540 MB (client, user guide). | `TRUST`, `STOCK` | N229 | Held |
| 17 | After a lost quorum, over a third of the validators can restart the network with nothing saved lost (operations). | The page's five steps | K14, W2, N32, N62, N63, N77, N80, N96, N98, N116, N145, N164, N152, N132, N135, N174, N173, N177, N186, N231, N232 | Fixed |
| 18 | An upgrade loses nothing, and no block runs under the wrong rules (operations). | `scripts/try-upgrade`; an upgrade under kills | N97 | Held |
| 19 | What was synced survives a power cut, even with clocks at 1970 (promises, engine). | The lab's `power_loss`; power cuts of ext4 | N83 | Held |

## Right answers

| # | Promise | Checked by | Bugs found | Verdict |
| --- | --- | --- | --- | --- |
| 20 | Every honest node shows the same settled epoch, and it never changes (README). | `P3` | N81, N129, N135, N136, N148, N186, N197, N213 | Held |
| 21 | Epochs form one chain, none is short, and `verify` accepts them (ledger). Exception: an epoch that every validator has lost is named, and not checked. | `P3`, `VERIFY` | L4, N164, N186, N224 | **Broken**, as admitted |
| 22 | A score never exceeds what a majority measured, the claim or the long pulls, and with no quorum is withheld (README). | `P4` | | Held, with honest probers |
| 23 | Pay never exceeds the caps of published scores (ledger). | `P4` | | Held |
| 24 | Reads are linearizable: a validator that is behind, cut off or retired refuses (validator). | `P1`, `P3` from its first moment; `ONCE` | V8, N79, N81, N129, N155 | Held |
| 25 | A validator with an old or empty disk catches up before it votes, and contradicts no vote (standing rule, engine). | `EARLY`; votes cannot be seen | N81, N129, N136 | Held |
| 26 | A client with an old or empty disk catches up before it answers (standing rule). Notes and channels are shown as "at most" (client). | `STALE`, `SHOWN`, `MONEY` | P11, W19, N35, N82, N112, N150, N156, N187, N193, N207, N227 | **Broken**, as admitted: seed 7402 |
| 27 | A relay's statement adds up to the byte, and is true (volunteer guide). | `SHOWN` | P10, R14, N31, N64, N84, N143, N173, N212, N215 | Held |
| 28 | A command that says that it succeeded did, and one that says that nothing was changed changed nothing (standing rule). | `ONCE` | W15, W16, W17, W18, N8, N69, N70, N71, N75, N109, N170, N188, N189, N200, N201, N208, N210, N219 | Held |
| 29 | Every byte of a download, an upload or a datagram arrives unchanged, and half-closes pass through (wire, simulation). | `DATA`, `P5` | N12, N68, N85, N86, N87, N89, N92, N94, N110, N121, N122, N133, N149, N172, N202, N211, N226 | **In doubt**: a stray datagram in seed 7403 |
| 30 | A stream that is cut short ends in an error, at either end (simulation, standing rule). Exception: an application that has closed hears of no kill (README). | `CUT` | W5, N68, N85, N92, N110, N122, N202, N211 | Held |
| 31 | An invitation's credit becomes the newcomer's, once, though its client is killed while it joins (user guide). | `INVITE` | W10, N99, N181, N194, N195, N217 | Held |
| 32 | Probes earn a relay nothing (measurement). Exception: a prober that stays away for 12 epochs. | `PROBES` | K1, P9, L6, L9, N9, N21, N74, N93, N107, N153, N137, N191 | Held |
| 33 | A self-dealing ring's net gain is at most zero (threat model). Exception: 10 kB, seen once. | `RING` | K1 | Held |
| 34 | A relay never goes over its operator's speed, quota or hours (volunteer guide). Exception: after a lost disk, unsigned bytes and those carried before it reaches the ledger. | `LIMIT` | R11, R14, N67, N118, N128, N142, N173, N212 | **Broken**, as admitted |

## Going on, and coming back

| # | Promise | Checked by | Bugs found | Verdict |
| --- | --- | --- | --- | --- |
| 35 | In a partition, funded channels keep working up to what was prepaid (README). | `P5`, `STALL`; `blocks`, `dark-disks` | S1, S2, S4, S7, S8, K3, R6, N50, N51, N65, N105, N120, N154, N162, N171, N234, N290 | **Broken** |
| 36 | That holds however long the ledger is away (relay, ledger). | `P5` in `long-halt` | K4 | Held |
| 37 | A user with a funded path gets a byte within 30 s, however congested it is (simulation). Exception: two hops (README). | `STALL` in `congested` | S5, S6, N4, N37, N66, N117, N120, N134, N144, N171, N250 | **Broken**: S5. The seeds kept it. |
| 38 | A connection outlives its first hop (client). | `OUTLIVE` in `first-hop` | N133, N172, N290 | **Broken** |
| 39 | No connection stays open and silent for 90 s, and an exit gives up a vanished site after 75 s (simulation, relay). Exception: exits off Linux. | `HANG` in `vanishing` | K18, N36, N88, N134, N171, N175, N185, N203, N222 | Held |
| 40 | A download never waits for a channel, even at an expiry (client). | `P5`: channels live 90 s | | Held in calm |
| 41 | Two devices can share a wallet, and pay once (user guide). | A second copy of a wallet; `P2`, `MONEY` | W19, N7, N71 | Held |
| 42 | Once faults end, every node gets well unaided, epochs settle, and users are served within 60 s (architecture, simulation). | `STUCK`, `REPAIR`, `STALL` | O1, T1, K9, N73, N78, N83, N84, N101, N106, N119, N140, N129, N148, N131, N169, N173, N175, N177, N181, N225, N233 | Held |
| 43 | With under a third of the validators down, epochs go on settling (architecture). | `WAIT` in `starved`: 30 s | O1, N34, N214 | Held |
| 44 | An outage's backlog is paid within an epoch of its end (promises). Exception: 2.15 epochs after several in a row. | `WAIT` in `outages`: an epoch, a grace and 5 s | O1, N3, N47 | **Broken** |
| 45 | Validators join, leave and are evicted under faults, and the keys stay the same (ledger, engine). | `REPAIR`, `VERIFY` in `membership` | N145, N164 | Held |
| 46 | A nominee that never starts blocks nothing (ledger). | Approving one, and then killing a member | L2 | Fixed |
| 47 | A full disk stops a node cleanly, with status 1, and it comes back right (operations). A client goes on with its open channels instead, as row 35 asks. | `DIED`, `REPAIR` | N176 | Held |
| 48 | No node dies or panics of a kill, a pause or a damaged file (promises). | `DIED`, `PANIC` | V5, C6, N140, N230 | Held |
| 49 | A user who can reach only relays can do everything (architecture). | A user who is walled in, and newcomers | N141 | Held |
| 50 | Nodes' disks and memory stay bounded (promises). Exception: a validator's record of notes, which W14's fix keeps for ever. | A long run; `tollgate-lab soak` | V3, K12, N61, N168 | **Broken**, as admitted |
| 51 | A relay behind NAT can be reached, and is paid (relay). | `scenarios/behind-walls.toml` | S2, N101, N105 | **Broken** |

## Security

| # | Promise | Checked by | Bugs found | Verdict |
| --- | --- | --- | --- | --- |
| 52 | Under a third of the validators cannot fake an answer, fork the log, keep a receipt out or close an epoch early (promises). | `scenarios/bad-night.toml` | V1, V2, V6, W3, K15, N10, N60, N61, N179 | **Broken** |
| 53 | Nobody can create or take money by forged, replayed or double-spent messages (SECURITY). | `scenarios/thieves.toml` | W21 | Fixed |
| 54 | Nobody can steer or foresee a draw, and a captured committee gains nothing (measurement). | `scenarios/cheaters.toml` | L1 | Fixed |
| 55 | A relay cannot inflate its score (design goal). Exceptions: favouring probes, a link on call, split links where no census is in force (README). | Probes of shaped links, from outside | N43 | **Broken**, as admitted |
| 56 | A relay that drops traffic is not paid for it (design goal). Exception: junk, and dropped uploads. | The lab's `drop_and_pad` | N13, N44 | **Broken**, as admitted |
| 57 | A client cannot take bytes without paying (relay). Exception: up to 21% off. | `scenarios/thieves.toml` | R9, N45 | **Broken**, as admitted |
| 58 | Nothing from the network makes a node crash or grow without bound, and floods delay no honest claim (SECURITY, promises). | `crates/fuzz`; `scenarios/surge.toml` | R1, R2, R3, R8, C1, N2, N25 | Fixed |
| 59 | With `hops = "two"`, a relay that the client has ever dialled is never its exit (client). | `EXPOSED`: the kernel's count of dials | P8, W8, K10, N27, N102, N108, N126, N165, N218 | **Broken** |
| 60 | A first hop sees no destination, and the log joins no channel to an account (threat model). Exception: timing. | A tap at a relay and a validator | N111, N130 | Fixed |
| 61 | No user's address or destination is logged (operations). | `EXPOSED` | | Held |
| 62 | A foreign page cannot read a node's, and keys are private (operations). | `EXPOSED` | | Held |
| 63 | No relay is an exit unasked, or a way into its operator's network (relay). | Asking an exit for its host and router, from outside | R7, R12 | **Broken** |
| 64 | Whoever lacks a relay's secret finds only its cover site (relay). Exception: users' flows can be recognised (README). | Probing a relay as a censor would, from outside | K19, N76, N103 | **Broken** |
| 65 | A lying relay can delay a newcomer but not fool it, and a pass shows only 4 relays (promises). Exception: a censor with credit. | A lying relay, in the client's tests | W7, K15, N179 | **Broken** |
| 66 | Only a quorum's approval makes a validator (ledger). Exception: a past quorum's keys can mislead a node that has been off since (eras). | Staking with no approval, from outside | K13 | Fixed |

## Added later

| # | Promise | Checked by | Bugs found | Verdict |
| --- | --- | --- | --- | --- |
| 67 | Taking a gift is free and takes it whole, and no gift or invitation can cost its taker other credit (user guide, ledger). | False and whole-account gifts, in the wallet's tests | W1, W21 | Fixed |
| 68 | Without the page's key, nobody on the machine can spend from a wallet or see its phrase (user guide, client). | A second user of the machine | W9 | Fixed |
| 69 | A node's page and commands describe that node, and name its real trouble (user guide, volunteer guide). | Each command, under each trouble | C3, C4, C7, K15b, N5, N33, N113, N114, N146, N143, N158, N159, N160, N163, N170, N178, N182, N184, N196, N199, N204, N206, N209, N221 | Fixed |
| 70 | Only its relay can close a channel early, and a closed channel can be looked up for `closed_epochs` (ledger). | Signed requests, under faults | N167 | Held |
| 71 | A payout reaches its relay's account, once, as soon as its epoch settles (ledger). | Certified reads, under kills | | Held |
| 72 | A prober gets back what its probes cost, and is paid for those that it proves (measurement). Exception: it stays away until the channel is forgotten. | `PROBES`; the prober's tests | K1, L6, L9, O2, P9, N9, N21, N23, N74, N93, N107, N153, N137, N166, N191, N223 | Held |
| 73 | An honest relay is scored and paid in full while a tenth collude (design goal). Exceptions: a neighbour can delay a rise, and staged bursts take 1/10 off a probe (measurement). | `scenarios/cheaters.toml` | L1, L7, L8, N84, N138, N178 | **Broken** |
| 74 | The relays in one IP prefix share one relay's users, and every validator deals a pass the same relays (directory). | The directory's tests | L3 | Fixed |
| 75 | `tollgate verify` trusts no validator, and refuses books that break a rule (README). | Cooked books | L5, N155 | Fixed |
| 76 | Leaving never lowers `f` unless a quorum consents, and one nominee joins at a time (ledger). | The ledger's tests | L2, K11 | Fixed |
| 77 | No machine ever holds one of the network's keys whole, and a ceremony that completes founds a network that works (founding guide). | Founding with odd plans and late crashes | L10, C7 | Fixed |
| 78 | Under a third of the validators cannot keep another from catching up (promises). | A liar beside a wiped validator | V4, V7, K17 | Fixed |
| 79 | Wrong clocks stop neither blocks nor epochs (promises). | The lab's `clock_step` and `power_loss` | K9, N83, N119, N177, N214 | Fixed |
| 80 | Every epoch's certified summary is kept for ever, and its rows while they fit (promises). | `P3`; the validator's tests of pruning | N164, N180, N186 | Held |
| 81 | Only failed payments use up an address's allowance, and nobody is shut out (validator). Exception: thousands of prefixes and a GPU. | The validator's tests of charges | O3 | Fixed |
| 82 | Nodes follow changes of validators by themselves, and a relay that forwards a request cannot read it (founding guide, threat model). Exception: with a validator's help. | Old lists and old gateway keys | K16 | **Broken** |
| 83 | A relay's bridge secret survives a lost disk, and changes only when it moves or is rotated (relay). | A lying validator; `relay rotate` on a service | R6, C2, N76, N104, N127 | Fixed |
| 84 | Any one working contact leads a client back to the ledger, and a newer invitation adds to what it knows (client, user guide). | Blocked and moved relays, with and without the ledger | W6, W7, W11, N26, N141, N190, N208 | Fixed |
| 85 | A relay shares its link fairly, and one stream that is not read blocks no other (relay). | `STALL`; the simulation | S6, S7, N90, N91, N95, N123, N124, N125, N147, N134, N149, N120, N171, N175, N250 | **Broken**: N147 |
| 86 | A relay that is not an exit sends only to those who chose to speak Tollgate (relay). | Forged datagrams and false next hops | C5, R7 | **Broken** |
| 87 | A relay that is stopped lets its streams finish and claims its receipts, so nodes can be restarted in turn with nothing lost (operations). | `CLAIMS`; restarts in turn | | Held |
| 88 | A client's channels and passes stay within its fee allowance, and it keeps at most 32 contacts (client). | `FEES`; a user who keeps losing her relays | | **Broken**: 9 passes for 8, in seed 7404 |
| 89 | Whatever breaks one of the five promises in a run of the lab is in its `violations` (promises). | Planted bugs, in the checker's tests | T3, T4, T5, N28, N29, N30, N139 | Fixed |
| 90 | `scripts/test` passes, on a small or a busy machine too (README). | Two cores; a loaded machine; slow syncs | T6, T7, T8, N11 | Not checked |
| 91 | `tollgate verify` checks every settled epoch, and names the newest root (README). | A validator that is cut off | N155 | Fixed |
| 92 | A validator that goes back to the old program withdraws its signal, and a switch that then lacks a quorum is called off (operations). | An upgrade under faults | | Held |
| 93 | A validator's backfill ends, after which its disk can stand in for another's (operations). | Restarts of the network with pruned and damaged epochs | N145, N164 | Fixed |
| 94 | A relay revokes an expired channel before it ends the session, so that streams go on with another (wire). | `P5` in `dark-disks` | N154 | Held |
| 95 | A channel's change goes to its key's account once (ledger). | Signed requests, under faults | | Held |
| 96 | A relay that leaves a disclosed channel open is barred only until it closes it (measurement). | The ledger's tests | | Not checked |
| 97 | With witnesses, no restore of validators changes or loses anything certified (witnesses). | Three and four old or empty disks; old witnesses too; copies from before an appointment or the upgrade | N81 | Held |
| 98 | With no witnesses, one relay that calls within 60 s keeps a restored quorum from voting. After a fork, relays and probers say that the ledger went back (witnesses). | Old and empty disks; a fork | N81, N148 | Held |
| 99 | A power cut heals by itself, though one of four validators and one of four witnesses stay dead (witnesses). | Killing every node, and one witness 8 s sooner | | Held |
| 100 | Witnesses come back from old, empty or cut disks, and a quorum can replace dead ones (witnesses, operations). | Each of those, under traffic | | Held |
| 101 | The upgrade from e217baac loses nothing, though a validator was behind or the command is killed (operations). | The page's steps; `scripts/upgrade-devnet` | | Held |
| 102 | One process owns a key's files, and commands work beside it and after its kill, however long the path (client). | Commands at once; killed and suspended owners | N165, N207 | Held |
| 103 | `send --id` pays once, by any name of the key, and a list that was cut short is finished by the same command (client). Exception: an older copy of `wallet.history`. | Kills and races; a removed link; a zeroed history | | Fixed |
| 104 | After a lost or old disk, a relay's statement and its month's signed bytes come back from the ledger (relay). | Wipes under traffic | N67 | Fixed |
| 105 | `dealt_bps` is never over the score, and a census that an outage or absent probers spoil is void, says why, and cuts nobody (census). | Eight kinds of outage in the window; wrong clocks | | Held |
| 106 | A clean stop delivers every upload that the client has taken (client). | A stop at once after a write, and 0.3 s later | N202, N228 | Held by hand. In seed 7401 the check killed a client that was still delivering. |
| 107 | A pay list, a seed phrase or a host rule is read as it was meant, or refused with the reason (user guide, volunteer guide). | Files as editors and spreadsheets save them; mistyped rules | | Held |
| 108 | `tollgate verify` passes over only an epoch that no validator has (README). | Stopping the only validator that has one | N224 | Fixed |
| 109 | A validator proves that a relay has no row (relay). | The protocol's tests | | Not checked |
| 110 | While a census is in force, identities on one link are dealt only by their shares of it (census). | [Attacks on its code and models](../census-attacks.md) | N43, N270 | **Broken** |
| 111 | One lying witness of four can neither fork nor halt the log, even in a restore. With two away nothing is certified, and relaying goes on (validators). | The outside check's load and judge, with a forging witness | | Held |
| 112 | Eras form one chain, which nodes follow by themselves, through partitions and a restart (validators). | The same, with a partition at each step; `restart_pass.py` | | Held |
| 113 | The upgrade from e217baac loses nothing in a partition, and old epochs keep every value (operations). | The same; `old_data.py` | | Held |
| 114 | A stream outlives a lane that dies or reorders, and each byte is paid for once (traffic). | The same, with UDP cut and packets overtaken | N290 | **Broken**: seed 7401 |
| 115 | Both halves of a swap move, or neither does (swaps). Exception: a side that stays away for hours. | 143 swaps on `anvil` under faults. Deadlines and reorganisations have only their authors' tests. | | Held |
| 116 | A retired committee certifies and mints nothing that a following node accepts (validators). | The validator's tests | K13 | Fixed |
| 117 | A payout covers its epoch's receipts, and comes within 2.5 s, or 5 s if a third of the validators have just gone (promises). | By hand, with 7 validators | | Held at that size |
| 118 | A user whose relays are all blocked comes back by a mirror or a proxy, and uses neither before (traffic). | By hand | | Held |
| 119 | With the TUN on, nothing leaves the machine directly, and its routes come back (device). | By hand. The page's switch has only its author's test. | | Held |
| 120 | Gifts in bulk are paid for once, and each goes to one taker or back. A sponsored stake cannot be spent (promises). | By hand | | Held |
| 121 | A surplus of notes returns to the account, and all credit can be sent (promises). | `STOCK`, `MONEY`; by hand | N229 | Held |
| 122 | After a declared loss, an undone payment is made at most once, and relays are paid up to the restored deposits (recovery). | By hand | N231, N232 | Held |
| 123 | A user's successive purses are not linked to each other (promises). | The wallet's tests | | Not checked |
| 124 | A UDP lane opens as a browser's HTTP/3 does, and strangers get only the cover site's answers (promises). | The relay's tests | | Not checked |
| 125 | An idle channel on disk is never taken for unknown, and an epoch's tables can be fetched at any size (promises). | The validator's tests | | Not checked |
| 126 | A ping does not show that a relay is in a census (measurement). | Real relays on shaped links | | Held for the median |
