# The checker overlooked a forgotten machine's floor beside a twin

**Found by** seed 400900150689, which reported `cap`: "n1 may have 1200 W with no new lease, but only 0 W is reserved". The checker was wrong.

| Time | What happened | Reserved under `n1` |
|---|---|---|
| 7.8 s | n1 has been powered down, and `node off` is saved. Its manager is slow to release it | 1,200 W |
| 8.6 s | A second machine is heard under its name, with a floor of 3,100 W | 4,300 W |
| 9.7 s | `node on` is saved. The first machine is powered up under its old ID, but its agent does not start | 4,300 W |
| 13.1 s | The node is released, and [forgets the machine](floors-of-nodes-that-are-off.md) that was said to be off | 4,300 W |

The last entry freed nothing: the ledger's floors are 12,731 W before and after it. The node keeps its 1,200 W for the next machine that is heard. The checker
gave such a floor to a machine only if the name had no strays, so it saw 0 W.

**A wrong guess.** An entry 18 ms earlier had heard n2 at the twin's address, and we first blamed that. No rule compares the addresses of two names.

**Fix.** The checker follows the one machine that was said to be off and then forgotten (`check_forgotten.go`). That machine is owed the name's unclaimed floor, strays or none,
also if the node is then removed. It stops being counted only by an entry that hears another machine under that name and gives it this floor.

That last step is new, and the old checker would have failed it. Two machines then have power after one `node on`, and the roots have heard only one of them since `node off`.
[The promises](../../../docs/reference/promises.md) leave out such a floor until its agent is heard. Had the node been released before `node on`, the checker would never have counted the machine.

| Option that lost | Why; none was built |
|---|---|
| Count no machine whose node has the word that it is off | One line, but nothing would then hold the roots to the floor of a node that is switched off and on quickly |
| Give the unclaimed floor to any machine of the name | It would hide a stray that is wrongly dropped while another stays |
| Have the roots keep the old machine as a stray | Every machine that boots at a new address would be its own twin again. And the roots cannot tell this case from that one |

**Tests.** `TestAForgottenMachineIsOwedItsFloorUntilAnotherIsHeardFirst` plays the story. `TestTheCheckerSeesAForgottenMachinesFloorFreed` takes one watt from that floor, and the checker must fail.
