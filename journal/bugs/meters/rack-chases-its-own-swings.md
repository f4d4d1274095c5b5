# A rack's load chased its own swings

**Found by** the test of a rack with two feeds, once a scrape no longer counted as a mean.

**How it showed.** A steady rack with 2 kW of other loads counted 3.9 to 4.5 kW for a minute, where its need came to 3.2 kW. The test was then given a Modbus meter, which hid that.

**Cause.** Each fall of the load raised the nodes, and readings bound nothing during such a swing. The load first fell on loose bounds, and rose again once those had aged by another `other_rise`. That cut was the next swing. The room for noise was also half of the meter's whole `error`, however quiet it was.

**Fix.** A new line falls once its need is near its least, and once after 16 s if it is not. To fall whenever the need stood still failed 2 runs of 20 with stalled processes, since it also stands still in a swing. The room for noise follows the smaller jumps between readings. Their whole spread was tried first, but a swing inflates that: one run of three still failed.

**Cost.** A first fall can come some seconds later. A large step of the nodes still raises the load for 30 s.

**Tests.** `TestAQuietRacksLineComesNearItsNeed`. `TestARackIsHeldToOneFeedThoughTheLeaderDiesWithTheOther` scrapes its PDU again, and first counts 3.3 to 3.6 kW.
