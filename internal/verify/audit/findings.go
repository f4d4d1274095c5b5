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
	doubts   []string
}

// doubt notes something that may have broken a promise, where the record cannot show whether it did.
func (a *auditor) doubt(format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.doubts = append(a.doubts, fmt.Sprintf(format, args...))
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
	v := Violation{e.from, duration(e.from - a.zero).Seconds(), e.to - e.from, a.prefix + where, fmt.Sprintf(format, args...)}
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
	if a.Run.DevicesHeld {
		a.doubt("a device was held by hand, so the record may not show what it obeyed")
	}
	for key, p := range a.promises {
		// The other nodes are rightly cut for a held device, which the ideal knows nothing of.
		if p.Unjudged = !p.OK && (a.Run.ByHand || a.Run.DevicesHeld && key == Reuse); p.Unjudged {
			a.doubt("%s seems broken, but the cluster was changed by hand in a way that the record lacks", key)
		}
		p.Violations, p.WithinClockError = earliest(p.Violations), earliest(p.WithinClockError)
	}
	r := &Report{Promises: a.promises, Scores: analysis.Scores, Incomplete: a.incomplete(), Unexpected: a.unexpected(), Analysis: analysis, Circuits: a.margins}
	slices.Sort(a.doubts)
	r.Doubts = a.doubts[:min(len(a.doubts), maxListed)]
	r.OK = r.Err() == nil
	return r
}
