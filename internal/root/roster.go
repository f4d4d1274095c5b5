package root

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

const (
	// rosterGap is the least time between two rosters of one enclave, and between two turns.
	rosterGap = 2 * time.Millisecond
	// membersPerTurn take about a millisecond to send. When a whole machine starts, or gets
	// new floors, all its rosters at once would keep the leader from its heartbeats.
	membersPerTurn = 2000
	// membersPerStep bounds the turns that have passed unused, as after a slow entry, and so are due at once.
	membersPerStep = 4 * membersPerTurn
)

// rosters is what the leader needs to send all enclaves their rosters.
type rosters struct {
	turn   clock.Time // the last one given out
	booked int        // members in that turn
	step   clock.Time // the last one in which a roster was sent
	sent   int        // members in that step

	// Scratch space.
	members []wire.Member
	runs    []wire.JobRun
}

// book returns when a whole roster of that many members may be sent.
func (r *rosters) book(now clock.Time, members int) clock.Time {
	if next := r.turn.Add(rosterGap); now >= next || r.booked >= membersPerTurn {
		r.turn, r.booked = max(now, next), 0
	}
	r.booked += members
	return r.turn
}

// take reports whether this step has room for a roster of that many members, and counts it if so.
func (r *rosters) take(now clock.Time, members int) bool {
	if r.step != now {
		r.step, r.sent = now, 0
	}
	if r.sent >= membersPerStep {
		return false
	}
	r.sent += members
	return true
}

// sentRoster is the last roster that a tenure was sent.
type sentRoster struct {
	version uint64
	at      clock.Time
	turn    clock.Time // booked for the next; 0 if none is
	copies  int        // sent of this version
	members uint64     // the oldest version with the members that it was last sent
}

// serveRoster tells the manager what it lacks of its members, and returns when it will next do so.
func (e *enclave) serveRoster(now clock.Time) clock.Time {
	t, sent := &e.tenure, &e.tenure.roster
	if due := e.rosterDue(now); now < due {
		return due
	}
	version := e.rosterVersion()
	if e.membersOnTheirWay() { // pages of different versions never add up. The newer jobs follow once these have
		version = sent.version
	}
	if sent.version != version {
		sent.copies = 0
	}
	if t.summary.Roster >= e.Roster {
		e.sendJobs(version)
	} else {
		if sent.turn == 0 {
			sent.turn = e.leader.rosters.book(now, len(e.Members))
		}
		if now < sent.turn {
			return sent.turn
		}
		taken := e.leader.rosters.take(now, len(e.Members))
		if !taken {
			return now.Add(rosterGap)
		}
		e.sendMembers(version)
		sent.members = e.Roster
	}
	*sent = sentRoster{version: version, at: now, copies: sent.copies + 1, members: sent.members}
	return clock.Never
}

func (e *enclave) rosterVersion() uint64 { return max(e.Roster, e.Jobs) }

// owesRoster reports whether the manager has been sent some members, and has not said that it has them. It is sent no others
// before those are overdue, or a stream of changes would leave a busy manager no time for its nodes.
func (e *enclave) owesRoster() bool { return e.tenure.summary.Roster < e.tenure.roster.members }

// membersOnTheirWay reports whether those are the present members.
func (e *enclave) membersOnTheirWay() bool {
	return e.owesRoster() && e.Roster == e.tenure.roster.members
}

// wiringWaits reports whether the roster with a new circuit's nodes waits behind another. An offer that named that circuit
// would stop all grants until the roster came, and in a stream of new circuits the next offer would stop them again.
func (e *enclave) wiringWaits(now clock.Time) bool {
	return e.owesRoster() && e.Wired > e.tenure.roster.members && now < e.rosterDue(now)
}

func (e *enclave) rosterDue(now clock.Time) clock.Time {
	t, version := &e.tenure, e.rosterVersion()
	// A manager that an earlier leader chose most likely has the roster, and will say so.
	mayHaveIt := e.inheritedUnheard()
	switch {
	case t.summary.Roster >= version || mayHaveIt:
		return clock.Never
	case t.roster.version == 0:
		// A manager drops a roster that overtakes its first offer, which costs a round trip. So the offer gets a hundredth of one as a head start.
		return t.offered.Add(e.leader.placer.Managers.UsualLag() / 100)
	case t.roster.version != version && !e.owesRoster(): // or each new job would cost a whole roster, just when a takeover has least time
		return t.roster.at.Add(rosterGap)
	case e.owesRoster() && t.offer.Wired > t.roster.members: // the offer could wait no longer
		return t.roster.at.Add(rosterGap)
	case e.heardLately(now):
		return t.roster.at.Add(offers.Resend + min(e.placed.Lag(), offers.Silence) + e.placed.Pace()) // sooner, and copies could fill a narrow link or a manager's time
	}
	return clock.Never
}

