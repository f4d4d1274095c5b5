package offers

import (
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// A site never frees the loan of a silent hall whose nodes all keep their settings. Giving that loan up would free
// no watt, so such a hall goes on with it while it is Alone. Its summaries report it as held, and any offer can still cut it.

// mayKeep reports whether the site is sure to hold the whole loan until the hall gives it back, and no node is meant to fall.
func (l *Loan) mayKeep() bool {
	s := l.books.state
	if !s.Bound() || s.Tie.Leaving || l.limitComes || s.Tie.Known.WholeHold() != datasheet.KeepSetting {
		return false
	}
	for _, e := range l.books.enclaves {
		for hold := range e.holders() {
			if hold != datasheet.KeepSetting {
				return false
			}
		}
	}
	return l.Linger().Within(s.Tie.Known)
}

// Expect takes whether a limit is about to lower the site's ceiling, which only the base is sure to fit.
func (l *Loan) Expect(limitComes bool) { l.limitComes = limitComes }

// toKeep returns what is left of the loan when the site is given up.
func (l *Loan) toKeep() answer {
	s, kept := l.books.state, answer{offered: l.newest.offered, from: l.newest.from}
	if !l.mayKeep() {
		return answer{}
	}
	// A new leader knows no loan. But no leader has told the site of less than the log holds.
	if l.stage == Asking && kept.offered == 0 && s.Tie.Settled {
		has := s.Floors() + min(l.books.Cap().ledger.Offered(), s.Held())
		kept = answer{offered: max(has-max(s.Tie.Base.Watts, s.Floors()), 0), from: s.Tie.Base.Watts} // floors that pass the base are no loan
	}
	return kept
}

// sureOf returns what a hall may have of an offer, even if no other hall gives anything back.
func sureOf(headroom, held, excess power.Watts) power.Watts {
	return min(headroom, max(held-excess, 0))
}
