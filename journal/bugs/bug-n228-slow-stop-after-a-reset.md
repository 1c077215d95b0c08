# N228: a stop waits 80 s after an upload was reset

**Open.** After an upload has been reset, a client's stop can wait up to 80 s for a later one that has already arrived; nothing is lost.

- **Found by** the check of the promises, in two seeds of three, as a client that ignored SIGTERM for 60 s. It came with the fix of [N202](bug-n202-a-stop-cuts-an-answered-upload.md).
- **To see it,** reset an upload midway, finish another on the same session, and stop the client. That took 77.4 s, and 0.3 s without the reset. Both seeds had such resets; that they are the same fault is inferred.
- **Cause.** `Upload::passed_on` waits for the whole session's backlog to reach zero. An exit never forwards the rest of a reset upload, so it never does.
- **Not done.** A shorter timeout would satisfy the check, and cut uploads to sites that pause. The exit has to confirm delivery for each stream, which is a change of the wire.
