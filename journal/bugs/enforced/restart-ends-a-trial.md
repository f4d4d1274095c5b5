# A restart ended a trial

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The agents of 16 stuck devices were restarted while their job idled. When it went on, 160 kW was drawn under 130 kW.

**Cause.** Only the agent remembered that its device was untested.

**Fix.** The manager keeps the trial when it hears a new run, and its grants say so until that run reports it. It gives up after 30 s, since an agent of 0.4.0 never does.

**Cost.** A replaced machine inherits the trial. A trial is still lost if the agent restarts while its node changes managers.

**Tests.** `TestATrialOutlastsARestartOfTheAgent`; script `restart-ends-a-trial`.
