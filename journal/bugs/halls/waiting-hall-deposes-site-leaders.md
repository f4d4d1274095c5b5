# A hall that had to wait deposed one leader of its site after another

**Found by** mixed seed 100000000003.

**How it showed.** The site's leader stepped down five times in 4 s, with no fault. With other timing that went on, and two caps were not enforced within 10 s.

**Cause.** A hall had left by force, unheard, and joined again. To the site that looks like a restored copy, which must wait until the earlier hall has been silent for about 5 s. The hall got no offer, and complained to the followers.
The leader missed the earlier hall, so it took itself for deaf and handed over. Each successor began the wait anew.

Our first guess was that the complaints came from the elections themselves. They cannot: a complaint is forgotten after 250 ms, and a new leader is not deaf for 600.

**Fix.** Only the site's leader answers a hall's ping with its ceiling. A hall that has had no offer yet does not complain while those answers come.

**Tests.** `TestASiteKeepsItsLeaderWhileAHallThatLeftUnheardJoinsAgain`.
