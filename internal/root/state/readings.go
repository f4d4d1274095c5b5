package state

import (
	"cmp"
	"errors"
	"slices"

	"wattlease/internal/base/power"
)

// maxOutcomes bounds each list of ReadingOutcomes.
const maxOutcomes = 256

// ReadingOutcomes does for readings of loads what Pending and the history do for changes. They come every
// second, so they would crowd both. Its lists are replaced or appended to, so a reader may keep them.
type ReadingOutcomes struct {
	Unmet    []UnmetReading    `cbor:",omitempty"` // oldest first, until the machine fits their ceilings and the sensors agree
	Replaced []ReplacedReading `cbor:",omitempty"` // of those that are not in the history
	Dropped  uint64            `cbor:",omitempty"` // the newest revision that has been dropped from either
}

// UnmetReading is one that the machine has yet to make room for.
type UnmetReading struct {
	_        struct{} `cbor:",toarray"`
	Revision uint64
	Load     string
	Watts    power.Watts
	Fitted   uint64 `cbor:"-"` // as in Pending; a snapshot has these apart, since format 2 fixed the others
}

// ReplacedReading is one that was undone before that.
type ReplacedReading struct {
	_            struct{} `cbor:",toarray"`
	Revision, By uint64
}

// of returns a reading's outcome. It returns false for a revision that is no reading's, or that of one which was met.
func (o *ReadingOutcomes) of(revision uint64, inHistory bool) (_ Outcome, known bool) {
	if i := slices.IndexFunc(o.Replaced, func(r ReplacedReading) bool { return r.Revision == revision }); i >= 0 {
		return Outcome{ReplacedBy: o.Replaced[i].By}, true
	}
	if slices.ContainsFunc(o.Unmet, func(r UnmetReading) bool { return r.Revision == revision }) {
		return Outcome{}, true
	}
	return Outcome{Forgotten: true}, !inHistory && o.Dropped != 0 && revision <= o.Dropped
}

// awaitReading replaces the earlier requests for that load which l undoes. They would look enforced as soon as this one was.
func (s *State) awaitReading(l Load) {
	o := &s.Schedule.Outcomes
	s.replaceReadings(func(r UnmetReading) bool { return r.Load == l.Name && s.undoesReading(l, r) })
	if len(o.Unmet) >= maxOutcomes {
		s.forgetOldestReading()
	}
	o.Unmet = append(o.Unmet, UnmetReading{Revision: s.Revision, Load: l.Name, Watts: l.Watts})
}

// forgetOldestReading makes room in Unmet. It spares those that are in the history, which keeps their outcomes and bounds their number.
func (s *State) forgetOldestReading() {
	o := &s.Schedule.Outcomes
	i := slices.IndexFunc(o.Unmet, func(r UnmetReading) bool {
		_, inHistory := s.findChange(r.Revision)
		return !inHistory
	})
	if i >= 0 {
		o.Dropped, o.Unmet = max(o.Dropped, o.Unmet[i].Revision), slices.Concat(o.Unmet[:i], o.Unmet[i+1:])
	}
}

// undoesReading judges a change of a load's terms by those. Its reading is only the one
// that had to come with them, and the meter's next would otherwise undo it within a second.
func (s *State) undoesReading(l Load, r UnmetReading) bool {
	i, inHistory := s.findChange(r.Revision)
	if !inHistory || !s.History[i].NewTerms {
		return r.Watts > l.Watts
	}
	return s.History[i].Request.Terms.differFrom(l.TTL, l.Fallback)
}

func (s *State) replaceReadings(undone func(UnmetReading) bool) {
	o := &s.Schedule.Outcomes
	var kept []UnmetReading
	for _, r := range o.Unmet {
		switch i, inHistory := s.findChange(r.Revision); {
		case !undone(r):
			kept = append(kept, r)
		case inHistory:
			s.History = slices.Clone(s.History) // snapshots and readers share it
			s.History[i] = s.History[i].replacedBy(s.Revision)
		default:
			o.Replaced = append(o.Replaced, ReplacedReading{Revision: r.Revision, By: s.Revision})
		}
	}
	o.Unmet = kept
	for len(o.Replaced) > maxOutcomes {
		o.Dropped, o.Replaced = max(o.Dropped, o.Replaced[0].Revision), o.Replaced[1:]
	}
}

// pruneReadings drops the readings that the machine has made room for. machine is the cap's budget.
func (s *State) pruneReadings(machine budget) {
	o := &s.Schedule.Outcomes
	s.meet(machine.limit, machine) // as `status` may now call that enforced
	var kept []UnmetReading
	fits, promised := true, s.prunePromises()
	for _, r := range o.Unmet {
		fits = fits && s.meet(s.ceilingFor(r.Revision), machine) && (!s.AwaitsRoomAtSite() || r.Revision <= s.Tie.RoomMade) && (promised == 0 || r.Revision < promised)
		if r.Fitted = cmp.Or(r.Fitted, s.Revision); !fits {
			r.Fitted = 0
		}
		if r.Fitted == 0 || s.unconfirmed(r.Fitted) {
			kept = append(kept, r)
		}
	}
	o.Unmet = kept
}

func (img *image) storeFitted() {
	for _, r := range img.Machine.Schedule.Outcomes.Unmet {
		if r.Fitted == 0 { // the later ones need at least as much room
			return
		}
		img.Fitted = append(img.Fitted, r.Fitted)
	}
}

func (img *image) restoreFitted() error {
	unmet := img.Machine.Schedule.Outcomes.Unmet
	if len(img.Fitted) > len(unmet) {
		return errors.New("the snapshot lacks a reading that waits for sensors")
	}
	for i, fitted := range img.Fitted {
		unmet[i].Fitted = fitted
	}
	return nil
}
