# A process that hears only a copy of its cluster follows it (open)

**Found by** a model, by reading earlier fixes. Each case was then shown on real processes, and passes without its trigger.

| Script | How it shows |
|---|---|
| `rehearsal-takes-a-cut-off-agent` | Agents miss a root's removal, and then reach only a rehearsal on that machine: 190 kW under a cap of 120 kW |
| `rehearsal-takes-a-cut-off-hall` | A hall does the same with its site: 180 kW under 120 kW |
| `rollback-with-no-caches-raises-cap` | A removed root and two rolled-back ones boot alone, and no cache is left: 198 kW after 150 kW was saved |

**Why no fix is possible under the manual's rules.** Take a second history in which the root was never removed. In the first two cases its partners were destroyed, and the backup was truly restored on it and two new machines.
In the third there was only a power cut. The agent or the hall has the same files in both histories, and all that knows the difference is silent. In the second it must follow with no edit, so it does in the first.

The retired machine could note its removal, and refuse a restore. That was not built: a rehearsal brings its own cluster directory and data directory, and the manual has the old ones deleted.
An option that marks a rehearsal would work only when it is remembered, as does choosing other machines.

**What limits it.** An agent [goes back](../../roots-directory.md) once it hears a live root, and old roots [withdraw](removed-root-completes-a-rollback.md) once a manager shows them a later list.
