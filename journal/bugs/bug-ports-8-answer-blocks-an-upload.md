# ports 8: A replaced TUN's upload is cut if its site answers at length while it reads

**Partly fixed.** An answer over 64 times its upload still blocks its site. Expected to fail: `a_detached_socket_takes_an_answer_a_hundred_times_its_upload`.

- **Found by** an outside test.
- **How it showed.** A site answered each piece of an acknowledged upload, and the app replaced its TUN. The site was reset after 2 minutes, with 82 of 700 kB read.
- **Cause.** Nobody acknowledged the old TUN's downloads. They filled every buffer, the site stopped reading, and the connection then timed out as if its application had gone.
- **Fix.** When a TUN is replaced or fails, its connections no longer time out. One that has uploaded 32 KiB or more discards the answer that does not fit its buffer, and then never sends a FIN. After the last upload has been passed on, the site of an ended upload gets up to 5 minutes to read what its own socket holds, and end its answer.
- **Tests.** The case `answering_site` of `library.sh`, `an_upload_outlives_its_interface_though_its_site_answers_and_reads_slowly`, `a_detached_socket_discards_only_so_much_and_only_after_an_upload`, `a_detached_socket_neither_times_out_nor_ends_a_cut_download_cleanly`.
- **Cost.** The user pays for what is discarded. So that is limited to 64 times the connection's upload, and to 128 MiB. A site that answers more than that before it has read all is still blocked, and sees a reset. A program whose interface was deleted can take those 5 minutes to exit.
- **Rejected, and wrong guesses.** Discarding with no limit: every download would run at full speed, and be paid for, while any upload lasted. Reading on from the old TUN, which steals packets if the app has passed the same one again. Resetting the application at once: a short answer can still reach it. Waiting only while bytes were being discarded: an outside test cut an upload whose site answered too slowly to fill the buffer.
