# A kept setting crossed into another enclave

**Found by** seed 400000209530, one of 20,000 with holds, which broke `one_enclave`. A copied node with `when_cut_off: keep` was moved while its agent was down.
The agent came back under another ID. The old enclave took that for a reboot and released the node, and the new one granted it 1,750 W while the device still had the old one's 1,326 W.
The cap held, since the roots had reserved the kept setting as a floor.

**Cause.** A manager took every node to arrive with nothing from any other enclave. That was so while all grants had deadlines. We first blamed the copy, but a
script showed a second way with no copy in it: a wrong `node off`, then `node on` and a move.

**Fix.** A report names the enclave of any headroom that the device keeps from before the present fence. A manager of another enclave grants only the floor until that headroom has gone and settled.

| Option that lost | Why; none was built |
|---|---|
| The old enclave cuts the restarted machine before it releases the node | After a wrong `node off` or a restore there is no old enclave to do so |
| Cut a node that has joined in this tenure and holds something | A successor does not know that the node is new |
| Cut a node that keeps its setting while its floor is pending | A takeover during any change of floors would drop nodes that may not fall |

**Test.** `TestAKeptSettingEndsBeforeAnotherEnclaveRaisesTheNode` takes both ways. Its first version passed without the fix: the new enclave had no room at first, so the node
reached its floor by luck. That is why the seeds met this so seldom. The script now loses the first grants and kills that manager.
