# A cluster that was turned away rewrote the site's past

**Found by** an independent test of halls, by a model (`second-cluster-rewrites-site-past`). A limit of 140 kW that was kept showed 190 in every second.

**Cause.** Any cluster with the ticket sent its draw, and the site took the highest.

**Fix.** A leader sends its draw only once the site has answered it, which also covers a rehearsal.

**Cost.** A leader that has never heard the site leaves its hall's seconds unmeasured there. A cluster of 0.4.0 still sends its draw.

**Test.** `TestSiteIsToldNoDrawByAClusterThatItTurnsAway`.
