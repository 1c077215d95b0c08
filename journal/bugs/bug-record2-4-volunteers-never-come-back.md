# record2 4: Once its volunteers have been away, a client never enters through them again

- **Found by** an outside test.
- **How it showed.** 15 epochs after the volunteers had been stopped for 30 s, three users still dialled only exits.
- **Cause.** A direct path made way only for a volunteer with no failure on record. Only a dial clears that record, and none was made.
- **Fix.** A failure counts for 3 epochs, which is the longest backoff. The pool's other readers of a relay's last failure either have an age limit, only order the dials, or only widen the search.
- **Still open.** The outside test fails as before, so the cause above was only one of two. Its users load a page each second, and a direct path makes way only after 25 s with no connection. Dropping that wait would move sites that are in use. The next thing to try is to build the volunteer's path beside the direct ones, and give it only new sites.
- **Tests.** `a_user_goes_back_to_volunteers_that_have_been_away`. `a_user_who_never_pauses_goes_back_to_volunteers_too` is expected to fail.
- **Cost.** A user whose volunteers stay blocked closes an idle direct path, and dials it again, about once in 3 epochs for each of them. She keeps another open meanwhile, and her channels.
