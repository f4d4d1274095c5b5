# One slow Slurm command held up the others

**Seen.** With a backup controller that hangs, every reconciliation by the user `slurm` failed after 20 s (`hung-backup-blocks-lists`). With `slurmdbd` stalled, an urgent job got its priority after 20 s, not 2 (`stalled-database-delays-qos`).

**Cause.** The commands ran one after the other, and each was awaited to its exit. `scontrol show config` prints its answer and then pings every controller. `sacctmgr` was asked, only for a warning, before the watch began.

**Fix.** Output is read as it comes, and a command is stopped once it has said enough. The checks of names, and `sacct`, run beside the lists.

Reading as it comes was not enough. Into a pipe, `scontrol` hands over 4,096 bytes at a time, and `SlurmUser` is at byte 5,079 of 6,986. So it runs under `stdbuf`.
Reading `slurm.conf` would need no command, but a site may have includes, or no file at all.
