package main

// stateRules are those of the replicated state.
var stateRules = []rule{
	{"the entry that lowers the cap lowers the offers", "root/state/apply.go", "s.fitOffers()\n", "\n"},
	{"a raise is checked again when it is applied", "root/state/update.go", "raises && held > s.Headroom()", "raises && false"},
	{"a raised floor is published only once it is reserved", "root/state/apply.go", "s.needed+held <= s.Cap", "true"},
	{"an old floor stays reserved until the node has the new", "root/state/floors.go", "s.setFloors(n, floor, n.Reserved)", "s.setFloors(n, floor, min(floor, n.Reserved))"},
	{"a cap must fit floors that are not yet reserved (trap 4)", "root/state/floors.go", "limit < s.needed", "limit < s.reserved"},
	{"a floor must fit the cap", "root/state/floors.go", "needed > s.Cap", "false"},
	{"a floor's answer names its version (trap 5)", "root/state/update.go", "p.Step.Floor == n.FloorVersion", "p.Step.Floor != 0"},
	{"a release names its entry (trap 5)", "root/state/update.go", "p.Step.Released == n.Leaving", "p.Step.Released != 0"},
	{"progress counts only under the enclave's fence", "root/state/update.go", "|| s.Enclave(n.Enclave).Fence != p.Fence", ""},
	{"a move breaks before it makes", "root/state/moves.go", "n.Leaving, n.MoveSince = s.Revision, s.Revision", "s.transfer([]*Node{n})"},
	{"a retry gets the first result", "root/state/request.go", "s.results[r.ID]; seen", "s.results[r.ID]; seen && false"},
	{"a restore raises the epoch", "root/state/genesis.go", "max(g.Epoch, s.Epoch+1)", "s.Epoch"},
	{"a restore counts every lease as out", "root/state/genesis.go", "e.Held += n.Sheet.Span()", "_ = n"},
	{"a restore trusts no floor", "root/state/genesis.go", "s.setFloors(n, n.Floor, n.Sheet.Max)", ""},
	{"a restore trusts no membership", "root/state/genesis.go", "n.Leaving = s.Revision", ""},
}
