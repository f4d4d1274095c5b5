# The manager's lease kernel

**Problem.** A manager's `member` had 45 fields, and `receive`, `serve` and `grant` each mixed lease rules with resending and sharing. Sharing, ramps, rosters and takeovers all changed accounts directly.
To check that the cap holds, a reader had to read the whole package.

**Decision.** `manager/grants` has the accounts, deadlines, claims, takeovers, reprieves and reclaiming, and alone imports the ledger. A test says so, and that it imports no policy.
The rest calls `Lease.Lower` and `Lease.Raise` with any target, asks `Deadline` whether a grant may go, and adds its hints to the grant that the lease fills in.
`member` is now a lease, a `sender`, a `sensor`, a `demand` and a `progress`.

| Choice | Why |
|---|---|
| Two calls for a target, and not one list of targets for each pass | A pass looks only at the nodes that something has happened to, and the order of raises is policy |
| A lease keeps its own copy of the roster's line | The manager changes its copy's address. No mistake there can move a floor or a range |
| `fitted` is no stage of a takeover | It comes before or after the claims are complete, so one list would need six stages |
| An assertion panics | A dead manager is a takeover. No message can trip one: they check what callers and the kernel itself do |
| The kernel repeats three checks that its caller makes | It raises no node that is unheard or released, raises nothing without the roster, and grants nothing to a silent agent |

Two safety rules stay outside, as they need addresses or sensors: which of two machines is heard (`copies.go`), and the wait for a leaving node's sensor (`progress.go`). So do the matching of rosters, and leaving parts out of a summary until the roster has come.

**Check.** The move changed no behaviour. `simulate replay --messages` gave the same bytes before and after it for seeds 1 to 300 and the first 101 ramp seeds.
A property test feeds the kernel arbitrary targets with lost and late grants.

[Upkeep](upkeep.md) is what keeps the sharing from delaying the kernel.
