# A root that was shut out passed for a follower

**Found by** an independent test of upgrades, by a model.

**How it showed.** A paused root of 0.4.0 woke after the others had switched formats. `root list` called it a follower, and `status` missing (`faults/roots/shut-out-root-passes-for-a-follower.sh`).

**Cause.** It still answered heartbeats, so the leader took its hellos for late ones. `root list` took its own word.

**Fix.** A hello of the present run is never taken for a late one, and `root list` prefers the others' word that a root is `other-version`.

**Left.** The old program's own `/readyz` still says ready.

**Tests.** `TestAnOlderReplicaThatSleptThroughTheSwitchIsShownAsSuch`.
