package state

import (
	"iter"
	"math"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A hall's own loads are on its site's feed too. So the site has their sum among its loads, under a name that no
// request can give. Its ceiling, its refusals and its proofs then count them as they do any other load.

const hallLoadPrefix = "hall "

// HallLoads is a hall's word on its loads. Zero loads remove the sum.
type HallLoads struct {
	Hall string
	wire.Loads
}

// Hall returns the hall whose loads this sums up, if it does.
func (l *Load) Hall() (name string, isSum bool) { return strings.CutPrefix(l.Name, hallLoadPrefix) }

// BehindMeter reports whether a load is a hall's sum that the site's own meter sees too. That meter's load then stands for it.
func (sc *Schedule) BehindMeter(l *Load) bool {
	_, isSum := l.Hall()
	return isSum && slices.ContainsFunc(sc.Loads, func(m Load) bool { return m.Meter.IncludesNodes })
}

// Counted yields the loads that add up.
func (sc *Schedule) Counted() iter.Seq[*Load] {
	return func(yield func(*Load) bool) {
		for i := range sc.Loads {
			if l := &sc.Loads[i]; !sc.BehindMeter(l) && !yield(l) {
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
	}
	return sum
}

// LoadsOf returns what a site has on record of a hall's loads.
func (sc *Schedule) LoadsOf(hall string) wire.Loads {
	if len(sc.Loads) == 0 {
		return wire.Loads{}
	}
	l, _ := sc.Load(hallLoadPrefix + hall)
	return wire.Loads{Metered: l.Watts, Counted: l.Most(sc.Window), WhenSilent: l.WhenSilent(), Read: l.Read}
}

// Unfit returns how much of a hall's loads must come off its own nodes, if room is left above the bases and each load is of that size.
// The halls bear what does not fit in proportion to their loads.
func (sc *Schedule) Unfit(hall string, room power.Watts, size func(*Load) power.Watts) power.Watts {
	var own, ofHalls power.Watts
	for l := range sc.Counted() {
		room -= size(l)
		if name, isSum := l.Hall(); isSum {
			ofHalls += size(l)
			if name == hall {
				own = size(l)
			}
		}
	}
	if room >= 0 || own == 0 {
		return 0
	}
	return min(own, power.Watts(math.Ceil(float64(-room)*float64(own)/float64(ofHalls))))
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
		l := Load{Name: hallLoadPrefix + r.Hall, Watts: r.Metered, Revision: s.Revision, Read: r.Read}
		if r.WhenSilent > r.Metered {
			l.Fallback = r.WhenSilent
		}
		if r.Counted > r.Metered {
			l.Assumed = r.Counted
		}
		if sc.Loads = with(sc.Loads, l); r.Loads == (wire.Loads{}) {
			sc.Loads = without(sc.Loads, l.Name)
		}
		s.updateCeiling()
	}
}

// awaitRoomAtSite follows a reading that raised a hall's loads. It is not enforced until the site's feed has room for it too.
func (s *State) awaitRoomAtSite() {
	if s.Bound() && s.Tie.Told != nil { // a site of 0.5.0 counts no hall's loads
		tie := *s.Tie
		tie.LoadsRose = s.Revision
		s.Tie = &tie
	}
}

// AwaitsRoomAtSite reports whether the readings after the tie's RoomMade wait for the site.
func (s *State) AwaitsRoomAtSite() bool {
	return s.Bound() && !s.Tie.Parted && s.Tie.LoadsRose > s.Tie.RoomMade
}
