# A job's maximum was enforced before its sensors agreed

**Found by** an independent test of the real programs, by a model.

**How it showed.** `job set --max 2kW` exited 0 while the nodes drew 3.1 kW.

**Cause.** Each kind of change had to opt in to waiting for sensors, and a manager compared readings only with the node's own maximum.

**Fix.** From format 5 every pending change waits unless its kind opts out, and the manager also compares with the job's maximum. The cost: priorities, ranges and lower floors may be called enforced a sensor's delay later.

**Tests.** `TestAMaximumWaitsForTheSensors`; script `job-max-enforced-before-sensors`.
