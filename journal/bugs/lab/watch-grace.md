# `audit --watch` missed an excess while the cap kept changing, and counted removed nodes

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Settings stood 48 kW over the cap for 18 s while it fell by 1 kW every 3 s, and each look said "ok" (`watch-steps-hide-excess`).
The devices of nodes that were switched off and then removed gave a false BROKEN (`watch-counts-removed-nodes`).

**Cause.** The watch kept one time for a limit's last change, so every step gave all earlier ones another 5 s. It left out only nodes that were listed as off, and a removed node is not listed.

**Fix.** Each former limit is kept with the time at which it ended. A device at its floor counts only if the roots list its node as powered.

**Tests:** `TestWatchOverTime`, `TestARemovedNodeCountsOnlyWhileItHasALease`.

**Cost.** The watch reads the whole list of nodes after each change. It does not count the floor of a machine that the roots have never heard of.

**Later,** another such test showed a false BROKEN during `node on` (`watch-blames-node-on`): the devices counted from the save, and not from "enforced", which is the word to power up.
They now count once the change no longer waits for them (`TestANodeThatIsSwitchedOnCountsOnceThatIsEnforced`). A first try went by `floor list`, which does not show that wait.
