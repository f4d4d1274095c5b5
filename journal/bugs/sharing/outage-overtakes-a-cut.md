# A keeping node counted as stuck after an outage overtook its cut

**Found by** `TestASlightCutAfterAnOutageTakesLittleFromNodesThatKeptTheirSettings`, once new weights made a cut just before the manager's tenure ran out. When the roots came back, other keeping nodes fell from 3.05 to 2.5 kW.

**Cause.** The manager still awaited that cut's acknowledgement, but could send no grant to ask for it again. So the node seemed not to answer, and its watts counted as out of reach.

**Fix.** The wait for a keeping node's acknowledgement does not run while no grant can be sent.
