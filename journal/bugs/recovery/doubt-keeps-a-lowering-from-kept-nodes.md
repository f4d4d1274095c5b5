# Roots in doubt kept a lowering from nodes that keep their settings

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** All machines but the nodes rebooted and lost their caches. An operator lowered the cap from 190 kW to 120 kW, and the nodes kept 190 kW with every process running. 0.6.0 had no such doubt, and cut them.

**Cause.** Roots in doubt turned every manager away, since its cache, and its agents', would otherwise vouch for the very roots that had just filled them. That relied on nodes falling by themselves.

**Fix.** If some nodes have holds, and a manager and an agent have been heard for 9 s with no cache among them, the leader saves that caches no longer count. It then takes managers and offers them nothing.

Taking managers at once was rejected: a machine that boots in stages would need `confirm` whenever a manager with no cache came first. So was remembering which agents had no cache, which a change of leader loses. A first version cut them only if the ledger passed a limit, but a ledger that was rolled back says nothing of what the nodes keep.

The wait was 3 s at first. An independent test of this fix, by a model, showed that an agent which had run on can be silent for 4 s, so its cache came too late (`patience-ends-before-a-running-agent-speaks`). A lowering in the first 9 s therefore waits for their end.

**Test.** `TestRootsInDoubtTakeAManagerToCutNodesThatKeepTheirSettings`, and the script `doubt-keeps-a-lowering-from-kept-nodes`.
