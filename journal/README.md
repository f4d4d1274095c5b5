# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what failed. Figures are those of their
day; [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entry | Question |
|---|---|---|
| Aim | [main-job](main-job.md) | What is the target, and what do earlier systems teach? |
| | [baselines](baselines.md) | Which rivals are fair? |
| | [baseline](baseline.md) | What did the first whole version score, run by run? |
| Protocol | [ledger](ledger.md) | How does one ledger serve both levels? |
| | [log-on-the-path](log-on-the-path.md) | How much of a rebalance waits for a commit? |
| | [finding-managers](finding-managers.md) | How do nodes and managers find each other? |
| | [overload](overload.md) | What gives way when CPU or network runs out? |
| Policy | [estimating-wants](estimating-wants.md) | What does a throttled node want? |
| | [writes](writes.md) | How closely should settings follow the level? |
| | [regrouping](regrouping.md) | Should enclaves follow jobs, and how? |
| Roots | [root-recovery](root-recovery.md) | What may a root with an old or empty disk do? |
| | [root-elections](root-elections.md) | How is a leader replaced fast, and only when needed? |
| | [api-overload](api-overload.md) | How much may callers of the API make a root do? |
| | [root-storage](root-storage.md) | What is in the data file? |
| | [commit-cost](commit-cost.md) | What does a commit cost the leader? |
| Plumbing | [event-loop](event-loop.md) | How do 1,000 processes stay cheap? |
| | [seals](seals.md) | How are datagrams signed and replays refused? |
| | [device](device.md) | How does a setting outlive its agent? |
| Interfaces | [api-client](api-client.md) | How does a client find the leader and learn an outcome? |
| | [api-reads](api-reads.md) | How do reads stay current and cheap? |
| | [live-page](live-page.md) | How are 9,600 nodes shown? |
| | [slurm](slurm.md) | How is a job heard of without being harmed? |
| | [importing](importing.md) | How do real logs become scenarios? |
| | [packaging](packaging.md) | What is shipped? |
| Checks | [auditor](auditor.md) | Why believe the audit? |
| | [lab](lab.md) | How are faults made below the protocol? |
| | [lab-across-machines](lab-across-machines.md) | How does one run span machines? |
| | [separate-machines](separate-machines.md) | What did real machines show? |
| | [simulator](simulator.md) | What do the seeds check, and what did they find? |
| | [rule-removal](rule-removal.md) | Is each safety rule needed, and would its loss be noticed? |
| | [promise-check](promise-check.md) | Do recorded client histories keep every promise? |
