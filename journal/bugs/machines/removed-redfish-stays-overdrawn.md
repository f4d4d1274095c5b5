# A removed `redfish` machine stayed overdrawn for good

Seed 140000000032 never enforced a hall's joining. We first blamed the budgets of writes, which had nothing to do with it.

A node whose device had ignored its limit was removed, and its device was then mended. A device with no timer is served only where an operator has chosen that its node keeps its setting.
So once the node was gone, the roots refused the machine, and they believed nothing that a refused machine said of its draw. Its whole range stayed set aside, and no cap was called enforced.
By the same rule, such a machine that began to ignore its limit after its removal would not have been caught.

The leader now believes a refused machine if its description is sound and only lacks a timer. No release had this device.

**Test.** `TestARemovedRedfishMachineThatIsMendedGetsNoRangeSetAside`.
