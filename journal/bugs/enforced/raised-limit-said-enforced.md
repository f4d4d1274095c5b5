# A limit that had been raised was called enforced at its first value

**Found by** the simulator, on seed 771000884.

**How it showed.** A limit with a ramp was added, and raised before the machine fitted it. The first revision was then called enforced, with 9,660 W held under its 9,650 W.

**Cause.** A change that waits follows its limit's ramp. This one also followed the rise that the second change had begun, and so came to wait for more watts than it had allowed.

**Fix.** A raise along a ramp marks as replaced each change of that limit that still waits for less (c57641e1).

**Tests.** `TestARaiseAlongARampReplacesTheChangeThatStillWaits` and `faults/enforced/raised-limit-said-enforced.sh`.
