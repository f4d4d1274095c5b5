package root

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The least and the longest time between two rebalances.
const coalesce, sweep = 2 * time.Millisecond, 20 * time.Millisecond

// leader is what a replica knows only while it leads.
//
// Its ledger runs ahead of the committed one. A cut is sent at once, since it is
// safe whoever leads next. A raise is sent only once it is committed, in the same
// entry as the cuts that paid for it.
type leader struct {
	root  *Root
	state *state.State
	fence lease.Fence

	ledger   ledger.Ledger
	enclaves []*enclave // as in the state
	byName   map[string]*enclave
	shares   []allocate.Enclave
	raises   ledger.Raises
	rosters  rosters
	level    water.Level
	seq      uint64 // of the newest offer to any enclave
	answered uint64 // the newest barrier confirmed

	managers managers
	next     batch
	heard    announcements
	hearing  hearing
	probes   probes
	twins    twins
	census   census
	regroup  regrouper
	cold     coldStart

	passed    clock.Time
	due       clock.Time
	dirty     bool       // a rebalance is needed
	news      bool       // there may be something to send or to propose
	inspected clock.Time // until when operators want readings
	watched   clock.Time // when readings of overdrawn nodes were last asked for
}

func newLeader(r *Root, now clock.Time) *leader {
	l := &leader{
		root: r, state: r.state, fence: r.state.FenceAt(r.spell.index), byName: map[string]*enclave{},
		passed: now, due: now, inspected: now, hearing: hearing{advanced: now},
	}
	l.managers.yieldAt = now.Add(lease.Stretch(lease.RootTerm) + deserted)
	l.sync()
	// An earlier leader may have confirmed a renewal of any of these a moment ago.
	for _, e := range l.enclaves {
		e.account.Inherit(e.Offer, e.Held, now.Add(lease.Stretch(lease.RootTerm)))
	}
	l.regroup.begin(l.state)
	return l
}

func (l *leader) applied(c state.Command, result state.Result) {
	if c.Update != nil {
		l.next.open = false
		l.hearing.noteReleases(c.Update.Progress)
		for _, e := range l.enclaves {
			e.proposed = unlimited
		}
	}
	if r := c.Request; r != nil && r.Kind == state.StartJob && result.Refusal == nil {
		l.regroup.started(l.state, r.Name)
	}
	l.sync()
}

// sync follows the state's enclaves, their managers and the headroom.
func (l *leader) sync() {
	for _, e := range l.enclaves {
		if l.state.Enclave(e.Name) != e.Enclave {
			e.account.Close()
			delete(l.byName, e.Name)
		}
	}
	l.enclaves = l.enclaves[:0]
	for _, saved := range l.state.Enclaves {
		e := l.byName[saved.Name]
		if e == nil {
			e = &enclave{Enclave: saved, leader: l, account: l.ledger.Open(), proposed: unlimited}
			l.byName[e.Name] = e
		}
		if e.tenure.Fence.Revision != e.Fence {
			e.tenure = tenure{Tenure: wire.Tenure{Session: e.Manager, Enclave: e.Name, Fence: l.state.FenceAt(e.Fence)}}
			l.dirty = true
		}
		l.enclaves = append(l.enclaves, e)
	}
	if headroom := l.state.Headroom(); headroom != l.ledger.Limit() {
		// Raises that were not committed lose their room.
		l.ledger.SetLimit(headroom)
		for _, e := range l.enclaves {
			e.account.Lower(e.sendable())
		}
		l.dirty = true
	}
	l.news = true
}

func (l *leader) confirmed(barrier uint64) {
	l.answered, l.news = max(l.answered, barrier), true
}

func (l *leader) receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		l.root.out.Send(from, &wire.Welcome{
			Session: m.Session, Leader: l.fence, Stamp: l.managers.hear(now, from, m, l.fence),
		})
	case *wire.Announce:
		l.receiveAnnounce(now, from, m)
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
	if now >= l.managers.yieldAt {
		l.root.log.Yield()
	}
	l.hearing.advance(now)
	l.checkOff(now)
	l.watchOverdrawn(now)
	if l.dirty {
		l.due = min(l.due, l.passed.Add(coalesce))
	}
	if now >= l.due {
		l.passed, l.due, l.dirty, l.news = now, now.Add(sweep), false, true
		l.rebalance(now)
	}
	if l.news {
		l.news = false
		l.raises = l.raises[:0]
		for _, e := range l.enclaves {
			l.raises.Add(e.account, e.share)
		}
		l.raises.Make()
		l.propose(now)
		for _, e := range l.enclaves {
			l.due = min(l.due, e.serve(now))
		}
	}
	return l.due
}

// rebalance finds the level and makes its cuts. Raises follow as room appears.
func (l *leader) rebalance(now clock.Time) {
	l.shares = l.shares[:0]
	for _, e := range l.enclaves {
		e.reclaim(now)
		l.shares = append(l.shares, e.wants(now))
	}
	l.level = allocate.Divide(l.shares, l.ledger.Limit(), l.level, l.highestLevel(now))
	for i, e := range l.enclaves {
		if e.share = e.account.Offer(); l.shares[i].Wants != nil {
			e.share = l.shares[i].Share
			e.account.Lower(e.share)
		}
	}
}
