# checks 3: Five seeds of five break a promise

**Partly fixed.** Outside tests found them all. What is open is J52, N193 and checks 2.

[The user cut off in a halt](bug-checks-3-channel-given-back-in-a-halt.md) is fixed. The upload that timed out is [checks 2](bug-checks-2-slow-uploads.md), and `FEES` is [J52](bug-j52-extra-passes.md).

The check of the promises failed on five seeds of five at 29e6cc01, on a machine with a load of up to 185.

| Seed | Violations |
| --- | --- |
| 5611 | `FEES`, like J52 |
| 5612 | `STALE` by 1 MB, like J113 |
| 5613 | `INVITE` (a newcomer lacks 73 MB), `SHOWN`, `FEES`, `MONEY` |
| 5614 | `P5` (an upload timed out), `STALE` |
| 5615 | `P5` (a user was cut off in a halt), `SHOWN`, `TRUST`, `MONEY` |

`MONEY`, `SHOWN`, `INVITE`, `TRUST` and `STALE` have since been [traced](bug-checks-3-credit-unaccounted-for.md).

## Five more seeds, at 5a617fe0

Three passed: 5712, 5714 and 5715. The machine's load was up to 220.

| Seed | Violations | What the record shows |
| --- | --- | --- |
| 5711 | `P2` | Two channels were renewed, and the check takes any change of deposit for an overdraft. Allowing a deposit to grow clears all 149. |
| 5711 | `MONEY`, `SHOWN`, `INVITE` | Exactly 64 MiB after a restore, and two renewals' fees. Both look like the false alarms above, but we did not start this ledger again to prove it. |
| 5711 | `FEES` | J52 |
| 5713 | `P5` | On the congested link, three transfers timed out, and one upload had not arrived when the check stopped waiting. Not traced. |
