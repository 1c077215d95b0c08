# review 12: The UDP replay window reopens

**Fixed.**

- **Found by** an outside review.
- **How it showed.** After 30,000 packets at 1% loss and one late packet, 3,960 of 3,960 replays were admitted.
- **Cause.** Forgotten numbers were refused only while all 256 ranges were in use, and a late packet joins two.
- **Fix.** The window has a floor that only rises.
- **Tests.** `a_forgotten_number_stays_refused_after_a_late_one_has_joined_two_ranges`.
- **Rejected.** Stretching the oldest range down to 0. Ranges are acknowledged, so lost packets would be too.
- **Cost.** None.
