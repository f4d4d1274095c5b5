# Late announcements invented twins

**Found by** an independent test of the real programs, by a model.

**How it showed.** Two announcements of a dead run arrived 10 s apart. Floors were reserved for good for eight machines that did not exist.

**Cause.** A copy that hears nothing is counted once it has announced itself for 8 s, and that time was taken from the arrivals.

**Fix.** An announcement has its device's clock, and the 8 s must have passed on that too. A deaf copy is counted as soon as before. A run that really announced itself for 8 s, and is heard only after its successor, still gets a floor: nothing tells it from a copy.

**Tests.** `TestACopyCountsAsDeafOnlyIfItWentOnAnnouncingByItsOwnClock`; script `late-announcements-invent-twins`.
