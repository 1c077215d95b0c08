# N228: a stop waits 80 s after an upload was reset

**Fixed.** After an upload had been reset, a client's stop could wait up to 80 s for a later one that has already arrived; nothing is lost.

- **Found by** the check of the promises, in two seeds of three, as a client that ignored SIGTERM for 60 s. It came with the fix of [N202](bug-n202-a-stop-cuts-an-answered-upload.md).
- **To see it,** reset an upload midway, finish another on the same session, and stop the client. That took 77.4 s, and 0.3 s without the reset. Both seeds had such resets; that they are the same fault is inferred.
- **Cause.** `Upload::passed_on` waits for the whole session's backlog to reach zero. An exit never forwards the rest of a reset upload, so it never does.
- **Options.** A shorter timeout would satisfy the check, and cut uploads to sites that pause. A ping after the reset shows when its bytes have stopped, but not how many were lost, unless all other streams are idle.
  An exit could report what each reset stream had passed on, but it never hears of one that was reset before its request left.
- **Fix.** During a stop, and only while the session has a backlog, the client asks the exit how far each upload has come (`Track`). It costs nothing at other times.
- **Test.** `a_reset_upload_does_not_slow_a_stop_that_follows_another`.
