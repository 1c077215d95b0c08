# A first reading of the documents

A reader who knew networks and ledgers, and not Tollgate, started from the README, answered ten questions, and made one small change. It was one reader, and one reading.
Answers 1 to 4, 6, 9 and the admission rules of 7 were then compared with the code. Of 5 only the choice of hops was, and 8 and 10 rest on the documents alone.

| Question | Pages | Verdict | The stumble, now mended |
| --- | ---: | --- | --- |
| 1. What stops pay for bytes never delivered, and what can a client take? | 3 | Right | The relay's page said that running "gains nothing", and the threat model 21%. The first is true only of a new channel. |
| 2. How does a relay get its first score? | 2 | Right, but "how soon" was incomplete | Only the volunteer's guide gave a time, and not the extra epoch in an occupied prefix. *Claim* was used before it was explained. |
| 3. From a receipt to money; and with a withheld score? | 3 | **Two answers** | Two pages said that pay is held. The ledger's formula, and the code, go on paying from spare cap. |
| 4. When does an epoch end, and after a 20-minute outage? | 1 | Right, after arithmetic | `lost` could be read as the whole outage, and there was no example. |
| 5. Who learns what about a user? | 4 | **Incomplete** | No one place said. The default, `hops = "auto"`, was never defined, and under it an exit behind a first hop may later be dialled directly. |
| 6. A first hop is blocked mid-download | 2 | **Incomplete** | The direct way was missing from the order of attempts, and the length of the pause was only in the journal. |
| 7. Joining, eviction, and an empty disk | 4 | Right | The section on a wiped validator did not lead to the amnesia guard. |
| 8. What does a censor see, and pay? | 3 | Not checked | "Over 9 in 10" stood under a table that said 80%. The directory's page did not say that a pass expires. |
| 9. Upgrades | 2 | Right | None |
| 10. Which attacks work, worst first? | 1 | Not checked | The summary was not ranked, and left out the classifier that catches 99.9%. The order that it now has is this reader's judgement. |

## The change

An offline client said "no validator could be reached". That text belongs to `RpcError::Unreachable`, which a relay also sends when it is the one cut off, so rewording it would have been wrong
in the other case, and a new variant would have changed the protocol. The client now says "no relay could be reached" if the ledger is unreachable and it has neither a direct session that answers nor a connection made only for the ledger.
The first draft looked only at sessions, and could have blamed the connection while a session was still starting. A test covers each case.

CONTRIBUTING gave the commands, the changelog, the naming of tests, and the warning about messages. No page said what `trouble` was, or where a crate's tests and their fixtures live. Both now do.
