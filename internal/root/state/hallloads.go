package state

import (
	"iter"
	"strings"
	"time"

	"wattlease/internal/protocol/wire"
)

// A hall's own loads are on its site's feed too. So the site has their sum among its loads, under a name that no
// request can give. Its ceiling, its refusals and its proofs then count them as they do any other load.

const hallLoadPrefix = "hall "

// HallLoads is a hall's word on its loads. The sum is removed once they and their credit are zero.
type HallLoads struct {
	Hall string
	wire.Loads
	Credit CreditUpdate `cbor:",omitzero" format:"7"`
}

// Hall returns the hall whose loads this sums up, if it does.
func (l *Load) Hall() (name string, isSum bool) { return strings.CutPrefix(l.Name, hallLoadPrefix) }

// BehindMeter reports whether a load is a hall's sum that the site's own meter sees too. That meter's load then stands for it.
func (sc *Schedule) BehindMeter(l *Load) bool {
	_, isSum := l.Hall()
	return isSum && sc.MeterSeesHalls()
}

// MeterSeesHalls reports whether a site has a meter on its whole feed.
func (sc *Schedule) MeterSeesHalls() bool {
	for i := range sc.Loads {
		if sc.Loads[i].Meter.IncludesNodes {
			return true
		}
	}
	return false
}

// Counted yields the loads that add up.
func (sc *Schedule) Counted() iter.Seq[*Load] {
	return func(yield func(*Load) bool) {
		meterSeesHalls := sc.MeterSeesHalls()
		for i := range sc.Loads {
			l := &sc.Loads[i]
			if _, isSum := l.Hall(); isSum && meterSeesHalls {
				continue
			}
			if !yield(l) {
				return
			}
		}
	}
}

// LoadsForSite sums up a hall's loads.
func (sc *Schedule) LoadsForSite() wire.Loads {
	sum := wire.Loads{Counted: sc.Loaded}
	for _, l := range sc.Loads {
		if len(l.Table) > 0 {
			continue
		}
		sum.Metered, sum.WhenSilent, sum.Read = sum.Metered+l.Watts, sum.WhenSilent+l.WhenSilent(), max(sum.Read, l.Read)
		sum.Margin += max(l.Watts-l.WithoutMargin(sc.Window), 0)
	}
	return sum
}

// LoadsOf returns what a site has on record of a hall's loads.
func (sc *Schedule) LoadsOf(hall string) wire.Loads {
	if len(sc.Loads) == 0 {
		return wire.Loads{}
	}
	l, _ := sc.Load(hallLoadPrefix + hall)
	loads := wire.Loads{Metered: l.Watts, Counted: l.Most(sc.Window), WhenSilent: l.WhenSilent(), Read: l.Read}
	if l.Meter.HasReading() {
		loads.Margin = l.Watts - l.Meter.Other
	}
	return loads
}

// ownLoads counts those that requests have set.
func (sc *Schedule) ownLoads() (count int) {
	for _, l := range sc.Loads {
		if _, isSum := l.Hall(); !isSum {
			count++
		}
	}
	return count
}

// hearHallLoads comes before an entry's leases, so that none is raised into a load that the same entry finds.
func (s *State) hearHallLoads(reports []HallLoads) {
	sc := &s.Schedule
	for _, r := range reports {
		before := *sc
		l := Load{Name: hallLoadPrefix + r.Hall, Watts: r.Metered, Revision: s.Revision, Read: r.Read}
		if r.WhenSilent > r.Metered {
			l.Fallback = r.WhenSilent
		}
		if drawn := r.Metered - r.Margin; r.Margin > 0 { // the hall's meters count as one
			l.Meter = Metered{Watts: drawn, Other: drawn, Stands: time.Second.Milliseconds()}
		}
		if r.Counted > r.Metered {
			l.Assumed = r.Counted
		}
		l.Credit = s.CreditOf(r.Hall)
		sc.Loads = with(sc.Loads, l) // the room for its credit depends on it
		sc.sum()
		l.Credit = s.creditAfter(l.Credit, r.Credit)
		if sc.Loads = with(sc.Loads, l); r.Loads == (wire.Loads{}) && l.Credit.Held == 0 {
			sc.Loads = without(sc.Loads, l.Name)
		}
		s.updateCeiling()
		s.awaitPromises(&before)
	}
}
