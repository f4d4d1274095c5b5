package root

import (
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

const (
	// orphanWindow is how long an orphan's announcement counts. It outlasts the 4 s until its next.
	orphanWindow = 5 * time.Second
	// firstCalls is how long a new manager has to find an enclave's nodes, beyond its lag. Less would survey after every takeover.
	firstCalls = 100 * time.Millisecond
	// While the same nodes stay unserved, surveys back off from the first gap to the second. Dead nodes
	// then cost few pings, and a manager that comes to reach them is found within maxSurveyGap.
	minSurveyGap, maxSurveyGap = 125 * time.Millisecond, 4 * time.Second
	// backoffReset is how long all must be served for the back-off to begin anew. With less, a node
	// that comes and goes would be surveyed at the highest rate.
	backoffReset = 500 * time.Millisecond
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

// surveyBackoff times the surveys of an enclave that has unserved nodes. It outlasts a takeover.
type surveyBackoff struct {
	rounds   int // surveys since the enclave was last served whole
	unserved int // nodes, at the last of those
	next     clock.Time
	seen     clock.Time // when some node was last unserved
}

// due takes in how many nodes are unserved, and reports whether the next survey should begin.
func (b *surveyBackoff) due(now clock.Time, unserved int) bool {
	if unserved == 0 {
		if now.Sub(b.seen) > backoffReset {
			*b = surveyBackoff{}
		}
		return false
	}
	// A count that only wavers is no news. One that has fallen far and risen again is.
	b.seen, b.unserved = now, min(b.unserved, unserved+sampleSize)
	grown := unserved > b.unserved+b.unserved/8
	return grown || now >= b.next
}

func (b *surveyBackoff) begun(now clock.Time, unserved int) {
	gap := min(minSurveyGap<<min(b.rounds, 8), maxSurveyGap)
	b.rounds, b.unserved, b.next = b.rounds+1, unserved, now.Add(gap)
}

// unserved returns about how many of the enclave's nodes are not being served.
func (e *enclave) unserved() int {
	unserved := max(len(e.Members)-e.answering(), len(e.tenure.orphans))
	if e.stuck() > 0 || e.tenure.summary.Lossy { // these show sooner than silence does
		return max(unserved, 1)
	}
	return unserved
}

// surveyUnserved asks, if that is due, whether another manager would serve more of the enclave's nodes.
func (l *leader) surveyUnserved(now clock.Time, e *enclave, from *manager) {
	t, backoff := &e.tenure, &e.surveyBackoff
	if t.since == 0 || now.Sub(t.since) < firstCalls+t.lag {
		t.orphans = nil // they were waiting for the root, or for this manager to begin
		return
	}
	maps.DeleteFunc(t.orphans, func(_ string, at clock.Time) bool { return now.Sub(at) > orphanWindow })
	due := backoff.due(now, e.unserved())
	if !due {
		return
	}
	e.wantReadings(now) // which name the silent nodes, for the next survey
	e.beginSurvey(from, chooseRivals(l.managers.candidates(from), backoff.rounds))
	backoff.begun(now, e.unserved())
	l.assigner.surveys++
}

// unservedNodes returns the members that are known, or were lately, to be unserved.
func (e *enclave) unservedNodes() (nodes []*state.Node) {
	t := &e.tenure
	if e.unserved() == 0 {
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
