# A BMC that was slow to refuse got a wrong password again and again

**Found by** an independent test of Redfish, by a model.

**How it showed.** With `auth: basic`, a BMC delayed each refusal by 6 s, and so got the old password without end.

**Cause.** A read was cut off after 4 s, so its refusal looked like silence.

**Fix.** A read that has gone out with a password runs on for up to 15 s, though its caller returns in time, and its answer counts. A write is still cut off, since it must not land late.

**Cost.** With `auth: basic`, a read that is lost holds a connection for 15 s in place of 4 s, and all calls wait for it if none has lately got through.

**Still open.** A BMC that takes longer than that, and [the third password](basic-auth-sends-a-third-password.md).

**Tests.** `TestARefusalCountsThoughItComesAfterItsCallWasGivenUp`; script `slow-refusals-lock-a-bmcs-account`.
