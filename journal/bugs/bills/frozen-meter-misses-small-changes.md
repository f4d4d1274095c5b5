# A frozen meter misses small changes

**What can be seen.** A meter that has moved in small steps must now follow its parts by four such steps, or 2% of its reading, in place of 10%. One failed sensor no longer stops that check.

**What cannot.** Take two nodes whose parts steadily read 2,590 W, and whose meters have always read 2,790 W. In the first, the fans stay at 200 W and the meter is sound. In the second, the meter freezes and the fans go to 500 W. Every sample is the same, but the right bills are 2,790 W with no gap, and 3,090 W or a gap.

**Default.** The meter is believed. Doubting every still meter would leave all steady jobs on coarse meters unbilled. The cap does not depend on it, since `--rest` bounds the fans.

**Test.** `TestOnlyAFineMeterMustShowASmallChangeOfItsParts`.
