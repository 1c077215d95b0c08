# The first fixes of this round, under load

## The questions

Our machine has 8 cores, and was at a load average of 100 to 200 while these fixes were made. Two of the outside scripts could not even set up their load there, and a third gave an answer that its control gave too. So one machine of 32 cores is to answer:

1. Do witnesses catch up at 8,000 receipts a second, after an absence or a pause (`limits` 1 and 3)?
2. Does a relay of 1,400 Mbps score that, and one of 120 Mbps after a reboot?
3. With hundreds of nodes running side by side, do the earlier bugs stay fixed?
4. Does the record of a whole network under faults still lose signed receipts?

## The answers

The machine ran about 25 networks side by side, with the release programs of 57fc7ea6. Each figure is from one run, unless it says otherwise.

1. **Yes.** A returning witness has the ledger answer after 14 s. A minute after a pause, a claim waits 0.1 s, and a witness downloads the log once. After a burst, with two witnesses at 10 Mbit/s, the ledger answers in 65 s. A wiped validator is back after 27 s and 27 MB.
2. **Yes.** It scores 1,400 Mbps, and no pull of 9 after a reboot is under half of the link.
3. **Yes.** Of the 228 outside scripts that ran, 211 hold. The others are below. None that held at 30d6a837 shows.
4. **No.** `peak.py` (seed 12201, 26 faults) and `world.py` (seed 12202, 24 faults) ran for 6 minutes each. No channel of 234 ended with less saved than was signed, and the judge passes both with `--strict`. At 30d6a837 the first had 3 of 133 short.

| Script that does not hold | Why |
| --- | --- |
| `seeking_moves_other_sites`, `rest_moves_sites`, `own_outages_pass_for_a_firewall`, three of `lists/` on places, two of `outside/` on addresses, `blackout_alert_resolves`, `evicting_an_exit_does_nothing`, `small_gift_fees` | Nobody has worked on them yet |
| `volunteers_never_come_back` | [Partly fixed](bugs/bug-record2-4-volunteers-never-come-back.md) |
| `slow_upload_blames_relays` | [Its fix was undone](bugs/bug-scores4-10-two-relays-skip-their-pulls.md). The mean score is 12.4 of 30 Mbps. |
| `motion_stays_waiting`, `no_witnesses_fork` | The first needs a new rule of the ledger, and the second is expected |
| `lead_kills_its_partners` | Its set-up fails, since the partner now hangs up first. A copy that allows for that held on an earlier build. |
| `no_key_can_be_made_on_exfat_fuse` | The machine could not mount exFAT |

## An epoch that is mostly a halt

`restart_forgets_partners` stops the validators for 50 s of a 60 s epoch, beside relays of 24 Mbps and probers of 10. It wants that epoch's scores over 12 Mbps. It held in 3 runs of 4.

We first took the miss for a flaw in the fix. But its control, which only pauses the validators, missed in 2 runs of 4 with the fixes, and in 1 of 4 at 30d6a837. Most reports were `prober_limited`, at about one prober's link. We think that all probes are crowded into what is left of the epoch, so that partners are busy. The next epoch's scores were whole. This is open.

## The scripts that came with the fixes' own tests

Three of 14 did not hold.

- [A restore on one validator](bugs/bug-restores-2-3-slow-links.md#what-is-left), at 2 Mbit/s.
- A stop beside reset uploads to a hung site takes over the 15 s that its script allows. [It waits about 80 s](bugs/bug-endings-1-reset-uploads-fill-the-exit.md).
- Two relays that give each connection 5 MB fast, and then 3 Mbps, ended at 11 and 13 Mbps. No pull was dropped, which was [the bug](bugs/bug-scores4-10-two-relays-skip-their-pulls.md). Their scores swing between 2.9 and about 12 from epoch to epoch, and did so at 30d6a837 too. Probably a low score makes the next pull small enough to fit in the 5 MB.

## What the whole suite found

Its first run after the merge failed 9 of 3,428 tests.

| Test | Cause | What we did |
| --- | --- | --- |
| `validators_that_send_50_messages_a_second_settle_…` | [Comparing branches](bugs/bug-tools-8-dropped-branch.md) doubled the messages of an idle validator | The branch goes inside the report |
| `a_purchase_that_is_not_answered_…`, `a_lead_that_is_too_slow_even_with_partners_…` | Both were new, and had passed by their seed: they fail in 3 and 4 seeds of 8 | They are expected failures over many seeds, and their bugs are open again |
| `a_resting_client_dials_nobody` | An expected failure that missed its bug in 5 seeds of 12 | It tries 8 seeds |
| `a_restart_does_not_make_a_blocked_user_…` | Her passes had stopped showing new relays, so another rule ended her purchases | 120 relays, where it had 40 |
| `old_disks_that_all_lack_a_file_…` | The head that it showed was from before the claim | It waits for a later one, and asserts that |
| `a_backup_keeps_the_notes_…`, `a_backup_whose_handover_is_damaged_…` | One removed a superseded file, and the other looked for an epoch before any had settled | Their set-ups were mended |
| `a_validator_that_was_away_fetches_the_log_once_…` | At 200 ms it took 3.1 times what it lacked | Nothing. With the first row's change it takes 1.4 times. So the target of 1.5 is met only with some timings. |

A second reading of those changes found that the first had disarmed three tests, whose liars knew a report by its first byte. They now decode it. It also refused a floor of 0.49 that had been fitted to a failing run of `identities_on_one_link_…`, so the old floor of 0.6 is back. After the merge its three runs give 0.69 to 0.73. The bounds of the two probers' tests rest on today's counts, and not on 30d6a837's.

That run took 33 minutes on 8 cores, with 16 tests at once and other work beside it, and no test on the real clock was starved. So CI runs 12 at once there.

## A second reading of the changed tests

It covered the removed lines of 13 files since 30d6a837. Nine are as strict or stricter, though two halt tests in `faults.rs` no longer halt just after bonding. **Four points are weaker, and are not mended yet:**

| File | What is no longer checked |
| --- | --- |
| `scenarios.rs` | Seven validators with two down and one clock 10 s behind. That case passed before, and is now an expected failure, so it may be a regression. |
| `rig.rs` | That each claim of an epoch's end is credited once. That test went with `solo`, and `ending` has none. |
| `census.rs` | A floor of 0.78 for an honest relay on a lossy path. It is now 0.56 in each of 16 runs, and 0.727 for their mean. |
| `restores.rs`, `witnesses.rs` | Witnesses from before protocol 3, which fetch no parts. |
