# A silent node's draw passed for a dip under a band

**Found by** seed 2500008006192. A rack swung by three quarters of the band while another node's reports were lost for 2 s. No lease ran out, and the machine ended 657 W lower.

**Cause.** A fall of demand lowers the allowance to the managers' sum of draws plus the band. That sum left out nodes that did not answer, so the silent node's 1,300 W counted as part of the dip.

**Fix.** A silent node counts with its last draw until its lease runs out, which takes its watts off the ramp anyway. The cost is that its own dip goes unseen while it is silent, as it does with no band.

**Wrong guess.** The first test had one dip, and passed without the fix. The allowance starts a band above the *wants*, so the first dip only uses that up.

## The lows in the test of outages

`TestARampBoundsTheRiseAfterAnOutageOfAnyLength` had come to ignore any low that was seen at only one look. Its first form passes again on its 120 outages, but by luck: with outages 7 ms apart,
6 of 858 fail because watts are cut from one node 6 to 12 ms before another gets them, which the cap requires. The test now counts every low at once, except what a grant has cut from a live lease since the last look.

One of those 858 fails in every form of the test. After the roots are down for 4.114 s, one node is cut at once and another gets its 500 W only 140 ms later. That is not mended.
Later changes moved it to 4.093 s, 1 of 429 outages of the roots. One lease ends as the new leader starts, which takes 1,000 W off the ramp. The leader shares the rest evenly, so it cuts the other enclave by 500 W
for one that does not pass them on. A summary later they go back. The sum never passes what the ramp allows from the lease's end, so it is listed among the [brief falls](../../band.md#details-beyond-the-manual).
