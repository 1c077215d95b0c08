# restores 1: c20f3a7e's witnesses cosign blocks of which they keep no copy

**Fixed.**

- **Found by** an outside test of [the fix of known 1](bug-known-1-large-blocks-not-copied.md). No release had this.
- **How it showed.** With upgraded validators and old witnesses, a restore after 500 gifts did not heal.
- **Cause.** That fix lowered the size up to which a block is sent whole, and an old witness never fetches the rest.
- **Fix.** The size is c20f3a7e's again. Blocks over 64 KiB are safe only once the witnesses are upgraded.
- **Tests.** `witnesses_that_fetch_no_parts_give_back_a_block_of_50_kb`. It was also checked with both releases' programs.
