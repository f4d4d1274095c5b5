# A hall that died just after a new hold kept its whole loan

**Found by** running the scripts of fixed bugs under stalls. `one-held-node-pins-whole-loan` failed once: 55 kW stayed reserved for ever, for one node that could have 1.9.

**Cause.** A hall's summary tells the site of a longer hold at once. How few watts have that hold travels in its pings, every 200 ms. So the hold could be called enforced while the site still took it to cover the whole loan, and a hall that died then never said otherwise.

**Fix.** A leader pings as soon as it has declared new terms, and before the summary that carries them.

**Cost.** If that one ping is lost or overtaken, and the hall dies within 200 ms, the site still holds the whole loan, which is the safe side.

**Test.** `TestASiteKnowsHowFewNodesHaveAHoldOnceThatIsEnforced`.
