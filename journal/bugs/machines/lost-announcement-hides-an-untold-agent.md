# A lost announcement hid an agent that had no mode

**Found by** an independent test of real nodes, by a model.

**Seen.** The cap stayed "enforced" for 5 to 10 minutes after eight agents lost `--simulate`.

**Cause.** The hardware's key leaves out `Untold`, so the manager served the agent at once, and it stopped announcing itself.

**Fix.** Reports carry the flag. A manager does not serve it while the roots take the node to simulate on purpose. The key could not change, since older roots store it.

**Tests.** `TestAnUntoldAgentIsServedOnlyOnceTheRootsKnowOfIt`, and the script `lost-announcement-hides-an-untold-agent`.
