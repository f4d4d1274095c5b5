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
	dipping := 0
	for i := range d.members {
		if d.members[i].Swing.To != 0 {
			dipping++
		}
	}
	for i := range d.members {
		n := &d.members[i]
		present, coming := n.wantUnder(d.Schedule.Ramp, dipping), n.wantUnder(r.Ramp, dipping)
		if d.view.Ramping && r.Ramp == 0 { // a job that has just started is held back too
			present = min(coming, n.Setting)
		}
		before.members[i].Want, after.members[i].Want = present, coming
	}
}

// wantUnder returns what the node would draw between its dips. A ramp holds it where it
// dipped to, and the nodes that dip share the ramp's rise until their next dip.
func (m *member) wantUnder(ramp power.Rate, dipping int) power.Watts {
	want := max(m.Want, m.Swing.From)
	if ramp == 0 || m.Swing.To == 0 {
		return want
	}
	minutes := float64(m.Swing.SecondsAgo+1) / 60 // rounded up, or the fastest ramp would seem to hold a node that is in its dip
	return min(want, m.Swing.To+power.Watts(float64(ramp)*minutes/float64(dipping)))
}
