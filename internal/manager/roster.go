package manager

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// maxRoster is well above what an enclave can have, leaving nodes included.
const maxRoster = 1 << 18

// roster collects the pages of the newest list of members.
type roster struct {
	version uint64 // of the list in use
	next    uint64 // of the list being collected
	members []wire.Member
	missing int
}

// add reports whether the page completes a list that is newer than the one in use.
func (r *roster) add(page *wire.Roster) bool {
	if page.Version <= r.version || page.Version < r.next || page.Total > maxRoster {
		return false
	}
	if page.Version > r.next {
		r.next, r.missing = page.Version, int(page.Total)
		r.members = slices.Grow(r.members[:0], r.missing)[:r.missing]
		clear(r.members)
	}
	if int(page.First)+len(page.Members) > len(r.members) {
		return false
	}
	for i, m := range page.Members {
		if slot := &r.members[int(page.First)+i]; slot.Joined == 0 {
			*slot = m
			r.missing--
		}
	}
	if r.missing == 0 {
		r.version = r.next
	}
	return r.missing == 0
}

func (e *enclave) receiveRoster(now clock.Time, page *wire.Roster) {
	if !e.roster.add(page) {
		return
	}
	// Both lists are in order of joining, so one walk matches them.
	old, members := e.members, make([]*member, 0, len(e.roster.members))
	for _, m := range e.roster.members {
		for len(old) > 0 && (old[0].Node != m.Node || old[0].Joined != m.Joined) {
			e.dismiss(old[0])
			old = old[1:]
		}
		var n *member
		if len(old) > 0 {
			n, old = old[0], old[1:]
			n.update(now, m)
		} else {
			n = e.admit(m)
			n.jobStarted = now
		}
		n.witness = len(members)%max(len(e.roster.members)/lease.Witnesses, 1) == 0
		members = append(members, n)
	}
	for _, n := range old {
		e.dismiss(n)
	}
	e.members, e.takeover.counted, e.dirty = members, true, true
	e.groupByJob()
}

func (e *enclave) admit(m wire.Member) *member {
	n := &member{Member: m, listed: m.Addr, enclave: e, fence: e.tenure.Fence, account: e.ledger.Open()}
	n.fence.Revision = max(n.fence.Revision, m.Joined)
	if n.inherited = m.Joined <= e.tenure.Fence.Revision; n.inherited {
		e.takeover.unclaimed++
	}
	if other := e.manager.members[m.Node]; other == nil || other.fence.Less(n.fence) {
		e.manager.members[m.Node] = n
	}
	return n
}

// dismiss forgets a node that this manager has released.
func (e *enclave) dismiss(n *member) {
	n.account.Close()
	e.manager.forget(n)
}

func (n *member) update(now clock.Time, m wire.Member) {
	if m.Job != n.Job {
		n.leaveJob(now)
	}
	if m.Hardware != n.Hardware {
		// The agent that was heard may not take the new range, so it counts as silent.
		n.heard = n.heard.Add(-lease.NodeTerm)
	}
	if m.Addr != n.listed {
		n.listed, n.callGap = m.Addr, 0
	} else {
		m.Addr = n.Addr
	}
	n.Member = m
}
