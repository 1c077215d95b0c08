# links 1: The library cuts an acknowledged upload when its TUN is replaced

**Fixed.**

- **Found by** an outside test.
- **How it showed.** An application uploaded 500 kB and closed, and the app called `carry` with a new TUN. The site got 106 kB and a reset.
- **Cause.** `carry` aborted the old TUN's task. The fix of traffic 10 had covered only the program's switch, and a stop.
- **Fix.** The old task is told that it is replaced. It stops reading at once, and ends when its uploads have been passed on.
- **Tests.** The last case of `library.sh`, with `new_tun.py`.
- **Cost.** The library keeps its copy of the old descriptor until then.
- **Rejected, and wrong guesses.** Signalling the switch's `stop`. That goes on reading while it waits, and would steal packets if the app had passed the same TUN again.
- **What it missed.** [A site that answers while it reads](bug-ports-8-answer-blocks-an-upload.md).
