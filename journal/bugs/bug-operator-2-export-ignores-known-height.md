# operator 2: a disk that is rolled back is exported

**Partly fixed.**

- **Found by** an outside test.
- **Cause.** The export left out the saved lists of validators.
- **Fix.** The export and a start both ask `Hearing::known_height`.
- **Tests.** None yet.
- **Cost.** None.
