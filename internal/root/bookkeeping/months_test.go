package bookkeeping_test

import (
	"fmt"
	"testing"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

const minute = 60_000

// outage is a state whose scheduler last listed its jobs a minute before a month's end.
type outage struct {
	*state.State
	index         uint64
	now, midnight int64
	jobs          []state.ListedJob
	records       map[billing.Key]billing.Record
}

func newOutage(jobs int) *outage {
	o := &outage{State: state.New(), midnight: billing.LastMonthsEnd(1_800_000_000_000), records: map[billing.Key]billing.Record{}}
	o.now = o.midnight - minute
	o.apply(state.Command{Genesis: &state.Genesis{Epoch: 1, Cap: 10_000_000, Nodes: "n[0-3999]", Limits: state.Limits{Min: 1000, Max: 2000}}})
	for i := range jobs {
		o.jobs = append(o.jobs, state.ListedJob{Name: fmt.Sprint(i), Nodes: fmt.Sprint("n", 1+i%3000)})
	}
	o.list(state.ListNotes{})
	for o.Book().MonthCut != o.midnight || o.Book().CutAgain != 0 {
		o.passUntil(max(o.now, o.midnight) + 100)
	}
	return o
}

func (o *outage) apply(c state.Command) {
	o.index, c.Clock = o.index+1, billing.Clock{Now: o.now}
	o.Apply(o.index, c)
	for _, r := range o.Book().Saved() {
		o.records[r.Key] = r
	}
}

func (o *outage) send(r state.Request) {
	r.At, r.Actor = o.now, "scheduler"
	o.apply(state.Command{Request: &r})
}

func (o *outage) list(notes state.ListNotes) {
	o.send(state.Request{Kind: state.ReconcileJobs, AsOf: o.Revision, Jobs: o.jobs, Notes: notes})
}

// passUntil has every ended run saved, as a leader would.
func (o *outage) passUntil(date int64) {
	for o.now < date {
		o.now = min(o.now+10*minute, date)
		var e billing.Entry
		for _, r := range o.Book().AllRuns() {
			if r.Stale != 0 {
				e.Save = append(e.Save, r.Serial)
			}
		}
		o.apply(state.Command{Bills: &e})
	}
}

// endAt has a list say that job 0 gave way to a new one 40 s before midnight. It returns the sums of both.
func (o *outage) endAt(date int64) (gone, late billing.Sums) {
	o.passUntil(date)
	o.jobs[0] = state.ListedJob{Name: "late", Nodes: "n0"}
	changed := o.midnight - 40_000
	o.list(state.ListNotes{Ended: map[string]int64{"0": changed}, Began: map[string]int64{"late": changed}})
	o.send(state.Request{Kind: state.EndJob, Name: "late"})
	o.passUntil(date + 1000)
	sums := map[string]billing.Sums{}
	for _, r := range o.records {
		sum := sums[r.ID]
		sum.Add(r.Sums, 1)
		sums[r.ID] = sum
	}
	return sums["0"], sums["late"]
}

func TestAListCorrectsAnOutageAcrossAMonthsEnd(t *testing.T) {
	for jobs, after := range map[int]int64{12_000: 10 * minute, 2: 180 * minute} {
		o := newOutage(jobs)
		gone, late := o.endAt(o.midnight + after)
		if gone.Had != 20_000 || gone.Gap > gone.Had || late.Had != 40_000+after || o.Book().Shortfall.Bound != 0 {
			t.Errorf("of %d jobs, one has %+v and the new one %+v, and the book has given up %+v", jobs, gone, late, o.Book().Shortfall)
		}
	}
}

func TestAListThatComesTooLateForAMonthLeavesGaps(t *testing.T) {
	const after = 26 * 60 * minute
	o := newOutage(2)
	gone, late := o.endAt(o.midnight + after)
	if gone.Gap-gone.Had != 40_000 || late.Had != 40_000+after || o.Book().Shortfall.Bound != billing.TooLate {
		t.Errorf("one job has %+v and the new one %+v, and the book has given up %+v", gone, late, o.Book().Shortfall)
	}
}
