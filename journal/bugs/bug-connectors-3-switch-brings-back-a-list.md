# connectors 3: `POST /v1/tun` brings back a bypass list that was just emptied

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One request emptied the list, and waited for an upload. A second, with no list, turned the TUN on with the old one.
- **Cause.** The handler filled in the missing list before its request was queued.
- **Fix.** The TUN's owner fills it in when the request's turn comes, and answers with what it has set.
- **Test.** `a_request_with_no_list_does_not_undo_the_one_that_it_waited_for`.
