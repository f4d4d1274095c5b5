package main

// redfishRules are those of nodes that are capped through their BMCs.
var redfishRules = []rule{
	{"a BMC's cut frees watts only once its sensor shows it", "node/agent/reports.go", "r.Unreplaced = max(r.Unreplaced, unproven)", ""},
	{"a BMC's new agent waits out the writes of the last", "node/agent/remote.go", "max(a.writes.began, standing.Quiet)", "a.writes.began"},
	{"a BMC moves to another agent only by command", "node/agent/remote.go", "a.config.Unmoved || standing.Foreign", "a.config.Unmoved"},
	{"a BMC's lost limit counts as an overdraw", "node/agent/meter.go", "case m.ungoverned:", "case false:"},
	{"a BMC that has never been heard counts at its highest setting", "root/state/floors.go", ".withUnlimited(n.UnlimitedDraw())", ""},
	{"a BMC's lower floor is freed only once its sensor shows it", "node/agent/reports.go", "a.provenFloorVersion(now, holding)", "w.acked.floorVersion"},
	{"a BMC's cut lands only once no higher write can", "node/redfish/writer.go", " && d.doubts.highest() <= wanted.Cap", ""},
	{"a BMC's write lands only once it reads back", "node/redfish/writer.go", "d.shape.shows(d.view, d.target()) && ", ""},
	{"a BMC's unanswered write outlives its agent", "node/redfish/driver.go", "d.doubts = doubts{{setting: r.Doubt, until: late}}", ""},
	{"a BMC is raised only under a grant", "node/redfish/writer.go", "return at < o.raiseUntil && setting <= o.granted && !o.disowned", "return true"},
	{"a BMC's agent writes nothing before it could be told that it is a copy", "node/redfish/writer.go", "d.record.Owned && d.unchallenged(at)", "d.record.Owned"},
	{"a BMC that would switch its node off is not written to", "node/redfish/writer.go", "case d.view.unfit() != nil:", "case false:"},
	{"a BMC's limit is lifted only once the cluster has room", "node/redfish/writer.go", " || !d.found.landed.Counted", ""},
	{"a BMC's error is no answer", "node/redfish/driver.go", "if err == nil {\n\t\td.answered", "if !errors.Is(err, bmc.ErrSilent) {\n\t\td.answered"},
	{"parts that a BMC may not list count in the floor", "node/redfish/scout.go", "found.allowForUnlisted(expected)", ""},
	{"other slow devices are cut for one that misses its cut", "manager/grants/takeover.go", "l.addMissedCuts(now)", ""},
	{"a BMC's refused password is tried only twice", "node/redfish/bmc/login.go", "l.kept.Refusals >= maxRefusals, ", ""},
}
