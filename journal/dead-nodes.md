# Sending to machines that are powered off

**Problem.** A manager calls each silent node, at first every 50 ms and later every 400 ms. If the node's machine is off and on the
manager's own subnet, each call waits about 3 s for an answer to ARP, charged to the socket all that time. A stock send buffer holds
about 500 such datagrams. Once it is full the kernel refuses everything, heartbeats and grants included. No earlier run showed this:
a killed process on a running machine frees the buffer at once, and the runs were privileged, with 8 MiB.

## Options

Real processes in two network namespaces joined by a veth pair, on one 32-core VM (Linux 7.3) with other work running. One manager
has 518 living nodes. The dead ones' 250 addresses are removed and the neighbour table is flushed. After 7 s the cap is lowered eight
times, and then the manager is replaced. The stock limit of 208 KiB was forced in the program, since a namespace cannot have its own.
One run each; times include starting the CLI.

| 250 dead | Lowering: median, worst | Fewest living nodes answering | Datagrams refused | A new manager hears all 518 after |
|---|---|---|---|---|
| Version 0.1.0 | 1,830 ms, 2,255 ms | 0 | 177,697 | 0.48 s |
| One socket, as before the change | 1,408 ms, 2,033 ms | 0 | 140,460 | 0.54 s |
| An 8 MiB buffer, which is not stock | 30 ms, 32 ms | 518 | 0 | 0.44 s |
| Calls on a socket of their own | 34 ms, 47 ms | 518 | 8,690 | 0.45 s |
| **Sockets take turns** | 34 ms, 37 ms | 518 | 0 | 0.40 s |

The last three look alike, so they were run again with ten nodes behind each dead address:

| 2,500 dead | Lowering: median, worst | Datagrams refused | A new manager hears all 518 after |
|---|---|---|---|
| An 8 MiB buffer | 33 ms, 42 ms | 27,561 | 0.41 s, but 3 s later status showed none answering |
| Calls on a socket of their own | 30 ms, 33 ms | 110,018 | not within 15 s: 458 were heard |
| **Sockets take turns** | 33 ms, 37 ms | 0 | 0.42 s |

A larger buffer only moves the limit. A socket for calls protects grants, but a new manager must call the living too, and those calls
queue behind the dead. Both were changes of a few lines that lost outright, and neither was kept.

**Choice.** The kernel counts buffers for each socket, and a port can have many. When a send is refused, the loop moves to the socket
that has rested longest, and adds one only if that is full too. So the count follows what is waiting: 250 dead nodes needed none
beyond the 39 that a stock kernel already gets for receiving, and 2,500 needed 50 more. It is in the one loop that all three roles use,
and knows nothing of message kinds.

Roots turned out to need it too. They write to no node, and hardly to a silent manager, until the cap is lowered: then each enclave's
offer is repeated until it is answered. With every manager off, 16 enclaves kept up to 298 kB waiting, and 40 filled a stock buffer.

| Not built | Why |
|---|---|
| Call dead nodes less often | It divides the load by a constant, and slows the return of every node |
| Ask the kernel whether each neighbour is resolved | A system call for each datagram, and someone must still send to start ARP |
| Close a full socket and open another | It needs no limit, but loses what the kernel had dealt to that socket for reading |

## The neighbour table

It holds 1,024 machines by default. The packages raise that, and roots and managers watch it. Comparing the limit with the number of
nodes would warn falsely wherever nodes are behind a router, so the warning goes by the table's use and its count of overflows.

A real overflow was not produced. The table is shared by all namespaces, so filling it would have cut off the rest of the machine.
The tests read the real files for their format, and a made-up `/proc` for the warning.

## Details beyond the manual

**Powered-off nodes** need no setting. A datagram for one waits about 3 s for an answer to ARP, and takes up send buffer meanwhile.
When a socket's buffer is full the process sends through another on the same port, and opens up to 1,024. With stock buffers, 2,500
dead nodes on one manager take about 90. Any datagram that the kernel still refuses is logged, and counted in the
[metrics](../docs/monitoring.md#managers) as `unsent`.

**Powered-off nodes** need no setting. A process opens up to 1,024 sockets to send past them, and logs any datagram that the kernel still refuses as `unsent`.
