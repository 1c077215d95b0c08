# links 7: A join silently ignores a second link

**Fixed.**

- **Found by** an outside test.
- **How it showed.** For a message with an invitation and a gift, `/v1/join` answered 200 with no credit, and 400 when it was repeated.
- **Cause.** Only `Link` looked for a second link, and a first join reads an `Invitation`.
- **Fix.** `Invitation` makes the same check. So the page, `--invite` and the library all say to give the links one at a time, as `redeem` does.
- **Tests.** `an_invitation_is_not_taken_from_a_message_that_has_another_link`.
- **Cost.** A script or an app that passes such a message at every start must now pass the invitation alone. `invite` in `client.toml` is read as before, so that no stored file stops a client.
