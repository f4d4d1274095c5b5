# Reading the root afresh

**Problem.** The root, its state and its replica were correct by their tests, and hard to follow. A model that had not written them read
them as an engineer who knows Raft, with the protocol, the devices, `base`, `regroup` and the command line, and rewrote what it could not follow.

**Check.** A rewrite must not change behaviour. After each, 200 to 400 seeds were replayed with `--messages` on the commit before and the one
after, and the transcripts were equal. That is stricter than a pass, and takes 20 s.

## What could not be followed

| Where | What was in the way | Now |
|---|---|---|
| The leader | A *census*, *complaints*, *words*, *respread*, *calm*, *doubt*. `steady` was one constant for four waits | `recoveryWait`, `surveyBackoff`, votes and probation; four constants, each with what it trades |
| Silence | Two clocks that stop when the root does, written twice and explained in neither's terms | One `listeningClock` |
| Surveys | `surveyDue` and `pursueSurvey` read as tests, and changed state inside conditions | Steps in order, in `review` |
| Floors | Ten fields of a node, and no account of how a floor passes through them | A table in `floors.go` |
| Circuits | Cells, regions and drafts in three files that did not mention each other | The three steps, in `rewiring.go` |
| `state` | Files with two jobs, and `limits.go` beside `namedlimits.go` | `window.go`, `leases.go`, `outcome.go`, `cost.go`, `circuitlimits.go` |
| The replica | *Unrest*, *loyal*, *heir*, *thrift*, *hedge*, *outdone*, *excused* | Back-off, next leader, deferral, favourite, busy |
| One word, two things | *Spell*; *stray* and *share* in `regroup`; *held* for a device's setting; *notice* for a lead time; *peaks* | One meaning each |
| The command line | 16 `init` functions, with the help's order taken from file names | One table, with the same help |

Some words still have two meanings, because users or stored data know both: *probe*, *margin*, *reading* (a sensor's and a meter's), *hold*
(`device hold`), and *key* (`Hardware.Key` is a digest).

## A fault

Under a ramp, a manager reports all that its nodes have fallen by since its tenure began, and the leader takes the growth of that total off the ramp.
A new leader had no earlier total, and took off the whole. So an election after some dips cut the machine, by half in a small script, and it
came back only at the ramp's rate. The test of a failover under a ramp had no dip before it. A new leader now counts from the first summary that it gets. What falls
during the election itself is not taken off.

## The cold start stays

`coldstart.go` looked like a special case that the general mechanism could cover. The figures are `misplaced_pct` in the simulator, on `bmc`.
The first two columns are the first 2 s of one job that wants more than the cap.

| Design | 1,280 nodes in 20 enclaves | 5,120 in 20 | `bmc-day`, seeds 1 to 3 |
|---|---|---|---|
| None | 13.9 | 20.7 | 5.20, 5.33, 5.28 |
| A leader that finds nothing held offers each enclave an even share, and takeovers' reserves do the rest | 4.7 | 5.7 | not run |
| **The level stays at an even share until all have answered** | 0.35 | 0.34 | 4.94, 5.09, 5.00 |

`inband-day` and `mixed-day` move by 0.01 without it. The second design was a three-line trial, and was not committed.

We nearly removed it. Its test, with ten enclaves, scored 0.56 without the mechanism against a limit of 15, so it had stopped testing
anything. It now has twenty enclaves and a limit of 3.

## What running the manual showed

Every code block was run on loopback, but for those that need Slurm, systemd, another machine or a run at full size.

- A lab that was interrupted stopped recording its signs of life before its agents had stopped. The audit then dated their death too
  early, and reported a broken promise that had held.
- The API's page had the wrong roles for four calls, and the roots' page a hand-over that no longer existed.
- With `follow_jobs`, a job that only a reconciliation finds is not gathered until the next election. That was left: the lab announces its first
  jobs in one list, so gathering those would change every figure that was measured with `follow_jobs`.
