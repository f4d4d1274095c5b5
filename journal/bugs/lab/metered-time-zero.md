# A metered scenario began before its first cut had settled

**How it showed.** On `redfish` nodes, `feed` broke in a scenario's first seconds, on every `metered-day`.

**Cause.** Until a reader's first load, idle nodes have the whole cap. That load is a lowering, and time zero came at once. No operator's request stood for it, so the auditor gave it no time.
The simulator also started its reader while the meter still showed a time before the nodes had joined, so they counted as other loads above `other_most`.

**Fix.** The lab and the simulator wait out that lowering. The simulator's reader starts one `late` after the joining. The auditor is as it was.

**Test.** `slow-devices-break-feed-at-time-zero`, and `TestSeedsThatSwingBehindAMeter`.
