# A trial that nothing can end strands watts

**Found by** the simulator, after the fix for [an idle spell](idle-spell-pardons-stuck-devices.md).

**How it shows.** A device ignores its grants and is mended. Its range stays reserved for up to 5 minutes, which breaks `reuse`. In seed 420 its job idles as the trial begins. In seed 935 its circuit's limit equals the floors. A maximum under half of the device's range also leaves the trial's setting too low to test it.

A cap with no room for that range is not called enforced meanwhile (seeds 1420, 1502, 1630 and 2146). Calling it enforced would be the wrong answer of `lowering-takes-a-trials-reserve`, whose stuck devices read the same while they idle.

**Cause.** In seeds 420 and 935, the node's setting is its lowest, it draws just that, and its sensor has no throttle flag.

**Why no program passes both scripts.** From the mending on, a stuck device whose job idles at the floor gives exactly the readings of seed 935. No lower setting exists, and a higher one would pass the circuit's limit. So a program must treat the two alike.
`reuse` wants the range back about 17 s after the readings fall. `silence-ends-a-trial` with `HOW=max` wants it still reserved after 22 s, and a job can idle for any time. The cap comes first.

**The seeds that end with a change still waiting.** There were 96 among the 40,000 from 9400000 on, and each ends with a mended device on trial.

| Seeds | Example | Why the trial lasts |
|---|---|---|
| 84 | 9401234 | The job idles, so the device reads like a stuck one |
| 9 | 9408646 | The job is busy, but a limit leaves no room above the floors for a test |
| 3 | 9423972 | An idle device's reserve takes nearly all the room, so a busy one gets too little for its test |

0.4.0 keeps no trials, so it calls such a cap enforced whether or not the device was mended.

**Attempt.** We let a reading at the floor end a trial. All 96 seeds then passed, and so did `removed-busy-machine-stays-on-trial`. But stuck devices were trusted again, and `idle-spell-pardons-stuck-devices`, `removal-ends-a-trial` and `lowering-takes-a-trials-reserve` failed. It was dropped.

| Considered, and not built | Why not |
|---|---|
| End a trial after 10 s | It passes the two seeds only by passing the cap for any longer idle spell |
| Give the trial's setting during the probation | It could mend seed 420, whose job is busy then, but not 935. The manual promises only the floor for those 5 s. It helps only a job that idles within seconds of the mending, which the simulator's story brings about far more often than real use would |
| Share the room among the reserves | It could mend two of the last three seeds. But the roots' record lags the managers', so sound nodes would get a reserve's watts for a moment |

**The simulator's excuse.** It counted a faulty device whose job was too idle to test it at its highest setting, until 5 minutes after the mending.

**In the end.** The wait became [a quarantine](../../quarantine.md), which an operator can clear. The excuse is gone, and the simulator's operator clears a mended device that no load can test. No reading ends the reserve sooner than before.

| Later seed | Story | Now |
|---|---|---|
| 5061 | n4 is caught, and a cap is set with no room for its range. It is mended, and its job idles. "Revision 29 is not enforced" was the right answer | It is cleared, and the cap is enforced |
| 300000000009 | A hall's device is caught, and the site's cap is set to the sum of the bases, which are the floors. The mended device has no watt for its test | The same, on the tree that drew this story. The old excuse covered only idle jobs, and no site |

**Test.** Script `trial-strands-watts`. Its seeds pass, since that operator clears what nothing can test. `removed-busy-machine-stays-on-trial` shows the wait with no operator.
