# N250: On a crawling link, a user's uploads and requests stop her downloads for good

**Fixed.** Two rules let short or urgent bytes go first, and neither had a bound. When those bytes alone filled a session's share, its other streams got nothing.

- **Found by** the first fresh seeds on the new session: 3 of 714 broke `Hang`. On real programs, three users of two relays of 600 kbps [got no byte for 40 to 48 s](../tcp-beside-udp.md#results), while they went on signing for uploads.
- **First cause.** Short chunks, and on a crawling link all uploads, may overdraw the session's next quanta. Each quantum repaid that first, and an upload drew on it again at once.
- **Second cause.** Express packets always went before bulk. A user with dozens of small requests and one slow lane always had one waiting.
- **Fix.** The overdraft never takes two whole quanta in a row. Bulk that has waited for 3 s sends one packet. The first alone mended two of the three seeds.
- **Tests.** `endless_short_chunks_leave_half_to_a_download_and_gain_only_the_overdraft` and `a_download_moves_while_short_answers_keep_its_only_lane_full`.
- **Run again.** 562 fresh seeds were clean, spread over six later builds. Only 2 ran on the last of them, so the sweep of 5,000 is still to do. It takes about 15 hours of one core.
- **J68.** Downloads took turns at that one packet, so each of 30 could wait for 90 s. Beyond five downloads the wait now shrinks, so that a round takes about 15 s if the lane allows, at the cost of the short answers. In `each_of_thirty_downloads_moves_while_short_answers_keep_their_only_lane_full`, 8 moved in 30 s before, and now all do.
