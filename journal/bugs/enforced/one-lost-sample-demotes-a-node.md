# One lost sample demoted a sound node

**Found by** an independent test of the real programs, by a model.

**How it showed.** One reading of a meter failed. Its node was cut to its floor for 7 s, and for longer after each further one.

**Cause.** The guard counts a failed sensor at its worst, so that it confirms no cut. The agent took that guess for a measured overdraw.

**Fix.** A reading says how much of it is guessed. Such a reading counts against a device only by its measured part, and never towards a probation. A sensor that stays dead is given up on for confirming cuts, like one that has stopped.

**Tests.** `TestAFailedSensorProvesNothing`, `TestAReadingSaysHowMuchOfItStandsInForFailedSensors`; script `one-lost-sample-demotes-a-node`.
