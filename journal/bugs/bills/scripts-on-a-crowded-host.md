# Five scripts of bills failed on a crowded host

**Found by** a run of all scripts, 64 at a time. Each was then run under stalls, or with others on a few cores.

| script | cause | change |
|---|---|---|
| `far-roots-shift-bill`, 4.2% low | The script. Its draw falls 0.5 s after the job is meant to end, and the end notice came 0.3 to 2 s after the fall. The bills were what the nodes had drawn | It works the truth out from the job's dates. For a notice that is on time, the limit is the same |
| `end-just-after-the-month` | Its set-up had 12 s before midnight, and missed that in three runs of three | It has 42 s |
| `suspended-time-accounted` | Accounts were added before slurmctld had registered with slurmdbd | `accounted` waits for that |
| `big-requeued-job-blocks-dating` | slurmctld timed out, or refused an update for a moment. Once slurmdbd was minutes behind, and the connector rightly dated nothing | It waits for each |
| `records-disk-full` hung | [The product](../recovery/backup-not-delivered.md): `backup` never gave up | |

**A wrong guess.** The low bill was taken for a regression, since the script had been right before. No dating had changed.

`records-disk-full` had also lost its case. The log's reserve had come to take most of its disks, so they were all full before it filled one. They are larger now, and it checks that records are written first.
