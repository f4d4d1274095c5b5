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
)

// relay holds what is on its way to the roots' records of jobs.
type relay struct {
	waiting map[tallyKey]heardTally
	order   []tallyKey // of waiting, the first heard first
	nodes   int        // as of the last heartbeat

	talliesDue, drawsDue clock.Time
}

type tallyKey struct{ job, id uint32 }

type heardTally struct {
	wire.Tally
	at clock.Time
}

// keep lets a tally take the place of an older one that still waits.
func (r *relay) keep(now clock.Time, tallies []wire.Tally) {
	if r.waiting == nil {
		r.waiting = map[tallyKey]heardTally{}
	}
	for _, t := range tallies {
		key := tallyKey{t.Job, t.ID}
		old, waits := r.waiting[key]
		switch {
		case waits && !old.Closed() && t.Millis >= old.Millis:
			r.waiting[key] = heardTally{t, now}
		case !waits && len(r.order) < talliesPerNode*max(r.nodes, leastNodes):
			r.waiting[key], r.order = heardTally{t, now}, append(r.order, key)
		}
	}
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
