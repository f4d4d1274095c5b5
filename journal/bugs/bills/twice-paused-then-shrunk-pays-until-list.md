# A job that was suspended twice pays on in a hall that it has left

**Found by** an independent test of the fixes of bills, by a model. **Open;** no fix has been tried.

**How it shows.** With `slurmdbd`, it pays there until the next list: 68 node-seconds for 30, with no gap (`twice-paused-then-shrunk-pays-until-list`).

**Likely cause.** A run that is added from `sacct` names the other hall's nodes too, and `followElsewhere` takes those for nodes that were removed.
