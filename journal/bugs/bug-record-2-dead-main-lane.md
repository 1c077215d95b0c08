# record 2: One silent connection stops all uploads for a minute

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With the main lane's packets dropped, uploads stood for 50 to 57 s while the spare lanes answered pings.
- **Cause.** Both ends find jammed lanes, but only the relay's finding was used, and it has nothing in flight during an upload.
- **Fix.** The client closes a lane on its own finding too, if another is clear.
- **Tests.** `a_main_lane_that_dies_beside_a_spare_one_is_jammed_whichever_way_its_bytes_go`.
- **Cost.** What the closed lane held is sent again.
