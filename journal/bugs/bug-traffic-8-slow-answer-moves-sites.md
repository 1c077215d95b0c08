# traffic 8: A long poll moves sites, and has an honest exit blamed

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A site that took 25 s over a plain request saw three addresses in a minute.
- **Cause.** While any connection awaited its first byte, its exit got a failure every 2 s.
- **Fix.** That holds only for a TLS handshake, which no site delays. Any other request counts once, if its application gives up.
- **Tests.** `long_polls_in_plain_text_cost_their_exit_nothing`. The tests of an exit that swallows a request could not tell it from a long poll, so they now send a handshake. `a_relay_that_swallows_plain_requests_until_applications_give_up_gets_no_more` covers plain text.
- **Cost.** An exit that swallows only plain text is left after three abandoned requests, where it took 6 s.
- **Rejected, and wrong guesses.** Taking the failures back when the answer comes: sites would have moved meanwhile. Counting one failure for each poll: failures and successes in turn settle at a reliability of 0.44, which is poor.
