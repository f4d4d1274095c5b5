# A late announcement of an old agent counts as a second machine

**Found by** an independent test of the fix for copied machines, by a model. That fix caused it, and was kept, since its bug passed the cap.

**How it showed.** Agents of 0.2.0 were upgraded and came back at another port. Their last announcements arrived 2 s late, and 9.6 kW stayed reserved, with a warning.

**Cause.** `countCopy` proves that the machine at the known address is alive, but not that the newcomer is. An agent of 0.2.0 echoes nothing.

**Why it is open.** No fix has been tried yet. The newcomer could be probed too, and have to answer twice, as an old agent at the former address must.

**Test.** `faults/late-old-announcement-twin.sh`, which is expected to fail.
