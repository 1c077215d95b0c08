# traffic 16: The HTTP proxy cuts a refusal of an upload

**Fixed.**

- **Found by** an outside test.
- **How it showed.** An application that stopped its upload on a 413, and half-closed, got a reset after the head.
- **Cause.** A request that ended early was an error even once it had been answered.
- **Fix.** After an answer has begun, the half-close is passed on. The site still sees from the request's own framing that it is incomplete.
- **Tests.** `a_refusal_arrives_whole_at_an_application_that_stops_its_upload_and_half_closes`.
- **Cost.** None.
