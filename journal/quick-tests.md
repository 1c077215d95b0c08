# Quick tests

**Problem.** The tests took 20 to 30 minutes on 32 cores, with most cores idle, and 23 failed at a load of 250. Cargo runs test programs
in turn, so the slowest test of each added up. 466 async tests waited on the real clock, 58 places started a devnet, and four stand-ins for the
validators each answered a different part of the RPC. Building them all took 86 CPU-minutes.

Every figure here is from one run on a machine that was busy with other work.

## Running them

`cargo-nextest` runs each test in a process of its own, all programs at once, and the longest first.

| Tried | Result |
| --- | --- |
| 4 tests for each core, with no other limit | Nothing bounds memory: each of the simulation's 22 tests starts processes of its own. Slots are now also at most one for each GiB. |
| 3 slots for a devnet, and 2 for four validators | A wrong guess. They take 650 MB, and only two tests passed 1 GB (1.7 at most). The heavy tests also tended to start last. |
| 6 of the simulation's tests at once, on any machine | On 2 cores, tests that only compute held nearly all 8 slots, and 41 tests ended in 14 minutes. Such tests now share one slot for each core. |
| Files on disk | **The disk was the limit, not the cores.** 130 threads waited for syncs, and 14 or more devnets did not start in 90 s. |
| Files in `/dev/shm` (chosen) | A test of the engine fell from 275 s to 10 s. Most of a run left 700 MB there. |

The price is that a sync takes no time in most tests. Those that kill a process could never see a missing one, and those of power cuts, full disks and slow disks
make their own. `TMPDIR=/var/tmp scripts/test` uses a disk, with at most 32 tests at once.

With all of that, `--all` took 536 s on 32 cores at a load of over 200, before four long waits left the quick set.

## Virtual time

| Option | Verdict |
| --- | --- |
| Tokio's paused clock over real loopback sockets | Not built. The kernel's pacing and probes stay on the real clock, and the paused one would jump past them. |
| The simulation's machines, with a runtime each | Not built. A test could not hold its nodes and call them, so all 250 would be rewritten. |
| One paused runtime on one simulated machine's loopback (chosen) | A test changes its attribute and its sockets, and nothing else. |

256 tests of clients, proxies, relays and probers now take 27 to 40 s together on 4 cores. One alone took 300 s. All passed on each of five seeds.
207 async tests are left on the real clock, most of them the validators'.

Did they lose their teeth? Three bugs were put back: no reset on a cut stream, no wait for a late upload, and a slow reader taken for a deadlock.
Seven tests failed on real sockets, and each of those failed when simulated too. So did the 5-minute test of the slow reader, in seconds.
26 tests that depend on the kernel still run both ways under `--all`.

Two things nearly made tests empty:

- **The model's probe of a shut window carried a byte,** which the receiver took. So an application that had stopped reading looked like a slow one. Linux's probe carries none, and now neither does the model's.
- **Computing takes no virtual time.** The test of a relay's CPU budget for unpaid connections passed when simulated, though that budget cannot run out there. It stays on the real clock.

The model has no UDP, so tests of hole punching stay on the real clock too. So do those that count on the size of the kernel's buffers.

Probers' tests ran four real validators each. They now use the stand-in, so only the devnet's tests put probers before real validators.

With `--proxies`, the seeded simulation's applications use SOCKS5 and HTTP `CONNECT`. 3 of the first 60 seeds broke `Metering`, and the check was wrong: a proxy sends an
application's first bytes before its exit has answered, and the check charged a transfer to no exit until then. Nothing else was found.

## Devnets

A devnet with one relay took 8.4 s to start, 460 MB and 0.16 of a core, of which its validators were 98%. 23 places that test what a user or a volunteer sees now start only
the relay and the client, with the stand-in behind its own TLS server. Most of those tests take 3 to 8 s in all. Any test that touches a validator keeps real ones.

## Building

Of the program's 50 MB of code, 11 MB was `drop_in_place`. Rust copies a future's code into every codegen unit that polls or drops it, in every crate: one function of the wallet was there 16 times.

| CPU-seconds to compile | The client's library | The relay's tests |
| --- | --: | --: |
| `opt-level=3`, 16 units (as before) | 94 | 95 |
| `opt-level=3`, 4 units | 79 | 69 |
| `opt-level=3`, 1 unit | 59 | 50 |
| `opt-level=1`, 1 unit | 36 | 28 |
| `opt-level=0` | 11 | 9 |

One unit in the release profile would slow a large machine down, since the engine and the lab then take 4 minutes each on one core. A profile also cannot treat a crate's tests
apart from its library, and a second profile would test other programs than people run. So `scripts/test` sets both through a `RUSTC_WRAPPER`: units by the number
of cores, and `opt-level=1` for code in `tests/`. It no longer builds the examples, which took 2.4 CPU-minutes and which clippy checks.

With one unit the workspace's own crates and tests took 36 CPU-minutes: 21 for libraries and programs, 9 for unit tests and 6 for `tests/`. The program shrank from 90 MB to 66.

**Not done.** Merging the relay's two test programs would save under 25 s. Returning boxed futures from `Client::start` and the wallet's entry points should stop their
code being compiled again in each user, but was not measured. HTTP/2 and the transport are 15% of the prober's code, and come again in each crate that dials a relay.

## The whole set

On 32 quiet cores, once built, `scripts/test` took 190 s for 1,835 tests (one run). `--all` took 522 s for 1,876, with 32 at once on 20 cores. CI runs one test for each core, since at a load of 200 a test of floods timed out.

## A network for each test

One run of CI failed a test of hole punching: no relay answered STUN. By our reading, another test's socket had the UDP port with the number of the relay's TCP port; it was not reproduced.
Many tests also give a port up and take it again. So `scripts/own-network` now runs each test that may use real sockets in a network namespace of its own.
