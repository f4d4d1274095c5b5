package root

import (
	"net/netip"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
)

// renewer is all of a leader that runs while its state is lent out. It renews the leases as they were before the
// entry, just as a leader would that had yet to learn of the commit, and cuts them for stuck watts. It raises nothing, frees nothing and judges no manager.
type renewer struct {
	leader   *leader
	enclaves []*enclave // those that may be sent offers
	reattach func()     // must be called as soon as the state is back
	rested   clock.Time // before which it does not visit them again
}

func newRenewer(l *leader, now clock.Time) *renewer {
	l.syncCircuits(now)
	w := &renewer{leader: l, rested: l.rested}
	for _, e := range l.enclaves {
		if e.tenure.offer.Seq != 0 && !e.lease.Withheld(now, false) {
			w.enclaves = append(w.enclaves, e)
		}
	}
	w.reattach = l.books.Detach(w.wall())
	return w
}

// wall returns the time by the roots' clocks, which may be any if they have not been heard.
func (w *renewer) wall() calendar.Period {
	if now, known := w.leader.root.Now(); known {
		return now
	}
	return calendar.Period{Until: calendar.Forever}
}

func (w *renewer) leads() bool { return w.leader.root.aside.depositions == 0 }

// welcome answers a manager that knows this leader already, and reports whether it has. Any other may show an earlier cluster.
func (w *renewer) welcome(now clock.Time, from netip.AddrPort, hello *wire.Hello) bool {
	known := w.leads() && hello.Leader == w.leader.fence
	if known {
		w.leader.welcome(now, from, hello, w.leader.root.ownBillClock())
	}
	return known
}

func (w *renewer) hear(now clock.Time, s *wire.Summary) {
	if e := w.leader.served(s.Tenure); e != nil {
		e.lease.HearRenewal(now, s, w.leader.root.barriers+1)
	}
}

// confirmed takes in a read barrier. It counts for nothing while an entry that may lower a
// limit is under way, since that may be saved already, and its 5 s may have begun.
func (w *renewer) confirmed(barrier uint64) {
	if ls := w.leader.root.leadership; w.leads() && ls.untilLowered == 0 {
		w.leader.confirmed(barrier)
		w.leader.books.Confirm(w.leader.barrier, w.wall())
	}
}

func (w *renewer) step(now clock.Time) clock.Time {
	if !w.leads() {
		return clock.Never
	}
	if now >= w.rested {
		w.renew(now)
	}
	return min(w.rested, w.leader.root.leadership.step(now))
}

func (w *renewer) renew(now clock.Time) {
	w.rested = now.Add(max(w.leader.pause(), coalesce))
	w.leader.books.CutAroundStuck(now)
	for _, e := range w.enclaves {
		if why := e.lease.Due(now); why != offers.NotDue {
			t := &e.tenure
			t.offer.Inspect = false
			t.offer = e.lease.Send(now, t.addr, why, t.offer)
		}
	}
}
