package billing

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// A count has four sums of its nodes' draws. They miss the peak if the count is long, or if its nodes have answered apart.
// So once such time is paid for, it is surveyed: all the nodes are asked again, for one checkpoint at a time, and only the peak is taken.

const (
	// surveyedPieces is how many checkpoints a survey reaches back, and surveyedAtOnce how many it asks for together.
	surveyedPieces, surveyedAtOnce = 100, 2

	// surveyPatience is for how long a piece waits for its last nodes.
	surveyPatience = 3 * time.Second
)

// Peak is a draw that a run had within a period that has been counted.
type Peak struct {
	Run   uint64      `cbor:"1,keyasint"`
	Edits uint64      `cbor:"2,keyasint"` // as in Count
	Draw  power.Watts `cbor:"3,keyasint"`
	Period
}

// survey is the search for one run's peak.
type survey struct {
	left   Period
	pieces []*question
}

// doubtPeak has a count's time surveyed, if it may have missed the peak.
func (c *Collector) doubtPeak(r *Run, count *Count) {
	if !c.book.Format5 || count.Millis == 0 {
		return
	}
	joins := func(s Slice) bool { return s.Millis > 0 && s.Overlaps(count.Period) }
	if count.Length() > 2*c.book.checkpointGap() || slices.ContainsFunc(r.Slices, joins) {
		s := &c.accounts[r.Serial].survey
		s.left = s.left.covering(count.Period)
		s.left.From = max(s.left.From, s.left.Until-surveyedPieces*c.book.checkpointGap())
	}
}

// pursuePeak goes on with a run's survey, and returns when that next needs a visit. Questions about energy come first.
func (c *Collector) pursuePeak(a *account) clock.Time {
	r, s, due := a.run, &a.survey, clock.Never
	s.pieces = slices.DeleteFunc(s.pieces, func(q *question) bool {
		p := Period{q.From, q.Until}
		if r.Owed.nodeMillis(p) > 0 { // it may no longer be the run's, and is surveyed after its new count if need be
			return true
		}
		if len(q.missing) > 0 && c.now.Sub(q.began) < surveyPatience {
			return false
		}
		for _, heard := range q.answers {
			if peak := (Peak{r.Serial, r.Edits, slices.Max(heard.tally.Draws[:]), p}); r.raisedBy(peak) != nil {
				c.entry.Peaks = append(c.entry.Peaks, peak)
			}
		}
		return true
	})
	for gap := c.book.checkpointGap(); len(a.questions) == 0 && s.left.Length() > 0 && len(s.pieces) < surveyedAtOnce; {
		p := Period{s.left.From, min((s.left.From/gap+1)*gap, s.left.Until)}
		for _, counted := range r.Slices { // a peak must lie in one, so that it goes with it
			if p.From < counted.Until {
				p.Until = min(p.Until, counted.Until)
			}
		}
		s.left.From = p.Until
		for _, region := range r.stayed(p) {
			for _, free := range c.notCharged(r, region) {
				region.Nodes = region.Nodes.Without(free.Region.common(region).Nodes)
			}
			if inner := r.From+gap < p.From && p.Until < r.Until-gap && !r.Outranked; !region.empty() {
				s.pieces = append(s.pieces, c.questionFor(r, region, inner))
			}
		}
	}
	for _, q := range s.pieces {
		due = min(due, max(c.pursue(r, q), c.now.Add(Tick)))
	}
	return due
}

// raisedBy returns the slice that has a peak's time and a lower peak, or nil.
func (r *Run) raisedBy(p Peak) *Slice {
	for i := range r.Slices {
		if s := &r.Slices[i]; p.Edits == r.Edits && s.From <= p.From && p.Until <= s.Until && s.Peak < p.Draw {
			return s
		}
	}
	return nil
}
