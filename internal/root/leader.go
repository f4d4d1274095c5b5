package root

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

// The least and the longest time between two divisions. More of either saves CPU. The first delays
// every handover between enclaves, and the second what only time brings, such as a lapse.
const minDivisionGap, maxDivisionGap = 2 * time.Millisecond, 20 * time.Millisecond

// leader is what a replica knows only while it leads. Its books hold the cap, and all else in it only advises them.
type leader struct {
	root  *Root
	state *state.State
	fence lease.Fence

	books    *offers.Books
	barrier  uint64     // the newest confirmed
	enclaves []*enclave // as in the state
	byName   map[string]*enclave
	sharing  sharing
	rosters  rosters
	page     wire.Offer // storage for the one that is being sent

	placer   placement.Placer
	next     batch
	heard    announcements
	presence presence.Watch
	recovery recoveryWait
	regroup  regrouper
	cold     coldStart
	ramp     ramp

	sensing     []sensing // oldest first
	sensingFrom uint64    // the revision of the last that began

	passed    clock.Time
	due       clock.Time
	dirty     bool       // a division is needed
	news      bool       // there may be something to send or to propose
	inspected clock.Time // until when operators want readings
	watched   clock.Time // when readings of overdrawn nodes were last asked for

	// See shadow.go.
	advisedLayout uint64
	anyAdvisory   bool
	compared      clock.Time
}

func newLeader(r *Root, now clock.Time) *leader {
	l := &leader{
		root: r, state: r.state, fence: r.state.FenceAt(r.leadership.index), byName: map[string]*enclave{},
		passed: now, due: now, inspected: now,
	}
	l.presence = presence.Watch{State: r.state, Hearing: &r.hearing, Out: r.out, Enclave: func(name string) (presence.Enclave, bool) {
		e, exists := l.byName[name]
		return e, exists
	}}
	l.books = offers.Open(now, l.state, l.fence)
	l.books.Cap().SetShared(true)
	l.sync()
	l.regroup.begin(l.state)
	l.beginRamp(now)
	return l
}

func (l *leader) applied(c state.Command, result state.Result) {
	if c.Update != nil {
		l.next.open = false
		l.books.Applied()
	}
	r := c.Request
	if r != nil && r.Kind == state.StartJob && result.Refusal == nil {
		l.regroup.started(l.state, r.Name)
	}
	if r == nil || !r.Kind.IsNotice() { // notices come by the thousand, and change only rosters
		l.sync()
	}
	l.news = true
}

// sync follows the state's enclaves, their managers and the headroom.
func (l *leader) sync() {
	layout, headroom := l.books.Layout(), l.books.Cap().Headroom()
	l.books.Follow()
	if layout != l.books.Layout() || len(l.byName) == 0 {
		known := l.byName
		l.enclaves, l.placer.Enclaves, l.byName = nil, nil, map[string]*enclave{}
		for _, kept := range l.books.Enclaves() {
			e := known[kept.Saved().Name]
			if e == nil || e.lease != kept {
				e = newEnclave(l, kept)
			}
			l.enclaves, l.byName[e.Name] = append(l.enclaves, e), e
			l.placer.Enclaves = append(l.placer.Enclaves, e.place)
		}
	}
	for _, e := range l.enclaves {
		if e.tenure.Tenure != e.lease.Tenure() {
			e.tenure, l.dirty = tenure{Tenure: e.lease.Tenure()}, true
			e.place.BeginTenure()
		}
	}
	l.dirty = l.dirty || headroom != l.books.Cap().Headroom()
}

func (l *leader) confirmed(barrier uint64) {
	l.barrier, l.news = max(l.barrier, barrier), true
}

func (l *leader) receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		l.placer.Hear(now, from, m, l.fence)
		l.root.out.Send(from, &wire.Welcome{Session: m.Session, Leader: l.fence, Stamp: now, Beat: m.Beat, Saved: wire.Commit(l.root.log.Committed()), Wall: l.root.wall()})
	case *wire.Reached:
		if m.Serial == l.state.KeySerial(m.Node) {
			l.placer.HearReached(m)
		}
	case *wire.Summary:
		if e := l.served(m.Tenure); e != nil {
			e.receiveSummary(now, from, m)
		} else if !l.state.FenceAt(l.state.Revision).Less(m.Fence) {
			// A replica that no longer leads may not know a newer tenure, but one that
			// it knows to have ended has ended.
			l.root.out.Send(from, &wire.Revoke{Tenure: m.Tenure})
		}
	case *wire.Progress:
		if l.served(m.Tenure) != nil {
			l.next.addProgress(l.state, m)
			l.news = true
		}
	case *wire.Readings:
		if e := l.served(m.Tenure); e != nil {
			e.receiveReadings(now, m)
		}
	}
}

func (l *leader) served(t wire.Tenure) *enclave {
	if e := l.byName[t.Enclave]; e != nil && e.tenure.Tenure == t {
		return e
	}
	return nil
}

func (l *leader) step(now clock.Time) clock.Time {
	l.books.FollowCircuits(now)
	l.followAdvice()
	l.checkOff(now)
	l.watchOverdrawn(now)
	l.watchOverruns(now)
	if (l.dirty || l.sharing.layout != l.books.Layout()) && !l.sharing.running {
		l.due = min(l.due, l.passed.Add(minDivisionGap))
	}
	if now >= l.due {
		l.due, l.news = now.Add(maxDivisionGap), true
		l.books.Reclaim(now)
		l.advanceRamp(now)
		if !l.sharing.running {
			l.passed, l.dirty = now, false
			l.divide(now)
		}
	}
	if l.news {
		l.news = false
		l.watchTime()
		l.keepToRamp()
		l.books.Raise()
		l.propose(now)
		l.serveAll(now)
	}
	return l.due
}
