# A hall's wrong clocks gave the site a false peak

**Found by** an independent test of halls, by a model (`skewed-hall-spoils-site-past`). With clocks 2 s ahead, a kept limit of 280 kW showed 319.

**Cause.** The site added up seconds by each hall's own dates.

**Fix.** Offers carry the site's date, and a hall dates its draw by that. It corrects only as much as a round trip proves. Dating by arrival was not chosen, since a paused site would then misplace all that had queued.

**Cost.** Seconds can still be up to half a second apart.

**Test.** `TestAHallDatesItsDrawByTheSitesClocks`.
