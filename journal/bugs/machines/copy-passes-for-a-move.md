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

## The same IP address

A copy at another port of the original's IP address, as behind NAT, still passed for a restart: `paused-machine-copied-behind-nat` had 149.6 kW under an enforced 140 kW.
No rule in the roots could mend that, since the two send the same datagrams. The agent had to say more.

| Option | Verdict |
|---|---|
| A stopping agent leaves a mark in its device | Not built. A killed agent leaves none, so every crash on port 0 would reserve a second floor |
| Make the ID from the device file's inode | Not built. It finds copied files, but not a cloned virtual machine, whose inodes are the same |
| Every new port is a second machine, and an agent on port 0 binds its last port again | Not built. The first upgrade of agents on port 0 would double all floors, as the old ones left no word of their ports. So would splitting one agent's nodes over two processes |
| **A new port is the same machine only if the agent accounts for it** | Chosen |

The agent keeps a note beside its device, with the note's own inode and the port that the agent was told to use. It reads the note while it holds the device's lock, so every earlier run on those files has ended.
It accounts for a new port only if the note is still the same file, and the port is 0 or has been changed. A copy of the files fails the first test. A cloned machine on the default port fails the second, though its kernel is identical: only the NAT can have changed its port.

Our first draft compared each run's port with the last run's. A run that changed the port and died unheard would then have made its successor a second machine. So a change is remembered until the machine boots, and `restart-at-another-port` kills a run after 50 ms.

**Cost.** An agent behind NAT that is down for so long that the NAT gives it another port becomes a second machine, as it already did after a reboot.

**What is left, and why it must be.** A clone of a running kernel has every local fact that its original has. While the original is silent, the roots see only the clone, so they must treat it as they would treat the original doing the same thing.
Two such things are allowed: a running agent may change its address, and an agent may restart at a port of its own choosing. A clone that does either passes for its silent original until both have answered. Only forbidding both would close that, at a second floor for each.
An agent from before this change leaves no note, so its copy passes too.
