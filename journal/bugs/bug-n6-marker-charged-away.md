# N6: A poor wallet's marker is charged away, or never placed

**Fixed.**

- **How it showed.** A reviewer's busy wallet of 400 MiB restored under half of it once its generation was void. One with seven notes of 64 MiB restored nothing.
- **Cause.** A [marker](bug-w12-void-generation.md) took a note of under 1/8 of the free credit. Under 512 MiB that could be a pass's note of 1 MiB, which is
  exactly [the fee for a small account](bug-k12-free-accounts.md), or there was none.
- **Fix.** A marker always holds more than that fee. A wallet that has no such note to spare gets one, by breaking a larger one if it must.
- **Tests.** `a_marker_outlasts_the_fee_for_a_small_account`, `a_busy_wallet_with_only_large_notes_breaks_one_for_its_marker`.
- **Cost.** A busy wallet with under 512 MiB free has at least 4 MiB set aside, and pays 1 MiB of it, which its balance shows only once the marker comes back.
  One that never has 4 MiB free places no marker.
- **Tries at breaking it.** By reading only. The fee is charged once, so it cannot empty a marker, and a failure to get the note does not stop the rest of the wallet's upkeep. Nothing was found.
