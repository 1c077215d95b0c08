# N290: A two-hop session's bulk stops when its other first hop leaves

**Open.** Rarely, when one of a two-hop user's two first hops leaves, her downloads and uploads stop though the other works. It was seen once, for 47 s. Nothing was lost or paid wrongly.

- **How it showed.** In [seed 7401](../promise-check.md#five-seeds-at-a16d66dd), at a16d66dd, no relay, validator or link was hurt. She had first hops A and B, and 61 MB prepaid at A and at her exit. At 111 s her channel at B expired, and B left her paths.
  From 114 s an upload of 7 kB and every longer download stood still, while new streams' first bytes and some receipts passed through A. Her log said nothing. At 159 s she opened a new channel at B, which at once carried 1.5 MB, and everything finished.
- **Cause.** Not shown. She opened no channel for credit, and the exit's unsigned bytes hardly rose, so it does not look like the credit window.
  By our reading the exit's main lane ran through B, and stayed in the session. A spare lane takes no bulk while there is a main one, and few cases let a lane be dialled while another has stalled.
- **Tests.** None yet. With her habits and no probers, 48 two-hop users then made 8,384 transfers in 4 minutes, and none failed.
