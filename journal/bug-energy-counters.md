# The roots' energy counters did not add up

**Found by** a trial of other tests' leads, by a model.

**How it showed.** Added over the roots, they were 5 to 19% low while leaders were killed, and up to 36% high while leaders were paused.

**Cause.** A root that led again within 2 s counted the time in which another had led. Nobody counted an election. Managers sent the circuits' energy to a leader that was dead, and a root stopped showing those counters with its lead.

**Fix.** A root notes every 50 ms whether it leads, counts a stall only if it still leads afterwards, and counts the election that it wins. A manager holds the energy back while no leader answers. Every root shows its circuits' counters.

**Test.** `TestTheRootsCountEachMomentOnceThroughPauses`; on real processes `energy-counted-twice`, where both counters are now within 0.2%.

**Left.** A root that is killed loses what it counted since its last scrape, as any counter in memory does. So `circuit-energy-lost` still fails: in three runs the machine's counter was 4 to 7% low, and a circuit's 7 to 11%,
where half of a scrape's interval for each kill explains 5%. Keeping the counters in a file would close that, but one that came back a little lower after a power cut would read as a reset, and count in full again.
