# lists: A mirror serves its old certificate after a renewal

- **Found by** an outside test.
- **How it showed.** TLS clients got "certificate has expired", though renewed files were in place. With Let's Encrypt that is any mirror after 90 days of uptime.
- **Cause.** The files were read once. No other server of ours reads a certificate from a file: the others make their own.
- **Fix.** They are read every 10 s, by content, since renewals move links. A pair that does not fit, as in the middle of a renewal, is logged once, and the last good one is kept.
- **Tests.** `a_mirror_shows_its_renewed_certificate_once_both_files_are_there`.
- **Cost.** Two small reads every 10 s. `/health` still does not look at the certificate's dates, so it does not notice that nobody has renewed the files.
