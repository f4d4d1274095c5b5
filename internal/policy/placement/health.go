package placement

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

const (
	// slowAfter is how long a manager must lag behind the others to count as slow. Less would
	// move its enclaves for one burst of work.
	slowAfter = 300 * time.Millisecond
	// reportGrace is how long a manager may leave an enclave silent, or without its roster, before
	// that counts as lag. It leaves time for a takeover.
	reportGrace = 300 * time.Millisecond
	// A manager gets enclaves that others serve only once it has been well for its probation, which
	// each relapse doubles. So one that flaps soon gets none, and one that restarts gets its share quickly.
	minProbation, maxProbation = time.Second, 32 * time.Second
)

// health is how well a manager is doing.
type health struct {
	lag           time.Duration
	overdue       time.Duration // how far past reportGrace its most silent enclave is
	keptUp        clock.Time    // when its delay was last like the others'
	deaf          clock.Time    // when it last said that the nodes of an enclave had stopped answering
	strainedUntil clock.Time
	slow          bool
	unreached     *unreached // nil unless a survey has shown that it misses nodes which others reach

	unwell    bool       // as of the last refresh: suspected, slow or missing nodes
	wellSince clock.Time // or since when it has been up
	probation time.Duration
}

// delay also counts enclaves that are overdue. A link that loses only long datagrams passes
// every heartbeat, and no summary or roster.
func (m *manager) delay() time.Duration { return m.lag + m.overdue }

// AnyOverdue reports whether a manager that is up and has time leaves an enclave overdue. The link at fault may be the leader's own.
func (ms *Managers) AnyOverdue() bool { return ms.anyOverdue }

// usual returns the figure that a third of the managers match or beat. With the best as the
// measure, one quick manager could be left with the whole machine.
func (ms *Managers) usual(figure func(*manager) time.Duration) time.Duration {
	var figures, ofLoops []time.Duration
	for _, p := range ms.processes {
		ofLoops = ofLoops[:0]
		for _, m := range p.loopsUp {
			ofLoops = append(ofLoops, figure(m))
		}
		if len(ofLoops) > 0 {
			figures = append(figures, bestThird(ofLoops))
		}
	}
	return bestThird(figures)
}

func bestThird(figures []time.Duration) time.Duration {
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[(len(figures)-1)/3]
}

// judge brings a manager's health up to date.
func (ms *Managers) judge(m *manager, usualDelay time.Duration) {
	if !m.up || ms.allStrained || !lease.ClearlySlower(m.delay(), usualDelay) {
		m.keptUp = ms.Time
	}
	m.slow = ms.Since(m.keptUp) > slowAfter
	wasWell := !m.unwell
	m.unwell = m.suspected || m.slow || m.unreached != nil
	if !m.unwell {
		return
	}
	if wasWell {
		relapsed := ms.Since(m.wellSince) <= m.probation+backoffMemory
		if relapsed {
			m.probation = min(2*m.probation, maxProbation)
		} else {
			m.probation = minProbation
		}
	}
	m.wellSince = ms.Time
}

// pastProbation reports whether a manager may be given enclaves that others serve.
func (ms *Managers) pastProbation(m *manager) bool {
	return m.up && !m.unwell && ms.Since(m.wellSince) >= m.probation
}

// risk orders managers by how likely they are to serve an enclave badly.
func (ms *Managers) risk(m *manager) int {
	switch {
	case m.unreached != nil:
		return 3
	case m.slow:
		return 2
	case m.probation > minProbation && !ms.pastProbation(m):
		return 1
	}
	return 0
}

// candidates returns the managers that could take an enclave from this one, the most promising first.
// One that is halfway to being suspected is left out, as it may have died at the same time.
func (ms *Managers) candidates(from *manager) (others []*manager) {
	for _, m := range ms.list {
		if m.up && m != from && !m.hello.Retires && ms.Since(m.heard) < ms.suspicion()/2 {
			others = append(others, m)
		}
	}
	slices.SortStableFunc(others, func(a, b *manager) int {
		return cmp.Or(ms.risk(a)-ms.risk(b), byIndependence(from, a, b), ms.byTakeovers(a, b), byLoad(a, b))
	})
	return others
}
