# A new agent forgot what a stuck part held

**Found by** seed 480880000541 on cfb79bc4: a node's parts could have 475 W above its floor, and its circuit's ledger held none. Later commits have shifted the seed.

**Cause.** A part hung in the write of a raise, so the raise never landed, and only the agent remembered it. The agent then restarted. The guard lets a new agent in beside a stuck part, since
only an agent can tell the cluster. That one read the last write that had landed, which was the floor, and claimed nothing. The node's reading would have shown the excess, but the watts were freed within 12 ms.

**Fix.** When the guard lets an agent in beside a stuck part, it shows what the parts may hold as a setting that has run out. The agent reports that as unreplaced, as after any hang, and the hold covers it.
Keeping the agent out would have held the watts too, but nobody would have named the device.

**Tests.** `TestANewAgentReadsWhatStuckPartsHoldOfAWriteThatNeverLanded`. The seed passes on cfb79bc4 with this fix alone.
