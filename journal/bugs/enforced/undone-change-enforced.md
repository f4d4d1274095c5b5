# "Enforced" and "replaced" were swapped

**Found by** independent tests of the roots, leases, limits and clients, a design review and a trial of leads, by models.

**How it showed.** A waiting `node add` that `node off` or `node remove` undid was "enforced", which is the word to power up. So were a floor on a node that was removed,
and a range or a move that was undone on all nodes but a slow one. `node set --max` was "replaced" by a later `--min`.

**Cause.** Each kind of request listed by hand which other kinds it undid, and looked only at nodes that were still awaited. Whatever nobody had listed ended as enforced.

**Fix.** A pending change keeps all its names. Every change of nodes goes through `pursue`, which compares what is asked of each node before and after, and replaces the
pending changes that had set one of the things that differ (`goals.go`). A regrouping waits for the moves that it would undo. A node that is being removed takes no floor
or range.

**Tests.** Those of `state/goals_test.go`; `faults/machines/add-undone-enforced.sh`, `add-then-removed.sh`, `undone-enforced.sh`, `floor-enforced-by-remove.sh`, `kept-replaced.sh`
and `move-partly-undone.sh`. Without the rule, 13 of 31 seeds fail.

**Wrong turns.** Keeping the names as a list would have let one dead node hold megabytes in each snapshot, so they are kept as a hostlist.

**Cost.** About 80 whole-machine changes can wait for one dead node before the next is refused, where 1,000 could. A change of all 9,600 nodes takes 15 to 20 ms to
apply, where it took 2 to 16 (one run each, on a busy host).
