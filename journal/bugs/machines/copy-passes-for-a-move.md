# The copy of a silent machine passed for a move

**Found by** a model that had not written [the fix before](copies-answer-for-each-other.md). That fix admitted a gap of 3 s in a takeover, and the simulator's checker
excused any original that was silent as its copy started. On real processes the gap was wider, under a cap of 140 kW that was called enforced:

| Script | The eight originals | Settings |
|---|---|---|
| `copy-of-paused-machine` | have paused agents | 149.6 kW, for as long as they are silent |
| `copy-of-deaf-machine` | send but do not hear; their copies start with leases | 149.6 kW after 9 s |

**Cause.** Silence at the old address was taken to show that no machine was there. But an agent that restarts at a new IP address sends just what a copy's agent sends.

**Fix.** A record follows a run to a new IP address only if that run has answered at the old one. A root may have seen that. Otherwise the agent says that the run has had a grant,
which a manager gives only at the address on record. Any other run takes its own ID. It is then a twin: both floors are reserved, and the lease passes by a handover, which waits the old one out.
That closes the gap in a takeover too. The checker's excuse is gone.

| Option that lost | Why; none was built |
|---|---|
| Wait longer for the original | A pause can be longer still |
| Let a successor distrust the claim of a run that has had no grant | It closes only the 3 s, and leaves the floor unreserved |
| Take every new IP address for a new machine | A running agent whose address changes would lose its lease |
| Treat new ports alike | Each restart of an agent on port 0 would reserve another floor |

Without the excuse, 2 of 5,000 seeds with copies failed. Reading the code showed a third bug. Each has a test in `root/addresses_test.go`.

- Seed 500000001234, which the excuse had covered. One number meant both "echo that other run" and "are you at the old address?". A late announcement of a copy's last run made the leader ask the first
  of its next run, and take the answer for the second. The two questions now have different numbers.
- Seed 500000004261. Newcomers with one ID were checked one at a time, and the others' announcements dropped. One was then cut off from the roots, and its overdraw was never seen. Up to six are now checked at once.
- More than eight copies of a silent machine pushed each other out of the leader's memory before any check ended, so none was counted.

**Cost.** An agent that is restarted at a new IP address loses its lease, and its old floor stays reserved until `node off --spare`. A reboot at a new address already did both.

**What is left.** A copy at another port of the same IP address still passes for a restart while its original is silent. The two count as one until both have answered, and a takeover
in the first 3 s would not know of the original's last lease.
