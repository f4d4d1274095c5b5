# Whom managers, agents and clients believe

**Problem.** An address that is in a machine's cluster file, and not in the roots' own list, is either a way to a root through NAT or a retired machine.
The first must be asked, and the second may serve a rehearsal with the same keys. Three fixes in a row guessed which it was, and independent tests, by models, broke each.

| Option | Result |
|---|---|
| Ask and believe every address (0.4.0) | A rehearsal on a retired root [took the nodes](bugs/recovery/rehearsal-on-retired-root.md): 190 kW under a cap of 120 kW |
| Ask only the learned list | Behind NAT, one `root add` [put all nodes at their floors](bugs/roots/root-change-drops-other-addresses.md) |
| Keep the file's addresses if it shares none with the list, and only add a restored list to the file | [Three rehearsals won](bugs/recovery/rehearsal-after-restore.md), and [two files behind NAT lost their roots](bugs/roots/mixed-addresses-floor-nodes.md) |
| Keep an address once it has answered for the live cluster | Not built. It says nothing of who answers there next, and a root on two networks answers from another address |
| **Ask every address, and judge the answer** | Chosen |

**The rule.** A list is believed if it continues the known one: it is a later list of the same epoch, or a later epoch that has one of the known roots. No new epoch is followed without such a list.
A client believes an unlisted address only if its answer carries the known list. A root tells its list to a process that has not accepted it, and otherwise ignores that process, so a rehearsal does not even probe live nodes.

A process may have missed the removal, and so take a rehearsal's list. The live roots then show it a list that continues the same one, has an earlier epoch, and has none of the rehearsal's roots.
It goes back, whenever that happens. This replaced the manager's trial of one second.

**Wrong guesses, found by reading.**

- Any earlier list with no root in common was to win. Replaced roots would then return once the restored cluster had exchanged its last old machine. So only the last step can be undone.
- Only the known list's epoch was to be admitted. One root started on a rehearsal's disk could then have told a later list, and shut the live leader out. So a list ends no epoch, and only a root that has caught up tells of another.

**Cost.** A restore on all new machines behind the same outer addresses needs empty caches, if the roots had changed or been restored before. It cannot be told from a rehearsal. The log says what to do.
Retired machines get announcements until the file is corrected.

**Left.** A process that has never heard of a removal, and reaches only the rehearsal, follows that until it hears a live root. It has nothing to tell that from a true restore.
