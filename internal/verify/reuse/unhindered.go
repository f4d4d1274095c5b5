package reuse

// A starved synchronous job waits more, so its demand falls, and its ideal with it. Such a job is
// therefore judged a second time, by a lowered ideal in which no node waits.

// sampleUnhindered adds that ideal to a tick.
func (g *Gauge) sampleUnhindered(t *Tick) {
	synchronous := false
	for i, n := range g.nodes {
		if !n.Synchronous {
			t.lowest[i].unhindered = 0
			continue
		}
		if synchronous = true; n.Hung == 0 {
			g.assume(n, n.Floor, n.Unhindered)
		}
	}
	if !synchronous {
		return
	}
	g.assumeHangs()
	g.solver.Solve(g.lowered)
	g.keepPace()
	g.restore()
	g.sumJobs()
	for i, n := range g.nodes {
		if ideal, _ := g.judged(n); ideal < t.lowest[i].unhindered {
			t.lowest[i].unhindered = ideal
		}
	}
}

// keepPace cuts the ideals of a job's nodes to what keeps pace with those that a circuit holds back.
func (g *Gauge) keepPace() {
	clear(g.paces)
	for _, n := range g.nodes {
		if n.Synchronous && n.ByCircuit && n.Demand > n.Idle {
			pace := max(n.Ideal-float64(n.Idle), 0) / float64(n.Demand-n.Idle)
			if slowest, held := g.paces[n.Job]; !held || pace < slowest {
				g.paces[n.Job] = pace
			}
		}
	}
	for _, n := range g.nodes {
		if pace, held := g.paces[n.Job]; held {
			n.Ideal = min(n.Ideal, max(float64(n.Idle)+pace*float64(n.Demand-n.Idle), float64(n.Floor)))
		}
	}
}
