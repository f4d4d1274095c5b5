# A change of the roots cut off machines that know them by other addresses

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** Behind NAT, one `root add` and an election put all nodes at their floors for good (`faults/roots/root-change-drops-other-addresses.sh`).

**Cause.** [An earlier fix](../recovery/rehearsal-on-retired-root.md) dropped the file's addresses once a list was learned.

**Fix.** A file with no address of the first list holds aliases. Each is asked for as long as its root keeps its place.

That failed for [other files](mixed-addresses-floor-nodes.md), and [one rule](../../roots-directory.md) has replaced it.

**Tests.** `TestAFilesOtherAddressesAreAskedThroughEveryChange`.
