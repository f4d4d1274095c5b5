# Limits at their highest passed for an earlier agent

**Found by** an independent test of Redfish, by a model.

**Seen.** A new agent served no node for over a minute, and did not say why.

**Cause.** Any limit that it found made it wait for `late`. GPUs always show one.

**Fix.** Limits that restrict nothing count as none. For any others it still waits, and its log says so.

**Tests.** `TestLimitsAtTheirHighestShowNoEarlierAgent`, and the script `found-limits-delay-the-first-lowering`.
