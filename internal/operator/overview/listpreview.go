package overview

import (
	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/seating"
	"wattlease/internal/root/state"
)

// followList gives the model's nodes the jobs that a scheduler's list would leave them. Notices after its AsOf win over it.
func (d *Detail) followList(m *model, list *state.Request) {
	running := map[string]*state.Job{}
	isNewer := func(j *state.Job) bool { return j != nil && list.AsOf != 0 && j.Started > list.AsOf }
	for i := range m.members {
		for _, j := range m.members[i].all() {
			running[j.Name] = j
		}
	}
	jobs := make([][]*state.Job, len(m.members)) // the oldest first
	for _, line := range list.Running() {
		old, j := running[line.Name], &state.Job{Name: line.Name, Title: line.Title, Priority: line.Priority, Range: list.Ranges[line.Name]}
		if isNewer(old) {
			continue
		}
		if old != nil && line.Owner.MayBe(old.Owner) {
			j.KeepPins(old)
		}
		if old != nil && old.Priority == j.Priority && old.Range == j.Range && !old.Preempts {
			j = old
		}
		_ = hostlist.Each(line.Nodes, func(name []byte) { // the state has checked it
			if place, found := d.places[string(name)]; found {
				jobs[place] = append(jobs[place], j)
			}
		})
	}
	for i := range m.members {
		n := &m.members[i]
		for _, j := range n.all() {
			if isNewer(j) {
				jobs[i] = append(jobs[i], j)
			}
		}
		next := seating.Foremost(jobs[i])
		if next != nil && !n.has(next.Name) {
			n.Want = n.limits.Max // as its manager will assume
		}
		n.nodeJobs = sharedBy(jobs[i])
	}
}
