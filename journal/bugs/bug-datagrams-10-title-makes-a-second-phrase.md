# datagrams 10: One sound phrase in 256 is refused under the title "Seed phrase"

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With a word on each line under that title, `wallet restore` said that there was more than one seed phrase.
- **Cause.** "seed" and "phrase" are both in the BIP-39 list, and the checksum has 8 bits. So the title and the first 22 words sometimes added up too. Advice such as "Keep safe" below the words did the same.
- **Fix.** Of two readings that share lines, a numbered one wins, and then one whose lines are all as long. Readings that share no line, or that look alike, are still refused as several.
- **What failed.** We then let the last line be shorter, so that a phrase wrapped as 11, 11 and 2 words would win too (copies 5). But 10 and 10 words above "Keep this phrase secret" look just the same, and an outside test restored the wrong wallet that way (blames 1). It was undone, and the test has that note. Such files are ambiguous, so they get the message.
- **Rejected.** Choosing by layout before the checksum would refuse a ragged phrase that is read correctly today.
- **Test.** `a_title_whose_words_are_in_the_list_makes_no_second_phrase` tries 4,096 keys, and failed without the fix.
- **Cost.** None. A title of one listed word, over a column with no numbers, cannot be told from the phrase, so one such file in 256 still gets the message.
