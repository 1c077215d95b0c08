# K15b: An honest, empty directory is reported as forgery

**Fixed.**

- **How it showed.** A client that started before any relay had announced itself said that the only answers were forged.
- **Cause.** An empty list was passed over in the hope of a better one, and so counted as a forgery.
- **Fix.** Other routes are still asked, and the empty list is returned if none has more to say. It does not count as a fruitless pass, or keep a pass from being renewed.
- **Tests.** `an_honest_directory_that_has_no_relay_yet_is_not_called_a_forger`. The outside check `no_relay_yet` passes.
- **Cost.** None.
- **Tries at breaking it.** A reviewer read the change, and found nothing. No new attack was run.
