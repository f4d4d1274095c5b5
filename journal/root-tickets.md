# A root whose process restarts

**Problem.** A root that started could not tell whether its machine had been [rolled back](bugs/roots/machine-rolled-back.md), so it waited for a leader or for all the others.
With one of three roots dead, patching a second put every node at its floor until an operator gave `--without`.

No rule can let a *rebooted* root of three go on: a rollback and a power cut leave the same bytes. But most restarts are of the process alone, and the kernel's memory
survives those and no rollback of a disk.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The kernel's boot id in the mark | A file system's snapshot can be rolled back with no reboot, and brings back data and mark together |
| The stamp in `/run`, and the same run goes on | Messages to the dead process would count, such as votes for its campaign, so the vote would have to be saved. A root that leads on a stalled disk would have to clear the file first |
| The same, with an ordinary new run | A machine that was replaced while it was cut off takes its id back after a few restarts, with an old disk |
| **A ticket in memory that holds the whole admission, and a run that is the last one plus 1** | Chosen |

Adding 1 makes a run later than its predecessor and than nothing else, so a replacement keeps the id. Peers see an ordinary new run, so roots of f1db4f7 need no change, and no vote is stored.

The stamp alone was my first idea, and is not enough. Three things can be ahead of the disk, and each has a test that fails without it:

- the bar, on a machine that was rolled back, was admitted, and has not caught up;
- the term, in which a root with a stalled disk may have led;
- the runs that it has told others it knows, which keep a replaced machine out.

A ticket gives a vote and no trust: the process may have been down for an hour. The leader names a fresh entry for that, as it does for an admission.

## Cost

A ticket is written twice for each write of the disk, on the loop. One write takes 1.1 µs (`go test ./internal/root/consensus/store -bench Ticket`).

A snapshot of a machine's memory brings the ticket back. Resuming one was already forbidden while the root ran, and now is while it is stopped too.
