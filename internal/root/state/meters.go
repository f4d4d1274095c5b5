package state

import (
	"slices"

	"wattlease/internal/base/power"
)

// A meter can be wrong, as when it says 40 W for 40 kW. Believing a wrong rise wastes watts, but believing
// a wrong fall hands the nodes watts that the load still draws. So a steep fall is doubted at first.

const (
	// MustLast is for how many seconds a meter must go on giving a reading under half of the believed one. A
	// believed reading is compared with for as long, or a meter could sink to nothing in steps of under half.
	MustLast = 30

	// A reading under the believed one divided by nearZero is more likely a dead sensor or a wrong unit than true.
	nearZero = 20

	// So is one that far under the load's peak, which counts for half as much after each peakFades seconds.
	peakFades = 600
)

// Belief is a reading that was believed, until a lower one was.
type Belief struct {
	Watts power.Watts
	Until int64
}

// Doubt is a meter's latest reading, if that is not believed.
type Doubt struct {
	Watts   power.Watts
	Since   int64       `cbor:",omitempty"` // when such readings began; 0 if it is near zero, which only an operator can confirm
	Highest power.Watts `cbor:",omitempty"` // of the readings since then
}

// NeedsOperator reports whether the reading is never believed, however long it lasts.
func (d *Doubt) NeedsOperator() bool { return d.Since == 0 }

// weigh returns the load after a meter's or an operator's reading. An operator is always believed.
func (l Load) weigh(r *Request, feed power.Watts) Load {
	believed := l.Watts
	if believed > feed { // no load draws that, so the way back from it is no fall
		believed = l.Plausible
	}
	next := l.read(r)
	if r.Watts > feed {
		next.Plausible = believed
	}
	if !r.Metered {
		return next
	}
	next.Fallen = slices.DeleteFunc(slices.Clone(l.Fallen), func(b Belief) bool { return r.Now.From-b.Until >= MustLast })
	highest, peak := next.Highest(believed), l.Peak.Watts>>(max(l.Read-l.Peak.Until, 0)/peakFades)
	if next.Peak = l.Peak; believed >= peak {
		next.Peak = Belief{believed, l.Read}
	}
	dead := r.Watts < max(highest, peak)/nearZero
	if !dead && 2*r.Watts >= highest {
		next.remember(believed, r.Now.Until)
		return next
	}
	doubt := &Doubt{Watts: r.Watts, Since: r.Now.Until, Highest: r.Watts}
	switch {
	case dead:
		doubt.Since, next.Read = 0, l.Read // such a meter is as good as silent, so its fallback comes due
	case l.Doubt != nil && !l.Doubt.NeedsOperator() && !l.Silent(r.Now) && 2*r.Watts >= l.Doubt.Highest:
		doubt.Since, doubt.Highest = l.Doubt.Since, max(r.Watts, l.Doubt.Highest)
		if r.Now.From-doubt.Since >= MustLast {
			next.Fallen = nil
			next.remember(doubt.Highest, r.Now.Until)
			return next
		}
	}
	next.Watts, next.Doubt = believed, doubt
	return next
}

// Highest returns what a reading is compared with: the believed one, or a higher one that was believed lately.
func (l *Load) Highest(believed power.Watts) power.Watts {
	if len(l.Fallen) == 0 {
		return believed
	}
	return max(believed, l.Fallen[0].Watts)
}

// remember keeps the reading that the load has fallen from, if it has. It keeps at most one for each second.
func (l *Load) remember(watts power.Watts, until int64) {
	if watts <= l.Watts {
		return
	}
	l.Fallen = slices.DeleteFunc(l.Fallen, func(b Belief) bool { return b.Watts <= watts })
	if len(l.Fallen) == 0 || l.Fallen[len(l.Fallen)-1].Until < until {
		l.Fallen = append(l.Fallen, Belief{watts, until})
	}
}

// mayChangeTerms reports whether a request's TTL and fallback count. A meter's do not once there is a fallback:
// its loop sends the same flags every second, and would undo an operator's change.
func (l Load) mayChangeTerms(r *Request) bool { return !r.Metered || l.Fallback == 0 }

// floored reports whether the ceiling leaves nothing above the floors.
func (s *State) floored() bool { return s.Ceiling() <= s.Floors() }

// recordTurn puts a reading in the history that sent all nodes to their floors, or let them rise again. It
// goes with the events, so that a meter that flaps cannot push operators' changes out.
func (s *State) recordTurn(r *Request, result Result) {
	l, _ := s.Schedule.Load(r.Name)
	c := record(r, result)
	c.Request.Watts, c.Request.Terms, c.Request.Title = l.Watts, LoadTerms{}, "which lets nodes rise from their floors"
	if s.floored() {
		c.Request.Title = "which sends all nodes to their floors"
	}
	s.addEvent(c)
}
