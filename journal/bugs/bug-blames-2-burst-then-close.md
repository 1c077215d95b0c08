# blames 2: A program that sends datagrams and closes loses all but the first

**Fixed.**

- **Found by** an outside test of the fix for [datagrams 5](bug-datagrams-5-socket-closed-early.md), which caused it.
- **How it showed.** A program sent 15 datagrams to a site that acknowledges each, and closed its socket. 10 of 30 bursts were cut, most to one datagram.
- **Cause.** The first answer found the port free, and the flow cancelled its stream before the exit had forwarded the rest.
- **Fix.** The flow takes no more answers, writes what is queued, and keeps its stream until 10 s after its last upload. A new datagram from that port opens a new flow.
- **Rejected.** Waiting for the exit, which does not say when it has forwarded a datagram.
- **Cost.** A closed socket that has just sent holds a stream for up to 10 s. Answers that wait on it are paid for only as on any cancelled stream. What the path cannot carry in that time is dropped, as UDP may. A flow that an ICMP error or its association's close ends does not wait, as before.
- **Tests.** `a_burst_is_passed_on_whole_though_its_socket_closed_before_the_first_answer`. A first form ran on several threads, and 2 runs in 100 paid for a second answer: the burst had become two flows.
