# A wrapped `squeue` outlasted its deadline

Found by an earlier independent check, by a model.

**How it showed.** A site wraps `squeue` in a script, and the real one hangs. `slurm reconcile` failed only when that child ended, and not after 20 s.

**Cause.** The deadline killed the wrapper alone. Its child kept the output open, and the command waited for that to close.

**Fix.** The program runs in a group of its own, and the deadline ends the group. `exec.Cmd.WaitDelay` was the first idea, but it leaves the child running, and a short delay can fail a good listing on a busy host.

**Test.** `TestAWrappersChildDoesNotOutlastTheDeadline`, `faults/slurm/wrapped-squeue.sh`.

**Cost.** None known. With a `qos.yaml`, the prolog still runs `squeue` on Slurm 22.05, which gives it no QOS.
