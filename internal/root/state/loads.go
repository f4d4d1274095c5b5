package state

import (
	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

const (
	// MaxLoads is how many other loads there may be.
	MaxLoads = 32

	// MaxTTL is the longest that a reading may last, in seconds.
	MaxTTL = 30 * 24 * 60 * 60

	// believedFor is how many seconds a reading counts for at least, if its TTL is as long. A fallback is
	// applied ahead of its time, as a limit is, and with a short TTL no reading would ever count.
	believedFor = 10

	// newestFor is how many seconds a reading keeps older ones from lowering its load. It has an
	// end because a meter's clock may be set back, and all its readings would then look older.
	newestFor = 60

	// maxReadings is how many are remembered, for their retries.
	maxReadings = 4096
)

// Load is something else on the feed, whose draw is taken off the cap and the limits.
type Load struct {
	Name     string
	Watts    power.Watts // its meter's last reading
	TTL      int64       `cbor:",omitempty"` // seconds that a reading lasts; 0 for ever
	Fallback power.Watts `cbor:",omitempty"`
	Revision uint64      // of that reading
	Read     int64       // when that reading came
	Taken    int64       `cbor:",omitempty"` // as in the Request of that reading
	Due      int64       `cbor:",omitempty"` // when the fallback must be in force, with a TTL
}

// LoadTerms are what a request changes besides the reading. What is nil stays as it is.
type LoadTerms struct {
	TTL      *int64       `cbor:",omitempty"`
	Fallback *power.Watts `cbor:",omitempty"`
}

func (l Load) name() string { return l.Name }

// Load returns the load with that name.
func (sc *Schedule) Load(name string) (Load, bool) { return find(sc.Loads, name) }

// WhenSilent returns what it counts for once its meter is silent. Silence frees no watts, so
// that is never less than the last reading.
func (l *Load) WhenSilent() power.Watts { return max(l.Watts, l.Fallback) }

// Silent reports whether the reading runs out before the end of a window.
func (l *Load) Silent(window calendar.Period) bool { return l.TTL != 0 && l.Due <= window.Until }

// Most returns the most that it counts for anywhere in a window.
func (l *Load) Most(window calendar.Period) power.Watts {
	if l.Silent(window) {
		return l.WhenSilent()
	}
	return l.Watts
}

// Outdates reports whether a request's reading was taken before the one that the load has. Readings that
// wait out an election are saved in any order, and an older, lower one would lease out watts that the load draws.
func (l *Load) Outdates(r *Request) bool {
	return r.Taken != 0 && r.Taken < l.Taken && r.Now.From < l.Read+newestFor
}

// loadAfter returns the load as a request of the kind SetLoad leaves it.
func (s *State) loadAfter(r *Request) Load {
	l, _ := s.Schedule.Load(r.Name)
	if l.Outdates(r) {
		l.Watts = max(l.Watts, r.Watts) // a higher one counts, since the order rests on the meter's clock
	} else {
		l.Watts, l.Read, l.Taken = r.Watts, r.Now.From, r.Taken
	}
	l.Name, l.Due = r.Name, 0
	if r.Terms.TTL != nil {
		l.TTL = *r.Terms.TTL
	}
	if r.Terms.Fallback != nil {
		l.Fallback = *r.Terms.Fallback
	}
	if l.TTL != 0 {
		const rounding = 2 // of both times, to whole seconds
		l.Due = r.Now.From + max(l.TTL-clockError, min(l.TTL, believedFor)+rounding+s.leadTime())
	}
	return l
}

// planLoad takes a reading whether or not the floors fit under what it leaves: the load draws it either way.
func (s *State) planLoad(r *Request) (func(), *Refusal) {
	sc, l := &s.Schedule, s.loadAfter(r)
	_, exists := sc.Load(l.Name)
	switch {
	case min(r.Watts, l.Fallback) < 0 || l.WhenSilent() > power.Max:
		return nil, refuse(Invalid, "a load and its fallback must be from 0 W to %v", power.Max)
	case l.TTL < 0 || l.TTL > MaxTTL:
		return nil, refuse(Invalid, "a reading may last at most 30 days")
	case l.TTL == 0 && l.Fallback != 0:
		return nil, refuse(Invalid, "a fallback needs a time after which the meter counts as silent, such as --ttl 60s")
	case !exists && len(sc.Loads) >= MaxLoads:
		return nil, refuse(Conflict, "a cluster has at most %d loads; add up some meters, or remove a load", MaxLoads)
	}
	return func() {
		l.Revision = s.Revision
		sc.Loads = with(sc.Loads, l)
		s.awaitReading(l)
		s.updateCeiling()
	}, checkName("a load", l.Name)
}

func (s *State) planRemoveLoad(name string) (func(), *Refusal) {
	if _, found := s.Schedule.Load(name); !found {
		return nil, refuse(NotFound, "no load is named %.60q; `wattlease load list` shows them", name)
	}
	return func() {
		s.replaceReadings(func(r UnmetReading) bool { return r.Load == name })
		s.Schedule.Loads = without(s.Schedule.Loads, name)
		s.updateCeiling()
	}, nil
}

// IsReading reports whether a request is only a meter's news. Those are too many for the history,
// and are no operator's change. A new load, new terms and a reason are.
func (s *State) IsReading(r *Request) bool {
	if r.Kind != SetLoad || r.Reason != "" || r.Denied != "" {
		return false
	}
	_, exists := s.Schedule.Load(r.Name)
	return exists && !s.changesTerms(r) || s.Check(r) != nil // a meter that is set up wrongly is as quick
}

func (s *State) changesTerms(r *Request) bool {
	before, _ := s.Schedule.Load(r.Name)
	after := s.loadAfter(r)
	return before.TTL != after.TTL || before.Fallback != after.Fallback
}

// rememberReading keeps a late retry from putting an old reading in the place of a newer one.
func (s *State) rememberReading(r *Request, result Result) {
	s.readings = s.keepForRetries(s.readings, maxReadings, notice{ID: r.ID, Result: result})
}

// Metered returns the revision of the last reading, or 0.
func (s *State) Metered() uint64 { return lastRevision(s.readings) }
