package consensus

import "time"

// A replica whose own ticks keep coming late is short of CPU, and its peers probably are too: they have the same work, and often the same
// hosts. An election would add to that work. So it gives them more time, up to a second, unless their connections have closed.
const (
	// One tick counts as late by at most longestLateness, so that a single pause is soon forgotten. The mean is over about strainTicks.
	longestLateness, strainTicks = 30 * time.Millisecond, 64
	// A mean lateness under usualLateness is no strain. Each latenessPerTick more adds one tick, up to mostPatience.
	usualLateness, latenessPerTick, mostPatience = time.Millisecond, 50 * time.Microsecond, 50
)

// strain is the mean lateness of a replica's recent ticks.
type strain struct{ mean time.Duration }

func (s *strain) note(late time.Duration) {
	s.mean += (min(late, longestLateness) - s.mean) / strainTicks
}

// patience returns how many ticks to add to the wait for a peer, which may be nil.
func (s *strain) patience(p *peer) int {
	if p == nil || p.absent {
		return 0
	}
	return min(int(max(s.mean-usualLateness, 0)/latenessPerTick), mostPatience)
}

func (r *Replica) patienceWithLeader() int {
	return r.strain.patience(r.peer(int(r.node.BasicStatus().Lead)))
}
