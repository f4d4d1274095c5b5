# A late announcement of an old agent counted as a second machine

**Found by** an independent test of the fix for copied machines, by a model. That fix caused it, and was kept, since its bug passed the cap.

**How it showed.** Agents of 0.2.0 were upgraded and came back at another port. Their last announcements arrived 2 s late, and 9.6 kW stayed reserved, with a warning.

**Cause.** `countCopy` proves that the machine at the known address is alive, but not that the newcomer is. An agent of 0.2.0 echoes nothing.

**Fix.** A newcomer of 0.2.0 is probed too, and must answer twice, as an old agent at the former address must. If it does not, its announcement is dropped.

**Tests.** `TestACopyIsCountedThoughAgentsAreOfTheLastRelease` and `faults/machines/late-old-announcement-twin.sh`.

**Cost.** A copy with an agent of 0.2.0 is counted 0.16 s later.
