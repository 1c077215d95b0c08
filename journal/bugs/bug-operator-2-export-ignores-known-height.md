# operator 2: a disk that is rolled back is exported

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A validator that was `rolled_back`, with `known_height` 255, exported block 60 with no declared loss.
- **Cause.** A start and the export each worked out how far the log had come, and the export left out the saved lists of validators.
- **Fix.** Both ask `Hearing::known_height`.
- **Tests.** `an_export_knows_of_the_height_in_the_list_beside_the_network_file`.
- **Cost.** None.
