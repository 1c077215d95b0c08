# N103: A cover site with two certificates is taken for an impostor

**Fixed.**

- **Found by** a tester of the fix for [K19](bug-k19-padding-and-cover-site.md).
- **How it showed.** With nginx holding an RSA and a P-384 certificate as its cover, a relay never took a sample, and answered its users with a key exchange and sizes unlike the site's.
- **Cause.** The site chooses a certificate by the client's signature schemes. The browser's hello and rustls's listed them in different orders, so the sample's two connections were signed by different keys.
- **Fix.** The plain handshake offers the disguise's schemes, in its order.
- **Tests.** `a_site_with_two_certificates_is_no_impostor`, and the tester's case with nginx.
- **Cost.** None. A site that signs only with a scheme that the browser lacks was no cover before either.
- **Tries at breaking it.** A tester ran nginx with six combinations of certificates and browser, and the sizes matched.
