package state

import (
	"cmp"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

const (
	// MaxLoads is how many other loads there may be.
	MaxLoads = 32

	// MaxTTL is the longest that a reading may last, in seconds.
	MaxTTL = 30 * 24 * 60 * 60

	// believedFor is how many seconds a reading counts for at least, if its TTL is as long, in a load that is not Punctual.
	believedFor = 10

	// rounding is how many seconds are lost by rounding a reading's time and the present to whole ones.
	rounding = 2

	// newestFor is how many seconds a reading keeps older ones from undoing it. It has an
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
	Due      int64       `cbor:",omitempty"` // when the fallback must be in force, with a TTL

	// Punctual says that the fallback is in force by the end of the TTL. Format 2 took TTLs that are too
	// short for that, and their fallbacks come up to 12 s late. Such a load keeps its terms until its TTL changes.
	Punctual bool `cbor:",omitempty"`

	LastReading sending `cbor:",omitzero"`
	LastTerms   sending `cbor:",omitzero"` // of the last request that named a TTL or a fallback

	// Assumed is what the sum of a hall's loads counts for while that hall, or one of its meters, is silent; else 0.
	Assumed power.Watts `cbor:",omitempty"`
	Credit  LoadCredit  `cbor:",omitzero" format:"7"` // of such a sum; see credits.go

	Meter Metered       `cbor:",omitzero"`  // as its last reading came with it
	Table []CircuitLoad `cbor:",omitempty"` // by name, and replaced whole; see circuitloads.go
	Notes []LineNote    `cbor:",omitempty"` // one for each line of that, or none

	Catches []Catch `cbor:",omitempty" format:"7"` // by circuit, and replaced whole
}

// sending dates a request. Those that wait out an election are saved in any order, and an
// older, lower reading or fallback would lease out watts that the load draws.
type sending struct {
	Taken int64 // as in its Request
	Saved int64
}

// outdates reports whether r was sent before that request.
func (last sending) outdates(r *Request) bool {
	return r.Taken != 0 && r.Taken < last.Taken && r.Now.From < last.Saved+newestFor
}

// follow takes a request that last does not outdate. One with no date counts as the newest, but lets no older one in.
func (last *sending) follow(r *Request) {
	if r.Taken != 0 {
		*last = sending{r.Taken, r.Now.From}
	}
}

// LoadTerms are what a request changes besides the reading. What is nil stays as it is.
type LoadTerms struct {
	TTL      *int64       `cbor:",omitempty"`
	Fallback *power.Watts `cbor:",omitempty"`
}

func (l Load) name() string { return l.Name }

// Load returns the load with that name.
func (sc *Schedule) Load(name string) (Load, bool) {
	if i, found := placeOf(sc.Loads, name); found {
		return sc.Loads[i], true
	}
	return Load{}, false
}

// WhenSilent returns what it counts for once its meter is silent. Silence frees no watts, so
// that is never less than the last reading.
func (l *Load) WhenSilent() power.Watts { return max(l.Watts, l.Fallback) }

// Silent reports whether the reading runs out before the end of a window.
func (l *Load) Silent(window calendar.Period) bool {
	return l.Assumed != 0 || l.TTL != 0 && l.Due <= window.Until
}

// Most returns the most that it counts for anywhere in a window.
func (l *Load) Most(window calendar.Period) power.Watts {
	if l.Silent(window) {
		return cmp.Or(l.Assumed, l.WhenSilent())
	}
	return l.Watts
}

// Outdates reports whether a request's reading was taken before the one that the load has.
func (l *Load) Outdates(r *Request) bool { return l.LastReading.outdates(r) }

// KeepsTerms reports whether a request asks for a longer TTL or a lower fallback than one that was sent after it.
func (l *Load) KeepsTerms(r *Request) bool {
	ttl, fallback := l.termsAfter(r)
	return r.Terms.differFrom(ttl, fallback)
}

func (t LoadTerms) differFrom(ttl int64, fallback power.Watts) bool {
	return t.TTL != nil && *t.TTL != ttl || t.Fallback != nil && *t.Fallback != fallback
}

// termsAfter lets an outdated request make the terms safer, since the order rests on the senders' clocks.
func (l *Load) termsAfter(r *Request) (ttl int64, fallback power.Watts) {
	ttl, fallback = *cmp.Or(r.Terms.TTL, &l.TTL), *cmp.Or(r.Terms.Fallback, &l.Fallback)
	if l.LastTerms.outdates(r) {
		return min(cmp.Or(ttl, l.TTL), cmp.Or(l.TTL, ttl)), max(fallback, l.Fallback)
	}
	return ttl, fallback
}

// loadAfter returns the load as a request of the kind SetLoad leaves it.
func (s *State) loadAfter(r *Request) Load {
	before, _ := s.Schedule.Load(r.Name)
	l := before
	if l.Outdates(r) {
		l.Watts = max(l.Watts, r.Watts) // a higher one counts, since the order rests on the meter's clock
	} else {
		l.Watts, l.Read, l.Meter = r.Watts, r.Now.From, r.Meter
		l.LastReading.follow(r)
	}
	l.TTL, l.Fallback = l.termsAfter(r)
	if r.Terms != (LoadTerms{}) && !l.LastTerms.outdates(r) {
		l.LastTerms.follow(r)
	}
	if l.TTL != before.TTL || l.Fallback == 0 || before.Fallback == 0 {
		l.Punctual = l.Fallback != 0
	}
	if r.Table != nil {
		l.Punctual = true
	}
	// Even an outdated reading shows that the meter is not silent. Its clock may only have been set back.
	l.Name, l.Due = r.Name, s.due(l, r.Now.From)
	return l
}

// due returns when a load's fallback must be in force after a reading at that time, or 0 for never.
func (s *State) due(l Load, read int64) int64 {
	switch {
	case l.TTL == 0:
		return 0
	case l.Punctual:
		return read + l.TTL - clockError
	}
	return read + max(l.TTL-clockError, min(l.TTL, believedFor)+rounding+s.leadTime())
}

// ShortestTTL returns the seconds of the shortest TTL that a new fallback may have. A fallback
// is applied ahead of its time, as a limit is, and under this TTL a reading counts for just one second.
func (s *State) ShortestTTL() int64 { return 1 + clockError + rounding + s.leadTime() }

// planLoad takes a request, and the load as that leaves it. The floors need not fit: the load draws its watts either way.
func (s *State) planLoad(r *Request, l Load) (func(), *Refusal) {
	sc := &s.Schedule
	before, exists := sc.Load(l.Name)
	newTTL := l.TTL != before.TTL || !before.Punctual // a meter is never refused because slower devices have come
	switch {
	case min(r.Watts, l.Fallback) < 0 || l.WhenSilent() > power.Max:
		return nil, refuse(Invalid, "a load and its fallback must be from 0 W to %v", power.Max)
	case l.TTL < 0 || l.TTL > MaxTTL:
		return nil, refuse(Invalid, "a reading may last at most 30 days")
	case l.TTL == 0 && l.Fallback != 0:
		return nil, refuse(Invalid, "a fallback needs a time after which the meter counts as silent, such as --ttl 60s")
	case l.Punctual && newTTL && l.TTL < s.ShortestTTL():
		return nil, refuse(Invalid, "a fallback cannot be in force within a TTL of %d s, since leases must end first; give %d s and the longest time between two readings, such as --ttl 30s",
			l.TTL, s.ShortestTTL()-1)
	case !exists && sc.ownLoads() >= MaxLoads:
		return nil, refuse(Conflict, "a cluster has at most %d loads; add up some meters, or remove a load", MaxLoads)
	}
	return func() {
		l.Revision = s.Revision
		if r.Table != nil {
			r.Table.applyTo(&l)
		}
		s.keepCatches(&l, r)
		sc.Loads = with(sc.Loads, l)
		s.awaitReading(l)
		s.logReading(r)
		loaded := sc.Loaded
		s.updateCeiling()
		s.awaitRoomAtSite(loaded)
	}, cmp.Or(checkName("a load", l.Name), checkTable(r, &before, l.TTL))
}

func (s *State) planRemoveLoad(name string) (func(), *Refusal) {
	l, found := s.Schedule.Load(name)
	if !found {
		return nil, refuse(NotFound, "no load is named %.60q; `wattlease load list` shows them", name)
	}
	if hall, isSum := l.Hall(); isSum {
		return nil, refuse(Conflict, "that is the sum of the loads of hall %s; remove them in that hall", hall)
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
	return before.TTL != after.TTL || before.Fallback != after.Fallback || r.Table.changesTerms(before.Table)
}

// rememberReading keeps a late retry from putting an old reading in the place of a newer one.
func (s *State) rememberReading(r *Request, result Result) {
	s.readings = s.keepForRetries(s.readings, maxReadings, notice{ID: r.ID, Result: result})
}

// Metered returns the revision of the last reading, or 0.
func (s *State) Metered() uint64 { return lastRevision(s.readings) }
