# Giving way to a takeover

**Problem.** On 32 cores `giant-peak` dropped 401, 1,791 and 0 leases when a manager and the leader died together.
A trace showed that each of a takeover's steps waited its turn behind ordinary sharing, in turns of up to 450 ms.

**Chosen.** A takeover's messages go first, and managers that are short of CPU only renew and cut until it is over.
On 24 cores the successors then took 0.3 s from the commit to the last renewal, and not 1.4 s, in one run each.
