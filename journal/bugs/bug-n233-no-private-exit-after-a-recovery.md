# N233: a two-hop user loses her last exit after her data is garbled

**Open.** A two-hop user whose wallet and data folder were damaged can give up an exit that she had never dialled, and has no path if it was her last.

- **Found by** the check of the promises, seed 7202. She had dialled three of the four relays. The fourth stopped counting as an exit 110 s before she first dialled it, though the log's copy beside her key was whole.
- **Cause.** Not traced. `keep_channels_in_their_roles` counts a relay as dialled if a recovery names it and finds no channel there that the log knows. A purse's recovery may name relays whose channels have closed.
- **Next.** A recovered channel's lane now says whether its relay was hidden, so that rule could ask the wallet.
