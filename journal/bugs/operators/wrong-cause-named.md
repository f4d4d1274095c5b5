# `why`, `status` and `circuit list` named the wrong cause

**Found by** earlier tests of the operator's answers, and an independent test of the leases, by models.

| how it showed | cause | fix |
|---|---|---|
| A full rack was `ok`, and its nodes were "catching up" for good (`full-rack-listed-ok`) | A pool bound only if its level was under that of the pool around it. The root cuts an enclave's share to what its racks take, so the two levels met | A pool gives the level at which its own curve passes its budget |
| `why` advised a higher cap at 77% of it (`idle-floors`) | Nothing compared floors with wants | The text names raised floors that keep over 1% of the cap or the circuit unused |
| `why` blamed the hardware for `node set --max`, gave no remedy about loads, and gave a ramp's figure as the limit's | Each pair of causes shared one sentence | Each has its own |
| Two managers with one id were one, with both's enclaves, and the history told of a restart (`manager-twins`) | Runs were merged by id, to hide a restarted manager's old run | An old run is hidden only if it has not answered since the new one came |
| After two nodes swapped addresses, `status` said to power down a machine that was served (`swapped-addresses`) | A machine that had once been heard was said to run | It is said to run only while it announces itself |
| A limit that was too near for its ramp cut 28 kW at once, unannounced (`ramp-too-short`) | The preview gave only the end state | The preview and the answer give the step |

**Tests:** `TestAFullRackBindsThoughTheLevelAroundItIsNoHigher`, `TestAManagersEarlierRunIsUpOnlyIfItIsHeardAfterTheLater`, and those of `overview/causes_test.go`.

**Cost.** `managers` in the status can have an id twice. The floor of a node's old address stays reserved until `node off --spare`, as before: silence does not show that a machine is off.
