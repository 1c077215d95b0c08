# W3: One lying validator makes a restore succeed without the wallet's notes

**Fixed.**

- **How it showed.** A restore returned `Ok` with 8,254,390,272 of 8,588,886,016, and later starts never looked again.
- **Cause.** "Never paid for" was the mint's `None`, which has no certificate, and one answer was enough.
- **Fix.** The ledger answers a new certified query, `Issued`, and the mint is asked only for the notes that it names. Counting f + 1 answers would not do: a
  relay that lies can send every request to one validator. A withheld note is now an error, after which `Uplink::ask_several` has a relay ask other validators.
  That also ends a hang, in which a liar behind an honest relay withheld ordinary withdrawals. A block's lookups now keep every answer for a fingerprint, since
  a later payment for the same point would otherwise hide the first from validators that had flushed it.
- **Tests.** `a_restore_through_a_relay_finds_everything_though_one_validator_of_four_lies`,
  `a_restore_finds_everything_though_the_liar_is_four_seconds_quicker_than_the_rest`, `paying_for_a_blinded_note_again_does_not_hide_the_first_payment`,
  `asking_several_reaches_an_honest_validator_even_through_one_relay`. Two tests changed:
  `a_liar_can_neither_hide_notes_nor_misprice_them` now expects an error from a lone liar, where it expected a partial list; and the snoop in `blindness.rs`
  also reads the new query.
- **Cost.** A new query. A search's blinded points are in the log, where before they went to every validator. A search that finds notes takes one more round
  trip.
- **Tries at breaking it.** Read only: `Issued` at a generation's boundary, with flushed nullifiers, and against the mint's own lookup. No fault was found. The
  snoop in `blindness.rs` is as strict as before. The liar's test was not: its liar failed at the query, or by a short list, so mispricing went unchecked. It
  now also has one that only misprices and one that only withholds, and passes.
  Another reviewer read that change, and finds it stricter: the old liar is kept, under the same assertions.
