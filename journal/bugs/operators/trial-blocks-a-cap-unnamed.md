# Nothing named the trial that a cap waited for

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A cap with no room for 16 devices on trial waited for minutes. `status` blamed the managers, and `why` blamed higher priorities, although no job ran.

**Cause.** Only the verdict counted a trial's reserve. Its figure, the warnings and `why` did not.

**Fix.** `status` says what the nodes may take, and the warning `devices_on_trial` names the machines or halls and their watts. `why` names the trial on an idle node too, and on other nodes it blames the reserve.

**Cost.** None.

**Tests.** `TestStatusNamesARemovedMachinesTrialAndItsWatts`, `TestWhyBlamesATrialAndNoPriority`; script `trial-blocks-a-cap-unnamed`.
