# A hung guard passed for a sound node

**Found by** an independent test of the real programs, by a model.

**How it showed.** A guard was stopped while its agent ran. Its last reading of 3 kW was repeated for good, with no warning.

**Cause.** The agent noticed only a write that did not land, and a steady node needs none.

**Fix.** A guard gives readings even while its sensors fail. So once they have stopped for a term and the sensor's patience, the agent reports the node as one that takes no writes. Ending the connection was rejected: the node would fall silent, and a `reclaim_after` with an end would then free watts that it still holds. The last reading stays in the total draw.

**Tests.** `TestARealNodeWhoseReadingsStopIsReported`; script `hung-guard-passes-for-a-sound-node`.
