package sim

import (
	"cmp"

	"wattlease/internal/root/consensus"
	labLayout "wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// fault makes one of a scenario's faults, and records it.
func (p *playback) fault(e *scenario.Event) {
	for _, c := range p.clusters {
		p.targets.SawLeader(c.number, c.leader().id)
		for _, enclave := range c.log.state.Enclaves {
			p.targets.SawManager(c.number, enclave.Name, int(enclave.Manager.Manager))
		}
	}
	f, skipped := p.targets.Aim(e)
	if skipped != nil {
		p.note("%s is skipped, as %v", e.Do, skipped)
		return
	}
	hit, lifts := p.processesIn(f.Hit), []func(){func() { p.targets.Lifted(f) }}
	switch e.Do {
	case scenario.Cut:
		lifts = append(lifts, p.impose(&rule{match: p.between(hit, p.processesIn(f.Others), e.OneWay), loss: 1}))
	case scenario.Degrade:
		match := p.between(hit, p.processes, false)
		lifts = append(lifts, p.impose(&rule{match: match, loss: e.Loss, duplicate: e.Duplicate, delay: e.Delay, jitter: e.Jitter}))
	default:
		for _, target := range hit {
			lifts = append(lifts, p.strike(e, target))
		}
	}
	p.recordFault(e, p.targets.Line(f), lifts...)
}

// recordFault takes a fault that has just begun, and lifts it in time.
func (p *playback) recordFault(e *scenario.Event, line record.Fault, lifts ...func()) {
	line.FromUS, line.ToUS = p.now.Microseconds(), p.zero.Add(p.scenario.Duration).Microseconds()
	if e.For > 0 {
		line.ToUS = p.now.Add(e.For).Microseconds()
		for _, lift := range lifts {
			p.after(e.For, lift)
		}
	}
	p.record.Faults = append(p.record.Faults, line)
}

func (p *playback) processesIn(set labLayout.Set) (found []*process) {
	places := player.Layout(&p.scenario.Machine)
	for e := range set.All() {
		cluster, n := places.ClusterOf(e)
		switch role, _ := places.Role(e); role {
		case labLayout.Root:
			found = append(found, p.clusters[cluster].roots[n-1].self())
		case labLayout.Manager:
			found = append(found, p.clusters[cluster].managers[n-1].self())
		case labLayout.Node:
			found = append(found, p.clusters[cluster].nodes[n-1].self())
		}
	}
	return found
}

// strike makes a fault of one process, and returns the function that lifts it.
func (p *playback) strike(e *scenario.Event, target *process) (lift func()) {
	switch e.Do {
	case scenario.Pause:
		resume, allow := target.pause(), target.keepFromStarting() // a restart must not end a pause
		return func() { resume(); allow() }
	case scenario.Hang:
		n := target.program.(*node)
		return n.hang(cmp.Or(e.For, p.scenario.Duration-e.At), n.sheet.Hold)
	case scenario.Drift:
		target.setDrift(e.Rate)
		return func() { target.setDrift(0) }
	}
	lift = target.down()
	if r, isRoot := target.program.(*rootProcess); isRoot && e.Disk == scenario.DiskOld {
		r.disk = r.oldDisk
	} else if isRoot && e.Disk == scenario.DiskEmpty {
		r.disk = consensus.Stored{}
	}
	return lift
}
