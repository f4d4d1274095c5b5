package manager

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/manager/grants"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// maxRoster is well above what an enclave can have, leaving nodes included.
const maxRoster = 1 << 18

// roster is what a manager has been told of an enclave's members.
type roster struct {
	members pages[wire.Member]
	jobs    pages[wire.JobRun]
}

// pages collects the pages of the newest list.
type pages[T any] struct {
	version uint64
	items   []T
	have    []bool
	missing int
}

// add reports whether the page completes a list that is newer than the one in use.
func (p *pages[T]) add(page wire.Page, items []T, inUse uint64) bool {
	if page.Version <= inUse || page.Version < p.version || page.Total > maxRoster {
		return false
	}
	if page.Version > p.version {
		total := int(page.Total)
		*p = pages[T]{page.Version, slices.Grow(p.items[:0], total)[:total], make([]bool, total), total}
	}
	if int(page.First)+len(items) > len(p.items) {
		return false
	}
	for i, item := range items {
		if place := int(page.First) + i; !p.have[place] {
			p.items[place], p.have[place] = item, true
			p.missing--
		}
	}
	return p.missing == 0
}

// receiveJobs takes jobs only for the members that it has. Under the new version the root would
// never send the changes that it had missed, such as a node's move.
func (e *enclave) receiveJobs(now clock.Time, page *wire.Jobs) {
	r := &e.roster
	if e.grants.Roster() < page.Since {
		return
	}
	complete := r.jobs.add(page.Page, page.Runs, e.grants.Roster())
	if !complete {
		return
	}
	rest := e.members
	for _, run := range r.jobs.items {
		count := min(int(run.Members), len(rest))
		for _, n := range rest[:count] {
			if n.Job != run.Job || n.Priority != run.Priority || n.JobRange != run.Range || n.JobIsLocal != run.Local {
				m := n.Member
				m.Addr, m.Job, m.Priority, m.JobRange, m.JobIsLocal = n.listed, run.Job, run.Priority, run.Range, run.Local
				n.update(now, m)
				n.wake()
			}
		}
		rest = rest[count:]
	}
	e.grants.KeepRoster(page.Version)
	e.dirty = true
	e.groupByJob(now)
}

func (e *enclave) receiveRoster(now clock.Time, page *wire.Roster) {
	complete := e.roster.members.add(page.Page, page.Members, e.grants.Roster())
	if !complete {
		return
	}
	listed := e.roster.members.items
	e.questions.byNumber = nil
	// Both lists are in order of joining, so one walk matches them.
	old, members := e.members, make([]*member, 0, len(listed))
	leases := make([]*grants.Lease, 0, len(listed))
	var newcomers []member // in one array, since passes take them in this order
	for place, m := range listed {
		for len(old) > 0 && (old[0].Node != m.Node || old[0].Joined != m.Joined) {
			e.dismiss(now, old[0])
			old = old[1:]
		}
		var n *member
		if len(old) > 0 {
			n, old = old[0], old[1:]
			n.update(now, m)
		} else {
			if newcomers == nil { // all the rest are new too
				newcomers = make([]member, len(listed)-place)
			}
			n, newcomers = &newcomers[0], newcomers[1:]
			e.admit(n, m)
			n.jobStarted = now
		}
		n.witness = len(members)%max(len(listed)/lease.Witnesses, 1) == 0
		members, leases = append(members, n), append(leases, &n.lease)
	}
	for _, n := range old {
		e.dismiss(now, n)
	}
	e.keepLastSeconds()
	e.members = members
	e.grants.SetRoster(page.Version, leases)
	shared := slices.DeleteFunc(slices.Clone(members), func(n *member) bool { return !n.sharing })
	e.reseat()
	e.renumber(now)
	if e.followRescue(now); e.rescuing {
		e.revisitAll(now)
	}
	e.groupByJob(now)
	for _, n := range shared { // a busy manager may summarize before its next pass, and the root would take all their watts for stuck
		n.review(now)
	}
}

func (e *enclave) admit(n *member, m wire.Member) {
	*n = member{Member: m, listed: m.Addr, enclave: e, rosterPlace: -1, lease: e.grants.Admit(m)}
	n.onTrial = m.OnTrial             // its agent may have restarted, and is then told
	n.lease.Distrust(n.quarantined()) // at once, since the next summary is taken to confirm the reserve
	if other := e.manager.members[m.Node]; other == nil || other.lease.Fence().Less(n.lease.Fence()) {
		e.manager.members[m.Node], e.manager.byHandle = n, e.manager.byHandle[:0]
	}
}

// dismiss forgets a node that this manager has released.
func (e *enclave) dismiss(now clock.Time, n *member) {
	n.followReserve(now, &wire.Member{})
	n.lease.Dismiss()
	n.tallies.dismissed = true
	n.setWorth(0)
	e.manager.forget(n)
}

func (n *member) update(now clock.Time, m wire.Member) {
	if m.Job != n.Job {
		n.leaveJob(now)
	}
	n.followReserve(now, &m)
	floor := n.Floor
	n.formerFloor = max(n.formerFloor, n.Floor)
	if !m.FloorPending {
		n.formerFloor = 0
	}
	n.lease.SetTerms(m)
	if m.Addr != n.listed {
		n.relist(m.Addr)
	} else {
		m.Addr = n.Addr
	}
	if m.OddTest != n.OddTest { // the last test's result is none of this one
		n.passed, n.mayPass = false, false
	}
	n.Member = m
	n.lease.Distrust(n.quarantined()) // as in admit
	if m.JobRange.Max != 0 {          // at once, since the node's next acknowledgement is taken to confirm it
		n.lease.Lower(n.most())
	}
	n.followNewFloor(now, floor)
}
