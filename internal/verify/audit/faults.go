package audit

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// side is a set of processes, each indexed by its number. With halls, those of one cluster follow those of the last.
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
	losesDisk     []bool // by root
}

func (a *auditor) readFaults() error {
	for i, line := range a.Faults {
		from := min(max(line.FromUS, longAgo), never)
		f := fault{do: line.Do, interval: interval{from, min(max(line.ToUS, from+1), never)}}
		var errTarget, errOther error
		f.target, errTarget = a.side(line.Target)
		f.other, errOther = a.side(line.From)
		if err := cmp.Or(errTarget, errOther); err != nil {
			return fmt.Errorf("%s: fault %d: %w", record.FaultsFile, i+1, err)
		}
		f.hit, f.stopsClock = f.target, line.Do == scenario.Drift && a.stopsClock(line)
		f.losesDisk = make([]bool, len(f.target.roots))
		for n, hit := range f.target.roots {
			killed := hit && line.Do == scenario.Kill
			f.losesDisk[n] = killed && (a.comesBackWith(line, n, scenario.DiskEmpty) || a.comesBackWith(line, n, scenario.DiskOld))
		}
		if line.Do == scenario.Cut {
			f.completeCut(len(line.From) == 0)
		}
		a.faults = append(a.faults, f)
	}
	slices.SortFunc(a.faults, func(x, y fault) int { return cmp.Compare(x.from, y.from) })
	return nil
}

// completeCut works out a cut's far side, if the record leaves that out, and whose fault the cut is.
// Cutting off nodes, or isolating a process, is no fault of the far side's. A cut between chosen
// roots or managers is a fault of both.
func (f *fault) completeCut(fromAll bool) {
	if fromAll {
		f.other = f.target.complement()
	}
	both := f.target.union(f.other)
	if f.target.hasServer() && both.complement().hasServer() {
		f.hit = both
	}
}

func (s side) union(other side) side {
	return combine(s, other, func(x, y bool) bool { return x || y })
}

func (s side) complement() side { return combine(s, s, func(x, _ bool) bool { return !x }) }

// combine leaves out index 0, which is no process.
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
	m := a.machine
	s := side{make([]bool, m.Clusters()*m.Roots+1), make([]bool, max(len(m.Halls), 1)*m.Managers+1), make([]bool, m.Nodes+1)}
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
			s.roots[t.Cluster*m.Roots+t.N] = true
		case scenario.TargetManager:
			s.managers[max(t.Cluster-1, 0)*m.Managers+t.N] = true
		case scenario.TargetReader: // it is none of the cluster's processes
		default:
			return s, fmt.Errorf("%.40q must be resolved to root:N, manager:N or a hostlist", item)
		}
	}
	return s, nil
}

// nearestEvents returns the events that match and start nearest to a fault. A line of the
// record need not give more than its action, times and sides; the rest is then theirs.
func (a *auditor) nearestEvents(line record.Fault, matches func(*scenario.Event) bool) (events []*scenario.Event) {
	nearest := never
	for i := range a.Scenario.Events {
		e := &a.Scenario.Events[i]
		apart := max(a.instant(e.At)-line.FromUS, line.FromUS-a.instant(e.At))
		if e.Do != line.Do || apart > nearest || !matches(e) {
			continue
		}
		if apart < nearest {
			events, nearest = nil, apart
		}
		events = append(events, e)
	}
	return events
}

func (a *auditor) stopsClock(line record.Fault) bool {
	if line.Rate != nil {
		return *line.Rate == scenario.StoppedClock
	}
	events := a.nearestEvents(line, func(*scenario.Event) bool { return true })
	return slices.ContainsFunc(events, func(e *scenario.Event) bool { return e.Rate == scenario.StoppedClock })
}

// comesBackWith reports whether a root comes back from a kill with such a disk.
func (a *auditor) comesBackWith(line record.Fault, root int, disk scenario.Disk) bool {
	if line.Disk != "" {
		return line.Disk == disk
	}
	cluster, own := (root-1)/a.machine.Roots, (root-1)%a.machine.Roots+1
	events := a.nearestEvents(line, func(e *scenario.Event) bool {
		return slices.ContainsFunc(e.Target, func(t scenario.Target) bool {
			return t.IsRoot() && t.Concerns(cluster) && (t.N == 0 || t.N == own)
		})
	})
	return slices.ContainsFunc(events, func(e *scenario.Event) bool { return e.Disk == disk })
}

// halts tells a fault under which a process does not run at all.
func (f *fault) halts() bool {
	return f.do == scenario.Kill || f.do == scenario.Pause || f.do == scenario.Hang
}

// hampers tells a fault under which a process runs, but cannot be relied on.
func (f *fault) hampers() bool {
	return f.do == scenario.Cut || f.do == scenario.Degrade || f.stopsClock
}

// separates reports whether the fault keeps a manager from a node.
func (f *fault) separates(node int, manager uint32) bool {
	if f.halts() {
		return f.target.nodes[node] || f.target.hasManager(manager)
	}
	across := func(near, far side) bool { return near.nodes[node] && far.hasManager(manager) }
	return f.do == scenario.Cut && (across(f.target, f.other) || across(f.other, f.target))
}

// quietAfter finds the first 10 s without any fault from a time on, and returns their end.
func (a *auditor) quietAfter(from int64) int64 {
	for _, f := range a.faults {
		if f.from < from+reuseWithin {
			from = max(from, min(f.to, never))
		}
	}
	return min(from+reuseWithin, never)
}
