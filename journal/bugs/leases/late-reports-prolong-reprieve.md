# Late reports kept a reprieve's watts held

**Found by** the simulator, in 1 of 60,000 seeds.

**How it showed.** One node's messages took 4.6 s each way. All other nodes stayed at their floors for 10 s.

**Cause.** The manager went on sending a reprieve until a report showed its deadline to have passed, and held the watts for a full term after each. Those reports were seconds old.

**Fix.** A reprieve's watts are held no longer than a root's term from when its deadline was allowed. That deadline is no later on any device's clock.

**A wrong guess.** The grants looked as if their deadline had stuck. It only followed the late reports.

**Test.** `TestLateReportsDoNotProlongAReprieve` replays the seed.
