package main

var holdRules = []rule{
	{"a hold delays a node's lapse", "manager/grants/holds.go", "confirmed, settle, n.terms.Hold)", "confirmed, settle, 0)"},
	{"a hold allows for drift", "protocol/lease/lease.go", "Aftermath(time.Duration(hold))", "time.Duration(hold)"},
	{"under a hold, only a write acknowledges a fall", "manager/grants/reports.go", "max(r.Holding, n.unreplaced(r))", "r.Holding"},
	{"under a hold, a claim covers a setting that no write has replaced", "manager/grants/takeover.go", "max(holding, min(n.unreplaced(r), n.terms.Widest))", "holding"},
	{"a hold keeps a takeover's reserve", "manager/grants/takeover.go", "k.keepFor(t.overstaying(l))", "k.end()"},
	{"a hold keeps an unclaimed node from being released", "manager/grants/lease.go", " && !n.overstays()", ""},
	{"a takeover waits for the roster that has the holds", "manager/grants/takeover.go", "(t.roster != 0 || !t.holds)", "true"},
	{"any node with a hold may be in a new part", "manager/grants/holds.go", "if !t.Wired() {", "if false {"},
	{"a hold that is reserved as a floor takes nothing from a reserve", "manager/grants/takeover.go", " && (!r.Keeps || !n.terms.FloorPending)", ""},
	{"only a fresh report of another machine ends a hold", "manager/grants/holds.go", " && r.Fence == n.fence", ""},
	{"a hold outlasts a lease that the next machine still has", "manager/grants/holds.go", "r.Holding == 0 || r.Keeps", "true"},
	{"a hold delays an enclave's lapse", "root/offers/enclave.go", "e.Hold())", "0)"},
	{"a line shrinks to its holds only with no manager", "root/offers/holds.go", "e.vacant() && e.ranOut(now)", "e.ranOut(now)"},
	{"a line keeps what its nodes with holds can have", "root/offers/holds.go", "math.MaxUint64, most[n.part].held", "math.MaxUint64, 0"},
	{"the more cautious hold counts until the node acknowledges", "root/state/holds.go", "max(n.Sheet.Hold, n.FormerHold)", "n.Sheet.Hold"},
	{"a hold that no ledger has is reserved as a floor", "root/announce.go", "max(a.Floor, m.Kept)", "max(a.Floor, 0)"},
	{"a change of hold is written to the device", "node/agent/writes.go", "o.Kept() != w.granted.Kept()", "false"},
	{"a manager that knows no holds is not given any", "policy/placement/managers.go", "!e.status.Holds ||", "true ||"},
	{"a manager that knows no holds is not believed", "root/holds.go", "< wire.HoldRules", "< wire.FirstRules"},
}
