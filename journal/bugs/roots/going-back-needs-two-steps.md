# Going back to 0.3.0 passed the cap, or could not start

**Found by** an independent test of upgrades, by a model.

**How it showed.** Devices with `keep` stayed at 338 kW under 280 kW (`faults/roots/going-back-leaves-kept-settings.sh`). After an exchange of roots, 0.3.0 refused the cluster file (`faults/roots/going-back-cannot-read-roots.sh`).

**Cause.** 0.3.0 knows neither settings with no deadline nor empty places, and the manual's steps left both behind.

**Fix.** The steps now end the holds and renumber the roots.

**Left.** The first two scripts skip the steps, and still fail, since 0.3.0 cannot be changed. A device's file that it read as expired would mislead every other reader too. A file with no empty place would renumber running roots.

| Attempt, on real processes | Result |
|---|---|
| An agent gives up its kept setting when it is stopped | The first script passed, with 275.2 kW. With the agent killed it was 338.4 kW again. And every restart of an agent would floor a node that `keep` is meant to spare |
| The file has no empty place, but five addresses, with the retired root's and a spare | 0.3.0 read it, and its restore went on waiting for roots 2 and 5 |
| The file has three roots, the new one in the empty place | 0.3.0 refused `--id 4`. The operator must still renumber, which is the manual's step |

So no file lets 0.3.0 restore on roots 1, 3 and 4: it needs five places for a root 4, and all of them running.

**Tests.** `faults/roots/going-back-by-the-manual.sh` takes both cases through those steps.
