# `node on` waited for good for a floor that was put off

**Found by** an independent test of the real programs, by a model. No release had it.

**How it showed.** Eight nodes with holds were down, and `node on` for them never ended, although there was room for their raised floors.

**Cause.** A silent node's [raise is put off](../sharing/floor-of-hung-nodes-counts-twice.md) until it answers. `node on` undid that only as it was saved, so a later raise or a later notice of the silence stranded it.

**Fix.** Every entry now undoes it for the nodes that a pending `node on` names.

**Cost.** While some raise is put off, each entry walks the names of the pending `node on`s.

**Tests.** `TestARaiseThatIsPutOffLaterDoesNotHoldUpSwitchingOn`; scripts `node-on-waits-for-a-put-off-floor`, `later-raise-strands-node-on`.
