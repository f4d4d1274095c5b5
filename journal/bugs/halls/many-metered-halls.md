# A site with many metered halls had no time left to lead

**Found by** a test of the system at its limits, by a model.

**How it showed.** With loads in 256 halls, one ping took the site's leader 3.3 ms and one reading 76 ms. Those halls send over 1,280 pings and 256 readings a second. With only 16 of them live, the leader took 0.85 of its core and a lowering 1.7 s, which are now 0.32 and 0.28 (`faults/halls/many-metered-halls.sh`). That broke no promise, and all 256 were never run with meters.

**Cause.** `Schedule.Counted` asked, for each hall's load, whether any load was the site's meter. The leader summed the loads that way for each hall in each step, so a step cost the cube of their number. Each ping also built every hall's claim twice.

**Fix.** The meter is looked for once in a sum, and the room for credits once in a step. A ping adds up the claims and works out only its own hall's share. Loads are found by bisection. No credit or entry changes. A ping takes 0.15 ms and a reading 0.9.

**What lost.** Answering a ping from the last step's division would be quicker still. But a hall whose load has just risen would be told that it fits.

**Tests.** `TestAPingMakesNothingForEachOtherHall` guards the pings. The cube allocated nothing, so only the script's figures and `BenchmarkTheMostHalls` show it. [The measurements](../../at-the-limits.md#256-halls) say what is left.
