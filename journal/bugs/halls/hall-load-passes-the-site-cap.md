# A hall's load that did not fit above the bases passed the site's cap

**Found by** a model that had not written the halls' loads, on real processes.

**How it showed.** A site of 260 kW had two halls with bases of 120 kW. One hall set a load of 60 kW and called it enforced. Both halls kept their bases, so the feed had 300 kW, and only the site warned.

**Cause.** The site counted the load, but it can only take back loans. The hall took a load off its own nodes only while it could not reach the site.

**Fix.** The site tells each hall how much of its loads it has no room for, and the hall takes that off its own nodes, with the site or without it. Several halls bear the shortfall in proportion to their loads.
What the site promises to count for a silent hall is likewise cut to what fits under its lowest saved limit. The hall logs both figures, so its next leader knows them.

Refusing the load was rejected: a reading is a fact, and a hall cannot ask its site before it answers.

**Tests.** `hall-load-passes-the-site-cap`, and `TestAHallTakesFromItsBaseTheLoadThatItsSiteHasNoRoomFor`.

## It was also called enforced too soon

A black-box check then found that even a load which fits was called enforced after 40 ms, when only the hall's own ceiling held. The site's feed was still 1.8% over, and on slow devices it stays so for a write and a `settle`.

A reading that raises a hall's loads now waits for the site's word. The site's leader follows one ping's loads at a time, until they are saved, its ledger fits them and the sensors agree, and answers with that ping's revision.
A hall that is alone gives itself the word, once its leases fit. This costs a hall one more entry for each rising reading, and took the answer on `ideal` devices from about 50 ms to 200–450.

| Rejected | Why |
|---|---|
| Holding back the hall's proofs of its sensors | The site's own proof waits for those, so each would wait for the other |
| Naming the watts that the site has room for, not a revision | The load can fall and rise again while the word is on its way, and the site may have lent the room meanwhile |
| Keeping the halls' sums among the site's unmet readings | That list forgets its oldest, which would have looked like room |

**Test.** `TestAHallsLoadIsEnforcedOnlyOnceItsSiteHasRoomForIt`.
