# A killed agent lost up to 5 s of its job's energy

**Found** in [this journal](tallies-unacknowledged.md), by a model.

**How it showed.** Three kills, each with a restart at once, left a job with a gap of far more than the time that the agents were away.

**Cause.** An agent has no disk, and sent its open tally only every 5 s, to spare the roots.

**Fix.** Every renewal carries the open tally. The manager keeps the last for each node, and passes it on only when that agent is replaced or falls silent. So the roots get no more than before.

**Test.** `TestAKilledAgentLosesOnlyWhatItCountedSinceItsLastRenewal`; on real processes `agent-killed-bill`.

**Cost.** A renewal of a node with a job is about 35 bytes longer. An older manager passes these tallies on too, up to its limit of one a second for each node. A kill still loses the half second since the last renewal, as a gap.
