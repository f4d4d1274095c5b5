# A device that disobeyed while its hall left blocked the site for ever

**Found by** an independent test of halls, by a model (`left-hall-disobeys-for-ever`). No cap was called enforced again, although the device was mended.

**Cause.** The site keeps the last terms of a hall that has left.

**Fix.** The hall [does not part](leaving-hall-misses-lower-base.md) while a device is overdrawn. Dropping the overdraw at the site was not chosen, since the device may go on drawing.

**Test.** `TestAHallDoesNotPartWhileADeviceDisobeys`.
