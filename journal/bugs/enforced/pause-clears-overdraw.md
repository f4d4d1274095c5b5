# A long pause of its job cleared a device that ignores its grants

**Found by** a reading of the code, by a model, and then shown in a test of the agent.

**How it showed.** A device whose job idled for over 5 s was forgiven each time, so the cap was passed anew in each busy phase.

**Cause.** An idle node draws its floor whether or not it obeys, and those readings counted as obedience.

**Fix.** After a relapse, the probation is twice the pause that hid the device. The first pause still clears it, since no reading can tell that from a repair.

**Test.** The agent's `TestADeviceIsNotForgivenInEachLongPauseOfItsJob`.

**Cost.** A device that relapses stays at its floor, and keeps the cap from being called enforced, for up to 10 minutes after it is mended, unless its agent is restarted.
