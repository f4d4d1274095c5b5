package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// A read barrier shows that a quorum still follows this leader. Renewals and reads wait for one.
const (
	// barrierGap spaces barriers. Each costs a round of heartbeats, and a renewal is up to this much older for it.
	barrierGap = 50 * time.Millisecond
	// hurriedGap spaces those that something waits for, so that a burst of reads shares one.
	hurriedGap = time.Millisecond
	// barrierTimeout is the wait for a barrier after which another is started beside it, in case it was lost.
	barrierTimeout = 50 * time.Millisecond
)

// leadership is the proposals and barriers under way, from Lead to Follow. A leader's ledger lasts
// less long: it begins once the cluster has been created, and anew at a recovery.
type leadership struct {
	root     *Root
	index    uint64 // as given to Lead
	creating bool   // the Genesis has been proposed

	format state.Format // of the last entry proposed

	witness    string // the first node whose agent has shown an earlier cluster
	recovering bool   // a recovery has been proposed, since an earlier cluster has shown itself
	weighing   bool   // an entry about the disks is under way; see reboots.go

	proposals []func(state.Result, error) // applied in this order; nil for the leader's own
	reads     []read                      // oldest first
	offChecks []*offCheck

	held      [][]byte   // the last proposals, if they wait to share a commit
	heldUntil clock.Time // at the latest
	released  bool       // some have gone to the log since the last step

	untilLowered int // how many proposals there are up to the last one that may lower a limit
	untilLeases  int // and up to the one that has the books' lines

	started clock.Time // of the newest barrier
	open    bool       // it has not been confirmed
	hurry   bool       // something waits for the next
}

type read struct {
	barrier uint64 // the first one started after it arrived
	done    func(error)
}

func (ls *leadership) create() {
	if !ls.creating {
		genesis := ls.root.config.Genesis()
		if (genesis.HasFormat6Device() || genesis.Rehearsal || genesis.CapUnnamed) && ls.entryFormat() < state.Format6 {
			return
		}
		ls.creating = true
		ls.root.resumeBillClock(genesis.Backup)
		ls.propose(state.Command{Genesis: &genesis}, nil)
	}
}

func (ls *leadership) propose(c state.Command, done func(state.Result, error)) {
	ls.proposals = append(ls.proposals, done)
	if c.MayLower() {
		ls.untilLowered = len(ls.proposals)
	}
	c.Format, c.Saved = ls.entryFormat(), ls.root.state.Revision
	c.Clock = ls.root.BillClock()
	ls.held = append(ls.held, c.Encode())
	if ls.root.patience() == 0 || !canWait(c) {
		ls.release()
	}
}

// canWait reports whether an entry is of a kind that comes by the hundred each second, and that no lease waits for.
func canWait(c state.Command) bool {
	return c.Bills != nil || c.Request != nil && (c.Request.Kind == state.StartJob || c.Request.Kind.EndsJob())
}

// release hands the log all that has been held, as one commit.
func (ls *leadership) release() {
	for _, entry := range ls.held {
		ls.root.log.Propose(entry)
	}
	ls.held, ls.released = nil, true
}

func (ls *leadership) applied(result state.Result) {
	done := ls.proposals[0]
	ls.proposals, ls.untilLowered, ls.untilLeases = ls.proposals[1:], max(ls.untilLowered-1, 0), max(ls.untilLeases-1, 0)
	if done != nil {
		done(result, nil)
	}
}

func (ls *leadership) step(now clock.Time) clock.Time {
	return min(ls.releaseIfDue(now), ls.startBarrier(now))
}

// releaseIfDue lets entries wait for company only if the last commit has just begun.
func (ls *leadership) releaseIfDue(now clock.Time) clock.Time {
	if len(ls.held) > 0 && now >= ls.heldUntil {
		ls.release()
	}
	if ls.released {
		ls.released, ls.heldUntil = false, now.Add(ls.root.patience())
	}
	if len(ls.held) == 0 {
		return clock.Never
	}
	return ls.heldUntil
}

func (ls *leadership) startBarrier(now clock.Time) clock.Time {
	if next := ls.nextBarrier(); ls.started != 0 && now < next {
		return next
	}
	ls.started, ls.open, ls.hurry = now, true, false
	ls.root.barriers++
	ls.root.log.Barrier(ls.root.barriers)
	return ls.nextBarrier()
}

func (ls *leadership) nextBarrier() clock.Time {
	switch {
	case ls.open:
		return ls.started.Add(barrierTimeout)
	case ls.hurry:
		return ls.started.Add(hurriedGap)
	}
	return ls.started.Add(barrierGap)
}

func (ls *leadership) confirmed(barrier uint64) {
	ls.open = ls.open && barrier != ls.root.barriers
	for len(ls.reads) > 0 && ls.reads[0].barrier <= barrier {
		done := ls.reads[0].done
		ls.reads = ls.reads[1:]
		done(nil)
	}
	if l := ls.root.leader; l != nil {
		l.confirmed(barrier)
	}
}

func (ls *leadership) end() {
	for _, done := range ls.proposals {
		if done != nil {
			done(state.Result{}, ErrUnknown)
		}
	}
	for _, r := range ls.reads {
		r.done(ErrNotLeader)
	}
	for _, c := range ls.offChecks {
		c.done(state.Result{}, ErrNotLeader)
	}
}
