# Machines behind NAT lost some of their roots

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** One root stopped, and all nodes fell from 150 to 76.8 kW. Their file mixed outer addresses with a root's own (`faults/roots/mixed-addresses-floor-nodes.sh`), or two roots had moved behind the same outer addresses (`replaced-roots-lose-their-aliases.sh`).

**Cause.** [An earlier fix](root-change-drops-other-addresses.md) guessed from the addresses which were aliases, and dropped the rest.

**Fix.** [Every address of the file is asked, and its answer is judged](../../roots-directory.md).

**Test.** `TestAFilesOtherAddressesAreAskedThroughEveryChange`.
