package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

const (
	// talliesGap is how long tallies gather, unless some had to be left waiting.
	talliesGap = 200 * time.Millisecond

	// A manager passes on one tally a second for each of its nodes, counting at least leastNodes. When a
	// large job ends, all its tallies at once would delay the cuts and raises that hand its watts on.
	leastNodes = 1500

	// This many may wait for each node. Agents repeat their tallies.
	talliesPerNode = 8

	// takenFor is how long the leader's word on a tally is kept at least. An agent repeats the tally within that time.
	takenFor = 15 * time.Second
)

// relay holds what is on its way to the roots' records of jobs.
type relay struct {
	waiting map[wire.TallyName]heardTally
	order   []wire.TallyName // of waiting, the first heard first
	nodes   int              // as of the last heartbeat

	taken    [2]map[wire.TallyName]bool // the closed tallies that the leader has taken; the second has the older
	takenDue clock.Time                 // when the first becomes the second

	talliesDue, drawsDue clock.Time
	untold               time.Duration // the time whose energy no leader has been told of
}

type heardTally struct {
	wire.Tally
	at clock.Time
}

func (r *relay) noteTaken(now clock.Time, names []wire.TallyName) {
	if r.taken[0] == nil || now >= r.takenDue {
		r.taken, r.takenDue = [2]map[wire.TallyName]bool{{}, r.taken[0]}, now.Add(takenFor)
	}
	for _, name := range names {
		r.taken[0][name] = true
	}
}

// keep lets a tally take the place of an older one that still waits. It returns those that the leader has taken.
// They are passed on again, for roots that missed them or have restarted, unless that would hold up others.
func (r *relay) keep(now clock.Time, tallies []wire.Tally) (taken []wire.TallyName) {
	if r.waiting == nil {
		r.waiting = map[wire.TallyName]heardTally{}
	}
	for _, t := range tallies {
		key := t.Name()
		if r.taken[0][key] || r.taken[1][key] {
			taken = append(taken, key)
			if len(r.order) > max(r.nodes, leastNodes) {
				continue
			}
		}
		old, waits := r.waiting[key]
		switch {
		case waits && !old.Closed() && t.Millis >= old.Millis:
			r.waiting[key] = heardTally{t, now}
		case !waits && len(r.order) < talliesPerNode*max(r.nodes, leastNodes):
			r.waiting[key], r.order = heardTally{t, now}, append(r.order, key)
		}
	}
	return taken
}

// take returns the tallies that one heartbeat may carry for a manager of that many nodes.
func (r *relay) take(now clock.Time, nodes int) []wire.Tally {
	r.nodes = nodes
	if now < r.talliesDue || len(r.order) == 0 {
		return nil
	}
	most := max(nodes, leastNodes) / int(time.Second/heartbeat)
	tallies := make([]wire.Tally, min(len(r.order), most))
	for i, key := range r.order[:len(tallies)] {
		heard := r.waiting[key]
		heard.Age += uint64(now.Sub(heard.at).Milliseconds())
		tallies[i] = heard.Tally
		delete(r.waiting, key)
	}
	r.order = r.order[len(tallies):]
	if len(r.order) == 0 {
		r.talliesDue = now.Add(talliesGap)
	}
	return tallies
}
