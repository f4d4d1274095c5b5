package overview

import (
	"fmt"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// NoteOfDips says what a request would cost the nodes that are in a dip now, once they draw as before, or returns "".
// A preview goes by the present wants, since nothing tells a dip from a job that has calmed down for good.
func (d *Detail) NoteOfDips(r *state.Request, names []string, now *api.Preview) string {
	var dipping []int
	for i := range d.members {
		if m := &d.members[i]; m.Answering && m.Swing.To != 0 && 2*m.Want < m.Swing.From+m.Swing.To {
			dipping = append(dipping, i)
		}
	}
	if len(dipping) == 0 || d.IsSite || r.Kind == state.SetRamp { // its preview has the swings already
		return ""
	}
	then, _ := d.whenFelt(r)
	before, after := d.model(then), d.after(then, r, names)
	for _, i := range dipping {
		peak := d.members[i].Swing.From
		before.members[i].Want, after.members[i].Want = max(before.members[i].Want, peak), max(after.members[i].Want, peak)
	}
	var loss, lossNow power.Watts
	changed := after.draws()
	for i, draw := range before.draws() {
		loss += max(draw-changed[i], 0)
	}
	for _, e := range now.Effects {
		lossNow += power.Watts(max(e.BeforeW-e.AfterW, 0))
	}
	if loss-lossNow < visible*power.Watts(len(dipping)) {
		return ""
	}
	return fmt.Sprintf("%s in a dip now; with the draw from before it, this change would take about %v from running jobs",
		text.Count(len(dipping), "node is", "nodes are"), loss.Round())
}
