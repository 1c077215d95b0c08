# J24: a start reads every idle channel first

**Fixed.**

- **Found by** reading the journal.
- **How it showed.** At the target size a start would read 16 GB, and until then a block that named an unknown channel waited. It was not run at that size.
- **Cause.** Each run's index was under a secret of the process, so every start built it again.
- **Fix.** An index has its own secret, and is saved in `indexes/` with its run's digest and a checksum. One that is missing, torn or another run's is built again. A start reads 4.5 bytes for each channel, a fourteenth as much.
- **Tests.** `a_start_reads_no_run_whose_index_it_has_saved_and_trusts_no_damaged_index`.
- **Cost.** 7% more disk for idle channels. A damaged page is now found by the scrub or by its first read, as a page of nullifiers is, and no longer by the start.
- **What is left.** The first start of this release, and the first after a restart of the network, still read every run.
- **The price of reading them.** A question about many idle channels waited for a page each, and was priced as if they were in memory. It is now charged 30 µs for each page beyond 64, as a sample of its ids shows. Older wallets refuse any price above their own reckoning, and their questions find far fewer. Tests: `a_question_about_idle_channels_may_be_charged_for_their_pages`, `a_question_is_priced_by_about_as_many_pages_as_it_reads`.
