package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// drawsJobs has a random stream of its own, so the other seeds keep their stories.
func drawsJobs(seed uint64) bool { return rand.New(rand.NewPCG(seed, 17)).IntN(3) == 0 }

// runJobs keeps a few nodes at a time busy with one job after another, up to some time.
func (s *storm) runJobs(until clock.Time) {
	for nodes := range slices.Chunk(s.world.nodes[:len(s.nodes)-1], max(len(s.nodes)/4, 1+s.rng.IntN(2))) {
		s.soon(s.span(0, time.Second), func() { s.runJob(nodes, until) })
	}
}

// runJob draws one that is over before its nodes may hear of it, or else one that has just over 100 readings.
func (s *storm) runJob(nodes []*node, until clock.Time) {
	if s.now >= until {
		return
	}
	name, demand := fmt.Sprint("job", len(s.requests)), pick(s.world, lowest, highest, s.watts(lowest, highest))
	var names []string
	for _, n := range nodes {
		names = append(names, n.name)
		s.setDemand(n, demand)
	}
	start := s.ask(state.Request{Kind: state.StartJob, Name: name, Nodes: hostlist.Compress(names), Priority: pick(s.world, power.High, power.Normal, power.Low)})
	long := 100 * nodes[0].sheet.Sample
	s.soon(pick(s.world, 0, 0, time.Second, long, long, long)+s.span(time.Millisecond, 400*time.Millisecond), func() {
		if s.now >= until {
			return
		}
		start.dropped = !start.answered
		s.ask(state.Request{Kind: state.EndJob, Name: name})
		for _, n := range nodes {
			s.setDemand(n, pick(s.world, lowest, highest))
		}
		s.soon(pick(s.world, 0, s.span(0, time.Second)), func() { s.runJob(nodes, until) })
	})
}
