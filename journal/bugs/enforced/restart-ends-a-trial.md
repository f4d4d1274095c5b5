# A restart ended a trial

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The agents of 16 stuck devices were restarted while their job idled. When it went on, 160 kW was drawn under 130 kW.

**Cause.** Only the agent remembered that its device was untested.

**Fix.** The manager keeps the trial when it hears a new run, and its grants say so until that run reports it. It gives up after 30 s, since an agent of 0.4.0 never does.

At first seed 450000000000 then broke `reuse`. A sound node was named for the guess at a failed sensor, which a guard of 0.4.0 does not mark, and its circuit had no room for a trial. A restart used to end that trial. Now an overdraw that no sensor is known to have seen brings none.

**Cost.** A replaced machine inherits the trial. A trial is still lost if the agent restarts while its node changes managers.

**Tests.** `TestATrialOutlastsARestartOfTheAgent`, `TestAnOverdrawThatNoSensorSawBringsNoTrial`; script `restart-ends-a-trial`.
