# The auditor passed runs that broke a promise

Independent tests of the tools, by models, found these with held devices, cut copies and edited records.

| How it showed | Cause | Fix |
|---|---|---|
| A watch said "ok" at 198 kW under 150 | It trusted `enforced_w`, which includes the excess, and each rise restarted the grace | Only a lowering that the watch saw makes an excess "ok". A rise restarts the grace only with a new revision |
| A watch exited 0 after the roots fell silent | One judged look was enough | Any look in doubt gives exit 2 |
| A replica went back, or lacked a limit | The ledgers were merged before they were checked | Each replica's lines are also followed alone |
| A cut-off node kept a lease of manager 0 | No fault parts a node from an unknown manager | Such a row may be any manager's |
| A cap above the feed passed | The feed might have been raised | That is a doubt: exit 2 |
| A cut part passed | Lines were counted after the merge | Each lab counts its own, and the merge checks |
| A lab with held devices passed | A hold goes round the agents, which write the record | `device hold` tells the lab, and `run.json` says so |

Once the cluster began to cut other nodes for a held device, that last run stopped passing, but the record still did not show the hold.

At first only a lab that ended by itself counted its lines. `TestRunAcrossMachines` showed that one which is interrupted after the end must do so too.

The tests are `TestDoctoredRecords`, `TestWatchOverTime` and `TestMergeRefusesWhatItCannotTrust`.
The cost is that a watch which begins during a lowering, or meets silent roots, exits 2, as does a run whose feed and cap were raised by hand.
