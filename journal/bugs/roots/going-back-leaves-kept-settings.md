# Going back to 0.3.0 left kept settings above the cap

**Found by** an independent test of upgrades, by a model.

**How it showed.** Devices with `keep` stayed at 338 kW under 280 kW, unless their holds had been ended first (`going-back-leaves-kept-settings`).

**Cause.** An agent of 0.3.0 waits for the setting that it finds to run out, and a kept one never does.

**Fix.** Every version, at its start, lands a write that the last agent had recorded and not put in force. Beside each kept setting, the device's spare slot now holds the floor, marked so that only an older agent takes it for such a write. It is there even if the agent is killed, and no reader looks at it.

**Attempts that failed.** An agent that gave up its kept setting when stopped passed the script with 275.2 kW, but left 338.4 kW when killed, and would floor a `keep` node at each restart. A file that 0.3.0 read as expired would mislead every other reader.

**Cost.** An agent of 0.4.0 has the same rule, so going back to that puts a `keep` node at its floor until its next grant. A node on which no agent is started keeps its setting, so the manual still ends the holds first.

**Test.** `TestOnlyAnOlderAgentStartsAKeptDeviceAtItsFloor`.
