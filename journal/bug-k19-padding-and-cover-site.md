# K19: Padding can be turned off from the path, and an impostor can be the cover site

**Partly fixed.** Whoever sits between a relay and its cover site can still choose the sizes of the relay's first handshake records, and so mark its users' connections.

- **How it showed.** Someone with the contact opened the flight and sealed it again with no padding, and the handshake succeeded. A self-signed server for another name, with only X25519, was taken for the site.
- **Cause.** The scheme was outside TLS's transcript. The site's certificate was not checked.
- **Fix.** The scheme is also the second entry of the relay's certificate chain, which its key signs, and a client compares the two. The site's certificate must be good for its name under Mozilla's roots, unless `exit.allow_private` marks a test network. If that handshake is post-quantum, the measured one must be too.
  The sizes come from a browser's hello, and rustls cannot finish that handshake, so nothing proves who answered it. Those of the finished one differ, by compression and stapling. The best idea is to decrypt the first flight by hand.
- **Tests.** `someone_on_the_path_who_has_the_contact_cannot_turn_padding_off` passes. New: `an_impostor_can_neither_be_the_site_nor_weaken_its_key_exchange`, `off_a_test_network_a_site_that_signs_its_own_certificate_is_no_cover`, and, expected to fail, `an_impostor_that_answers_only_the_first_connection…`. Two tests with a self-signed site now set `allow_private`.
- **Cost.** The handshake changes, by 13 bytes inside the flight. A cover site with a self-signed certificate, or without its intermediates, is refused.
- **Tries at breaking it.** By reading only: a client refuses a chain with no scheme or another one, and an operator's own server at `cover_address` must have the site's certificate too. Nothing new was found. The two changed tests were read: they keep their assertions, and a new one covers the setting that they left.
