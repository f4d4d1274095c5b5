package main

// scheduleRules are those of named limits, other loads and ramps.
var scheduleRules = []rule{
	{"a limit is applied a lease's length ahead", "root/state/window.go", "return loweringTime + settle", "return settle"},
	{"a limit is applied a settle time ahead", "root/state/window.go", "s.LongestSettle()", "0"},
	{"no lease is renewed while a limit is near that the log lacks", "root/time.go", "!l.state.Covers(now)", "false"},
	{"a hidden limit holds up renewals too", "root/state/window.go", "min(l.Lowest(sc.Window), s.Feed)", "s.Gross()"},
	{"a fallback that is near holds up renewals", "root/state/window.go", "l.Most(ahead) > l.Most(sc.Window)", "false"},
	{"a minority of clocks ends no limit", "root/consensus/time.go", "earliest = votes[mayBeWrong].earliest", "earliest = votes[0].earliest"},
	{"a minority of clocks delays no limit", "root/consensus/time.go", "latest = votes[mayBeWrong].latest", "latest = votes[0].latest"},
	{"an outvoted clock stays so when a root dies", "root/consensus/time.go", "r.outvoted = t.Outvoted", ""},
	{"a floor must fit a coming limit", "root/state/schedule.go", "l.Watts < limit && !l.Ended(m.Schedule.Window)", "false"},
	{"a silent meter frees no watts", "root/state/loads.go", "return max(l.Watts, l.Fallback)", "return l.Fallback"},
	{"a reading's retry is applied once", "root/state/loads.go", "notice{ID: r.ID, ", "notice{"},
	{"a reading that a lower one overtakes is replaced", "root/state/readings.go", "r.Watts > l.Watts", "false"},
	{"a recovery puts the limits in doubt", "root/state/doubts.go", "= true, true, true", "= true, false, true"},
	{"a lowering does not end a rising ramp", "root/state/namedlimits.go", "next >= s.Cap", "true"},
	{"a ramp follows the draw down", "root/ramp.go", "float64(used)+inHand", "float64(used+power.Max)+inHand"},
	{"a ramp starts again for an enclave that fell to its floors", "root/ramp.go", "now.Sub(e.renewed) > lease.MayFall", "now.Sub(e.renewed) > 1000*lease.MayFall"},
	{"under a ramp, a manager that wakes gives up its old offer", "manager/ramp.go", "e.ramp.woke = now", ""},
	{"a ramp starts again for a silent node that fell to its floor", "manager/pass.go", "n.hasFallen(now)", "false"},
	{"a fallen node's watts come off the ramp", "root/enclave.go", "l.ramp.lower(s.Fallen - t.summary.Fallen)", ""},
	{"a dip's watts come off the ramp", "manager/ramp.go", "n.enclave.ramp.shed += t.drawn - level", ""},
	{"a ramp lets only small falls pass to other nodes", "root/ramp.go", "min(float64(watts), r.passable)", "float64(watts)"},
	{"under a ramp, a node is held where it dipped to", "manager/ramp.go", "min(need.Want, n.regained(now)-n.Floor)", "need.Want"},
	{"a new leader takes no old falls off the ramp", "root/enclave.go", "!e.inheritedUnheard()", "true"},
	{"a ramp starts again after an outage of the roots", "root/ramp.go", "e.fallen = outage", "_ = outage"},
}
