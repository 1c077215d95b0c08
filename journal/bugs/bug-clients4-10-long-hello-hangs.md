# clients4 10: A TLS hello of over 16 kB hangs for ever

- **Found by** an outside test.
- **How it showed.** A handshake whose hello filled a record never ended.
- **Cause.** Early data stopped at 16,384 bytes, 5 short of a full record. That still counted as only a hello, so the client waited for the site, which waited for the rest.
- **Fix.** The limit is derived from the longest hello, and is one byte more. The TUN shares that code.
- **Tests.** `a_hello_that_fills_its_record_reaches_its_site`.
