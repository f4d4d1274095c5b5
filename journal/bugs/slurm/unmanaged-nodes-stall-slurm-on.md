# `slurm on` failed if Slurm named thousands of nodes that are not managed

**Found by** an independent test of the clients, by a model.

**How it showed.** With any circuit, each unknown name cost 11 ms. From about 2,200 of them the command failed, and the job's nodes were not powered (`unmanaged-nodes-stall-slurm-on`). 0.4.0 took 0.4 s.

**Cause.** The fix for [circuits' names](../operators/circuit-names-missed.md) asked the roots about each unknown name in turn, since a token for power saving may not list circuits.

**Fix.** The list of nodes names each node's outer circuits too, so the one call that was always made settles every name. Letting that role list circuits would have widened it. Asking only when few names are unknown would have ignored `rack[01-75]`.

**Test.** `TestPowerSavingIsNotSlowedByNodesThatAreNotManaged`.

**Cost.** A list of nodes in nested circuits is about 25 bytes longer for each. Roots of 0.4.0 do not name outer circuits, so with those only the innermost are understood.
