# Going back to 0.3.0 cannot start after an exchange of roots (open)

**Found by** an independent test of upgrades, by a model, along with [kept settings](going-back-leaves-kept-settings.md).

**How it shows.** After an exchange of roots, 0.3.0 refuses the cluster file (`faults/roots/going-back-cannot-read-roots.sh`).

**Cause.** 0.3.0 knows no empty place in the list of roots.

| Attempt, on real processes | Result |
|---|---|
| The file has no empty place, but five addresses, with the retired root's and a spare | 0.3.0 read it, and its restore went on waiting for roots 2 and 5 |
| The file has three roots, the new one in the empty place | 0.3.0 refused `--id 4` |

**Why no fix is possible.** The restore runs only 0.3.0, on its own backup, so the cluster file is all that this version supplies. 0.3.0 takes only three or five places. Three have no root 4, and five need five running roots. The attempts cover both.

**What avoids it.** The manual's steps renumber the roots. `faults/roots/going-back-by-the-manual.sh` follows them.
