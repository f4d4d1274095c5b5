# Which old programs may run beside a new one

## The problem

Each release had kept working beside every earlier one, back to 0.3.0. That took a stand-in in the manager for agents that could not count energy, two kinds of message,
a switch of formats without a silent root, and a branch in a dozen other places. The worst cost was to the cap: an agent of 0.3.0 cannot tell its machine from a copy, so two machines
shared one floor, and the settings were 149.6 kW under an enforced 140 kW (`old-agents-copy-shares-a-floor`). No change to the new side could mend that while such an agent got a lease.

## The options

| Option | Outcome |
|---|---|
| Keep serving them | The wrong answer above stays, and each new feature is tested against four releases |
| Change the seal's version, so that nothing old is understood | Not built. It would also shut out 0.5.0, so no upgrade could run without a stop |
| Go by the version that a program names | Not built. A build from a clone names none |
| Drop an old agent's messages | Not enough. Its machine still draws a floor, and so does each copy |
| **Refuse by the length of the first message, and count the machine** | Chosen |

0.5.0 added fields to each message that introduces a peer: an agent's announcement, a manager's hello, and a hall's summary and offer. One that ends before those fields is from an older program.
The socket drops it and notes the sender, and `status` names that. A root goes by the format in its peer's hello.
An announcement passes, and its machine is recorded under an ID that follows from its address. No device has that ID, so no manager serves it, and a copy at another address gets a floor of its own.

The first commit deleted 473 lines and added 214. Stored data is another matter: logs, snapshots, backups and records of every format still open, and so do the notes that an agent keeps beside its device.

## What it costs

- An upgrade from 0.4.0 or older needs a stop, or two steps.
- An old agent that a manager already serves is refused only at its next announcement, which is 5 to 10 minutes away for 0.4.0. Its reports are the same as those of 0.5.0.
- An old agent that is upgraded on another port may leave a spare floor, until `node off --spare`.
- Two flags on the wire are now constants, since 0.5.0 reads them.

## The scripts

48 scripts ran an old release. Of those, 27 now run 0.5.0 in its place, with the same assertions, and are right. They are the test of a mixed cluster.
The ones that only write data with an old release are unchanged, except `upgrade-forgets-first-removal`, which now stops everything before it upgrades.
Five are deleted, since what they tested cannot happen: `old-manager-misreported`, `hold-under-old-manager-floors-enclave`, `keep-on-old-agents-blocks-floors`, `old-agent-said-to-keep` and `roots-changed-mid-upgrade`.
`too-old-programs-are-named` is new, and starts a real manager, agent and root of 0.4.0. No script starts an old hall.

I had expected to delete the three scripts about going back, too. They show instead that 0.5.0 needs neither of the steps that 0.3.0 did, ending the holds and renumbering the roots, so the manual has lost those.
