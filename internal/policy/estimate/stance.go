package estimate

import "wattlease/internal/base/clock"

// stance is how a node's want is chosen from its forecast.
type stance struct {
	quantile, hope float32 // of the forecast, and how much higher that goes while the node stays pinned
	risk, cushion  float32 // the parts of a rise's risk that it heeds, and of a whole cushion that it then takes
	climbs         bool    // whatever the forecast says, while it stays pinned
}

// On a slow device, watts that are given for nothing stay for seconds, and the watts of a brief dip cannot be used at all. So its stance is more frugal.
const (
	slowHope, slowCushion = 0.1, 0.7
	// A job that dips leaves more unused than its forecasts say.
	slowDipping = -0.07
	// Where a job has lookouts, they heed slowLookoutsRisk, and its other nodes slowOthersRisk.
	slowLookoutsRisk, slowOthersRisk = 0.5, 0.04
)

func (n *Node) stance() stance {
	h, j := &n.history, n.job
	if !isSlow(n.timing) {
		return stance{quantile: 0.5, hope: hope, risk: max(is(n.isLookout()), othersRisk), cushion: 1, climbs: true}
	}
	s := stance{quantile: 0.5, hope: slowHope, risk: max(is(n.isLookout()), slowOthersRisk), cushion: 1, climbs: true}
	if h.hasJob && j.nodes >= lookoutEvery { // its peers' readings show a rise sooner than a climb would
		s.risk, s.cushion, s.climbs = min(s.risk, slowLookoutsRisk), slowCushion, false
	}
	s.quantile += slowDipping * is(h.rhythm.dip.count > 1)
	return s
}

func (n *Node) isLookout() bool { return n.rank%lookoutEvery == 0 }

// idleReserve waits on each node of a slow job that has ended, for longestDip. The next job then crawls until its watts come, and does not stand.
const idleReserve = 0.15

// betweenJobs reports whether the node is slow, has just become idle, and is likely to stay so for longer than its watts take to move.
func (n *Node) betweenJobs(now clock.Time) bool {
	h := &n.history
	ended := !h.hasJob && h.jobs > 0 && now.Sub(h.began) < longestDip
	return ended && isSlow(n.timing) && n.job.habits.brief <= 0 && !n.supply.Tight && (h.ofJob == 0 || n.seemsIdle())
}
