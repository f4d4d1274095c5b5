# The roots' energy counters did not add up

**Found by** a trial of other tests' leads, by a model.

**How it showed.** Added over the roots, they were 5 to 19% low while leaders were killed, and up to 36% high while leaders were paused.

**Cause.** A root that led again within 2 s counted the time in which another had led. Nobody counted an election. Managers sent the circuits' energy to a leader that was dead, and a root stopped showing those counters with its lead.

**Fix.** A root notes every 50 ms whether it leads, counts a stall only if it still leads afterwards, and counts the election that it wins. A manager holds the energy back while no leader answers. Every root shows its circuits' counters.

**Test.** `TestTheRootsCountEachMomentOnceThroughPauses`; on real processes `energy-counted-twice`, where both counters are now within 0.2%.

**A second fix.** A root that was killed still lost what it had counted since its last scrape: with nine kills in 45 s the machine's counter was 4 to 7% low, and a circuit's 7 to 11%. A plain file would not do, since a counter that came back
a little lower would read as a reset, and count in full again. So a root writes its counters ten times a second, shows only what it has written, and takes up only a file from this boot and the last minute.
`TestARootGoesOnFromItsCountersUnlessTheyMayBeOld` shows it. In one run of `circuit-energy-lost` they were then 0.3% and 2.7% low.

**Cost.** Those writes, which are not synced. The counters are up to 0.1 s behind, and stand still while such a write is blocked.

**Left.** A root whose machine loses power still loses what it counted since its last scrape, and a manager loses the second that it sends to a leader that has just died.

**A third fix, which replaces the first.** Timing its own lead left a root guessing. With its processes stalled for 150 to 400 ms at random, and the agent spared, the counters had 93 to 96% of the energy in three runs.
A root now counts exactly the seconds that it has put into the log, which takes each second once. In the same three runs they had 100.2 to 100.5%, which is within the scraper's own timing.
This had been turned down because such a counter would lag by 9 s and rise in steps. But the lag came from saving the draw only every 5 s, so it is now saved every second. And each second shows bit by bit, from 2.5 s after its beginning.
The file has all that is saved, so a killed root loses none of it. The cost is one small entry a second on an idle cluster. `TestTheCountersTakeEachSecondsMeanOnceAndGrowEvenly` has the new rule.

With the agent stalled too, 5 to 7% goes to `energy_unmeasured_joules_total`, since nothing read the sensors then.
