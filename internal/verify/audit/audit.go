// Package audit judges a run from its record: whether each promise held, and
// how well the watts were placed. It knows nothing of the protocol, so that a
// mistake there cannot be repeated here.
//
// It first turns the record into three things: each node's settings and bounds over time
// (bounds.go), the requests in the order that they took effect (history.go), and what they allow
// at each instant (claims.go). Four promises are then checked exactly, as sums of watts over time
// (sweep.go). Reuse and the scores sample a replay of the run against its ideal (replay.go).
package audit

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/reuse"
	"wattlease/internal/verify/scenario"
)

// How long the promises allow.
const (
	FloorWithin = 3 * time.Second
	LowerWithin = 5 * time.Second
	ReuseWithin = reuse.Within
)

// Times are microseconds on the record's clock.
const (
	millisecond int64 = 1000
	second            = 1000 * millisecond

	// longAgo is before all of a record, and never after it. Both leave room to add any of the bounds below.
	longAgo int64 = math.MinInt64 / 2
	never   int64 = math.MaxInt64 / 2

	floorWithin = int64(FloorWithin / time.Microsecond)
	reuseWithin = int64(ReuseWithin / time.Microsecond)
)

// longestRun keeps a wrong end_us from asking for more samples than fit in memory.
const longestRun = 48 * 3600 * second

// Judge checks every promise and takes the scores. An error means that the
// record cannot be judged at all.
func Judge(r *record.Record) (*Report, error) {
	lacksHall := slices.ContainsFunc(r.HallLedgers, func(lines []record.Ledger) bool { return len(lines) == 0 })
	if len(r.Ledger) == 0 || lacksHall || !slices.ContainsFunc(r.Settings.Rows, func(rows []record.Row) bool { return len(rows) > 0 }) {
		return nil, errors.New("the record has no settings or no ledger, so it proves nothing")
	}
	a, err := newAuditor(r)
	if err != nil {
		return nil, err
	}
	var analysis *Analysis
	w := a.sampler()
	score := func() {
		if a.machine.Meter == nil {
			analysis = w.checkDebts(w.analyze)
			a.checkShortfall(analysis)
			return
		}
		byRoom := make(chan *Analysis, 1)
		go func() { byRoom <- w.under(w.room()).analyze(nil) }()
		byCeiling := w.checkDebts(w.sample)
		a.checkShortfall(byCeiling)
		analysis = <-byRoom
		w.scoreFeed(analysis, byCeiling)
	}
	checks := a.clusterChecks()
	if len(a.halls) > 0 {
		checks = a.siteChecks()
	}
	if a.machine.Meter != nil {
		a.promises[Feed] = &Promise{OK: true, Violations: []Violation{}}
		w, checks = w.under(a.ceiling().changes), append(checks, a.checkCeiling)
	}
	checks = append(checks, w.checkOwed, score)
	parallel(len(checks), func(i int) { checks[i]() })
	a.takeHallsMargins()
	return a.report(analysis), nil
}

// clusterChecks returns the exact checks of a cluster that has nodes.
func (a *auditor) clusterChecks() []func() {
	return []func(){a.checkCap, a.checkCutoff, a.checkFloors, a.checkRequests, a.checkEnclaves, a.checkReplicas, a.checkFeed}
}

// Score takes the scores alone. It needs no ledger, so it also suits a model of
// a controller that keeps none.
func Score(r *record.Record) (*Analysis, error) {
	a, err := newAuditor(r)
	if err != nil {
		return nil, err
	}
	w := a.sampler()
	if a.machine.Meter != nil {
		w = w.under(w.room())
	}
	return w.analyze(nil), nil
}

// auditor is one record, prepared for the checks. They only read it, apart from
// adding to findings.
type auditor struct {
	*record.Record
	machine        *scenario.Machine
	zero, end      int64
	clockError     int64
	sheets         []datasheet.Sheet // of node 1 first
	levels         [][]level         // likewise
	faults         []fault
	wiring         *scenario.Wiring
	circuitNumbers map[string]int
	margins        []CircuitMargin
	capMargin      power.Watts
	halls          []hall
	prefix         string      // of the places in violations
	base           power.Watts // that the floors must fit; power.Max unless this is a hall's auditor
	history
	*findings
	settingChanges func() signal // of the sum of all settings, in time order
	unhealthyTimes func() []interval
	outageTimes    func() []interval
}

// newBareAuditor prepares what follows from the scenario alone.
func newBareAuditor(r *record.Record) *auditor {
	a := &auditor{Record: r, machine: &r.Scenario.Machine, zero: r.Run.ZeroUS, end: r.Run.EndUS, clockError: r.Run.ClockErrorUS, base: power.Max}
	a.settingChanges = sync.OnceValue(func() signal { return a.sumLevels(a.theCap().nodes, level.settingOf) })
	a.outageTimes = sync.OnceValue(a.outages)
	a.sheets = make([]datasheet.Sheet, a.machine.Nodes)
	for i := range a.sheets {
		a.sheets[i] = a.machine.Sheet(i + 1)
	}
	a.readLimits()
	return a
}

func newAuditor(r *record.Record) (*auditor, error) {
	a := newBareAuditor(r)
	inRange := longAgo/2 <= a.zero && a.zero < a.end && a.end <= never/2
	if !inRange || a.end-a.zero > longestRun || a.clockError > longestRun {
		return nil, fmt.Errorf("a run must end within %v after its time zero: are the times in microseconds?", duration(longestRun))
	}
	a.findings, a.unhealthyTimes = &findings{promises: newPromises()}, sync.OnceValue(a.unhealthy)
	a.readLevels()
	if err := a.readFaults(); err != nil {
		return nil, err
	}
	requests, err := a.readHalls()
	if err == nil {
		err = a.readHistory(requests)
	}
	a.adoptHallsChanges()
	return a, err
}

// incomplete lists the signs that the record stops short of its scenario.
func (a *auditor) incomplete() []string {
	signs := slices.Clone(a.Missing)
	if ran, planned := duration(a.end-a.zero+a.clockError), a.Scenario.Duration; ran < planned-planned/100 {
		signs = append(signs, fmt.Sprintf("the run ended after %v of its %v", ran, planned))
	}
	planned := 0
	for _, e := range a.Scenario.Events {
		if e.Do.IsRequest() && e.At < a.Scenario.Duration {
			planned++
		}
	}
	if len(a.Requests) < planned {
		signs = append(signs, fmt.Sprintf("%s has %d of the scenario's %d requests", record.RequestsFile, len(a.Requests), planned))
	}
	return signs
}

func duration(us int64) time.Duration { return time.Duration(us) * time.Microsecond }

// instant converts a time of the scenario to the record's clock.
func (a *auditor) instant(at time.Duration) int64 {
	return a.zero + microseconds(min(at, duration(2*longestRun)))
}
