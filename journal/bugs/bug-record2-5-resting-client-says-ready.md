# record2 5: A resting client says that it is connected when it is not

- **Found by** an outside test.
- **How it showed.** 30 s after its last relay had died, `tollgate status`, `/v1/status` and `/health` all said that it was ready.
- **Cause.** A resting or waking pool counted as ready, and a status woke it without waiting for the dials.
- **Fix.** `ready` now needs an open path. The page, `/v1/status`, `/health` and `/metrics` first wake the client, and wait up to 3 s for its dials. Answering "not ready" at once was rejected: a monitor that asks once a minute would always have heard that.
- **Tests.** `a_client_that_is_woken_for_its_status_is_ready_only_if_a_relay_answers`, and `a_resting_client_sends_nothing_until_its_status_is_read`, which used to assert the wrong answer.
- **Cost.** The first answer after a rest takes two round trips a hop more, and 3 s at most. On a link that needs longer it says "not connected", which is then true.
