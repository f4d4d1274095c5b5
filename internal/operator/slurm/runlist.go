package slurm

import (
	"time"

	"wattlease/internal/operator/api"
)

// runList is dated runs on their way to the roots. Those of one id stand together, the oldest first.
type runList []api.DatedRun

// add joins the run to the one before if that has no end.
func (l *runList) add(run api.DatedRun) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].ID == run.ID {
		if before := (*l)[last]; before.Ended.IsZero() || run.Started.Before(before.Ended) {
			run.Started, run.Suspended = before.Started, append(before.Suspended, run.Suspended...)
			*l = (*l)[:last]
		}
	}
	*l = append(*l, run)
}

// addResized adds a run that has had its nodes only since a date. The roots know a resize by a run that ends just as the next starts.
func (l *runList) addResized(run api.DatedRun, at time.Time) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].ID == run.ID && (*l)[last].Ended.IsZero() {
		before := &(*l)[last]
		if before.Suspended, _ = divideAt(before.Suspended, at); before.Nodes != run.Nodes && !at.Before(before.Started) {
			before.Ended = at
		}
	}
	_, run.Suspended = divideAt(run.Suspended, at)
	run.Started = at
	l.add(run)
}

func divideAt(periods []api.Period, at time.Time) (before, after []api.Period) {
	for _, p := range periods {
		switch {
		case !p.Until.After(at):
			before = append(before, p)
		case !p.From.Before(at):
			after = append(after, p)
		default:
			before, after = append(before, api.Period{From: p.From, Until: at}), append(after, api.Period{From: at, Until: p.Until})
		}
	}
	return before, after
}
