package overview

import (
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// compareRamps has the models on both sides of a request that sets the ramp want only what their ramps would let the nodes have.
// Other previews show where the nodes settle, whatever time a ramp takes to get them there.
func (d *Detail) compareRamps(before, after *model, r *state.Request) {
	if r.Kind != state.SetRamp {
		return
	}
	var all dips
	for i := range d.members {
		if swing := d.members[i].Swing; swing.To != 0 {
			all = dips{all.nodes + 1, all.depth + swing.From - swing.To}
		}
	}
	for i := range d.members {
		n := &d.members[i]
		present, coming := n.wantUnder(d.Schedule.Ramp, d.Schedule.Band, all), n.wantUnder(r.Ramp, r.Band, all)
		if d.view.Ramping && r.Ramp == 0 { // a job that has just started is held back too
			present = min(coming, n.Setting)
		}
		before.members[i].Want, after.members[i].Want = present, coming
	}
}

// dips are the last of all nodes. A preview takes the worst case, in which they all come together.
type dips struct {
	nodes int
	depth power.Watts
}

// wantUnder returns what the node would draw between its dips. A ramp holds it where it
// dipped to, and the nodes that dip share the band and the ramp's rise until their next dip.
func (m *member) wantUnder(ramp power.Rate, band power.Watts, all dips) power.Watts {
	want := max(m.Want, m.Swing.From)
	if ramp == 0 || m.Swing.To == 0 || all.depth <= band {
		return want
	}
	minutes := float64(m.Swing.SecondsAgo+1) / 60 // rounded up, or the fastest ramp would seem to hold a node that is in its dip
	return min(want, m.Swing.To+power.Watts((float64(band)+float64(ramp)*minutes)/float64(all.nodes)))
}
