# A new manager took a cap's cut for a dip

**Found by** an independent test of recent fixes, by a model (`takeover-slows-a-steady-job`). Ten seconds after a job got high priority, it had 74 of its 96 kW.

**Cause.** A new manager [holds a job that has dipped](first-dip.md) at the setting that it finds. It did so even if a cap had since cut the job far under its dip. Each takeover also began the five minutes again for which a dip is remembered.

**Fix.** An agent keeps the time and the depth of its last dip. It tells a new manager of the dip only if its setting is not under that depth.

**Cost.** A job that was cut under its dip is not held after a takeover, so its next dip counts as a first one. One that was cut less far still rises at the ramp's rate.

**Test.** `TestATakeoverTakesNoCutForADip`.
