package sim

import (
	"time"

	"wattlease/internal/verify/lockstep"
)

// startJobs gives the devices the scenario's demand, and keeps the work clocks of its synchronous jobs going.
func (p *playback) startJobs() {
	run := lockstep.New(p.scenario)
	for i, n := range p.allNodes {
		n.device.SetDemand(p.zero, run.Demand(i, p.zero))
	}
	var tick func()
	tick = func() {
		run.Step(func(i int) float64 { return float64(p.allNodes[i].device.Bound(p.now)) })
		if !run.Over() {
			p.after(lockstep.Tick, tick)
		}
	}
	if !run.Over() {
		// The record counts whole microseconds, so the auditor sees each bound as it was at the end of one.
		p.after(time.Microsecond-1-time.Duration(p.zero)%time.Microsecond, tick)
	}
}
