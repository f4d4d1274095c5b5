package main

// rule is a safety rule, and an edit of the source that removes it. The edit is
// laid over the source for one build, so production code has no switch for it.
type rule struct {
	name     string
	file     string // under internal/
	old, new string // old occurs once in the file
}

// rules must follow the code: a test fails when one no longer matches.
var rules = []rule{
	{"a device falls to its floor at the deadline", "node/device/device.go", "if t < s.Until {", "if s.Until != 0 {"},
	{"waits are stretched for drift", "protocol/lease/lease.go", "term*105/95", "term"},

	{"an agent refuses a call under a lower fence", "node/agent/agent.go", "!m.Fence.Less(a.fence)", "true"},
	{"an agent refuses a grant under another fence", "node/agent/agent.go", "m.Fence == a.fence", "true"},
	{"an agent refuses a grant for another run", "node/agent/agent.go", "m.Run == a.config.Run", "true"},
	{"an agent refuses an older grant", "node/agent/agent.go", "m.Seq > a.seq", "m.Seq != a.seq"},
	{"an agent refuses a grant that has run out", "node/agent/agent.go", "g.Until <= now", "false"},
	{"an acknowledgement counts only under its grant's fence", "node/agent/agent.go", "a.writes.disown()", ""},
	{"a grant is acknowledged only once it is read back", "node/agent/writes.go", "w.open = slices.Delete(w.open, 0, closed)", "if w.open = slices.Delete(w.open, 0, closed); len(w.open) > 0 { w.acked = w.open[len(w.open)-1] }"},
	{"a report includes writes that may still land", "node/agent/writes.go", "if now < o.until {", "if false {"},

	{"a grant ends T_node after the newest report", "manager/member.go", "n.anchors.Newest().Add(lease.NodeTerm)", "clock.Never"},
	{"a grant ends T_root after the newest confirmed report", "manager/member.go", "confirmed.Add(lease.RootTerm)", "max(confirmed, clock.Never)"},
	{"a new run gets no grant until the root has confirmed it", "manager/member.go", "n.run, n.anchors = r.Run, lease.Anchors[clock.Time]{}", "n.run = r.Run"},
	{"a manager ignores a report under another fence", "manager/manager.go", "msg.Fence == n.fence", "true"},
	{"a manager ignores an older report", "manager/member.go", "r.Clock < n.anchors.Newest()", "false"},
	{"a bare report frees nothing", "manager/member.go", "if r.Acked != 0 {", "if r.Acked == 0 { r.Acked = n.sent.seq }; if true {"},
	{"a lapse frees nothing until the root has confirmed the manager", "manager/enclave.go", "n.account.Lower(most)", "n.account.Lower(most); n.account.Lapse(now)"},
	{"a manager's offers fit its own at once", "manager/enclave.go", "e.ledger.Fit()", ""},
	{"a manager ignores an older offer", "manager/enclave.go", "o.Seq <= e.seen", "o.Seq == e.seen"},
	{"a manager ignores an earlier leader's offer", "manager/enclave.go", "o.Leader.Less(e.leader) ||", ""},
	{"a manager acknowledges only what it really fits", "manager/summary.go", "max(e.ledger.Held(), e.ledger.Limit())", "e.ledger.Limit()"},
	{"a manager counts its unused offer as held", "manager/summary.go", "max(e.ledger.Held(), e.ledger.Limit())", "e.ledger.Held()"},
	{"a restarted manager is a new one", "manager/manager.go", "o.Session != m.config.Session", "o.Manager != m.config.Session.Manager"},
	{"a manager ignores an older roster", "manager/roster.go", "page.Version <= r.version || page.Version < r.next || page.Total > maxRoster {\n\t\treturn false\n\t}", "page.Version == r.version {\n\t\treturn false\n\t}\n\tr.next = min(r.next, page.Version-1)"},
	{"a node's fence is at least that of its join", "manager/roster.go", "max(n.fence.Revision, m.Joined)", "n.fence.Revision + 0"},

	{"a successor reserves what no node has claimed", "manager/takeover.go", "Inherit(0, inherited, expiry)", "Inherit(0, 0, expiry)"},
	{"a successor extends no deadline until it has fitted (trap 1)", "manager/member.go", "if !e.takeover.fitted {", "if false {"},
	{"the reserve waits for every member", "manager/takeover.go", "t.unclaimed == 0 &&", ""},
	{"the reserve waits for the roster", "manager/takeover.go", "t.counted &&", ""},
	{"the reserve waits until the root has confirmed the manager (trap 6)", "manager/takeover.go", "t.complete = renewal", "t.complete = renewal; t.confirm(wire.Renewal{Number: renewal})"},
	{"the reserve waits out T_root", "manager/manager.go", "lease.Stretch(lease.RootTerm)", "lease.Stretch(lease.NodeTerm)"},
	{"only a node's first report is its claim", "manager/member.go", "if n.run == 0 {\n\t\tn.claim", "if true {\n\t\tn.claim"},
	{"a late claim is no raise", "manager/member.go", "e.takeover.fitted && !e.ledger.Fits()", "false"},
	{"a node is released only when it holds nothing", "manager/member.go", "&& n.account.Held() == 0", ""},
	{"a successor releases no node that it knows nothing of", "manager/member.go", "n.run != 0 || !n.inherited || n.enclave.takeover.over", "true"},
	{"a released node gets no grant", "manager/member.go", "n.released = n.released || n.Leaving != 0 && known && n.account.Held() == 0\n\treturn n.released", "return n.Leaving != 0 && known && n.account.Held() == 0"},
	{"a floor is reported only once its node has acknowledged it", "manager/summary.go", "n.floorAcked == n.FloorVersion", "n.sent.floorVersion == n.FloorVersion"},

	{"a raise needs room", "protocol/ledger/ledger.go", "min(w, a.held+l.limit-l.held)", "w"},
	{"a parent that is over its offer only lowers", "protocol/ledger/ledger.go", "&& l.Fits() {\n\t\ta.setOffer(min(w, a.held+l.limit-l.held))", "{\n\t\ta.setOffer(min(w, a.held+max(l.limit-l.held, 0)))"},
	{"a cut frees nothing by itself", "protocol/ledger/ledger.go", "max(offer, a.Sent())", "offer"},
	{"held is never below the offer", "protocol/ledger/ledger.go", "max(offer, a.Sent())", "a.Sent()"},
	{"an acknowledgement covers no later lease", "protocol/ledger/ledger.go", "a.steps[covered].seq <= seq &&", ""},

	{"the root answers a renewal only after a read barrier", "root/enclave.go", "confirmed, _ := t.anchors.Confirmed(e.leader.answered)", "confirmed := t.anchors.Newest()"},
	{"a raise is committed before it is sent", "root/enclave.go", "min(e.Offer, e.proposed)", "e.proposed"},
	{"no offer exceeds an entry that may yet commit (trap 2)", "root/enclave.go", "min(e.Offer, e.proposed)", "e.Offer"},
	{"a new leader counts every held as renewed", "root/leader.go", "e.Held, now.Add(lease.Stretch(lease.RootTerm)))", "e.Held, now)"},
	{"an acknowledgement counts only under its offer's leader", "root/enclave.go", "if s.Leader == l.fence {", "if true {"},
	{"the root ignores a deposed manager", "root/leader.go", "e.tenure.Tenure == t", "true"},
	{"the root ignores an older summary", "root/enclave.go", "s.Renewal.Number <= t.summary.Renewal.Number", "false"},
	{"a successor inherits the enclave's held", "root/enclave.go", "Held: e.account.Sent()", "Held: headroom"},
	{"the root's offers fit the headroom at once", "root/leader.go", "l.ledger.Fit()", ""},
	{"a lowering takes the room of raises not yet committed", "root/leader.go", "e.account.Lower(e.sendable())", "_ = e"},
	{"a read waits for a barrier", "root/root.go", "r.spell.hurry = true", "r.spell.reads[len(r.spell.reads)-1].done(nil)"},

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
	{"a restore counts every lease as out", "root/state/genesis.go", "power.Watts(len(e.Members)) * (s.Max - s.Min)", "0"},
	{"a restore trusts no floor", "root/state/genesis.go", "s.setFloors(n, n.Floor, s.Max)", ""},
	{"a restore trusts no membership", "root/state/genesis.go", "n.Leaving = s.Revision", ""},

	{"a root that restarts waits to be admitted (trap 3)", "root/consensus/replica.go", "r.compareLogs()", "r.compareLogs(); for _, p := range r.peers { if r.node == nil && p.report.Last.Index > 0 { r.admit(r.term, r.last()) } }"},
	{"a root promises nothing before its disk has synced", "root/consensus/durability.go", "r.writing, r.writePromises = true, promises", "r.writing = true; defer r.keep(promises)"},
}

// hostilePolicy makes every share arbitrary. The real policy asks for little that
// the ledger would have to refuse, which hides whether the ledger would.
var hostilePolicy = []rule{
	{"hostile shares for nodes", "policy/allocate/pool.go", "power.Watts(w.share(n))", "power.Watts([...]int32{0, w.share(n), n.most, n.most / 2}[(uint64(l/8)+uint64(n.dither))*0x9e3779b97f4a7c15>>62])"},
	{"hostile shares for enclaves", "policy/allocate/machine.go", "\ttaken(level)\n", "\ttaken(level)\nfor i := range enclaves { enclaves[i].Share *= power.Watts(1 + (int(level/64)+i)%2) }\n"},
}
