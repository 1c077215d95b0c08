# connectors 1: A finished upload is cut when its site speaks after the program's clean close

- **Found by** an outside test.
- **How it showed.** 13 to 47% of an acknowledged upload of 1 MB arrived, by every proxy and the TUN, bypassed or not.
- **Cause.** A failed write to the application ended both directions, and the exit took a `Stop` of the download for a cancel of the upload.
- **Fix.** By the [one rule](../how-a-connection-ends.md), a sink that takes no more ends only its own direction.
- **Tests.** `connections_through_an_exit_end_as_direct_ones_do`, `bypassed_connections_end_as_direct_ones_do`, `connections_through_a_tun_end_as_direct_ones_do`.
