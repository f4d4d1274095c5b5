package overview

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

const (
	// visible is the least change of a node's mean draw that a preview lists.
	visible = 5 // watts

	maxCircuitEffects = 100
)

// Preview estimates what a request that passed its check would do. names are its
// nodes. It runs the managers' own policy on the present wants, with and without
// the change. Both sides come from the model, since measured draws would also show
// whichever jobs were in the middle of a swing.
func (d *Detail) Preview(r *state.Request, names []string) *api.Preview {
	if d.IsSite {
		return d.previewSite(r)
	}
	before, after := d.model(), d.after(r, names)
	d.compareRamps(before, after, r)
	preview := compare(before, after, before.draws(), after.draws())
	preview.Summary, preview.UpToSite = Describe(r), r.Kind == state.JoinSite && !d.Bound()
	return preview
}

// compare takes two models of the same nodes, and what those draw in each.
func compare(before, after *model, old, changed []power.Watts) *api.Preview {
	preview := &api.Preview{CapW: int64(after.cap), CeilingW: int64(after.ceiling), FloorsW: int64(after.floors), Effects: []api.Effect{}}
	preview.DrawBeforeW, preview.DrawAfterW = int64(before.outside), int64(after.outside)
	effects := map[*state.Job]*api.Effect{}
	for i := range before.members {
		if !before.members[i].Answering {
			preview.Silent++
		}
		j := cmp.Or(after.members[i].job, before.members[i].job) // a job that starts or ends is listed too
		e := effects[j]
		if e == nil {
			e = &api.Effect{Priority: priorityOf(j).String()}
			effects[j] = e
			if j != nil {
				e.Job, e.Name = j.Name, j.Title
			}
		}
		e.Nodes++
		e.BeforeW += int64(old[i])
		e.AfterW += int64(changed[i])
	}
	for _, e := range effects {
		preview.DrawBeforeW += e.BeforeW
		preview.DrawAfterW += e.AfterW
		if max(e.AfterW-e.BeforeW, e.BeforeW-e.AfterW) >= visible*int64(e.Nodes) {
			preview.Effects = append(preview.Effects, *e)
		}
	}
	slices.SortFunc(preview.Effects, byImportance)
	preview.Circuits = circuitEffects(before, after, old, changed)
	return preview
}

// byImportance puts losses before gains, and the largest of each first.
func byImportance(a, b api.Effect) int {
	lossA, lossB := a.BeforeW-a.AfterW, b.BeforeW-b.AfterW
	return cmp.Or(cmp.Compare(max(lossB, 0), max(lossA, 0)), cmp.Compare(lossA, lossB), cmp.Compare(a.Job, b.Job))
}

// circuitEffects lists the circuits that the request sets, and those that would start or stop binding; the largest losses first.
func circuitEffects(before, after *model, old, changed []power.Watts) (effects []api.CircuitEffect) {
	for name, c := range after.circuits {
		if !c.set && before.circuits[name].binds == c.binds {
			continue
		}
		e := api.CircuitEffect{Name: name, LimitW: int64(c.limit), FloorsW: int64(c.floors), BeforeW: int64(c.outside), AfterW: int64(c.outside), Binds: c.binds}
		for _, place := range c.places {
			e.BeforeW += int64(old[place])
			e.AfterW += int64(changed[place])
		}
		effects = append(effects, e)
	}
	slices.SortFunc(effects, func(a, b api.CircuitEffect) int {
		return cmp.Or(cmp.Compare(a.AfterW-a.BeforeW, b.AfterW-b.BeforeW), cmp.Compare(a.Name, b.Name))
	})
	return effects[:min(len(effects), maxCircuitEffects)]
}
