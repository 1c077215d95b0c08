# N233: a two-hop user loses her last exit after her data is garbled

**Fixed.** A two-hop user whose wallet and data folder were damaged could give up an exit that she had never dialled, and had no path if it was her last.

- **Found by** the check of the promises, seed 7202. She had dialled three of the four relays. The fourth stopped counting as an exit 110 s before she first dialled it, though the log's copy beside her key was whole.
- **Cause.** A recovered channel that the log of dials lacks is taken for a gap in the log. But a channel was logged only after the wallet had seen it open, and only while the roster had its relay.
  So a whole log lacked any channel that opened as the client was killed, or that was given back before its proof came. The test shows the first of these. That run's files were not kept, so which it met is not known.
- **Fix.** An order at a hidden exit is written ahead, as dials are, and explains one recovered channel of the hidden lane at that relay. Closed channels are logged too, and those of relays that the roster has dropped.
- **Not chosen.** Trusting every channel of the hidden lane needs no log. But the lane shows only that the relay was undialled at the opening. A user who then chose `hops = "auto"`, and later lost both copies, would be given an exit that has seen her address beside that channel.
- **It does not close [P8](bug-p8-forgotten-dials.md),** whose dial leaves no channel to carry a lane.
- **Tests.** `a_channel_that_opened_as_the_client_was_killed_does_not_cost_a_recovery_its_only_exit`, `a_hidden_channel_that_an_old_log_does_not_expect_still_costs_its_exit`.
- **Cost.** One more write of the log before each opening at a hidden exit.
