package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// findings collects violations from checks that run at once.
type findings struct {
	mu       sync.Mutex
	promises map[Key]*Promise
}

// violatedAt notes a violation that no error of the clocks could explain.
func (a *auditor) violatedAt(key Key, at int64, where, format string, args ...any) {
	a.violatedDuring(key, excess{interval: interval{at, at}, certain: true}, where, format, args...)
}

// violatedDuring notes a violation that lasted.
func (a *auditor) violatedDuring(key Key, e excess, where, format string, args ...any) {
	if e.from == longAgo { // as far back as the record goes
		e.from = min(a.zero, e.to)
	}
	v := Violation{e.from, duration(e.from - a.zero).Seconds(), e.to - e.from, where, fmt.Sprintf(format, args...)}
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.promises[key]
	if e.certain {
		p.OK, p.Violations = false, appendBounded(p.Violations, v)
		p.Count++
	} else {
		p.WithinClockError = appendBounded(p.WithinClockError, v)
	}
}

// appendBounded keeps a run with millions of violations from filling the memory.
func appendBounded(list []Violation, v Violation) []Violation {
	if len(list) >= 2*maxListed {
		list = earliest(list)
	}
	return append(list, v)
}

func earliest(list []Violation) []Violation {
	slices.SortFunc(list, func(x, y Violation) int {
		return cmp.Or(cmp.Compare(x.TimeUS, y.TimeUS), cmp.Compare(x.Where, y.Where), cmp.Compare(x.What, y.What))
	})
	return list[:min(len(list), maxListed)]
}

func newPromises() map[Key]*Promise {
	promises := map[Key]*Promise{}
	for _, key := range Keys {
		promises[key] = &Promise{OK: true, Violations: []Violation{}}
	}
	return promises
}

func (a *auditor) report(analysis *Analysis) *Report {
	for _, p := range a.promises {
		p.Violations, p.WithinClockError = earliest(p.Violations), earliest(p.WithinClockError)
	}
	r := &Report{Promises: a.promises, Scores: analysis.Scores, Incomplete: a.incomplete(), Unexpected: a.unexpected(), Analysis: analysis, Circuits: a.margins}
	r.OK = r.Err() == nil
	return r
}
