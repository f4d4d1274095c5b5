package main

// meterRules are those that hold the cap at a meter, and a circuit to one feed.
var meterRules = []rule{
	{"a reading is lined up with the draw of its own time", "operator/meter/readings.go", "span{all.from.Add(-m.Late), all.to.Add(-m.Late)}", "all"},
	{"a repeated reading is no news", "operator/meter/readings.go", "case !differs && !m.Steady:", "case false:"},
	{"a meter under its own nodes is wrong", "operator/meter/estimate.go", "r.watts < underNodes*around.least", "false"},
	{"a window allows for the swing in it", "operator/meter/windows.go", "slices.Max(means[:])+m.misplaced(&w)", "slices.Max(means[:])"},
	{"a window allows for what sensors leave out", "operator/meter/windows.go", " + m.unseen(w)", ""},
	{"a window allows for seconds that are misdated", "operator/meter/estimate.go", "r.ended.widened(m.misdating())", "span{r.ended.middle(), r.ended.middle()}"},
	{"a reading's rises count from all of its sample", "operator/meter/windows.go", "return (integral(ago+m.Sample) - integral(ago)) / m.Sample.Seconds()", "return integral(ago+time.Second) - integral(ago)"},
	{"a meter's margin waits for slow writes", "root/state/metering.go", "time.Second+2*write", "write"},
	{"a load holds until the fallback has settled", "operator/meter/estimate.go", "now.Add(lasts+m.cluster.lowering())", "now.Add(m.cluster.lowering())"},
	{"a feed that is not read is lost", "operator/meter/feeds.go", "s.well == 0 || now.Sub(s.well) > unreadAfter ||", "s.well == 0 ||"},
	{"a silent reader's feeds are lost", "root/state/circuitloads.go", "(l.Lost || silent)", "l.Lost"},
	{"no lease is renewed past a table's fallback", "root/state/window.go", "len(l.Table) > 0 && l.Silent(ahead)", "false && l.Silent(ahead)"},
}
