package root

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// vacate takes enclaves from managers that have long been silent, where that frees watts. Any other assignment in the entry comes later, and wins.
func (l *leader) vacate(now clock.Time, u *state.Update) {
	for _, e := range l.enclaves {
		if e.lease.ShouldBeVacated(now) {
			u.Assignments = slices.Insert(u.Assignments, 0, state.Assignment{Enclave: e.Name})
		}
	}
}

func (e *enclave) mayHaveSilentHolds() bool {
	return e.lease.Hold() != 0 && e.answering() < len(e.Members)
}

// noteHang records that a node hangs or answers again, so that a floor which is raised meanwhile waits for it.
func (l *leader) noteHang(n *state.Node, r wire.Reading) {
	hung := n.Hold() != 0 && !r.Heard() && r.Setting > n.Reserved
	if u := &l.next.update; hung != n.Hung && len(u.Hangs) < maxOverdraws && l.state.Format() >= state.Format5 {
		hang := state.Hang{Node: n.Name, On: hung}
		if hung && r.Want != 0 { // a manager that has never heard the node only guesses its setting
			hang.Setting = r.Setting
		}
		u.Hangs, l.news = append(u.Hangs, hang), true
	}
}

// silentKeepers counts the members that keep their settings and do not answer. None answers unless the manager has reported.
func (e *enclave) silentKeepers(reported bool) (count int) {
	if e.lease.Hold() != datasheet.KeepSetting || reported && !e.mayHaveSilentHolds() {
		return 0
	}
	readings, keepers := e.tenure.readings.whole.Nodes, 0
	for i, n := range e.Members {
		if !n.Keeps() {
			continue
		}
		if keepers++; !reported || i >= len(readings) || !readings[i].Answering {
			count++
		}
	}
	return max(count, keepers-e.answering()) // the summary may be newer than the readings
}

// SilentHolds describes the nodes that do not answer, and whose watts a hold keeps from being reused.
type SilentHolds struct {
	Nodes []*state.Node
	Watts power.Watts // above their floors
}

// SilentHolds returns them as the leader last heard. It costs a step for each node of an enclave that has any.
func (r *Root) SilentHolds(now clock.Time) (all SilentHolds) {
	if r.leader == nil {
		return all
	}
	for _, e := range r.leader.enclaves {
		var sum power.Watts
		add := func(n *state.Node, watts power.Watts) {
			if n.Hold() != 0 && watts > 0 && e.Held > 0 {
				all.Nodes, sum = append(all.Nodes, n), sum+watts
			}
		}
		switch readings := &e.tenure.readings.whole; {
		case e.lease.Hold() != 0 && e.abandoned(now):
			for _, n := range e.Members {
				add(n, n.Widest())
			}
		case e.mayHaveSilentHolds():
			for i, reading := range readings.Nodes {
				if n := r.state.Node(readings.Names[i]); n != nil && !reading.Answering {
					add(n, reading.Setting-n.Published)
				}
			}
			sum = min(sum, e.stuck()) // any of them may have a takeover's reserve, but not all at once
		}
		all.Watts += min(sum, e.Held)
	}
	return all
}

// Shortfalls returns the later limits for whose sake a leader cuts enclaves with holds.
func (r *Root) Shortfalls() []state.Shortfall {
	if r.leader == nil {
		return nil
	}
	return r.leader.books.Shortfalls()
}
