# Every cut of a slow device ended by seeming stuck

**Found by** seed 241 and three seeds of sites, which missed `reuse`. Settings went round in a cycle of 2.2 s under steady demand.

**Cause.** A device took 2 s to settle. Its clock ran 5% slow and its manager's 5% fast, so the acknowledgement came 220 ms later than the manager expected, and 150 were allowed.
The manager told the root that the watts were stuck, and the root cut the others to cover them. Then the acknowledgement came, the node was raised into that offer, and it was cut again.

**Fix.** The allowance covers both clocks' drift over the settle. It is unchanged up to a settle of 1 s. Seed 241 passes.
