# N135: A restart from an export that the survivors have overtaken loses confirmed transfers

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** Two survivors exported, and started again. A third validator came back for a while, and a transfer of 50 GB was confirmed. The ceremony took the old handover: the payee had 1 GB of 51, and a settled epoch had another root.
- **Cause.** A survivor compared the plan only with the note of its last export, which nothing ended.
- **Fix.** A start voids that note before the validator can get a block, and fails if it cannot. `found` then refuses until there is a new export.
  The old log may also go on after the ceremony, so a survivor checks the note again at its first start on the new network.
- **Tests.** `a_refused_export_leaves_the_last_in_force_unless_the_validator_has_run_since`, `a_survivor_whose_old_log_has_gone_on_since_the_ceremony_does_not_begin_the_new_one`.
- **Cost.** A survivor that is started after its export must export again, even if it got no block. The check is each survivor's own, so founders who are a quorum without any survivor can still begin.
- **Tries at breaking it.** The tester's case now ends with `found` refusing the old handover.
  A tester's survivors were rebooted into the old network, twice, and lost none of 159 transfers. But a note that the service could not read was taken for none, which brought the loss back, and one that it could not write stopped the new network at block 1. The first now stops a start, and the second is a warning on the new network (`a_note_of_an_export_that_cannot_be_read_*`, `an_export_that_cannot_be_voided_*`). Both of the tester's cases were run again.
  A later tester's survivors, whose old log had gone on, refused the new network, and a second ceremony kept all 53 GB.
