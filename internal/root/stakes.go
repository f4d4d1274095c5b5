package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// stakes are the watts that wait for the leader. Summaries come by the thousand each second, and most
// tell of a few watts. So the leader acts as soon as their sum has waited long enough to pay for the work.
type stakes struct {
	moved    power.Watts // by which wants have changed since the last rebalance
	freed    power.Watts // since the last raises
	price    allocate.Price
	patience time.Duration // for how long a notice may wait to share a commit
	pressing bool          // a lowering waits for cuts to be logged, however small
}

// rebalanced follows a division of the cap.
func (s *stakes) rebalanced(b *budget) {
	s.moved, s.price, s.patience = 0, 0, 0
	for i, n := range b.lines {
		s.price += b.claims[i].Price(len(b.claims), n.enclave.Settle())
		s.patience += allocate.Patience(len(b.claims), n.enclave.Settle()) / time.Duration(len(b.claims))
	}
}

// weighStakes brings the next rebalance, or the next raises, forward to when they are worth it.
func (l *leader) weighStakes(now clock.Time) {
	s := &l.stakes
	if s.moved > 0 {
		l.due = min(l.due, l.passed.Add(max(s.price.Worth(s.moved), coalesce)))
	}
	if s.freed == 0 {
		return
	}
	if due := l.next.proposed.Add(s.price.Worth(s.freed)); s.pressing || now >= due {
		l.news = true
	} else {
		l.due = min(l.due, due)
	}
}
