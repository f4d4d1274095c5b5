# One rule passes a device's test

**Problem.** Seven scripts passed a stuck device. The agent, the guard and the roots each had a rule, and all three came down to "the draw is near the setting". A load can be there by itself, a watched node is put there, and a stuck device at its highest setting is always there.

**Decision.** A part passes once its draw has followed its limit down and up. `node/proof` has the rule, and the agent, the guard and the Redfish driver each apply it to what they can see.

| Option | Result |
|---|---|
| Stay near the setting for longer | Not built. A steady load at the setting still passes |
| One step | Not built. Behind a BMC a step may show for 17 s, so a load that moves by 15 W a second follows it by itself |
| The manager makes the steps | Not built. It needs a new message, and the step up would wait for room and for the budget of writes |
| The agent steps down to its floor and back, within its grant | Chosen. No message changes, and the watts stay the node's. A test takes 19 s on the mock BMCs, where one step took about 6 s |

**Wrong guesses.**

- At first a step had to pass the worst noise of two readings. A package with an `error` of 5% moves by 22 W of 210 W, so it never passed. With half of that noise, seed 115 had a narrow range on which a sound device never passed. The rule now compares means over 0.25 s.
- Any change of a part's limit counted as a step. But the guard's shares follow the parts' draws, so only a change of the node's setting counts.
- The steps counted in either order, and the manager's first one too. In seed 100000001212 a job started just after that one, and wound down just after the next. Now the agent's own step down comes first.
- The agent waited a fixed time for its parts. A guard shares a step out anew after a second, so in `inherited-trial-never-ends` the GPUs were never at their limits when the next step came. The wait now begins again when a part leaves its limit.
- A quarantined agent made its steps under any grant. That took nodes from their highest settings to their floors, so it waits for its manager to ask.

**What is left.** A load that moves between just the test's two settings, each time within the device's delays after the agent does, passes for obedience. No test of finite length can exclude that.
