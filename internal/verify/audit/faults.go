package audit

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// side is a set of processes, each indexed by its number.
type side struct{ roots, managers, nodes []bool }

func (s side) hasManager(n uint32) bool { return int64(n) < int64(len(s.managers)) && s.managers[n] }

// hasServer reports whether the side has a root or a manager.
func (s side) hasServer() bool { return anyOf(s.roots) || anyOf(s.managers) }

func anyOf(set []bool) bool { return slices.Contains(set, true) }

// fault is a line of the faults file, with its sides as sets.
type fault struct {
	do scenario.Action
	interval
	target, other side // other is a cut's far side
	hit           side // whom it is a fault of
	stopsClock    bool
}

func (a *auditor) readFaults() error {
	for i, line := range a.Faults {
		f := fault{do: line.Do, interval: interval{line.FromUS, max(line.ToUS, line.FromUS+1)}}
		var errTarget, errOther error
		f.target, errTarget = a.side(line.Target)
		f.other, errOther = a.side(line.From)
		if err := cmp.Or(errTarget, errOther); err != nil {
			return fmt.Errorf("%s: fault %d: %w", record.FaultsFile, i+1, err)
		}
		f.hit, f.stopsClock = f.target, line.Do == scenario.Drift && a.rate(line) == scenario.StoppedClock
		if line.Do == scenario.Cut {
			rest := combine(f.target, f.target, func(in, _ bool) bool { return !in })
			if len(line.From) == 0 {
				f.other = rest
			}
			// Cutting off nodes, or isolating a process, is no fault of the far
			// side's. A cut between chosen roots or managers is a fault of both.
			if spared := combine(rest, f.other, func(x, y bool) bool { return x && !y }); f.target.hasServer() && spared.hasServer() {
				f.hit = combine(f.target, f.other, func(x, y bool) bool { return x || y })
			}
		}
		a.faults = append(a.faults, f)
	}
	slices.SortFunc(a.faults, func(x, y fault) int { return cmp.Compare(x.from, y.from) })
	return nil
}

func combine(x, y side, op func(x, y bool) bool) side {
	each := func(x, y []bool) []bool {
		out := make([]bool, len(x))
		for i := 1; i < len(out); i++ {
			out[i] = op(x[i], y[i])
		}
		return out
	}
	return side{each(x.roots, y.roots), each(x.managers, y.managers), each(x.nodes, y.nodes)}
}

func (a *auditor) side(items []string) (side, error) {
	s := side{make([]bool, a.machine.Roots+1), make([]bool, a.machine.Managers+1), make([]bool, a.machine.Nodes+1)}
	for _, item := range items {
		t, err := a.machine.ParseTarget(item)
		if err != nil {
			return s, err
		}
		switch t.Kind {
		case scenario.TargetNodes:
			for _, node := range t.Nodes {
				s.nodes[node] = true
			}
		case scenario.TargetRoot:
			s.roots[t.N] = true
		case scenario.TargetManager:
			s.managers[t.N] = true
		default:
			return s, fmt.Errorf("%.40q must be resolved to root:N, manager:N or a hostlist", item)
		}
	}
	return s, nil
}

// rate returns a drift's rate. A line need not give it; then it is that of the
// scenario's nearest drift, or the lowest if several start together.
func (a *auditor) rate(line record.Fault) float64 {
	rate, nearest := 0.0, never
	for _, e := range a.Scenario.Events {
		apart := max(a.instant(e.At)-line.FromUS, line.FromUS-a.instant(e.At))
		if e.Do == scenario.Drift && (apart < nearest || apart == nearest && e.Rate < rate) {
			rate, nearest = e.Rate, apart
		}
	}
	return orElse(line.Rate, rate)
}

// halts tells a fault under which a process does not run at all.
func (f *fault) halts() bool { return f.do == scenario.Kill || f.do == scenario.Pause }

// hampers tells a fault under which a process runs, but cannot be relied on.
func (f *fault) hampers() bool {
	return f.do == scenario.Cut || f.do == scenario.Degrade || f.stopsClock
}

// separates reports whether the fault keeps a manager from a node.
func (f *fault) separates(node int, manager uint32) bool {
	if f.halts() {
		return f.target.nodes[node] || f.target.hasManager(manager)
	}
	return f.do == scenario.Cut &&
		(f.target.nodes[node] && f.other.hasManager(manager) || f.other.nodes[node] && f.target.hasManager(manager))
}

// quietAfter returns when the first 10 s without any fault, from a time on, end.
func (a *auditor) quietAfter(from int64) int64 {
	for _, f := range a.faults {
		if f.from < from+reuseWithin {
			from = max(from, min(f.to, never))
		}
	}
	return min(from+reuseWithin, never)
}
