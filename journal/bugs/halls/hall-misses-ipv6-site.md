# A hall with IPv4 roots could not join a site with IPv6 ones

**Found by** an independent test of halls, by a model.

**How it showed.** The site never heard the hall, though their machines could reach each other (`hall-misses-ipv6-site`).

**Cause.** A root whose address is an IP address binds its one socket there, and that socket can send only within its family.

**Fix.** A hall's root opens a second socket when it first has to send to the other family. That covers a site that moves there later, and the reverse case.

**Cost.** Such a root uses one more UDP port, which the kernel chooses.

**Test.** `TestAHallsRootReachesASiteOfTheOtherFamily`.

The first version swapped the loop's medium while other goroutines could wake it. The race detector failed three tests in CI, and the medium now only gains a flag.
