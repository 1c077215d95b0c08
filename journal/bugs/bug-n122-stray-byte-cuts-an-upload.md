# N122: A stray byte after an early answer cuts the upload

**Fixed.**

- **Found by** a tester of the fix for [N85](bug-n85-early-answer-cuts-an-upload.md).
- **How it showed.** A site answered 200 early, sent a CRLF 0.3 s later, and went on reading. The application sent 1.5 MB with no error, and the site was reset at 0.3 to 0.6 MB, in 12 runs of 12.
- **Cause.** The proxy waited for the site's close with a read of one byte, so any byte ended the wait.
- **Fix.** It discards what comes until the site closes (`proxy/exchange.rs`).
- **Tests.** `stray_bytes_after_an_early_answer_do_not_cut_the_upload`. The first case and its controls, run again, were whole 108 times of 108.
- **Cost.** Those bytes are paid for. So a site that sends 1 MiB beyond the end of its answer is still reset, and loses what it has not read.
- **Tries at breaking it.** A tester sent 19 kinds of early answer. 224 uploads of 228 were whole, and in the rest the application closed in mid-answer, which fails without a proxy too. A site that never closes led to [N134](bug-n134-streams-that-only-sites-keep-open.md).
