# Which wrong answers can no program avoid?

Some scripts stayed wrong through every fix. In each, the program sees exactly what it would see in another history, where the right answer is the opposite.
No rule can serve both. What is left is to choose the safer answer, and to give the operator a way to say which history it is.

## A rebuild and a first day

| | What happened | Right |
|---|---|---|
| A | `init` writes a cap of 190 kW, and the roots are created. | Lease 190 kW |
| B | The same. The cap is then lowered to 100 kW. Every machine is installed again from the first files, or with new keys, and the roots are created. | Lease no more than 100 kW |

In B, no disk and no process keeps a trace of the lowering. Only the clock differs, and only if time has passed.

| Option | Result |
|---|---|
| `--create` always needs `--cap` | Right in both, so this pair is a choice and not an impossibility. It breaks every documented first start, and 58 scripts |
| Take the file's cap only within a day of `init` | Chosen. A first start works as before, and a rebuild on any later day waits at the floors |

The date is a comment in the cluster file, because 0.5.0 refuses a key that it does not know. A file with no date counts as old.
The roots leave the date's verdict out of the digest by which they compare their first states, or two roots that start on either side of the day's end would never agree.

`old-file-sets-the-cap` is right. `rebuild-with-no-caches-raises-cap` and `rebuild-with-new-keys-raises-cap` rebuild within seconds of `init`, so they are history B on the first day.

## A rehearsal and a restore

| | What happened | Right |
|---|---|---|
| A | While the agents are off, roots 2 and 3 are lost. The cluster is restored on root 1 and two new machines. | Agents follow it |
| B | While the agents are off, root 1 is retired. A restore is rehearsed on it and two spare machines, and the agents cannot reach the live roots. | Agents ignore it |

The agents know the same roots, and get the same signed messages. So the operator must say, with `restore --rehearse`.

We first planned new keys for a rehearsal. That needs a second cluster directory, and it is safe only if nobody mixes the two up.
Now the mark is in the log, and such roots drop every datagram and send none. It survives a restart without the option. The cost is that this kind of rehearsal cannot include managers or agents.

`marked-rehearsal-takes-a-cut-off-agent` and `marked-rehearsal-takes-a-cut-off-hall` are right. The two scripts without the mark are history B.

## A rollback and a power cut

| | What happened | Right |
|---|---|---|
| A | Three roots lose power, and come back. | Lease the saved cap |
| B | Root 3 is removed, the cluster grows to five, and the cap is lowered. Roots 1 and 2 come back from older images, root 3 boots, and the others stay off. | Lease nothing |

If no manager or agent kept its cache, the three running roots and everything that they hear are the same in both. Waiting for an operator in A would make every power cut need one.
So the manual says to delete a removed root's data. `rollback-with-no-caches-raises-cap` is history B.

## Checked

A model that wrote none of this read the three pairs against their scripts.

- The rehearsal and the rollback hold: in those three scripts, nothing that runs or can be reached differs between the histories. But both defaults serve history A, which is not the safer one for the cap. The reasons are given above, and promises.md has the assumption.
- `rebuild-with-no-caches-raises-cap` is history B.
- `rebuild-with-new-keys-raises-cap` is not quite. It keeps the caches of the manager and the agents, and the devices, so a program could see that another cluster had run there. Its true twin is a first day on machines that ran a trial cluster.
  Waiting for `--cap` whenever such a cache exists would be right in both, at the cost of one command after a trial. That was not built.

## The safer answers became the defaults

All three defaults served history A, so five scripts stood as an assumption. Each pair is still the same to a program, but the operator can be asked.

| Pair | Now | What it costs |
|---|---|---|
| Rebuild | No file sets the cap. Without `--cap`, new roots wait for `cap set`. The date in the cluster file is gone | One option or one command on the first day |
| Rehearsal | `restore` refuses until it has `--live` or `--rehearse` | One option in every runbook |
| Rollback | Roots that have all rebooted answer managers only as followers would, until a manager or an agent shows a cache, or an operator confirms | A `confirm` after a power cut in which every cache was lost |

Refusing `--create` without `--cap` lost to waiting: the wait was already built for old files, and a unit that still has `--create` must go on starting.

For the rollback, I weighed three places for the doubt.

| Option | Outcome |
|---|---|
| Begin a recovery, as for a rebuilt cluster | Not built. It cannot be taken back when an agent with a cache boots a minute later, and the old roots would get an epoch above the true ones' |
| A flag in each root's memory | Not built. A restart of the stuck root finds its ticket, and forgets the doubt |
| **A doubt in the log, which a cache or `confirm` ends** | Chosen. In a usual power cut a cache is heard before the election, and nothing is written |

My first version ignored such managers altogether. They then rated the leader as slower than its followers, and the lead was handed on every second.
A leader cannot simply welcome them and lease nothing either, since they would show that welcome as their cache a moment later.
