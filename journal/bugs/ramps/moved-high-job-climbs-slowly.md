# Under a ramp, a moved job had to earn its watts again

**Found by** an independent test of [the ramp's fix for guesses](ramp-took-guesses-for-facts.md), by a model. That fix had caused it.

**How it showed.** A high job at 3.1 kW a node was moved, or had its floors lowered. It fell to 1.2 kW, and needed 15 to 20 s on `bmc` to return (`moved-high-job-climbs-slowly`).

**Cause.** A want of the highest setting always counted as a guess, and was tried in steps from the last draw. The planned cut had just lowered that draw.

**Fix.** The manager keeps the most that a node has drawn under its present want, and tries only what is beyond that. A node that arrives with grants from elsewhere has its want believed.

**A fix that failed** believed every newcomer. Idle nodes that were powered up then cut busy ones by 75 kW again, which only `HOW=boot` of `idle-restart-swings-ramp` showed.

**Test.** `TestUnderARampAHighJobGetsItsWattsBackAtOnceAfterAPlannedCut`, whose move was seen to fail.

**Cost.** A wrong guess that is under way at a move or a takeover is believed until it has been measured.
