package sim

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// fault makes one of a scenario's faults, and records it.
func (p *player) fault(e *scenario.Event) {
	targets, others := p.resolve(e.Target, e.Do == scenario.Kill || e.Do == scenario.Pause), p.resolve(e.From, false)
	if len(targets) == 0 || len(others) == 0 && len(e.From) > 0 {
		return // it names the manager of an enclave that has none
	}
	var lifts []func()
	switch e.Do {
	case scenario.Cut:
		lifts = append(lifts, p.impose(&rule{match: p.between(targets, others, e.OneWay), loss: 1}))
	case scenario.Degrade:
		match := p.between(targets, p.processes, false)
		lifts = append(lifts, p.impose(&rule{match: match, loss: e.Loss, duplicate: e.Duplicate, delay: e.Delay, jitter: e.Jitter}))
	default:
		for _, target := range targets {
			lifts = append(lifts, p.strike(e, target))
		}
	}
	line := record.Fault{
		Do: e.Do, FromUS: p.now.Microseconds(), ToUS: p.zero.Add(p.scenario.Duration).Microseconds(),
		Target: sides(targets), From: sides(others), OneWay: e.OneWay,
	}
	if e.Do == scenario.Drift {
		line.Rate = &e.Rate
	}
	if e.For > 0 {
		line.ToUS = p.now.Add(e.For).Microseconds()
		for _, lift := range lifts {
			p.after(e.For, lift)
		}
	}
	p.record.Faults = append(p.record.Faults, line)
}

// strike makes a fault of one process, and returns the function that lifts it.
func (p *player) strike(e *scenario.Event, target *process) (lift func()) {
	switch e.Do {
	case scenario.Pause:
		return target.pause()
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

// resolve returns the processes that targets name now. With whole, a node brings
// along those that share its agent process.
func (p *player) resolve(targets []scenario.Target, whole bool) (found []*process) {
	m := &p.scenario.Machine
	for _, t := range targets {
		switch t.Kind {
		case scenario.TargetNodes:
			for _, first := range t.Nodes {
				last := first
				if whole {
					first, last = m.NodesOf(m.ProcessOf(first))
				}
				found = append(found, processesOf(p.nodes[first-1:last])...)
			}
		case scenario.TargetRoot:
			found = append(found, p.roots[t.N-1].self())
		case scenario.TargetLeader:
			found = append(found, p.leader().self())
		case scenario.TargetFollower:
			found = append(found, p.follower().self())
		case scenario.TargetAllRoots:
			found = append(found, processesOf(p.roots)...)
		case scenario.TargetManager:
			found = append(found, p.managers[t.N-1].self())
		case scenario.TargetEnclaveManager:
			if serving := p.managerOf(t.Enclave); serving != nil {
				found = append(found, serving.self())
			}
		case scenario.TargetAllManagers:
			found = append(found, processesOf(p.managers)...)
		}
	}
	slices.SortFunc(found, func(a, b *process) int { return a.index - b.index })
	return slices.Compact(found)
}

// sides names processes as a record does.
func sides(processes []*process) (names []string) {
	var nodes []string
	for _, p := range processes {
		if p.role == wire.RoleNode {
			nodes = append(nodes, p.name)
		} else {
			names = append(names, p.name)
		}
	}
	if len(nodes) > 0 {
		names = append(names, hostlist.Compress(nodes))
	}
	return names
}