func (e *enclave) sendMembers(version uint64) {
	t, members := &e.tenure, e.leader.rosters.members[:0]
	isLocal := e.localJobs()
	for _, n := range e.Members {
		m := wire.Member{
			Node: n.Name, Number: n.Number, Addr: n.Addr, Joined: n.Joined, Leaving: n.Leaving,
			Floor: n.Published, FloorVersion: n.FloorVersion, FloorPending: n.Unconfirmed, WasWatched: n.WasWatched, OnTrial: n.OnTrial, Testing: n.Testing, OddTest: n.OddTest, Cleared: n.Cleared,
			Serial: e.leader.state.KeySerial(n.Name), Hardware: n.Key, Told: e.leader.state.SimulatesOnPurpose(n), Range: n.Grantable(), Timing: n.Timing(), WritesPerMin: uint32(n.Sheet.WritesPerMin),
			Hold: n.Hold(), Keep: n.Keeps(), Widest: n.Widest(), Successor: e.leader.state.SuccessorKey(n),
		}
		if m.Hold != 0 && m.FloorPending {
			m.Reserved = n.Reserved
		}
		if !e.leader.state.MayCall(n.FoundIn) {
			m.Addr = netip.AddrPort{}
		}
		if n.Hardware != nil && n.Hardware.Range != m.Range {
			m.Whole = n.Hardware.Range
		}
		m.Job, m.Priority, m.JobRange = describeJob(n)
		m.JobIsLocal = isLocal(n.Job())
		depth := n.Circuit.Depth()
		for c := range n.Circuit.Outward() {
			depth--
			m.Parts[depth] = e.Part(c).ID
		}
		members = append(members, m)
	}
	e.leader.rosters.members = members
	for first, page := range wire.RotatedPages(members, t.roster.copies) {
		e.leader.root.out.Send(t.addr, &wire.Roster{Tenure: t.Tenure, Page: pageOf(version, first, len(members)), Members: page})
	}
}

func (e *enclave) sendJobs(version uint64) {
	t, runs := &e.tenure, e.leader.rosters.runs[:0]
	isLocal := e.localJobs()
	for i, n := range e.Members {
		if i == 0 || n.Job() != e.Members[i-1].Job() || n.JobRange() != runs[len(runs)-1].Range {
			key, priority, asked := describeJob(n)
			runs = append(runs, wire.JobRun{Job: key, Priority: priority, Range: asked, Local: isLocal(n.Job())})
		}
		runs[len(runs)-1].Members++
	}
	e.leader.rosters.runs = runs
	for first, page := range wire.RotatedPages(runs, t.roster.copies) {
		e.leader.root.out.Send(t.addr, &wire.Jobs{Tenure: t.Tenure, Page: pageOf(version, first, len(runs)), Since: e.Roster, Runs: page})
	}
}

func pageOf(version uint64, first uint32, total int) wire.Page {
	return wire.Page{Version: version, First: first, Total: uint32(total)}
}

// localJobs returns a test of whether all of a job's nodes are in the enclave.
// A hall is told only of its own part of a job, and takes one that fills half of an enclave to go on in another hall.
func (e *enclave) localJobs() func(*state.Job) bool {
	here := map[*state.Job]int{}
	for _, n := range e.Members {
		here[n.Job()]++
	}
	return func(j *state.Job) bool {
		return j != nil && here[j] == j.Size() && (e.leader.state.Tie == nil || 2*here[j] < len(e.Members))
	}
}

// describeJob returns what a manager must know of a node's jobs.
func describeJob(n *state.Node) (key uint64, priority power.Priority, asked power.JobRange) {
	if n.Job() == nil {
		return 0, power.Normal, asked
	}
	return n.Job().Key(), n.Job().Priority, n.JobRange()
}
