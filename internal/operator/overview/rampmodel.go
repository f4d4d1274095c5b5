package overview

import (
	"fmt"
	"math"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// compareRamps has the models on both sides of a request that sets the ramp want only what their ramps would let the nodes have.
// Other previews show where the nodes settle, whatever time a ramp takes to get them there.
func (d *Detail) compareRamps(before, after *model, r *state.Request) {
	if r.Kind != state.SetRamp {
		return
	}
	all := d.lastDips()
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

func (d *Detail) lastDips() (all dips) {
	for i := range d.members {
		if swing := d.members[i].Swing; swing.To != 0 {
			all = dips{all.nodes + 1, all.depth + swing.From - swing.To}
		}
	}
	return all
}

// holdAtDips is for the nodes that the present ramp never lets settle, since they dip again before it has given them what they want.
func (d *Detail) holdAtDips(m *model) {
	if !d.view.Ramping {
		return
	}
	all := d.lastDips()
	for i := range m.members {
		n := &m.members[i]
		n.Want = min(n.Want, max(n.Setting, n.wantUnder(d.Schedule.Ramp, d.Schedule.Band, all)))
	}
}

// CostOfRamp says what a ramp takes from jobs that swing by more than its band, and which band would fit them, or returns "".
func (d *Detail) CostOfRamp(ramp power.Rate, band power.Watts) string {
	all := d.lastDips()
	if all.depth <= band {
		return ""
	}
	drawUnder := func(ramp power.Rate) power.Watts {
		m := d.model(&d.Machine)
		for i := range m.members {
			m.members[i].Want = d.members[i].wantUnder(ramp, band, all)
		}
		sum := m.outside
		for _, draw := range m.draws() {
			sum += draw
		}
		return sum
	}
	free, held := drawUnder(0), drawUnder(ramp)
	if free-held < visible*power.Watts(all.nodes) {
		return ""
	}
	step := power.Watts(math.Pow10(max(int(math.Log10(float64(all.depth)))-1, 0))) // for two digits
	return fmt.Sprintf("jobs swing by up to %v together, which is more than the band, so this ramp holds the draw near %v, where it would reach %v; a band of %v would cost them next to nothing",
		all.depth.Round(), held.Round(), free.Round(), (all.depth/step+1)*step)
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
