# Machines that nothing caps were said to ignore their grants

**Found by** an independent test on real processes, by a model.

**How it showed.** Beside one real node, eight agents had been given no mode. `status` said that their devices "ignore their grants", and to "look for another program that sets their limits". The true cause stood three warnings further down.
Their site gave no cause at all. Nor did a site say that it does not count the loads of a hall that still runs 0.5.0.

**Cause.** The roots record a machine that nothing caps as overdrawn, so that it counts at its highest setting. The warnings took every such record for a faulty device. A hall told its site only how many nodes are simulated.

**Fix.** The summary keeps the two kinds apart, whether the agent simulates or its guard only watches. A hall's ping counts the machines that are simulated by default, and the site's warning names the hall.
A site also names each hall whose pings lack the new fields. A limit's standing knows only a count, so its words now fit both kinds.

**Tests.** `TestAMachineThatNothingCapsIsNotSaidToIgnoreItsGrants`, `TestASiteNamesTheHallWhoseNodesAreSimulatedByDefault`, `TestASiteWarnsThatAnOlderHallsLoadsAreNotCounted`; scripts `untold-simulation-proves-a-limit` and `site-hides-untold-simulations`.
