# traffic 10: Turning the TUN off cuts an acknowledged upload

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A site got 1.0 of 1.5 MB, after the application had closed.
- **Cause.** The switch aborted the device's tasks.
- **Fix.** A device's connections are a set, `Uploads`, which the switch finishes as a stop finishes all. Uploads to bypassed domains count too, and a lost interface waits in the same way.
- **Tests.** `turning_the_tun_off_delivers_the_uploads_that_it_took`.
- **Cost.** The switch may take up to 5 minutes to turn off, and new connections are refused meanwhile.
