# endings 3: A last message that timed out is taken for a refused goodbye

- **Found by** an outside test of the fix in [how a connection ends](../how-a-connection-ends.md).
- **How it showed.** A bypassed site greeted, and its route died. A program sent 500 bytes and closed. The stop waited 75 s, and succeeded with nothing counted.
- **Cause.** Up to 1 KiB after an answer is excused if the site refused it, and any dead socket passed for a refusal.
- **Fix.** A refusal takes a round trip, and a timeout 75 s. Bytes that were still unacknowledged after half of that are not excused.
- **Rejected.** Noting the socket's error. It is given once, to whichever call comes first, and after the site's end nothing reads.
- **Tests.** `last_words_that_a_bypassed_site_meets_with_silence_are_a_cut_upload`. Its silence is a shut window, since a simulated loopback has no route to lose.
