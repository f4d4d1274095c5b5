# Pacing a job by its slowest rack

**Problem.** A rack's limit held 64 nodes of a job at 1.56 kW, and its other 320 rose to 2.6 kW. If they wait for each other, those watts do no work.
Nodes that spin at a barrier draw them all the same, so no sensor shows it.

**Decision.** `job start --lockstep` says so (756e0cba). Each manager tells the root how far up their ranges its circuits let such jobs rise. The root
sends each job's lowest pace to all its managers, and they offer its nodes 1.6% of their range more than that.

| Option | Why not, or why |
|---|---|
| Each manager paces by itself | Argued, not built: a large job spans enclaves, and only one of them has the rack |
| The root works the pace out | Argued, not built: it does not know what single nodes want, so it cannot tell whether the rack holds this job back |
| **Managers find paces, and the root relays them** | A pace only lowers targets, so a lost or stale one can waste watts but not break a limit |

The lead keeps the rack the limit that binds. Without it the pace would hold itself in place after the rack's limit was raised.
Paces first rode in summaries and offers, which had room for two: four overflowed the longest datagram by 5 bytes, and three a hall's by 3. So a third job went
unpaced, while previews and `why` said that it was paced. They now have messages of their own, for 128 jobs an enclave, which are sent only while there are any. In `lockstep_test.go` the job's other nodes
get 1.6 to 1.7 kW with the hint, and 2.35 to 2.55 kW without.
