# Hearing of Slurm's jobs without ever harming one

**Problem.** Job notices are only hints to wattlease, but Slurm requeues a job whose `PrologSlurmctld` fails and waits for ever on one
that hangs. The hook must cost a job nothing that matters, and lost notices must heal.

**Choice.** A shell script that always exits 0 wraps the binary: 0.5 s for the roots, and SIGKILL at 1 s. The binary alone could not
promise that, since a missing file, a bad flag or a crash all exit non-zero before its code has a say. `squeue` repairs the rest every 30 s.

The hook waits for its answer: 36 ms a job (mean of 50, on an overloaded machine), and 0.52 s with every root down. Detaching it would
save that, but the notice would no longer reach the roots before the job draws power, and a short job's end could overtake its start.
That variant was not built.

## Assumptions, against Slurm 22.05.8

Read in `slurm.conf(5)` and `squeue(1)`, and tried on Debian's `slurmctld` with two `slurmd`.

| assumption | found | so |
|---|---|---|
| a failed or hung prolog hurts the job | manual: yes, and `PrologEpilogTimeout` requeues it too | that setting is no substitute for our own deadline |
| the hook has a usual environment | seen: no `PATH`, no `SLURM_CONF`, no QOS. Manual: its output is not kept | the script sets `PATH` and logs to syslog; with accounting on there is no QOS either, so the hook asks `squeue` if `qos.yaml` names any |
| a job sent to `urgent,batch` reports both | seen: only the one that it runs in, in the hook and in `squeue` | no list to parse |
| `%A` is the hook's `SLURM_JOB_ID` | seen, for array tasks too, where `%i` prints `2_1` for job 3 | `%A`, but `%F_%K` for a task, which is what users and `sacct` call it |
| every job that holds nodes should be listed | **wrong**: a job is already COMPLETING during its epilog, so listing that state would bring ended jobs back. It is CONFIGURING during its prolog | RUNNING and CONFIGURING only |
| suspending runs the epilog | **wrong**: seen to run no hook; the job just leaves RUNNING | only reconciliation follows it |
| `squeue` prints a line for each job | **wrong**: a job named `x`, a line break, `9\|urgent\|n0001` printed a second line, a forged high-priority job | each field ends with a random separator, passed in `SQUEUE_FORMAT` where `ps` does not show it |
| `scontrol reconfigure` activates a new hook | **wrong**: the next job ran unannounced | the page restarts `slurmctld`, and the test follows the page's own code blocks |
| flags decide what `squeue` lists | **wrong**: with `SQUEUE_USERS` set it listed nothing, which would end every job | those variables are removed |
| `squeue` fails loudly | seen: exit 1, after 9 s, with `slurmctld` down | nothing changes then |
| the hook runs once for a job | manual: it is run again if `slurmctld` restarts under it. Seen: a requeue runs the epilog | notices go by id and can be repeated |

A listing is stale by the time it is saved. Reconciliation therefore reads the roots' revision first, and notices saved after that win.

`TestRealSlurm` in `packaging/` keeps the forged name, the filter, an outage of all roots and a stalled `slurmctld` under test.
QOS needs `slurmdbd` and a database, which the tests do not start. It was tried once against Debian's, and is otherwise tested on listings.

## Power saving

`SuspendProgram` cannot just say `node off`: that is refused while any of the nodes is still heard, or if one is not registered. So `slurm off`
switches each node as it falls silent. `slurm on` fails closed, unlike the hook, since a node that is powered with no floor reserved can break the cap.
The token has a role of its own. An operator's could raise the cap, and widening `scheduler` would have given existing tokens new rights.

## With an accounting database

The tests' Slurm has none, so a stand-in answers for the QOS. One run with `slurmdbd` 22.05 and MariaDB agreed with it: a job of a QOS named in `qos.yaml` was high from its start, and kept its
name, user, account and QOS through a suspension. A misspelt QOS got its warning.
