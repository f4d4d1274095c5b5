package sim

import (
	"fmt"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// FirstJobRangeSeed and the seeds after it begin with jobs that have ranges. Those outlast the storm, so the shares are judged by them.
const FirstJobRangeSeed = 200_000_000_000

func isJobRangeSeed(seed uint64) bool { return FirstJobRangeSeed <= seed && seed < FirstSiteSeed }

const mostRangedJobs = 4

func rangedJob(i int) string { return fmt.Sprint("ranged", i) }

func (s *storm) startJobsWithRanges() {
	for i := range 1 + s.rng.IntN(mostRangedJobs) {
		n := s.anyNode()
		start := state.Request{Kind: state.StartJob, Name: rangedJob(i), Nodes: s.group(n), Priority: pick(s.world, power.High, power.Normal, power.Low)}
		start.AddRange(start.Name, s.drawJobRange(n))
		s.request(start)
		if next := s.drawJobRange(n); s.chance(0.5) {
			s.soon(s.span(0, 4*time.Second), func() {
				s.request(state.Request{Kind: state.SetJobRange, Name: start.Name, NewRange: state.RangeChange{Min: &next.Min, Max: &next.Max}})
			})
		}
	}
}

func (s *storm) drawJobRange(n *node) power.JobRange {
	least := s.watts(n.sheet.Min, n.sheet.Max)
	return power.JobRange{Min: pick(s.world, 0, least, least), Max: pick(s.world, 0, s.watts(least, n.sheet.Max))}
}
