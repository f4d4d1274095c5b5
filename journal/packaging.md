# One tree, two packages

**Problem.** A tarball and a .deb should not drift apart, and installing or upgrading must not be able to drop the machine to its floors.

- Both are made from one staged tree, which works under `/usr` and `/usr/local`: units name the binary without a path, and the Slurm hook
  finds it relative to itself.
- The package restarts nothing. Debian's habit is to restart on upgrade, but an upgrade pushed to all roots at once would stop them together.
- The root's unit does not pass `--create`. With it, losing every root's disk would bring back the cap of the first day without a word.
  The price is one step by hand.
- nfpm and golangci-lint are in `tools/go.mod`, so that their requirements stay out of the product's.

Following the manual by hand, from the .deb and as the service's user, found one wrong instruction. After going on without a root
(`--without 3`), it said to return to the unit. With three roots that restart left one trusted root, and the cluster stopped again.

The units pass `systemd-analyze verify`, and their commands were run by hand, but they have not been run under systemd itself.

## Creating from a script

`--exit` cannot leave as soon as its own root has the cluster: if a majority did, the rest would have no leader to get it from. So each root
waits until every other says `created` in `/healthz`, or refuses connections, which means that it saw the same and left.

## Which versions run

Managers name theirs in their heartbeats. The leader asks the other roots through `/healthz` every 5 s, which leaves the log's protocol as it is.
