package main

// nodeRules are those of the agent and its device.
var nodeRules = []rule{
	{"a short dip lowers every reading whose window it touches", "node/agent/dips.go", "at.Sub(l.firstLow)-sensor.Window", "at.Sub(l.firstLow)+sensor.Window"},
	{"a device falls to its floor at the deadline", "node/device/device.go", "if t < s.Until {", "if s.Until != 0 {"},
	{"an agent refuses a call under a lower fence", "node/agent/agent.go", "!m.Fence.Less(a.fence)", "true"},
	{"an agent takes an epoch only from its own roots", "node/agent/agent.go", "a.checkEpoch(m)", "true"},
	{"an agent refuses a grant under another fence", "node/agent/agent.go", "m.Fence == a.fence", "true"},
	{"an agent refuses a grant for another run", "node/agent/agent.go", "m.Run == a.config.Run", "true"},
	{"an agent refuses an older grant", "node/agent/agent.go", "m.Seq > a.grant.Seq", "m.Seq != a.grant.Seq"},
	{"an agent refuses a grant that has run out", "node/agent/agent.go", "g.Until <= now", "false"},
	{"an acknowledgement counts only under its grant's fence", "node/agent/agent.go", "a.writes.disown()", ""},
	{"a grant is acknowledged only once it is read back", "node/agent/writes.go", "len(w.recent) > 0 && w.recent[0].serial <= w.serial {\n\t\tw.acked = w.recent[0].receipt", "len(w.recent) > 0 {\n\t\tw.acked = w.recent[len(w.recent)-1].receipt"},
	{"a report includes writes that may still land", "node/agent/writes.go", "if now.Sub(min(o.Until, o.replaced)) <", "if o.serial <= w.serial && now.Sub(min(o.Until, o.replaced)) <"},
	{"a cut is acknowledged only once it has settled", "node/agent/writes.go", "o.replaced <= now.Add(-settle)", "o.replaced <= now"},
	{"an agent reports the floors that are settling", "node/agent/writes.go", "highest = max(highest, o.Floor)", "_ = o"},
	{"a report includes a lease that has run out and not settled", "node/agent/writes.go", "now.Sub(min(o.Until, o.replaced)) < lease.Settling(w.timing.Settle)", "now < o.Until"},
	{"a setting above the newest grant is not extended", "node/agent/writes.go", "w.landed.Cap <= w.granted.Cap &&", ""},
	{"a write past its deadline is remembered for its floor", "node/agent/writes.go", "o.serial < newest.serial && o.Floor <= newest.Floor", "newest.serial > 0"},
	{"a restarted agent acknowledges nothing until its device has settled", "node/agent/writes.go", "now >= w.sure() &&", ""},
	{"an agent waits for a registered settle that is longer than its device's own", "node/agent/agent.go", "a.hardware.Slower(registered)", "a.hardware.Timing"},
	{"an agent that the roots may not know announces itself often", "node/agent/announce.go", "min(gap, unservedGap)", "gap + 0"},
	{"a pause is no part of a probation", "node/agent/conduct.go", "at.Sub(c.judged) > span+stalledAfter", "false"},
	{"an agent's pause is no word from its sensor", "node/agent/agent.go", "a.meter.awaited = a.meter.awaited.Add(pause)", ""},
	{"an agent with no reading confirms no cut", "node/agent/meter.go", "if m.sampled == 0 {", "if false {"},
	{"a reading in a short dip confirms no cut", "node/agent/meter.go", "max(drawn, m.dips.drawnBefore())", "max(drawn, 0)"},
	{"one reading within its bound clears no overdraw", "node/agent/conduct.go", "at.Sub(c.obedient) >= probation+c.extension", "true"},
}
