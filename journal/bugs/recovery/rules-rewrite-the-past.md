# A mended rule would have undone saved changes

Found by a review of the design, by a model, before any release had the fault.

**How it showed.** The obvious fix for a maximum under a floor is a refusal in `planHardware`. With it, upgraded roots replayed their logs, refused a change that the release had saved, and lost it.

**Cause.** Snapshots are made by replay, and `Apply` knew only one set of rules. A root also read entries of any later format, and ignored their unknown fields.

**Fix.** Entries are in format 3, and `State.legacy` keeps the old rules for older ones. A root refuses a later format, and roots of two releases do not talk to each other.

Two other designs lost:
- Raising the rules' number once every root announces it would keep the upgrade rolling. But the leader would then have to work under both sets of rules, bugs included.
- A frozen copy of the old package would keep the live rules free of branches. It is 5,900 lines, and the records of jobs follow each entry, so the two states would have to be converted at each one.

**Tests.** `TestLogsOfFormat2GiveTheStateThatTheyGave` replays 146 logs that 541ef50 wrote, 16,242 entries of every kind, from the start and from each of that release's snapshots. Every refusal and every stored field
must agree. It fails with the plain refusal above. `faults/recovery/upgrade-keeps-the-past.sh` does the like on real processes.

**Cost.** All roots restart together for this upgrade. Nodes fall to their floors if that takes over about 3 s.
