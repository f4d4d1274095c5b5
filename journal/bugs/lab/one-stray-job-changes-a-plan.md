# One stray job changed a whole plan

**Found by** an independent test of the clients, by a model.

**How it showed.** A job that started two weeks late made a cap that costs 24% of the work cost nothing (`plan-one-late-start-hides-cost`). One that began two weeks early halved the hours capped (`plan-one-old-job-dilutes-capped-hours`). One wrapped energy counter took the energy withheld from 15% to 82% (`plan-believes-one-impossible-job`).

**Cause.** An earlier fix cut only the time after the last start, and left out only low readings.

**Fix.** Both ends of the period are found by the load, and 1% of the jobs may lie outside it. A reading counts as an error from 20 times what 99% of node time stays under. Five times would have dropped the few GPU nodes of a mixed machine.

**Test.** `TestOneStrayJobChangesNeitherThePeriodNorThePower`.

**Cost.** A log of under 100 jobs has no strays, and an error of under 20 times is believed.

Likewise one job in 40 with a tenth of its energy set the idle draw (`plan-few-low-jobs-set-idle`). That guess now leaves out the lowest tenth of node time (`TestAFewJobsWithOneNodesEnergyDoNotSetTheIdleDraw`).

The period first began with the submissions. An export whose jobs all wait for days then had those days to spare (`plan-early-waiters-hide-cost`), so it goes by the starts.
