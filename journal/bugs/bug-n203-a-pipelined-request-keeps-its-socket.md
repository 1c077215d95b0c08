# N203: A pipelined request keeps a socket that a full proxy needs

**Fixed.**

- **Found by** a tester of [N175's fix](bug-n175-abandoned-connections-use-up-files.md).
- **How it showed.** Under a hard limit of 200 files, an application sent two plain requests to a hung site and closed, 210 times. The wallet could not be saved, and a download stood still for over 60 s. Without the second requests it did for about 30 s.
- **Cause.** A request that gave way was answered with a 502, and the next one on its socket was then dialled. So no file was freed until that had been silent as long.
- **Fix.** That 502 closes the application's connection.
- **Tests.** `a_pipelined_request_does_not_keep_a_socket_that_has_to_give_way`. In the first case, run again, no second request was dialled, and the download stood still for about 30 s, which is N175's cost.
- **Cost.** Requests that were pipelined behind one that gives way are not sent. Their application sees the close.
- **Tries at breaking it.** A tester's six shapes of request gave way. With 40 kB behind the first request, a healthy site got no answer in 150 s: that is what is left of [N185](bug-n185-close-behind-a-pipelined-request.md).
