# A manager that was cut from its nodes kept them while all managers were short of CPU

**Found by** an independent test of takeovers, by a model.

**How it showed.** Three managers each ran for 30 ms in every 130. When one was cut from its nodes, those 128 fell to their floors for about 0.7 s (`strained-manager-cut-from-its-nodes-stays`).

**Cause.** While all managers are short of CPU, the leader takes one that misses nodes for late, since surveys and takeovers would only add to the work. That excuse lasted until the manager heard none of an enclave's nodes, which is after their leases have ended.

**Fix.** A manager that is short of CPU pings one node of each enclave at each heartbeat, as a distant one does. If five pings go unanswered while the leader's answers arrive, it is not just late, and it says so in its summary. The leader then surveys that enclave, and moves it if another manager reaches the nodes.
Moving it with no survey was not tried: one starved process of many agents would look the same, and the move would help nobody.
The cost is at most 25 pings a second for each enclave of a strained manager.
On `campus-peak`, seeds 39410 to 39412, in turns with 0.6.0 on 32 cores, a build with this fix had 112, 2,178 and 10 falls against 34, 870 and 2,434, and misplaced 4.8, 4.0 and 4.3% against 5.3, 4.4 and 4.1.

**Test.** `TestAManagerThatIsCutFromItsNodesIsReplacedInTimeThoughAllAreShortOfCPU` fails at all six phases without the fix. The script was right in three runs of three.
