# A half-failed manager kept its nodes at their floors, and looked well

**Found by** recorded histories under load, by an independent test of the leases, and by earlier checks, all by models.

**How it showed.**

| Fault | What happened | Script in `faults/` |
|---|---|---|
| Grants are lost, and reports arrive | All leases ran out. `status` had no warning and showed the settings as granted | `one-way-cut-looks-well` |
| The same, for 7 nodes of 256 | The enclave moved only after 6 s | `one-way-cut-few-nodes` |
| A manager's link drops long datagrams | It got enclaves back that it could not serve | `manager-small-mtu` |
| 70% of its datagrams to nodes are lost | It kept its enclave, and dozens of leases ran out | `lossy-manager-stays` |

**Causes.** A manager took a node's reports as proof that it was served. And a survey asked only whether one short ping ever came back.

**Fix.**
- A report says which grants have arrived. A node that has lacked them for 600 ms counts as silent: for the sharing, for surveys and for operators. It still counts as heard for `node off`, and for which of two machines gets a lease.
- A manager that stops getting rosters counts as slow. Before, only one that had never had any did, so a new floor could wait for good.
- A survey's pings and pongs are as long as a message can be.
- A manager tells the root when a quarter of its grants are lost. The survey then pings each node 30 times, and a node counts as missed by a manager that got at most 20 answers where a rival got 28.

Counting lost grants in the manager's lag would have needed no survey. But it would blame a manager for its nodes' own bad links, and forget the fault once the enclave had left.

**What failed.** At first all pings were padded. A survey of loss then sent 1.7 MB, which would swamp a narrow link. Now the two kinds take turns.

**Tests.** `TestANodeThatGetsNoGrantsIsGivenToAnotherManagerInTime`, `TestNodesThatNoGrantReachesAreShownAsSilentAtTheirFloors`, `TestAManagerThatStopsGettingRostersLosesItsEnclave` and
`TestAManagerWithABadLinkToItsNodesLosesThemForAsLongAsThatLasts`, in the simulator.

**Cost.** About 3 more bytes in each report, and 1.2 kB for each ping of a survey. Agents of the last release neither say which grants they have had nor pad their pongs.
