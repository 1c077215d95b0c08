# code 4: Three ways in which a relay dropped receipts that it had kept

- **Found by** an outside reading of the code.
- **A shortage of files.** Acknowledged receipts were moved into a write. If that ran out of files, it was tried again without them, so they never reached `claimed/`, and a declared loss would lose them. The writer now keeps them until a write succeeds.
- **One unreadable file.** After a declared loss, one bad file in `claimed/` failed the whole read, every second, with no word in the log. The others are now claimed. The bad one is named, and tried again with backoff.
- **A flipped bit in the header.** It made the whole of `receipts` count as damaged, though each record has a checksum of its own. The records are now read on top of the copy in `channels`.
- **Tests.** `receipts_that_are_acknowledged_while_there_is_no_file_to_spare_are_kept_against_a_loss`, `after_a_loss_a_file_that_cannot_be_read_holds_up_no_other_and_is_claimed_once_it_can`, `a_garbled_header_hides_no_record`.
