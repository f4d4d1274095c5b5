package rootd

import (
	"slices"
	"time"

	"wattlease/internal/root/joblog"
)

// The loop sends this many stays in one turn, which takes under a millisecond, and then has a rest from them.
const staysPerTurn, staysRest = 500, 20 * time.Millisecond

// tellStays carries the jobs' times from their records to the loop, until the root stops.
func (s *Server) tellStays() {
	for tick := time.Tick(joblog.StaysGap); s.ctx.Err() == nil; <-tick {
		if !s.Replicas().Leading {
			continue
		}
		for some := range slices.Chunk(s.jobs.Stays(), staysPerTurn) {
			s.post(func() { s.root.TellStays(some) })
			time.Sleep(staysRest)
		}
	}
}
