package root

import (
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// lazy is how long cuts may stay out of the log when nothing waits for them.
	lazy = 200 * time.Millisecond
	// maxItems bounds the steps in an entry. Whoever is left out sends again.
	maxItems = 1 << 15
)

// batch gathers the leader's next entry. Only one with leases is under way at a time.
type batch struct {
	update   state.Update
	steps    map[state.Progress]bool // those in update
	time     calendar.Period         // by the roots' clocks; zero if the state needs none, or they have not been heard
	proposed clock.Time

	// Every entry sets these two, so one that has only assignments repeats those of the last.
	unproven  uint64
	allowance wire.Allowance
}

func (b *batch) addProgress(s *state.State, m *wire.Progress) {
	for _, step := range m.Steps {
		p := state.Progress{Fence: m.Fence.Revision, Step: step}
		// Managers repeat a step until it is applied, so copies would make a slow loop slower.
		if b.steps[p] || len(b.update.Progress) >= maxItems {
			continue
		}
		if floor, release := s.Awaits(p); floor || release {
			if b.steps == nil {
				b.steps = map[state.Progress]bool{}
			}
			b.update.Progress, b.steps[p] = append(b.update.Progress, p), true
		}
	}
}

func (l *leader) propose(now clock.Time) {
	b := &l.next
	u := &b.update
	for _, a := range l.placer.Assign(now) {
		u.Assignments = append(u.Assignments, state.Assignment(a))
	}
	l.stakes.pressing = l.state.Lowering() || l.borrower != nil && l.borrower.loan.Stalled()
	if l.books.Proposing() {
		l.proposeAssignments()
		return
	}
	l.vacate(now, u)
	l.lapseHalls(now)
	l.noteSharing()
	l.adoptStuckLoans()
	u.HallLoads = l.changedHallLoads(now)
	u.Moves, u.Keepings = l.regroup.plan(l, now), l.books.Keepings()
	u.Heard, u.Handovers, u.Quiet = l.heard.drain(now), l.handovers(now), l.agents.Quiet(now)
	l.due = min(l.due, l.heard.due())
	if l.state.Feed == 0 { // the state is from a version that had none
		u.Feed = max(l.root.config.Genesis().Feed, l.state.Cap)
	}
	differs, raises := l.books.Uncommitted()
	if l.borrower != nil {
		u.Tie, raises = l.borrower.update(), raises+l.borrower.returnable()
	}
	due := b.proposed.Add(min(l.stakes.price.Worth(raises), lazy))
	if l.stakes.pressing {
		due = now
	}
	idle := u.Empty() && !l.timeIsNews() && !l.root.leadership.switchIsDue()
	if (!differs || now < due) && idle {
		if differs {
			l.due = min(l.due, due)
		}
		return
	}
	l.books.Propose(u)
	u.Now, u.Allowance = b.time, l.allowance(l.books.Seq())
	l.root.leadership.propose(state.Command{Update: u}, nil)
	l.root.leadership.untilLeases = len(l.root.leadership.proposals)
	*b = batch{update: state.Update{Leases: u.Leases[:0], PartLeases: u.PartLeases[:0]}, proposed: now, unproven: u.Unproven, allowance: u.Allowance}
}

// proposeAssignments spares a takeover the wait for the entry that is under way, which is up to a round trip between the roots.
func (l *leader) proposeAssignments() {
	if b := &l.next; len(b.update.Assignments) > 0 {
		u := &state.Update{Assignments: b.update.Assignments, Unproven: b.unproven, Allowance: b.allowance}
		l.root.leadership.propose(state.Command{Update: u}, nil)
		b.update.Assignments = nil
	}
}
