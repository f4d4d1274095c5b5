# Plans of ordinary logs were 25 to 50 points off

Found by an independent test of `plan` and `lab import`, by a model.

**How it showed.** The end of summer time made 9,600 nodes 14,000 (`plan-clock-change-grows-machine`). Jobs of one core took a node each, and `--scale-to` lost 47% of the load (`plan-gives-each-core-a-node`, `plan-scale-to-loses-load`). One odd job set the idle draw, or tripled the period (`plan-one-job-sets-idle`, `plan-one-long-job-hides-cost`). A dead supply's last reading was added for ever (`import-dead-supply-counts`).

**Cause.** Sizes were rounded one job at a time. The machine, the idle draw and the period were each an extreme, which one row can move.

**Fix.** One function rounds the jobs that run together as a sum. Carrying the error in node-hours was rejected, as two halves of the machine could then both be rounded up and no longer fit. The machine has no more nodes than the log names; without names, the repeated hour is left out. The idle draw ignores the lowest 1% of node time. The period ends when the load has gone. A node's trace ends with its first device's.

**Test.** `sizes_test.go` in `workload`.

**Cost.** Of jobs that share a node only the first is played, which a note counts.

**What the first fix broke.** A node that had ended stayed in the mean of several at its last reading (`left-out-node-stays-in-the-mean`). Such a node is now left out whole if others are sound. An independent test of the fix, by a model, found that.
It also found that the rule must hold for each run by itself, and for nodes with one sensor (`import-cuts-a-longer-run`, `import-dead-node-counts`).
