# The client on Android

## The problem

Most users have only a phone. No Android C library, system image or runnable ART was to be had, so whatever is written in Java can be compiled and never run.

## Options

| Option | Verdict |
| --- | --- |
| An app on the UniFFI library | It cannot be built without Android's C library. That target also loses `TCP_INFO` and pacing. |
| A plugin for Shadowsocks, NekoBox or Orbot | Each is still an APK, and leads to another kind of server. |
| The static musl client as the app's child process | Chosen. All decisions stay in a program that can be tested, and the Java is 298 lines. |

A static program is killed by any system call that is not on Android's list. A trial showed that x86-64 dies at `poll` and armv7 at `chmod`, so only arm64 is shipped.

## `--app`

| Choice | Why |
| --- | --- |
| Descriptors and resolvers arrive apart | A phone changes networks often, and a new TUN resets every connection. The library's `carry` ties the two together. |
| A thread reads the socket | Each restart of the network has a new runtime, and the TUN must outlive it. The thread sleeps in `recvmsg`, so a resting client stays silent. |
| The socket's end raises SIGTERM | Every stage of a start, a join and a restart already handles that. `PR_SET_PDEATHSIG` follows the parent's thread, not its process. |
| No proxy at all, and only the page's unforeseeable address | In the trial, any uid could spend credit through port 1080 and read `/v1/status`. A password would still let an app find the port, and so learn that Tollgate runs. |
| The key is checked in front of every route | A route that is added later is then closed too. Only the style sheet and the script are open. |
| `/open` only fills a form in | Any site or app can send a link. |
| The VPN is up before the join | The app would otherwise have to decide when to start it. |

## What is tested

`phone.py` stands in for the app and for Android. The client has its own uid, no `/etc`, no netlink and no hard links.

- In the suite, the native client runs under a seccomp filter of `android/system-calls.txt`, and may not fork. That build has glibc, so x86's older forms of those calls are allowed, and four calls that only glibc's builds try get `ENOSYS`.
- `scripts/try-apk` has no such exceptions. It runs the APK's program under qemu with 16 kB pages, and compares every call with the list. It must be run for each release, since paths and libraries change.

With `-p 16384` alone, 2 of 5 runs aborted, when qemu 7.2 answered `ENOMEM` to a 64 kB `mmap` that had only a hint for its address. No kernel does that. With the address space reserved (`-R`), the same page size and workload passed 6 of 6, with 62 distinct calls.

An outside test found that a phone's own network was sent to the exit, which could have posed as its router. `--tun` exempts those ranges by routes, and an app's TUN has none. The packet path now dials private addresses directly, for the library too.

Not tested: installation, all of the Java, real SELinux, Doze, NAT64, old kernels and the battery. `scripts/apk` has run only with Debian's tools, not with an SDK. A purchase was not made under either list.

## Size

`scripts/release` refuses a `tollgate-client` over 15 MB, and it had grown to 17.1 MB on arm64 and 19.0 MB on x86-64. Nothing noticed, since CI never built it.

No large library was unneeded. What it did not need was unwinding: its panic hook exits first, yet every function had tables and landing pads. Each row is one build, of 11 to 24 minutes, so the first three changes were not measured apart.

| Build | arm64, with `cross-toolchain` | x86-64, with glibc and rustup's library |
| --- | --- | --- |
| `panic = "abort"`, no unwind tables, one codegen unit | 12.0 MB, and an APK of 6.2 | 15.55 MB |
| Also one copy of the suffix list, and `opt-level = "z"` for six cold crates, on a later commit | | 14.94 MB without its symbols |
| The same without `"z"`, and with `.eh_frame` discarded by the linker | | 14.38 MB |
| With bounded decoding, and some of the other fixes to 30d6a837 | | 14.79 MB |
| With all of its first fixes, and `"z"` again for five crates that carry no traffic | | 14.13 MB |

- **A wrong guess:** that `-C force-unwind-tables=no` is enough. With rustup's prebuilt library, 1.27 MB of tables stayed, probably for the sake of its debug information.
- `"z"` was undone. It made 0.3 MB more of those tables, risks the packet path's speed, and a package's override silently drops the profile's `strip`. It came back once the tables were gone and the limit was near, with `strip` repeated and the last step left at `"s"`. Its effect on speed was not measured.
- `psl` is inlined into each crate that calls it. On arm64 its two copies had 0.95 MB.

CI builds the real profile at the lowest priority beside its other work. That takes 14 CPU-minutes from nothing, about half of it in one thread. The size of the ordinary release build would be free, but it is no guide: the number of codegen units alone [moves it by a quarter](quick-tests.md). The Windows program keeps its tables, and its size is not known.

Zig's C library maps and unmaps each allocation over 32 kB, which was 3,100 pairs of calls for about 80 MB of traffic. Another allocator might save a phone some CPU.
