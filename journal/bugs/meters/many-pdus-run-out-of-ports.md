# Thousands of PDUs used up the machine's ports

**Who found it.** An independent test at scale, by a model.

**How it showed.** Sound circuits stayed at their fallbacks, and no other program got a UDP port.

**Cause.** Each SNMP object had a socket, and a client with a buffer of 64 KiB.

**Fix.** All agents share 64 sockets, and an answer goes to the request between its sender and that socket. A source borrows a client for one request. A socket for each request was the other option, but it would give a firewall a new flow for each poll.

**Test.** `TestManyObjectsShareAFewPorts`, and `many-pdus-run-out-of-ports`.

**Cost.** A closed port now shows as no answer, after 1 s.
