# review 14: a node's address with a password cannot work

**Fixed.**

- **Found by.** An outside review of the code.
- **How it showed.** `https://user:pass@host` was accepted, and every call was refused.
- **Cause.** The credentials went into `Host`.
- **Fix.** They are percent-decoded, and sent as Basic authentication.
- **Tests.** `on_anvil_a_password_in_a_nodes_address_is_sent_as_basic_authentication`.
- **Cost.** None.
