package main

// guardRules are those of a real node's guard and its drivers. No seed runs them, so only their own tests can fail.
var guardRules = []rule{
	{"a part's write counts only if the same watts read back", "node/parts/checked.go", "case got != limit:", "case got > limit:"},
	{"a meter's stale draw is an error", "node/parts/hwmon/acpi.go", "m.drawLog.check(), err", "err"},
	{"a meter's stale limit is an error", "node/parts/hwmon/acpi.go", "return limit, cmp.Or(m.limitLog.check(), err)", "return limit, err"},
	{"a forced limit is used only if it is named", "node/parts/discover/discover.go", `f.LimitDoubt != ""`, "false"},
	{"a card's second die is no part", "node/parts/discover/discover.go", `case f.Covered != "":`, "case false:"},
	{"a package may boot above its design power", "node/parts/rapl/rapl.go", "d.Boost = max(", "_ = max("},
	{"a GPU's range ends at its factory limit", "node/parts/nvml/nvml.go", "min(cmp.Or(factory, highest), highest)", "max(cmp.Or(factory, highest), highest)"},
	{"the floor is written ahead of the deadline", "node/guard/guard.go", "g.newest.At(now.Add(g.lead))", "g.newest.At(now)"},
	{"a guard gives no agent more than a term", "node/guard/guard.go", "min(until, now.Add(lease.NodeTerm))", "min(until, now.Add(100*lease.NodeTerm))"},
	{"a setting lands only once every part obeys", "node/guard/guard.go", "g.landed.serial && g.obeyed(now)", "g.landed.serial"},
	{"a part is raised only once others have settled", "node/guard/guard.go", "p.Settle + p.Sample", "p.Sample"},
	{"watts that move show in one reading at a time", "node/guard/guard.go", " + p.Sample + p.Window - shortestWindow", ""},
	{"a new agent reads what stuck parts hold", "node/guard/guard.go", "max(g.landed.Cap, min(g.held(now), g.sheet.Max))", "g.landed.Cap"},
	{"sound parts make room for a stuck one", "node/guard/share.go", "p.fault(now) != nil && p.held(now) > p.share", "false"},
	{"a part with no reading counts at its peak", "node/guard/reading.go", "guessed += g.parts[i].Peak() - limit", "guessed += s.Draw - limit"},
	{"readings go on while a sensor hangs", "node/guard/guard.go", "min(next, g.failSilentSensors(now))", "next"},
	{"a sample from before a pause is not used", "node/guard/reading.go", "s.overdue != 0 && now >= s.overdue", "false"},
	{"limits above the lease show in the reading", "node/guard/reading.go", "if g.state == Failing", "if false"},
	{"a new agent waits while a part may hold more than it would count", "node/guard/guard.go", "if g.fits(now, now.Add(g.lead)) {", "if true {"},
}
