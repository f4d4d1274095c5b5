package overview

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// visible is the least change of a node's mean draw that a preview lists.
const visible = 5

// Preview estimates what a request that passed its check would do. names are its
// nodes. It runs the managers' own policy on the present wants, with and without
// the change. Both sides come from the model, since measured draws would also show
// whichever jobs were in the middle of a swing.
func (d *Detail) Preview(r *state.Request, names []string) *api.Preview {
	before, after := d.model(), d.after(r, names)
	preview := &api.Preview{Summary: Describe(r), CapW: int64(after.Cap), FloorsW: int64(after.Lowest), Effects: []api.Effect{}}
	preview.DrawBeforeW, preview.DrawAfterW = int64(before.unmodelled), int64(after.unmodelled)
	old, changed := before.modelDraws(), after.modelDraws()
	effects := map[*state.Job]*api.Effect{}
	for i := range d.members {
		if !d.members[i].Answering {
			preview.Silent++
		}
		j := cmp.Or(after.members[i].job, before.members[i].job) // a job that starts or ends is listed too
		e := effects[j]
		if e == nil {
			e = &api.Effect{Priority: priorityOf(j).String()}
			if effects[j] = e; j != nil {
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
	return preview
}

// byImportance puts losses before gains, and the largest of each first.
func byImportance(a, b api.Effect) int {
	lossA, lossB := a.BeforeW-a.AfterW, b.BeforeW-b.AfterW
	return cmp.Or(cmp.Compare(max(lossB, 0), max(lossA, 0)), cmp.Compare(lossA, lossB), cmp.Compare(a.Job, b.Job))
}

// model returns a copy that has only what modelDraws reads, and may be changed.
func (d *Detail) model() *Detail {
	model := &Detail{Summary: new(*d.Summary), members: slices.Clone(d.members), unmodelled: floorsOf(d.strays)}
	for m, jobs := range d.newJobs {
		model.members[d.places[m.name]].nodeJobs = jobs
	}
	return model
}

// after returns a model with the request's cap, floors, ranges and priorities.
func (d *Detail) after(r *state.Request, names []string) *Detail {
	after := d.model()
	job := &state.Job{Name: r.Name, Title: r.Title, Priority: r.Priority}
	switch r.Kind {
	case state.SetCap:
		after.Cap = r.Watts
	case state.EndJob:
		after.replaceJob(r.Name, nil)
	case state.SetJobPriority:
		after.replaceJob(r.Name, job)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		growth := d.growthOutside(r, d.entryOf(name))
		after.Lowest += growth
		after.unmodelled += growth
		if place, found := d.places[name]; found {
			m := &after.members[place]
			floor := m.floor
			m.change(r, job)
			after.Lowest += m.floor - floor
		}
	}
	return after
}

func (d *Detail) replaceJob(id string, replacement *state.Job) {
	for i := range d.members {
		if m := &d.members[i]; m.has(id) {
			m.job = m.foremost(id, replacement)
		}
	}
}

// growthOutside returns how much more a request reserves under one name, for machines
// that are not members yet or never will be. m is nil if the name is new.
func (d *Detail) growthOutside(r *state.Request, m *member) power.Watts {
	var reserved power.Watts
	if m != nil {
		reserved = floorsOf(m.strays)
	}
	switch {
	case r.Kind == state.NodesOff:
		return -reserved
	case r.Kind == state.AddNodes:
		return max(cmp.Or(r.Min, d.Min)-reserved, 0)
	case r.Kind == state.NodesOn && m != nil && m.outsider != nil:
		return max(m.floor-reserved, 0)
	}
	return 0
}

// change applies a request to a node that it names. job is the one that it starts, if any.
func (m *member) change(r *state.Request, job *state.Job) {
	switch {
	case r.Kind == state.StartJob:
		m.job, m.Want = m.foremost(r.Name, job), m.limits.Max // as its manager will assume
	case r.Kind == state.SetFloor:
		m.floor = r.Watts
	case r.Kind == state.SetHardware:
		before := state.Node{Sheet: m.registered, Hardware: m.reported, Floor: m.floor}
		after := before.Amended(r)
		m.floor, m.limits = after.TargetFloor(), after.Range()
	case r.Kind == state.RemoveNodes: // it keeps its floor until it is off
		m.Answering = false
	case r.Kind == state.NodesOff && !r.Spare:
		m.floor, m.Reading = 0, wire.Reading{}
	}
}

func (n nodeJobs) all() []*state.Job {
	if n.sharing == nil && n.job != nil {
		return []*state.Job{n.job}
	}
	return n.sharing
}

func (n nodeJobs) has(id string) bool {
	return slices.ContainsFunc(n.all(), func(j *state.Job) bool { return j.Name == id })
}

// foremost returns the job whose priority the node would get, if the one with that id
// were replaced by another, which may be nil.
func (n nodeJobs) foremost(id string, replacement *state.Job) *state.Job {
	jobs := slices.DeleteFunc(slices.Clone(n.all()), func(j *state.Job) bool { return j.Name == id })
	if replacement != nil {
		jobs = append(jobs, replacement)
	}
	return state.Foremost(jobs)
}

// modelDraws returns what each node would draw once the cluster had settled. A
// silent node gets nothing above its floor, and may draw all of that.
func (d *Detail) modelDraws() []power.Watts {
	needs := make([]allocate.Need, len(d.members))
	for i := range d.members {
		m := &d.members[i]
		needs[i] = allocate.Need{Priority: priorityOf(m.job), Span: max(m.limits.Span(), 1)}
		if m.Answering {
			needs[i].Want, needs[i].Most = m.Want-m.floor, max(m.limits.Max-m.floor, 0)
		}
	}
	draws := allocate.Share(needs, max(d.Cap-d.Lowest, 0))
	for i := range draws {
		m := &d.members[i]
		draws[i] += m.floor
		switch {
		case m.Departing:
			draws[i] = m.Draw // no grant changes that
		case m.Answering:
			draws[i] = min(draws[i], m.Want)
		}
	}
	return draws
}
