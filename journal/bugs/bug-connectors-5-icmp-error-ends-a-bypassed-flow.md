# connectors 5: One ICMP error ends a bypassed UDP flow

- **Found by** an outside test.
- **How it showed.** A stream delivered 10 of its 100 datagrams, after one datagram drew "port unreachable".
- **Cause.** Any error of the socket ended the flow.
- **Fix.** Errors from reads are passed over, and a send that reports an earlier datagram's error is repeated. Only a lost route or address ends the flow.
- **Tests.** `a_bypassed_flow_outlasts_a_datagram_that_is_refused`.
