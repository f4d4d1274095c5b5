package overview

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/calendar"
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
	then, at := d.whenFelt(r)
	if d.IsSite {
		return d.previewSite(r, then, at)
	}
	before, after := d.model(then), d.after(then, r, names)
	d.compareRamps(before, after, r)
	preview := compare(before, after, before.draws(), after.draws())
	preview.Summary, preview.UpToSite = Describe(r), r.Kind == state.JoinSite && !d.Bound()
	preview.At = at
	return preview
}

// whenFelt returns the limits that a request is previewed among, and their time unless that is now. For a named
// limit it is the first moment of its periods, or of its former one, at which the request takes power, or else gives some, or else that period's start.
func (s Stamp) whenFelt(r *state.Request) (then *state.Machine, at time.Time) {
	l, found := s.Schedule.LimitAfter(r)
	if r.Kind == state.RemoveLimit && r.Name != state.CapRamp {
		l, found = s.Schedule.Limit(r.Name)
	}
	now := r.Now.Until
	period, coming := l.Next(now)
	if !found || !coming {
		return &s.Machine, at
	}
	machineAt := func(moment int64) *state.Machine {
		m := s.Machine
		if moment > now { // a second in, since a limit still counts at the instant of its end
			m.Schedule = m.Schedule.During(calendar.Period{From: moment + 1, Until: moment + 1})
		}
		return &m
	}
	period.From = max(period.From, now)
	moments := append([]int64{period.From}, s.liftsWithin(period)...)
	old, _ := s.Schedule.Limit(r.Name)
	moments = slices.Concat(moments, s.laterEdges(&l, now), s.laterEdges(&old, now))
	if former, found := old.Next(now); found {
		moments = append(moments, max(former.From, now))
		if former.From <= period.Until && period.Until < former.Until {
			moments = append(moments, period.Until)
		}
	}
	moments = slices.Compact(slices.Sorted(slices.Values(moments)))
	gainAt := func(moment int64) power.Watts {
		if r.Kind != state.RemoveLimit && !holdsAt(&l, moment) && !holdsAt(&old, moment) { // After would put the new limit in force
			return 0
		}
		m := machineAt(moment)
		_, without := m.Schedule.LowestOn(l.Circuit)
		_, with := m.After(r).Schedule.LowestOn(l.Circuit)
		return cmp.Or(with, power.Max) - cmp.Or(without, power.Max)
	}
	first := period.From
	gains := make([]power.Watts, len(moments))
	for i, moment := range moments {
		gains[i] = gainAt(moment)
	}
	loses := func(gain power.Watts) bool { return gain < -power.Watts(old.Ramp/30) } // more than the first seconds of the old limit's rise
	if !slices.ContainsFunc(gains, loses) {
		loses = func(gain power.Watts) bool { return gain < 0 }
	}
	if i := slices.IndexFunc(gains, loses); i >= 0 {
		first = moments[i]
	} else if i := slices.IndexFunc(gains, func(gain power.Watts) bool { return gain > 0 }); i >= 0 {
		first = moments[i]
	}
	if first > now {
		at = inZone(first, l.Zone)
	}
	return machineAt(first), at
}

func holdsAt(l *state.NamedLimit, moment int64) bool {
	period, found := l.Next(moment)
	return found && period.From <= moment
}

// laterEdges returns a week's starts and ends of a repeating limit, from now and from the end of each limit that may hide it.
func (s Stamp) laterEdges(l *state.NamedLimit, now int64) (moments []int64) {
	if l.Daily == nil {
		return nil
	}
	addWeek := func(after int64) {
		for range 8 {
			if p, found := l.Next(after); found {
				moments, after = append(moments, max(p.From, after), min(p.Until+s.riseTime(l), calendar.Last), p.Until), p.Until
			}
		}
	}
	addWeek(now)
	for _, other := range s.Schedule.Limits {
		if other.Circuit == l.Circuit && other.Watts <= l.Watts && now < other.Until && other.Until < l.Until {
			addWeek(other.Until)
		}
	}
	return moments
}

// riseTime returns the seconds that a limit's ramp takes to rise to the cap.
func (s Stamp) riseTime(l *state.NamedLimit) int64 {
	if l.Ramp == 0 {
		return 0
	}
	return 60 * int64(max(s.Cap-l.Watts, 0)) / int64(l.Ramp)
}

// liftsWithin returns, in order, when each limit has first ended in a period, and its ramp has risen as far as it will in that period.
func (s Stamp) liftsWithin(period calendar.Period) (moments []int64) {
	for _, l := range s.Schedule.Limits {
		end := l.Until
		if next, found := l.Next(period.From); found {
			end = next.Until
		}
		if end >= period.Until {
			continue
		}
		if l.Ramp != 0 {
			end = min(end+s.riseTime(&l), period.Until-1, calendar.Last)
		}
		moments = append(moments, max(end, period.From))
	}
	slices.Sort(moments)
	return moments
}

// compare takes two models of the same nodes, and what those draw in each.
func compare(before, after *model, old, changed []power.Watts) *api.Preview {
	preview := &api.Preview{CapW: int64(after.cap), CeilingW: int64(after.ceiling), FloorsW: int64(after.floors), Effects: []api.Effect{}}
	preview.DrawBeforeW, preview.DrawAfterW = int64(before.outside), int64(after.outside)
	effects := map[string]*api.Effect{} // by job, with "" for the idle nodes
	add := func(j *state.Job, i int) {
		var id, title string
		if j != nil {
			id, title = j.Name, j.Title
		}
		if effects[id] == nil {
			effects[id] = &api.Effect{Job: id, Name: title, Priority: priorityOf(j).String()}
		}
		e := effects[id]
		e.Nodes++
		e.BeforeW += int64(old[i])
		e.AfterW += int64(changed[i])
	}
	for i := range before.members {
		if !before.members[i].Answering {
			preview.Silent++
		}
		preview.FollowMS = max(preview.FollowMS, after.members[i].followTime().Milliseconds())
		preview.DrawBeforeW += int64(old[i])
		preview.DrawAfterW += int64(changed[i])
		was, will := before.members[i].nodeJobs, after.members[i].nodeJobs
		if was.job == nil && will.job == nil {
			add(nil, i)
		}
		for _, j := range will.all() { // each has the whole node's draw, as in its readings
			add(j, i)
		}
		for _, j := range was.all() {
			if !will.has(j.Name) { // a job that ends is listed too
				add(j, i)
			}
		}
	}
	for _, e := range effects {
		if max(e.AfterW-e.BeforeW, e.BeforeW-e.AfterW) >= visible*int64(e.Nodes) {
			preview.Effects = append(preview.Effects, *e)
		}
	}
	slices.SortFunc(preview.Effects, byImportance)
	preview.Circuits, preview.Displaces = circuitEffects(before, after, old, changed), after.displaces(before)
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
