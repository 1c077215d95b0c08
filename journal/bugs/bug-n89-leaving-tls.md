# N89: A connection that leaves TLS for plain text is reset

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** After a `close_notify` both ways, as with FTP's `CCC`, the site's plain text ended in a reset.
- **Cause.** The framing check expected records for ever after a hello.
- **Fix.** The check ends where the application's own records end, or where the site's do after an alert, or after a record of the size of TLS 1.3's alerts.
- **Tests.** `plain_text_after_the_end_of_tls_is_delivered` and `either_end_may_leave_tls`. The first case, run again, passes through both proxies.
- **Cost.** A relay that forges an alert ends the check. It could already pass the check by forging headers.
- **Tries at breaking it.** By reading, a site that pads its TLS 1.3 alert and then speaks first in plain text is still taken for junk, and its application gets an error.
  A tester left TLS 1.2 and 1.3 in 16 ways, and all passed.

## J80: a padded alert

A padded alert looks like any data. So if the last records both ways were data, and the 5 bytes in a header's place are text, the check ends. `a_site_may_speak_first_in_plain_text_after_a_padded_alert` shows it.
Under 1% of dropped bytes now go unnoticed here, and are left to the application's TLS. Bytes that are not text cannot be told from junk, and are still reset.
