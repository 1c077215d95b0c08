# Following the guides

Someone who had not read the code followed the README, `docs/install.md` and the four guides to the letter, and made people's usual mistakes on purpose.
Each node had a network namespace and a /24 of its own, and the settings were the guides', ten-minute epochs included.

Four validators founded a network, a fifth was admitted, one came back from an empty disk and later left, and three were restarted in turn between downloads.
Five probers (one with a second host) and three relays joined. A relay ran with every setting of its guide, was scored, was paid 58.8 MB for 60.0 MB, made a gift and left.
A user joined, redeemed, invited, backed up and restored through the page in Chromium. Every role's page was read at 390 and 1200 px, and the user's in Persian.

Not tried: a working cover site, NAT, sing-box, systemd, eviction, a restart after a lost quorum, and a switch of protocol version, which takes two builds.

## Fixed

| What happened | Now |
| --- | --- |
| `wallet send-list`, run twice, paid every line twice: a terabyte, with no way back | It refuses lines that the key's history shows as sent in the last day, unless given `--again` |
| `found --plan` with a mistyped `--key` made a new key, and said that it was no founder | It makes none, and names `--key` |
| A plan's address with no port left the ceremony waiting | It is refused |
| `gift --count`, saved to a file, had a sentence among the links | The sentence goes to standard error |
| `wallet` in the wrong folder told a volunteer to join as a user | It also names the folder and `--key` |
| The founder's 100 invitations of 2 GB were to be paid from 100 GB | The guide sends 250 GB |
| `[params]`, put where `epoch_ms` stood, swallowed `founders` | The guide puts it at the end |
| The prober's larger stake would take all of its float | The guide says to send more first |
| Trying the volunteer's guide on a devnet, there was no wallet to stake from | The guide names the devnet's client |
| The volunteer was told to stop the relay and then read its status, which needs it running | Reordered |
| `install` failed without `~/.local/bin`, and pasting the exit's settings after `init --exit` gave a duplicate key | Both texts mended |

`send-list` could have skipped the lines that were sent, which would resume a stopped list by itself. But a list that is meant to be paid again would then
do nothing and report success, so it refuses. It knows only this machine's history, and a transfer that is killed between the ledger's answer and the history's line is not in it.

## Left

- **A failed join blocks a restore.** A spent invitation, pasted without the seed phrase, leaves a new key. The phrase is then refused, with advice to use `--dir`, which
  someone who only clicks the program cannot easily follow. The guide now warns of it. Replacing a key needs proof that nothing was ever sent to it, so it was not done in passing.
  **Since mended.** A key is now made only after a relay has answered. If the ledger then shows the gift to be spent, a key that this same start made is renamed, never deleted, and no list of relays is saved, so the page asks again.
  Any other key stays, as does one whose gift got no answer, since that gift may have arrived.
- `relay explain` showed probers measuring 200 Mbps of a relay that "never goes over" 50, and did not say why.
- A prober's page showed no credit in its first epoch, with 300 GB in its account. It was right in the next.
- A second copy of a running relay or client says "port in use", and not that it is already running.
- A gift pasted into the page for joining is answered as if there were no link. A seed phrase pasted with its words numbered is refused.
- A ceremony that is killed leaves a hidden temporary folder. A plan with three founders, or with an amount of ten bytes, gets no warning.
- These say what is wrong but not what to do: a missing `relay.key` or `validator.toml`, `--mbps 50Mbps`, and approving a mistyped validator.
- At 390 px the explorer's table of supply scrolls sideways.
