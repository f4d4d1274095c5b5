# A campus that is short of CPU

**Problem.** `campus-peak` has 250,000 nodes in twelve halls: 39 roots, 96 managers and 500 agent processes. On 32 cores it misplaced about 30%, and 850,000 leases ran out.
`giant-peak` has the same nodes and jobs in one cluster, and dropped none.

## What the trace showed

The run was watched from outside: each thread's running and waiting time, the kernel's lost datagrams, and every lease in the record. A trial build logged each takeover with its reason, and each turn of over 300 ms.

- **It had collapsed before time zero.** Nodes took 76 to 100 s to join, not 12.
- **Roots took 9 cores, not 2.5.** Each of the 39 makes about 3,000 context switches a second. The profile is flat: system calls 26%, Go's scheduler 13%, the disk 10%, the collector 4%.
- **A manager's equal share of the rest was 0.08 core,** about what 4,000 idle nodes cost it.
- **Its socket held up to 10 s of reports.** The root's answers waited behind them, and each stale report bought a grant that had already run out.
- **So it was taken for dead, at 80 takeovers a second.** Its enclaves went to managers that were as late. They called thousands of nodes in one turn, fell silent in their turn, and handed all on.
- **Each job's start sent a successor another whole roster,** until it had acknowledged one: a dozen for each takeover.

`giant-day`'s few drops were one false suspicion. About every 15 s the scheduler kept some manager from running for 300 to 460 ms.

## Questions for separate machines

One machine of 32 cores cannot answer these, since either run fills it.

1. Do 250,000 nodes with their own addresses, at an MTU of 1,500, keep every lease through `giant-peak`?
2. Does `campus-peak` keep every promise with no drop, and misplace at most 2.5%, when it has the cores that 32 lack?

The first sets the size. It needs 1.9 million datagrams a second, and each machine's tunnel carries some tens of thousands. So each of the 64 managers gets a machine of 4 cores, with its share of the agents, and each root another.
