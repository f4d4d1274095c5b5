# A slightly lower offer withdrew every raise that was still landing

**How it showed.** On `metered-campus`, 28% of all raises of `redfish` nodes were followed 2 s later by a write of the old value. Those nodes then had no writes left, and sat at their floors for 30 s.
That broke `reuse` 39 times, and a synchronous job of 4,320 nodes, which waited for them, lost 76% of its work. With one enclave in each hall it was 1% of the raises, and no score showed it.

**Cause.** When an enclave's cuts have settled, its manager raises other nodes, and in the same moment the root passes some of those watts to other enclaves. The enclave then holds more than its offer until its next cuts have settled.
While that is so, [no grant may raise a node with a hold](../../holds.md), so each renewal was lowered to what had landed. A raise takes 2 s to land, and renewals come twice a second.

**Wrong guess.** That the planner's forced cuts did it. A count showed 8 of those, all before time zero. The sign was that whole batches went back, to the watt.

**Fix.** A raise of a device with a budget of writes is left alone for as long as it may take to land. It is counted already, and lands whatever follows it. A lowering that is overdue still withdraws it.

**Test.** `TestAPassedLimitWithdrawsOnlyTheRaisesThatShouldHaveLanded`. The [figures](../../metered-campus.md) are from real processes.
