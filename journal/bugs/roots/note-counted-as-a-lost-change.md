# A script counted a note as a lost change

**Found by** running `restart-beside-a-dead-root` on 0.5.0 while its processes were stalled at random.

**How it showed.** "1 of 51 changes of the cap failed or were lost", with no more detail. Two of 40 further runs said the same.

**Cause.** In both of those, every change had succeeded and was in the history. One `cap set` had printed that it was enforced on the devices' word for 64 nodes that do not answer.
The script's log took standard error too, and it counted each line that named no change in the history.

**Fix,** in the script's library. A change counts as failed by its exit status, and what it said is then printed.

**Left.** The first run kept no detail, so it is only likely to be the same. Why the leader had not heard those nodes just then was not traced.
