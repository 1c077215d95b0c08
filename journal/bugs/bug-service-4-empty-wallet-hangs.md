# service 4: With no credit, each new connection hangs for 20 s

- **Found by** an outside test.
- **How it showed.** 11 of 12 users whose credit had run out waited 20 s for each refusal. All had 1 kB to 4 MB left in some channel.
- **Cause.** A connection was refused at once only if no channel had anything left, though a first hop alone makes no path.
- **Fix.** It is refused at once unless the prepaid relays might make a whole path, or a channel is being opened.
- **Tests.** `an_empty_wallet_refuses_at_once_though_one_hop_of_two_has_something_left`.
- **Cost.** None known. A user whose prepaid exit is unreachable still waits for it, since it may come back.
