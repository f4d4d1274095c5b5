package main

// meterRules are those that hold the cap at a meter, and a circuit to one feed.
var meterRules = []rule{
	{"a reading is lined up with the draw of its own time", "operator/meter/readings.go", "p.appeared.from.Add(-m.Late)), max(r.ended.to, p.appeared.to.Add(-m.Late))", "p.appeared.from), max(r.ended.to, p.appeared.to)"},
	{"a repeated reading is no news", "operator/meter/readings.go", "case m.Steady && (", "case ("},
	{"a new value may be as old as the last answer", "operator/meter/readings.go", "span{m.polled, poll.to}", "span{max(m.polled, poll.from.Add(-m.Sample)), poll.to}"},
	{"a steady meter's repeat may be a sample old", "operator/meter/readings.go", "span{poll.from.Add(-m.Sample), poll.to}", "poll"},
	{"a new value may be from before a missed scrape", "operator/meter/readings.go", "since > m.Sample*3/2 &&", "false &&"},
	{"a scrape may find a reading that is a sample old", "operator/meter/windows.go", "-b.stood-m.LateError", "-m.LateError"},
	{"a scrape may fall into a brief dip", "operator/meter/estimate.go", "low-lacking(m.cluster.touching(near))/briefest.Seconds()", "low"},
	{"a meter under its own nodes is wrong", "operator/meter/undernodes.go", "most >= m.atLeast(shown.nodes)", "most >= 0.9*shown.nodes"},
	{"a meter that was under its nodes stays wrong", "operator/meter/undernodes.go", "m.caught != nil && !m.isMended()", "false"},
	{"a reader doubts a meter that another has caught", "operator/meter/catches.go", "case m.caught == nil && !word.Mended:", "case false:"},
	{"the last reading lowers no bound", "operator/meter/windows.go", "!math.IsInf(m.before, 1)", "false"},
	{"a window allows for the swing in it", "operator/meter/windows.go", "slices.Max(means[:]) + m.misplaced(&w)", "slices.Max(means[:])"},
	{"a window allows for what sensors leave out", "operator/meter/windows.go", " + m.unseenIn(lately)", " + 0*m.unseenIn(lately)"},
	{"a window allows for seconds that are misdated", "operator/meter/estimate.go", "r.ended.widened(m.misdating())", "span{r.ended.middle(), r.ended.middle()}"},
	{"a reading's rises count from all of its sample", "operator/meter/windows.go", "return (integral(ago+m.Sample) - integral(ago)) / m.Sample.Seconds()", "return integral(ago+time.Second) - integral(ago)"},
	{"a meter's margin waits for slow writes", "root/state/metering.go", "time.Second+2*write", "write"},
	{"a load holds until the fallback has settled", "operator/meter/estimate.go", "now.Add(lasts+m.cluster.lowering())", "now.Add(m.cluster.lowering())"},
	{"a feed that is not read is lost", "operator/meter/feeds.go", "s.well == 0 || now.Sub(s.well) > unreadAfter ||", "s.well == 0 ||"},
	{"a feed is read as of its sample", "operator/meter/feeds.go", "!v.isScraped() || v.Scrape.Stamp > last.stamp", "true"},
	{"a raise adds its losses to a meter's load", "root/state/losses.go", "l.PPM != 0 && limit >", "false && limit >"},
	{"a reader waits for a feed that another read as dead", "operator/meter/feeds.go", " || now < f.heard", ""},
	{"a hall's margin waits for the halls that it may cut", "operator/overview/draw.go", "s.Tie.Told.Lowering != 0", "false"},
	{"a silent reader's feeds are lost", "root/state/circuitloads.go", "(l.Lost || silent)", "l.Lost"},
	{"no lease is renewed past a table's fallback", "root/state/window.go", "len(l.Table) > 0 && l.Silent(ahead)", "false && l.Silent(ahead)"},
}
