# A verdict for every known bug

This table has the bugs that were known at c20f3a7e, or have been found since. Those of 30d6a837 that nobody has worked on yet are not all here. An open row that names no test has no expected failure yet.

A bug is named by the test that found it, and a number. `J` rows are faults that this journal admitted, and `manual` rows are those in the manual,
the source and the tests' history. Both kinds were read and not run, so some of the open ones may no longer happen. Where an open row links to an
entry that says "Fixed", the row is what that fix left. A fixed bug's entry names its tests.

| Bug | What happens | Verdict |
| --- | --- | --- |
| core 1 | Validators leak files while witnesses are down | Fixed: [entry](bug-core-1-witness-outage.md) |
| core 2 | Backups older than the witnesses' appointment fork the log | Fixed: [entry](bug-core-2-backup-before-witnesses.md) |
| core 3 | An absent nominee blocks every new era | Fixed: [entry](bug-core-3-absent-nominee.md) |
| core 4 | Claim windows run out while validators reappoint | Fixed: [entry](bug-core-4-reappointing-runs-on.md) |
| core 5 | A cut-off validator serves a wrong `/v1/blocked` | Fixed: [entry](bug-core-5-stale-blocked.md) |
| core 6 | A lost cache folder stops a validator from starting | Fixed: [entry](bug-core-6-lost-cache-folder.md) |
| core 7 | A slowly read answer is cut after 120 s | Fixed: [entry](bug-core-7-slow-table.md) |
| core 8 | A leaver that stops promptly can halt the ledger | Fixed: [entry](bug-core-8-early-leaver.md) |
| operator 1 | Claim windows run out in a halt | Same as core 4 |
| operator 2 | A rolled-back disk is exported with no declared loss | Fixed: [entry](bug-operator-2-export-ignores-known-height.md) |
| operator 3 | Old backups fork beside live witnesses | Same as core 2 |
| operator 4 | Backups from before a restart's first start fork | Fixed: [entry](bug-operator-4-restored-first-start.md) |
| operator 5 | A flipped bit silently shortens an export | Fixed: [entry](bug-operator-5-short-export.md) |
| operator 6 | A relay with a restart's network file admits no invited user | Fixed: [entry](bug-operator-6-restart-file-lacks-approvals.md) |
| operator 7 | A restart that replaces a witness certifies nothing | Fixed: [entry](bug-operator-7-restart-with-other-witnesses.md) |
| operator 8 | A validator waits for witnesses that are no longer appointed | Fixed: [entry](bug-operator-8-stale-witness-list.md) |
| operator 9 | Appointing dismissed witnesses again halts the ledger | Fixed: [entry](bug-operator-9-dismissed-witnesses.md) |
| operator 10 | An absent nominee holds up a change of witnesses | Same as core 3 |
| operator 11 | Probers idle for epochs after a restart | Fixed: [entry](bug-operator-11-probers-idle-after-restart.md) |
| operator 12 | A relay shows payouts that a declared loss undid | Fixed: [entry](bug-operator-12-undone-payouts.md) |
| operator 13 | A restart withholds every relay's score | Fixed: [entry](bug-operator-13-restart-withholds-scores.md) |
| record 1 | An exit gives one user's datagrams to another | Fixed: [entry](bug-record-1-udp-to-another-user.md) |
| record 2 | One silent lane stops all uploads for nearly a minute | Fixed: [entry](bug-record-2-dead-main-lane.md) |
| record 3 | A client signs for bytes that no application moved | Fixed: [entry](bug-record-3-pays-for-complaints.md) |
| record 4 | A client prepays over a fifth of its wallet | Same as wallet 18 |
| record 5 | Downloads from other sites move a site to another exit | Fixed: [entry](bug-record-5-site-loses-its-exit.md) |
| record 6 | The ledger never resumes after a quorum is restored | Partly fixed: [entry](bug-record-6-lost-batches.md). If only the votes are left, it halts, says so, and loses nothing by [the way out](../recovery.md): `a_final_block_of_which_only_the_votes_are_left_halts_the_log_and_a_restart_loses_nothing` |
| pay 1 | A prober takes back a former first hop's pay | Fixed: [entry](bug-pay-1-first-hop-clawback.md) |
| pay 2 | A sponsored relay leaves with a prober's money | Fixed: [entry](bug-pay-2-sponsored-relay-keeps-probes.md) |
| pay 3 | A full relay refuses its probers, and earns nothing | Fixed: [entry](bug-pay-3-full-relay.md) |
| pay 4 | One dead host makes a prober absent from censuses | Fixed: [entry](bug-pay-4-5-6-a-probers-own-faults.md) |
| pay 5 | A prober blames the relay for its own dead origin | Fixed: [entry](bug-pay-4-5-6-a-probers-own-faults.md) |
| pay 6 | Retries of a dead host waste real probes | Fixed: [entry](bug-pay-4-5-6-a-probers-own-faults.md) |
| pay 7 | A fast, busy relay is pulled in every epoch | Fixed: [entry](bug-pay-7-endless-pulls.md) |
| pay 8 | Small datagrams take an exit over its speed limit | Fixed: [entry](bug-pay-8-small-datagrams.md) |
| pay 9 | `exit.deny_hosts` can take a relay's score | Fixed: [entry](bug-pay-9-deny-hosts.md) |
| pay 10 | Lifting a quota does not raise the score | Fixed: [entry](bug-pay-10-raised-claim.md) |
| pay 11 | Probes use over a tenth of a small quota | Fixed: [entry](bug-pay-11-small-quota.md) |
| pay 12 | A census outlives its 48 epochs | Fixed: [entry](bug-pay-12-census-outlives.md) |
| pay 13 | Listening on port 0 ignores `public_address` | Fixed: [entry](bug-pay-13-listen-port-zero.md) |
| pay 14 | `relay status` counts pay that was taken back | Fixed: [entry](bug-pay-14-earned-overstated.md) |
| wallet 1 | Parallel commands give two people one gift link | Fixed: [entry](bug-wallet-1-parallel-commands-share-links.md) |
| wallet 2 | `send-list --again`, resumed late, pays twice | Fixed: [entry](bug-wallet-2-resumed-list-pays-twice.md) |
| wallet 3 | A corrected list pays its finished lines again | Fixed: [entry](bug-wallet-2-resumed-list-pays-twice.md) |
| wallet 4 | `pass-on --stop` does not stop | Fixed: [entry](bug-wallet-4-pass-on-stop-ignored.md) |
| wallet 5 | `/v1/invite` answers 503 for ever for a paid gift | Fixed: [entry](bug-known-3-restored-wallet-pays-twice.md) |
| wallet 6 | A killed reclaim shows a returned gift as taken | Fixed: [entry](bug-wallet-6-killed-reclaim-says-taken.md) |
| wallet 7 | A gift that finds no relay costs 25 MiB | Fixed: [entry](bug-wallet-7-no-relay-costs-credit.md) |
| wallet 8 | An interrupted gift is paid for twice | Fixed: [entry](bug-wallet-8-interrupted-gift-pays-twice.md) |
| wallet 9 | The balance counts notes twice after a new era | Fixed: [entry](bug-wallet-9-notes-counted-twice.md) |
| wallet 10 | A transfer of `pass-on` is in no log | Fixed: [entry](bug-wallet-10-pass-on-unlogged.md) |
| wallet 11 | A reclaim takes another key's gifts | Fixed: [entry](bug-wallet-11-gifts-file-names-no-giver.md) |
| wallet 12 | A refused invitation is listed as taken | Fixed: [entry](bug-wallet-11-gifts-file-names-no-giver.md) |
| wallet 13 | A second machine pays a named payment again | Fixed: [entry](bug-wallet-13-name-paid-again.md) |
| wallet 14 | A flipped bit in the history makes `send --id` pay twice | Fixed: [entry](bug-known-3-restored-wallet-pays-twice.md) |
| wallet 15 | The gift after a full disk is never listed | Fixed: [entry](bug-wallet-11-gifts-file-names-no-giver.md) |
| wallet 16 | `send-list` silently skips a row of `#N/A` | Fixed: [entry](bug-wallet-16-spreadsheet-error-skipped.md) |
| wallet 17 | Prepaid credit comes back late, and some never | Fixed: [entry](bug-wallet-17-prepaid-stays-out.md) |
| wallet 18 | The stated bounds on fees and prepayment fail | Fixed: [entry](bug-wallet-18-stated-bounds.md) |
| wallet leads 2, 4 | A restore is slow to show a balance; the page understates what can be given | Fixed: [entry](bug-wallet-leads.md) |
| wallet 19 | Two devices with one phrase stall each other | Fixed: [entry](bug-wallet-19-two-devices-stall.md) |
| swaps 1 | A second payment stays in the vault | Fixed: [entry](bug-swaps-1-second-payment-stays.md) |
| swaps 2 | An unpaid order makes later purchases dearer | Fixed: [entry](bug-swaps-2-unpaid-order-dearer.md) |
| swaps 3 | A new price silently voids open orders | Fixed: [entry](bug-swaps-3-price-change-voids-orders.md) |
| swaps 4 | A purchase is called off an hour early | Fixed: [entry](bug-swaps-4-called-off-too-early.md) |
| swaps 5 | A corrected `--to` still pays the old address | Fixed: [entry](bug-swaps-5-sale-to-old-address.md) |
| swaps 6 | A repeated `wallet sell` sells twice | Fixed: [entry](bug-swaps-6-sells-twice.md) |
| swaps 7 | No order completes behind a rate-limited node | Fixed: [entry](bug-swaps-7-limited-node.md) |
| swaps 8 | Failed sends raise the gas price beyond the balance | Fixed: [entry](bug-swaps-8-gas-ratchet.md) |
| swaps 9 | Many preimages are revealed with gas for one claim | Fixed: [entry](bug-swaps-9-gas-for-one-claim.md) |
| swaps 10 | `wallet buy` says "Done" with no credit | Fixed: [entry](bug-swaps-10-done-without-credit.md) |
| swaps 11 | `swaps --secret` does nothing for a reused hash | Fixed: [entry](bug-swaps-11-secret-opens-only-first.md) |
| swaps 12 | Credit is unlocked for a claim that is not final | Fixed: [entry](bug-swaps-12-unlock-before-final.md) |
| swaps 13 | `pass-on` sends away credit that was sold | Fixed: [entry](bug-swaps-13-pass-on-sends-sold-credit.md) |
| swaps 14 | Orders are forgotten after 100 refunds in a day | Fixed: [entry](bug-swaps-14-refunds-beyond-100.md) |
| swaps 15 | An exchange that loses its disk forgets a funded sale | Fixed: [entry](bug-swaps-15-lost-disk-funded-sale.md) |
| swaps 16 | A claimed purchase is shown as called off | Fixed: [entry](bug-swaps-16-called-off-though-claimed.md) |
| swaps 17 | An exchange with no gas reports good health | Fixed: [entry](bug-swaps-17-watcher-without-gas.md) |
| swaps 18 | A node's short log range stops every claim | Fixed: [entry](bug-swaps-18-short-log-range.md) |
| swaps 19 | A preimage is revealed just before the deadline | Fixed: [entry](bug-swaps-19-late-first-reveal.md) |
| swaps 20 | A suspended command stops the relay's swaps | Fixed: [entry](bug-swaps-20-suspended-command.md) |
| swaps 21 | Credit is locked for a payment that is not final | Fixed: [entry](bug-swaps-12-unlock-before-final.md) |
| swaps 22 | A stopped exchange leaves its prices listed | Fixed: [entry](bug-swaps-22-stop-keeps-prices.md) |
| swaps 23 | An old, completed purchase is shown as called off | Fixed: [entry](bug-swaps-16-called-off-though-claimed.md) |
| swaps 24 | A buyer is asked to pay for credit that is gone | Fixed: [entry](bug-swaps-3-price-change-voids-orders.md) |
| swaps 25 | A sale on a chain with no contract locks credit | Fixed: [entry](bug-swaps-25-sale-without-contract.md) |
| trades 1 | An exchange with a full disk takes payments, and neither delivers nor refunds | Fixed: [entry](bug-trades-1-exchange-with-a-full-disk.md) |
| trades 2 | A corrected address still pays the wrong one, on a relay's page and with `sell --every` | Fixed: [entry](bug-trades-2-corrected-address.md) |
| trades 3 | A relay's page pays twice for one invitation | Fixed: [entry](bug-trades-3-relays-page-gives-twice.md) |
| trades 4 | The new `wallet swaps` stops the swaps of a running c20f3a7e relay | Gone with version 2: [entry](bug-trades-4-new-command-old-relay.md) |
| trades 5 | A seller's own absence is held against the best exchange | Fixed: [entry](bug-trades-5-absent-seller-blames-exchange.md) |
| trades 6 | A seller's stuck node gives no warning | Fixed: [entry](bug-trades-6-stuck-node.md) |
| trades 7 | The page's refund transaction closes itself | Fixed: [entry](bug-trades-7-refund-details-close.md) |
| trades 8 | `wallet sell` cannot use credit that a running client has in notes | Fixed: [entry](bug-trades-8-sale-of-credit-in-notes.md) |
| trades leads 1, 4 | A standing order locks lot after lot, and a buyer's page hides what holds her up | Fixed: [entry](bug-trades-leads.md) |
| absences 1 | A relay's page gives two people one gift | Fixed: [entry](bug-absences-1-to-3.md) |
| absences 2 | A correction calls off only one of two equal sales | Fixed: [entry](bug-absences-1-to-3.md) |
| absences 3 | An exchange that was never sent the order is blamed | Fixed: [entry](bug-absences-1-to-3.md) |
| absences lead 1 | One failed fetch costs a returning prober its routine pull | Fixed: [entry](bug-last-leads-on-pay.md) |
| absences lead 2 | A validator takes an absent prober's disclosure for a replay | Fixed: [entry](bug-last-leads-on-pay.md) |
| absences lead 3 | An old form restores a standing order's wrong address | Fixed: [entry](bug-last-leads-on-pay.md) |
| copies 1 | An old form that failed calls off a corrected sale | Fixed: [entry](bug-copies-1-and-4-old-forms.md) |
| copies 4 | An old form brings back a replaced node, or ends a pause | Fixed: [entry](bug-copies-1-and-4-old-forms.md) |
| turns lead 1 | A lingering socket to another relay prolongs a first hop's stop | Not a bug: only a site's socket lingers ([entry](bug-last-leads-on-pay.md)) |
| traffic 1 | Under the TUN, an upload silently loses its end | Fixed: [entry](bug-traffic-1-tun-upload-loses-its-end.md) |
| traffic 2 | The TUN's switch loops the tunnel through itself | Fixed: [entry](bug-traffic-2-tun-switch-loops.md) |
| traffic 3 | Under the TUN, a closed UDP socket is paid for | Fixed: [entry](bug-traffic-3-tun-pays-for-a-closed-socket.md) |
| traffic 4 | Under the TUN, sites' names reach the local resolver | Fixed: [entry](bug-traffic-4-tun-leaks-names.md) |
| traffic 5 | Under the TUN, a paused download hangs | Fixed: [entry](bug-traffic-5-tun-download-hangs.md) |
| traffic 6 | With one hop, a change of network resets connections | Fixed: [entry](bug-traffic-6-change-of-network.md) |
| traffic 7 | Small datagrams make an exit end an honest session | Fixed: [entry](bug-traffic-7-small-datagrams.md) |
| traffic 8 | A long poll moves a site, and blames its exit | Fixed: [entry](bug-traffic-8-slow-answer-moves-sites.md) |
| traffic 9 | An exit is paid for datagrams that it drops | Fixed: [entry](bug-traffic-9-dropped-datagrams-are-paid.md) |
| traffic 10 | Turning the TUN off cuts an acknowledged upload | Fixed: [entry](bug-traffic-10-tun-switch-cuts-an-upload.md) |
| traffic 11 | A dial from a listening port goes round the TUN | Fixed: [entry](bug-traffic-11-tun-leaks-from-listening-ports.md) |
| traffic 12 | An exit sends over its speed limit | Same as pay 8 |
| traffic 13 | A bypassed site's early answer is lost | Fixed: [entry](bug-traffic-13-bypass-loses-an-answer.md) |
| traffic 14 | UDP to a name goes only to its first address | Fixed: [entry](bug-traffic-14-udp-first-address.md) |
| traffic 15 | After a fast upload, the session stalls unsigned | Fixed: [entry](bug-traffic-15-stall-after-a-fast-upload.md) |
| traffic 16 | The HTTP proxy cuts a site's refusal of an upload | Fixed: [entry](bug-traffic-16-http-refusal-is-cut.md) |
| known 1 | Witnesses cannot give back a large block | Fixed: [entry](bug-known-1-large-blocks-not-copied.md) |
| known 2 | Without witnesses, restored validators fork | Fixed: witnesses are required ([entry](../witnesses-by-default.md)). A test network that opts out promises nothing. |
| known 3 | A restored wallet pays twice | Fixed: [entry](bug-known-3-restored-wallet-pays-twice.md). It refuses until its owner confirms. |
| known 4 | A restart from one survivor silently loses a transfer | Fixed: [entry](bug-known-4-lone-survivor.md) |
| known 5 | One lost file of notes prevents a restart | Fixed: [entry](bug-known-5-lost-notes-file.md) |
| known 6 | Root writes through a planted link | Fixed: [entry](bug-known-6-root-writes-through-a-link.md) |
| known 7 | Five unpaid links crash a relay | Fixed: [entry](bug-known-7-far-offsets-crash-a-relay.md) |
| known 8 | An outage of 4 s resets a young connection | Fixed: [entry](bug-known-8-short-outage-resets.md) |
| known 9 | After a crash under the TUN, traffic goes directly | Fixed: [entry](bug-known-9-tun-crash-goes-direct.md) |
| field 1 | A dial from a listening port leaks | Same as traffic 11 |
| field 2 | A kept fake IP leads to another site | Fixed: [entry](bug-field-kept-fake-ip.md) |
| field 3 | The TUN cuts off a local detour | Open: the client warns, and the tool's server must be put in `bypass` by hand ([entry](bug-field-3-tun-holds-a-detour.md)). Expected to fail: `a_detour_on_the_same_machine_reaches_its_server_under_the_tun` |
| field 4 | The router's own domain goes to the exit | Fixed: [entry](bug-field-tun-guesses-what-is-local.md) |
| field 5 | DNS over TCP skips the rules | Fixed: [entry](bug-field-tun-guesses-what-is-local.md) |
| field 6 | A query that no exit takes hangs | Fixed: [entry](bug-field-tun-guesses-what-is-local.md) |
| field 7 | The proxy refuses the TUN's fake IPs | Fixed: [entry](bug-field-kept-fake-ip.md) |
| field 8 | The home's IPv6 neighbours go to the exit | Fixed: [entry](bug-field-tun-guesses-what-is-local.md) |
| field 9 | A hand-written `client.toml` turns the proxies off | Fixed: [entry](bug-field-settings-dropped.md) |
| field 10 | Settings below a table are silently dropped | Fixed: [entry](bug-field-settings-dropped.md) |
| field 11 | A pay list skips a spreadsheet's errors | Same as wallet 16 |
| field 12 | Reverse lookups, and dead or link-local resolvers, under the TUN | Fixed: [entry](bug-field-tun-guesses-what-is-local.md) |
| field 13 | The HTTP proxy refuses a query with a quotation mark | Fixed: [entry](bug-field-13-quotation-mark.md) |
| field 14 | UDP to a name with two families | Same as traffic 14 |
| field 15 | An invitation inside a copied chat is called damaged | Fixed: [entry](bug-field-link-within-a-message.md) |
| field 16 | Label lists and empty paths are misread | Fixed: [entry](bug-field-16-empty-paths.md) |
| eras 1 | Settled epochs change their certificate after a restore | Fixed: [entry](bug-eras-1-epoch-certified-twice.md) |
| pages 1 | A reload of "Invite a friend" pays twice | Fixed: [entry](bug-wallet-8-interrupted-gift-pays-twice.md) |
| pages 2 | A paid invitation is lost | Fixed: [entry](bug-wallet-11-gifts-file-names-no-giver.md) |
| pages 3 | A stale invitation is shown as current | Fixed: [entry](bug-wallet-8-interrupted-gift-pays-twice.md) |
| pages 4 | "Add credit" says "Done" when nothing was added | Fixed: [entry](bug-pages-4-the-page-misreports.md) |
| pages 5 | Joining during a halt shows nothing for minutes | Fixed: [entry](bug-pages-4-the-page-misreports.md) |
| pages 6 | "Invite many" refuses ordinary names | Fixed: [entry](bug-pages-4-the-page-misreports.md) |
| pages 7 | One mistyped word erases a phrase; a saved detour gives no sign | Fixed: [entry](bug-pages-4-the-page-misreports.md) |
| pages 8 | A paused relay reports a halt that is over | Fixed: [entry](bug-pages-8-10-a-relays-page-in-a-halt.md) |
| pages 9 | A frozen node's open page stays green | Fixed: [entry](bug-pages-9-frozen-node-stays-green.md) |
| pages 10 | After a save in a halt, a relay shows no stake | Fixed: [entry](bug-pages-8-10-a-relays-page-in-a-halt.md) |
| pages 11 | Saving unchanged limits restarts the relay | Fixed: [entry](bug-pages-11-unchanged-limits-restart.md) |
| pages 12 | In a halt, an invitation blocks the page, and its error is false | Fixed: [entry](bug-pages-4-the-page-misreports.md) |
| pages 13 | The pass-on form shows wrong figures | Fixed: [entry](bug-pages-13-14-a-relays-forms.md) |
| pages 14 | The limits' form loses or accepts bad input; unclear totals and errors | Fixed: [entry](bug-pages-13-14-a-relays-forms.md) |
| walk 1 | A restart drops seeds and mirrors from the network file | Fixed: [entry](bug-review-10-alerts.md) |
| walk 2 | A single invitation cannot be listed or refreshed | Fixed: [entry](bug-wallet-11-gifts-file-names-no-giver.md) |
| walk 3 | A refused gift counts as made | Fixed: [entry](bug-wallet-11-gifts-file-names-no-giver.md) |
| walk 4 | A starting validator says that it has no witnesses | Fixed: [entry](bug-review-10-alerts.md) |
| review 1 | A stranger crashes a relay | Same as known 7 |
| review 2 | Root follows a planted link | Same as known 6 |
| review 3 | A revealed claim is not resent while finality stalls | Fixed: [entry](bug-swaps-7-limited-node.md) |
| review 4 | The search list leaks names | Same as traffic 4 |
| review 5 | The library cannot lock its folder on Android | Partly fixed: locks use `flock`, which `no_lock_is_taken_by_the_call_that_android_lacks` holds, but that has not run on Android ([entry](bug-known-6-root-writes-through-a-link.md)) |
| review 6 | One refused `eth_getLogs` stops claims | Same as swaps 18 |
| review 7 | Dust switches off refunds for a day | Fixed: [entry](bug-swaps-14-refunds-beyond-100.md) |
| review 8 | systemd-networkd deletes the TUN's rules | Fixed: [entry](bug-review-8-tun-rules-deleted.md) |
| review 9 | The local resolver is read only once | Fixed: [entry](bug-field-tun-guesses-what-is-local.md) |
| review 10 | Alerts miss halted witnesses and stuck exchanges | Fixed: [entry](bug-review-10-alerts.md), [entry](bug-review-10-no-alert-for-an-exchange.md) |
| review 11 | `init` writes a path that the units cannot read | Fixed: [entry](bug-review-10-alerts.md) |
| review 12 | The UDP replay window reopens | Fixed: [entry](bug-review-12-replay-window.md) |
| review 13 | Read errors pass for absence in two rollback guards | Fixed: [entry](bug-review-13-old-receipts.md), [entry](bug-review-13-remembered.md) |
| review 14 | A node's address with a password cannot work | Fixed: [entry](bug-review-14-node-password.md) |
| clients 1 | A detour that is set during a join is erased | Fixed: [entry](bug-clients-1-detour-lost-during-a-join.md) |
| clients 2 | Clients call a mirror in a mere halt | No fix possible for what is left: with every validator down, an honest relay says just what a censor's can ([entry](bug-clients-2-mirror-called-in-a-halt.md)). Expected to fail: `a_newcomer_calls_no_mirror_while_every_validator_is_down` |
| clients 3 | `--json` prints no `page` line until the client connects | Fixed: [entry](bug-clients-3-no-page-line.md) |
| clients 4 | `--json` before a command is misread | Fixed: [entry](bug-clients-4-json-before-a-command.md) |
| clients 5 | A rendezvous's reboot breaks invitations | Fixed: [entry](bug-clients-5-rendezvous-reboot.md) |
| draws 1 | One prober stops a contested score for two epochs | Open ([entry](bug-draws-1-contested-score-withheld-twice.md)). Expected to fail: `under_other_draws_too_one_prober_stops_a_contested_score_for_one_epoch_only` |
| draws 2 | Behind a crawling first hop, a timeout cuts a live connection | Fixed: [entry](bug-draws-2-cut-behind-a-crawl.md) |
| device 1 | A vanished container's downloads leave in the clear, and are paid for | Fixed: [entry](bug-device-1-gone-guest-leaks.md) |
| device 2 | A UDP flow whose address has gone is paid for | Fixed: [entry](bug-device-2-stream-outlives-its-socket.md) |
| device 3 | Turning the TUN on cuts accepted connections on high ports | Partly fixed: [entry](bug-device-3-tun-cuts-a-busy-login.md). Expected to fail: `a_login_whose_send_has_failed_survives_the_tun_on_a_shared_port` |
| device 4 | One user's short UDP flows shut others out of a destination | Fixed: [entry](bug-device-4-quarantine-shuts-users-out.md) |
| device 5 | The switch cuts an upload to a bypassed domain | Fixed: [entry](bug-device-5-switch-cuts-a-trickle.md) |
| device 6 | The TUN's routes and address are not put back | Fixed: [entry](bug-device-6-upkeep-misses.md) |
| device 7 | A few names still reach the router by the search list | Fixed by a refusal, for guests too: [entry](bug-device-7-unlisted-domains.md). Left: a program's own `ndots`, and a guest behind the machine's DNS server |
| device 8 | Through SOCKS5, datagrams to a closed socket are paid for | Fixed: [entry](bug-device-2-stream-outlives-its-socket.md) |
| upgrade 1 | `verify` accuses validators after an epoch with no committee | Fixed: [entry](bug-upgrade-1-verify-lacks-a-draw.md) |
| upgrade 2 | A node exits if it may not enter a folder above its own | Fixed: [entry](bug-upgrade-2-closed-parent.md) |
| upgrade 3 | A rebuilt witness does not cosign | Fixed: [entry](bug-upgrade-3-rebuilt-witness.md) |
| money 1 | A new list skips lines that an earlier, interrupted one paid | Fixed: [entry](bug-money-1-named-payments.md) |
| money 2 | A sale that was called off still pays the wrong address | Fixed: `on_anvil_a_sale_is_never_both_called_off_and_copied_to_a_relays_own_folder` |
| money 3 | `pass-on --stop` is ignored if the relay has its own user | Fixed: [entry](bug-wallet-4-pass-on-stop-ignored.md) |
| money 4 | A gift's printed link is handed out again days later | Fixed: [entry](bug-money-1-named-payments.md) |
| money 5 | A second device pays a list's line again, unasked | Fixed: [entry](bug-money-5-second-device-pays-a-line.md) |
| money 6 | The last release's unfinished campaign is stuck on another machine | Fixed: [entry](bug-money-1-named-payments.md) |
| money 7 | The last release's single gifts are not listed without their history | Fixed: [entry](bug-money-1-named-payments.md) |
| money 8 | An interrupted `relay invite` pays twice | Fixed: [entry](bug-money-1-named-payments.md) |
| money 9 | On a second device, unpaid equal lines are called sent | Fixed: [entry](bug-money-1-named-payments.md) |
| money 10 | Spanish spreadsheet errors are skipped as comments | Fixed: [entry](bug-money-1-named-payments.md) |
| apps 1 | An interrupted batch is paid for twice once a link is taken | Fixed: [entry](bug-apps-1-cut-batches-and-lists.md) |
| apps 2 | A batch's listed links are handed out again | Fixed: [entry](bug-apps-1-cut-batches-and-lists.md) |
| apps 3 | `send-list --again` skips the lines of a run that was cut short | Fixed: [entry](bug-apps-1-cut-batches-and-lists.md) |
| apps 4 | `gifts reclaim single` takes a campaign whose file is lost | Fixed: [entry](bug-apps-1-cut-batches-and-lists.md) |
| apps 10 | `sell --id` sells again from a second copy of the key | Fixed: [entry](bug-apps-10-named-sale-made-twice.md) |
| purses 1 | A cut list that others finished is paid twice a day later | Fixed: [entry](bug-apps-1-cut-batches-and-lists.md) |
| purses 2 | Under version 2, any payment lifts a restored key's guard | Same as known 3 |
| purses 3 | An equal payment hides a line that another device paid | Fixed: [entry](bug-money-5-second-device-pays-a-line.md) |
| purses 4 | An unnamed batch whose file is lost is not listed | Fixed: [entry](bug-apps-1-cut-batches-and-lists.md) |
| purses 5 | A link that a refresh printed is handed out again | Fixed: [entry](bug-apps-1-cut-batches-and-lists.md) |
| purses 6 | Under version 2, a sale makes `send --id` ask a false question | Fixed: [entry](bug-known-3-restored-wallet-pays-twice.md) |
| restores 1 | Witnesses of the last release cosign blocks of which they keep no copy | Fixed: [entry](bug-restores-1-old-witnesses-lose-blocks.md) |
| scores 1 | A full, busy relay scores a seventh of its link | Fixed: [entry](bug-scores-1-probes-lose-their-priority.md) |
| scores 2 | `deny_hosts` takes a busy exit's score, and stalls its users | Fixed: [entry](bug-scores-1-probes-lose-their-priority.md) |
| pay leads | Saving limits bonds a relay that has unstaked | Fixed: [entry](bug-pay-lead-1-saving-limits-bonds-again.md) |
| pay leads 5, 11, 12 | Sinks take users' places; a stop is lost; a halt empties the directory | Fixed: [entry](bug-pay-leads-5-11-12.md) |
| pay lead 10 | The page's speed does not slow a relay that has another limit | Fixed: [entry](bug-j104-new-limits-cut-streams.md) |
| pay lead 9 | A short probe of a very slow relay cannot be proved | Fixed: [entry](bug-pay-lead-9-slow-probe-unproved.md) |
| links 2 | A relay behind NAT redials a resting rendezvous every 2 s | Fixed: [entry](bug-links-2-resting-rendezvous-redialled.md) |
| keepers 3 | A cut-off relay drops settled epochs from its statement | Fixed: [entry](bug-keepers-3-cut-off-relay-skips-rows.md) |
| keepers 5 | An upgraded relay keeps undone payouts | Fixed: [entry](bug-keepers-5-undone-rows-under-good-ones.md) |
| branches 2 | A relay keeps the payouts that an earlier restart undid | Fixed: [entry](bug-branches-2-rows-of-an-earlier-restart.md) |
| relays lead 5 | A pause cuts a download before `drain_seconds` are over | Fixed: [entry](bug-relays-lead-5-drain-cut-short.md) |
| relays lead 1 | A score stops rising before it reaches the link | Fixed: [entry](bug-relays-lead-1-score-stays-low.md) |
| owners 2 | A relay's statement is frozen or wrong after a declared loss | Fixed: [entry](bug-owners-2-statement-after-a-loss.md) |
| owners 3 | A restart of the network bonds a node that has left | Fixed: [entry](bug-owners-3-restart-bonds-a-leaver.md) |
| owners 4 | `relay status` shows no earnings for the last release's relay | Fixed: [entry](bug-owners-4-new-status-old-relay.md) |
| owners 7 | A restart of the network drops every census figure | Fixed: [entry](bug-owners-7-restart-drops-census-figures.md) |
| owners 10 | A sponsored relay calls its sponsor's stake its own | Fixed: [entry](bug-owners-10-sponsored-stake-called-own.md) |
| relays 1 | A fix for J36 took a late claimer's cap for an outage | Fixed: [entry](bug-j36-pay-beyond-the-caps.md) |
| relays 2 | A restart of the network bonds a resting relay that has left | Fixed: [entry](bug-owners-3-restart-bonds-a-leaver.md) |
| relays 3 | Saving a nearly spent quota freezes a busy relay's users | Fixed: [entry](bug-relays-3-lower-limit-freezes-users.md) |
| owners lead 4 | Probers blame healthy relays in a restart's epoch | Fixed: [entry](bug-operator-13-restart-withholds-scores.md) |
| core leads | Votes and resignations are miscounted as the committee shrinks | Fixed: [entry](bug-core-leads-shrinking-committee.md) |
| J1 | Five times the target load overloads the ledger, with no recovery | Open ([entry](bug-j1-overload-and-memory.md)). Users' work now [waits for a window](../overload-by-waiting.md). At four times, 31 validators [paid after 34 s, and recovered within 40 s](../where-the-time-goes.md). Three times now [pays after 2.9 s](../overload-and-halts.md). Passes: `overload_ends_with_its_cause_though_callers_give_up_and_ask_again_throughout`, `slow_validators_are_sent_no_more_than_prompt_ones_even_in_a_grace` |
| J2 | Witnesses keep only small blocks | Same as known 1 |
| J3 | Old disks begin a second log | Same as known 2 |
| J4 | With no witnesses, the real log is not revived once relays follow a fork | Fixed: [witnesses are required](../witnesses-by-default.md). A test network that opts out promises nothing. |
| J5 | A lost file of notes | Same as known 5 |
| J6 | Disks lost in an era's first moments halt the log | Fixed: [entry](bug-j6-first-snapshot-of-an-era.md) |
| J7 | A validator's memory was never seen to level off | Partly fixed: [entry](bug-j7-j9-memory.md). Left: J9, and `pace` grows by 7% from its second hour to its sixth. Expected to fail: `old_summaries_leave_the_memory` |
| J8 | Free withdrawals grow the permanent record | Fixed from version 4: [entry](bug-n168-notes-are-kept-for-ever.md) |
| J9 | Memos, batches and summaries stay in memory for ever | Partly fixed: [entry](bug-j7-j9-memory.md). Left: summaries, 34 MB a year. Expected to fail: `old_summaries_leave_the_memory` |
| J10 | One unexplained halt after a freeze | Open, not reproduced ([entry](bug-j10-j25-j103-not-reproduced.md)). Passes: `receipts_are_saved_and_epochs_settle_after_every_freeze_of_all_validators` |
| J11 | Two lying validators make a relay's pay an epoch late | Partly fixed: [entry](bug-j11-j12-late-claims.md). Left: three in a row. Expected to fail: `claims_reach_an_honest_validator_within_the_grace_though_the_first_three_sit_on_them` |
| J12 | Claims have no priority on a full link | Open ([entry](bug-j11-j12-late-claims.md)). Expected to fail: `claims_cross_a_crowded_link_that_has_just_shrunk` |
| J13 | Payouts miss 2.5 s under overload, liars or slow disks | Open ([entry](bug-j13-late-payouts.md)). Expected to fail: `relays_are_paid_within_five_seconds_though_every_disk_is_slow` |
| J14 | Repeated outages delay a backlog | Open ([entry](bug-n47-backlog-behind-later-outages.md)). Expected to fail: `a_backlog_is_paid_within_an_epoch_though_more_outages_follow` |
| J15 | Founders with no survivor can restart from a false state | Fixed: [entry](bug-j15-j16-restart-without-survivors.md) |
| J16 | A restart from few or lying survivors may be short or false | No fix possible: [entry](bug-j15-j16-restart-without-survivors.md) |
| J17 | 2^60 hashes find two notes with one fingerprint | Open ([entry](bug-j17-to-j19-what-attackers-can-waste.md)). Expected to fail: `a_paid_notes_fingerprint_is_too_long_for_a_birthday_attack` |
| J18 | Thousands of prefixes and a GPU crowd out users' requests | Open ([entry](bug-j17-to-j19-what-attackers-can-waste.md)). Expected to fail: `a_flood_from_thousands_of_prefixes_leaves_a_user_her_free_reads` |
| J19 | One lying validator wastes the others' threads and disk | Partly fixed: [entry](bug-j17-to-j19-what-attackers-can-waste.md). Left: threads, slow blocks, and one snapshot with the log after it. Expected to fail: `a_liar_that_fetches_nothing_holds_up_no_pruning` |
| J20 | Nothing is final while every sync takes 4 s | Fixed: it no longer happens ([entry](bug-j20-to-j24-halts-and-clocks.md)) |
| J21 | The log waits for an absent member in three cases | The wait is needed, since the absent member may hold the only copy of a final block ([entry](bug-j20-to-j24-halts-and-clocks.md)). It says so, and loses nothing by [the way out](../recovery.md): `with_one_of_four_dead_and_anothers_disk_lost_the_log_halts_and_a_restart_loses_nothing` |
| J22 | Wrong clocks leave the ledger's time wrong | Fixed: [entry](bug-j20-to-j24-halts-and-clocks.md) |
| J23 | A backfill gives up an epoch whose holder is away | Fixed: [entry](bug-j20-to-j24-halts-and-clocks.md) |
| J24 | A start reads every idle channel before some blocks can run | Fixed: [entry](bug-j24-start-reads-idle-channels.md). Left, as a limit: the first start after a restart of the network reads every run |
| J25 | Unexplained alarms on starved cores | Open, not reproduced ([entry](bug-j10-j25-j103-not-reproduced.md)). Seed 7102 now holds on starved cores |
| J26 | Probers with too little bandwidth void every census | Open ([entry](bug-n43-inflated-scores.md)). Expected to fail: `identities_in_different_prefixes_on_one_link_together_score_only_that_link` |
| J27 | A ring keeps rented figures by voiding censuses | Open ([entry](bug-n270-rented-figures-last.md)). Expected to fail: `a_ring_that_rents_links_for_one_census_loses_their_figures_in_the_next_two` |
| J28 | A minority of the probers' stake can void every census | Open ([entry](bug-j28-rings-of-probers.md)). Expected to fail: `probers_with_under_a_third_of_the_stake_cannot_void_every_census` |
| J29 | One link in many prefixes counts about 1.5 times | Open ([entry](bug-j29-j30-cheap-identities.md)). Expected to fail: `identities_on_one_link_with_friends_among_the_sinks_are_dealt_within_a_quarter_of_it` |
| J30 | Fresh identities take the newcomers' room | Open ([entry](bug-j29-j30-cheap-identities.md)). Expected to fail: `fresh_identities_get_under_a_fifth_of_the_deals_in_a_full_network` |
| J31 | A client leaves with its credit window unpaid | Open ([entry](bug-n45-credit-window-discount.md)). Expected to fail: `a_client_that_widens_its_window_and_runs_has_paid_for_all_that_it_took` |
| J32 | Neighbours that take turns cut a score | Open ([entry](bug-l7-neighbours-take-turns.md)). Expected to fail: `one_false_pull_lets_neighbours_that_take_turns_take_nothing_from_a_steady_relay` |
| J33 | A short pause in a census costs a relay its users | Partly fixed: [entry](bug-j33-paused-in-a-census.md). Left: one epoch, or a block with no repeat to spare. Expected to fail: `an_honest_relay_that_is_paused_for_one_window_is_still_dealt_users` |
| J34 | A relay's crash or lost disk loses unclaimed receipts | Partly fixed: [entry](bug-j34-j35-unclaimed-receipts.md). Left: users whose wallets do not run again before their channels close |
| J35 | A relay cut off beyond the claim window loses receipts | Fixed likewise: [entry](bug-j34-j35-unclaimed-receipts.md) |
| J36 | An overloaded or unmeasured relay's held pay is burned | Fixed in version 4: [entry](bug-j36-pay-beyond-the-caps.md) |
| J37 | A relay with a tiny quota is never paid in full | Partly fixed: [entry](bug-j37-tiny-quota.md). Expected to fail: `users_with_no_other_relay_get_the_full_speed_for_nine_tenths_of_a_quota` |
| J38 | Honest relays score too low | Open ([entry](bug-j38-honest-scores-read-low.md)). Expected to fail: `an_honest_relay_on_a_lossy_path_scores_nine_tenths_of_its_link` |
| J39 | Neighbours lower or delay a newcomer's score | Open ([entry](bug-j39-neighbours-delay-a-newcomer.md)). Expected to fail: `a_newcomer_is_scored_within_three_epochs_though_a_neighbour_has_spent_the_budget` |
| J40 | A ring keeps a prefix contested | Open ([entry](bug-j28-rings-of-probers.md)). Expected to fail: `a_ring_of_a_tenth_cannot_leave_one_prober_to_set_a_score_alone` |
| J41 | Nothing keeps a ring under a tenth of the probers' stake | Open where anyone may probe ([entry](bug-j28-rings-of-probers.md)). A network can [require approval](../votes-on-policy.md), which does not limit an approved prober's stake. Expected to fail: `two_friends_among_nine_probers_cannot_pass_a_newcomers_burst_off_as_sustained` |
| J42 | An absent prober loses what its probes paid | Partly fixed: [entry](bug-j42-j43-probers-refunds.md). Left: an absence of over a week. Expected to fail: `a_prober_that_is_absent_for_over_a_week_gets_its_last_probe_back` |
| J43 | A prober takes a relay's unsigned bytes at no cost | Open ([entry](bug-j42-j43-probers-refunds.md)). Expected to fail: `a_prober_that_opens_eight_channels_and_signs_for_nothing_pays_some_fee` |
| J44 | A stranger takes an eighth of a relay's speed, and its quota | Open ([entry](bug-j44-cheap-exhaustion.md)). Expected to fail: `one_stranger_cannot_use_up_a_quota_of_500_gb` |
| J45 | An era's last leader chooses between two beacons | Open ([entry](bug-j45-two-beacons.md)). Expected to fail: `a_beacon_that_is_held_back_until_the_next_era_gives_the_same_draw` |
| J46 | A client paid 12 kB too much | Same as record 3 |
| J47 | An old history pays again | Same as known 3 |
| J48 | A payment that a declared loss undid is never made again | Fixed: [entry](bug-known-3-restored-wallet-pays-twice.md) |
| J49 | After 6 epochs, nobody knows whether a payment ran | Fixed: [entry](bug-known-3-restored-wallet-pays-twice.md) |
| J50 | A validator and a relay link a purse's channels to an address | Open ([entry](bug-j50-purses-link.md)). Expected to fail: `nothing_in_the_log_joins_a_users_channels_at_two_relays` |
| J51 | Timing links an account to its purses | Open ([entry](bug-j50-purses-link.md)). Expected to fail: `a_first_look_at_the_balance_does_not_ask_about_the_account_and_a_purse_together` |
| J52 | Two hops exceed the allowance of fees | Partly fixed: [entry](bug-j52-extra-passes.md). Left: a two-hop user needs a pass for each purse, and so buys more than twice as many passes as there are relays; and a liar who is the only route wastes a pass every 3 epochs. Expected to fail: `a_heavy_two_hop_user_buys_at_most_two_passes_for_each_of_two_relays`, `a_liar_who_denies_passes_for_hours_costs_the_wallet_nothing`, `restarts_buy_no_passes_for_a_user_who_knows_every_relay_and_reaches_no_exit` |
| seed 20145 | The backoff on passes locks out a user whose exit has moved | Fixed: [entry](bug-j52-extra-passes.md) |
| J53 | A sponsor cannot call back a vanished relay's stake | Fixed: [entry](bug-j53-vanished-relays-stake.md) |
| branches 3 | A sponsored relay that rests through a restart is unbonded | Fixed: [entry](bug-stakes-1-2-running-relay-lapses.md) |
| stakes 1, 2 | A sponsored relay that is still running is unbonded | Fixed: [entry](bug-stakes-1-2-running-relay-lapses.md) |
| J54 | Campaigns misread titles, miscount and buy passes again | Partly fixed: [entry](bug-wallet-7-no-relay-costs-credit.md). Left: a campaign that is resumed after 3 days, or 6 epochs under version 2, still buys passes again. No fix possible for a title among labels. Expected to fail: `invitations_that_are_resumed_after_four_days_pay_for_each_pass_once` |
| J55 | A damaged link beside a whole one is ignored; `redeem` drops relays | Fixed: [entry](bug-field-link-within-a-message.md) |
| J56 | A recovery never ends if eras last seconds | Fixed: [entry](bug-j56-overtaken-answers.md) |
| J57 | The wallet's random histories have run too few seeds | Fixed: [entry](bug-j57-random-histories.md) |
| J58 | A halt of the token's chain gives a buyer both halves | No fix possible unless the chain or the ledger reads the other: a deadline in blocks only moved the loss ([entry](bug-j58-chain-halts-after-claim.md)). Expected to fail: `a_halt_of_the_chain_from_the_claim_until_the_deadline_does_not_give_the_buyer_both_halves` |
| J59 | Exchanges forget the orders that they watch | Fixed: [entry](bug-j59-orders-only-in-memory.md) |
| joins 2 | An invitation is saved in a file that others can read | Fixed: [entry](bug-joins-2-invitation-left-readable.md) |
| stakes 3 | Under version 2, a client that was restored before the upgrade pays an id again | Fixed: [entry](bug-stakes-3-restored-before-the-upgrade.md) |
| swaps lead 1 | An exchange with no credit left misses a consent | Fixed from version 3: [entry](bug-swaps-leads.md) |
| swaps lead 3 | A seller whose disk fails does not send a lost claim again | Fixed: [entry](bug-swaps-leads.md) |
| swaps lead 6 | An exchange that starts after a long halt misses a claim | Fixed: [entry](bug-swaps-leads.md) |
| purses leads | A closed channel's total comes back; a killed stop is shown as in force | Fixed: [entry](bug-purses-leads.md) |
| keepers 2 | A payment through an earlier release's running client has no name | Fixed: [entry](bug-keepers-2-id-through-an-old-client.md) |
| orders 1 | A flood of orders takes an exchange's disk without limit | Partly fixed: [entry](bug-orders-1-flood-fills-the-disk.md). Left: a long flood closes exchanges for days. Expected to fail: `an_exchange_trades_again_once_a_floods_orders_have_lapsed_unpaid` |
| J60 | A declined sale waits 30 hours; the history lacks swaps | Fixed from version 3, if the exchange still runs: [entry](bug-j60-declined-sale-and-history.md) |
| J61 | An exchange paid beyond its locks' fees | Not a bug: those were the fees of its offers ([entry](bug-j61-exchanges-extra-fees.md)) |
| J62 | A stray datagram reached an application | Same as record 1 |
| J63 | Users of a crowded, crawling relay stall for over 30 s | Partly fixed: [entry](bug-s5-shrinking-link.md). Expected to fail: `directed_cancelled_downloads_behind_a_crawling_and_lossy_first_hop_stall_no_user` |
| J64 | A short outage resets connections | Same as known 8 |
| J65 | A two-hop stall of 47 s, whose fix is unconfirmed | Fixed: [entry](bug-n290-bulk-stops-with-the-other-first-hop.md) |
| J66 | An idle session with a worn window is closed | Fixed: [entry](bug-n234-a-session-short-of-credit-is-closed.md) |
| J67 | Repeated cuts wear out a funded channel's window | No fix possible for random cuts: a cut cannot be told from a client that runs ([entry](bug-j67-cuts-wear-a-window.md)). The argument does not cover periodic cuts, such as the test's. Expected to fail: `a_channel_that_is_cut_every_five_round_trips_keeps_serving` |
| J68 | Small requests starve downloads on a slow lane | Fixed: [entry](bug-n250-short-chunks-starve-downloads.md) |
| J69 | First hops that lead nowhere stall a user for a minute | Fixed: [entry](bug-j69-first-hops-lead-nowhere.md) |
| J70 | A two-hop user can run out of usable exits | No fix possible: [entry](bug-n26-locked-out-beside-prepaid-exits.md). Expected to fail: `with_two_hops_a_client_who_reaches_only_her_prepaid_exits_is_served_within_minutes` |
| J71 | In a halt, a relay that moves is not found | Partly fixed: [entry](bug-n105-restart-in-a-halt.md). Left: empty disks, and leavers whose stake is still locked. Expected to fail: `a_validator_that_loses_its_disk_in_a_halt_serves_its_directory`, `a_validator_with_an_old_disk_serves_no_leaver_whose_stake_is_still_locked` |
| J72 | A moved relay is lost after 8 passes; one blocked rendezvous cuts off a relay | Partly fixed: [entry](bug-j72-lost-pass.md). Left: a blocked rendezvous. Expected to fail: `a_relay_behind_nat_serves_a_user_for_whom_its_rendezvous_is_blocked` |
| J73 | Without the ledger, a download stops at its own path's deposit | No fix possible: [entry](bug-n50-nearly-spent-path.md). Expected to fail: `without_the_ledger_a_download_outlasts_its_own_paths_deposit` |
| J74 | Many dead destinations shut out a live one | Partly fixed: [entry](bug-n147-dead-destinations.md). Expected to fail: `a_scan_of_the_web_shuts_out_no_new_web_site` |
| J75 | Unexplained pauses of about 5 s | Open: not reproduced on simulated links ([entry](bug-n120-crawling-exit.md)) |
| J76 | Unexplained crawls after a link was mended | Open: not reproduced on simulated links ([entry](bug-n120-crawling-exit.md)) |
| J77 | With one relay, connections beyond 240 fail | Partly fixed: [entry](bug-n125-full-paths-ask-for-no-other.md). Left: one relay carries 752. Expected to fail: `one_relay_carries_a_thousand_connections_at_once` |
| J78 | A clean stop or a drain gives up a slow upload | Fixed for a client's stop: [entry](bug-n202-a-stop-cuts-an-answered-upload.md). Left, as limits: a site that pauses for an hour, and at a relay's drain, an upload that takes 5 minutes more or has not all reached it. Expected to fail: `a_stopping_relay_delivers_an_upload_whose_site_pauses_for_ten_minutes` |
| J79 | A client stays with an exit that drops uploads or sends some junk | Open ([entry](bug-n44-junk-and-dropped-uploads.md)). Expected to fail: `an_exit_that_spoils_all_that_it_brings_from_eight_sites_is_wasteful` |
| J80 | A site that leaves TLS after a padded alert is reset | Fixed: [entry](bug-n89-leaving-tls.md) |
| J81 | A vanished device's UDP flows are paid for 150 s more | Partly fixed: [entry](bug-n222-a-vanished-device.md). Left: the first 31 s are paid for. Expected to fail: `a_stream_to_a_device_that_has_just_vanished_is_not_paid_for` |
| J82 | A classifier recognises connections | Open ([entry](bug-j82-censors-and-floods.md)). Expected to fail: `a_user_sends_no_record_of_a_size_that_chromium_never_sent` |
| J83 | A censor with credit lists most relays | Open ([entry](bug-j82-censors-and-floods.md)). Expected to fail: `a_censor_with_fewer_passes_than_there_are_relays_lists_under_half` |
| J84 | Era 0 names no witnesses | Fixed for networks that are founded at version 4: [entry](bug-j84-to-j86-old-keys.md) |
| J85 | On an upgraded network, a later quorum can pose as the founders | Open ([entry](bug-j84-to-j86-old-keys.md)). Expected to fail: `the_key_that_a_network_of_format_1_hands_on_is_not_its_founders` |
| J86 | A retired quorum's keys keep secrets and some power | Open ([entry](bug-j84-to-j86-old-keys.md)). Expected to fail: `the_directorys_secret_changes_with_the_keys` |
| J87 | Active probing tells a relay from its cover site | Partly fixed: [entry](bug-j82-censors-and-floods.md). Left: timing and throttling. Expected to fail: `a_long_download_from_the_site_is_no_slower_through_the_relay` |
| J88 | A false network file takes a wallet's credit | Partly fixed: [entry](bug-j88-false-network-file.md). No fix possible for payments that its user makes on that ledger's word |
| J89 | Old sightings and forged checks aim a relay's datagrams | Open ([entry](bug-r7-next-hop-reaches-home.md)). Expected to fail: `a_first_hop_sends_nothing_to_an_address_that_its_next_hop_has_left` |
| J90 | Cheap floods slow a relay, or shut out newcomers | Open ([entry](bug-j82-censors-and-floods.md)). Expected to fail: `a_flood_from_a_newcomers_own_address_does_not_push_her_out` |
| J91 | Mirrors see users, and applications can follow the client round the TUN | Partly fixed: [entry](bug-j91-mirror-round-the-tun.md). Left: mirrors are public, and are called with no disguise. Expected to fail: `a_hello_to_a_mirror_offers_the_old_ciphers_that_browsers_do` |
| J92 | The TUN's switch is forgotten; an exit may later be dialled directly | Fixed, and two hops are remembered: [entry](bug-j92-tun-switch-forgotten.md). Left: `"auto"` dials its own exits, by design |
| J93 | A relay behind NAT can cost a two-hop user an exit | Open ([entry](bug-n102-rendezvous-with-a-new-key.md)). Expected to fail: `a_relay_that_falsely_names_an_exit_as_its_rendezvous_does_not_cost_that_exit` |
| J94 | An open tab trusts whoever takes its port | Fixed: [entry](bug-j94-open-tab-trusts-its-port.md). A reload or a bookmark still loads whatever has the port. |
| J95 | A channel makes an exit send 256 unanswered datagrams a second | Open ([entry](bug-j82-censors-and-floods.md)). Expected to fail: `more_flows_send_no_more_to_a_host_that_never_answers` |
| J96 | The upgrade from format 1 mishandles lost epochs | Fixed: [entry](bug-j96-to-j98-format-1.md) |
| J97 | The upgrade from format 1 stops traffic, and adds fields to old epochs | Open ([entry](bug-j96-to-j98-format-1.md)). Expected to fail: `the_upgrade_adds_no_field_to_a_settled_epochs_answers` |
| J98 | After that upgrade, a relay's statement can count too little | Partly fixed: [entry](bug-j96-to-j98-format-1.md). Left: a relay whose later rows are pruned too. Expected to fail: `nothing_is_left_out_when_the_shared_rows_are_gone_and_the_ledger_has_gone_on` |
| J99 | A relay needs more memory than its guide said; a benchmark fails | Fixed: [entry](bug-j99-memory-benchmark.md) |
| J100 | A relay does not notice that a firewall closed its port | Fixed: [entry](bug-j100-closed-port.md) |
| J101 | A restored relay can bring back a retired secret | Fixed: [entry](bug-n104-restored-relay-loses-its-secret.md) |
| J102 | A large genesis uses up the validators' allowance | Partly fixed: [entry](bug-j102-large-genesis.md). Left: networks founded with over 52,000 accounts. Expected to fail: `newcomers_get_a_longer_genesis_that_an_earlier_release_founded` |
| J103 | The default rate limits are untried with 40,000 relays | Open for the limit on a port's time ([entry](bug-j10-j25-j103-not-reproduced.md)). Passes: `forty_thousand_relays_bond_within_five_minutes_on_four_validators_default_allowances` |
| J104 | New limits restart a relay, and cut long streams | Fixed: [entry](bug-j104-new-limits-cut-streams.md) |
| J105 | A relay that favours probes inflates its score | Open ([entry](bug-n43-inflated-scores.md)). Expected to fail: `a_relay_that_favours_probes_scores_only_what_it_offers_users`, `a_fast_link_on_call_scores_within_a_quarter_of_the_mean_link` |
| J106 | An exit is paid for junk, and for uploads that it drops | Open ([entry](bug-n44-junk-and-dropped-uploads.md)). Expected to fail: `junk_that_an_application_reads_is_not_paid_for`, `an_upload_that_an_exit_acknowledges_and_drops_is_not_paid_for` |
| J107 | The record of spent notes grows for ever | Open ([entry](bug-n168-notes-are-kept-for-ever.md)). Expected to fail: `a_spent_note_is_forgotten_in_the_end` |
| J108 | A past quorum misleads a node that hears only it | No fix possible: both histories pass the same checks, so only newer outside knowledge tells them apart ([entry](bug-k13-past-keys.md)) |
| J109 | A token bucket scores over its lasting rate | No fix possible: for the length of a pull it sends what a faster link would, and longer pulls only move the limit |
| J110 | After a restore, an exit may have seen the user's address | Fixed by a refusal: [entry](bug-p8-forgotten-dials.md). Left, with no test: a disk that is rolled back, a backup written over the same files, and a backup of a folder that was once restored |
| J111 | Former validators read a returning user's passes | Open ([entry](bug-k16-old-keys-and-lists.md)). Expected to fail: `half_of_a_past_committee_that_replays_an_old_checkpoint_reads_no_pass`, `a_former_validator_reads_no_request_of_a_client_whose_clock_is_behind` |
| J112 | One relay and one validator confine a newcomer | No fix possible: all that she hears comes from the two, and they need only keep silent ([entry](bug-k15-one-validator-deals.md)). Expected to fail: `a_newcomer_whose_only_relay_forwards_to_a_lying_validator_learns_of_others` |
| J113 | A balance is too high after a kill, or beside a second device | Partly fixed: [entry](bug-j113-killed-client-shows-too-much.md). Left: a second device. Expected to fail: `a_running_wallet_does_not_show_what_a_copy_has_spent_on_their_channel`, `a_running_wallet_does_not_show_what_a_copy_has_bought_from_their_purse` |
| J114 | A relay that loses its disk exceeds its quota | Open ([entry](bug-n67-quota-after-a-lost-disk.md)). No fix possible while promise 5 holds. Expected to fail: `an_empty_disk_gives_no_new_quota_to_a_relay_that_cannot_reach_the_ledger` |
| J115 | An application that has closed is not told of a cut upload | Its user is now told: [entry](bug-j115-cut-upload-is-not-reported.md). The application cannot be. Expected to fail: `an_application_that_has_had_a_whole_answer_learns_that_a_kill_has_cut_its_upload` |
| J116 | An epoch with no copy left cannot be checked | No fix possible: no copy exists. `verify` names the epoch ([entry](bug-n164-damaged-before-a-restart.md)) |
| J117 | A hostile rendezvous aims a relay's datagrams | Open ([entry](bug-r7-next-hop-reaches-home.md)). Expected to fail: `a_relay_behind_nat_sends_nothing_to_a_caller_that_its_rendezvous_made_up` |
| J118 | A restore shows a note that another device may then spend | Open ([entry](bug-j50-purses-link.md)). Expected to fail: `a_note_that_a_restore_has_shown_goes_into_no_new_purse_of_another_device` |
| J119 | A delayed record marks a relay's handshake | Open ([entry](bug-k19-padding-and-cover-site.md)). Expected to fail: `someone_on_the_way_to_the_site_cannot_make_an_early_record_a_late_one` |
| J120 | A third of the validators, lying or on old disks, halt or fork the log | No fix possible: no partially synchronous consensus tolerates a third of faulty members |
| manual 1.1 | No witnesses, and a fork | Same as known 2 |
| manual 1.2 | A crash under the TUN | Same as known 9 |
| manual 1.3 | A purse is a pseudonym | Same as J50 |
| manual 1.4 | Favouring probes | Same as J105 |
| manual 1.5 | A ring voids censuses | Same as J28 |
| manual 1.6 | Lost disks as an era begins | Same as J6 |
| manual 1.7 | A restart from few survivors | Same as known 4 |
| manual 1.8 | `send --id` from another device | Same as known 3 |
| manual 1.9 | Stranded tokens | Same as J59 |
| manual 1.10 | A short silence resets connections | Same as known 8 |
| manual 1.11 | A cut upload | Same as J115 |
| manual 1.12 | Overload | Same as J1 |
| manual 1.13 | Growing memory | Same as J7 |
| manual 1.14 | Funded users stall | Same as J63, J71 and J74 |
| manual 1.15 | Forgotten dials | Same as J110 |
| manual 1.16 | A validator with a colluding relay reads requests, and makes a client dial any address | Open ([entry](bug-manual-1-16-uncertified-address.md)). Its other parts are J111 and J112. Expected to fail: `a_prepaid_relay_and_one_validator_cannot_name_a_third_partys_address` |
| manual 1.17 | A high balance | Same as J113 |
| manual 1.18 | A stray datagram, and the allowance of fees | Same as record 1 and J52 |
| manual 1.19 | A few fees use up a relay's slots or an exit's DNS | Open ([entry](bug-j44-cheap-exhaustion.md)). Expected to fail: `one_address_that_pays_for_a_trickle_in_every_place_does_not_shut_a_newcomer_out` |
| manual 1.20 | Notes are kept for ever | Same as J8 and J107 |
| manual 1.21 | A lost file of notes | Same as known 5 |
| manual 1.22 | A side of a swap that stops watching forfeits | No fix possible: a hash lock needs deadlines, or one side could lock the other's money for ever |
| manual 1.23 | What a censor sees and lists | Same as J82 and J83 |
| manual 1.24 | Unpaid windows, and paid junk | Same as J31 and J106 |
| manual 1.25 | Held pay is burned | Same as J36 and J37 |
| manual 1.26 | Low honest scores | Same as J32, J33 and J38 |
| manual 1.27 | A witness that was long offline refuses the true log | Fixed: [entry](bug-operator-9-dismissed-witnesses.md) |
| manual 1.28 | A hostile rendezvous; a marked handshake | Same as J117 and J119 |
| manual 1.29 | An open proxy with no password runs after a warning | Fixed: [entry](bug-manual-1-29-open-proxy.md) |
| manual 1.30 | A new quota; a late backlog | Same as J114 and J14 |
| manual 1.31 | `verify` succeeds though an epoch was lost | Fixed: [entry](bug-manual-1.31-verify-passes-a-lost-epoch.md) |
| manual 1.32 | The amnesia guard is model-checked only for small committees | Not a bug: no failure is known. It is a gap in the evidence |
| manual 2.1 | N43 had no expected failure | Same as manual 3.1 |
| manual 2.2 | P8's expected failure | Same as J110 |
| manual 2.3 | K16's expected failures | Same as J111 |
| manual 2.4 | K15's expected failure | Same as J112 |
| manual 2.5 | N270's expected failure | Same as J27 |
| manual 2.6 | N105's expected failures | Same as J71 |
| manual 2.7 | S5's expected failure | Same as J63 |
| manual 2.8 | N45's expected failure | Same as J31 |
| manual 2.9 | L7's expected failure | Same as J32 |
| manual 2.10 | R7's and K19's expected failures | Same as J117 and J119 |
| manual 2.11 | N147's and N47's expected failures | Same as J74 and J14 |
| manual 2.12 | Five faults had no test | Same as known 2, J6, J52, record 1 and J65 |
| manual 2.13 | Plain `scripts/test` leaves out the slow tests | Not a bug: CI runs them all, and the script names what it skips for want of root |
| manual 3.1 | N43's three expected failures were removed | Fixed: they are back, at their first targets ([entry](bug-n43-inflated-scores.md)) |
| manual 3.2 | The test of a restored quorum was given witnesses | Same as known 2 |
| manual 3.3 | Six expected failures became tests of the bad behaviour | Fixed: [entry](bug-manual-3-weakened-tests.md) |
| manual 3.4 | A known stall could hide other violations | Fixed: [entry](bug-manual-3.4-stall-hides-others.md) |
| manual 3.5 | A relay loses UDP for good, or gives up on STUN after 1 s | Fixed: [entry](bug-manual-3.5-udp-port-and-stun.md) |
| manual 3.6 | An overloaded exit is left sooner | Same as known 8 |
| manual 3.7 | The simulation lets any relay be paid for an unanswered download | Fixed: [entry](bug-manual-3-weakened-tests.md) |
| manual 3.8 | Three tests of wallets were deleted | Fixed: [entry](bug-manual-3-weakened-tests.md) |
| manual 3.9 | A payout's bound was raised over the promise | Fixed: [entry](bug-manual-3-weakened-tests.md) |
| manual 3.10 | A floor in the census's test became a mean | Not a bug: a mean over the floor puts one link over it, as before, and three are now held to the cap ([entry](bug-manual-3-weakened-tests.md)) |
| manual 3.11 | A test of proofs of work tries five times | Not a bug: it tries again only after its own late search, and a refused timely proof still fails it ([entry](bug-manual-3-weakened-tests.md)) |
| manual 3.12 | Three tests wait before their fault | Fixed: [entry](bug-manual-3-weakened-tests.md) |
| manual 3.13 | Tests run in memory, and against a stand-in for validators | Open ([entry](bug-manual-3-weakened-tests.md)) |
| manual 3.14 | A test lets 16 shards grow at once | Fixed: [entry](bug-manual-3-weakened-tests.md) |
| manual 3.15 | A piece's bound rose from 1/2 to 3/5 | Partly fixed: the bound is 51%, since half needs a new format ([entry](bug-manual-3-weakened-tests.md)) |
| manual 4.1 | A swap with a damaged file is skipped | Fixed: [entry](bug-manual-4.1-damaged-swap-file.md) |
| manual 4.2 | A two-hop client goes on with a damaged log of dials | Fixed: [entry](bug-manual-4-2-damaged-dial-log.md) |
| manual 4.3 | A refused transaction can still run later | Fixed: [entry](bug-manual-4.3-refused-payment-runs-later.md) |
| manual 4.4 | `verify` cannot check the books across a lost or pruned epoch | No fix possible: [entry](bug-j15-j16-restart-without-survivors.md) |
| manual 4.5 | A relay loses unsaved receipts | Same as J34 |
| manual 4.6 | A node that cannot save new validators' keys only warns | Fixed: [entry](bug-manual-4.6-eras-not-saved.md) |
| manual 4.7 | A tiny payment is never refunded | Fixed: [entry](bug-manual-4.7-dust-not-refunded.md) |
| manual 4.8 | A prober that cannot disclose loses its probes' cost | Same as J42 |
| scores 3 | A prober blames a relay for its own first hop's refusal | Fixed: [entry](bug-scores-3-first-hops-refusal.md) |
| scores 4 | A prober's host without its source address drops probes | Fixed: [entry](bug-scores-4-host-without-its-source.md) |
| links 1 | The library cuts an acknowledged upload when its TUN is replaced | Fixed: [entry](bug-links-1-new-tun-cuts-upload.md) |
| stops 3 | New connections go to an exit that is stopping, if the other is full | Fixed: [entry](bug-stops-3-stopping-exit-beside-a-full-one.md) |
| ports 1 | With `ndots` above 1, public names under a search domain are denied | Fixed: [entry](bug-device-7-unlisted-domains.md) |
| ports 2 | With `ndots` above 1, a local name is denied if its parent fails | Fixed: [entry](bug-device-7-unlisted-domains.md) |
| ports 3 | An exit that has just started runs out of UDP ports | Fixed: [entry](bug-device-10-restart-forgets-ports.md) |
| ports 4 | An exit that has just started gives a socket another's datagrams | Fixed: [entry](bug-device-10-restart-forgets-ports.md) |
| ports 5 | Quick restarts leave an exit with no UDP | Fixed: [entry](bug-device-10-restart-forgets-ports.md) |
| ports 6 | A firewall that was saved under the TUN cannot be loaded under it | Open ([entry](bug-apps-7-reload-forgets-guests.md)). Expected to fail: `a_firewall_that_was_saved_under_the_tun_can_be_loaded_under_it` |
| ports 7 | Other traffic makes a stop wait for a stuck upload | Fixed: [entry](bug-stops-2-slow-upload-looks-stuck.md) |
| ports 8 | A replaced TUN's upload is cut if its site answers at length while it reads | Partly fixed: [entry](bug-ports-8-answer-blocks-an-upload.md). That covers an upload of 32 KiB or more, whose answer is up to 64 times as long, and 128 MiB. Expected to fail: `a_detached_socket_takes_an_answer_a_hundred_times_its_upload` |
| joins 1 | With `ndots` above 1, bypassed names are asked through an exit | Fixed: [entry](bug-device-7-unlisted-domains.md) |
| joins 3 | With `ndots` above 1, a search domain's empty answers end every search | Fixed: [entry](bug-device-7-unlisted-domains.md) |
| device 11 | With `ndots` above 1, a wildcard search domain or a silent exit ends a search at the wrong name | Fixed by a refusal: [entry](bug-device-7-unlisted-domains.md). Left: as for device 7 |
| device 12 | The held filter goes unnoticed when its process is killed | Fixed: [entry](bug-device-12-killed-holder.md) |
| device 9 | A leak test fails now and then with no leak | Fixed: [entry](bug-device-9-grep-breaks-its-pipe.md) |
| draws 3 | A client looks for a moved exit only after its session has timed out | Fixed: [entry](bug-draws-3-moved-exit-sought-late.md) |
| draws 4 | A first hop is paid for bytes that a lagging stripe keeps from being read | Fixed: [entry](bug-draws-4-lagging-stripe.md) |
| apps 5 | Bypassed domains fail if the machine is its own resolver | Fixed: [entry](bug-apps-5-own-resolver.md) |
| owners 1 | An export without a file of notes drops whole blocks | Fixed: [entry](bug-owners-1-lost-file-drops-blocks.md) |
| owners 5 | The runbook discards blocks that witnesses hold | Fixed: [entry](bug-owners-5-runbook-discards-copies.md) |
| owners 6 | Backups from before a restart are `catching_up` for good | Fixed: [entry](bug-owners-6-backups-before-a-restart.md). Backups from before two restarts halt, and say why |
| ledger 1 | A witness that missed a change of the list never cosigns again | Fixed: [entry](bug-ledger-1-absent-witness.md) |
| ledger 2 | A restart during a heal changes certificates | Fixed: [entry](bug-ledger-2-killed-heal.md) |
| ledger 3 | A witness gives back a dead branch | Fixed: [entry](bug-ledger-3-dead-branch.md) |
| ledger 4 | Backups of different ages do not heal empty disks | Fixed: [entry](bug-ledger-4-mixed-backups.md) |
| ledger 5 | Short of open files, a validator deletes its log | Fixed: [entry](bug-ledger-5-few-files.md) |
| owners 9 | A disk that turns up after a write-off is `forked` | Fixed: [entry](bug-owners-9-disk-found-after-a-write-off.md) |
| apps 6 | Half of a vanished guest's connections keep their streams | Fixed: [entry](bug-apps-6-timeout-wakes-nobody.md) |
| apps lead | After a crash, a firewall's reload opens the machine | Fixed: [entry](bug-known-9-tun-crash-goes-direct.md) |
| apps 7 | A firewall reload deafens a guest's quiet connections | Fixed: [entry](bug-apps-7-reload-forgets-guests.md) |
| apps 8 | A kept socket to a link-local resolver is deaf after a crash | Fixed: [entry](bug-apps-8-forwarders-port.md) |
| apps 9 | A site in a bypassed range goes by the exit when it is visited by name | Not a bug: only an exit or the censor could say where a name leads ([entry](bug-apps-9-range-by-name.md)) |
| device 10 | A restarted exit can give a user the UDP port that another just had | Fixed: [entry](bug-device-10-restart-forgets-ports.md). Left, with no test: exits that share an address but no `/dev/shm` |
| heals 1 | An export without a file of idle channels can undo a settled epoch | Fixed: [entry](bug-heals-1-export-undoes-an-epoch.md) |
| heals 2 | A dead branch returns once the list of witnesses has shrunk | Fixed: [entry](bug-ledger-3-dead-branch.md) |
| heals 3 | With no witnesses and a member down, upgrading two at once needs `--resume-at` | Fixed: [entry](bug-heals-3-lost-mark.md) |
| heals 4 | A stale high-water mark vouches for an old disk | Fixed: [entry](bug-known-2-no-witnesses-fork.md) |
| heals 5 | A heal from one witness is four times slower | Fixed: [entry](bug-ledger-3-dead-branch.md) |
| heals 6 | After root's validator is killed, the folder's owner cannot start it | Fixed: [entry](bug-heals-6-roots-kill.md) |
| branches 1 | With a kept witness down, the runbook declares a needless loss | Fixed: [entry](bug-branches-1-kept-witness-down.md) |
| branches 4 | After root's kill, an owner outside the folder's group needs `chown` | Fixed for root's group: [entry](bug-heals-6-roots-kill.md) |
| late witness | A witness that is ahead returns just as restored validators first vote | Fixed: [entry](bug-late-witness-at-first-vote.md). A validator that is cut off meanwhile must still be emptied |
| handover 1 | Upgraded witnesses stop c20f3a7e's validators from healing | Fixed: [entry](bug-handover-1-old-validators-do-not-heal.md) |
| handover 4 | With two of four validators upgraded, lost witnesses cannot be replaced | Fixed: [entry](bug-handover-4-mixed-committee-keeps-lost-witnesses.md) |
| final 1 | Validators' tests fail now and then on an export, or on a founder's nonce | Fixed: [entry](bug-final-1-exports-under-a-running-log.md) |
| seven 1 | A reverted list of witnesses leaves blocks with no copy | Fixed: [entry](bug-seven-1-reverted-list.md) |
| seven 2 | After two changes of the witnesses, the middle list's copies are refused | Fixed: [entry](bug-seven-2-middle-list.md). But 16 strangers, or a run of blocks over 8 MiB, still need operators |
| seven 3 | A newcomer that restarts as it is seated waits for witnesses that never call it | Fixed: [entry](bug-seven-3-newcomer-awaits-witnesses.md) |
| runbook 1 | A network file keeps the witnesses that a restart has dropped | Fixed: [entry](bug-runbook-1-saved-witnesses.md) |
| runbook 5 | Deleting replaced witnesses' keys leaves earlier backups with no way to heal | Fixed: [entry](bug-runbook-5-deleted-witness-keys.md). But 16 strangers, or a run of blocks over 8 MiB, still need operators |
| rebuild | One witness's dropped blocks end the replay of the log before a restart | Fixed: [entry](bug-rebuild-dead-branch.md) |
| replays 2 | New witnesses let a dead branch in | Fixed: [entry](bug-replays-2-3-dead-branch-again.md) |
| replays 3 | A dead branch overtakes late witnesses | Fixed: [entry](bug-replays-2-3-dead-branch-again.md) |
| keepers 1 | `backfilling` is false while an absent member has the rows | Fixed: [entry](bug-keepers-1-backfilling-too-early.md) |
| ledger lead 1 | A distant witness never catches up with a busy log | Fixed: [entry](bug-ledger-lead-lagging-witness.md) |
| audit 1 | Restored validators refuse blocks after witnesses were replaced | Fixed: [entry](bug-audit-1-replaced-witnesses.md) |
| audit 2 | A backup that is too old blocks a heal | Fixed: [entry](bug-audit-2-stale-backups.md) |
| lanes 1 | UDP by name loses a server that is only on IPv6 | Fixed: [entry](bug-traffic-14-udp-first-address.md) |
| lanes 5 | A short name's lookup hides its full local name | Fixed: [entry](bug-device-7-unlisted-domains.md) |
| stops 1 | `wallet collect` keeps a stopped client from starting for up to an epoch | Fixed: [entry](bug-stops-1-collect-locks-a-client-out.md) |
| stops 2 | A stop cuts an upload whose site reads 250 bytes a second | Fixed: [entry](bug-stops-2-slow-upload-looks-stuck.md) |
| lanes 2 | After two hops, `auto` resets a stream whose only first hop dies | No fix possible: resuming it directly is J92's leak ([entry](bug-lanes-2-fewer-hops-after-two.md)). Expected to fail: `after_two_hops_a_stream_under_default_hops_outlives_its_only_first_hop` |
| lanes 3 | After two hops, `auto` is cut off beside funded channels | Partly fixed: [entry](bug-lanes-2-fewer-hops-after-two.md). Left: one stream is reset before that credit is used. Expected to fail: `a_user_who_has_given_up_two_hops_loses_no_stream_until_all_her_credit_is_gone` |
| lanes 4 | One session shows a two-hop channel and a direct one | Fixed: [entry](bug-lanes-2-fewer-hops-after-two.md) |
| keepers 4 | `verify` calls rows pruned if their only holder restarts | Fixed: [entry](bug-keepers-4-verify-calls-rows-pruned.md) |
| upgrade lead 3 | Root cannot read a key from a pipe | Fixed: [entry](bug-upgrade-leads.md) |
| stakes 4 | Witnesses that a restart replaced give nothing back | Fixed: [entry](bug-owners-6-backups-before-a-restart.md) |
| replays 1 | An export with no declared loss undoes a transfer | Fixed: [entry](bug-replays-1-export-guesses-unasked.md) |
| owners leads 1, 5 | The history lists undone channels; advice on pay in a bond is wrong | Fixed: [entry](bug-owners-leads.md) |
| owners leads 2, 6 | After a loss, sponsors are not told to repeat, and lost bytes are called in flight | Fixed: [entry](bug-owners-leads.md) |
| owners 8 | Relays are unpaid after a declared loss of over two days | Partly fixed: [entry](bug-owners-8-old-backup-unpaid-channels.md). Left: backups of over 90 days. Expected to fail: `a_ledger_that_goes_back_for_100_days_is_given_its_receipts` |
| links 3 | A short outage gets a relay listed as blocked | Fixed: [entry](bug-links-3-outage-called-blocking.md) |
| links 4 | Two kinds of newcomer never use their proxy | Fixed: [entry](bug-links-4-proxy-detour-unused.md) |
| links 5 | The library's `stop` keeps its folder while a call waits | Fixed: [entry](bug-links-5-stopped-library-keeps-folder.md) |
| datagrams 3 | A site of one family is never reached, though a known exit reaches it | Open: [entry](bug-datagrams-3-site-of-one-family.md). Expected to fail: `a_site_that_no_open_path_has_a_route_to_is_reached_by_another_known_exit` |
| datagrams 5 | A socket that closes before its first answer is paid for, for 2 minutes | Partly fixed: [entry](bug-datagrams-5-socket-closed-early.md). Left: a socket outside loopback that closes at once. Expected to fail: `a_stream_ends_at_once_if_a_socket_outside_loopback_closed_before_it_began` |
| datagrams 7 | Users without IPv6 get an IPv6 relay listed as blocked | Fixed: [entry](bug-datagrams-7-no-route-called-blocking.md) |
| datagrams 8 | Datagrams to one dead destination make a client drop healthy exits | Fixed: [entry](bug-datagrams-8-busy-after-failed-dials.md) |
| blames 2 | A program that sends datagrams and closes loses all but the first | Fixed: [entry](bug-blames-2-burst-then-close.md) |
| blames 3 | Behind a NAT to loopback, a UDP flow ends at its first answer | Open: [entry](bug-blames-3-nat-to-loopback.md). Expected to fail: `a_stream_to_a_device_behind_a_nat_to_loopback_lasts_while_it_sends` |
| blames 4 | Retries of a site that drops packets make a client drop healthy exits | Open: [entry](bug-blames-4-site-that-drops-packets.md). Expected to fail: `no_exit_is_dropped_for_retries_of_a_site_that_drops_packets` |
| links 6 | `wallet redeem` with a stopped client drops the invitation's relays | Fixed: [entry](bug-links-6-redeem-drops-relays.md) |
| links 7 | A join silently ignores a second link | Fixed: [entry](bug-links-7-join-ignores-second-link.md) |
| links 8 | `--invite` and `--network` rewrite a hand-kept `client.toml` | Fixed: [entry](bug-links-8-invite-rewrites-settings.md) |
| links leads | A detour during a join; `~` and sizes in settings; rare checks for blocking; passes after a restart | Partly fixed: [entry](bug-links-leads.md). Left: turns 2 |
| runbook 2 | A backup that is not of one instant loses a settled epoch | Fixed: [entry](bug-runbook-2-4-torn-backups.md) |
| runbook 3 | Such a backup stays `rolled_back` | Same as runbook 2 |
| runbook 4 | Such a backup heals, and then halts | Same as runbook 2 |
| trails 1 | Witnesses that no list names cannot give back the log before a restart | Fixed: [entry](bug-trails-1-unlisted-witnesses-and-a-restart.md) |
| trails 2 | A dropped branch gets in before replaced witnesses are heard | Fixed: [entry](../recovery.md) |
| trails 3 | Such a backup from before a restart of the network loses an epoch | Fixed: [entry](bug-trails-3-torn-backups-before-a-restart.md) |
| trails 4 | Such a backup that spans a log's first snapshot stays `rolled_back` | Fixed: [entry](bug-trails-4-backups-across-the-first-snapshot.md) |
| runbook leads | Callers stop a validator with a hard limit under about 1,000 files | Open: [entry](bug-runbook-leads.md). Expected to fail: `a_validator_that_may_open_only_400_files_keeps_some_for_its_disk` |
| runbook leads | Starting a relay that has unstaked bonds it again | Not a bug: [entry](bug-runbook-leads.md) |
| checks 1 | A prober's restored wallet does not know its balance | Fixed: [entry](bug-checks-1-restored-probers-balance.md) |
| checks 2 | Two uploads outlast their application's timeout | Open, not traced ([entry](bug-checks-2-slow-uploads.md)) |
| turns 2 | With no detour, a restart resets the backoff on passes | Fixed: [entry](bug-turns-2-restart-without-a-detour.md) |
| copies 6 | Restarts keep a user with a working detour cut off | Fixed, by undoing the fix of [turns 2](bug-turns-2-restart-without-a-detour.md) |
| turns 4 | Beside a second device, all connections are reset | Fixed: [entry](bug-turns-4-repeated-orders.md) |
| checks 3 | A client gives back a channel during a halt | Fixed: [entry](bug-checks-3-channel-given-back-in-a-halt.md), for a halt that it can recognise |
| W14 | A client renews a channel past a fifth of its wallet | Fixed: [entry](bug-w14-renewals-past-a-fifth.md) |
| D13 | A site changes its exit though that path still works | Partly fixed ([entry](bug-d13-sites-change-exit.md)). Left: a site leaves an exit where its own long download was slow, even if the site was the slow one; and the fix leaves a new path idle until new sites come. Expected to fail: `a_site_that_is_slow_itself_keeps_its_exit`, `sites_that_began_on_two_paths_spread_to_the_third` |
| trails lead | A restore just after a restart does not heal | Fixed: [entry](bug-trails-lead-restore-just-after-a-restart.md) |
| mends 1 | A backup that spans a restarted log's first snapshot loses an epoch, or halts | Fixed: [entry](bug-mends-1-epoch-before-the-first-snapshot.md) |
| mends 2 | A restore before a restarted log's first cosignature stays `rolled_back` | It halts, says so, and loses nothing by [the way out](../recovery.md): `a_restart_that_no_witness_has_cosigned_is_restored_by_another` |
| release | A dismissed witness brings old disks up to its release, and vouches for them | Fixed: [entry](bug-release-with-no-gap.md) |
| mends 3 | With late witnesses, a healed epoch gets another certificate | Fixed: [entry](bug-mends-3-late-witnesses-and-certificates.md) |
| finals 3 | A backup as in mends 1 loses an epoch if the network is restarted again before the restore | Fixed: [entry](bug-finals-3-torn-backup-and-a-second-restart.md) |
| record5 lead | Seven restored validators heal, vote, and stay halted | Open, as what is left of record 6: [entry](bug-record5-lead-retired-survivor.md). Passes: `a_final_block_of_which_only_the_votes_are_left_halts_the_log_and_a_restart_loses_nothing` |
| upgrade lead 6 | A stopped prober's balance is not known | Same as checks 1 |
| busy 1 | A test asks its resolver before that has started | Fixed: [entry](bug-busy-1-forwarder-starts-late.md) |
| busy 2 | An expected failure in its own process passes on any panic | Fixed: [entry](bug-busy-2-any-panic-passes.md) |
| checks 3 | One note is missing from the books after a restore | Not a bug: the check killed a client during a withdrawal, and the phrase finds the note ([entry](bug-checks-3-credit-unaccounted-for.md)) |
| checks 3 | The same five seeds break other promises | Same as J113 (`STALE`), J52 (`FEES`) and checks 2 (an upload) |
| handover 2 | After a restart of the network, a restored wallet pays a version 2 id again | Fixed: [entry](bug-handover-2-restart-hides-a-restore.md) |
| handover 3 | An id that a device on c20f3a7e has paid is paid again | Fixed: [entry](bug-handover-3-old-device-pays-an-id.md) |
| copies 3 | After a restart of the network, an id that a device on c20f3a7e paid is paid again | Fixed: [entry](bug-copies-3-restart-hides-an-old-device.md) |
| record5 1 | A gift that is reclaimed while it is being redeemed jams its taker's commands | Fixed: [entry](bug-record5-1-reclaimed-gift-jams-its-taker.md) |
| datagrams 9 | `send-list` skips wrong rows in silence | Fixed: [entry](bug-datagrams-9-rows-taken-for-comments.md) |
| copies 2 | An error's row is skipped if its amount has three parts | Fixed: [entry](bug-datagrams-9-rows-taken-for-comments.md) |
| copies 5 | A wrapped phrase is refused under a title; other invisible marks count as labels | Fixed for [labels](bug-datagrams-9-rows-taken-for-comments.md). The phrase is [ambiguous](bug-datagrams-10-title-makes-a-second-phrase.md), so its refusal is right |
| blames 1 | A wrapped phrase above advice restores the wrong wallet | Fixed: [entry](bug-datagrams-10-title-makes-a-second-phrase.md) |
| blames 5 | More error rows are skipped, and an empty comment is a label | Fixed: [entry](bug-datagrams-9-rows-taken-for-comments.md) |
| copies 7 | An older batch whose labels had an invisible line cannot be repeated | Not a bug: it is the cost of [datagrams 9](bug-datagrams-9-rows-taken-for-comments.md), and the changelog gives the step |
| datagrams 10 | A sound phrase is refused under a title | Fixed: [entry](bug-datagrams-10-title-makes-a-second-phrase.md) |
| record5 2 | A disk that hangs freezes the whole relay or client | Partly fixed: [entry](bug-record5-2-stalled-disk.md). Left: the client |
| datagrams 1 | An IPv6 relay makes IPv4 relays unreachable | Fixed: [entry](bug-datagrams-1-helpers-of-another-family.md) |
| datagrams 2 | A UDP flow stays dead, and paid for, after its exit's address changes | Fixed: [entry](bug-datagrams-2-flow-outlives-its-address.md) |
| datagrams 4 | An IPv6 relay announces an address that it has lost | Fixed: [entry](bug-datagrams-4-renumbered-within-a-prefix.md) |
| datagrams 6 | An exit's `source` is bypassed | Fixed: [entry](bug-datagrams-6-source-bypassed.md) |
| datagrams 11 | Behind NAT66, a relay announces the first address of its /56 | Fixed: [entry](bug-datagrams-11-nat66.md) |
| families 1a | A new IPv6 address costs a relay the rendezvous that its invitations name | Fixed: [entry](bug-families-1-3-new-ipv6-addresses.md) |
| families 1b | Between two firewalls, an invitation fails after the relay's next IPv6 address | Open ([entry](bug-families-1-3-new-ipv6-addresses.md)) |
| families 2 | A closed IPv6 port is announced as direct | Fixed: [entry](bug-families-1-3-new-ipv6-addresses.md) |
| families 3 | A deprecated address that is no longer routed stays announced | Fixed: [entry](bug-families-1-3-new-ipv6-addresses.md) |
| finals 1 | A relay that joins a second LAN announces that LAN's address | Fixed: [entry](bug-families-1-3-new-ipv6-addresses.md) |
| finals 2 | A reloaded form that had failed is told "Saved" | Fixed: [entry](bug-copies-1-and-4-old-forms.md) |
| families 4 | A UDP flow changes its port after a short loss of the exit's address | Not a bug: a cost of [datagrams 2](bug-datagrams-2-flow-outlives-its-address.md) |
| plan address | A plan takes `0.0.0.0` as a founder's address | Fixed: `a_plan_is_refused_if_it_leaves_out_witnesses_or_has_an_address_that_is_only_for_listening` |
| one block | One IPv6 /29 takes 45% of all bytes | Fixed: [entry](../address-blocks.md) |
| tun upkeep | Once IPv6 is turned off, no IPv4 rule comes back | Fixed: [entry](../routes-fail-closed.md) |
| tun guests | A guest's download hangs behind a narrow link, and crawls at 1% loss | Fixed: [entry](../tun-tcp.md#a-hotspots-guests) |
| app's LAN | An app's TUN sends private addresses to the exit | Fixed: [entry](../android.md#what-is-tested) |
| invite reload | Reloading an invitation form whose answer was lost pays twice | Fixed: [entry](../forms.md) |
| pages 15 | "Spent lately 0 B" in a halt, and a refused amount hides the last invitation | Fixed: [entry](../forms.md) |
| outside: hours | A relay keeps its hours in UTC when its zone cannot be loaded | Fixed: [entry](bug-hours-in-utc.md) |
| outside: machine | A relay misses a lost address, a dead resolver and a second address | Fixed: [entry](bug-relay-misreads-its-machine.md). Left: IPv6's `ip_nonlocal_bind` |
| users 3 | One user marks a quiet relay as blocked | Fixed: [entry](../blocking.md) |
| false rollback | After a clean restart, witnesses say that the disks have gone back | Fixed: [entry](../torn-disks.md#a-replay-is-not-a-rollback) |
| outside chain | A gateway's 403 passes for a sent transaction, and a pending one is called refused | Fixed: [entry](bug-outside-chain-answers.md) |
| record idle | A relay leaves its link idle after a probe | Fixed: [entry](../reading-a-link.md#a-probe-that-has-ended) |
| record redeem | `wallet redeem`, run again, calls the wallet's own gift spent | Fixed: [entry](bug-record-redeem-twice.md) |
| users 4 | A spent invitation is slow to say so | Not reproduced. In one run of each on the real programs, a newcomer was told in 0.3 s, and in 10.3 s by a mirror when her relays were blocked. With no way to the ledger she is told in 15 s that no relay answers. Test: `a_newcomer_behind_blocked_relays_is_soon_told_that_her_invitation_is_spent` |
| users 5 | Mirrors cannot be monitored | Fixed by `mirror --api`: `a_mirror_tells_its_operator_whether_it_reaches_the_ledger` |
| users 2 | `status` loses a node whose port was a flag | Fixed: [entry](bug-users-2-status-loses-a-node.md) |
| users 1, 6; outside exFAT | A halt's error means nothing; `wallet invite` needs a client; no key on exFAT | Fixed: [entry](bug-users-small-wallet-faults.md) |
| notes 1 | A note that another device spent is counted twice | Fixed: [entry](bug-note-taken-for-change.md) |
| outside phrase | A sheet with a seed phrase restores another wallet | Fixed: [entry](bug-outside-phrase-restores-another-wallet.md) |
| outside sale | A sale is said to be beyond recall while it can be called off | Fixed: [entry](bug-outside-sale-said-to-be-beyond-recall.md) |
| backups 1 | A backup from before a restart, or before most members left, heals only on the validator that made it | Fixed by [the way out](../recovery.md): `a_backup_serves_members_that_joined_after_it_though_every_other_key_is_lost` |
| backups 2 | A backup lacks `handover.bin`, so after a restart each validator must be restored from one | Fixed: [entry](../recovery.md) |
| backups 3 | A restored `validator.toml` appoints replaced witnesses again | Fixed: [entry](../backups.md) |
| backups 4 | A backup that lacks an epoch, even one that was declared lost, never heals empty validators | Fixed: [entry](../recovery.md#three-faults-that-an-outside-test-found-meanwhile) |
| backups 5 | `/health` blames a block when a file of notes is lacking | Fixed: [entry](../recovery.md#three-faults-that-an-outside-test-found-meanwhile) |
| backups 6 | `verify` calls an epoch pruned whose rows were declared lost | Fixed, unless no earlier epoch has rows: [entry](../recovery.md#three-faults-that-an-outside-test-found-meanwhile) |
| backups 7 | A second restart from the same backup and files undoes the first one's payments | Fixed: [entry](../recovery.md#a-second-restart-from-the-same-files) |
| backups 9 | A restart from old disks undoes payments, though the witnesses have them | Fixed: [entry](../recovery.md#a-second-restart-from-the-same-files) |
| backups 8 | Members that joined at a restart cannot use a backup from before it without a loss | Fixed: [entry](../recovery.md#the-ended-logs-key-for-those-who-join) |
| no beacon | With no beacon, a relay that claims 0 is shown the wrong reason | Fixed from version 4: [entry](../scoring-crate.md#a-fault-that-was-kept) |
| stops 4 | A stop succeeds though the site has reset the upload that it waited for | Fixed: [entry](bug-n202-a-stop-cuts-an-answered-upload.md) |
| stops 5 | A stop counts an answered request as cut, if its exit falls silent just then | Fixed: [entry](bug-n202-a-stop-cuts-an-answered-upload.md) |
| stops 6 | A second signal within 0.2 s of the first cuts an upload, and the stop succeeds | Fixed: [entry](bug-n202-a-stop-cuts-an-answered-upload.md) |
| stops 7 | A stop succeeds though it let an upload finish whose exit had just died | Fixed: [entry](bug-n202-a-stop-cuts-an-answered-upload.md) |
| stops 8 | A busy client's stop drops plain requests that it had not read, and succeeds | Fixed: [entry](bug-n202-a-stop-cuts-an-answered-upload.md) |
| routes 1 | After a crash and a reload, a dial from an ended server's port, or a tied socket to port 65535, goes out directly | Fixed for programs that are not root's: [entry](../routes-fail-closed.md#dials-from-an-ended-servers-port-and-to-port-65535). Expected to fail: `not_even_root_dials_from_an_ended_servers_port_after_a_crash_and_a_firewall_reload` |
| leaving 1 | `unstake relay` does not wait for receipts that the relay has yet to claim | Fixed: [entry](../held-pay.md) |
| counts 1 | A relay that is killed in a halt forgets up to a minute of what it carried, and its statement shows none of those receipts | Fixed: [entry](../receipt-log.md#the-count-of-what-was-carried) |
| backups 10 | `restore` cannot put back a `handover.bin` that is named without a folder | Fixed, with no test. The empty parent of that path was opened as a folder. |
| rest 1 | A client whose visits are short never reports a blocked relay | Fixed: a check keeps it awake ([entry](../idle-client.md)) |
| teams 1 | A lying prober books every partner, so a fast relay scores one prober's link | Fixed: [entry](../probing-in-teams.md#a-liar-can-book-every-partner) |
| teams 2 | A lying lead's unpaid fetches stall honest partners, and scores are withheld | Fixed: [entry](../lying-partners.md#a-lying-lead) |
| teams 3 | Lying partners take 13% from an honest relay | Fixed, except near the limit of a team: [entry](../lying-partners.md#lying-partners) |
| teams 4 | A partner that answers first takes its share of a pull with the lead's money, and none of it counts | Fixed: [entry](../attacking-teams.md#partners-that-smear) |
| teams 5 | A partner shows its lead's claim on two connections | Fixed: [entry](../attacking-teams.md#partners-that-smear) |
| teams 6 | A partner has its lead's priority for a download that it pays for itself, so a ring took 10% from relays in a run | Open: `a_partner_has_no_priority_for_what_it_pays_for_itself` |
| teams 7 | In a new prefix, false counts and tip-offs gain more than their limits | Open, but smaller: [entry](../attacking-teams.md#cheats-in-a-new-prefix), and `tip_offs_gain_at_most_a_quarter_in_a_new_prefix` |
| votes 1 | `approve exit` takes a prober's id, and the reverse; a non-member's vote is refused only after 20 s; an idle relay blames the hosting list though every relay is on it | Fixed: `the_hosting_list_is_not_blamed_where_every_relay_is_on_it`, and the start of `a_relay_goes_on_claiming_when_the_only_validator_in_its_file_has_left`. An id with no stake yet can still be approved in the wrong role |
| exits 1 | An evicted exit keeps its users | Fixed: [entry](../entry-through-volunteers.md#an-evicted-exit-kept-its-users) |
| redeem 2 | Two copies of a key that redeem one gift at the same moment can both report all of it | Fixed: [entry](bug-redeem-2-two-copies-report-one-gift.md) |
| backups 11 | Emptied witnesses vouch that no block is missing | Fixed: [entry](../forgetful-witnesses.md) |
| backups 12 | Nodes do not follow a restart after a repeated ceremony, or on a first day with a witness replaced | Fixed: [entry](../recovery.md#restarts-that-nodes-did-not-follow) |
| routes 2 | A kill while the gate is being set again leaves none | Fixed: [entry](../routes-fail-closed.md) |
| hello 1 | Bytes that follow a hello inside its record reach the site twice when the connection moves | Fixed: [entry](../firewall-rules.md#a-silent-exit) |
| freezes 1 | With most relays frozen, a first page over two hops or a first download over one can be lost, and `status` says "connected" | Fixed for two hops, and for `status`: [entry](../firewall-rules.md#two-hops-among-frozen-relays). Left: with one hop that download crawls. Expected to fail: `with_one_hop_a_download_from_a_frozen_exit_is_prompt` |
| rest 2 | An idle client does not always rest while the ledger is unreachable | Fixed: the wallet's retries looked like uploads, and each began the 45 s again. Its test failed on 9 of 30 seeds, and now on none. We first blamed a granted opening, and then a missing timer |
| backups 13 | Replaced witnesses, emptied with the validators, are appointed again and let settled epochs change | Fixed, and tested only in the simulation: [entry](../forgetful-witnesses.md) |
| backups 14 | Empty and old disks on over a third of the witnesses, or founders' images from before a restart with its new witnesses emptied, drop payments silently | Fixed for empty disks, and for a restart that declared no loss: [entry](../forgetful-witnesses.md). No fix possible for old disks on over a third, or for a founding that is undone on every disk. Expected to fail: `validators_notice_that_over_a_third_of_the_witnesses_have_old_disks`, `founders_notice_that_they_and_every_witness_have_gone_back_to_the_founding` |
| gifts 1 | A giver who has lost her files repeats an allowance as a plain gift, and cannot revoke it | Fixed: [entry](../allowances.md) |
| gifts 2 | A declared loss undoes a revocation, and nobody is told | Fixed: [entry](bug-gifts-2-loss-undoes-a-revocation.md) |
| phone 1 | `--app` sends private addresses to the exit | Fixed: [entry](../android.md) |
| hangup 1 | SIGHUP counts as a clean stop, so a covered machine goes direct | Fixed: [entry](bug-hangup-1-lost-terminal-opens-the-machine.md) |
| plans 1 | A plan or a `validator.toml` may name validators as witnesses, or a single witness | Fixed: the first is refused. Under four get a warning, since devnets and the way out of a halt use short lists. A validator knows only the members in its saved list. |
| addresses 1 | A relay that validators see at different addresses says that none could be reached | Fixed: `a_relay_that_validators_see_at_different_addresses_is_told_so` |
| backups inside 1 | `validator backup` takes a folder inside `data` | Fixed: it is refused, also through a link or `..` |
| messages 4 | A relay that has left is told that its pay is held; a month is shown in seconds; a user who has an allowance is only told to buy; `relay init`, `redeem` and `history` each leave something out | Fixed. `--every 1m` is still a minute, and is shown as `1min`. |
| invitations 4 | The same named `gift --invite` fails once the `.campaigns` file is lost | As designed, and its message now says that they are found. Only that file has their relays, so printing them [costs new passes](bug-wallet-13-name-paid-again.md), and success with no links would mislead a script. |
| backups 15 | A backup just after the first witnesses' appointment succeeds, though their copies begin after it | Fixed, unless the network or the validator has opted out of witnesses, when it warns: `the_first_backup_that_succeeds_after_witnesses_are_named_brings_back_every_later_payment` ([entry](../backups.md#what-we-had-wrong)) |
| alerts 1 | `UsersCutOff` clears while the blackout lasts, after 6 hours at most | Fixed, and so is `CountryCutOff`: [entry](../blackouts.md#the-alert) |
| era change | A row that is read just as an era begins makes a validator call its epoch's file damaged, and fetch it again | Fixed: `an_era_that_begins_during_a_read_does_not_make_a_sound_file_look_damaged`. The cause was found by reading, after one failed run |
| first era | On a network founded at version 4, released relays and clients know of no witnesses for 13 weeks, and not for a day | Fixed: [entry](bug-j84-to-j86-old-keys.md) |
| bypass 1 | A `bypass` that was set by `/v1/tun` gives way to `client.toml` at a restart | Fixed: [entry](bug-bypass-1-list-lost-at-a-restart.md) |
| restores of dials 1 | `--accept-lost-dials` leaves a restored user with no exit | Fixed: [entry](bug-p8-forgotten-dials.md#accepting-the-risk-left-no-exit) |
| probers 1 | After every prober was paused for 15 s, none probed for five epochs | One possible cause is removed, and one is open: [entry](bug-probers-1-no-probes-after-a-pause.md) |
| passes 1 | A client that was off for over a day can buy a pass that it does not need | Fixed: [entry](bug-passes-1-bought-without-the-ledger.md) |
| money 1 | An outside check (seed 9701, at fa889ef9) could not find 64 MiB of a restored wallet | Not a bug: the check adds up readings from before and after a withdrawal ([entry](bug-checks-3-credit-unaccounted-for.md#seed-9701)) |
| halts 1 | In the same run five transfers failed in halts or outages with credit prepaid, one user stalled for 31 s, and receipts settled after 21.5 s where 18 are allowed | Partly fixed ([entry](bug-halts-1-seed-9701.md)): channels are no longer given back in a halt. The check counted its own pause in the stall. The four uploads and the wait are put down to an overloaded machine, which is not proved, and have no test. |
| starved 1 | Validators on a twelfth of a core settle after 33 to 42 s, in epochs of 10 s | Open, with no test but the outside check. It is probably worse since relays stopped resending: [entry](../measured-again.md#starved-validators-settle-late) |
| bypass 2 | While the page's switch for the TUN is on, a rule that is deleted from `client.toml` stays direct | Fixed: [entry](bug-bypass-2-list-stored-twice.md) |
| floors 1 | A slow validator's consensus engine panics with "floor finalization epoch unavailable" | Fixed: [entry](bug-floors-1-committee-is-gone.md) |
| inputs 1, 2 | A stranger's requests, or a lying validator's replies, exhaust a node's memory | Fixed: [entry](bug-inputs-1-2-decoding-kills-nodes.md) |
| limits 5 | A validator that is cut off reports no traffic | Fixed: [entry](bug-limits-5-stale-usage.md) |
| delay 3 | Validators that are far apart cannot connect again | Fixed: [entry](bug-delay-3-far-validators-never-connect.md) |
| tools 7 | A motion with enough votes stays waiting, if the committee shrank after them | Open, since it needs a new rule of the ledger. Expected to fail: `a_motion_passes_once_its_votes_are_a_quorum_of_a_smaller_committee` |
| tools 8 | A validator that returns after a restore crashes the others | Fixed for an honest one: [entry](bug-tools-8-dropped-branch.md). Expected to fail: `a_liar_with_a_dropped_branch_makes_nobody_set_its_log_aside` |
| restores 2 | A slow restore from witnesses says `needs_operator` | Fixed: [entry](bug-restores-2-3-slow-links.md) |
| restores 3 | Empty validators discard the one restored validator's snapshot whenever it is late | Partly fixed: [entry](bug-restores-2-3-slow-links.md). Left, with no test: they replay witnesses' copies instead |
| limits 1 | A witness that was away cannot catch up after a power cut, and the ledger halts | Fixed: [entry](bug-limits-1-returning-witness.md) |
| limits 2 | One burst halts the ledger for good if two witnesses have slow links | Fixed: [entry](bug-limits-2-burst-halts-slow-witnesses.md) |
| limits 3 | After a short pause of two witnesses, the ledger crawls while the load lasts | Fixed: [entry](bug-limits-3-hiccup-cripples-ledger.md) |
| limits 4 | A wiped validator on a slow link never returns, and calls for a restart of the network | Fixed: [entry](bug-limits-4-wiped-validator.md) |
| limits 6 | Witnesses report a rollback after a clean restart, if two start late | Fixed: [entry](bug-limits-6-false-rollback.md) |
| limits lead 1 | Witnesses cannot give back a run of over 128 MiB that only its last block proves final | Open, from the code, with no test. Validators halt, and the way out is an export: [entry](../pulling-what-is-lacking.md#what-is-left) |
| tools 1 | A backup from before the sitting witnesses succeeds, and cannot be brought up to date | Fixed: [entry](bug-tools-1-backup-before-new-witnesses.md) |
| tools 2 | After a restart, witnesses delete the ended log's newest copies first | Fixed: [entry](bug-tools-2-newest-copies-pruned-first.md) |
| tools 3 | An export from an old backup ignores the survivors' disks | Fixed: [entry](bug-tools-3-export-ignores-own-disk.md) |
| tools 4 | Witnesses fill a disk of 4 GB, and halt the ledger | Fixed: [entry](bug-tools-4-witnesses-fill-their-disks.md) |
| tools 5 | An export drops a backup's damaged old epoch without a word | Fixed: [entry](bug-tools-5-rotten-epoch-dropped.md) |
| tools 6 | A failed read passes for an empty or missing file, and `export-copies` miscounts | Fixed: [entry](bug-tools-6-failed-reads.md) |
| tools 9 | A damaged `handover.bin` makes a whole backup unusable | Fixed: [entry](bug-tools-9-rotten-handover.md) |
| tools leads 2 to 5, 7, 8 | `--after` across a restart; backups that lack epochs, drop merged notes or copy damaged papers; a restart that waits for replaced witnesses | Fixed: [entry](bug-tools-leads.md) |
| lists, backups | A full backup disk keeps leftovers, and `BackupStale` blames a restored validator | Fixed: [entry](bug-lists-backup-leftovers-and-alert.md) |
| old backups | Witnesses delete blocks that no backup has | Partly fixed: [entry](../witness-retention.md). They still do once their disks are full |
| export's memory | An export holds every replayed epoch in memory | Fixed, and not measured at full size: [entry](../best-base.md#memory) |
| clients4 1 | A program that sends and closes loses its data, if it has left anything unread | Fixed: [entry](bug-clients4-1-last-message-is-lost.md) |
| clients4 2 | The proxies drop the end of a whole answer, which is paid for | Fixed: [entry](bug-clients4-2-reset-drops-a-paid-tail.md) |
| clients4 3 | A moved connection misses what its site had sent | Fixed: [entry](bug-clients4-3-moved-connection-loses-data.md) |
| clients4 4 | A cut download from a bypassed site passes for a whole one | Fixed: [entry](bug-clients4-4-bypassed-cut-looks-whole.md) |
| clients4 5 | A stop cuts an upload to a bypassed site, and exits with 0 | Fixed: [entry](bug-clients4-5-stop-hides-a-cut-bypassed-upload.md) |
| clients4 6 | Another device reaches this one's loopback | Fixed: [entry](bug-clients4-6-guest-reaches-loopback.md) |
| clients4 9 | Ctrl-C leaves a TUN's machine offline | Fixed: [entry](bug-clients4-9-stop-leaves-machine-offline.md) |
| clients4 10 | A TLS hello of over 16 kB hangs | Fixed: [entry](bug-clients4-10-long-hello-hangs.md) |
| clients4 11 | Closed connections to a bypassed site fill the proxy or the TUN | Fixed: [entry](bug-clients4-11-closed-connections-fill-the-proxy.md) |
| clients4 12 | With `--app`, one program's datagrams take the device offline | Fixed: [entry](bug-clients4-12-app-flows-block-the-device.md) |
| clients4 13 | A TUN's connection outlives its bypassed site, or its guest | Fixed: [entry](bug-clients4-13-tun-bypassed-connection-hangs.md) |
| clients4 lead 4 | A site's goodbyes after a clean close count against the exit | Fixed: [entry](bug-clients4-lead-4-goodbyes-blame-the-exit.md) |
| record2 3 | After a restart of the network, one call keeps the proxies closed | Fixed: [entry](bug-record2-3-restart-closes-the-proxies.md) |
| stops 9 | An exit that never confirms an upload holds a stop for ever | Fixed: [entry](bug-stops-9-unconfirmed-upload-holds-a-stop.md) |
| connectors 1 | A finished upload is cut when its site speaks after the close | Fixed: [entry](bug-connectors-1-progress-lines-cut-a-closed-upload.md) |
| connectors 4 | A bypassed name is tried at one address only | Fixed for [the proxies](bug-connectors-4-bypassed-flow-tries-one-address.md) and [the TUN](bug-connectors-4-tun-looks-up-one-family.md) |
| connectors 5 | One ICMP error ends a bypassed UDP flow | Fixed: [entry](bug-connectors-5-icmp-error-ends-a-bypassed-flow.md) |
| connectors 6 | Abandoned uploads to a hung site starve other uploads | Partly fixed: [entry](bug-connectors-6-abandoned-uploads-starve-the-rest.md). Expected to fail: `two_hundred_streams_that_are_not_read_leave_the_next_a_useful_window` |
| connectors 7 | Paused downloads slow the others at their exit | Open ([entry](bug-connectors-7-paused-downloads-starve-the-rest.md)). Expected to fail: `three_hundred_paused_downloads_do_not_slow_another_tenfold` |
| connectors 9 | The TUN drops a paid tail after a pause of 10 s | Fixed: [entry](bug-connectors-9-tun-drops-a-paid-tail.md) |
| money4 1 | After `confirm-history`, a key can lock no credit | Fixed: [entry](bug-money4-1-confirmed-history-blocks-swaps.md) |
| money4 2 | A restored client collects no allowance | Fixed: [entry](bug-money4-2-restored-client-collects-nothing.md) |
| money4 3 | A cap misses the links that are finished afterwards | Fixed: [entry](bug-money4-3-cap-misses-later-links.md) |
| money4 4 | A giver's history counts returned allowances twice, or not at all | Fixed: [entry](bug-money4-4-history-miscounts-returns.md) |
| money4 5 | A holder of two allowances is not told of a revocation | Fixed: [entry](bug-money4-5-holder-of-two-is-not-told.md) |
| money4 6 | A treasury's `wallet balance` does not make a lost revocation again | Fixed: [entry](bug-money4-6-treasurys-balance-redoes-nothing.md) |
| money4 7 | A newcomer's first gift is reported as worth her whole account | Fixed: [entry](bug-money4-7-first-gift-counts-other-credit.md) |
| money4 8 | A relay's `POST /v1/sell` sells an old id again | Fixed: [entry](bug-money4-8-relay-api-sells-an-old-id.md) |
| money4 9 | An allowance that is redeemed again after a loss never renews | Fixed: [entry](bug-money4-9-retaken-allowance-never-renews.md) |
| money4 10 | A lost `gifts reclaim single` is not made again | Fixed: [entry](bug-money4-10-single-reclaim-not-redone.md) |
| money4 leads | A 17th allowance, an empty giver's lost file, an unreported period, a stopped decision, and a giver who is not told that she is short | Fixed: [entry](bug-money4-leads.md) |
| inputs 5 | A gift that its holder kept is listed as returned | Fixed: [entry](bug-inputs-5-kept-gift-listed-as-returned.md) |
| pages4 1 | A second invitation pays twice | Fixed: [entry](bug-pages4-1-second-invitation-pays-twice.md) |
| pages4 2 | A revoked allowance is still promised | Fixed: [entry](bug-pages4-2-revoked-allowance-still-promised.md) |
| pages4 11 | A tiny invitation shows as taken, and Back shows the seed phrase | Fixed: [entry](bug-pages4-11-tiny-gifts-and-the-phrase.md) |
| tools5 1 | After a loss that undoes a change of era, undone payments are called done | Fixed: [entry](bug-tools5-1-lost-era-hides-undone-payments.md) |
| tools5 6 | The first listing after a loss calls an undone gift taken | Fixed: [entry](bug-tools5-6-7-commands-miss-a-loss.md) |
| tools5 7 | A wallet with no client never redeems its undone gift again | Fixed: [entry](bug-tools5-6-7-commands-miss-a-loss.md) |
| clients5 2 | A purchase asks for payment hours after its deadline | Fixed: [entry](bug-clients5-2-stale-purchase-asks-for-payment.md) |
| scores4 1 | After an outage, probers lose whole pulls to relays | Fixed: [entry](bug-scores4-1-unused-channels-fill-the-allowance.md) |
| scores4 2 | No relay can score over 1.03 Gbps | Fixed: [entry](bug-scores4-2-no-score-over-a-gigabit.md) |
| scores4 3 | A relay that missed the first dial is pulled for one small channel | Fixed: [entry](bug-scores4-3-a-reboot-shrinks-pulls.md) |
| scores4 4 | A prober reports its own upload as the relay's speed | Open. Its fix let relays skip pulls, and was undone: [entry](bug-scores4-4-a-slow-upload.md) |
| scores4 5 | After validators restart, no lead finds a partner | Fixed: [entry](bug-scores4-5-restart-forgets-partners.md). Left, with no test but the outside script: [teams can still read low in an epoch that was mostly a halt](../first-fixes-under-load.md) |
| scores4 6 | At a full relay, partners evict their own lead | Fixed: [entry](bug-scores4-6-partners-evict-their-lead.md) |
| scores4 7 | A slow lead with an idle partner reports its own limit | Partly fixed: [entry](bug-scores4-7-an-idle-partner.md). Expected to fail: `a_lead_that_is_too_slow_even_with_partners_blames_no_relay_when_one_of_them_is_idle` |
| scores4 8 | A paused prober blames the relay | Fixed: [entry](bug-scores4-8-a-paused-prober.md) |
| scores4 9 | With the census voted off, rows still deal by the last one | Fixed in `relay explain` and the explorer. Open in the rows and on the relay's page: [entry](bug-scores4-9-census-voted-off.md) |
| inputs 3 | A lead kills its partners with long orders | Fixed: [entry](bug-inputs-3-4-a-leads-orders.md) |
| inputs 4 | A prober makes others dial their own loopback | Fixed: [entry](bug-inputs-3-4-a-leads-orders.md) |
| outside: origin | `prober init` takes 0.0.0.0 as its origin | Fixed: [entry](bug-outside-prober-takes-a-listening-address.md) |
| record2 1 | A relay with a full disk works on, and loses those receipts | Fixed: [entry](bug-record2-1-full-disk-relay-works-unpaid.md) |
| code 4 | A shortage of files, an unreadable file or a flipped header drops receipts that a relay had kept | Fixed: [entry](bug-code-4-kept-receipts-dropped.md) |
| record6 1 | A relay whose disk hangs still freezes | Fixed: [entry](bug-record6-1-hung-disk-freezes-a-relay.md) |
| record6 2 | After a partition, a relay's statement lacks epochs | Fixed: [entry](bug-record6-2-statement-lacks-epochs.md) |
| tools5 5 | A relay that leaves and comes back never shows its last pay | Fixed: [entry](bug-tools5-5-returning-relay-lacks-its-last-pay.md) |
| record2 2 | A relay that is cut off while an era begins refuses its channels | Fixed: [entry](bug-record2-2-cut-off-relay-and-a-new-era.md) |
| record2 4 | A client never goes back to volunteers that have been away | Open for a user who never pauses for 25 s; fixed for one who does: [entry](bug-record2-4-volunteers-never-come-back.md) |
| record2 5 | A resting client says that it is connected when it is not | Fixed: [entry](bug-record2-5-resting-client-says-ready.md) |
| service 1 | A blocked user with no credit misses new keys | Fixed: [entry](bug-service-1-blocked-user-misses-new-keys.md) |
| service 4 | With no credit, each new connection hangs for 20 s | Fixed: [entry](bug-service-4-empty-wallet-hangs.md) |
| lists | A mirror serves its old certificate after a renewal | Fixed: [entry](bug-lists-mirror-serves-an-expired-certificate.md) |
| pages4 5 | The saved proxy is invisible, and Save deletes it | Fixed: [entry](bug-pages4-5-saved-proxy-is-invisible.md) |
| clients4 16 | A resting client goes on calling out | Partly fixed, and open: [entry](bug-clients4-16-resting-client-calls-out.md) |
| lists, PAC | A browser with the PAC address goes directly once the client has died | Fixed, with an upgrade step: [entry](bug-lists-pac-goes-direct.md) |
| lists, words | Each word of a bypass file becomes a domain | Fixed: [entry](bug-lists-bypass-file-takes-words.md) |
| lists, long | A country's list slows the TUN's start, and the page cannot turn it on | The page is fixed, and the start partly: [entry](bug-lists-long-lists-under-the-tun.md) |
| clients4 7 | A guest of the TUN can list the sites that its user has looked up | Fixed, unless a DNS server runs on the machine: [entry](bug-clients4-7-guest-reads-lookups.md). Expected to fail: `a_guest_of_this_machines_resolver_cannot_reach_a_site_that_the_user_has_just_looked_up` |
| connectors 3 | `POST /v1/tun` brings back a list that was just emptied | Fixed: [entry](bug-connectors-3-switch-brings-back-a-list.md) |
| connectors 10 | A bypassed search domain's hosts go through an exit | Fixed for the machine's own connections: [entry](bug-connectors-10-bypassed-search-domain.md) |
| clients4 8, 14 | A seek in a download, or a rest, moves other sites to another exit | Open, with no test but the outside scripts |
| clients4 15 | A user's own outages pass for a firewall | Open, with no test but the outside script |
| connectors 8 | Connections that need no answer move every site off an honest exit | Open, with no test but the outside script |
| outside: addresses | A relay calls its own second address wrong, and misses a lost IPv6 address under `ip_nonlocal_bind` | Open, with no test but the outside scripts |
| endings 1 | Reset uploads to a hung site fill the exit or the proxy, and hold a stop for an hour | Fixed: [entry](bug-endings-1-reset-uploads-fill-the-exit.md) |
| endings 2 | A whole, answered upload is reported as cut | Fixed, except behind an exit of 30d6a837: [entry](bug-endings-2-answered-upload-counted-as-cut.md) |
| endings 3 | A last message to a bypassed site times out unreported | Fixed: [entry](bug-endings-3-timeout-taken-for-a-refusal.md) |
| endings 4 | Under a TUN, this machine's `sendto` to a bypassed name for this machine is dropped | Open: [entry](bug-endings-4-own-sendto-taken-for-a-guests.md) |
| scores4 10 | Two relays that slow down together skip their pulls | Fixed, by undoing the fix of scores4 4: [entry](bug-scores4-10-two-relays-skip-their-pulls.md) |
| scores4 11 | New neighbours let a relay skip a team's pull | Fixed: [entry](bug-scores4-11-newcomers-widen-an-excuse.md) |
| scores4 12 | A relay shortens its pull by its claim | Fixed: [entry](bug-scores4-12-a-claim-shortens-a-pull.md) |
| money4 11 | Repeating an old revocation turns a returned link into a paid one | Fixed: [entry](bug-money4-11-a-repeat-turns-a-return-into-a-payment.md) |
| lists, places | A hosting list takes a home provider; a list of countries takes a continent for one, and calls a compressed file bad text | Open, with no test but the outside scripts |
| hand-in 1 | A wallet that runs only briefly hands in nothing | Fixed: [entry](bug-hand-in-1-short-runs.md) |
| halts 2 | After a halt, one missing validator delays every payout by 8 s | Fixed: [entry](bug-halts-2-remembered-delay.md) |
| halts 3 | Relays show nothing to validators that are restored twice in one halt | Fixed: [entry](bug-halts-3-second-restore-shown-nothing.md). Left, with no expected failure: the calls that it takes |
| halts 4 | A relay learns its payout late if its validators go just after they have answered | Fixed: [entry](bug-halts-4-payout-waits-for-silent-validators.md) |
| hops 1 | The upgrade forgets `--hops two` if the settings say `hops = "one"` | Open, with no test. An old log of dials is taken to have been written under `"auto"`. |
| hops 2 | After `--hops two` is refused, a start with only the advised `--accept-lost-dials` has one hop | Open, with no test. A refused choice is not remembered. |
| service, alerts | A blackout's alert clears while it lasts; an eviction takes a mistyped id, and a newcomer uses an evicted exit | Open, with no test but the outside scripts |
| record2 6 | Fees take 6.7% of a small gift | Open, with no test but the outside script |
| census, low | Relays that share one link are now and then dealt only half of it | Open, and today's seeds miss it: [entry](bug-j38-honest-scores-read-low.md) |
| clocks | With two of seven validators down and one clock 10 s behind, the log crawls | Open: [entry](bug-clocks-slow-log-with-f-down.md). Expected to fail: `with_two_of_seven_down_and_one_clock_10_s_behind_the_log_keeps_its_pace` |
