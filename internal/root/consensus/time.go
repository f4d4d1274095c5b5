package consensus

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

const (
	// ClockError is how far from the true time a wall clock may be and still count as right.
	ClockError = time.Second

	// readingLife is how long a peer's wall clock counts after the hello that carried it.
	readingLife = 3 * time.Second
)

// Time is what the roots' wall clocks say together. If at most a minority of them are
// wrong, the true time lies between Earliest and Latest, give or take ClockError.
type Time struct {
	Earliest, Latest time.Time
	Outvoted         []int // the replicas whose clocks are known to be wrong
}

// wallReading is a peer's wall clock, as of its newest hello.
type wallReading struct {
	wall      time.Time
	sent      clock.Time // on the peer's steady clock
	notBefore clock.Time // when it was read, on this replica's
	heard     clock.Time
	heardWall time.Time // the same moment on this replica's wall clock
}

// vote is the bounds that one replica's clock puts on the present.
type vote struct {
	id               int
	earliest, latest time.Time
}

// verdict is what a replica remembers of a vote on the time. It outlasts the silence of others, such as
// their restarts: while this replica's own clock runs on evenly, that is as right or as wrong as it was.
type verdict struct {
	outvoted   []int     // the replicas whose clocks are wrong
	steadyZero time.Time // when the steady clock read zero, by the wall clock; it moves if that is set
	stepsZero  time.Time // the same, as the last step read it
}

func (r *Replica) wall() time.Time {
	if r.config.Wall == nil {
		return time.Unix(0, 0)
	}
	return r.config.Wall().Round(0) // or comparisons would use Go's monotonic reading
}

// readClocks begins a step. It reads the wall clock between two readings of the steady one, and moves
// stepsZero only as far as those prove, or a pause would look like a setting.
func (r *Replica) readClocks(now clock.Time) {
	wall, after := r.wall(), now
	if r.config.Steady != nil {
		after = r.config.Steady()
	}
	steady := min(max(wall.Sub(r.stepsZero), now.Sub(0)), after.Sub(0))
	r.now, r.stepsZero = now, wall.Add(-steady)
}

// hearWall takes only a hello that echoes this run's clock, as that bounds how long it was under way.
func (r *Replica) hearWall(p *peer, m Message) {
	if m.toRun != r.run || m.clock <= p.wall.sent {
		return
	}
	if p.wall.sent == 0 && len(r.outvoted) == 0 { // one of the two has started, and this one may have missed the vote
		r.outvoted = m.hello.Outvoted.ids()
	}
	p.wall = wallReading{time.UnixMilli(m.hello.Wall), m.clock, min(m.hello.Echo, r.now), r.now, r.wall()}
}

// wallWasSet reports whether this replica's wall clock has moved against its steady one since the last vote, by a jump or little by little.
func (r *Replica) wallWasSet(voting bool) bool {
	wasSet := !r.steadyZero.IsZero() && r.stepsZero.Sub(r.steadyZero).Abs() > ClockError
	if voting || wasSet || r.steadyZero.IsZero() {
		r.steadyZero = r.stepsZero
	}
	return wasSet
}

// votes returns those of the voters that were heard lately, of which this replica may be one.
//
// A suspend stops the steady clock, and only the wall clock then shows how old a reading is. A step of the wall
// clock looks the same, and the peer that is heard first after it would seem the only one that runs. So the
// votes are not whole until each peer has been heard again, or has been silent by the steady clock too.
func (r *Replica) votes() (votes []vote, whole bool) {
	now := r.wall()
	votes = make([]vote, 0, MaxReplicas)
	if r.view.votersFor(r.config.ID).has(r.config.ID) {
		votes = append(votes, vote{r.config.ID, now, now})
	}
	for _, p := range r.voters {
		steadyAge, wallAge := r.now.Sub(p.wall.heard), now.Sub(p.wall.heardWall)
		switch {
		case p.wall.sent == 0 || steadyAge >= readingLife:
		case wallAge >= readingLife+ClockError:
			return nil, false
		default:
			underWay := p.wall.heard.Sub(p.wall.notBefore)
			votes = append(votes, vote{p.id, p.wall.wall, p.wall.wall.Add(underWay + max(steadyAge, wallAge))})
		}
	}
	return votes, true
}

// Time returns false unless a majority's clocks have been heard lately.
//
// With all replicas heard, both bounds are the median. With two of three, nothing says which is
// right, so the bounds are the two readings. But a clock that was outvoted before the third fell
// silent stays so while it still disagrees: it is the minority, so the other is right.
func (r *Replica) Time() (t Time, known bool) {
	r.outvote(r.outvoted) // it may have been reached among other voters
	votes, whole := r.votes()
	if !whole {
		return t, false
	}
	mayBeWrong, heardMost := r.mayBeWrong(), 2*len(votes) > r.voterCount()
	unheard := slices.DeleteFunc(slices.Clone(r.outvoted), func(id int) bool {
		return slices.ContainsFunc(votes, func(v vote) bool { return v.id == id })
	})
	wasSet := r.wallWasSet(heardMost)
	if !heardMost {
		if wasSet {
			r.outvoted = nil
		}
		return t, false
	}
	trusted := slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return slices.Contains(r.outvoted, v.id) })
	t.Earliest, t.Latest = bounds(trusted, mayBeWrong-(len(votes)-len(trusted)))
	for _, v := range votes {
		if v.earliest.Sub(t.Latest) > 2*ClockError || t.Earliest.Sub(v.latest) > 2*ClockError {
			t.Outvoted = append(t.Outvoted, v.id)
		}
	}
	if wasSet || len(unheard)+len(t.Outvoted) > mayBeWrong {
		unheard = nil
	}
	r.outvote(slices.Concat(unheard, t.Outvoted))
	return t, true
}

// mayBeWrong is the largest minority of the voters.
func (r *Replica) mayBeWrong() int { return (r.voterCount() - 1) / 2 }

// outvote remembers which voters' clocks are wrong. If they are no minority, no clock is known to be right.
func (r *Replica) outvote(ids []int) {
	r.outvoted = (setOf(ids) & r.view.votersFor(r.config.ID)).ids()
	if len(r.outvoted) > r.mayBeWrong() {
		r.outvoted = nil
	}
}

// bounds leaves out, at each end, as many votes as may be wrong.
func bounds(votes []vote, mayBeWrong int) (earliest, latest time.Time) {
	slices.SortFunc(votes, func(a, b vote) int { return b.earliest.Compare(a.earliest) })
	earliest = votes[mayBeWrong].earliest
	slices.SortFunc(votes, func(a, b vote) int { return a.latest.Compare(b.latest) })
	latest = votes[mayBeWrong].latest
	if latest.Before(earliest) { // clocks that count as right disagree
		return latest, earliest
	}
	return earliest, latest
}
