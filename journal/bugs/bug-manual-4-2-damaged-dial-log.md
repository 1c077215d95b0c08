# manual 4.2: A two-hop client goes on with a damaged log of dials

**Fixed.**

- **Found by** reading.
- **How it showed.** With both copies garbled, the client warned, and took a relay that it had dialled as its exit.
- **Cause.** A damaged log was read as an empty one, and overwritten at the next dial.
- **Fix.** If no copy can be read, the damaged ones are renamed to `*.damaged`. While one is there, a two-hop client does not start, and says what to restore and delete. Commands and other clients go on.
- **Tests.** `a_dialled_relay_is_not_the_exit_though_every_copy_of_the_log_is_damaged`. As an expected failure it asked for a path through the other exit, which nothing left on disk can pick out. It now asks for no path at all.
- **Rejected.** Refusing only while the files are damaged: one wallet command would mend them, and hide the gap.
- **Cost.** That user must act before she is online again.
