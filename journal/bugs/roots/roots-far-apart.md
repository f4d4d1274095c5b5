# Roots over 125 ms apart could not connect

**Found by** an independent test of the roots, by a model.

**How it showed.** With 150 ms each way, a restarted root never reached another again, and all nodes stayed at their floors. 300 ms is
promised (`faults/roots/roots-far-apart.sh`). The lab and the simulator delay messages above TCP, so neither saw it.

**Cause.** A dial got 250 ms, so that it was soon repeated after a cut. A connection was dropped once data had gone 500 ms unacknowledged. Both are under the promised round trip.

**Fix.** `dial.Dialer` starts another attempt every 250 ms without ending the earlier ones, for 2 s. Data may go unacknowledged for a second and two round trips.

**Tests.** `TestDistantHostIsReachedOnce` and `TestHostIsReachedSoonAfterACut`, in virtual time. The script passes with `DELAY=0.3` too.

**Cost.** After a cut of 0.6 to 1 s, a link between roots can stay silent up to 0.4 s longer.
