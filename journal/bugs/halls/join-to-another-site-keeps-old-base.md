# A hall took another site's ticket for its own

**Found by** an independent test of halls, by a model (`join-to-another-site-keeps-old-base`). It kept a base of 180 kW at a site that had reserved 100.

**Cause.** A ticket with the same name and serial was taken for the same site with new keys. Two young sites easily give the same serial.

**Fix.** A ticket now says which cluster the site has on record (`used_by`). A hall takes one with another key only if it is that cluster. A random identity of the site was not chosen, since a site that is built anew or restored from an older backup would draw another. Shared addresses prove nothing, as a new site may have the old one's machines.

**Cost.** After a change of keys the ticket must be printed anew, by an upgraded site and command. Otherwise the hall must leave by force first.

**Test.** `TestAHallRefusesAnotherSitesTicketOfTheSameNameAndSerial`.
