# A removed root goes on waiting

**Found by** recorded histories through changes of the roots.

| Case | Cause | Fix |
|---|---|---|
| Its disk is empty | Only a root that knew the cluster believed in its removal. The others also took its run for an old one, and so sent it nothing | Any root believes most voters who have heard its run. A root outside the cluster is answered whatever its run |
| Another machine has its number | The others hang up on it, and send only to the new address | A waiting root asks the others' `/healthz` every 5 s where its number was added. That replaced a check which needed their hellos |
| All the roots that it knew are gone | To it, that is an outage | It waits, and says how to check and what to do (`removed-root-knows-nobody`). A root that gave up after a silence would turn a long power cut into a lost cluster |

**The first fix stopped a voter.** A review put two of four roots on old disks, emptied a third that had been added since, and left the fourth down. The third believed the two, and exited for good.
Only roots that have caught up are believed now (`TestAVoterTakesNoOldDisksWordThatItWasRemoved`).

**Cost.** A root that is started before `root add`, in a cluster whose roots have changed, exits and does not wait.

**Tests.** `faults/roots/removed-root-waits.sh`, `TestARemovedReplicaLearnsOfItThoughItsDiskIsEmpty`.
