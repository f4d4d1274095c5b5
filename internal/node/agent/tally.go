package agent

import (
	"cmp"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

const (
	// An open tally is sent at most this often, and as often as that just after the leader has told of its stay.
	minTallyGap, maxTallyGap = 400 * time.Millisecond, 5 * time.Second
	// A closed one is repeated for this long. The leader asks again if it has none, but cannot know that one was counted anew.
	closedRepeats = 10 * time.Second

	// The past has up to maxStretches, which is 10 minutes of an even draw. Then the oldest go into their stays' counts.
	maxStretches, oldStretches = 600, 60

	// maxStays is well above the number of jobs that may share a node.
	maxStays = 128
)

// tallies counts energy and time throttled for the node's jobs. It learns only afterwards when exactly a job began
// and ended, and much later if it is cut off. So it keeps the readings, and counts them whenever it reports.
type tallies struct {
	id    uint32
	past  past
	stays []stay
	due   clock.Time   // no stay is due sooner
	sent  []wire.Tally // storage for a report's
}

type stay struct {
	wire.Stay
	earlier   counts     // before the past's start
	last      wire.Tally // once that is closed it is sent as it is, so that all roots have the same
	told, due clock.Time
}

type counts struct {
	measured         time.Duration
	joules, withheld float64
	least, most      float64              // joules withheld
	wouldWithhold    float64              // joules
	throttled        [wire.Causes]float64 // seconds
	peak             float32
}

func (s *stay) from() clock.Time { return fromMillis(s.From) }

func (s *stay) until() clock.Time { return cmp.Or(fromMillis(s.Until), clock.Never) }

// count takes in a reading, as past.count does.
func (t *tallies) count(at clock.Time, first, second usage) {
	t.past.count(at, first, second)
	if len(t.past.stretches) < maxStretches {
		return
	}
	start := t.past.boundary(oldStretches)
	for i := range t.stays {
		t.stays[i].earlier = t.countUntil(&t.stays[i], start)
	}
	t.past.forget(oldStretches)
}

// hear takes in what a grant says of the time and of jobs.
func (t *tallies) hear(now clock.Time, g *wire.Grant) {
	found := t.past.date(now, now.Sub(g.Anchor), g.Dating)
	if !found && len(g.Stays) == 0 {
		return
	}
	t.due = now
	if found {
		for i := range t.stays {
			t.recount(now, &t.stays[i])
		}
	}
	for _, told := range g.Stays {
		i := slices.IndexFunc(t.stays, func(s stay) bool { return s.Job == told.Job })
		if i < 0 {
			t.makeRoom()
			i, t.stays = len(t.stays), append(t.stays, stay{})
		}
		s := &t.stays[i]
		// A stay only shrinks. Roots that were restored, or missed a change, know of a longer one than there was.
		told.From = max(told.From, s.From)
		if s.Until != 0 && (told.Until == 0 || s.Until < told.Until) {
			told.Until = s.Until
		}
		s.Known = max(s.Known, told.Known, told.From)
		if told.Known = s.Known; told != s.Stay {
			t.recount(now, s)
			s.Stay = told
			t.recount(now, s)
		}
		s.told, s.due = now, now
	}
	for i := range t.stays {
		if s := &t.stays[i]; len(g.Stays) > 0 && t.asks(s) {
			s.told, s.due = now, now
		}
	}
}

// holdsUp reports whether the node may have missed this stay's end, and so cannot know another's share.
// The other's tally then waits, since a gap is better than half the energy.
func (s *stay) holdsUp(other *stay) bool {
	return s.Until == 0 && !other.Void && s.shares(other.from(), other.until()) && s.Known < max(other.From, other.Until)
}

func (t *tallies) asks(s *stay) bool {
	return slices.ContainsFunc(t.stays, func(other stay) bool { return s.holdsUp(&other) })
}

func (t *tallies) waits(s *stay) bool {
	return slices.ContainsFunc(t.stays, func(other stay) bool { return other.holdsUp(s) })
}

// makeRoom forgets the oldest stay, and if it can one that is over.
func (t *tallies) makeRoom() {
	if len(t.stays) >= maxStays {
		i := max(slices.IndexFunc(t.stays, func(s stay) bool { return s.Until != 0 || s.Void }), 0)
		t.stays = slices.Delete(t.stays, i, i+1)
	}
}

// recount has the tallies that share time with a stay counted and sent again. Roots take a tally for one job to mean that the others' allow for it.
func (t *tallies) recount(now clock.Time, changed *stay) {
	for i := range t.stays {
		if s := &t.stays[i]; changed.shares(s.from(), s.until()) {
			s.last.Closed, s.told, s.due = false, now, now
		}
	}
}

// shares reports whether the stay has any of the time between two dates.
func (s *stay) shares(from, until clock.Time) bool {
	return s.Job != 0 && !s.Void && s.from() < until && from < s.until()
}

// countUntil returns a stay's counts up to a date.
func (t *tallies) countUntil(s *stay, until clock.Time) counts {
	c := s.earlier
	from, until := max(s.from(), t.past.start), min(s.until(), until)
	for from < until && !s.Void {
		share, next := t.shareAt(s, from)
		t.past.between(from, min(next, until), func(span time.Duration, u usage) {
			c.measured, c.peak = c.measured+span, max(c.peak, u.draw)
			joules := func(watts float32) float64 { return share * span.Seconds() * float64(watts) }
			c.joules, c.withheld, c.least, c.most = c.joules+joules(u.draw), c.withheld+joules(u.withheld), c.least+joules(u.least), c.most+joules(u.most)
			c.wouldWithhold += joules(u.wouldWithhold)
			c.throttled[u.cause] += span.Seconds() * float64(u.throttled)
		})
		from = next
	}
	return c
}

// shareAt returns a stay's share of the node's energy at a date, and until when that holds.
func (t *tallies) shareAt(own *stay, at clock.Time) (share float64, until clock.Time) {
	jobs, weights, weighed := 0.0, 0.0, true
	until = clock.Never
	for i := range t.stays {
		if s := &t.stays[i]; s.shares(at, at+1) {
			jobs, weights, weighed = jobs+1, weights+float64(s.Weight), weighed && s.Weight > 0
			until = min(until, s.until())
		} else if s.shares(at, until) {
			until = s.from()
		}
	}
	if weighed {
		return float64(own.Weight) / weights, until
	}
	return 1 / jobs, until
}

// report returns the tallies that are due, which are valid until the next call.
func (t *tallies) report(now clock.Time) []wire.Tally {
	if t.sent = t.sent[:0]; now < t.due {
		return t.sent
	}
	for i := range t.stays {
		s := &t.stays[i]
		if now < s.due || s.Void || !t.past.isDated() || len(t.sent) == wire.MostStays || t.waits(s) {
			continue
		}
		if !s.last.Closed {
			s.last = t.tally(s)
		}
		switch since := now.Sub(s.told); {
		case !s.last.Closed:
			s.due = now.Add(min(max(since, minTallyGap), maxTallyGap))
		case since < closedRepeats:
			s.due = now.Add(maxTallyGap)
		default:
			s.due = clock.Never
		}
		t.sent = append(t.sent, s.last)
	}
	t.due = clock.Never
	for i := range t.stays {
		if s := &t.stays[i]; !s.Void {
			t.due = min(t.due, s.due)
		}
	}
	return t.sent
}

func (t *tallies) tally(s *stay) wire.Tally {
	through := min(s.until(), t.past.end())
	if s.Until == 0 { // since it last had word of the leader, another job may have come to share the node
		through = min(through, t.past.dated)
	}
	c := t.countUntil(s, through)
	round := func(x float64) uint64 { return uint64(math.Round(x)) }
	w := wire.Tally{
		Job: s.Job, ID: t.id, Seq: s.last.Seq + 1, Dated: true, Through: time.Duration(through).Milliseconds(), Closed: through == s.until(), Asks: t.asks(s),
		Millis: uint64(c.measured.Milliseconds()), Joules: round(c.joules), Peak: power.Watts(c.peak), WouldWithhold: round(c.wouldWithhold),
		Withheld: round(min(c.withheld, c.most)), LeastWithheld: round(min(c.least, c.most)), MostWithheld: round(c.most),
	}
	for cause, seconds := range c.throttled {
		w.Throttled[cause] = min(round(1000*seconds), w.Millis)
	}
	return w
}
