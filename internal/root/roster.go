package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func (e *enclave) serveRoster(now clock.Time) clock.Time {
	t := &e.tenure
	if t.summary.Roster >= e.Roster || t.summary.Renewal.Number == 0 && t.roster == e.Roster {
		return clock.Never
	}
	next := t.rostered.Add(rosterGap)
	if t.roster == e.Roster {
		if !e.heardLately(now) {
			return clock.Never
		}
		next = t.rostered.Add(resend)
	}
	if t.roster != 0 && now < next {
		return next
	}
	t.roster, t.rostered = e.Roster, now
	members := e.leader.members[:0]
	var job *state.Job // the last one seen, as neighbours mostly share theirs
	var key uint64
	for _, n := range e.Members {
		m := wire.Member{
			Node: n.Name, Addr: n.Addr, Joined: n.Joined, Leaving: n.Leaving,
			Floor: n.Published, FloorVersion: n.FloorVersion, FloorPending: n.Unconfirmed,
			Hardware: n.Key, Range: n.Grantable(), Timing: n.Timing(),
		}
		if n.Job != nil {
			if n.Job != job {
				job, key = n.Job, n.Job.Key()
			}
			m.Job, m.Priority = key, job.Priority
		}
		members = append(members, m)
	}
	e.leader.members = members
	for first, page := range wire.Pages(members) {
		e.leader.root.out.Send(t.addr, &wire.Roster{
			Tenure: t.Tenure, Page: wire.Page{Version: e.Roster, First: first, Total: uint32(len(members))}, Members: page,
		})
	}
	return clock.Never
}
