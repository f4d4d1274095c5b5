package placement

import (
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

const (
	// orphanWindow is how long an orphan's announcement counts. It outlasts the 4 s until its next.
	orphanWindow = 5 * time.Second
	// firstCalls is how long a new manager has to find an enclave's nodes, beyond its lag. Less would survey after every takeover.
	firstCalls = 100 * time.Millisecond
	// While the same nodes stay unserved, surveys back off from the first gap to the second. Dead nodes
	// then cost few pings, and a manager that comes to reach them is found within maxSurveyGap.
	minSurveyGap, maxSurveyGap = 125 * time.Millisecond, 4 * time.Second
	// commonGap spaces the surveys of enclaves that fare no worse than the best manager's, as when the whole machine starts or is
	// short of CPU. No rival is likely to win those, and their pings would add to everyone's work.
	commonGap = 100 * time.Millisecond
	// backoffReset is how long all must be served for the back-off to begin anew. With less, a node
	// that comes and goes would be surveyed at the highest rate.
	backoffReset = 500 * time.Millisecond
)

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
func (e *Enclave) unserved() int {
	unserved := max(e.status.Members-e.status.Answering, len(e.tenure.orphans))
	if e.status.Stuck || e.status.Lossy || e.status.Deaf { // these show sooner than silence does
		return max(unserved, 1)
	}
	return unserved
}

// surveyUnserved asks, if that is due, whether another manager would serve more of the enclave's nodes.
func (p *Placer) surveyUnserved(now clock.Time, e *Enclave, from *manager) {
	t, backoff := &e.tenure, &e.surveyBackoff
	if e.status.Confirmed == 0 || now.Sub(e.status.Confirmed) < firstCalls+t.lag {
		t.orphans = nil // they were waiting for the root, or for this manager to begin
		return
	}
	maps.DeleteFunc(t.orphans, func(_ string, at clock.Time) bool { return now.Sub(at) > orphanWindow })
	likeAll := float64(e.unserved()) < 2*p.Managers.leastUnserved*float64(e.weight())
	if !backoff.due(now, e.unserved()) || likeAll && now.Sub(p.surveyedLikeAll) < commonGap {
		return
	}
	if likeAll {
		p.surveyedLikeAll = now
	}
	e.source.WantReadings(now) // which name the silent nodes, for the next survey
	p.beginSurvey(e, from, chooseRivals(p.Managers.candidates(from), backoff.rounds))
	backoff.begun(now, e.unserved())
	p.surveysInReview++
}

// unservedNodes returns the members that are known, or were lately, to be unserved.
func (e *Enclave) unservedNodes() (nodes []string) {
	t := &e.tenure
	if e.unserved() == 0 {
		return nil
	}
	for _, name := range append(slices.Sorted(maps.Keys(t.orphans)), e.source.SilentNames()...) {
		if _, member := e.source.Target(name); member {
			nodes = append(nodes, name)
		}
	}
	return nodes
}
