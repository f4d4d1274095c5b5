# A starved agent blamed its devices

**Found by** a check of 9,600 nodes on a crowded host, in which 41 sound devices were named as departing (`faults/enforced/starved-agent-blames-device.sh`).

**Cause.** Only the part of a gap between two looks beyond 0.5 s was excused, and answering a call counted as a look. A starved process reads messages first, so it saw no pause
while its devices got no turn for seconds. A device was up to 20 writes behind, of which most had never set out.

**A wrong guess.** Some names stayed for seconds, which looked like a probation for high readings. A trace of 2,019 such reports had late writes in all, and high readings in none.

**Fix.** The device is charged only while its agent keeps its own appointments. Once a write is overdue, the agent asks for a step every 50 ms, and the time by which a step is late is excused.
So a device is named only after about 20 turns of its own. The wait for a sensor also counts from the last step, and not the last look.

**Not chosen.** Excusing only the lateness of the steps that are due anyway needs no more wake-ups. But on `bmc` those are 0.4 s apart, so five starved turns would use up the whole allowance.

**Tests.** `TestAStarvedAgentBlamesOnlyADeviceThatLetsItsTurnsPass`, `TestADeviceThatNeitherWritesNorSamplesIsNamedInTime`.

**Cost.** Twenty steps a second for a device that owes a write. A starved agent names a broken device later.
