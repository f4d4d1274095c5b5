package state

import (
	"fmt"
	"strings"
	"testing"

	"wattlease/internal/root/billing"
	"wattlease/internal/testutil/allocated"
)

// wantStays takes each stay of job 7 as its first second and the bounds of its nodes' numbers.
func (d *dated) wantStays(want string) {
	d.t.Helper()
	var stays []string
	for _, run := range d.Book().RunsOf("7") {
		for _, s := range run.Stays {
			stays = append(stays, fmt.Sprint((s.From-datesBegin)/1000, s.Nodes))
		}
	}
	if got := strings.Join(stays, ", "); got != want {
		d.t.Errorf("the stays are %q, want %q", got, want)
	}
}

func (d *dated) restoreAt(second float64) {
	genesis := &Genesis{Epoch: uint64(atSecond(second) / 1000), Backup: d.Snapshot()}
	d.State = New()
	d.Apply(1, Command{Genesis: genesis})
}

func TestAResumedRunHasTheNodesOfTheRunThatItWasCutFrom(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.end(40)
	d.do(50, Request{Kind: StartJob, Name: "7", Nodes: "n009", Owner: ana})
	d.account(5, 60, []float64{10, 40, 20, 25})
	d.wantStays("10 [1 5], 25 [1 5], 50 [9 10]")
}

func TestAccountingDatesAResize(t *testing.T) {
	shrunk := ListedJob{Name: "7", Nodes: "n001", Owner: ana}
	for _, ended := range []int64{0, atSecond(40)} {
		for _, listed := range []bool{false, true} {
			d := newDated(t)
			if d.start(10); listed {
				d.do(30, Request{Kind: ReconcileJobs, Jobs: []ListedJob{shrunk}})
			}
			if ended != 0 {
				d.end(40)
			} else {
				d.do(50, Request{Kind: ReconcileJobs, Jobs: []ListedJob{shrunk}})
			}
			runs := []DatedRun{{Started: atSecond(10.5), Ended: atSecond(20)}, {Started: atSecond(20), Ended: ended}}
			for range 2 {
				d.do(60, Request{Kind: DateRuns, Jobs: []ListedJob{seven, shrunk}, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(5), atSecond(60)), Runs: runs}}})
				d.wantStays("10 [1 5], 20 [1 2]")
			}
		}
	}
}

func TestDatesFromBeforeAStepOfAllClocksChangeNoRun(t *testing.T) {
	for _, step := range []int64{15_000, 3_600_000, -15_000} {
		d := newDated(t)
		d.start(100)
		d.end(125)
		d.Apply(d.Revision-d.Base+1, Command{Clock: billing.Clock{Now: atSecond(130), Stepped: step}})
		d.account(90, 160+float64(step/1000), []float64{100.5, 125.5})
		if runs := d.Book().RunsOf("7"); len(runs) != 1 || runs[0].Length() != 25_000 {
			t.Errorf("after a step of %d ms, the runs are %s", step, d.describe())
		}
	}
}

func TestALaterDateReplacesAGuessedEnd(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "running", 0, 0, 0)
	d.restoreAt(60)
	d.list(70, "", 0, 0, 0)
	d.account(20, 71, []float64{10, 50})
	if d.want("10-50"); d.Book().RunsOf("7")[0].EndGuessed {
		t.Error("its end is still a guess")
	}
}

func TestTheMostSuspensionsOfALargeJobTakeLittleWorkAndAreSetAside(t *testing.T) {
	const suspensions = 4000
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300}, Cap: 3_000_000, Nodes: "n[1-9600]"}})
	run := DatedRun{Started: atSecond(0), Ended: atSecond(9)}
	for i := range int64(suspensions) {
		run.Suspended = append(run.Suspended, between(datesBegin+2*i+1, datesBegin+2*i+2))
	}
	dates := &Dates{Period: between(run.Started, run.Ended), Runs: []DatedRun{run}}
	c := Command{Request: &Request{Kind: DateRuns, At: run.Ended, Jobs: []ListedJob{{Name: "7", Nodes: "n[1-9600]"}}, Notes: ListNotes{Dates: dates}}}
	if effort := s.Effort(len(c.Encode()), func() Command { return c }); effort < EffortToVisit(MaxNodes) {
		t.Errorf("its effort is put at %v", effort)
	}
	if bytes := allocated.By(func() { s.Apply(2, c) }); bytes > 1<<30 || len(s.RunsOf("7")) != suspensions+1 {
		t.Errorf("%d runs took %d bytes", len(s.RunsOf("7")), bytes)
	}
}

// Slurm dates the start only after the nodes have booted, and squeue gives the last nodes with it.
func TestSqueuesRowTakesNothingFromAJobThatWaitedForABoot(t *testing.T) {
	const year = 366 * 24 * 60 * 60
	d := newDated(t)
	d.start(10)
	d.end(50)
	runs := []DatedRun{{Started: atSecond(20), Ended: atSecond(55)}}
	d.do(60, Request{Kind: DateRuns, Jobs: []ListedJob{{Name: "7", Nodes: "other"}}, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(60-year), atSecond(60)), Runs: runs}}})
	d.want("10-50")
}
