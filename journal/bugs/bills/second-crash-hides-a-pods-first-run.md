# A second crash hid a pod's first run

**Found by** an independent test at the system's limits, by a model.

**How it showed.** A pod started in an outage of the connector, and crashed twice. It paid 40 kJ where it owed 128, and its neighbour paid the rest.

**Cause.** The first start was taken to be forgotten only from a `restartCount` of 2. But a container that waits for its restart shows one run, not two.

**Fix.** The connector compares the count with the runs that the status shows, and otherwise goes by the pod's `startTime`.

**Test.** `TestAPodRunsFromItsFirstContainersStartToItsLastOnesEnd`, and the script `second-crash-hides-a-pods-first-run`.
