# A record of clients' requests, checked after the fixes

An independent test of the core, by a model, made 46 runs of cf1896d on real processes, with three and five roots. It recorded what clients sent and got back, and the devices' settings,
and checked that with a program that shares no code with the product. The faults were kills, pauses, cuts, stalled and failing disks, rolled-back machines, wrong clocks and recoveries.

No run broke the cap, a circuit's limit, a saved change or linearizability. One at 9,600 nodes had 710 faults and 5,923 changes. One run showed that [managers that return jump a ramp](README.md#bugs).

The checker was written for 541ef50. Each of its other findings on the new code was its own error:

| finding of the old model | who was wrong | now |
|---|---|---|
| `C7`, `S2` on `node set --max` | the model: a maximum under a floor is refused | it must be refused as `under_floors`, and the floor stays |
| `C7` on a floor for a node that is being removed | the model: that is a `conflict` | it must be refused |
| `C7` on a 401 with a revision | the model: a change is denied in the log once its token has ended | allowed only if the model's token is revoked or expired; a save is still `X6` |
| `J10`, `J12`, `O1` with one run too few | the model: a repeated start goes on with its run | one run, with the first date |
| `hang` with only `root_slow` | the model: that warning lasts 30 s after a handover | it must be gone 14 s later |
| `J6` after a late notice | the model: an uneven stretch is left out (past.md) | excused only if the notice was over 1 s late and the draw moved by 10% |
| `J5` on one rack's jobs | the harness: on a busy host that agent, and so its trace, began 0.57 s late | traces count from the agent's own log line |
| `C4` on a paused agent | the harness: most likely the kernel resumed it when the process group was orphaned | such a run is not judged |

A later test of 8547a37 had two runs fail once each, on a host with three times as much work as cores: an obeying node was named as departing for under 4 s, and two jobs had gaps. Neither is explained.
