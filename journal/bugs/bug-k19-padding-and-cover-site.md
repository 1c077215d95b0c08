# K19: Padding can be turned off from the path, and an impostor can be the cover site

**Partly fixed.** Whoever sits between a relay and its cover site can delay records that the site sends before the client's `Finished`, so that the relay sends them after it, though none can be hidden.

- **How it showed.** Someone with the contact opened the flight and sealed it again with no padding, and the handshake succeeded. A self-signed server for another name, with only X25519, was taken for the site.
- **Cause.** The scheme was outside TLS's transcript. The site's certificate was not checked.
- **Fix.** The scheme is also the second entry of the relay's certificate chain, which its key signs, and a client compares the two. The site's certificate must be good for its name under Mozilla's roots, unless `exit.allow_private` marks a test network.
  The sizes come from a browser's hello, whose handshake rustls cannot finish. So `tls/sample.rs` decrypts that flight itself, and checks its signature against the certificate of the finished handshake. Each record of either connection must decrypt.
  Nothing in a handshake says how many records follow it, and a pause was taken for their end, so tickets could be hidden. Now the relay then sends HTTP/2 settings, and reads up to their acknowledgement, which TLS takes only after every earlier record.
  The browser's connection cannot be finished, so records that it lacks after the site's `Finished` are taken from the other one.
- **What is left, and why.** A record's key is the same before and after the client's `Finished`, so one that was sent early and delayed is exactly one that was sent late. Whoever is on the way can also still cut the site off, and the relay then keeps its old samples, if it has any.
- **Tests.** `someone_on_the_path_who_has_the_contact_cannot_turn_padding_off`, `an_impostor_can_neither_be_the_site_nor_weaken_its_key_exchange`, `off_a_test_network_a_site_that_signs_its_own_certificate_is_no_cover`, `an_impostor_that_answers_only_the_first_connection…` and `someone_on_the_way_to_the_site_cannot_add_records_of_his_own`. `…_cannot_hide_its_tickets`, `tickets_that_are_held_back_until_the_sites_last_answer_still_count` and `an_early_record_cannot_be_hidden…`, whose sites now acknowledge settings. Expected to fail: `…_cannot_make_an_early_record_a_late_one`. Two tests with a self-signed site now set `allow_private`.
- **Cost.** A site that offers HTTP/2 and does not acknowledge settings in 5 s is refused. The handshake changes, by 13 bytes inside the flight. A cover site with a self-signed certificate, or without its intermediates, is refused. So is a sample whose two connections are signed by different keys, as with a delegated credential or a site with a key for each server.
- **Tries at breaking it.** By reading only: a client refuses a chain with no scheme or another one, and an operator's own server at `cover_address` must have the site's certificate too. Nothing new was found. The two changed tests were read: they keep their assertions, and a new one covers the setting that they left. A tester found that it refused an honest site with two certificates: [N103](bug-n103-site-with-two-certificates.md).
  A tester ran 14 set-ups of nginx with both browsers' hellos. A site with two kinds of certificate was wrongly refused, which has its own entry. Impostors were only read.
  A tester's 14 set-ups of nginx, and Node, were accepted at round trips of up to 1.2 s. Hidden or held tickets were refused.
