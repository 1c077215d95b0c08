# A sheet with a seed phrase restored another wallet

**Fixed.**

- **Found by** an outside test, with chosen keys.
- **How it showed.** `wallet restore` succeeded with a wallet that was not on the sheet, for 1 key in 256. It took two columns numbered `1:` or in Persian digits, or one misspelt word beside a title such as "Seed phrase".
- **Cause.** The reader tried every run of lines that had 24 words, and let the checksum choose. That has 8 bits, so each wrong try passes 1 time in 256. [The last fix](bug-datagrams-10-title-makes-a-second-phrase.md) ranked the tries that passed, which cannot help when the true one fails.
- **Fix.** The layout alone chooses the words, and the checksum then judges that one reading. A numbered list must run from 1 to 24, in the digits of any of 8 scripts. Otherwise there must be exactly one block of 24 words. Lines of several words are read across, and refused if reading down adds up too, which also catches unnumbered columns.
- **Cost.** 1 wrapped phrase in 256 is refused, and so is a wrapped one with a title that no colon or empty line sets apart. Each refusal says to give the words alone on one line.
  An outside test then found layouts refused that leave no doubt: a label that ends in a number (`Wallet 2:`), and a date or `24 words` beside a numbered list. Those are read again. A one-word title straight above a column, rows that are numbered, and lists that do not count from 1 to 24 are still refused, though a99c1319 took them.
- **Rejected.** Taking nothing but bare words is simpler, but refuses numbered lists and a saved terminal's text, which earlier releases took. Reading down when only that adds up would let the checksum choose again.
- **What is left.** A real word in place of the right one passes 1 time in 256, as in any BIP-39 wallet.
- **Tests.** `a_sheet_in_columns_is_read_by_its_numbers_or_refused`, `a_title_never_stands_in_for_a_word_that_is_misspelt_or_missing` and `a_wrapped_phrase_is_read_across_unless_it_adds_up_downwards_too`, each over 1,024 keys.
