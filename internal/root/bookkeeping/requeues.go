package bookkeeping

import (
	"cmp"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/billing"
)

// Slurm forgets a job's times when it requeues it. With no accounting, nothing then says what the job did since the last list. This file marks that as a gap where it may matter.

// mostRead bounds the nodes that are looked up for one list's requeues.
const mostRead = 250_000

// Requeue is what a list knows of a job's last one.
type Requeue struct {
	Line     Line // its Nodes are all that the job could have had
	At       int64
	Nodes    int
	HeldAnew bool `cbor:",omitempty"` // so its hold does not show that it was still suspended
}

func (d *listDater) doubtRequeuedRuns() {
	ours, unread := map[string]bool{}, mostRead
	allRegistered := func(list string) bool {
		if _, known := ours[list]; !known {
			named, _ := hostlist.Count(list) // a list that cannot be read names no node
			unread -= named
			ours[list] = unread >= 0 && d.Cluster.HasAll(list)
		}
		return ours[list]
	}
	for _, j := range d.Requeued {
		id, since := j.Line.Name, between(max(d.Last.At, d.knownSince()), j.At)
		_, wasSuspended := d.WasSuspended[id]
		if d.Last.At == 0 || since.length() <= dateSlack || wasSuspended || d.Newer[id] {
			continue
		}
		runs := slices.DeleteFunc(RunsOf(d.Book, id), func(run KnownRun) bool { return run.Started+run.Stepped > j.At })
		if len(runs) > 0 { // however old, since a job that has finished can be requeued too
			d.doubtSharedTime(id, runs[len(runs)-1], since)
		} else if j.Nodes > 0 && allRegistered(j.Line.Nodes) { // or it may have run elsewhere
			label := billing.Label{Key: billing.Key{ID: id, Started: since.From}, Title: j.Line.Title, Owner: j.Line.Owner}
			d.correct(func() { d.Book.AddUnplaced(label, j.Nodes, since.Until) })
		}
	}
}

// doubtSharedTime is for a run that may have been suspended for any other on its nodes.
func (d *listDater) doubtSharedTime(id string, run KnownRun, p Interval) {
	d.correctRun(id, run.Started, func(booked *billing.Run) { d.Book.UndateShared(booked, p.From) })
}

// endAtRequeue parts an ended run that spans its job's requeue, as the notices between were lost. began is the job's next start, or 0.
func (t *timeline) endAtRequeue(date, began int64) {
	spans := func(run stretch) bool {
		return !run.isOpen() && run.From+dateSlack < date && date < run.Until-dateSlack
	}
	if i := slices.IndexFunc(t.runs, spans); i >= 0 {
		t.cut(between(date, min(cmp.Or(began, stillRuns), t.runs[i].Until)))
	}
}
