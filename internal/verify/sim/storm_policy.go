package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// These faults leave a process's lease kernel sound, and harm only the policy that hands it targets.

// starvedSlice is how long the least piece of work seems to take in a starved process. It leaves no time for the policy.
const starvedSlice = 10 * time.Millisecond

// divisionTime is how long a leader waits for its sharing policy, unless that is starved.
const divisionTime = 100 * time.Microsecond

// policyFaults counts those that are in force in one process.
type policyFaults struct{ starved, deranged int }

// policyOver picks the leader or the node's manager.
func (s *storm) policyOver(n *node) *process {
	return pick(s.world, s.managerFor(n), s.leader().self())
}

func (s *storm) starvePolicy(n *node) {
	p, d := s.policyOver(n), s.duration()
	s.note("for %v, the policy of %s gets no time", d, p)
	p.starved++
	s.lasting(d, func() { p.starved-- })
}

func (s *storm) derangePolicy(n *node) {
	p, d := s.policyOver(n), s.duration()
	s.note("for %v, the policy of %s aims at nonsense", d, p)
	p.deranged++
	s.lasting(d, func() { p.deranged-- })
}

// stopwatch returns how long the process's turn has taken.
func (p *process) stopwatch() time.Duration {
	if p.starved > 0 {
		p.spent += starvedSlice
	}
	return p.spent
}

// distort returns what becomes of a target on its way to the process's lease kernel.
func (p *process) distort(target power.Watts) power.Watts {
	if p.deranged == 0 {
		return target
	}
	return pick(p.w, target, target, target/2, 2*target, 0, -5000, 1<<40)
}

// divide stands for the goroutine that runs a leader's sharing policy.
func (r *rootProcess) divide(d *allocate.Division, done func()) {
	life := r.life
	var run func()
	run = func() {
		switch {
		case r.life != life:
		case r.starved > 0:
			r.w.after(starvedSlice, run)
		default:
			if d.Run(); r.deranged > 0 {
				r.derange(d)
			}
			r.post(done)
		}
	}
	r.w.after(divisionTime, run)
}

func (r *rootProcess) derange(d *allocate.Division) {
	d.Divided = slices.Clone(d.Circuits)
	for _, limit := range append(slices.Clone(d.Circuits), &d.Cap) {
		for _, line := range limit.Lines {
			line.Share = r.distort(line.Share)
		}
		limit.Moved = limit.Shared
		limit.Touch()
	}
}
