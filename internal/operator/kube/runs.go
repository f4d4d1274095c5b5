package kube

import (
	"maps"
	"slices"
	"time"

	"wattlease/internal/operator/api"
)

const (
	// shortestStep is the least time between two dated changes of a job. Pods that start closer together get one date.
	shortestStep = time.Second

	// mostSteps is well under what the roots keep of one run. A job that has changed more often gets longer steps.
	mostSteps = 150
)

// edge is a stint's start or end.
type edge struct {
	at time.Time
	*stint
	starts bool
}

// runs returns what a job had in a period, with one run for each set of pods. Roots of the last release take no unsure ones.
func (js *jobs) runs(id string, p api.Period, withUnsure bool) (runs []api.DatedRun) {
	js.mu.Lock()
	defer js.mu.Unlock()
	j := js.byID[id]
	if j == nil {
		return nil
	}
	having := map[*stint]bool{}
	edges := slices.DeleteFunc(j.edgesWithin(p), func(e edge) bool { return e.doubt == mayBeGone && !withUnsure })
	var steps [][]edge
	if before := countAt(edges, p.From); before > 0 { // no later date may stand for the pods that already ran
		steps, edges = [][]edge{edges[:before]}, edges[before:]
	}
	for _, step := range append(steps, stepsOf(edges, shortestStep)...) {
		for _, e := range step {
			if having[e.stint] = true; !e.starts {
				delete(having, e.stint)
			}
		}
		runs = js.addStep(runs, having, step, withUnsure)
	}
	return runs
}

// countAt returns how many of the first edges are at a time.
func countAt(edges []edge, at time.Time) (count int) {
	for count < len(edges) && edges[count].at.Equal(at) {
		count++
	}
	return count
}

// stepsOf groups edges that lie within some length of time, or more if there would be too many groups.
func stepsOf(edges []edge, length time.Duration) (steps [][]edge) {
	for rest := edges; len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count].at.Sub(rest[0].at) < length {
			count++
		}
		steps, rest = append(steps, rest[:count]), rest[count:]
	}
	if len(steps) > mostSteps {
		return stepsOf(edges, length*3/2)
	}
	return steps
}

// addStep takes the stints that a job has after some edges.
func (js *jobs) addStep(runs []api.DatedRun, having map[*stint]bool, edges []edge, withUnsure bool) []api.DatedRun {
	last, at := len(runs)-1, edges[(len(edges)-1)/2].at
	ran := last >= 0 && runs[last].Ended.IsZero()
	var notice api.JobNotice
	var unsure string
	if withUnsure {
		unsure = js.unsureNodes(having)
	}
	if len(having) > 0 {
		notice, _ = js.describe(having)
	}
	switch {
	case ran && notice.Nodes == runs[last].Nodes && slices.Equal(notice.Shares, runs[last].Shares) && unsure == runs[last].Unsure:
		return runs
	case ran:
		runs[last].Ended = at
	case len(having) == 0: // it ran only within this step, and the roots may have had its start alone
		notice, _ = js.describe(map[*stint]bool{edges[0].stint: true})
		return append(runs, api.DatedRun{JobNotice: notice, Started: edges[0].at, Ended: edges[len(edges)-1].at})
	}
	if len(having) == 0 {
		return runs
	}
	return append(runs, api.DatedRun{JobNotice: notice, Started: at, Unsure: unsure})
}

// edgesWithin returns them in order. A stint that began before the period starts with it.
func (j *job) edgesWithin(p api.Period) (edges []edge) {
	for _, s := range slices.AppendSeq(slices.Clone(j.past), maps.Keys(j.running)) {
		if s.from.After(p.Until) || !s.until.IsZero() && s.until.Before(p.From) {
			continue
		}
		edges = append(edges, edge{later(s.from, p.From), s, true})
		if !s.until.IsZero() && !s.until.After(p.Until) {
			edges = append(edges, edge{s.until, s, false})
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return a.at.Compare(b.at) })
	return edges
}

// endOf returns when a job's last pod ended. It is zero for a job that runs or is unknown.
func (js *jobs) endOf(id string) (end time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	if j := js.byID[id]; j != nil && len(j.running) == 0 {
		for _, s := range j.past {
			if s.doubt != mayBeGone {
				end = later(end, s.until)
			}
		}
	}
	return end
}

// activeSince returns the jobs that have run at any time since a date.
func (js *jobs) activeSince(date time.Time) (ids []string) {
	js.mu.Lock()
	defer js.mu.Unlock()
	for id, j := range js.byID {
		if len(j.running) > 0 || slices.ContainsFunc(j.past, func(s *stint) bool { return !s.until.Before(date) }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// known returns the time of the first list, and that before which some stints are forgotten.
func (js *jobs) known() (since, forgotten time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	return js.since, js.forgotten
}

func (js *jobs) lastHeard() time.Time {
	js.mu.Lock()
	defer js.mu.Unlock()
	return js.heard
}
