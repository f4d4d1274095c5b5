# A seed told removed roots to create a cluster

**Found by** a sweep of fresh seeds of the consensus package.

**How it showed.** In seed 7802288 of `TestSeedsThatLoseMostDisksWhileRootsComeAndGo`, root 1 confirmed a read that lacked 212 saved changes.

**Cause.** The test's, and not the product's. All three founders had been removed and emptied, and the test starts every founder with `--create`. So they made a second cluster, as that option says.
A real root ignores the option once it has written `roots/created`, and its unit never gives it.

**Fix.** The test leaves the option off one founder when none is a member. Every other seed keeps it.
