# Circuits in the state, and how operators change them

**Problem.** A circuit needs all that the cap has in the replicated state: floors under it, offers that fit in the entry that lowers it, an
outcome, and a rule for recovery. There may be 10,000, six deep, on 250,000 nodes, and a leader that is silent for 160 ms is replaced.

**One set of rules.** `budget.go` has a limit, its floors and what is held, and the cap and each circuit both use it. A node's floors are added
to its at most six circuits as they change, and an entry fits the offers of only the circuits that it touched. A test compares every sum, part
and parent with a recount from the hostlists, after each of 80 random entries and after a restore from a snapshot.

**Nesting.** Sets are nested or disjoint exactly if each one has the same next larger set at all of its names. So a change is checked at the
names that it lists, and no pair of circuits is ever compared.

## Importing the largest machine

`go test ./internal/root/state -run xxx -bench Circuits`, with 9,766 circuits that name each of 250,000 nodes six times, on a busy 32-core machine:

| Design | An import, on the loop | The same list again |
|---|---|---|
| The entry has the circuits' hostlists, and each root goes through them (639bcad) | 303 ms | 258 ms |
| The API server first divides the names into cells, which name each node once, and the entry carries those too | 43 ms | 40 ms |

Adding, removing or setting one rack takes 0.03 to 0.16 ms either way. The price of the second is a derived field in the log. Working on ranges
rather than names was not built: a list of every other node has as many ranges as names.

That was not enough on real roots. The step after an import still took 110 to 170 ms and cost the leader its office. The first guess was the
leader's own lines for 10,000 circuits, but those took 25 to 45 ms. The rest was rosters: they take turns, but turns that had passed unused were all
due at once. With at most 8,000 members in a step, ten imports in a row took 0.5 to 0.8 s each from command to `enforced`, and no follower timed out.

## Choices

| Question | Answer | Rejected |
|---|---|---|
| What does a recovery believe? | If there are circuits, nothing is leased anywhere until `circuit confirm`. | Holding only the known circuits' nodes at their floors, which misses a lost addition elsewhere. Taking any import for a confirmation: it may list one rack. |
| May a circuit name a node that is not registered? | No, unless the name is in a circuit already. | Taking it with a note. `n[1-64]` for `n[0001-0064]` would leave a breaker unguarded. |
| Does an import remove what it does not list? | Only with `--prune`. | Always: one hall's spreadsheet would remove the other hall's limits. |
| What is a bare number in a file? | The header's unit, or else an error. | Watts, as in traces. Breakers are listed in kW, amperes and kVA. |
| What does a new circuit's part hold? | All that its enclave does, until the manager says where those watts are. | Its share of the limit, which would call the circuit enforced at once. |

## What went wrong

- An import that waited for one circuit kept the limits that were already in force. Once one of those was raised again, it waited for that for good.
- `Restore` checked a snapshot's circuits against the limits of one request. Circuits that were added one by one could pass those together,
  and no root could then have read its snapshot.
- The recount first failed on a floor that rose with no room. That was a machine heard at a second address during a handover: its floor is drawn
  already, and is counted when the handover ends, under the cap too.

**What is left.** A backup from before the first circuit cannot tell that there were any. A circuit that gets other nodes has no promise between
the entry and its enforcement.

## Details beyond the manual

A file is refused if it has a circuit above its header, quotes that join whole rows, or other
registered nodes in a cell next to a circuit's own.
