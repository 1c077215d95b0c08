# `status` lost a node whose port was given as a flag

**Fixed.**

- **Found by** an outside trial of the guides.
- **How it showed.** After `client --api 127.0.0.1:2082`, `status` said to start the client or, beside another, that this one was not running. Every role's `run --api` did the same, and so did `relay statement` and `relay explain`.
- **Cause.** Commands read the address from the configuration, which a flag does not change.
- **Fix.** Each node records the address that it has bound beside its key, or else in its data folder. Commands try that, and then the configuration's, and take the first that answers with the right key. That also finds a port of 0.
- **Rejected.** Saving flags in the configuration would make one start's flags last, and a file named by `--config` is never written. Asking over the key's socket works only for clients and probers. The data folder alone would miss `validator run --data`.
- **Test.** The first of `end_to_end/user.rs`.
