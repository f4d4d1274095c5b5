# A BMC that was slow to refuse got a wrong password again and again (open)

**Found by** an independent test of Redfish, by a model.

**How it showed.** With `auth: basic`, a BMC delayed each refusal by 6 s, and so got the old password without end.

**Cause.** A read was cut off after 4 s, so its refusal looked like silence.

**Attempt.** In the commit "Wait for a BMC's slow refusal of a password, and count a cut as missed once no write has landed in time", a read that had gone out with a password ran on for 15 s, and its answer counted. The script passed.

**Undone.** An independent test, by a model, let the reads of one node of four hang. Those then took both of the BMC's connections, and no cut reached its neighbours: 12.4 kW was drawn under 9 kW for 92 s (`hung-blade-starves-its-neighbours`). That was worse than the bug.

A read that hangs and a refusal that is slow look alike until one of them ends. Ending a read as soon as a later one gets through would help with one hung node, but two can take both connections before that.

**Test.** Script `slow-refusals-lock-a-bmcs-account`, which is expected to fail.
