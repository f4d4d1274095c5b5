package root

import (
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

const (
	// orphanWindow is how long an orphan's announcement counts.
	orphanWindow = 5 * time.Second
	// firstCalls is how long a new manager has to find an enclave's nodes, beyond its lag.
	firstCalls = 100 * time.Millisecond
	// While the same nodes stay unserved, surveys back off from the first gap to the second.
	minSurveyGap, maxSurveyGap = 125 * time.Millisecond, 4 * time.Second
	// forgiveness is how long all must be served for that to begin anew.
	forgiveness = 500 * time.Millisecond
)

// orphans are an enclave's nodes that reach the root but get no grants, and when each last said so.
// Their manager may well hear them.
type orphans map[string]clock.Time

func (o *orphans) add(now clock.Time, node string) {
	if *o == nil {
		*o = orphans{}
	}
	(*o)[node] = now
}

// complaint times the surveys of an enclave that has unserved nodes. It outlasts a move.
type complaint struct {
	surveys int // since the enclave was last served whole
	missing int // at the last survey
	next    clock.Time
	seen    clock.Time // when some node was last unserved
}

// missing returns about how many of the enclave's nodes are not being served.
func (e *enclave) missing() int {
	t := &e.tenure
	missing := max(len(e.Members)-int(t.summary.Totals.Answering), len(t.orphans))
	if e.stuck() > 0 { // a cut that is not acknowledged shows sooner than silence does
		return max(missing, 1)
	}
	return missing
}

// surveyDue reports whether it is time to ask whether another manager would serve more nodes.
func (e *enclave) surveyDue(now clock.Time) bool {
	t, c := &e.tenure, &e.complaint
	if t.since == 0 || now.Sub(t.since) < firstCalls+t.lag {
		t.orphans = nil // they were waiting for the root, or for this manager to begin
		return false
	}
	maps.DeleteFunc(t.orphans, func(_ string, at clock.Time) bool { return now.Sub(at) > orphanWindow })
	missing := e.missing()
	if missing == 0 {
		if now.Sub(c.seen) > forgiveness {
			*c = complaint{}
		}
		return false
	}
	// A count that only wavers is no news. One that has fallen far and risen again is.
	c.seen, c.missing = now, min(c.missing, missing+sampleSize)
	if now < c.next && missing <= c.missing+c.missing/8 {
		return false
	}
	gap := min(minSurveyGap<<min(c.surveys, 8), maxSurveyGap)
	*c = complaint{surveys: c.surveys + 1, missing: missing, next: now.Add(gap), seen: now}
	e.wantReadings(now) // which name the silent nodes, for the next survey
	return true
}

// suspects returns the members that are known, or were lately, to be unserved.
func (e *enclave) suspects() (nodes []*state.Node) {
	t := &e.tenure
	if e.missing() == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(t.orphans))
	for i, r := range t.readings.whole.Nodes {
		if !r.Answering {
			names = append(names, t.readings.whole.Names[i])
		}
	}
	for _, name := range names {
		if n := e.leader.state.Node(name); n != nil && n.Enclave == e.Name {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
