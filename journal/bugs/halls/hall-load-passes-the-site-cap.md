# A hall's load that did not fit above the bases passed the site's cap

**Found by** a model that had not written the halls' loads, on real processes.

**How it showed.** A site of 260 kW had two halls with bases of 120 kW. One hall set a load of 60 kW and called it enforced. Both halls kept their bases, so the feed had 300 kW, and only the site warned.

**Cause.** The site counted the load, but it can only take back loans. The hall took a load off its own nodes only while it could not reach the site.

**Fix.** The site tells each hall how much of its loads it has no room for, and the hall takes that off its own nodes, with the site or without it. Several halls bear the shortfall in proportion to their loads.
What the site promises to count for a silent hall is likewise cut to what fits under its lowest saved limit. The hall logs both figures, so its next leader knows them.

Refusing the load was rejected: a reading is a fact, and a hall cannot ask its site before it answers.

**Tests.** `hall-load-passes-the-site-cap`, and `TestAHallTakesFromItsBaseTheLoadThatItsSiteHasNoRoomFor`.
